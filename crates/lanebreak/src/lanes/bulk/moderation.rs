//! Policy: when a bulk thread wakes by the clock, and not for each packet.
//!
//! Whoever delivers a packet to a sleeping thread pays for waking it, which in a virtual machine costs several times what
//! the packet does. Where nothing joins packets into batches, that cost slows the link itself. So while lone chunks come
//! quickly the thread leaves its socket unwatched and polls it by a timer, as NAPI does when it defers interrupts.

use std::time::Duration;

use lanebreak_proto::Time;

/// About what a full batch takes at 10 Gbit/s, which is as late as a chunk would be if it had been joined to others.
const POLL_EVERY: Duration = Duration::from_micros(50);
/// A period with more lone chunks than polls is followed by one of polling.
const PERIOD: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct Moderation {
    period_ends: Time,
    lone_chunks: u32,
    until: Time,
}

impl Moderation {
    pub fn on_lone_chunk(&mut self, now: Time) {
        if now >= self.period_ends {
            (self.period_ends, self.lone_chunks) = (now + PERIOD, 0);
        }
        self.lone_chunks += 1;
        if self.lone_chunks * POLL_EVERY > PERIOD {
            self.until = now + PERIOD;
        }
    }

    /// When to poll the socket next, unless the thread should wait on it.
    pub fn poll_at(&self, now: Time) -> Option<Time> {
        (now < self.until).then(|| now + POLL_EVERY)
    }
}

#[cfg(test)]
#[path = "moderation_tests.rs"]
mod tests;
