//! When calls are made, and how long they are.

use std::ops::Range;
use std::time::{Duration, Instant};

use crate::{CALL_BYTES, cores};

pub const MAX_CALL_BYTES: usize = 2_000;

/// A length of 100 B to 2 KB, evenly spread in the logarithm.
pub fn draw_length() -> usize {
    (CALL_BYTES as f64 * (MAX_CALL_BYTES as f64 / CALL_BYTES as f64).powf(fastrand::f64())) as usize
}

/// The instants of a Poisson process that lasts for a span.
pub struct Arrivals {
    per_second: f64,
    next: Instant,
    end: Instant,
}

impl Arrivals {
    pub fn new(per_second: f64, span: Duration) -> Self {
        let now = Instant::now();
        Self::during(per_second, now..now + span)
    }

    pub fn during(per_second: f64, span: Range<Instant>) -> Self {
        Self { per_second, next: span.start, end: span.end }
    }

    pub fn is_over(&self) -> bool {
        self.next >= self.end
    }

    /// The next instant, if it has come.
    pub fn take_due(&mut self) -> Option<Instant> {
        if self.next <= Instant::now() { self.next() } else { None }
    }

    /// Polls until the next instant.
    pub fn wait(&mut self) -> Option<Instant> {
        while Instant::now() < self.next.min(self.end) {
            cores::pause();
        }
        self.take_due()
    }
}

impl Iterator for Arrivals {
    type Item = Instant;

    fn next(&mut self) -> Option<Instant> {
        let due = Some(self.next).filter(|_| !self.is_over())?;
        self.next += Duration::from_secs_f64(-(1.0 - fastrand::f64()).ln() / self.per_second);
        Some(due)
    }
}
