//! The one clock of a run: `CLOCK_MONOTONIC`, which every process on the machine reads alike.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// Nanoseconds on the machine's monotonic clock.
pub fn monotonic_ns() -> u64 {
    read_ns(ClockId::Monotonic)
}

/// The processor time that all of this process's threads have used.
pub fn processor_ns() -> u64 {
    read_ns(ClockId::ProcessCPUTime)
}

fn read_ns(clock: ClockId) -> u64 {
    let time = clock_gettime(clock);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

/// Counts nanoseconds from the trace's zero.
#[derive(Clone, Copy, Debug)]
pub struct TraceClock {
    /// The trace's zero, on the monotonic clock. It wraps, if the machine was booted after it.
    pub zero_ns: u64,
}

impl TraceClock {
    /// The time in the trace; 0 until it begins.
    pub fn now_ns(self) -> u64 {
        self.signed_now_ns().max(0) as u64
    }

    /// How long it is until `at_ns` in the trace; zero once that has passed.
    pub fn until(self, at_ns: u64) -> Duration {
        Duration::from_nanos(at_ns.saturating_add_signed(-self.signed_now_ns()))
    }

    fn signed_now_ns(self) -> i64 {
        monotonic_ns().wrapping_sub(self.zero_ns) as i64
    }
}
