//! Memory that a polling lane touches before it starts.
//!
//! The first touch of a page is a fault. In a VM that is busy faulting in a shard's buffer, a hundred of them
//! have held an express thread up for 30 ms, just as an incast began. A lane that never sleeps has been set
//! up that way for its tail latency, so it takes those faults in advance. A lane that sleeps saves the memory
//! instead.

use std::hint::black_box;

use lanebreak_udp::Inbox;

use crate::Polling;

/// Small enough that the allocator takes it from this thread's heap, and does not map it.
const BLOCK_BYTES: usize = 16 << 10;

/// Keeps the heap from shrinking again, for as long as it is held.
pub(super) struct Warmth {
    _top_block: Option<Vec<u8>>,
}

/// Touches `inbox`, and as much of this thread's heap as a burst of sessions and messages is likely to need.
pub(super) fn warm(polling: Polling, inbox: &mut Inbox) -> Warmth {
    let heap_bytes = match polling {
        Polling::Forever => 4 << 20,
        Polling::Yielding => 256 << 10,
        Polling::Briefly => 0,
    };
    if polling == Polling::Forever {
        inbox.touch();
    }
    let mut blocks: Vec<_> = (0..heap_bytes / BLOCK_BYTES).map(|_| black_box(vec![1; BLOCK_BYTES])).collect();
    Warmth { _top_block: blocks.pop() }
}
