//! The answers to a calling partition's shared sends, for which a [send thread](super::send_threads) polls.
//!
//! The waiter's own thread is often busy with another step by then, or waits for its core. The count of answers is only a hint
//! of when to stop: each batch that arrives passes for the answer to one send (`journal/decisions/send-threads-read-the-answers.md`).

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use lanebreak_proto::Time;

use super::Partition;
use super::polls::{Pollers, Polls};

/// An answer that takes longer is not worth polling for.
const FORGET_AFTER: Duration = Duration::from_micros(1_500);
/// A partition counts as one of wide steps for so long after it has shared sends.
#[cfg(any(test, feature = "tokio"))]
const WIDE_FOR: Duration = Duration::from_millis(20);
/// With fewer, a thread that polls takes the core that the answers' tasks need.
const LEAST_CORES: usize = 4;
const CORES_OF_ONE_SEAT: usize = 2;

#[derive(Default)]
pub(super) struct Awaited {
    batches: AtomicUsize,
    sent_at: AtomicU64,
    /// One polls at a time, and only while that pays. Two made the slowest steps slower.
    pollers: Pollers,
}

impl Awaited {
    pub fn on_sends(&self, now: Time, sends: usize) {
        if now > Time(self.sent_at.swap(now.0, Relaxed)) + FORGET_AFTER {
            self.batches.store(0, Relaxed);
        }
        self.batches.fetch_add(sends, Relaxed);
    }

    pub fn on_read(&self, batches: usize) {
        let fewer = |left: usize| (left > 0 && batches > 0).then(|| left.saturating_sub(batches));
        let _ = self.batches.fetch_update(Relaxed, Relaxed, fewer);
    }

    /// Whether it has lately had a step that was wide enough to share its sends.
    #[cfg(any(test, feature = "tokio"))]
    pub fn has_wide_steps(&self, now: Time) -> bool {
        let sent_at = self.sent_at.load(Relaxed);
        sent_at > 0 && now < Time(sent_at) + WIDE_FOR
    }

    fn left(&self) -> usize {
        self.batches.load(Relaxed)
    }
}

/// Whether the endpoint has a core to spare for polling this partition. A hot host keeps its own threads reading, and polling doubled
/// its P99.
pub(super) fn may_poll(partition: &Partition) -> bool {
    let lanes = partition.lanes();
    !partition.serves() && lanes.settings.cores >= LEAST_CORES && !lanes.express.is_hot()
}

/// Reads the partition's socket for as long as answers are awaited and keep coming.
pub(super) fn poll(partition: &Partition) {
    let (lanes, shared, mut polls) = (partition.lanes(), partition.shared(), Polls::NotBegun);
    let awaited = &shared.awaited;
    while may_poll(partition)
        && awaited.left() > 0
        && shared.has_open_calls()
        && awaited.pollers.go_on(&mut polls, lanes.clock.now(), CORES_OF_ONE_SEAT)
    {
        let before = awaited.left();
        if !partition.read().is_finished {
            partition.call_for_help();
        }
        partition.try_yield();
        if awaited.left() != before {
            awaited.pollers.end(&mut std::mem::take(&mut polls));
        }
    }
    awaited.pollers.end(&mut polls);
}

#[cfg(test)]
#[path = "awaited_tests.rs"]
mod tests;
