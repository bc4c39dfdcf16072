//! The drafts of one object. They are in a hidden folder beside it, each as `ID/ID`, and no ID is used twice.
//!
//! **A draft has one writer.** An attempt takes over an earlier draft's file only where a free lock proves that its
//! writer has gone. Anywhere else it copies the file. Anybody may remove a draft: its writer then starts again.
//!
//! **A file is never truncated while a clone of this host could commit it.** The draft gets a new file instead.
//!
//! [`crate::disk::turn`] has the commit, and the other names in the hidden folder. [`crate::disk::recovery`] clears up after one.

use std::ffi::OsStr;
use std::fs::{File, Metadata};
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use cap_std::fs::{Dir, MetadataExt as _, OpenOptions, OpenOptionsExt};
use rustix::fs::{Gid, Mode, OFlags, Uid, fchmod, fchown, fcntl_setfl};

use crate::common::descriptors::{is_shortage, succeeds};
use crate::disk::commit::start_again;
use crate::disk::draft_id::{Writer, may_be_read, new_id, writer_of};
use crate::disk::locality::{has_only_local_locks, is_on_nfs, open_with_flags};
use crate::disk::locked::Locked;
use crate::disk::name_cache::{refresh_name, refresh_path};
use crate::disk::on_disk::{has_a_writer, is_ours_alone, sync};
use crate::disk::place::Place;
use crate::disk::rights::{for_another_group, is_one_group, posix_acl};
use crate::disk::store::if_found;
use crate::disk::workload::as_a_commit;

pub(crate) const DRAFT_PREFIX: &str = ".lanebreak-draft-";
/// Twice as long as a server keeps a push that it does not hear from.
pub(crate) const ABANDONED_AFTER: Duration = Duration::from_secs(60);
/// The room that a resume needs beside its draft.
const MOVE_BYTES: u64 = 128 << 10;

/// The hidden folder of one object.
#[derive(Clone, Copy)]
pub(crate) struct Drafts<'a> {
    /// The object's folder, which every path here starts from.
    pub folder: &'a Dir,
    pub place: &'a Place,
}

/// A draft that no process is known to have open.
struct LeftOver {
    id: String,
    writer: Writer,
    facts: Metadata,
}

impl Drafts<'_> {
    /// The path of an entry.
    pub fn path(self, entry: &str) -> String {
        format!("{}/{entry}", hidden_name(&self.place.name)).trim_end_matches('/').into()
    }

    pub fn draft(self, id: &str) -> String {
        self.path(&format!("{id}/{id}"))
    }

    /// Makes a draft that holds what an earlier attempt left. It fails with `WouldBlock` while a rival is known to be at work.
    pub fn open(self, mode: u32, length: u64) -> io::Result<(String, Locked)> {
        let id = new_id(self.folder)?;
        let created = self.create(&id, mode).or_else(|error| {
            // An earlier draft may have taken the last block.
            let has_room =
                is_full(&error) && (self.remove_idle(&id, SystemTime::now())? || self.place.make_room());
            if has_room { self.create(&id, mode) } else { Err(error) }
        });
        let opened =
            created.and_then(|own| self.resume(&id, mode, own, length)).inspect_err(|_| self.abandon(&id));
        // A rival that commits removes the other drafts and their folders.
        Ok((id, if_found(opened)?.ok_or(io::ErrorKind::WouldBlock)?))
    }

    fn create(self, id: &str, mode: u32) -> io::Result<Locked> {
        let (hidden, outer) = (self.path(""), self.folder.dir_metadata()?);
        refresh_name(self.folder, &hidden)?;
        let in_the_way = |cause: io::Error| match cause.kind() {
            io::ErrorKind::PermissionDenied if self.folder.symlink_metadata(&hidden).is_ok() => {
                io::Error::new(
                    cause.kind(),
                    format!("{hidden} is in the way of its draft; remove that ({cause})"),
                )
            }
            _ => cause,
        };
        if let Some(found) = if_found(self.folder.symlink_metadata(&hidden))? {
            let is_sticky = outer.mode() & libc::S_ISVTX != 0;
            if !found.is_dir() {
                self.remove_bare_drafts()?;
                self.folder.remove_file(&hidden).and_then(|()| self.make_folder("")).map_err(in_the_way)?;
                self.remove_bare_drafts()?;
            } else if is_sticky && ![outer.uid(), rustix::process::geteuid().as_raw()].contains(&found.uid())
            {
                // In a folder such as `/tmp`, its owner could put another file in the draft's place.
                return Err(in_the_way(io::ErrorKind::PermissionDenied.into()));
            }
        }
        self.make_folder("").and_then(|()| self.make_folder(id)).map_err(in_the_way)?;
        if self.folder.symlink_metadata(format!("{hidden}-{:x}", outer.ino())).is_ok() {
            self.remove_bare_drafts()?;
        }
        self.create_file(id, mode)
    }

    fn create_file(self, id: &str, mode: u32) -> io::Result<Locked> {
        let options = OpenOptions::new().read(true).write(true).create_new(true).mode(mode).clone();
        Locked::new(self.folder.open_with(self.draft(id), &options)?.into_std())
    }

    /// Gives the draft `id` an empty file in place of `own`.
    fn empty(self, id: &str, mode: u32, own: Locked) -> io::Result<Locked> {
        if has_only_local_locks(&*own) {
            return own.set_len(0).map(|()| own);
        }
        drop(own);
        // A file server may free a removed file's room only later.
        let _ = self.spend(id).and_then(|old| old.set_len(0));
        self.folder.remove_file(self.path(&format!("{id}/spent")))?;
        self.create_file(id, mode)
    }

    /// Makes a new draft with the first `length` bytes of the draft `from`.
    pub fn duplicate(self, from: &str, mode: u32, length: u64) -> io::Result<(String, Locked)> {
        let id = new_id(self.folder)?;
        let copy = self.create(&id, mode).and_then(|own| self.copy(from, &id, mode, own, length));
        // A rival that commits removes the other drafts.
        let whole = copy
            .and_then(|copy| if copy.metadata()?.len() == length { Ok(copy) } else { Err(start_again()) });
        whole.inspect_err(|_| self.abandon(&id)).map(|copy| (id, copy))
    }

    /// Removes a new draft, and the hidden folder if that was made for it.
    fn abandon(self, id: &str) {
        let _ = self.remove(id);
        let _ = self.folder.remove_dir(self.path(""));
    }

    /// Removes the files whose names begin as the hidden folder's does. They are drafts of wire version 2, whose server may still
    /// rename one into place without a turn. It makes no more while the hidden folder is there.
    fn remove_bare_drafts(self) -> io::Result<()> {
        let hidden = self.path("");
        for entry in self.folder.entries()? {
            let name = entry?.file_name();
            if name.len() > hidden.len() && name.as_encoded_bytes().starts_with(hidden.as_bytes()) {
                succeeds(self.folder.remove_file(name))?;
            }
        }
        Ok(())
    }

    /// Makes a folder with the rights of the object's folder, so that whoever may replace the object may clear it.
    pub fn make_folder(self, entry: &str) -> io::Result<()> {
        let (path, outer) = (self.path(entry), self.folder.dir_metadata()?);
        match self.folder.create_dir(&path) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => return Ok(()),
            made => made?,
        }
        let made = self.open_plain(&path, false)?;
        let (group, user) = (Gid::from_raw(outer.gid()), rustix::process::geteuid());
        let owner = user.is_root().then(|| Uid::from_raw(outer.uid()));
        let _ = fchown(&made, owner, Some(group)).or_else(|_| fchown(&made, None, Some(group)));
        let facts = made.metadata()?;
        let is_a_member = user.is_root()
            || rustix::process::getegid() == group
            || rustix::process::getgroups().is_ok_and(|groups| groups.contains(&group));
        let has_no_acl =
            self.folder.open(".").is_ok_and(|outer| matches!(posix_acl(&outer.into_std()), Ok(None)));
        // With an ACL the mode overstates the group's rights. A `chmod` from outside the group would clear its set-ID bit.
        let mode = if !has_no_acl || !is_a_member && facts.mode() & libc::S_ISGID != 0 {
            facts.mode()
        } else if facts.gid() == outer.gid() && is_one_group(outer.gid()) {
            outer.mode()
        } else {
            for_another_group(outer.mode())
        };
        // A umask may have taken its owner's rights.
        if mode | 0o700 != facts.mode() {
            let _ = fchmod(&made, Mode::from(mode | 0o700));
        }
        Ok(())
    }

    /// Fills `own` from this host's longest draft, or else from any host's. Removes this host's others, and abandoned ones.
    fn resume(self, id: &str, mode: u32, mut own: Locked, length: u64) -> io::Result<Locked> {
        self.free_a_dead_turn(id)?;
        let (mut left, new) = (self.left_over(id)?, own.metadata()?);
        let now = new.modified()?;
        let is_spent = |draft: &LeftOver| {
            draft.writer == Writer::ThisMount
                || draft.facts.modified().is_ok_and(|at| at + ABANDONED_AFTER < now)
        };
        let is_usable = |draft: &LeftOver| {
            // Where nobody else can have planted it, its other names are a backup's. It is then copied.
            let folder = self.folder.symlink_metadata(self.path(&draft.id));
            let is_private =
                folder.is_ok_and(|it| it.is_dir() && it.uid() == new.uid() && it.mode() & 0o022 == 0);
            let names =
                if is_private { draft.facts.nlink() } else { 1 + u64::from(self.has_spare(&draft.id)) };
            is_ours_alone(&draft.facts, new.uid(), names) && may_be_read(&draft.id)
        };
        left.sort_by_key(|draft| (is_usable(draft), draft.writer, draft.facts.len()));
        let best = left.pop_if(|draft| is_usable(draft));
        // These go first, since a host that is killed as it copies leaves a part each time.
        left.iter().filter(|draft| is_spent(draft)).for_each(|draft| _ = self.remove(&draft.id));
        if let Some(best) = best {
            let (path, rights) =
                (self.draft(&best.id), |file: &Metadata| (file.gid(), file.mode(), file.nlink()));
            if best.writer == Writer::ThisMount
                && has_only_local_locks(&*own)
                && rights(&best.facts) == rights(&new)
                && !has_a_writer(self.open_plain(&path, false)?)
            {
                let taken = Locked::new(self.open_plain(&path, true)?)?;
                self.folder.rename(&path, self.folder, self.draft(id))?;
                own = taken;
            } else {
                own = self.copy(&best.id, id, mode, own, length.min(best.facts.len()))?;
            }
            // A write-back may have failed and been reported to somebody else, so reads must come from the disk.
            let synced = as_a_commit(|| sync(&own))
                .and_then(|()| Ok(rustix::fs::fadvise(&*own, 0, None, rustix::fs::Advice::DontNeed)?));
            if synced.is_err() {
                own = self.empty(id, mode, own)?;
            }
            if is_spent(&best) {
                let _ = self.remove(&best.id);
            }
        }
        // A rival may have removed it in the moment before it was locked.
        if self.is_named(self.draft(id), &own)? { Ok(own) } else { Err(io::ErrorKind::WouldBlock.into()) }
    }

    fn left_over(self, own_id: &str) -> io::Result<Vec<LeftOver>> {
        let mut left = Vec::new();
        for (id, writer) in self.other_ids(own_id)? {
            match self.look_at_idle(&self.draft(&id))? {
                Some(facts) => left.push(LeftOver { id, writer, facts }),
                None => _ = self.folder.remove_dir(self.path(&id)),
            }
        }
        Ok(left)
    }

    /// Fails with `WouldBlock` if the draft is locked. It gives `None` unless that is a file which this process may read.
    pub fn look_at_idle(self, path: &str) -> io::Result<Option<Metadata>> {
        self.refresh(path)?;
        match self.open_others_draft(path) {
            Ok(file) => Ok(Some(Locked::shared(file)?.metadata()?).filter(Metadata::is_file)),
            Err(error) if is_shortage(&error) => Err(error),
            Err(_) => Ok(None),
        }
    }

    /// Fills `own`, the new file of the draft `id`, from the draft `from`. The result is empty if that has failed.
    fn copy(self, from: &str, id: &str, mode: u32, mut own: Locked, length: u64) -> io::Result<Locked> {
        let mut copied =
            as_a_commit(|| copy_range(&self.open_others_draft(&self.draft(from))?, &own, 0..length));
        if copied.as_ref().is_err_and(is_full) {
            own = self.empty(id, mode, own)?;
            copied = as_a_commit(|| self.move_bytes(from, &own, length));
        }
        if copied.is_ok() { Ok(own) } else { self.empty(id, mode, own) }
    }

    /// Gives the draft `id` a name that is never committed, and opens it to be truncated.
    fn spend(self, id: &str) -> io::Result<File> {
        let spent = self.path(&format!("{id}/spent"));
        self.folder.rename(self.draft(id), self.folder, &spent)?;
        let file = self.open_plain(&spent, true)?;
        // A draft that is also a commit's spare must stay whole.
        if file.metadata()?.nlink() > 1 { Err(io::ErrorKind::StorageFull.into()) } else { Ok(file) }
    }

    /// Without room for both, the old draft shrinks as the new one grows.
    fn move_bytes(self, from: &str, to: &File, length: u64) -> io::Result<()> {
        let moved = self.spend(from).and_then(|old| {
            (0..length.div_ceil(MOVE_BYTES)).rev().map(|nth| nth * MOVE_BYTES).try_for_each(|start| {
                copy_range(&old, to, start..length.min(start + MOVE_BYTES)).and_then(|()| old.set_len(start))
            })
        });
        let _ = self.remove(from);
        moved
    }

    /// Removes the drafts of other attempts, to free their space.
    pub fn remove_others(self, own_id: &str) -> io::Result<()> {
        self.other_ids(own_id)?.iter().try_for_each(|(id, _)| self.remove(id).map(drop))
    }

    /// Removes the other drafts that nobody has written to since `time`. Returns whether there were any.
    pub fn remove_idle(self, own_id: &str, time: SystemTime) -> io::Result<bool> {
        let is_idle = |draft: &&LeftOver| draft.facts.modified().is_ok_and(|at| at <= time);
        Ok(self
            .left_over(own_id)?
            .iter()
            .filter(is_idle)
            .filter(|draft| self.remove(&draft.id).unwrap_or(false))
            .count()
            > 0)
    }

    /// Returns whether there was such a draft. It fails only for want of a descriptor.
    pub fn remove(self, id: &str) -> io::Result<bool> {
        let _ = self.refresh(&self.draft(id));
        let remove = |name| succeeds(self.folder.remove_file(self.path(&format!("{id}/{name}"))));
        let was_there = remove(id)? | remove("spent")?;
        succeeds(self.folder.remove_dir(self.path(id))).map(|_| was_there)
    }

    fn other_ids(self, own_id: &str) -> io::Result<Vec<(String, Writer)>> {
        let others = self.list("")?.into_iter().filter(|name| name != own_id);
        Ok(others.filter_map(|id| writer_of(&id, own_id).map(|writer| (id, writer))).collect())
    }

    /// The names in an entry as its file system's server has them now. The hidden folder itself is not looked up
    /// again, since it cannot be replaced while the caller has something in it.
    pub fn list(self, entry: &str) -> io::Result<Vec<String>> {
        let path = self.path(entry);
        if !entry.is_empty() {
            self.refresh(&path)?;
        }
        let names = self.folder.read_dir(&path).and_then(|entries| {
            entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
        });
        match names {
            Err(error) if is_gone(&error) => Ok(Vec::new()),
            names => names,
        }
    }

    pub fn refresh(self, path: &str) -> io::Result<()> {
        refresh_path(Path::new(path), |path| self.folder.open_dir(path))
    }

    pub fn is_named(self, path: impl AsRef<Path>, file: &File) -> io::Result<bool> {
        let (named, ours) = (if_found(self.folder.symlink_metadata(path))?, file.metadata()?);
        Ok(named.is_some_and(|named| (named.dev(), named.ino()) == (ours.dev(), ours.ino())))
    }

    /// Opens a draft to read, without the delegation that NFS 4 gives to a reader. A direct open asks for none.
    ///
    /// The server does not recall a delegation for a write by the same machine. If the draft's writer uses another mount here,
    /// this mount would keep the draft's present length and bytes even after its commit, and would not see its lock.
    fn open_others_draft(self, path: &str) -> io::Result<File> {
        if !is_on_nfs(self.folder) {
            return self.open_plain(path, false);
        }
        let flags = OFlags::NOFOLLOW | OFlags::NONBLOCK;
        let file = open_with_flags(self.folder, path.as_ref(), flags | OFlags::DIRECT)?;
        fcntl_setfl(&file, flags)?;
        Ok(file)
    }

    /// Opens a file without following a link at its name, or waiting for a pipe.
    pub fn open_plain(self, path: impl AsRef<Path>, to_write: bool) -> io::Result<File> {
        let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits().cast_signed();
        let options = OpenOptions::new().read(true).write(to_write).custom_flags(flags).clone();
        Ok(self.folder.open_with(path, &options)?.into_std())
    }
}

fn copy_range(mut from: &File, mut to: &File, range: Range<u64>) -> io::Result<()> {
    from.seek(SeekFrom::Start(range.start)).and_then(|_| to.seek(SeekFrom::Start(range.start)))?;
    io::copy(&mut from.take(range.end - range.start), &mut to).map(drop)
}

/// By a hash, since the object's name may be as long as a name can be.
pub(crate) fn hidden_name(object: impl AsRef<OsStr>) -> String {
    format!("{DRAFT_PREFIX}{}", &blake3::hash(object.as_ref().as_encoded_bytes()).to_hex()[..32])
}

pub(crate) fn is_a_drafts_name(name: &str) -> bool {
    name.strip_prefix(DRAFT_PREFIX)
        .is_some_and(|rest| rest.bytes().take_while(u8::is_ascii_hexdigit).count() == 32)
}

pub(crate) fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

fn is_gone(error: &io::Error) -> bool {
    use io::ErrorKind::{NotADirectory, NotFound, StaleNetworkFileHandle};
    matches!(error.kind(), NotFound | NotADirectory | StaleNetworkFileHandle)
}
