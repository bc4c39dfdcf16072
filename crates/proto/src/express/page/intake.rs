//! Whether an endpoint takes pages, or leaves its link to the bulk lane's scheduler (rule E5). All of its shards share this.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use super::{BACKLOG_AFTER, MAX_PAGE_BYTES};
use crate::express::channel::Channel;
use crate::units::Time;

/// A backlog counts as standing for so many times the wait that has shown it. Work that comes in rounds has the same one in its next round.
const BACKLOG_TIMES: u32 = 3;
/// A port that even paced grants have overflowed gets no pages for this long.
const OVERFLOW_LASTS: Duration = Duration::from_secs(3);

/// The bulk lane's mean wait goes back about this far.
const MEAN_OVER: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Intake {
    /// How many messages are arriving that are too long to be pages.
    shards: AtomicUsize,
    /// The mean wait of the bulk lane's messages, and when the latest came. Shards that race lose only a sample.
    mean_wait_ns: AtomicU64,
    sampled_at: AtomicU64,
    backlog_until: AtomicU64,
    rests_until: AtomicU64,
}

/// Stands for a message that is too long to be a page, while that arrives. Only the scheduler can keep pages from starving it.
pub struct Shard(Arc<Intake>);

impl Intake {
    /// Whether pages may be given credit. A host that `is_behind` needs them most when it has a backlog, since they cost it less.
    pub fn is_open(&self, now: Time, is_behind: bool) -> bool {
        self.shards.load(Relaxed) == 0
            && now.0 >= self.rests_until.load(Relaxed)
            && (is_behind || now.0 >= self.backlog_until.load(Relaxed))
    }

    /// Takes a message of this `length` that the bulk lane is to receive.
    pub fn begin(self: &Arc<Self>, length: usize) -> Option<Shard> {
        (length > MAX_PAGE_BYTES).then(|| {
            self.shards.fetch_add(1, Relaxed);
            Shard(self.clone())
        })
    }

    /// Takes a message of this `channel` that the bulk lane `took` so long to bring.
    pub(in crate::express) fn on_message(&self, now: Time, took: Duration, channel: &Channel) {
        let waited = took.saturating_sub(2 * channel.least_round_trip());
        // That lane has a few wait ten times as long as most. As pages they would take turns, and each wait for about the mean.
        if self.mean_wait(now, waited) >= BACKLOG_AFTER {
            self.on_wait(now, waited);
        }
        if channel.flows.get().is_some_and(|flows| flows.has_overflowed()) {
            self.backlog_until.fetch_max((now + OVERFLOW_LASTS).0, Relaxed);
        }
    }

    /// Adds a message that has `waited` so long to the mean, and returns that.
    fn mean_wait(&self, now: Time, waited: Duration) -> Duration {
        let weight = (now - Time(self.sampled_at.swap(now.0, Relaxed))).div_duration_f32(MEAN_OVER).min(1.0);
        let mean = Duration::from_nanos(self.mean_wait_ns.load(Relaxed)).mul_f32(1.0 - weight)
            + waited.mul_f32(weight);
        self.mean_wait_ns.store(mean.as_nanos() as u64, Relaxed);
        mean
    }

    /// Takes a message that has waited so long.
    pub fn on_wait(&self, now: Time, waited: Duration) {
        if waited >= BACKLOG_AFTER {
            let lasts = (BACKLOG_TIMES * waited).min(OVERFLOW_LASTS);
            self.backlog_until.fetch_max((now + lasts).0, Relaxed);
        }
    }

    /// Takes what a [`Window`](super::Window) has said of a rest.
    pub fn rest(&self, until: Option<Time>) {
        until.into_iter().for_each(|until| _ = self.rests_until.fetch_max(until.0, Relaxed));
    }
}

impl Drop for Shard {
    fn drop(&mut self) {
        self.0.shards.fetch_sub(1, Relaxed);
    }
}
