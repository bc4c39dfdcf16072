//! The congestion window (rule R6): how many tries may be unanswered at the peers that lie behind a queue.
//!
//! **Congestion is a queue.** A loss counts only if what got through had queued for longer than jitter explains, so a
//! link that is merely lossy shuts no window. **Each peer's own answers say whether it is behind that queue.** One that
//! answers much sooner is not, nor is one whose answers show no congestion, and the window does not hold up their calls.
//!
//! A step should leave at once, so the window binds only while a good part of the answers show congestion, as DCTCP's
//! alpha measures. It is then AIMD by the answer, until the congestion and the backlog are both gone. The target delay
//! grows with the backlog's wait. Thus callers that share a bottleneck share its backlog, and a delay that a smaller
//! window does not cure stops shrinking the window.
//!
//! While it does not bind there is only a ceiling, against a burst into a port that is not yet known to be full. Slow
//! handlers and long paths reach that with no queue at all, so it grows by slow start while calls wait for it.

use std::time::Duration;

use super::overflow::Overflow;
use crate::units::Time;

/// The ceiling at first, which holds several of the widest steps, and the least window.
const INITIAL_TRIES: f32 = 1_024.0;
const MIN_TRIES: f32 = 1.0;
/// The highest ceiling: a quarter of a second of one partition's calls, at the most that it can make.
const MAX_TRIES: f32 = 65_536.0;
/// What an answer takes off a ceiling that is less than half used, so that no later burst finds it wide open (RFC 7661).
const UNUSED_CUT: f32 = 0.125;
/// An answer is late if it has queued for this long. Less may well be jitter, and does little harm.
const TARGET_DELAY: Duration = Duration::from_millis(50);
/// The target while [`Overflow`] shows that the buffer is too shallow for that.
const SHALLOW_TARGET_DELAY: Duration = Duration::from_millis(2);
/// The target grows by this part of the backlog's wait, so that a full wait takes it past the longest timeout, 250 ms.
const WAIT_PARTS: u32 = 8;
/// The short target grows more slowly, or it would soon pass what the buffer holds.
const SHALLOW_WAIT_PARTS: u32 = 28;
/// Jitter explains a delay of so many mean falls of a round trip. Only falls count, since a growing queue has none.
const JITTER_FALLS: u32 = 12;
/// The weight of one fall in that mean, and while the window binds, when its own cuts cause falls too.
const FALL_PARTS: [u32; 2] = [128, 512];
/// What a late answer takes off the window, and what a loss does.
const LATE_CUT: f32 = 0.5;
const LOSS_CUT: f32 = 4.0;
/// A backlog with this wait halves the cut for a loss.
const HALF_CUT_WAIT: Duration = Duration::from_millis(250);
/// The weight of one answer in the averages.
const GAIN_PARTS: u32 = 32;
/// Congestion is this share of answers.
const CONGESTED_SHARE: f32 = 0.25;
/// With no sign of congestion for this long, the peers that answer quickly speak for the bottleneck too.
const CALM_AFTER: Duration = Duration::from_millis(20);

/// A try's place in the window, which must be given back.
#[derive(Debug, Default)]
pub(super) struct Slot(bool);

/// How many more answers a peer must give without a sign of congestion, before it is taken to have none. Three do,
/// if they come much sooner than those from behind the queue.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Probation(u32);

/// What one answer shows of the network.
#[derive(Clone, Copy, Debug)]
pub(super) struct Signal {
    /// Without the time spent in either host.
    pub rtt: Duration,
    pub least_rtt: Duration,
    /// The session loses too little to have been behind a full buffer all along.
    pub is_least_trusted: bool,
    /// How far the round trip has fallen since the peer's last sample. A peer gives one for each round trip.
    pub fall: Option<Duration>,
    /// When a try left that is now known to be lost.
    pub lost_at: Option<Time>,
    /// Retries wait for the budget, which hides losses. They may be another peer's.
    pub is_starved: bool,
}

#[derive(Default)]
pub(super) struct Window {
    in_flight: u32,
    /// `None` while there is no congestion.
    limit: Option<f32>,
    /// What slow start has added to [`INITIAL_TRIES`].
    growth: f32,
    /// When it last began to bind.
    bound_at: Time,
    /// The share of recent answers that showed congestion.
    alpha: f32,
    mean_fall: Duration,
    overflow: Overflow,
    /// The latest answer that showed congestion, and the mean round trip of those.
    congested_at: Time,
    bottleneck_rtt: Duration,
}

impl Window {
    pub fn has_room(&self) -> bool {
        self.in_flight < self.size()
    }

    /// A call that has left must not stall, so retries have over twice the room.
    pub fn has_room_to_retry(&self) -> bool {
        self.in_flight < 2 * (self.size() + 1)
    }

    pub fn is_empty(&self) -> bool {
        self.in_flight == 0
    }

    /// Whether calls to a peer go past the window.
    pub fn lets_pass(&self, probation: Probation) -> bool {
        self.limit.is_some() && probation.0 == 0
    }

    /// The latest sign of congestion, if the window binds.
    pub fn congested_at(&self) -> Option<Time> {
        self.limit.map(|_| self.congested_at)
    }

    /// How long so many calls would take to leave.
    pub fn time_for(&self, calls: usize) -> Duration {
        self.bottleneck_rtt * (calls as u32 / self.size())
    }

    pub fn take(&mut self, slot: &mut Slot) {
        self.in_flight += u32::from(!std::mem::replace(&mut slot.0, true));
    }

    /// The try has been answered, has timed out, or no longer matters.
    pub fn release(&mut self, slot: &mut Slot) {
        self.in_flight -= u32::from(std::mem::take(&mut slot.0));
    }

    /// Takes an answer. `backlog` is how long the oldest of what waits for the window has done so.
    pub fn on_answer(
        &mut self,
        now: Time,
        signal: Signal,
        probation: &mut Probation,
        backlog: Option<Duration>,
    ) {
        let Signal { rtt, least_rtt, is_least_trusted, fall, lost_at, is_starved } = signal;
        let wait = backlog.unwrap_or_default();
        if let Some(fall) = fall {
            let parts = FALL_PARTS[usize::from(self.limit.is_some())];
            self.mean_fall = (self.mean_fall * (parts - 1) + fall) / parts;
        }
        // A session that began in the queue has never seen its path empty. While that may be so, the path is taken to be short.
        let base_rtt = if is_least_trusted { least_rtt } else { least_rtt.min(SHALLOW_TARGET_DELAY) };
        let (target, ease) = match self.overflow.is_shallow(now) {
            true => (base_rtt + SHALLOW_TARGET_DELAY, wait / SHALLOW_WAIT_PARTS),
            false => (least_rtt + TARGET_DELAY, wait / WAIT_PARTS),
        };
        let jitter = (self.mean_fall * JITTER_FALLS).clamp(SHALLOW_TARGET_DELAY / 8, TARGET_DELAY);
        let has_queued = rtt >= base_rtt + jitter;
        // What was lost before the window bound, as in an outage, is no reason to shrink it further (RFC 6582).
        let lost_at = lost_at.filter(|&at| has_queued && (self.limit.is_none() || at >= self.bound_at));
        self.overflow.on_answer(now, lost_at, rtt > base_rtt + TARGET_DELAY);
        let (is_lost, is_late) = (lost_at.is_some(), rtt > target + ease);
        let is_quick = 2 * rtt < self.bottleneck_rtt;
        probation.0 = match probation.0 {
            _ if is_lost || rtt > target => 2 * GAIN_PARTS,
            left if is_quick => left / 8,
            left => left.saturating_sub(1),
        };
        let has_overflowed = is_lost || has_queued && is_starved;
        let is_congested = has_overflowed || is_late;
        if is_congested {
            self.congested_at = now;
            self.bottleneck_rtt = (self.bottleneck_rtt * (GAIN_PARTS - 1) + rtt) / GAIN_PARTS;
        } else if is_quick && now <= self.congested_at + CALM_AFTER {
            return;
        }
        self.alpha += (f32::from(is_congested) - self.alpha) / GAIN_PARTS as f32;
        let binds = self.alpha >= CONGESTED_SHARE;
        self.move_ceiling(is_congested, backlog.is_some());
        self.limit = match self.limit {
            None if binds => {
                self.bound_at = now;
                Some(self.in_flight as f32)
            }
            Some(limit) if binds && has_overflowed => {
                Some(limit - LOSS_CUT / (1.0 + wait.div_duration_f32(HALF_CUT_WAIT)))
            }
            Some(limit) if binds && is_late => Some(limit - LATE_CUT),
            limit => limit.filter(|_| binds || backlog.is_some()).map(|limit| limit + limit.recip()),
        }
        .map(|limit| limit.clamp(MIN_TRIES, INITIAL_TRIES + self.growth));
    }

    fn size(&self) -> u32 {
        self.limit.unwrap_or(INITIAL_TRIES + self.growth) as u32
    }

    fn move_ceiling(&mut self, is_congested: bool, calls_wait: bool) {
        if self.limit.is_none() && !is_congested && calls_wait && self.in_flight + 1 >= self.size() {
            self.growth = (self.growth + 1.0).min(MAX_TRIES - INITIAL_TRIES);
        } else if !calls_wait && 2 * self.in_flight < self.size() {
            self.growth = (self.growth - UNUSED_CUT).max(0.0);
        }
    }
}

#[cfg(test)]
#[path = "window_tests.rs"]
mod tests;
