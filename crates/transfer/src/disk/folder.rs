//! A store on disk. No name can reach outside it, by `..` or by a symbolic link, and none reaches a key file of this process.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use cap_std::fs::{OpenOptions, OpenOptionsExt};
use lanebreak::layers::{holds_keys, is_key_file, leads_to_key_file, note_key_file_of_environment};
use rustix::fs::OFlags;

use crate::common::descriptors::if_any;
use crate::common::fence::Version;
use crate::disk::baseline::Sighting;
use crate::disk::commit::start_again;
use crate::disk::drafts::{DRAFT_PREFIX, Drafts, is_full};
use crate::disk::file_draft::FileDraft;
use crate::disk::file_times::{is_coarse, wait_out_tick};
use crate::disk::name_cache::open_afresh;
use crate::disk::place::Place;
use crate::disk::pusher::Pusher;
use crate::disk::root::Root;
use crate::disk::scaffold;
use crate::disk::source::Source;
use crate::disk::store::Draft;
use crate::disk::store::Store;
use crate::disk::store::{again_if_gone, if_found};

/// The files under one folder. Names are relative paths, and a push makes the folders that it needs.
///
/// A key file that this process has read is neither served nor replaced, by any name. Nor is a copy of one.
#[derive(Clone, Debug)]
pub struct Folder {
    pub(crate) root: Arc<Root>,
    pub(crate) writable: bool,
}

impl Folder {
    /// Opens a folder that exists. It refuses transfers while `path` no longer leads to that folder.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        note_key_file_of_environment();
        Ok(Self { root: Arc::new(Root::open(path.as_ref())?), writable: true })
    }

    /// The same folder, but it refuses pushes.
    #[must_use]
    pub fn read_only(self) -> Self {
        Self { writable: false, ..self }
    }

    /// After this, an empty name is no commit's work.
    fn wait_for_a_rename(&self, name: &str) -> io::Result<()> {
        self.version(name)?;
        let place = Place::served(self.root.clone(), checked(name)?)?;
        let Some(folder) = if_found(place.folder())? else { return Ok(()) };
        Drafts { folder: &folder, place: &place }.wait_for_a_rename()
    }

    /// Makes the folders above it.
    pub(crate) fn place_to_write(&self, name: &str) -> io::Result<Place> {
        if !self.writable {
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, "its folder is served read-only"));
        }
        let place = Place::served(self.root.clone(), checked(name)?)?;
        let make = || scaffold::make(self.root.folder()?, place.path_of_folder());
        make().or_else(|error| if is_full(&error) && place.make_room() { make() } else { Err(error) })?;
        if is_a_key_files(&place)? { Err(key_file_refused()) } else { Ok(place) }
    }
}

impl Store for Folder {
    fn source(&self, name: &str) -> io::Result<Source> {
        // Opening a named pipe would otherwise wait for a writer.
        let mut options = OpenOptions::new();
        options.read(true).custom_flags(libc::O_NONBLOCK);
        let path = checked(name)?;
        let open =
            || open_afresh(|| self.root.folder()?.open_with(path, &options), || self.root.refresh(path));
        let file = if_found(open().map_err(again_if_replaced))?;
        let file = file.map_or_else(|| self.wait_for_a_rename(name).and_then(|()| open()), Ok)?;
        Source::of(unless_a_key_file(file.into_std())?)
    }

    /// Linking to a file or changing its permissions leaves its version alone.
    fn version(&self, name: &str) -> io::Result<Option<Version>> {
        let place = Place::served(self.root.clone(), checked(name)?)?;
        let Some(folder) = if_found(place.fresh_folder())? else { return Ok(None) };
        let drafts = Drafts { folder: &folder, place: &place };
        if self.writable {
            drafts.repair()?;
        }
        let Some(file) = place.occupant(&folder)? else { return drafts.replaceable_version() };
        let facts = again_if_gone(file.metadata())?;
        if is_coarse(facts.mtime_nsec()) {
            wait_out_tick(&file, facts.mtime(), facts.mtime_nsec());
        }
        Sighting::report(&file).map(Some)
    }

    fn draft(&self, name: &str, length: u64) -> io::Result<Box<dyn Draft>> {
        match if_found(
            self.place_to_write(name)
                .and_then(|place| FileDraft::open(place, length, Pusher::current().mode)),
        )? {
            Some(draft) => Ok(Box::new(draft)),
            // A folder on the path has gone since it was made.
            None => Err(start_again()),
        }
    }

    fn folder(&self) -> Option<Folder> {
        Some(self.clone())
    }
}

/// Whether `place` leads to a key file, or is on the path of one. That holds while the key file is missing too.
fn is_a_key_files(place: &Place) -> io::Result<bool> {
    let folder = again_if_gone(place.folder())?;
    let target = if_any(place.follow(&folder, OFlags::PATH | OFlags::CLOEXEC).and_then(|it| it.metadata()))?;
    let open = || place.follow(&folder, OFlags::NONBLOCK | OFlags::CLOEXEC);
    Ok(target.map_or(Ok(false), |target| has_keys(&target, open))?
        || leads_to_key_file(&again_if_gone(folder.into_std_file().metadata())?, &place.name))
}

/// Every file passes through here before its bytes, or their hashes, can reach a peer that has asked for them.
pub(crate) fn unless_a_key_file(file: File) -> io::Result<File> {
    let facts = again_if_gone(file.metadata())?;
    let has_keys = is_key_file(&facts) || again_if_gone(holds_keys(&facts, || Ok(&file)))?;
    if has_keys { Err(key_file_refused()) } else { Ok(file) }
}

/// For a file that is not about to be read. One that cannot be read gives nothing away.
pub(crate) fn has_keys(facts: &Metadata, open: impl FnOnce() -> io::Result<File>) -> io::Result<bool> {
    Ok(is_key_file(facts) || if_any(holds_keys(facts, open))? == Some(true))
}

fn key_file_refused() -> io::Error {
    let reason =
        "that name leads to the server's key file or to a copy of it, which is never served or replaced";
    io::Error::new(io::ErrorKind::PermissionDenied, reason)
}

/// The client of SMB calls an `open` invalid while it keeps a handle of the file that another host has replaced.
fn again_if_replaced(error: io::Error) -> io::Error {
    if error.raw_os_error() == Some(libc::EINVAL) { start_again() } else { error }
}

/// One spelling for each path, and none for a draft.
pub(crate) fn checked(name: &str) -> io::Result<&Path> {
    if name.contains('\0')
        || name.split('/').any(|part| matches!(part, "" | "." | "..") || part.starts_with(DRAFT_PREFIX))
    {
        let reason = "give a plain path inside the served folder, such as models/weights.bin";
        return Err(io::Error::new(io::ErrorKind::InvalidInput, reason));
    }
    Ok(Path::new(name))
}
