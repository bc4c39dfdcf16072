//! The requests that a server's store is working on, so that a transfer which is refused again and again can learn
//! whether it waits behind work that moves, or behind a disk that hangs.

use std::collections::{HashMap, HashSet};
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use lanebreak::WorkTracker;

use crate::common::message::{Counts, NameHash, Outlook, Verb};
use crate::disk::syncs;
use crate::lock;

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
pub(crate) struct Workload {
    state: Mutex<State>,
    /// Fails readiness while a sync stands still, and no bytes move past it.
    pub syncs: OnceLock<Arc<WorkTracker>>,
}

#[derive(Default)]
struct State {
    /// By the order in which they began. The quota of requests bounds these.
    running: HashMap<u64, Running>,
    begun: u64,
    counts: Counts,
    /// When a request for an object's bytes last succeeded. A disk that hangs may still answer the others.
    moved_at: Option<Instant>,
}

struct Running {
    peer: SocketAddr,
    name: NameHash,
    verb: Verb,
    is_syncing: Arc<AtomicBool>,
    began: Instant,
    /// As [`State::moved_at`], of its peer's requests that have ended since it began.
    peer_moved_at: Option<Instant>,
}

/// A request counts as running until this is dropped.
pub(crate) struct Work<'a> {
    workload: &'a Workload,
    number: u64,
    pub has_succeeded: bool,
}

impl Workload {
    pub fn begin(&self, peer: SocketAddr, verb: Verb, name: &str, now: Instant) -> Work<'_> {
        let is_syncing = IS_SYNCING.with(Arc::clone);
        let running =
            Running { peer, name: NameHash::of(name), verb, is_syncing, began: now, peer_moved_at: None };
        let mut state = lock(&self.state);
        state.begun += 1;
        let number = state.begun;
        state.running.insert(number, running);
        Work { workload: self, number, has_succeeded: false }
    }

    /// Runs a request, and counts it.
    pub fn run<T, E>(
        &self,
        peer: SocketAddr,
        verb: Verb,
        name: &str,
        request: impl FnOnce() -> Result<T, E>,
    ) -> Result<T, E> {
        let mut work = self.begin(peer, verb, name, Instant::now());
        syncs::tracked_by(self.syncs.get().cloned(), request).inspect(|_| work.has_succeeded = true)
    }

    /// Work on a whole folder, which outlasts any request, has got further.
    pub fn note_step(&self) {
        lock(&self.state).counts.served += 1;
    }

    pub fn note_recovery(&self) {
        lock(&self.state).counts.recoveries += 1;
    }

    /// For a transfer of `name`. A commit may take minutes, and so may the other requests for its name, which wait for it.
    ///
    /// A request that is overdue is no obstacle to another name, while bytes move past it.
    pub fn outlook(&self, peer: SocketAddr, name: NameHash, now: Instant) -> Outlook {
        let state = lock(&self.state);
        let commits = state
            .running
            .values()
            .filter(|request| request.verb == Verb::Commit || request.is_syncing.load(Relaxed));
        let committing: HashSet<_> = commits.map(|request| request.name).collect();
        let is_old = |at: Instant| now > at + STUCK_AFTER;
        let is_stuck = |request: &Running| {
            // A peer's own requests can use up its share while other peers are served.
            let moved_at = if request.peer == peer { request.peer_moved_at } else { state.moved_at };
            is_old(request.began)
                && !committing.contains(&request.name)
                && (request.name == name || moved_at.is_none_or(is_old))
        };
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
        let mut state = lock(&self.workload.state);
        let Some(ended) = state.running.remove(&self.number).filter(|_| self.has_succeeded) else { return };
        state.counts.served += 1;
        if matches!(ended.verb, Verb::Read | Verb::Write | Verb::HashObject | Verb::HashDraft) {
            let now = Some(Instant::now());
            state.moved_at = now;
            self.workload.syncs.get().inspect(|syncs| syncs.begin().finish());
            let of_its_peer = state.running.values_mut().filter(|request| request.peer == ended.peer);
            of_its_peer.for_each(|request| request.peer_moved_at = now);
        }
    }
}

#[cfg(test)]
#[path = "workload_tests.rs"]
mod tests;
