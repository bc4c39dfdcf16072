//! Whether a session's least round trip may be taken for its path's own (rule R6).
//!
//! A session that began behind a full buffer has never seen its path empty. To trust its least round trip would hide the
//! queue, and every loss with it. But a full buffer drops much of what it is offered. So a session earns that trust while
//! four in five of its answers show no loss, and forfeits it while fewer do. One that has long lost little has seen its path, and
//! no later loss changes that.
//!
//! The same loss hits a head of several packets that many times as often. So such a head counts once for each of its
//! packets, if they all arrive at the first try.

/// What a loss takes off the credit. Any other answer adds one.
const LOSS_COST: u32 = 4;
const TRUSTED_CREDIT: u32 = 32;
const SETTLED_CREDIT: u32 = 4 * TRUSTED_CREDIT;
/// One packet carries many calls, so losses come in runs. The credit must outlast several.
const MAX_CREDIT: u32 = 1_024;

#[derive(Default)]
pub(super) struct Baseline {
    credit: u32,
}

impl Baseline {
    pub fn is_trusted(&self) -> bool {
        self.credit >= TRUSTED_CREDIT
    }

    pub fn is_settled(&self) -> bool {
        self.credit >= SETTLED_CREDIT
    }

    pub fn on_answer(&mut self, shows_loss: bool) {
        self.credit = match shows_loss {
            true => self.credit.saturating_sub(LOSS_COST),
            false => (self.credit + 1).min(MAX_CREDIT),
        };
    }

    /// Takes a head none of whose `packets` was lost. Its answer stands for one of them.
    pub fn on_whole_head(&mut self, packets: u32) {
        self.credit = (self.credit + packets.saturating_sub(1)).min(MAX_CREDIT);
    }
}

#[cfg(test)]
#[path = "baseline_tests.rs"]
mod tests;
