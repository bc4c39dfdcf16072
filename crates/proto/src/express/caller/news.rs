//! Policy: which probes a session can spare (rule R6).
//!
//! Each call has a timer of its own, but the calls of a session share one path. When a long queue makes many of
//! them late together, a probe for each would lengthen the very queue that they wait in, until nothing else gets
//! through. So a call holds its probe back while the calls before it are still being answered, and while the
//! server has yet to answer the probes of a few others. Each answer then lets two more go, so that a real loss of
//! many calls is mended in a few round trips.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::units::{Seq, Time};

/// How many probes may go unanswered before the session sends only one in each wait.
const MAX_UNANSWERED: u8 = 4;
pub(super) const PROBES_PER_ANSWER: usize = 2;

/// What made the server speak of a call.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Cause {
    /// The request's first copy, which came in its turn. This shows how far the queue has moved.
    FirstCopy,
    /// Perhaps a probe or a later copy, which says nothing of the calls around it.
    Recovery,
}

#[derive(Default)]
pub(super) struct News {
    /// The server has answered the first copy of no call from this one on.
    unheard: Seq,
    /// When that last moved.
    advanced_at: Time,
    unanswered: u8,
    probed_at: Time,
    /// Open calls that wait for an answer to another's probe.
    held_back: BTreeSet<Seq>,
}

impl News {
    /// The server has said something about call `seq`.
    pub fn hear(&mut self, now: Time, seq: Seq, cause: Cause) {
        self.unanswered = 0;
        self.forget(seq);
        if seq >= self.unheard && cause == Cause::FirstCopy {
            (self.unheard, self.advanced_at) = (seq.next(), now);
        }
    }

    /// Call `seq` no longer wants a probe.
    pub fn forget(&mut self, seq: Seq) {
        self.held_back.remove(&seq);
    }

    /// The oldest call that was held back, which may now try again.
    pub fn release(&mut self) -> Option<Seq> {
        self.held_back.pop_first()
    }

    /// Whether the calls before `seq` were still being answered within the past `wait`.
    pub fn is_queued(&self, now: Time, seq: Seq, wait: Duration) -> bool {
        self.unheard > Seq(0) && seq >= self.unheard && now < self.advanced_at + wait
    }

    /// Whether call `seq`, which has just spent `wait` in vain, may probe. If so, it is taken to.
    pub fn allow_probe(&mut self, now: Time, seq: Seq, wait: Duration) -> bool {
        if self.unanswered >= MAX_UNANSWERED && now < self.probed_at + wait {
            self.held_back.insert(seq);
            return false;
        }
        self.forget(seq);
        (self.unanswered, self.probed_at) = (self.unanswered.saturating_add(1), now);
        true
    }
}

#[cfg(test)]
#[path = "news_tests.rs"]
mod tests;
