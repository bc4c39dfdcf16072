//! Whether a peer lies behind the bottleneck that the window is for, by its own answers (rule R6).
//!
//! The short target of a shallow buffer is within any path's jitter. It was losses that showed that buffer, so a peer that has
//! answered often and lost little is not behind it, and is held to the usual target.

use std::time::Duration;

use crate::units::Time;

/// How many answers a peer owes after a sign of congestion. One that comes much sooner than those from behind the queue
/// leaves one part in so many of them.
const OWED_ANSWERS: u32 = 64;
const QUICK_PARTS: u32 = 8;
/// Fewer answers than this do not show that a peer loses little.
const KNOWN_AFTER: u32 = 16;
/// A loss counts for so many answers, and losses are heavy while more than two count. A stray one may show twice.
const LOSS_LASTS: u32 = 16;
const HEAVY_LOSSES: u32 = 2 * LOSS_LASTS;
/// A port that the window keeps from overflowing loses nothing until its short target is tried again, after half of this.
const HEAVY_FOR: Duration = Duration::from_secs(4);
/// Repairs are behind once the answers that show it outnumber the others by this many.
const BEHIND_LEAD: u32 = 16;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Probation {
    /// How many more answers it must give without a sign of congestion, before it is taken to have none.
    owed: u32,
    answers: u32,
    losses: u32,
    slow_repairs: u32,
    heavy_until: Time,
}

impl Probation {
    pub fn is_on(&self) -> bool {
        self.owed > 0
    }

    /// Whether the peer is known not to be behind a buffer that overflows.
    pub fn loses_little(&self, now: Time) -> bool {
        self.answers >= KNOWN_AFTER && now >= self.heavy_until
    }

    /// Whether no loss of the peer's still counts, however few answers it has given.
    pub fn loses_nothing(&self, now: Time) -> bool {
        self.losses == 0 && now >= self.heavy_until
    }

    pub fn count_answer(&mut self, now: Time, is_lost: bool) {
        self.answers = self.answers.saturating_add(1);
        self.losses = match is_lost {
            true => (self.losses + LOSS_LASTS).min(2 * HEAVY_LOSSES),
            false => self.losses.saturating_sub(1),
        };
        if is_lost && self.losses > HEAVY_LOSSES {
            self.heavy_until = now + HEAVY_FOR;
        }
    }

    /// Counts an answer, and returns whether it is one of a majority that show a loss which has long gone unrepaired.
    pub fn count_repair(&mut self, is_slow: bool) -> bool {
        self.slow_repairs = match is_slow {
            true => (self.slow_repairs + 1).min(2 * BEHIND_LEAD),
            false => self.slow_repairs.saturating_sub(1),
        };
        is_slow && self.slow_repairs >= BEHIND_LEAD
    }

    pub fn judge(&mut self, shows_congestion: bool, is_quick: bool) {
        self.owed = match self.owed {
            _ if shows_congestion => OWED_ANSWERS,
            owed if is_quick => owed / QUICK_PARTS,
            owed => owed.saturating_sub(1),
        };
    }
}
