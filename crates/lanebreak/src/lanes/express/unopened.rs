//! Packets that have been read but not yet *opened* (decrypted), because their reader lacked the lock or had used up its pass.
//!
//! One read can bring 1,400 packets, and thousands more gather while the lock's holder has no core. What must stay true: a pass
//! opens at most [`PACKETS_PER_PASS`], in the order of their arrival.

use crossbeam_queue::SegQueue;

use super::port::Arrival;

/// A count and not a time, since a pass that loses its core has done no more work for that.
pub(super) const PACKETS_PER_PASS: usize = 128;
/// Packets are dropped while so many wait, as they would be by a full socket.
const MAX_PACKETS: usize = 8_192;

#[derive(Default)]
pub(super) struct Unopened(SegQueue<(Arrival, Box<[u8]>)>);

impl Unopened {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether a reader should work these off, and leave the rest in the socket.
    pub fn fill_a_pass(&self) -> bool {
        self.0.len() >= PACKETS_PER_PASS
    }

    pub fn push(&self, arrival: Arrival, packet: &[u8]) {
        if self.0.len() < MAX_PACKETS {
            self.0.push((arrival, packet.into()));
        }
    }

    pub fn clear(&self) {
        while self.0.pop().is_some() {}
    }

    /// Takes those of one pass.
    pub fn take(&self) -> impl Iterator<Item = (Arrival, Box<[u8]>)> {
        std::iter::from_fn(|| self.0.pop()).take(self.0.len().min(PACKETS_PER_PASS))
    }
}
