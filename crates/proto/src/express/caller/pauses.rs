//! Tells a pause of our own thread from a queue in its socket (rule R6).
//!
//! Both make an answer wait there. But a thread that has more to read than it can keep up with goes on reading, and only
//! then would fewer calls help.

use std::time::Duration;

use crate::units::Time;
use crate::wire::frame::Echo;

#[derive(Default)]
pub(super) struct Pauses {
    read_at: Time,
    /// When the latest pause ended.
    resumed_at: Time,
}

impl Pauses {
    /// Takes any packet that is read. It was a pause if this one waited long, and no other was read meanwhile.
    pub fn on_packet(&mut self, now: Time, arrived_at: Time) {
        if now >= self.read_at.max(arrived_at) + Echo::MAX_WAITED {
            self.resumed_at = now;
        }
        self.read_at = now;
    }

    /// How long a packet waited for a pause to end.
    pub fn held(&self, arrived_at: Time) -> Duration {
        self.resumed_at.max(arrived_at) - arrived_at
    }
}

#[cfg(test)]
#[path = "pauses_tests.rs"]
mod tests;
