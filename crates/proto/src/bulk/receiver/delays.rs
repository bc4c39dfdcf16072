//! Policy: when a granted chunk that has not come is taken for lost (rules G6 and G7).

use std::time::Duration;

use crate::rtt::Rtt;
use crate::units::{Priority, Time};

/// The least wait for a silent sender, beyond its path's round trip. Waiting too little costs few duplicates,
/// since only one chunk is asked for again until the sender has answered.
const MIN_SILENCE: Duration = Duration::from_micros(500);
/// The round trip to assume before any has been measured. A late answer corrects it.
const FIRST_RTT: Duration = Duration::from_millis(1);
/// The most that a sender is waited for, unless answers are known to take longer.
pub(super) const MAX_SILENCE: Duration = Duration::from_millis(20);
/// Full packets and another thread may make a path seem this much longer than its session found it.
const SLOWER_THAN_SESSION: Duration = Duration::from_micros(100);
const MIN_REORDER: Duration = Duration::from_micros(50);

#[derive(Debug)]
pub(super) struct Delays {
    /// Replaces the learned waits, in experiments.
    fixed: Option<Duration>,
    /// The least round trip ever seen to anyone.
    least: Duration,
    /// What queues add to a round trip.
    queueing: Rtt,
    /// What queues and senders add together.
    waiting: Rtt,
    reorder: Duration,
    /// When data last arrived at each level.
    arrived_at: [Time; Priority::COUNT],
}

impl Delays {
    pub fn new(fixed: Option<Duration>) -> Self {
        Self {
            fixed,
            least: Duration::MAX,
            queueing: Rtt::new(Duration::ZERO),
            waiting: Rtt::new(Duration::ZERO),
            reorder: MIN_REORDER,
            arrived_at: [Time(0); Priority::COUNT],
        }
    }

    /// The base round trip of a path whose first grant took `rtt`, and whose session has seen `session_rtt`.
    /// A queue must not be taken for distance, or the budget would let it grow. So what queues usually add is taken
    /// off, and the result is kept near the session's round trip, which no queue of this message's can be in.
    pub fn first_base(&self, rtt: Duration, session_rtt: Duration) -> Duration {
        let unqueued = rtt.saturating_sub(self.queueing.smoothed()).max(self.least);
        unqueued.min(rtt).min(session_rtt + SLOWER_THAN_SESSION)
    }

    /// Takes an answer to a grant, on a path of `base` round trip. It took `total` in all, and `rtt` without the time
    /// that it waited in the two hosts.
    pub fn on_answer(&mut self, total: Duration, rtt: Duration, base: Duration) {
        self.least = self.least.min(rtt);
        self.queueing.sample(rtt - base);
        self.waiting.sample(total.saturating_sub(base));
    }

    /// A grant would have waited at least as long as a nudge did. A receiver that is answered only by nudges, and went
    /// on expecting them sooner, would ask twice for each and so lengthen the queue that makes them late.
    pub fn on_nudge_answer(&mut self, total: Duration, base: Duration) {
        let waited = total.saturating_sub(base).min(MAX_SILENCE);
        if waited > self.waiting.smoothed() {
            self.waiting.sample(waited);
        }
    }

    pub fn on_data(&mut self, now: Time, priority: Priority) {
        self.arrived_at[priority.level()] = now;
    }

    /// Chunks were given up for being overtaken. The wait shrinks, until some turn up after all.
    pub fn on_loss(&mut self) {
        self.reorder = (self.reorder - self.reorder / 16).max(MIN_REORDER);
    }

    /// A chunk that was overtaken has turned up after all.
    pub fn on_reordering(&mut self) {
        self.reorder = (self.reorder + self.reorder / 4).min(MAX_SILENCE / 4);
    }

    /// What queues usually add to a round trip.
    pub fn queueing(&self) -> Duration {
        self.queueing.smoothed()
    }

    /// How long to wait for a chunk that a later one has overtaken.
    pub fn reorder(&self) -> Duration {
        self.fixed.unwrap_or(self.reorder)
    }

    /// How long to wait for a sender at `base` round trip. The wait doubles for each of its `strikes`.
    pub fn silence(&self, base: Option<Duration>, strikes: u32) -> Duration {
        let base = base.unwrap_or(FIRST_RTT);
        let first = self.fixed.unwrap_or(self.waiting.upper().max(MIN_SILENCE).max(base / 2));
        base + (first * (1 << strikes.min(6))).min(MAX_SILENCE.max(self.waiting.smoothed() * 2))
    }

    /// When data last arrived at `priority` or below.
    pub fn served_at(&self, priority: Priority) -> Time {
        self.arrived_at[..=priority.level()].iter().copied().max().unwrap_or_default()
    }

    /// Whether granted data has arrived at a higher level than `priority` since then.
    pub fn was_passed(&self, priority: Priority, since: Time) -> bool {
        let scheduled = &self.arrived_at[..=Priority::TOP_SCHEDULED.level()];
        scheduled.iter().skip(priority.level() + 1).any(|&at| at > since)
    }

    /// Whether higher levels have kept the port busy for the past `wait`, so that silence at this one means nothing.
    pub fn is_starved(&self, now: Time, priority: Priority, wait: Duration) -> bool {
        let above = self.arrived_at[priority.level()..].iter().skip(1).any(|&at| now < at + wait / 8);
        above && now >= self.served_at(priority) + wait / 2
    }
}

#[cfg(test)]
#[path = "delays_tests.rs"]
mod tests;
