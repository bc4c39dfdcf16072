//! Policy: when a head is worth another copy (rule R2).
//!
//! A copy that has not arrived may be lost, or may be in a long queue that more copies would lengthen. Only
//! the answer to a probe that left after the copy can tell which. So a call's probes go in numbered rounds,
//! and the server's answers repeat the number. The first probe of a round may cost a copy, and the rest only
//! ask. The first answer with the round's number ends the round, which allows the next copy.
//!
//! That answer also times the path, which a copy cannot.

use std::time::Duration;

use crate::units::{Round, Time};

#[derive(Default)]
pub(super) struct Inquiry {
    round: Round,
    /// How many probes have left in this round.
    probes: u8,
    /// When the round's second probe left, which is the first that only asks. Until then, when its first did.
    asked_at: Time,
}

impl Inquiry {
    /// Counts a probe that leaves now. Returns its round, and whether it may cost a copy.
    pub fn ask(&mut self, now: Time) -> (Round, bool) {
        self.probes = self.probes.saturating_add(1);
        if self.probes <= 2 {
            self.asked_at = now;
        }
        (self.round, self.probes == 1)
    }

    /// Takes an answer. If it is of this round, and so newer than every copy, the next round begins, and this
    /// returns how long the answer took. Any other is to be ignored.
    pub fn end_round(&mut self, now: Time, round: Round) -> Option<Duration> {
        if round != self.round {
            return None;
        }
        (self.round, self.probes) = (Round(round.0.wrapping_add(1)), 0);
        Some(now - self.asked_at)
    }

    /// Lets the next probe cost a copy, within the same round. This is for when the server had no response
    /// yet, so that the probes so far have cost no copy of it.
    pub fn allow_copy(&mut self) {
        self.probes = 0;
    }
}

#[cfg(test)]
#[path = "inquiry_tests.rs"]
mod tests;
