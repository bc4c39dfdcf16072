//! Policy: how often a thread may offer its core to others.
//!
//! A yield is free if nobody waits, and brief if a short call does. But a thread that only computes would take a whole
//! time slice each time, so such yields get only a small part of the time.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use lanebreak_proto::Time;

use crate::base::clock::Clock;

/// A yield that takes longer than this gave a time slice away.
const LONG_YIELD: Duration = Duration::from_millis(1);
/// A yield is charged for this much at most, which is Linux's longest default period of time slices. A longer yield most likely
/// spanned a pause of the process or the machine, whose length says nothing of how contended the cores are.
const LONGEST_CHARGE: Duration = Duration::from_millis(24);
/// So much time for long yields can be saved up: enough for a stray one or two.
const SAVINGS: Duration = Duration::from_millis(6);

/// Long yields may take one part in `PARTS` of the time.
#[derive(Default)]
pub(crate) struct YieldBudget<const PARTS: u32> {
    /// When the long yields so far will have been paid for.
    paid_at: AtomicU64,
}

impl<const PARTS: u32> YieldBudget<PARTS> {
    /// Returns whether it did.
    pub fn try_yield(&self, clock: Clock) -> bool {
        let now = clock.now();
        if !self.may_yield(now) {
            return false;
        }
        std::thread::yield_now();
        self.on_yield(now, clock.now());
        true
    }

    fn may_yield(&self, now: Time) -> bool {
        Time(self.paid_at.load(Relaxed)) < now + SAVINGS * PARTS
    }

    fn on_yield(&self, began: Time, ended: Time) {
        if ended - began > LONG_YIELD {
            let charge = (ended - began).min(LONGEST_CHARGE);
            let later = |paid_at| Some((Time(paid_at).max(ended) + charge * PARTS).0);
            let _ = self.paid_at.fetch_update(Relaxed, Relaxed, later);
        }
    }
}

#[cfg(test)]
#[path = "yield_budget_tests.rs"]
mod tests;
