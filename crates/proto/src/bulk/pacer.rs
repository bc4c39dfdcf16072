//! Spaces out what is put on a link, by tracking when the link will have sent it all.

use std::time::Duration;

use crate::units::{Rate, Time};

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Pacer {
    idle_at: Time,
}

impl Pacer {
    /// When no more than `queue` of the link's time will be left waiting.
    pub fn ready_at(self, queue: Duration) -> Time {
        self.idle_at - queue
    }

    /// Counts `bytes` as put on the link, behind what is already waiting.
    pub fn charge(&mut self, now: Time, bytes: usize, rate: Rate) {
        self.idle_at = self.idle_at.max(now) + rate.time_for(bytes);
    }

    /// Forgets whatever would keep the link busy beyond `limit`.
    pub fn forgive_beyond(&mut self, limit: Time) {
        self.idle_at = self.idle_at.min(limit);
    }
}
