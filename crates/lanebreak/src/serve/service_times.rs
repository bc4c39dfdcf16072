//! Policy: which requests have waited too long to finish in time (rule D2).
//!
//! In an overload the oldest request has always just enough time left to start. A server that started it would do all of its
//! work for callers that leave before the answer. So a request must also have time for its handler, and for the answer's way back.
//!
//! What must stay true: no request is refused here before it has waited for two thirds of its time, whatever has been measured.
//! So a burst or a pause that leaves a shorter backlog costs no call.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use lanebreak_proto::{Method, Time};
use rustc_hash::FxHashMap;

use super::worker_waits::margin;

/// A handler is timed only for a request that has waited one part in so many of its time. A server with no backlog pays nothing.
const TIMED_AFTER_PARTS: u32 = 4;
/// A request needs at most one part in so many of its time to be left.
const MAX_RESERVE_PARTS: u32 = 3;
/// Callers choose the methods that reach a handler for all methods, so the table starts afresh at this size.
const MAX_METHODS: usize = 1_024;

/// How long each method's handler has lately taken behind a backlog.
#[derive(Default)]
pub(crate) struct ServiceTimes(Mutex<FxHashMap<Method, Estimate>>);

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
    /// For a request whose turn has come `now`.
    #[inline]
    pub(super) fn decide(&self, method: Method, accepted_at: Time, now: Time, start_by: Time) -> Decision {
        let time = start_by - accepted_at;
        if (now - accepted_at) * TIMED_AFTER_PARTS < time {
            return Decision::Start;
        }
        let service = self.estimates().get(&method).map_or(Duration::ZERO, |it| it.mean + 4 * it.deviation);
        let reserve = (service + margin(time)).min(time / MAX_RESERVE_PARTS);
        if start_by - now < reserve { Decision::Refuse } else { Decision::StartAndTime }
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

    fn estimates(&self) -> MutexGuard<'_, FxHashMap<Method, Estimate>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
#[path = "service_times_tests.rs"]
mod tests;
