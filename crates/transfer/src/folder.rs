//! A store on disk. No name can reach outside it, by `..` or by a symbolic link.
//!
//! A draft is a hidden file beside its object, locked while it is open, and renamed into place once it is on
//! disk. A commit returns only when every folder on the object's path is on disk too.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use bytes::Buf;
use cap_std::fs::{Dir, MetadataExt as _, OpenOptions, OpenOptionsExt};

use crate::store::if_found;
use crate::{Draft, Source, Store, Version};

const DRAFT_PREFIX: &str = ".lanebreak-draft-";

/// The files under one folder. Names are relative paths, and a push makes the folders that it needs.
#[derive(Debug)]
pub struct Folder {
    root: Arc<Dir>,
    writable: bool,
}

impl Folder {
    /// Opens a folder that exists.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        let root = Dir::open_ambient_dir(path, cap_std::ambient_authority())?;
        Ok(Self { root: Arc::new(root), writable: true })
    }

    /// The same folder, but it refuses pushes.
    #[must_use]
    pub fn read_only(self) -> Self {
        Self { writable: false, ..self }
    }
}

impl Store for Folder {
    fn source(&self, name: &str) -> io::Result<Source> {
        // Opening a named pipe would otherwise wait for a writer.
        let mut options = OpenOptions::new();
        options.read(true).custom_flags(libc::O_NONBLOCK);
        Source::of(self.root.open_with(checked(name)?, &options)?.into_std())
    }

    /// Linking to a file or changing its permissions leaves its version alone.
    fn version(&self, name: &str) -> io::Result<Option<Version>> {
        Ok(if_found(self.root.symlink_metadata(checked(name)?))?.map(|file| {
            let facts = [file.ino(), file.len(), file.mtime() as u64, file.mtime_nsec() as u64];
            let hash = blake3::hash(facts.map(u64::to_le_bytes).as_flattened());
            Version(hash.as_bytes().as_slice().get_u64_le())
        }))
    }

    fn draft(&self, name: &str, length: u64) -> io::Result<Box<dyn Draft>> {
        if !self.writable {
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, "its folder is served read-only"));
        }
        let (parent, file_name) = split(checked(name)?)?;
        self.root.create_dir_all(parent)?;
        FileDraft::open(self.root.clone(), parent, file_name, length)
    }
}

/// One spelling for each path, and none for a draft.
fn checked(name: &str) -> io::Result<&Path> {
    if name.split('/').any(|part| matches!(part, "" | "." | "..") || part.starts_with(DRAFT_PREFIX)) {
        let reason = "give a plain path inside the served folder, such as models/weights.bin";
        return Err(io::Error::new(io::ErrorKind::InvalidInput, reason));
    }
    Ok(Path::new(name))
}

fn split(path: &Path) -> io::Result<(&Path, &OsStr)> {
    let parent = path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."));
    Ok((parent, path.file_name().ok_or(io::ErrorKind::IsADirectory)?))
}

/// A draft for a path of this end's own choosing.
pub(crate) fn draft_at(path: &Path, length: u64) -> io::Result<Box<dyn Draft>> {
    let (parent, file_name) = split(path)?;
    FileDraft::open(Folder::open(parent)?.root, Path::new("."), file_name, length)
}

struct FileDraft {
    root: Arc<Dir>,
    /// From `root` to `folder`.
    path: PathBuf,
    folder: Dir,
    file: File,
    hidden_name: String,
    name: OsString,
    held: u64,
}

impl FileDraft {
    fn open(root: Arc<Dir>, path: &Path, name: &OsStr, length: u64) -> io::Result<Box<dyn Draft>> {
        let folder = root.open_dir(path)?;
        if folder.is_dir(name) {
            return Err(io::ErrorKind::IsADirectory.into());
        }
        // A hash, since the name itself may already be as long as a name can be.
        let hidden_name = format!("{DRAFT_PREFIX}{}", &blake3::hash(name.as_encoded_bytes()).to_hex()[..32]);
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(true).custom_flags(libc::O_NOFOLLOW);
        let file = folder.open_with(&hidden_name, &options)?.into_std();
        file.try_lock()?;
        let held = file.metadata()?.len().min(length);
        let draft = Self { root, path: path.into(), folder, file, hidden_name, name: name.into(), held };
        // Whoever had the lock until now may have made this file the object.
        if !draft.is_in_place()? {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        draft.file.set_len(held)?;
        Ok(Box::new(draft))
    }

    /// All of them, since whichever push made a folder may not have got as far as its own commit.
    fn sync_folders_above(&self) -> io::Result<()> {
        let mut above = PathBuf::from(".");
        for folder in self.path.iter().filter(|folder| *folder != ".") {
            sync(&self.root.open(&above)?.into_std())?;
            above.push(folder);
        }
        Ok(())
    }

    /// Whether the hidden name still leads to our file.
    fn is_in_place(&self) -> io::Result<bool> {
        let ours = self.file.metadata()?.ino();
        Ok(self.folder.symlink_metadata(&self.hidden_name).is_ok_and(|named| named.ino() == ours))
    }
}

impl Draft for FileDraft {
    fn held(&self) -> u64 {
        self.held
    }

    fn read_at(&mut self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(into, offset)
    }

    fn write_at(&mut self, offset: u64, piece: &[u8]) -> io::Result<()> {
        self.file.write_all_at(piece, offset)?;
        self.held = self.held.max(offset + piece.len() as u64);
        Ok(())
    }

    fn commit(self: Box<Self>) -> io::Result<()> {
        // Inodes are reused and the kernel's own times are coarse, so two versions could otherwise look alike.
        // Only the file's owner may set its time.
        let _ = self.file.set_modified(SystemTime::now());
        sync(&self.file)?;
        self.sync_folders_above()?;
        if !self.is_in_place()? {
            return Err(io::Error::other("its draft was deleted meanwhile; send it again"));
        }
        self.folder.rename(&self.hidden_name, &self.folder, &self.name)?;
        sync(&self.folder.open(".")?.into_std())
    }
}

fn sync(file: &File) -> io::Result<()> {
    #[cfg(test)]
    tests::note_synced(file);
    file.sync_all()
}

#[cfg(test)]
#[path = "folder_tests.rs"]
mod tests;
