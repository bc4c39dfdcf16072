//! Policy: when a bulk thread offers its core to others.
//!
//! A thread that wakes on a bulk thread's core may wait out that thread's time slice, whatever slice either has asked
//! for. So a bulk thread yields after each turn. That is free if nobody waits, and brief if a short call does. But a
//! thread that only computes would take a whole slice each time, so such yields get only a small part of the time.

use std::time::Duration;

use lanebreak_proto::Time;

use crate::clock::Clock;

/// A yield that takes longer than this gave a time slice away.
const LONG_YIELD: Duration = Duration::from_millis(1);
/// Long yields may take one part in this many of the time.
const PARTS: u32 = 32;
/// So much of that time can be saved up: enough for a stray long yield or two.
const SAVINGS: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Courtesy {
    /// When the long yields so far will have been paid for.
    paid_at: Time,
}

impl Courtesy {
    pub fn give_way(&mut self, clock: Clock) {
        let now = clock.now();
        if self.may_yield(now) {
            std::thread::yield_now();
            self.on_yield(now, clock.now());
        }
    }

    fn may_yield(&self, now: Time) -> bool {
        self.paid_at < now + SAVINGS
    }

    fn on_yield(&mut self, began: Time, ended: Time) {
        if ended - began > LONG_YIELD {
            self.paid_at = self.paid_at.max(ended) + (ended - began) * PARTS;
        }
    }
}

#[cfg(test)]
#[path = "courtesy_tests.rs"]
mod tests;
