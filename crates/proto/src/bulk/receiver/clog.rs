//! Policy: how chunks that higher levels have stranded in a port are let out again (rule G4).
//!
//! Credit that is taken back from a starved level has not left the network. Its chunks stay in the port, where they
//! take room from everyone, and more would pile up behind them. So for a moment the endpoint's grants ride
//! that level or a lower one, and the port drains in order. To rise above the stranded chunks would strand them for
//! good, along with those of every neighbour who shares the queue.

use std::time::Duration;

use crate::units::{Priority, Time};

/// If the level is not served after this long, it is not our own grants that starve it, and they rise again.
const DRAIN_FOR: Duration = Duration::from_millis(20);
/// They are lowered once more no sooner than this after they last were.
const RETRY_AFTER: Duration = Duration::from_millis(200);

#[derive(Debug, Default)]
pub(super) enum Clog {
    #[default]
    Clear,
    /// Grants have been lowered to this level since then.
    Draining(Priority, Time),
    /// They were, and it did not help.
    Stuck(Priority, Time),
}

impl Clog {
    /// The highest level that a grant may ride, if there is such a limit.
    pub fn ceiling(&self) -> Option<Priority> {
        if let Self::Draining(level, _) = *self { Some(level) } else { None }
    }

    /// Whether what is granted at `level` would probably be stranded too.
    pub fn strands(&self, level: Priority) -> bool {
        matches!(*self, Self::Stuck(stuck, _) if level <= stuck)
    }

    pub fn advance(&mut self, now: Time) {
        *self = match *self {
            Self::Draining(level, since) if now >= since + DRAIN_FOR => Self::Stuck(level, since),
            Self::Stuck(_, since) if now >= since + RETRY_AFTER => Self::Clear,
            _ => return,
        }
    }

    /// Credit was taken back from a `level` that higher ones had starved.
    pub fn on_starved(&mut self, now: Time, level: Priority) {
        if matches!(self, Self::Clear) || Some(level) < self.ceiling() {
            *self = Self::Draining(level, now);
        }
    }

    /// A grant made at `issued` has been answered at `level`, so all that was queued there before it is out.
    pub fn on_answer(&mut self, issued: Time, level: Priority) {
        if let Self::Draining(clogged, since) | Self::Stuck(clogged, since) = *self
            && level <= clogged
            && issued >= since
        {
            *self = Self::Clear;
        }
    }
}

#[cfg(test)]
#[path = "clog_tests.rs"]
mod tests;
