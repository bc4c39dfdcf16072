//! Virtual time, and what is to happen next. Things due at one instant happen in the order they were added.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use lanebreak_workload::US;

use crate::host::LaneId;
use crate::network::{HeldPacket, PortId};

/// Nearly every event is due sooner than this. Keeping the rest apart keeps their heap small and in cache.
const NEAR_NS: u64 = 20 * US;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Event {
    /// The next row of the trace starts.
    Row,
    /// The fault with this index begins.
    FaultBegins(u32),
    FaultEnds(u32),
    /// A packet that left this port reaches the other end of its cable.
    Arrival(PortId),
    /// A packet that was held back goes on its way.
    Release(HeldPacket),
    /// A lane may have work.
    Wake(LaneId),
}

type Heap = BinaryHeap<Reverse<(u64, u64, Event)>>;

#[derive(Default)]
pub(crate) struct Agenda {
    now_ns: u64,
    added: u64,
    near: Heap,
    far: Heap,
}

impl Agenda {
    pub fn now_ns(&self) -> u64 {
        self.now_ns
    }

    /// How many events there have ever been.
    pub fn events(&self) -> u64 {
        self.added
    }

    pub fn add(&mut self, at_ns: u64, event: Event) {
        let heap = if at_ns - self.now_ns < NEAR_NS { &mut self.near } else { &mut self.far };
        heap.push(Reverse((at_ns, self.added, event)));
        self.added += 1;
    }

    /// Moves time on to the next event, unless there is none by `limit_ns`.
    pub fn next(&mut self, limit_ns: u64) -> Option<Event> {
        // Reversed, the earlier is the greater, and an empty heap is the least.
        let heap = if self.near.peek() > self.far.peek() { &mut self.near } else { &mut self.far };
        heap.peek().filter(|first| first.0.0 <= limit_ns)?;
        let Reverse((at_ns, _, event)) = heap.pop()?;
        self.now_ns = at_ns;
        Some(event)
    }
}
