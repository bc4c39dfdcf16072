//! Policy: how many threads of its own the endpoint has. It begins with one.

use std::time::Duration;

use lanebreak_proto::Time;
use lanebreak_proto::driver::LOAD_WINDOW;

/// The part of the time for which one of the endpoint's threads should work at most.
const MAX_THREAD_LOAD: f64 = 0.7;
/// So many windows in a row. Losing its core once fills one or two, and a thread that has been added stays.
const FULL_WINDOWS: u8 = 3;

#[derive(Default)]
pub(super) struct ThreadLoad {
    since: Time,
    busy: Duration,
    full_windows: u8,
}

impl ThreadLoad {
    /// Counts a spell of work. Returns whether the thread has had too much of it for long enough.
    pub fn is_too_much(&mut self, began: Time, ended: Time) -> bool {
        self.busy += ended - began;
        if ended < self.since + LOAD_WINDOW {
            return false;
        }
        let window = ended - std::mem::replace(&mut self.since, ended);
        let was_full = std::mem::take(&mut self.busy) > window.mul_f64(MAX_THREAD_LOAD);
        self.full_windows = if was_full { self.full_windows % FULL_WINDOWS + 1 } else { 0 };
        self.full_windows == FULL_WINDOWS
    }
}

#[cfg(test)]
#[path = "scaling_tests.rs"]
mod tests;
