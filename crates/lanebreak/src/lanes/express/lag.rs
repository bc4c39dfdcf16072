//! How long packets wait in a socket for the application, which tells whether it is behind, and how far apart its reads are.
//!
//! A reader is behind if its runtime is full, or if it waits for its core. It then batches more, and calls for no help.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use lanebreak_proto::Time;
use lanebreak_proto::reading::LEASE;

/// Ten times what waking a thread takes on an idle core.
const BEHIND_ABOVE: Duration = Duration::from_micros(500);
/// A tick of the scheduler. A reader that is later still is short of processor time, whether or not some workers sleep.
const FAR_BEHIND_ABOVE: Duration = Duration::from_millis(4);
/// The mean is over about so many reads.
const READS: u64 = 16;
/// A sample counts for at most this and four times the mean, so one pause changes little, however long.
const MAX_RISE_NS: u64 = 2_000_000;
/// A gap between reads is forgotten over so many times its length.
const GAP_MEMORY: u32 = 32;

#[derive(Default)]
pub(super) struct Lag(AtomicU64);

impl Lag {
    /// Takes the wait of a read's first packet.
    pub fn on_read(&self, waited: Duration) {
        let mean = self.0.load(Relaxed);
        let sample = (waited.as_nanos() as u64).min(4 * mean + MAX_RISE_NS);
        self.0.store(((READS - 1) * mean + sample) / READS, Relaxed);
    }

    pub fn mean(&self) -> Duration {
        Duration::from_nanos(self.0.load(Relaxed))
    }

    pub fn is_far_behind(&self) -> bool {
        self.mean() > FAR_BEHIND_ABOVE
    }

    pub fn is_behind(&self) -> bool {
        self.mean() > BEHIND_ABOVE
    }
}

#[derive(Default)]
pub(super) struct Gaps {
    read_at: AtomicU64,
    longest_ns: AtomicU64,
}

impl Gaps {
    /// Returns the time since the last read. A gap that no lease would cover is not remembered.
    pub fn on_read(&self, now: Time) -> Duration {
        let gap = now - Time(self.read_at.swap(now.0, Relaxed));
        if gap <= LEASE {
            let longest = gap.max(self.longest().saturating_sub(gap / GAP_MEMORY));
            self.longest_ns.store(longest.as_nanos() as u64, Relaxed);
        }
        gap
    }

    #[cfg(test)]
    pub fn read_at(&self) -> Time {
        Time(self.read_at.load(Relaxed))
    }

    pub fn longest(&self) -> Duration {
        Duration::from_nanos(self.longest_ns.load(Relaxed))
    }
}

#[cfg(test)]
#[path = "lag_tests.rs"]
mod tests;
