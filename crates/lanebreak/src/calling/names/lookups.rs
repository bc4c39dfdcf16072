//! Runs the lookups of names, and holds the calls that wait for them to their deadlines.
//!
//! The system's resolver cannot be given a deadline. So each lookup has a thread for as long as it needs, and a *watcher*
//! starts those threads and watches the clock for all of them. What must stay true: the watcher runs while any name is
//! being looked up, and waits for no lookup. A thread that cannot be started is tried again at the next check.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, Thread};
use std::time::Duration;

use super::name::Name;
use super::reachable::Miss;
use crate::Role;
use crate::lanes::express::Lanes;

/// How often calls that wait for a lookup are checked for their deadlines.
const CHECK_EVERY: Duration = Duration::from_millis(5);
/// The most lookups at once. A name has one at a time, so all the names of a large cluster may hang together.
/// Names that have resolved may take as many again, since a restarted peer is not called without one.
pub(crate) const MAX_LOOKUPS: usize = 4_096;

pub(super) struct Lookups {
    lanes: Arc<Lanes>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    watcher: Option<Thread>,
    /// The names being looked up, and those of them that have no thread yet. The newest goes first, since the calls
    /// of the oldest have least time left.
    watched: Vec<Arc<Name>>,
    queued: Vec<Arc<Name>>,
    threads: usize,
}

impl State {
    /// The queued name that may have a thread now, which is counted.
    fn take_next(&mut self) -> Option<Arc<Name>> {
        let has_room = |name: &Arc<Name>| {
            self.threads < MAX_LOOKUPS || self.threads < 2 * MAX_LOOKUPS && name.has_resolved()
        };
        let place = self.queued.iter().rposition(has_room)?;
        self.threads += 1;
        Some(self.queued.remove(place))
    }
}

impl Lookups {
    pub fn new(lanes: Arc<Lanes>) -> Arc<Self> {
        Arc::new(Self { lanes, state: Mutex::default() })
    }

    /// Looks `name` up in the background, and settles it. Its lock must not be held.
    pub fn start(self: &Arc<Self>, name: &Arc<Name>) {
        if let Err(error) = self.try_start(name) {
            let why = format!("no thread could be started for the lookup: {error}");
            name.settle(Err(Miss::for_now(&name.text, &why)));
        }
    }

    fn try_start(self: &Arc<Self>, name: &Arc<Name>) -> io::Result<()> {
        let mut state = self.state();
        match &state.watcher {
            Some(watcher) => watcher.unpark(),
            None => state.watcher = Some(self.spawn("lb-lookups", Self::watch)?),
        }
        state.watched.push(name.clone());
        state.queued.push(name.clone());
        Ok(())
    }

    fn spawn(
        self: &Arc<Self>,
        title: &str,
        work: impl FnOnce(Arc<Self>) + Send + 'static,
    ) -> io::Result<Thread> {
        let lookups = self.clone();
        let spawned = thread::Builder::new().name(title.into()).spawn(move || {
            // As for a worker: hundreds may be starting at once.
            lanebreak_udp::shorten_time_slice();
            (lookups.lanes.settings.on_thread_start)(Role::Worker);
            work(lookups);
        });
        Ok(spawned?.thread().clone())
    }

    fn watch(self: Arc<Self>) {
        let clock = self.lanes.clock;
        loop {
            let check_at = clock.now() + CHECK_EVERY;
            let mut is_stuck = false;
            while clock.now() < check_at {
                match if is_stuck { Ok(false) } else { self.start_next() } {
                    Ok(true) => {}
                    Ok(false) => thread::park_timeout(check_at - clock.now()),
                    Err(_) => is_stuck = true,
                }
            }
            let mut state = self.state();
            if is_stuck {
                state.queued.retain(|name| !name.give_up_unless_awaited());
            }
            // A name whose lookups follow each other closely is listed for each.
            state.watched.sort_by_key(Arc::as_ptr);
            state.watched.dedup_by_key(|name| Arc::as_ptr(name));
            state.watched.retain(|name| name.is_looking());
            if state.watched.is_empty() {
                state.watcher = None;
                return;
            }
            // Ending a call wakes the application, which must be free to start another lookup.
            let names = state.watched.clone();
            drop(state);
            names.iter().for_each(|name| name.expire(&self.lanes));
        }
    }

    /// Gives a queued name its thread. Returns whether there was one, and fails if no thread is to be had.
    fn start_next(self: &Arc<Self>) -> io::Result<bool> {
        let mut state = self.state();
        if state.queued.is_empty() {
            return Ok(false);
        }
        let name = state.take_next().ok_or(io::ErrorKind::WouldBlock)?;
        drop(state);
        let first = name.clone();
        self.spawn("lb-lookup", |lookups| lookups.look_up(first)).map(|_| true).inspect_err(|_| {
            let mut state = self.state();
            state.threads -= 1;
            state.queued.push(name);
        })
    }

    /// Looks up `first`, and then any that are queued.
    fn look_up(&self, first: Arc<Name>) {
        let mut next = Some(first);
        while let Some(name) = next {
            name.look_up(&self.lanes);
            let mut state = self.state();
            state.threads -= 1;
            next = state.take_next();
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
#[path = "lookups_tests.rs"]
mod tests;
