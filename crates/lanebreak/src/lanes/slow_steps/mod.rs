//! Times each step until the application has its results, and explains those that were slow: to the log, the metrics and the application.
//!
//! All of that runs on the thread that takes the step's results. A quick step takes no lock here, and allocates nothing.

mod report;
pub(crate) mod timeline;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use lanebreak_proto::Time;

pub use self::report::{CallTimes, SlowStep};
use crate::base::callbacks;
use crate::base::clock::Clock;
use crate::lanes::meter::Latencies;
use crate::lanes::slot::Slot;

/// Well above a step that repairs a loss or waits for a core.
const DEFAULT_THRESHOLD: Duration = Duration::from_millis(20);
const LOG_EVERY: Duration = Duration::from_secs(1);
/// The metrics name so many peers: those that were most lately the slowest.
const MAX_PEERS: usize = 32;

pub(crate) type Listener = Arc<dyn Fn(&SlowStep) + Send + Sync>;

/// One call of a step that is over.
#[derive(Clone, Copy)]
pub(crate) struct TimedCall<'a> {
    pub slot: &'a Slot,
    /// How long its result waited for the application, as behind a blocked runtime.
    pub unread: Duration,
}

/// How long some results have been ready, all of them, given their calls.
/// A quick call's wait for a slow one is not the caller's doing, and so is left out.
pub(crate) fn unread_for<'a>(now: Time, calls: impl Iterator<Item = &'a Slot>) -> Duration {
    let ends = calls.map(|slot| slot.timeline.span(|| now.min(slot.deadline())).1);
    ends.max().map_or(Duration::ZERO, |ready_at| now - ready_at)
}

pub(crate) struct SlowSteps {
    threshold_ns: AtomicU64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    listener: Option<Listener>,
    logged_at: Option<Time>,
    /// How many slow steps each peer was the slowest of, the latest first.
    by_peer: VecDeque<(Option<SocketAddr>, u64)>,
}

impl Default for SlowSteps {
    fn default() -> Self {
        Self { threshold_ns: (DEFAULT_THRESHOLD.as_nanos() as u64).into(), state: Mutex::default() }
    }
}

impl SlowSteps {
    pub fn set_threshold(&self, threshold: Duration) {
        self.threshold_ns.store(threshold.as_nanos().try_into().unwrap_or(u64::MAX), Relaxed);
    }

    pub fn is_slow(&self, duration: Duration) -> bool {
        duration.as_nanos() as u64 >= self.threshold_ns.load(Relaxed)
    }

    pub fn set_listener(&self, listener: Option<Listener>) {
        let replaced = std::mem::replace(&mut self.state().listener, listener);
        callbacks::run(|| drop(replaced));
    }

    pub fn by_peer(&self) -> VecDeque<(Option<SocketAddr>, u64)> {
        self.state().by_peer.clone()
    }

    /// Takes the calls of a step that has ended, or whose waiter wants no more of it.
    pub fn observe<'a>(
        &self,
        clock: Clock,
        latencies: &Latencies,
        calls: impl Iterator<Item = TimedCall<'a>> + Clone,
    ) {
        let latest = |deadline| clock.now().min(deadline);
        // A drain is a step too, but has no deadline and is no call.
        let calls = calls.filter(|call| call.slot.deadline() != Time::NEVER);
        let spans = calls.clone().map(|call| {
            let (began, ended) = call.slot.timeline.span(|| latest(call.slot.deadline()));
            (began, ended + call.unread)
        });
        let Some((began, ended)) = spans.reduce(|all, one| (all.0.min(one.0), all.1.max(one.1))) else {
            return;
        };
        let duration = ended - began;
        latencies.count_step(duration);
        if self.is_slow(duration) {
            let calls = calls.map(|TimedCall { slot, unread }| {
                let times = slot.timeline.split(slot.peer(), slot.detours(), latest(slot.deadline()));
                CallTimes { caller: times.caller + unread, ..times }
            });
            self.report(&SlowStep { duration, calls: calls.collect() }, ended);
        }
    }

    #[cold]
    fn report(&self, step: &SlowStep, now: Time) {
        let (peer, mut state) = (step.slowest_peer(), self.state());
        let place = state.by_peer.iter().position(|&(known, _)| known == peer);
        let earlier = place.and_then(|place| state.by_peer.remove(place)).map_or(0, |(_, count)| count);
        state.by_peer.push_front((peer, earlier + 1));
        state.by_peer.truncate(MAX_PEERS);
        let (listener, is_logged) =
            (state.listener.clone(), state.logged_at.is_none_or(|at| now >= at + LOG_EVERY));
        if is_logged {
            state.logged_at = Some(now);
        }
        drop(state);
        if is_logged {
            tracing::info!("{step}");
        }
        listener.into_iter().for_each(|listener| callbacks::contain(|| listener(step)));
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
