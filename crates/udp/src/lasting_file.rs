//! Words that pass from a process to the next one that asks for the same name, even after a crash.
//!
//! They are a file on tmpfs, which one process at a time has locked. A reboot leaves no file. What must stay true: a successor
//! gets every word as its predecessor last stored it, or else none. Files that nobody takes over are removed by later processes.

mod blocks;

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, UNIX_EPOCH};

use nix::fcntl::{FcntlArg, fcntl};
use nix::sys::resource::{Resource, getrlimit};
use nix::sys::statfs::{TMPFS_MAGIC, statfs};

use self::blocks::{BLOCK_BYTES, Blocks};
use crate::Unshared;

const MAX_BYTES: usize = 32 << 20;
/// A file that has no owner is removed so long after its last write. Callers forget a session in half of that.
const KEPT_FOR: Duration = Duration::from_secs(120);
/// A write says that it will be done within this long. One that was held up for longer is made again.
const WRITE_WITHIN: Duration = Duration::from_micros(200);
const WRITE_TRIES: usize = 3;

/// A locked file. If it holds only zeros when it is dropped, it is removed.
///
/// It is not mapped, since whoever truncated it would then kill the process, and its time of change would not tell who wrote last.
#[derive(Debug)]
pub struct LastingFile {
    blocks: Mutex<Blocks>,
    file: Unshared,
    path: PathBuf,
}

impl LastingFile {
    /// Takes over the file `name` in `folder`. It is empty if there was none, a live process has it, or another than its owner
    /// has written to it. The folder must be on tmpfs, and closed to other users.
    pub fn take(folder: &Path, name: &str) -> io::Result<Self> {
        DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        let facts = fs::symlink_metadata(folder)?;
        if facts.uid() != nix::unistd::geteuid().as_raw() || facts.mode() & 0o077 != 0 {
            return Err(io::Error::new(ErrorKind::PermissionDenied, "other users have access to it"));
        }
        if statfs(folder)?.filesystem_type() != TMPFS_MAGIC {
            return Err(io::Error::new(ErrorKind::Unsupported, "it is not on tmpfs"));
        }
        let path = folder.join(name);
        let file = open_locked(&path).or_else(|_| {
            _ = fs::remove_file(&path);
            open_locked(&path)
        })?;
        let mut bytes = Vec::new();
        (&file).take(MAX_BYTES as u64).read_to_end(&mut bytes)?;
        let facts = file.metadata()?;
        let blocks = Blocks::parse(
            &bytes,
            facts.ino(),
            Duration::new(facts.ctime() as u64, facts.ctime_nsec() as u32),
        );
        if blocks.is_none() && !bytes.is_empty() {
            tracing::warn!(
                target: "lanebreak",
                "{path:?} is not as the last server here left it, so the calls that it had open end as unknown"
            );
            file.set_len(0)?;
        }
        Ok(Self {
            blocks: blocks.unwrap_or_else(|| Blocks::new(facts.ino())).into(),
            file: Unshared::new(file),
            path,
        })
    }

    /// Removes the files that nobody has taken over in time, from a `folder` in which one has just been [taken](Self::take).
    pub fn remove_abandoned(folder: &Path) {
        for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
            // Another process may be removing it too.
            _ = remove_if_abandoned(&entry.path());
        }
    }

    /// How many words it has.
    pub fn words(&self) -> usize {
        self.blocks().words().len()
    }

    /// Reads a word.
    pub fn load(&self, word: usize) -> u64 {
        self.blocks().words()[word]
    }

    /// Writes a word. If the process dies after anything that follows, its successor sees that word, or none at all.
    pub fn store(&self, word: usize, value: u64) {
        let mut blocks = self.blocks();
        if blocks.set(word, value) && self.write_block_of(word, &mut blocks).is_err() {
            _ = self.file.set_len(0);
        }
    }

    fn write_block_of(&self, word: usize, blocks: &mut Blocks) -> io::Result<()> {
        let now = || UNIX_EPOCH.elapsed().unwrap_or_default();
        for _ in 0..WRITE_TRIES {
            let done_by = now() + WRITE_WITHIN;
            let (offset, block) = blocks.seal(word, done_by);
            self.file.write_all_at(&block, offset)?;
            if now() <= done_by {
                break;
            }
        }
        Ok(())
    }

    /// Appends eight words of zero.
    pub fn grow(&self) -> io::Result<()> {
        let mut blocks = self.blocks();
        let end = blocks.file_bytes() + BLOCK_BYTES;
        // A write beyond the process's limit would raise `SIGXFSZ`.
        if end > MAX_BYTES || end as u64 > getrlimit(Resource::RLIMIT_FSIZE)?.0 {
            return Err(ErrorKind::FileTooLarge.into());
        }
        // On a full file system this fails, and not a later store.
        self.write_block_of(blocks.words().len(), &mut blocks)?;
        blocks.grow();
        Ok(())
    }

    fn blocks(&self) -> MutexGuard<'_, Blocks> {
        self.blocks.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for LastingFile {
    fn drop(&mut self) {
        if !self.file.is_this_process() {
            return;
        }
        let has_name = self.file.metadata().is_ok_and(|facts| facts.nlink() > 0);
        if has_name && self.blocks().words().iter().all(|&word| word == 0) {
            _ = fs::remove_file(&self.path);
        }
        _ = fcntl(&self.file, FcntlArg::F_OFD_SETLK(&whole_file(libc::F_UNLCK)));
    }
}

pub(crate) fn whole_file(kind: libc::c_int) -> libc::flock {
    libc::flock { l_type: kind as _, l_whence: libc::SEEK_SET as _, l_start: 0, l_len: 0, l_pid: 0 }
}

fn open_locked(path: &Path) -> io::Result<File> {
    let file = File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)?;
    fcntl(&file, FcntlArg::F_OFD_SETLK(&whole_file(libc::F_WRLCK))).map_err(|errno| {
        io::Error::new(ErrorKind::Unsupported, format!("the kernel gives no F_OFD_SETLK lock there: {errno}"))
    })?;
    Ok(file)
}

fn remove_if_abandoned(path: &Path) -> io::Result<()> {
    let facts = fs::symlink_metadata(path)?;
    if !facts.is_file() || facts.modified()?.elapsed().unwrap_or_default() < KEPT_FOR {
        return Ok(());
    }
    let (file, mut lock) = (File::open(path)?, whole_file(libc::F_WRLCK));
    fcntl(&file, FcntlArg::F_OFD_GETLK(&mut lock))?;
    if i32::from(lock.l_type) == libc::F_UNLCK { fs::remove_file(path) } else { Ok(()) }
}

#[cfg(test)]
#[path = "lasting_file_tests.rs"]
mod tests;
