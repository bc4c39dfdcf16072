//! One port of either kind, with the record of its depth.

use lanebreak_switch::model::{PRIORITIES, Port, PortConfig};

use super::datagram::{Datagram, Packet};
use super::depths::Depths;
use super::shaper::Shaper;

pub(super) struct Line {
    queue: Queue,
    pub depths: Depths,
    /// The one event on the agenda that counts.
    pub planned_ns: Option<u64>,
}

enum Queue {
    Wire(Port<Datagram>),
    Kernel(Shaper),
}

impl Line {
    pub fn new(config: PortConfig, is_kernel: bool, depths: Depths) -> Self {
        let queue =
            if is_kernel { Queue::Kernel(Shaper::new(config)) } else { Queue::Wire(Port::new(config)) };
        Self { queue, depths, planned_ns: None }
    }

    /// Returns whether the packet fits.
    pub fn enqueue(&mut self, now_ns: u64, packet: Packet) -> bool {
        match &mut self.queue {
            Queue::Wire(port) => port.enqueue(now_ns, packet).is_ok(),
            Queue::Kernel(shaper) => shaper.enqueue(packet),
        }
    }

    pub fn dequeue(&mut self, now_ns: u64) -> Option<Packet> {
        match &mut self.queue {
            Queue::Wire(port) => port.dequeue(now_ns).map(|departure| departure.packet),
            Queue::Kernel(shaper) => shaper.dequeue(now_ns),
        }
    }

    pub fn next_departure(&self) -> Option<u64> {
        match &self.queue {
            Queue::Wire(port) => port.next_departure(),
            Queue::Kernel(shaper) => shaper.next_departure(),
        }
    }

    pub fn depth_by_priority(&self) -> [u64; PRIORITIES] {
        match &self.queue {
            Queue::Wire(port) => port.depth_by_priority(),
            Queue::Kernel(shaper) => shaper.bytes,
        }
    }

    pub fn peak_bytes(&self) -> u64 {
        match &self.queue {
            Queue::Wire(port) => port.peak_bytes(),
            Queue::Kernel(shaper) => shaper.peak_bytes,
        }
    }
}
