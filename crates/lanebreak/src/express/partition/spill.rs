//! Moves packets from small sockets to memory while their readers are behind.
//!
//! A stock socket holds 425 KB, which a hot host receives in two milliseconds. What it drops costs a timeout, and the retries feed
//! the backlog. So once a reader has met a full batch, the first background thread empties every socket whose reader is late.
//! The packets keep their times of arrival, so callers see the same queue as in a large socket (`journal/decisions/ordinary-pods.md`).

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use lanebreak_proto::Time;
use lanebreak_udp::Inbox;

use super::Partition;

/// How often the background thread looks, and how late a reader may be. Twice this must be less than it takes to fill a socket.
pub(in crate::express) const SPILL_EVERY: Duration = Duration::from_micros(400);
/// It goes on for this long after the last full batch, and for half of it at least.
const SPILL_FOR: Duration = Duration::from_millis(200);

/// Until when an endpoint spills. `None` if its sockets are large enough.
pub(in crate::express) struct Spilling(Option<AtomicU64>);

impl Spilling {
    pub fn new(has_small_sockets: bool) -> Self {
        Self(has_small_sockets.then(AtomicU64::default))
    }

    pub fn is_on(&self, now: Time) -> bool {
        self.0.as_ref().is_some_and(|until| now.0 < until.load(Relaxed))
    }

    /// Returns whether it was off.
    fn renew(&self, now: Time) -> bool {
        let until = self.0.as_ref().filter(|_| !self.is_on(now + SPILL_FOR / 2));
        until.is_some_and(|until| until.swap((now + SPILL_FOR).0, Relaxed) <= now.0)
    }
}

impl Partition {
    /// A read has left packets in the socket.
    pub(super) fn on_full_read(&self, now: Time) {
        let lane = &self.lanes.express;
        if lane.spilling.renew(now) {
            lane.threads.poller(0).inspect(|poller| poller.doorbell.ring());
        }
    }

    /// Empties the socket if its reader is late, as far as there is room.
    pub(in crate::express) fn spill(&self, inbox: &mut Inbox) {
        let (shared, lanes, now) = (self.shared(), &self.lanes, self.lanes.clock.now());
        let mut has_more = now > Time(shared.read_through.load(Relaxed)) + SPILL_EVERY;
        while has_more && shared.unopened.has_room_for_a_read() {
            let mut arrivals = shared.port.read(lanes.clock, inbox, now);
            arrivals.for_each(&lanes.settings, |to, arrival, packet| {
                match to.partition(lanes.express.each) {
                    owner if owner != self.index => lanes.partition(owner).post_packet(arrival, packet),
                    _ => shared.unopened.push(arrival, packet),
                }
            });
            has_more = !arrivals.emptied_socket() && lanes.clock.now() < now + SPILL_EVERY;
            if arrivals.batches() > 0 {
                // The socket no longer shows the reader that there is work.
                shared.timer.set(now, |at| self.arm(at));
            }
        }
    }
}

#[cfg(test)]
#[path = "spill_tests.rs"]
mod tests;
