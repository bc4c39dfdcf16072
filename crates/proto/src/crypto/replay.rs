//! Remembers which of the latest packet numbers have been seen.

/// Accepts each number at most once. A number far below the highest is too old to tell, and refused.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ReplayWindow {
    /// One past the highest number seen.
    end: u64,
    /// Bit `i` is set if `end - 1 - i` has been seen.
    seen: u128,
}

impl ReplayWindow {
    pub fn end(&self) -> u64 {
        self.end
    }

    pub fn is_new(&self, number: u64) -> bool {
        number >= self.end || (self.end - 1 - number < 128 && self.seen >> (self.end - 1 - number) & 1 == 0)
    }

    /// Records a number that was new, once its packet has proved authentic.
    pub fn record(&mut self, number: u64) {
        if number >= self.end {
            let ahead = u32::try_from(number + 1 - self.end).unwrap_or(u32::MAX);
            self.seen = self.seen.checked_shl(ahead).unwrap_or(0);
            self.end = number + 1;
        }
        self.seen |= 1 << (self.end - 1 - number);
    }
}

#[cfg(test)]
#[path = "replay_tests.rs"]
mod tests;
