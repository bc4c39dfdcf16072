//! Packets that have been read by somebody who had no lock, or no time, to open them.
//!
//! One read can bring 1,400 packets, and thousands more gather while the lock's holder has no core. What must stay true:
//! no turn opens them all. Any turn opens a [few](FEW_PACKETS), and a reader's goes on for [`TURN_TIME`]. The reader
//! comes back for what is left, and the endpoint's own thread is called too.

use std::time::Duration;

use crossbeam_queue::SegQueue;
use lanebreak_proto::driver::LOOK_EVERY;

use super::state::Arrival;

/// After this long a thread opens no more packets, and begins no further turn. It is a time and not a count, since the
/// thread may have only a tenth of a core.
pub(super) const TURN_TIME: Duration = LOOK_EVERY;
/// A turn opens so many however late it is, so even a thread that keeps losing its core gets on.
const FEW_PACKETS: usize = 16;
/// While so many wait, a reader works them off and leaves the rest in the socket.
const MANY_PACKETS: usize = 64;
/// Packets are dropped while so many wait, as they would be by a full socket.
const MAX_PACKETS: usize = 8_192;

#[derive(Default)]
pub(super) struct Unopened(SegQueue<(Arrival, Box<[u8]>)>);

impl Unopened {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn are_many(&self) -> bool {
        self.0.len() >= MANY_PACKETS
    }

    pub fn push(&self, arrival: Arrival, packet: &[u8]) {
        if self.0.len() < MAX_PACKETS {
            self.0.push((arrival, packet.into()));
        }
    }

    pub fn clear(&self) {
        while self.0.pop().is_some() {}
    }

    /// Takes a few, and then more for as long as the turn `has_time`.
    pub fn take(&self, has_time: impl Fn() -> bool) -> impl Iterator<Item = (Arrival, Box<[u8]>)> {
        (0..).map_while(move |nth| may_open(nth, &has_time).then(|| self.0.pop())?)
    }

    /// Whether the `nth` packet of a read must be kept here, since others are before it or the turn has no time left.
    pub fn must_keep(&self, nth: usize, has_time: impl Fn() -> bool) -> bool {
        !self.is_empty() || !may_open(nth, has_time)
    }
}

fn may_open(nth: usize, has_time: impl Fn() -> bool) -> bool {
    nth < FEW_PACKETS || has_time()
}

#[cfg(test)]
#[path = "unopened_tests.rs"]
mod tests;
