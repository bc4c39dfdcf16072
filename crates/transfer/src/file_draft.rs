//! A draft on disk: a hidden file beside its object, locked while it is open, and renamed into place.
//!
//! A draft that was left over is trusted only as far as it is ours and on disk. A draft is written and committed only
//! while its path still leads to it, so that the object gets the name as it is then. Only whoever holds a draft's
//! lock renames or removes it. A commit succeeds only when the file and every folder on its path are on disk.
//!
//! A commit first gives the draft a [name that belongs to its folder](finished_name), and then renames it by its whole path.
//! So the call that replaces the object finds nothing once the path leads elsewhere. Rivals keep out while either name is locked.
//! Where other hosts may share the folder, [locks are not enough](crate::shared_drafts).

use std::cell::Cell;
use std::fs::{File, Metadata};
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::SystemTime;

use cap_std::fs::{Dir, MetadataExt as _, OpenOptions, OpenOptionsExt};
use rustix::fs::{Advice, renameat};
use rustix::io::Errno;

use crate::commit::{is_withdrawn, publish, start_again};
use crate::descriptors::{Allowance, is_shortage, patiently};
use crate::file_systems::may_be_shared;
use crate::file_times::{is_coarse, wait_out_tick};
use crate::locked::Locked;
use crate::message::Ticket;
use crate::name_cache::refresh_name;
use crate::place::{Place, version_of};
use crate::same_folder::within_one_folder;
use crate::shared_drafts::{Gate, remove_others};
use crate::store::{again_if_gone, if_found};
use crate::workload::as_a_commit;
use crate::{Draft, Version};

pub(crate) const DRAFT_PREFIX: &str = ".lanebreak-draft-";

pub(crate) struct FileDraft {
    place: Place,
    hidden_name: String,
    file: Locked,
    /// Only where other hosts may share the folder.
    gate: Option<Gate>,
    held: u64,
    /// What had the name as this was opened. In a served folder it replaces nothing else, since the fence has seen nothing newer.
    replaces: Option<Version>,
    /// A write may report the loss of earlier ones, which a sync then does not report again.
    has_failed: bool,
    _allowance: Allowance,
}

impl FileDraft {
    pub fn open(place: Place, length: u64) -> io::Result<Self> {
        let folder = place.fresh_folder()?;
        let _allowance = Allowance::take(&folder)?;
        let replaces = version_if_any(&place.replaceable_occupant(&folder)?)?;
        // A hash, since the name itself may already be as long as a name can be.
        let hidden_name =
            format!("{DRAFT_PREFIX}{}", &blake3::hash(place.name.as_encoded_bytes()).to_hex()[..32]);
        let cut = |file: &File| {
            let held = file.metadata()?.len().min(length);
            file.set_len(held).map(|()| held)
        };
        let (held, hidden_name, file, gate) = if may_be_shared(&folder) {
            let opened = Gate::lock(&folder, &hidden_name).and_then(|mut gate| {
                let (name, file) = open_among_hosts(&folder, &gate, length)?;
                let held = cut(&file)?;
                gate.opened_at = file.metadata()?.modified()?;
                Ok((held, name, file, Some(gate)))
            });
            // A rival that commits removes both.
            if_found(opened)?.ok_or(io::ErrorKind::WouldBlock)?
        } else {
            let file = open_on_own_disk(&folder, &hidden_name)?;
            (cut(&file)?, hidden_name, file, None)
        };
        Ok(Self { place, hidden_name, file, gate, held, replaces, has_failed: false, _allowance })
    }

    /// The folder to which the path leads now, if this draft is still in it.
    fn folder(&self) -> io::Result<Dir> {
        self.if_still_in(self.place.folder())
    }

    fn if_still_in(&self, folder: io::Result<Dir>) -> io::Result<Dir> {
        let folder = again_if_gone(folder)?;
        let is_there = again_if_gone(is_named(&folder, &self.hidden_name, &self.file))?;
        if is_there { Ok(folder) } else { Err(start_again()) }
    }

    /// Makes this the object. The destination is never a path, which a switched link could lead anywhere.
    fn rename(&self, folder: &Dir) -> io::Result<()> {
        let rename = |from: BorrowedFd<'_>, path: &Path| {
            #[cfg(test)]
            tests::before_rename();
            within_one_folder(|| renameat(from, path.join(&self.hidden_name), folder, &self.place.name))?;
            #[cfg(test)]
            tests::after_rename();
            Ok(())
        };
        for (from, path) in self.place.routes() {
            match rename(from, &path) {
                // This host has let a copy be renamed, from a folder that has taken the place of this one.
                Ok(()) if is_named(folder, &self.hidden_name, &self.file).unwrap_or(false) => {
                    return Err(start_again());
                }
                // Either the folder has gone, or this route is closed to this process.
                Err(
                    Errno::NOENT
                    | Errno::NOTDIR
                    | Errno::LOOP
                    | Errno::XDEV
                    | Errno::ACCESS
                    | Errno::NAMETOOLONG,
                ) => {
                    refresh_name(folder, &self.hidden_name)?;
                    patiently(|| self.folder())?;
                }
                result => return Ok(result?),
            }
        }
        Ok(rename(folder.as_fd(), Path::new(""))?)
    }

    /// A disk that is full of other hosts' drafts is no reason to give up.
    fn again_if_room_is_made(&mut self, error: io::Error) -> io::Error {
        let is_full = matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded);
        let Some(gate) = self.gate.as_mut().filter(|_| is_full) else { return error };
        let is_made = self.place.folder().and_then(|folder| gate.make_room(&folder, &self.hidden_name));
        if is_made.unwrap_or(false) { start_again() } else { error }
    }

    /// Leaves nothing to resume from.
    fn discard(&self) {
        let _ = self.file.set_len(0);
        let _ = patiently(|| self.folder()).and_then(|folder| folder.remove_file(&self.hidden_name));
    }
}

impl Draft for FileDraft {
    fn held(&self) -> u64 {
        self.held
    }

    fn read_at(&mut self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(into, offset).map_err(|error| {
            if offset.saturating_add(into.len() as u64) > self.held {
                return error;
            }
            // What a failed write-back has left may be unreadable, and would then fail every attempt.
            self.discard();
            self.has_failed = true;
            start_again()
        })
    }

    fn write_at(&mut self, offset: u64, piece: &[u8]) -> io::Result<()> {
        patiently(|| self.folder())
            .map_err(|error| if is_shortage(&error) { start_again() } else { error })?;
        again_if_gone(self.file.write_all_at(piece, offset))
            .inspect_err(|_| self.has_failed = true)
            .map_err(|error| self.again_if_room_is_made(error))?;
        self.held = self.held.max(offset + piece.len() as u64);
        Ok(())
    }

    fn commit(mut self: Box<Self>) -> io::Result<()> {
        if self.has_failed {
            return Err(start_again());
        }
        patiently(|| self.folder())?;
        // The kernel's own times are coarse. Only the file's owner may set a finer one.
        let is_stamped = self.file.set_modified(SystemTime::now()).is_ok();
        // The kernel reports a failed write-back once, and keeps the lost pages as if they were on disk.
        again_if_gone(sync(&self.file))
            .inspect_err(|_| self.discard())
            .map_err(|error| self.again_if_room_is_made(error))?;
        if_found(patiently(|| self.place.sync_folders_above(sync)))?.ok_or_else(start_again)?;
        let new = again_if_gone(self.file.metadata())?;
        if self.place.is_served() && (!is_stamped || is_coarse(new.mtime_nsec())) {
            wait_out_tick(&*self.file, new.mtime(), new.mtime_nsec());
        }

        // A draft that is left is easier to find again under its first name.
        if is_withdrawn() {
            return Err(start_again());
        }
        let folder = patiently(|| self.folder())?;
        let finished_name = match &self.gate {
            Some(gate) => gate.unique_name(),
            None => finished_name(&folder, &self.hidden_name)?,
        };
        if_found(folder.rename(&self.hidden_name, &folder, &finished_name))?.ok_or_else(start_again)?;
        self.hidden_name = finished_name;
        if let Some(gate) = &mut self.gate {
            again_if_gone(patiently(|| gate.shut_out_rivals(&folder, &self.hidden_name)))?;
        }
        drop(folder);

        // The syncs may have taken minutes, so all is looked at again. Whatever can fail, but for one sync, fails now.
        let (folder_to_sync, old, folder) = patiently(|| {
            let folder = self.if_still_in(self.place.fresh_folder())?;
            // While the old file is held, the rename does not have to free its blocks, and so is quick.
            Ok((
                folder.open(".")?.into_std(),
                again_if_gone(self.place.replaceable_occupant(&folder))?,
                folder,
            ))
        })?;
        if self.place.is_served() && old.is_some() && again_if_gone(version_if_any(&old))? != self.replaces {
            return Err(start_again());
        }
        publish(|| self.rename(&folder).map(|()| version_of(&new)))?;
        if let Some(gate) = self.gate.take() {
            gate.remove(&folder);
        }
        sync(&folder_to_sync)
    }
}

fn open_on_own_disk(folder: &Dir, hidden_name: &str) -> io::Result<Locked> {
    let finished_name = finished_name(folder, hidden_name)?;
    // An empty one may be another host's gate, without which nobody would know of that host's draft.
    let may_be_a_gate = Cell::new(false);
    let before_it_goes = |file: &File| match file.metadata()?.len() {
        0 => remove_others(folder, hidden_name, &finished_name).map(|()| may_be_a_gate.set(true)),
        _ => Ok(()),
    };
    let left = left_over(folder, hidden_name, before_it_goes)?;
    let mut is_replaced = left.is_none();
    let mut file = match left {
        Some(file) => file,
        None => locked(folder, hidden_name, create(folder, hidden_name)?)?,
    };
    // Only now, since no draft can get that name while this one is locked.
    let finished = left_over(folder, &finished_name, before_it_goes);
    if finished.is_err() && file.metadata()?.len() == 0 {
        folder.remove_file(hidden_name)?;
    }
    if let Some(finished) = finished? {
        folder.rename(&finished_name, folder, hidden_name)?;
        (file, is_replaced) = (finished, true);
    }
    // What went may have been a newer gate than the one that was locked.
    if may_be_a_gate.get() && is_replaced {
        remove_others(folder, hidden_name, hidden_name)?;
    }
    Ok(file)
}

fn open_among_hosts(folder: &Dir, gate: &Gate, length: u64) -> io::Result<(String, Locked)> {
    let name = gate.name_for_this_attempt(folder)?;
    let file = locked(folder, &name, create(folder, &name)?)?;
    // The next attempt has another name, so these would pile up.
    gate.resume(folder, &name, &file, length).inspect_err(|_| drop(folder.remove_file(&name)))?;
    Ok((name, file))
}

/// No draft in another folder has this name. A draft does not have it from the start, since it could then not be resumed
/// where a folder's number changes between mounts, and an unfinished copy of it could be taken for it.
fn finished_name(folder: &Dir, hidden_name: &str) -> io::Result<String> {
    Ok(format!("{hidden_name}-{:x}", folder.dir_metadata()?.ino()))
}

fn version_if_any(file: &Option<File>) -> io::Result<Option<Version>> {
    file.as_ref().map(|file| Ok(version_of(&file.metadata()?))).transpose()
}

/// The draft that an earlier attempt left, locked. Anything else that has its name is removed, and never written to.
fn left_over(
    folder: &Dir,
    name: &str,
    once_locked: impl FnOnce(&File) -> io::Result<()>,
) -> io::Result<Option<Locked>> {
    refresh_name(folder, name)?;
    let Some(named) = if_found(folder.symlink_metadata(name))? else { return Ok(None) };
    if named.is_file() {
        let Some((file, is_writable)) = open_plain(folder, name)? else { return Ok(None) };
        let file = locked(folder, name, file)?;
        once_locked(&file)?;
        if is_writable && is_ours(folder, &file.metadata()?)? && forget_cached_pages(&file).is_ok() {
            return Ok(Some(file));
        }
        return folder.remove_file(name).map(|()| None).map_err(in_the_way(name));
    }
    if_found(folder.remove_file(name)).map(|_| None).map_err(in_the_way(name))
}

/// Opens a file without following a link, and says whether it can be written to.
pub(crate) fn open_plain(folder: &Dir, name: &str) -> io::Result<Option<(File, bool)>> {
    let open = |to_write| {
        let flags = libc::O_NOFOLLOW | libc::O_NONBLOCK;
        folder.open_with(name, OpenOptions::new().read(true).write(to_write).custom_flags(flags))
    };
    let (opened, is_writable) = match open(true) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => (open(false), false),
        opened => (opened, true),
    };
    Ok(if_found(opened).map_err(in_the_way(name))?.map(|file| (file.into_std(), is_writable)))
}

pub(crate) fn in_the_way(name: &str) -> impl Fn(io::Error) -> io::Error {
    move |error| match error.kind() {
        io::ErrorKind::PermissionDenied | io::ErrorKind::IsADirectory => {
            io::Error::new(error.kind(), format!("{name} is in the way of its draft; remove that ({error})"))
        }
        _ => error,
    }
}

/// Whether a file has no other name, and the owner and permissions that a new one would get. Only making one tells:
/// they depend on the mount and on the folder too.
pub(crate) fn is_ours(folder: &Dir, file: &Metadata) -> io::Result<bool> {
    let name = format!("{DRAFT_PREFIX}{:016x}", Ticket::random().0);
    let new = create(folder, &name)?.metadata();
    if_found(folder.remove_file(&name))?;
    let rights = |file: &Metadata| (file.uid(), file.gid(), file.mode());
    Ok(file.nlink() == 1 && rights(file) == rights(&new?))
}

/// Makes reads come from the disk. A write-back may have failed, and been reported to somebody else.
pub(crate) fn forget_cached_pages(file: &File) -> io::Result<()> {
    as_a_commit(|| sync(file))?;
    Ok(rustix::fs::fadvise(file, 0, None, Advice::DontNeed)?)
}

pub(crate) fn create(folder: &Dir, name: &str) -> io::Result<File> {
    match folder.open_with(name, OpenOptions::new().read(true).write(true).create_new(true)) {
        // A rival was quicker.
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Err(io::ErrorKind::WouldBlock.into()),
        file => Ok(file?.into_std()),
    }
}

pub(crate) fn locked(folder: &Dir, name: &str, file: File) -> io::Result<Locked> {
    let file = Locked::new(file)?;
    // Whoever had the lock until now may have made this file the object.
    refresh_name(folder, name)?;
    if is_named(folder, name, &file)? { Ok(file) } else { Err(io::ErrorKind::WouldBlock.into()) }
}

pub(crate) fn is_named(folder: &Dir, name: &str, file: &File) -> io::Result<bool> {
    let (named, ours) = (if_found(folder.symlink_metadata(name))?, file.metadata()?);
    Ok(named.is_some_and(|named| (named.dev(), named.ino()) == (ours.dev(), ours.ino())))
}

fn sync(file: &File) -> io::Result<()> {
    #[cfg(test)]
    tests::before_sync(file)?;
    file.sync_all()
}

#[cfg(test)]
#[path = "file_draft_tests.rs"]
mod tests;
