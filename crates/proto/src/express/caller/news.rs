//! Policy: which probes a session can spare (rule R6).
//!
//! Each call has a timer of its own, but the calls of a session share one path. When a long queue makes many of
//! them late together, a probe for each would lengthen the very queue that they wait in, until nothing else gets
//! through. So a call holds its probe back while the calls before it are still being answered, and while the
//! server has yet to answer the probes of a few others.

use std::time::Duration;

use crate::units::{Seq, Time};

/// How many probes may go unanswered before the session sends only one in each wait.
const MAX_UNANSWERED: u8 = 4;

#[derive(Default)]
pub(super) struct News {
    /// The server has spoken of no call from this one on.
    unheard: Seq,
    /// When that last moved.
    advanced_at: Time,
    unanswered: u8,
    probed_at: Time,
}

impl News {
    /// The server has said something about call `seq`.
    pub fn hear(&mut self, now: Time, seq: Seq) {
        self.unanswered = 0;
        if seq >= self.unheard {
            (self.unheard, self.advanced_at) = (seq.next(), now);
        }
    }

    /// Whether call `seq`, which has just spent `wait` in vain, may probe. If so, it is taken to.
    pub fn allow_probe(&mut self, now: Time, seq: Seq, wait: Duration) -> bool {
        let is_in_line = self.unheard > Seq(0) && seq >= self.unheard && now < self.advanced_at + wait;
        let others_are_asking = self.unanswered >= MAX_UNANSWERED && now < self.probed_at + wait;
        if is_in_line || others_are_asking {
            return false;
        }
        (self.unanswered, self.probed_at) = (self.unanswered.saturating_add(1), now);
        true
    }
}
