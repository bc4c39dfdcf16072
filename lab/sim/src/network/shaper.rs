//! A port as Linux makes one, with HTB: in the lab's kernel rack, a pod's veth, or a cloud's virtual switch.
//!
//! It differs from a wire in that a GSO batch stays whole. A batch leaves at once when the port has tokens, and what
//! follows waits out its debt. A batch that does not fit is dropped whole, so a full port still has room for short
//! packets. Each priority has a buffer of its own and does not wait for a lower one's debt. Nothing is marked.

use std::collections::VecDeque;

use lanebreak_switch::model::{PRIORITIES, PortConfig};
use lanebreak_workload::{SECOND, US};

use super::Packet;

/// What a port may send at once after a pause, in time at its rate, as in the kernel rack.
const BURST_NS: u64 = 100 * US;

pub(super) struct Shaper {
    config: PortConfig,
    queues: [VecDeque<Packet>; PRIORITIES],
    pub bytes: [u64; PRIORITIES],
    pub peak_bytes: u64,
    /// By priority: when the debt of that priority and all higher ones will have been paid.
    paid_ns: [u64; PRIORITIES],
}

impl Shaper {
    pub fn new(config: PortConfig) -> Self {
        Self {
            config,
            queues: Default::default(),
            bytes: [0; PRIORITIES],
            peak_bytes: 0,
            paid_ns: [0; PRIORITIES],
        }
    }

    /// Returns whether the batch fits.
    pub fn enqueue(&mut self, packet: Packet) -> bool {
        let queue = if self.config.priorities { packet.priority.index() } else { 0 };
        let bytes = self.bytes[queue] + u64::from(packet.wire_bytes());
        // A buffer that is smaller than a batch would pass no bulk at all.
        let fits = bytes <= self.config.buffer_bytes || self.queues[queue].is_empty();
        if fits {
            self.bytes[queue] = bytes;
            self.queues[queue].push_back(packet);
            self.peak_bytes = self.peak_bytes.max(self.bytes.iter().sum());
        }
        fits
    }

    /// When the next batch may leave, which may be past.
    pub fn next_departure(&self) -> Option<u64> {
        self.first_queue().map(|queue| self.paid_ns[queue])
    }

    pub fn dequeue(&mut self, now_ns: u64) -> Option<Packet> {
        let queue = self.first_queue().filter(|&queue| self.paid_ns[queue] <= now_ns)?;
        let packet = self.queues[queue].pop_front()?;
        self.bytes[queue] -= u64::from(packet.wire_bytes());
        let cost_ns = 8 * u64::from(packet.wire_bytes()) * SECOND / self.config.bits_per_second;
        for paid_ns in &mut self.paid_ns[..=queue] {
            *paid_ns = now_ns.saturating_sub(BURST_NS).max(*paid_ns) + cost_ns;
        }
        Some(packet)
    }

    fn first_queue(&self) -> Option<usize> {
        self.queues.iter().rposition(|queue| !queue.is_empty())
    }
}

#[cfg(test)]
#[path = "shaper_tests.rs"]
mod tests;
