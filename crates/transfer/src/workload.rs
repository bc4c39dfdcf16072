//! The requests that a server's store is working on, so that a transfer which is refused again and again can learn
//! whether it waits behind work that moves, or behind a disk that hangs.

use std::collections::{HashMap, HashSet};
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use crate::lock;
use crate::message::{Counts, NameHash, Outlook, Verb};

/// A little less than a transfer waits without an answer, so that the two limits end together.
const STUCK_AFTER: Duration = Duration::from_secs(25);

thread_local!(static IS_SYNCING: Arc<AtomicBool> = Arc::default());

/// Lets the request on this thread take as long over `sync` as a commit may.
pub(crate) fn as_a_commit(sync: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    IS_SYNCING.with(|is_syncing| {
        is_syncing.store(true, Relaxed);
        let result = sync();
        is_syncing.store(false, Relaxed);
        result
    })
}

#[derive(Default)]
pub(crate) struct Workload(Mutex<State>);

#[derive(Default)]
struct State {
    /// By the order in which they began. The quota of requests bounds these.
    running: HashMap<u64, Running>,
    begun: u64,
    counts: Counts,
}

struct Running {
    name: NameHash,
    is_commit: bool,
    is_syncing: Arc<AtomicBool>,
    began: Instant,
}

/// A request counts as running until this is dropped.
pub(crate) struct Work<'a> {
    workload: &'a Workload,
    number: u64,
    pub has_succeeded: bool,
}

impl Workload {
    pub fn begin(&self, verb: Verb, name: &str, now: Instant) -> Work<'_> {
        let is_syncing = IS_SYNCING.with(Arc::clone);
        let running =
            Running { name: NameHash::of(name), is_commit: verb == Verb::Commit, is_syncing, began: now };
        let mut state = lock(&self.0);
        state.begun += 1;
        let number = state.begun;
        state.running.insert(number, running);
        Work { workload: self, number, has_succeeded: false }
    }

    pub fn note_recovery(&self) {
        lock(&self.0).counts.recoveries += 1;
    }

    /// For a transfer of `name`. A commit may take minutes, and so may the other requests for its name, which wait for it.
    pub fn outlook(&self, name: NameHash, now: Instant) -> Outlook {
        let state = lock(&self.0);
        let commits =
            state.running.values().filter(|request| request.is_commit || request.is_syncing.load(Relaxed));
        let committing: HashSet<_> = commits.map(|request| request.name).collect();
        let is_stuck =
            |request: &Running| now > request.began + STUCK_AFTER && !committing.contains(&request.name);
        if committing.contains(&name) {
            Outlook::Committing
        } else if state.running.values().any(is_stuck) {
            Outlook::Stuck
        } else {
            Outlook::Serving(state.counts)
        }
    }
}

impl Drop for Work<'_> {
    fn drop(&mut self) {
        let mut state = lock(&self.workload.0);
        state.running.remove(&self.number);
        state.counts.served += u64::from(self.has_succeeded);
    }
}

#[cfg(test)]
#[path = "workload_tests.rs"]
mod tests;
