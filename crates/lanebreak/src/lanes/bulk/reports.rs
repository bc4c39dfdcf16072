//! How the bulk threads' reports reach the express lane: at once, unless messages are ending one right after another.
//!
//! Each report wakes a chain of threads, at this host and, through the call that follows, at its peer. So in a flood whole
//! messages are handed over together, as a NIC moderates its interrupts (`journal/decisions/a-page-alone.md`).

use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use lanebreak_proto::Time;

use super::BACKLOG_MESSAGES;

/// The longest that a report waits. Half of this gained a third as much.
const GAP: Duration = Duration::from_millis(1);
/// Reports wait only while so many times more messages are still arriving. Their callers can then ask for more in time.
const ARRIVING_A_REPORT: usize = 3;

pub(super) struct Reports<T> {
    hand_over: Box<dyn Fn(Vec<T>) + Send + Sync>,
    /// Those that wait, and until when.
    held: Mutex<(Vec<T>, Time)>,
}

impl<T> Reports<T> {
    pub fn new(hand_over: impl Fn(Vec<T>) + Send + Sync + 'static) -> Self {
        Self { hand_over: Box::new(hand_over), held: Mutex::default() }
    }

    /// Takes `new` reports while so many messages are `arriving`, and hands over all that are due.
    /// If it returns a time, the thread must call again by then.
    pub fn add(&self, now: Time, new: Vec<T>, arriving: usize) -> Option<Time> {
        let mut guard = self.held.lock().unwrap_or_else(PoisonError::into_inner);
        let (held, until) = &mut *guard;
        held.extend(new);
        let is_flood = arriving >= BACKLOG_MESSAGES && arriving > ARRIVING_A_REPORT * held.len();
        if held.is_empty() || is_flood && now < *until {
            return (!held.is_empty()).then_some(*until);
        }
        let (due, _) = std::mem::replace(&mut *guard, (Vec::new(), now + GAP));
        drop(guard);
        (self.hand_over)(due);
        None
    }
}

#[cfg(test)]
#[path = "reports_tests.rs"]
mod tests;
