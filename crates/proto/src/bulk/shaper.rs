//! A leaky bucket, kept as the time at which it will be empty.

use std::time::Duration;

use crate::units::Time;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Shaper {
    empty_at: Time,
}

impl Shaper {
    pub fn empty_at(self) -> Time {
        self.empty_at
    }

    /// Adds what takes `cost` to drain. Up to `burst` of the time that the bucket stood empty pays for it.
    pub fn charge(&mut self, now: Time, cost: Duration, burst: Duration) {
        self.empty_at = self.empty_at.max(now - burst) + cost;
    }
}
