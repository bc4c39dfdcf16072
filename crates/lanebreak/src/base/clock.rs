//! The protocol's time: the monotonic clock, which nobody can step.

use std::time::{Duration, Instant};

use lanebreak_proto::Time;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    zero: Instant,
}

impl Clock {
    pub fn start() -> Self {
        Self { zero: Instant::now() }
    }

    pub fn now(self) -> Time {
        Time(0) + self.zero.elapsed()
    }

    /// Zero for an instant before the clock's start.
    pub fn time(self, instant: Instant) -> Time {
        Time(0) + (instant - self.zero)
    }

    pub fn instant(self, time: Time) -> Instant {
        self.zero + Duration::from_nanos(time.0)
    }
}
