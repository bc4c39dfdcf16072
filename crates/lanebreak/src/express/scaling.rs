//! Policy: how many partitions make calls, and how many threads of its own the endpoint has. Both begin at one.
//!
//! One partition is the cheapest and learns the fastest, since all sessions and all replies are in one place. So
//! more are used only where one would be a queue.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use lanebreak_proto::Time;

use super::ExpressLane;

/// Load is averaged over this long.
const WINDOW: Duration = Duration::from_millis(10);
/// The part of the time for which a calling partition's lock should be held at most. Its one reader spends about as
/// much again in the kernel.
const MAX_LOCK_LOAD: f64 = 0.25;
/// The part of the time for which one of the endpoint's threads should work at most.
const MAX_THREAD_LOAD: f64 = 0.7;
/// So many windows in a row. Losing its core once fills one or two, and a thread that has been added stays.
const FULL_WINDOWS: u8 = 3;
/// A calling partition stays in use for this long after it was last needed, which keeps its sessions warm.
const KEEP_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct CallerLoad {
    since: Time,
    busy_ns: u64,
    needed_at: Time,
}

impl CallerLoad {
    pub fn balance(&mut self, now: Time, lane: &ExpressLane) {
        if now < self.since + WINDOW {
            return;
        }
        let busy_ns =
            lane.partitions[..lane.each].iter().map(|partition| partition.busy_ns.load(Relaxed)).sum();
        let load = (busy_ns - self.busy_ns) as f64 / (now - self.since).as_nanos() as f64;
        (self.since, self.busy_ns) = (now, busy_ns);
        let needed = ((load / MAX_LOCK_LOAD).ceil() as usize).clamp(1, lane.each);
        if needed >= lane.callers_in_use.load(Relaxed) || now >= self.needed_at + KEEP_FOR {
            self.needed_at = now;
            lane.callers_in_use.store(needed, Relaxed);
        }
    }
}

#[derive(Default)]
pub(super) struct ThreadLoad {
    since: Time,
    busy: Duration,
    full_windows: u8,
}

impl ThreadLoad {
    /// Counts a spell of work. Returns whether the thread has had too much of it for long enough.
    pub fn is_too_much(&mut self, began: Time, ended: Time) -> bool {
        self.busy += ended - began;
        if ended < self.since + WINDOW {
            return false;
        }
        let window = ended - std::mem::replace(&mut self.since, ended);
        let was_full = std::mem::take(&mut self.busy) > window.mul_f64(MAX_THREAD_LOAD);
        self.full_windows = if was_full { self.full_windows % FULL_WINDOWS + 1 } else { 0 };
        self.full_windows == FULL_WINDOWS
    }
}

#[cfg(test)]
#[path = "scaling_tests.rs"]
mod tests;
