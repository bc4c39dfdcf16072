//! Counts the attempts of a transfer that get no further than an earlier one.

use std::time::Instant;

use crate::client::waiting::STALLED_AFTER;

/// A transfer ends after this many, once they have taken [`STALLED_AFTER`] too.
pub(crate) const MAX_ATTEMPTS: usize = 16;

pub(crate) struct Attempts {
    in_vain: usize,
    pub furthest_bytes: u64,
    pub furthest_at: Instant,
}

impl Default for Attempts {
    fn default() -> Self {
        Self { in_vain: 0, furthest_bytes: 0, furthest_at: Instant::now() }
    }
}

impl Attempts {
    pub fn on_failure(&mut self, done_bytes: u64) {
        self.in_vain += 1;
        if done_bytes > self.furthest_bytes {
            *self = Self { furthest_bytes: done_bytes, ..Self::default() };
        }
    }

    pub fn are_many(&self) -> bool {
        self.in_vain >= MAX_ATTEMPTS
    }

    pub fn are_spent(&self) -> bool {
        self.are_many() && self.furthest_at.elapsed() >= STALLED_AFTER
    }
}
