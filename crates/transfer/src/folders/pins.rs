//! Holds a version's files open while it is being pulled. An open file outlasts its name, so the pull survives `rm -r`.
//!
//! A version is pinned whole or not at all. Each block is still checked by its hash.
//! A pinned version is also [watched](Watch), since one that was written to before its removal may be half of a save.
//! Its [`Dates`] tell whether it may be half of a removal.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use lanebreak::fork::{PerProcess, Unshared};
use rustix::process::{Resource, getrlimit};

use super::dates::{Dates, facts_of};
use super::manifest::Entry;
use super::survey::Survey;
use super::tree::Tree;
use super::watch::Watch;
use crate::common::descriptors::leaves_many_to_spare;
use crate::disk::baseline::opened_to_read;
use crate::disk::ground::Ground;
use crate::disk::lease::Lease;
use crate::disk::locality::has_only_local_locks;
use crate::lock;

/// Pullers call at least once a second. A version that has had no call for so long has none.
pub const IDLE_AFTER: Duration = Duration::from_secs(5);
/// The most files and folders that a process pins. It also pins no more than a quarter of its limit on descriptors.
const MAX_ENTRIES: u64 = 4_096;
/// Those of a version's folder and its watch.
const OWN_DESCRIPTORS: usize = 2;

static PINNED: PerProcess<AtomicUsize> = PerProcess::new();

#[derive(Default)]
pub struct Pins(Mutex<State>);

#[derive(Default)]
enum State {
    /// The files did not fit, or could not be opened and watched, or have never been asked for.
    #[default]
    Unavailable,
    Held {
        files: Arc<OpenFiles>,
        used_at: Instant,
    },
    Expired,
}

/// A child of `fork` that shared these would keep their disk space from being freed.
pub struct OpenFiles {
    top: Unshared,
    by_entry: Vec<Option<Unshared>>,
    watch: Watch,
    /// No write that bears on the version can escape the watch.
    is_watched_whole: bool,
    ground: Ground,
    dates: Dates,
    /// This version's part of [`PINNED`].
    count: usize,
}

impl Pins {
    /// Opens the files unless they are open, unwritten and in the folder that has the name now.
    /// They are closed after [`IDLE_AFTER`] without a [use](Self::renew).
    pub fn take(self: &Arc<Self>, tree: &Tree, survey: &Survey) {
        if self
            .renew()
            .is_some_and(|files| !files.have_lost_their_name(tree) && !files.watch.has_seen_a_write())
        {
            return;
        }
        self.release();
        let files = OpenFiles::of(tree, survey).map(Arc::new);
        let (mut state, pins) = (lock(&self.0), Arc::downgrade(self));
        if !matches!(*state, State::Held { .. }) {
            let timer = std::thread::Builder::new().name("lb-pins".into());
            *state = match files {
                Some(files) if timer.spawn(move || expire(&pins)).is_ok() => {
                    State::Held { files, used_at: Instant::now() }
                }
                _ => State::Unavailable,
            };
        }
    }

    pub fn release(&self) {
        // The files are closed once the lock is free.
        let _files = std::mem::take(&mut *lock(&self.0));
    }

    /// Notes a use, and gives the files if they are open.
    pub fn renew(&self) -> Option<Arc<OpenFiles>> {
        let State::Held { files, used_at } = &mut *lock(&self.0) else { return None };
        *used_at = Instant::now();
        Some(files.clone())
    }

    pub fn are_held(&self) -> bool {
        matches!(*lock(&self.0), State::Held { .. })
    }

    pub fn have_expired(&self) -> bool {
        matches!(*lock(&self.0), State::Expired)
    }

    /// Expires idle pins, or else tells how long they have left.
    fn time_left(&self) -> Option<Duration> {
        let mut state = lock(&self.0);
        let State::Held { used_at, .. } = *state else { return None };
        let left = IDLE_AFTER.checked_sub(used_at.elapsed());
        if left.is_none() {
            let _files = std::mem::replace(&mut *state, State::Expired);
            // Closing a removed file frees its blocks, which takes too long to do under the lock.
            drop(state);
        }
        left
    }
}

fn expire(pins: &Weak<Pins>) {
    while let Some(left) = pins.upgrade().and_then(|pins| pins.time_left()) {
        std::thread::sleep(left);
    }
}

impl OpenFiles {
    fn of(tree: &Tree, survey: &Survey) -> Option<Self> {
        let (entries, watch) = (&survey.manifest.entries, Watch::new(tree.exclusions.clone()).ok()?);
        let limit = MAX_ENTRIES.min(getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 4) as usize;
        // On NFS an open file keeps its folder from being removed, and does not outlast a removal by another host.
        let open = |path| tree.open(path).ok().filter(|file| has_only_local_locks(file));
        let (top, count) = (Unshared::new(open("")?), entries.len() + OWN_DESCRIPTORS);
        let reserve = |pinned| Some(pinned + count).filter(|&total| total <= limit);
        let ground = (count <= limit).then(|| ground_of(tree, entries))??;
        let dates = Dates::read(&top, entries).ok()?;
        PINNED.get().fetch_update(Relaxed, Relaxed, reserve).ok()?;
        let mut files =
            Self { top, by_entry: Vec::new(), watch, is_watched_whole: false, ground, dates, count };
        if !leaves_many_to_spare(&tree.root, count) {
            return None;
        }
        files.watch.add_folder(&files.top, "").ok()?;
        for Entry { path, bytes } in entries {
            let file = open(path)?;
            if bytes.is_some() { files.watch.add_file(&file) } else { files.watch.add_folder(&file, path) }
                .ok()?;
            files.by_entry.push(bytes.map(|_| Unshared::new(file)));
        }
        files.is_watched_whole = tree.depends_only_on(entries).unwrap_or(false);
        // The watch knows nothing of the time before it.
        (tree.seems_written_to(survey) == Some(false)).then_some(files)
    }

    /// Whether the version's folder has lost an entry or its name, though no volume has gone, and the version is known to be whole.
    pub fn have_outlived_their_folder(&self, tree: &Tree, survey: &Survey) -> bool {
        // From the pinned folder, so that a rename hides no removal.
        let has_gone = |entry: &Entry| facts_of(&self.top, &entry.path).is_err_and(is_missing);
        let gone = Vec::from_iter(survey.manifest.entries.iter().map(has_gone));
        (self.have_lost_their_name(tree) || gone.contains(&true))
            && self.dates.show_a_whole_version(&gone)
            && self.is_watched_whole
            && ground_of(tree, &survey.manifest.entries).is_some_and(|now| now.has_stood_since(&self.ground))
            && self.are_unwritten(survey)
    }

    /// Whether the version's name leads to nothing, or to another folder than the watched one.
    fn have_lost_their_name(&self, tree: &Tree) -> bool {
        let identity = |file: &File| file.metadata().map(|facts| (facts.dev(), facts.ino())).ok();
        tree.look("").map_or_else(is_missing, |top| identity(&top) != identity(&self.top))
    }

    /// Whether no file has a writer or a new time, and the watch has seen no write. It may wait a second for a writer.
    pub fn are_unwritten(&self, survey: &Survey) -> bool {
        // A map that is still open raises no event, and in tmpfs may move no time. A lease belongs to one opening of a file.
        let has_no_writer = |file| opened_to_read(file).and_then(|file| Lease::take(&file.into())).is_ok();
        let mut files = self.by_entry.iter().zip(&survey.written_at);
        // The watch comes last, since it hears of a writer that has closed its file meanwhile.
        files.all(|(file, written_at)| {
            file.as_deref().is_none_or(|file| {
                has_no_writer(file) && file.metadata().and_then(|facts| facts.modified()).ok() == *written_at
            })
        }) && !self.watch.has_seen_a_write()
    }

    pub fn get(&self, entry: usize) -> Option<&File> {
        self.by_entry.get(entry)?.as_deref()
    }
}

fn is_missing(error: io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
}

/// It has the mounts of those `entries` that exist.
fn ground_of(tree: &Tree, entries: &[Entry]) -> Option<Ground> {
    let within = Vec::from_iter(entries.iter().map(|entry| tree.path.join(&entry.path)));
    Ground::of(tree.served.as_ref()?, &tree.path, &within).ok()
}

impl Drop for OpenFiles {
    fn drop(&mut self) {
        // A child of `fork` has a count of its own, which begins at zero.
        let release = |pinned: usize| pinned.checked_sub(self.count);
        let _ = PINNED.get().fetch_update(Relaxed, Relaxed, release);
    }
}
