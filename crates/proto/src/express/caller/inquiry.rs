//! Policy: when a head is worth another copy (rule R2).
//!
//! A copy that has not arrived may be lost, or in a long queue that more copies would lengthen. Only an answer to a
//! probe that left after it can tell. So probes go in rounds, and the server repeats each probe's round. The first of
//! a round may cost a copy, the rest only ask, and the first answer ends the round.
//!
//! That answer also times the path. A session's estimate may date from a pause, and no copy would ever correct it.

use super::MAX_BACKOFF;
use crate::rtt::Rtt;
use crate::units::{Round, Time};

#[derive(Default)]
pub(super) struct Inquiry {
    round: Round,
    /// In this round.
    probes: u8,
    /// When the round's second probe left, which is the first that only asks. Until then, when its first did.
    asked_at: Time,
}

impl Inquiry {
    /// The round for a probe, and whether it may cost a copy.
    pub fn ask(&mut self, now: Time) -> (Round, bool) {
        self.probes = self.probes.saturating_add(1);
        if self.probes <= 2 {
            self.asked_at = now;
        }
        (self.round, self.probes == 1)
    }

    /// Whether an answer with this round is newer than every copy. If so, the next round begins, and the session's
    /// `rtt` begins anew if it would keep probes much further apart than this answer took.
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
