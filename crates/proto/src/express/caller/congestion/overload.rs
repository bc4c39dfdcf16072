//! Whether a window's queue is overloaded, so that steps are shed long before their deadlines (rule R7).
//!
//! Nothing is shed early until steps have kept running out of time while answers came as usual. From then on the queue is kept short, as
//! CoDel keeps it, so that service is back as soon as the overload is over.

use std::time::Duration;

use crate::units::Time;

/// Steps must keep running out of time for this long. It is CoDel's interval.
const INTERVAL: Duration = Duration::from_millis(100);
/// In an overload, a step may wait for one part in this many of its time: about 120 ms by default.
const PATIENCE_PARTS: u32 = 16;
/// An overload is over when the queue is found empty this long after a step was last shed.
const CALM_AFTER: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Overload {
    /// The longest timeout that has run out in the present overload. That proves nothing about longer ones.
    timeout: Duration,
    began: Time,
    shed_at: Time,
}

impl Overload {
    /// How long the overload allows a step with this `timeout` to wait.
    pub fn patience(&self, timeout: Duration) -> Option<Duration> {
        (timeout <= self.timeout && self.is_proven()).then(|| timeout / PATIENCE_PARTS)
    }

    pub fn is_on(&self) -> bool {
        self.is_proven() && !self.timeout.is_zero()
    }

    pub fn on_shed(&mut self, now: Time, waited: Duration, timeout: Duration) {
        let is_first = timeout > self.timeout || !self.is_proven() && now > self.shed_at + CALM_AFTER;
        if is_first && waited > timeout / 4 {
            (self.timeout, self.began) = (timeout, now);
        }
        self.shed_at = now;
    }

    pub fn on_empty_queue(&mut self, now: Time) {
        if now > self.shed_at + CALM_AFTER {
            self.timeout = Duration::ZERO;
        }
    }

    fn is_proven(&self) -> bool {
        self.shed_at >= self.began + INTERVAL
    }
}
