//! Policy: whether a pinned version is still known to be whole once some of its entries have been removed.
//!
//! A removal during a pull may be a further step of something that was under way before the pull began. The version is then
//! a state between two steps. The times of its entries show both cases. `version_model_tests.rs` checks this rule.

use std::collections::HashMap;
use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use cap_std::fs::{Dir, DirEntry};
use rustix::fs::{Mode, OFlags, openat};

use super::manifest::Entry;
use super::tree::AT_REST_AFTER;
use crate::disk::file_times::CLOCK_TICK;
use crate::disk::locality::open_on_this_mount;

pub struct Dates {
    /// When a name last came to one of the version's folders, or left it.
    pub names_changed_at: SystemTime,
    /// Whether a name came then, which may be one that the version leaves out.
    pub was_an_arrival: bool,
    /// For each entry, when it is known to have come or been written, and whether it is a folder.
    pub arrivals: Vec<(SystemTime, bool)>,
    /// For each entry that is a file, its time of writing. A new link or a copy makes an old file arrive, but keeps this.
    pub writes: Vec<Option<SystemTime>>,
}

impl Dates {
    pub fn read(top: &File, entries: &[Entry]) -> io::Result<Self> {
        // A folder is listed before what it holds.
        let mut folders = HashMap::from([("", top.metadata()?.modified()?)]);
        let (mut arrivals, mut writes) = (Vec::new(), Vec::new());
        for Entry { path, bytes } in entries {
            let (facts, parent) = (facts_of(top, path)?, path.rsplit_once('/').unwrap_or_default().0);
            // A time that is ahead of the last change was set by hand.
            let written_at = facts.modified().ok().filter(|&at| !facts.is_dir() && at <= changed_at(&facts));
            let arrived_at = named_at(&facts, folders.get(parent)).max(written_at.unwrap_or(UNIX_EPOCH));
            arrivals.push((arrived_at, bytes.is_none()));
            writes.push(written_at.filter(|_| bytes.is_some()));
            if facts.is_dir() {
                folders.insert(path, facts.modified()?);
            }
        }
        let (path, names_changed_at) = folders.into_iter().max_by_key(|&(_, at)| at).expect("it has the top");
        let folder = Dir::reopen_dir(top)?.open_dir(Path::new(".").join(path))?;
        let has_come_then = |item: DirEntry| {
            // A mount is not asked, since it may be dead.
            let file = open_on_this_mount(&folder, item.file_name(), OFlags::PATH | OFlags::NOFOLLOW);
            let came_at = file.and_then(|it| it.metadata()).map(|it| named_at(&it, Some(&names_changed_at)));
            came_at.is_ok_and(|at| at + CLOCK_TICK >= names_changed_at)
        };
        let was_an_arrival = folder.entries()?.flatten().any(has_come_then);
        Ok(Self { names_changed_at, was_an_arrival, arrivals, writes })
    }

    /// `gone` says for each entry whether it has been removed since the version was pinned.
    pub fn show_a_whole_version(&self, gone: &[bool]) -> bool {
        !gone.contains(&true) || !self.may_be_remains() && !self.may_have_ended_a_save(gone)
    }

    /// Whether the last change before the pull was a removal, as when an archiver has moved the first of six files away.
    fn may_be_remains(&self) -> bool {
        // An excluded file that came much later is no part of the save, and may hide a removal.
        let slack = if self.was_an_arrival { AT_REST_AFTER } else { Duration::ZERO };
        self.arrivals.iter().all(|&(at, _)| at + slack < self.names_changed_at)
    }

    /// Whether a file has gone and a newer one has stayed, as when a save ends by deleting the shards of the one before it.
    fn may_have_ended_a_save(&self, gone: &[bool]) -> bool {
        let arrivals =
            Vec::from_iter(self.arrivals.iter().map(|&(at, is_a_folder)| (!is_a_folder).then_some(at)));
        has_outlived_an_older_file(&arrivals, gone) || has_outlived_an_older_file(&self.writes, gone)
    }
}

fn has_outlived_an_older_file(times: &[Option<SystemTime>], gone: &[bool]) -> bool {
    let of_those =
        |have_gone| times.iter().zip(gone).filter_map(move |(at, &gone)| at.filter(|_| gone == have_gone));
    of_those(true)
        .min()
        .zip(of_those(false).max())
        .is_some_and(|(removed, kept)| removed + AT_REST_AFTER < kept)
}

/// The entry's own facts, though it be a link.
pub fn facts_of(top: &File, path: &str) -> io::Result<Metadata> {
    File::from(openat(top, path, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?)
        .metadata()
}

/// The earliest that an entry can have got its name: at its birth, or at its last change if its parent changed then too.
/// A later change may be only a new link or mode.
fn named_at(facts: &Metadata, parent_changed_at: Option<&SystemTime>) -> SystemTime {
    let changed_at = changed_at(facts);
    // Both times of a folder move when it loses an entry.
    let may_be_a_rename = !facts.is_dir() || facts.modified().ok() != Some(changed_at);
    if may_be_a_rename && parent_changed_at.is_some_and(|&parent| changed_at <= parent + CLOCK_TICK) {
        changed_at
    } else {
        facts.created().unwrap_or(UNIX_EPOCH)
    }
}

fn changed_at(facts: &Metadata) -> SystemTime {
    UNIX_EPOCH + Duration::new(facts.ctime().max(0) as u64, facts.ctime_nsec() as u32)
}
