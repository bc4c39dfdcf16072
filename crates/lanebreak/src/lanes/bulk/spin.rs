//! Policy: when a bulk thread polls its sockets in place of sleeping.
//!
//! A lone brief message would wait for a thread to wake at each end, and again between its batches. So its threads are woken
//! when it is announced, and *spin*: they poll until its packets have come, or for [`POLL_FOR`] without one.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use lanebreak_proto::Time;
use lanebreak_proto::driver::POLL_FOR;

/// Until when one of a lane's threads polls. No other does meanwhile, so polling costs an endpoint one core at most.
#[derive(Default)]
pub(super) struct Seat(AtomicU64);

/// Until when one thread polls, if it has the [`Seat`].
#[derive(Default)]
pub(super) struct Spin {
    until: Time,
    has_had_packets: bool,
}

impl Spin {
    pub fn begin(&mut self, now: Time, seat: &Seat) {
        let until = now + POLL_FOR;
        let take = |taken_until| (taken_until <= now.0 || taken_until == self.until.0).then_some(until.0);
        if seat.0.fetch_update(Relaxed, Relaxed, take).is_ok() {
            *self = Self { until, has_had_packets: false };
        }
    }

    pub fn on_packets(&mut self, now: Time, seat: &Seat) {
        if now < self.until {
            self.begin(now, seat);
            self.has_had_packets = true;
        }
    }

    /// Whether to poll once more. After its first packets a spin lasts only while a lone message `is_arriving`.
    pub fn goes_on(&mut self, now: Time, seat: &Seat, is_arriving: bool) -> bool {
        if self.has_had_packets && !is_arriving {
            _ = seat.0.compare_exchange(std::mem::take(self).until.0, 0, Relaxed, Relaxed);
        }
        now < self.until
    }
}

#[cfg(test)]
#[path = "spin_tests.rs"]
mod tests;
