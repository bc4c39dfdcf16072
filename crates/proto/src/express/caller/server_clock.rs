//! What a caller knows of one server's clock, so that it can state deadlines on it (rule D4).
//!
//! A reading is taken before it leaves the server, so the server's clock shows at least that when it arrives. While both
//! clocks keep one rate, a deadline that is worked out from it is thus never late. It is early by the time that the
//! reading took to come, which an answer would need too. So the reading that came soonest is the best.

use std::time::Duration;

use crate::rtt::drift_over;
use crate::units::Time;
use crate::wire::frame::Reading;

/// A reading older than this makes way for any new one, since the server's clock may have stood still meanwhile.
const KEPT_FOR: Duration = Duration::from_secs(1);
/// Beyond this age of a reading, the server's clock is taken to lose `1 / DRIFT_PARTS`, which is twice what NTP's slewing
/// can do.
const EXACT_FOR: Duration = Duration::from_secs(3);
const DRIFT_PARTS: u32 = 1_000;

/// The best recent reading, and when it reached our host.
pub(super) struct ServerClock {
    reading: Reading,
    arrived_at: Time,
}

impl ServerClock {
    /// A guess, which any reading replaces.
    pub const UNKNOWN: Self = Self { reading: Reading::ZERO, arrived_at: Time::NEVER };

    /// The kernel tells `arrived_at` by the wall clock, which can be stepped. So a wait in the socket is believed only as far as
    /// the earlier reading bears it out.
    pub fn on_reading(&mut self, (now, arrived_at): (Time, Time), reading: Reading) {
        if self.arrived_at == Time::NEVER {
            *self = Self { reading, arrived_at: now };
            return;
        }
        let arrived_at = now - self.at(now).since(reading).min(now - arrived_at);
        let age = arrived_at - self.arrived_at;
        if age >= KEPT_FOR || self.at(arrived_at).since(reading) <= drift_over(age) {
            *self = Self { reading, arrived_at };
        }
    }

    /// The least that the server's clock shows at this time of ours.
    pub fn at(&self, time: Time) -> Reading {
        let drift = (time - self.arrived_at).saturating_sub(EXACT_FOR) / DRIFT_PARTS;
        self.reading.carried(self.arrived_at, time - drift)
    }
}

#[cfg(test)]
#[path = "server_clock_tests.rs"]
mod tests;
