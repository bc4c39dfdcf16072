//! A draft on disk: a hidden file beside its object, locked while it is open, and renamed into place.
//!
//! A draft is written and committed only while its path still leads to it, so that the object gets the name as it is
//! then. A commit succeeds only when the file and every folder on its path are [on disk](crate::disk::on_disk).
//! [`crate::disk::drafts`] opens and resumes drafts, and [`crate::disk::turn`] commits them.

mod write_once;

use std::cell::Cell;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::time::SystemTime;

use cap_std::fs::Dir;

use self::write_once::WriteOnce;
use crate::common::descriptors::{Allowance, is_shortage, patiently};
use crate::common::fence::Version;
use crate::disk::baseline::Baseline;
use crate::disk::checksum::Checksum;
use crate::disk::commit::{is_unwanted, start_again};
use crate::disk::drafts::{Drafts, is_full};
use crate::disk::file_times::{is_coarse, wait_out_tick};
use crate::disk::file_version::version_of;
use crate::disk::heartbeat::Heartbeat;
use crate::disk::locality::has_only_local_locks;
use crate::disk::locked::Locked;
use crate::disk::on_disk::{Stamp, not_as_written, sync};
use crate::disk::place::Place;
use crate::disk::pusher::Pusher;
use crate::disk::rights::Rights;
use crate::disk::rights::mode::SourceMode;
use crate::disk::room::check_length;
use crate::disk::store::Draft;
use crate::disk::store::{again_if_gone, if_found};
use crate::disk::turn::Commit;
use crate::disk::workload::as_a_commit;

// This goes with the thread, so that it passes through any stores that are wrapped around a folder.
thread_local!(static HAS_OPENED: Cell<bool> = const { Cell::new(false) });

pub(crate) struct FileDraft {
    place: Place,
    id: String,
    file: Locked,
    held: u64,
    pusher: Pusher,
    /// `None` on a file system of this kernel's own, which no clone of this host can write to.
    writes: Option<WriteOnce>,
    /// Of what the file should hold: what it had when it was opened, and what has been written since.
    checksum: Checksum,
    /// By the file system's clock.
    opened_at: SystemTime,
    /// What had the name as this was opened. In a served folder it replaces nothing else, since the fence has seen nothing newer.
    replaces: Option<Version>,
    /// Guards the contents of that file, in a served folder.
    baseline: Option<Baseline>,
    /// The rights of that file. While there is one, only its owner may read the draft.
    rights: Option<Rights>,
    /// That with which its file is made, before the umask.
    mode: u32,
    /// A write may report the loss of earlier ones, which a sync then does not report again.
    has_failed: bool,
    /// Whether it has been given its time since the last write.
    is_stamped: bool,
    /// Only where its lock does not reach other hosts.
    heartbeat: Option<Heartbeat>,
    _allowance: Allowance,
}

impl FileDraft {
    /// Runs `open`, and also tells whether that has opened a draft of this kind.
    pub fn is_opened_by<T>(open: impl FnOnce() -> T) -> (T, bool) {
        HAS_OPENED.set(false);
        (open(), HAS_OPENED.take())
    }

    pub fn open(place: Place, length: u64, source: SourceMode) -> io::Result<Self> {
        HAS_OPENED.set(true);
        check_length(length)?;
        let folder = place.folder_for_a_draft()?;
        let _allowance = Allowance::take(&folder)?;
        let drafts = Drafts { folder: &folder, place: &place };
        drafts.repair()?;
        let (replaces, rights) = (drafts.replaceable_version()?, drafts.rights()?);
        // A draft that replaces a file is private until it gets that file's rights.
        let mode = if rights.is_some() { 0o600 } else { source.for_a_file() };
        let (id, file) = drafts.open(mode, length)?;
        let baseline = if place.is_served() { Baseline::take(drafts)? } else { None };
        let found = again_if_gone(file.metadata())?.len();
        let (mut held, mut checksum) = (found.min(length), Checksum::default());
        // What a failed write-back has left may be unreadable, and would then fail every attempt.
        if as_a_commit(|| Checksum::of(&file, held).map(|found| checksum = found)).is_err() {
            held = 0;
        }
        let mut writes = (!has_only_local_locks(&*file)).then(|| WriteOnce::new(held));
        if writes.is_none() || held < found {
            writes.iter_mut().for_each(|writes| writes.is_overwritten = true);
            again_if_gone(file.set_len(held))?;
        }
        let opened_at = again_if_gone(file.metadata())?.modified()?;
        let heartbeat = writes.is_some().then(|| Heartbeat::of(&place, &id)).transpose()?;
        Ok(Self {
            place,
            id,
            file,
            held,
            pusher: Pusher::current(),
            writes,
            checksum,
            opened_at,
            replaces,
            baseline,
            rights,
            mode,
            has_failed: false,
            is_stamped: false,
            heartbeat,
            _allowance,
        })
    }

    /// The folder to which the path leads now, if this draft is still in it.
    fn folder(&self) -> io::Result<Dir> {
        self.if_still_in(self.place.folder())
    }

    fn if_still_in(&self, folder: io::Result<Dir>) -> io::Result<Dir> {
        let folder = again_if_gone(folder)?;
        let drafts = self.drafts(&folder);
        let is_there = again_if_gone(drafts.is_named(drafts.draft(&self.id), &self.file))?;
        if is_there { Ok(folder) } else { Err(start_again()) }
    }

    fn drafts<'a>(&'a self, folder: &'a Dir) -> Drafts<'a> {
        Drafts { folder, place: &self.place }
    }

    /// A disk that is full of other hosts' drafts is no reason to give up.
    fn again_if_room_is_made(&self, error: io::Error) -> io::Error {
        let make_room = || self.drafts(&self.place.folder()?).remove_idle(&self.id, self.opened_at);
        if is_full(&error) && (make_room().unwrap_or(false) || self.place.make_room()) {
            start_again()
        } else {
            error
        }
    }

    /// Gives the stamp of a synced draft, if the disk has what was written. If not, the next attempt finds what differs.
    fn read_back(&self) -> io::Result<Stamp> {
        let stamp = Stamp::settled(&self.file)?;
        if stamp.length == self.held && Checksum::on_disk(&self.file, self.held)? == self.checksum {
            return Ok(stamp);
        }
        Err(not_as_written())
    }

    /// The kernel's own times are coarse. Only the file's owner may set a finer one.
    fn stamp(&mut self) -> io::Result<()> {
        if !self.is_stamped {
            self.file.set_modified(SystemTime::now())?;
        }
        self.is_stamped = true;
        Ok(())
    }

    /// Moves an [overwritten](write_once) draft to a new file. The commit reads that back, and so checks the copy.
    fn renew_if_overwritten(&mut self) -> io::Result<()> {
        if !self.writes.as_ref().is_some_and(|writes| writes.is_overwritten) {
            return Ok(());
        }
        let folder = patiently(|| self.folder())?;
        let (drafts, mode) = (Drafts { folder: &folder, place: &self.place }, self.mode);
        // On SMB a lock forbids reads through any other descriptor.
        let _ = self.file.unlock();
        let (id, file) = again_if_gone(self.pusher.open(|| drafts.duplicate(&self.id, mode, self.held)))?;
        self.heartbeat = Some(Heartbeat::of(&self.place, &id)?);
        (self.file, self.writes, self.is_stamped) = (file, Some(WriteOnce::new(self.held)), false);
        drafts.remove(&std::mem::replace(&mut self.id, id)).map(drop)
    }

    /// Leaves nothing to resume from.
    fn discard(&self) {
        if self.writes.is_none() {
            let _ = self.file.set_len(0);
        }
        let _ = patiently(|| self.folder()).map(|folder| self.drafts(&folder).remove(&self.id));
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
        self.is_stamped = false;
        self.writes.iter_mut().for_each(|writes| writes.note(&self.file, offset, piece));
        again_if_gone(self.checksum.write(&self.file, self.held, offset, piece))
            .inspect_err(|_| self.has_failed = true)
            .map_err(|error| self.again_if_room_is_made(error))?;
        self.held = self.held.max(offset + piece.len() as u64);
        Ok(())
    }

    fn seal(&mut self) -> io::Result<Option<Version>> {
        self.renew_if_overwritten()?;
        // A network file system writes the file back first.
        let _ = as_a_commit(|| self.stamp());
        // A rival that takes the draft over must not give other bytes the same time.
        let facts = again_if_gone(self.file.metadata())?;
        wait_out_tick(&*self.file, facts.mtime(), facts.mtime_nsec());
        version_of(&self.file).map(Some)
    }

    fn commit(mut self: Box<Self>) -> io::Result<()> {
        if self.has_failed {
            return Err(start_again());
        }
        self.renew_if_overwritten()?;
        patiently(|| self.folder())?;
        let _ = self.stamp();
        // The kernel reports a failed write-back once, and keeps the lost pages as if they were on disk.
        again_if_gone(sync(&self.file))
            .inspect_err(|_| self.discard())
            .map_err(|error| self.again_if_room_is_made(error))?;
        // A push may have made those folders itself. A pull syncs them last, and so replaces its file no later for that.
        if self.place.is_served() {
            if_found(patiently(|| self.place.sync_folders_above(&self.file)))?.ok_or_else(start_again)?;
        }
        let new = again_if_gone(self.file.metadata())?;
        if self.place.is_served() && (!self.is_stamped || is_coarse(new.mtime_nsec())) {
            wait_out_tick(&*self.file, new.mtime(), new.mtime_nsec());
        }

        let stamp = again_if_gone(self.read_back())?;
        if let Some(baseline) = &self.baseline {
            patiently(|| baseline.check(self.drafts(&self.folder()?)))?;
        }
        if is_unwanted() {
            return Err(start_again());
        }

        // The syncs may have taken minutes, so all is looked at again. Whatever can fail, but for one sync, fails now.
        let (folder_to_sync, for_the_turn, _allowance, folder) = patiently(|| {
            let folder = self.if_still_in(self.place.fresh_folder())?;
            Ok((
                folder.open(".")?.into_std(),
                folder.try_clone()?,
                Allowance::take_for_a_commit(&folder)?,
                folder,
            ))
        })?;
        let drafts = Drafts { folder: &folder, place: &self.place };
        let replaces =
            if self.place.is_served() { self.replaces } else { patiently(|| drafts.replaceable_version())? };
        Commit {
            drafts,
            id: &self.id,
            stamp,
            replaces,
            baseline: self.baseline.as_ref(),
            rights: self.rights.as_ref(),
        }
        .run(self.file, for_the_turn)?;
        self.place.on_commit();
        // It got its rights after its sync. The server of a network file system has stored those already.
        if has_only_local_locks(&folder)
            && let Ok(file) = patiently(|| drafts.open_plain(&self.place.name, false))
        {
            sync(&file)?;
        }
        sync(&folder_to_sync)?;
        if !self.place.is_served() {
            if_found(patiently(|| self.place.sync_folders_above(&folder_to_sync)))?;
        }
        Ok(())
    }
}

#[cfg(test)]
#[path = "file_draft_tests.rs"]
pub(crate) mod tests;
