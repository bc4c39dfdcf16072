//! How many more calls a partition takes while its host is short of processor time (rule R9), for threads that lack its lock.
//!
//! The protocol would refuse the others too, but only after they had queued for a pass, and had pushed the calls that go on out of
//! the processor's cache.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use lanebreak_proto::{Counters, Time};

#[derive(Default)]
pub(super) struct Room {
    /// As of the last pass, less the calls that have been made since.
    left: AtomicUsize,
    /// From then on there is no limit.
    until: AtomicU64,
    refused_steps: AtomicU64,
    /// How many of them a pass has seen.
    seen_steps: AtomicU64,
    /// The application's own, and inner ones.
    refused_calls: [AtomicU64; 2],
}

impl Room {
    /// Takes [`Express::room_for_calls`](lanebreak_proto::Express::room_for_calls).
    pub fn set(&self, room: Option<(usize, Time)>) {
        let (left, until) = room.unwrap_or((usize::MAX, Time(0)));
        self.left.store(left, Relaxed);
        self.until.store(until.0, Relaxed);
    }

    pub fn is_limited(&self, now: Time) -> bool {
        now < Time(self.until.load(Relaxed))
    }

    /// Takes room for a step of so many `calls`, if any is left. Otherwise it counts the step as refused.
    pub fn take(&self, calls: usize, are_inner: bool) -> bool {
        let take = |left: usize| (left > 0).then(|| left.saturating_sub(calls));
        let has_room = calls == 0 || self.left.fetch_update(Relaxed, Relaxed, take).is_ok();
        if !has_room {
            self.refused_steps.fetch_add(1, Relaxed);
            self.refused_calls[usize::from(are_inner)].fetch_add(calls as u64, Relaxed);
        }
        has_room
    }

    /// Whether a step has been refused since a pass last asked.
    pub fn has_refused(&self) -> bool {
        let refused = self.refused_steps.load(Relaxed);
        let has_refused = refused != self.seen_steps.load(Relaxed);
        self.seen_steps.store(refused, Relaxed);
        has_refused
    }

    /// Adds the refusals that the protocol has not seen to its `counters`.
    pub fn count_in(&self, counters: &mut Counters) {
        counters.steps_shed += self.refused_steps.load(Relaxed);
        counters.calls_not_executed += self.refused_calls[0].load(Relaxed);
        counters.inner_calls_not_executed += self.refused_calls[1].load(Relaxed);
    }
}
