//! Policy: which requests have waited too long to finish in time (rule D2).
//!
//! In an overload the oldest request has always just enough time left to start. A server that started it would do all of its
//! work for callers that leave before the answer. So a request must also have time for its handler, and for the answer's way back.
//!
//! What must stay true: whatever has been measured, a load that fits loses no call here. So a request is refused only once it has
//! waited longer than such a load makes it, and only in favour of a younger request to the same method.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use lanebreak_proto::{Method, Time};
use rustc_hash::FxHashMap;

use super::bundle::margin;

/// A handler is timed only for a request that has waited this long. A server with no backlog pays nothing.
const TIMED_AFTER: Duration = Duration::from_millis(400);
/// A load fits if its calls can all finish within 1.2 s (promise P22).
const MIN_WAIT: Duration = Duration::from_millis(1_250);
/// Deadlines that differ by less count as the same. That also keeps the partitions from writing one word for every request.
const SAME_AGE: Duration = Duration::from_millis(20);
/// Callers choose the methods that reach a handler for all methods, so the table starts afresh at this size.
const MAX_METHODS: usize = 1_024;

/// How long each method's handler has lately taken behind a backlog.
#[derive(Default)]
pub(crate) struct ServiceTimes {
    estimates: Mutex<FxHashMap<Method, Estimate>>,
    /// The latest `start_by` of the requests that have joined a queue, by a hash of their method.
    youngest: [AtomicU64; 32],
}

/// Smoothed as a round trip is in RFC 6298.
#[derive(Clone, Copy)]
struct Estimate {
    mean: Duration,
    deviation: Duration,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Decision {
    Start,
    /// And [`ServiceTimes::record`] how long it takes.
    StartAndTime,
    Refuse,
}

impl ServiceTimes {
    /// Takes note of a request that may have to wait for its handler.
    pub(super) fn on_queued(&self, method: Method, start_by: Time) {
        let youngest = self.youngest(method);
        if start_by - Time(youngest.load(Relaxed)) > SAME_AGE {
            youngest.fetch_max(start_by.0, Relaxed);
        }
    }

    /// For a request whose turn has come `now`.
    #[inline]
    pub(super) fn decide(
        &self,
        method: Method,
        accepted_at: Time,
        now: Time,
        start_by: Time,
        others_wait: impl FnOnce() -> bool,
    ) -> Decision {
        if now - accepted_at < TIMED_AFTER {
            return Decision::Start;
        }
        let service = self.estimates().get(&method).map_or(Duration::ZERO, |it| it.mean + 4 * it.deviation);
        let time = start_by - accepted_at;
        let needed = (service + margin(time)).min(time.saturating_sub(MIN_WAIT));
        let youngest = Time(self.youngest(method).load(Relaxed));
        let has_taker = youngest - start_by > SAME_AGE && youngest - now >= needed;
        if start_by - now < needed && has_taker && others_wait() {
            Decision::Refuse
        } else {
            Decision::StartAndTime
        }
    }

    pub(super) fn record(&self, method: Method, took: Duration) {
        let mut estimates = self.estimates();
        if estimates.len() == MAX_METHODS {
            estimates.clear();
        }
        let Estimate { mean, deviation } =
            estimates.entry(method).or_insert(Estimate { mean: took, deviation: took / 2 });
        *deviation = (*deviation * 3 + mean.abs_diff(took)) / 4;
        *mean = (*mean * 7 + took) / 8;
    }

    fn youngest(&self, method: Method) -> &AtomicU64 {
        &self.youngest[method.0 as usize % self.youngest.len()]
    }

    fn estimates(&self) -> MutexGuard<'_, FxHashMap<Method, Estimate>> {
        self.estimates.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
#[path = "service_times_tests.rs"]
mod tests;
