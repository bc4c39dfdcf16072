//! Holds a version's files open while it is being pulled. An open file outlasts its name, so the pull survives `rm -r`.
//!
//! A version is pinned whole or not at all. Pins only keep a pull from failing: each block is still checked by its hash.

use std::fs::File;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use lanebreak::fork::{PerProcess, Unshared};
use rustix::process::{Resource, getrlimit};

use super::manifest::{Entry, Manifest};
use super::tree::Tree;
use crate::descriptors::leaves_many_to_spare;
use crate::locality::has_only_local_locks;
use crate::lock;

/// Pullers call several times a second. A version that has had no call for so long has none.
pub const IDLE_AFTER: Duration = Duration::from_secs(5);
/// The most files that a process pins. It also pins no more than a quarter of its limit on descriptors.
const MAX_FILES: u64 = 4_096;

static PINNED_FILES: PerProcess<AtomicUsize> = PerProcess::new();

#[derive(Default)]
pub struct Pins(Mutex<State>);

#[derive(Default)]
enum State {
    /// The files did not fit, or could not be opened, or have never been asked for.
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
    by_entry: Vec<Option<Unshared>>,
    /// This version's part of [`PINNED_FILES`].
    count: usize,
}

impl Pins {
    /// Opens the files unless they are open. They are closed after [`IDLE_AFTER`] without a [use](Self::renew).
    pub fn take(self: &Arc<Self>, tree: &Tree, manifest: &Manifest) {
        if self.renew().is_some() {
            return;
        }
        let files = OpenFiles::of(tree, &manifest.entries).map(Arc::new);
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

    /// Notes a use, and gives the files if they are open.
    pub fn renew(&self) -> Option<Arc<OpenFiles>> {
        let State::Held { files, used_at } = &mut *lock(&self.0) else { return None };
        *used_at = Instant::now();
        Some(files.clone())
    }

    pub fn are_held(&self) -> bool {
        matches!(*lock(&self.0), State::Held { .. })
    }

    /// Whether the last attempt to take them succeeded, though they may have expired since.
    pub fn are_available(&self) -> bool {
        !matches!(*lock(&self.0), State::Unavailable)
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
    fn of(tree: &Tree, entries: &[Entry]) -> Option<Self> {
        let has_bytes = |entry: &Entry| entry.bytes > Some(0);
        let count = entries.iter().filter(|entry| has_bytes(entry)).count();
        let limit = MAX_FILES.min(getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 4) as usize;
        let reserve = |pinned| Some(pinned + count).filter(|&total| total <= limit);
        PINNED_FILES.get().fetch_update(Relaxed, Relaxed, reserve).ok()?;
        let mut files = Self { by_entry: Vec::new(), count };
        if !leaves_many_to_spare(&tree.root, count) {
            return None;
        }
        // On NFS an open file keeps its folder from being removed, and does not outlast a removal by another host.
        let open = |path| tree.open(path).ok().filter(|file| has_only_local_locks(file)).map(Unshared::new);
        for entry in entries {
            files.by_entry.push(if has_bytes(entry) { Some(open(&entry.path)?) } else { None });
        }
        Some(files)
    }

    pub fn get(&self, entry: usize) -> Option<&File> {
        self.by_entry.get(entry)?.as_deref()
    }
}

impl Drop for OpenFiles {
    fn drop(&mut self) {
        // A child of `fork` has a count of its own, which begins at zero.
        let release = |pinned: usize| pinned.checked_sub(self.count);
        let _ = PINNED_FILES.get().fetch_update(Relaxed, Relaxed, release);
    }
}
