//! When the drain of one partition is over, and who waits for that.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Acquire;
use std::time::Duration;

use lanebreak_proto::{MAX_TIMEOUT, Time};

use crate::lanes::slot::Ending;

/// A drain goes on for this long after its last call, in case that call's response was lost and is asked for
/// again.
const LINGER: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Drain {
    waiters: Vec<Arc<Ending>>,
    /// When it ends, if no request is unfinished by then.
    ends_at: Time,
    /// A one-way message has no deadline, so its handler is given as long as a call's can take, from the first drain.
    patient_until: Option<Time>,
    /// The last check found unfinished requests, so one of them may have been answered only just now.
    was_busy: bool,
}

impl Drain {
    pub fn add_waiter(&mut self, now: Time, waiter: Arc<Ending>) {
        self.waiters.push(waiter);
        self.ends_at = now + LINGER;
        self.patient_until.get_or_insert(now + MAX_TIMEOUT);
    }

    /// How many of the one-way messages' running `handlers` it waits for.
    pub fn awaited(&self, now: Time, handlers: &AtomicUsize) -> usize {
        if self.patient_until.is_some_and(|until| now < until) { handlers.load(Acquire) } else { 0 }
    }

    /// Whether every call that had begun before the first drain has had its time.
    pub fn is_out_of_patience(&self, now: Time) -> bool {
        self.patient_until.is_some_and(|until| now >= until)
    }

    /// When [`Self::check`] must be called at the latest.
    pub fn due(&self) -> Option<Time> {
        (!self.waiters.is_empty()).then_some(self.ends_at)
    }

    /// Puts the end off while there are unfinished requests. Once it has come, gives the waiters that no
    /// other partition still has.
    pub fn check(&mut self, now: Time, unfinished_requests: usize) -> impl Iterator<Item = Ending> {
        let is_busy = unfinished_requests > 0 && !self.waiters.is_empty();
        if std::mem::replace(&mut self.was_busy, is_busy) || is_busy {
            self.ends_at = now + LINGER;
        }
        self.waiters
            .drain(..if now >= self.ends_at { self.waiters.len() } else { 0 })
            .filter_map(Arc::into_inner)
    }
}

#[cfg(test)]
#[path = "drain_tests.rs"]
mod tests;
