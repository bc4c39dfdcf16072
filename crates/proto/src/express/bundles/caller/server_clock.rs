//! What a caller knows of one server's clock, so that it can state deadlines on it (rule D4).
//!
//! A reading is taken before it leaves the server, so the server's clock shows at least that when it is read here. A deadline that is
//! worked out from it is thus never late, and is early by the time that the reading took to come.

use std::time::Duration;

use crate::rtt::drift_over;
use crate::units::Time;

/// A reading older than this makes way for any new one, since the server's clock may have stood still meanwhile.
const KEPT_FOR: Duration = Duration::from_secs(1);
/// The server's clock is taken to lose one part in so many, which is twice what NTP's slewing can do.
const DRIFT_PARTS: u32 = 1_000;

/// The recent reading that came soonest, and when we read it.
#[derive(Clone, Copy)]
pub struct ServerClock {
    pub reading: Time,
    pub read_at: Time,
}

impl ServerClock {
    #[inline]
    pub fn on_reading(&mut self, now: Time, reading: Time) {
        let age = now - self.read_at;
        if age >= KEPT_FOR || self.at(now) - reading <= drift_over(age) {
            *self = Self { reading, read_at: now };
        }
    }

    /// The least that the server's clock shows at this time of ours, which is not before the reading.
    #[inline]
    pub fn at(&self, time: Time) -> Time {
        let since = time.0.saturating_sub(self.read_at.0);
        Time(self.reading.0.saturating_add(since - since / u64::from(DRIFT_PARTS)))
    }
}
