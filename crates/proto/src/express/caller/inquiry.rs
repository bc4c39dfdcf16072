//! Policy: when a head is worth another copy (rule R2).
//!
//! A copy that has not arrived may be lost, or may be in a long queue that more copies would lengthen. Only
//! the answer to a probe that left after the copy can tell which. So a call's probes go in numbered rounds,
//! and the server's answers repeat the number. The first probe of a round may cost a copy, and the rest only
//! ask. The first answer with the round's number ends the round, which allows the next copy.
//!
//! That answer also times the path. This matters when a session's estimate dates from a pause: a copy times
//! no round trip, so while everything has to be sent again, nothing else would correct the estimate.

use super::MAX_BACKOFF;
use crate::rtt::Rtt;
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

    /// Whether an answer with this round is newer than every copy. If so, the next round begins.
    ///
    /// The session's `rtt` then starts again from the time that the answer took, if it is so much longer than
    /// that as to keep probes needlessly far apart (rule R5).
    pub fn heed(&mut self, now: Time, round: Round, rtt: &mut Rtt) -> bool {
        let (is_fresh, took) = (round == self.round, now - self.asked_at);
        if is_fresh {
            (self.round, self.probes) = (Round(round.0.wrapping_add(1)), 0);
            if rtt.upper() > MAX_BACKOFF.max(took * 2) {
                *rtt = Rtt::new(took);
            }
        }
        is_fresh
    }

    /// The server had no response yet, so the probes so far have cost no copy of it.
    pub fn on_working(&mut self) {
        self.probes = 0;
    }
}
