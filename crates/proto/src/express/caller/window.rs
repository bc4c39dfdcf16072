//! The congestion window (rule R6): how many tries, to all peers together, may be unanswered.
//!
//! A step should leave at once, so the window binds only under congestion: when a good part of the answers have
//! been late or repaired, as DCTCP's alpha measures, for a whole interval, as in CoDel. Random loss and a passing
//! hiccup do neither. From then on it is AIMD by the answer, until the congestion and the backlog are both gone.
//!
//! The longer a caller's steps have waited, the less it yields. Thus callers that share a bottleneck share its
//! backlog, and a delay or loss that a smaller window does not cure stops shrinking the window.
//!
//! The window is for the bottleneck. A peer that answers much sooner than the congested ones is not behind it.

use std::time::Duration;

use crate::units::Time;

/// The window while there is no congestion, which holds several of the widest steps, and the least window.
const MAX_TRIES: f32 = 1_024.0;
const MIN_TRIES: f32 = 4.0;
/// An answer is late if it has queued for this long. Without loss, less may well be jitter, and does little harm.
const TARGET_DELAY: Duration = Duration::from_millis(50);
const LOSSY_TARGET_DELAY: Duration = Duration::from_millis(2);
/// The target grows by this part of the backlog's wait. Much more would take it past what a port holds, and losses
/// share a backlog less evenly than delay does.
const WAIT_PARTS: u32 = 24;
/// What a late answer takes off the window, and what a loss does.
const LATE_CUT: f32 = 0.5;
const LOSS_CUT: f32 = 4.0;
/// A backlog with this wait halves the cut for a loss.
const HALF_CUT_WAIT: Duration = Duration::from_millis(250);
/// The weight of one answer in the averages.
const GAIN_PARTS: u32 = 32;
/// Congestion is this share of answers, for this long.
const CONGESTED_SHARE: f32 = 0.25;
const INTERVAL: Duration = Duration::from_millis(10);
/// The averages start again after this long without a sign of a queue.
const MEMORY: Duration = Duration::from_millis(250);

/// A try's place in the window, which must be given back.
#[derive(Debug, Default)]
pub(super) struct Slot(bool);

/// What one answer shows of the network.
#[derive(Clone, Copy, Debug)]
pub(super) struct Signal {
    /// Without the time spent in either host.
    pub rtt: Duration,
    pub least_rtt: Duration,
    /// When a try left that is now known to be lost.
    pub lost_at: Option<Time>,
    /// Some try has been lost lately.
    pub is_lossy: bool,
    /// The call went past the window, so only bad news of it concerns the window.
    pub bypassed: bool,
}

#[derive(Default)]
pub(super) struct Window {
    in_flight: u32,
    /// `None` while there is no congestion.
    limit: Option<f32>,
    /// When it last began to bind.
    bound_at: Time,
    /// Holds while it binds. Else the callers that had been spared losses would crowd out the others.
    is_lossy: bool,
    /// The share of recent answers that showed congestion.
    alpha: f32,
    /// The latest answer that left `alpha` below [`CONGESTED_SHARE`], and the latest that showed a queue.
    calm_at: Time,
    queued_at: Time,
    /// The mean round trip of the answers that showed a queue.
    bottleneck_rtt: Duration,
}

impl Window {
    pub fn has_room(&self) -> bool {
        self.in_flight < self.limit.unwrap_or(MAX_TRIES) as u32
    }

    pub fn is_empty(&self) -> bool {
        self.in_flight == 0
    }

    /// Whether calls may go past the window to a peer whose latest round trip was `rtt`.
    pub fn is_clear(&self, rtt: Duration) -> bool {
        2 * rtt < self.bottleneck_rtt
    }

    /// Whether what left at this time would have met the congestion.
    pub fn is_current(&self, sent_at: Time) -> bool {
        sent_at + INTERVAL >= self.bound_at
    }

    pub fn take(&mut self, slot: &mut Slot) {
        self.in_flight += u32::from(!std::mem::replace(&mut slot.0, true));
    }

    /// The try has been answered, has timed out, or no longer matters.
    pub fn release(&mut self, slot: &mut Slot) {
        self.in_flight -= u32::from(std::mem::take(&mut slot.0));
    }

    /// Takes an answer. `backlog` is how long the oldest of what waits for the window has done so.
    pub fn on_answer(&mut self, now: Time, signal: Signal, backlog: Option<Duration>) {
        let wait = backlog.unwrap_or_default();
        // What was lost before the window bound, as in an outage, is no reason to shrink it further (RFC 6582).
        let is_lost = signal.lost_at.is_some_and(|at| self.limit.is_none() || at >= self.bound_at);
        self.is_lossy = signal.is_lossy || self.is_lossy && self.limit.is_some();
        let target = signal.least_rtt + if self.is_lossy { LOSSY_TARGET_DELAY } else { TARGET_DELAY };
        let is_late = signal.rtt > target + wait / WAIT_PARTS;
        if now > self.queued_at + MEMORY {
            (self.alpha, self.bottleneck_rtt) = (0.0, Duration::ZERO);
        }
        if is_lost || signal.rtt > target {
            self.queued_at = now;
            self.bottleneck_rtt = (self.bottleneck_rtt * (GAIN_PARTS - 1) + signal.rtt) / GAIN_PARTS;
        }
        if is_lost || is_late || !signal.bypassed {
            self.alpha += (f32::from(is_lost || is_late) - self.alpha) / GAIN_PARTS as f32;
            // What would not have made the window bind does not keep it shut, or one lossy peer would hold up all.
            let is_congested = self.alpha >= CONGESTED_SHARE;
            self.limit = self.limit.map(|limit| {
                let change = if is_lost && is_congested {
                    -LOSS_CUT / (1.0 + wait.div_duration_f32(HALF_CUT_WAIT))
                } else if is_late && is_congested {
                    -LATE_CUT
                } else {
                    limit.recip()
                };
                (limit + change).clamp(MIN_TRIES, MAX_TRIES)
            });
        }
        if self.alpha < CONGESTED_SHARE {
            (self.calm_at, self.limit) = (now, self.limit.filter(|_| backlog.is_some()));
        } else if self.limit.is_none() && now >= self.calm_at + INTERVAL {
            (self.bound_at, self.limit) = (now, Some((self.in_flight as f32).max(MIN_TRIES)));
        }
    }
}

#[cfg(test)]
#[path = "window_tests.rs"]
mod tests;
