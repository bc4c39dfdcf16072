//! Policy: credit for the time that hosts take (rule B1).
//!
//! A path's base round trip is that of one packet between idle threads. A whole grant is also sealed, copied and
//! opened, and waits for each thread on its way. On slow hosts or a fast link, that ties up more credit than the
//! headroom covers, although none of it is in the port. The sign is a link that is not full while the budget is spent.

use crate::units::Rate;

/// Together with the headroom, this stays under half of a 1 MB port.
const MAX_BYTES: usize = 240_000;
/// A link is full at this part of its rate, since short calls take some.
const FULL_PART: f64 = 0.93;
/// With these steps the slack settles where one measurement in five finds the link short of full.
const RISE_BYTES: usize = 16_000;
const FALL_BYTES: usize = 4_000;

#[derive(Debug, Default)]
pub(super) struct Slack {
    bytes: usize,
    limited: bool,
}

impl Slack {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// More would have been granted if it could.
    pub fn on_limited(&mut self) {
        self.limited = true;
    }

    /// Takes the rate of what has arrived since the last call, and what the link can carry if that is known.
    pub fn on_rate(&mut self, measured: Rate, link: Option<Rate>) {
        let is_short = link.is_some_and(|link| measured < link.times(FULL_PART));
        self.bytes = match std::mem::take(&mut self.limited) && is_short {
            true => (self.bytes + RISE_BYTES).min(MAX_BYTES),
            false => self.bytes.saturating_sub(FALL_BYTES),
        };
    }
}

#[cfg(test)]
#[path = "slack_tests.rs"]
mod tests;
