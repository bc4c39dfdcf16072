//! Policy: when a head is worth another copy (rule R2).
//!
//! A copy that has not arrived may be lost, or in a long queue that more copies would lengthen. Only an answer to a
//! probe that left after it can tell. So probes go in rounds, and the server repeats each probe's round. The first of
//! a round may cost a copy, the rest only ask, and the first answer ends the round.

use crate::units::Round;

#[derive(Default)]
pub(super) struct Inquiry {
    round: Round,
    has_asked: bool,
}

impl Inquiry {
    /// The round for a probe, and whether it may cost a copy.
    pub fn ask(&mut self) -> (Round, bool) {
        (self.round, !std::mem::replace(&mut self.has_asked, true))
    }

    /// Whether an answer with this round is newer than every copy. If so, the next round begins.
    pub fn heed(&mut self, round: Round) -> bool {
        let is_fresh = round == self.round;
        if is_fresh {
            *self = Self { round: Round(round.0.wrapping_add(1)), has_asked: false };
        }
        is_fresh
    }

    /// The server had no response yet, so the probes so far have cost no copy of it.
    pub fn on_working(&mut self) {
        self.has_asked = false;
    }
}
