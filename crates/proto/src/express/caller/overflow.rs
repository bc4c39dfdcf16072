//! Whether the bottleneck's buffer is too shallow for the window's usual target delay (rule R6).
//!
//! The short target that such a buffer needs is ruinous where delay is not a queue, as between busy hosts. So a stray
//! loss proves nothing, and neither does one burst of them. An overflow is a good share of losses that persists, as in
//! RFC 9002's persistent congestion. What it proves is tried again after a while, as BBR tries its `inflight_hi`.

use std::time::Duration;

use crate::units::Time;

/// The share of losses is taken over about this many answers, or as many as there have been.
const ANSWERS: f32 = 128.0;
/// Stray losses stay well under this share.
const HEAVY_SHARE: f32 = 1.0 / 16.0;
const SHALLOW_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Overflow {
    answers: f32,
    loss_share: f32,
    /// When that share was last light.
    light_at: Time,
    shallow_until: Time,
}

impl Overflow {
    pub fn is_shallow(&self, now: Time) -> bool {
        now < self.shallow_until
    }

    /// Takes an answer, which may show the loss of a try that left at `lost_at`. Heavy loss persists if it hits a try
    /// that left after it began, or if it comes behind a queue that is too long for a burst. Only a loss prolongs
    /// that: behind a shut window, the share takes many seconds to fall.
    pub fn on_answer(&mut self, now: Time, lost_at: Option<Time>, is_long_queue: bool) {
        self.answers = (self.answers + 1.0).min(ANSWERS);
        self.loss_share += (f32::from(lost_at.is_some()) - self.loss_share) / self.answers;
        if self.loss_share < HEAVY_SHARE {
            self.light_at = now;
        } else if lost_at.is_some_and(|at| self.is_shallow(now) || at > self.light_at || is_long_queue) {
            self.shallow_until = now + SHALLOW_FOR;
        }
    }
}
