//! Virtual time, and what is to happen next. Things due at one instant happen in the order they were added.
//!
//! Nearly every event is due within microseconds. Those go on a wheel with a slot for each nanosecond, where adding
//! and taking cost the same however many hosts there are. The rest wait in a heap.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::host::ThreadId;
use crate::network::{HeldPacket, PortId, StreamId};

const WHEEL_NS: usize = 4096;
const WORD_BITS: usize = u64::BITS as usize;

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
    /// A thread may have work.
    Wake(ThreadId),
    /// A neighbour's stream may have a packet to send.
    Stream(StreamId),
}

#[derive(Default)]
pub(crate) struct Agenda {
    now_ns: u64,
    added: u64,
    near: Wheel,
    far: BinaryHeap<Reverse<(u64, u64, Event)>>,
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
        assert!(at_ns >= self.now_ns, "{event:?} is in the past");
        if at_ns - self.now_ns < WHEEL_NS as u64 {
            self.near.add(at_ns, event);
        } else {
            self.far.push(Reverse((at_ns, self.added, event)));
        }
        self.added += 1;
    }

    /// When the next event is due.
    pub fn next_ns(&self) -> Option<u64> {
        self.near.first_from(self.now_ns).into_iter().chain(self.far_ns()).min()
    }

    fn far_ns(&self) -> Option<u64> {
        self.far.peek().map(|first| first.0.0)
    }

    /// Moves time on to the next event, unless there is none by `limit_ns`.
    pub fn next(&mut self, limit_ns: u64) -> Option<Event> {
        self.now_ns = self.next_ns().filter(|&at_ns| at_ns <= limit_ns)?;
        // Of two events due together, the one that was once far off was added first.
        if self.far_ns() == Some(self.now_ns) {
            self.far.pop().map(|first| first.0.2)
        } else {
            Some(self.near.take(self.now_ns))
        }
    }
}

/// A queue for each of the next [`WHEEL_NS`] nanoseconds, as linked lists in one vector.
struct Wheel {
    /// The first and last entry of each slot that is occupied.
    slots: Vec<(u32, u32)>,
    /// A bit for each slot, and a bit for each word of those.
    occupied: [u64; WHEEL_NS / WORD_BITS],
    occupied_words: u64,
    /// Each event, with the entry that follows it.
    entries: Vec<(Event, u32)>,
    free: Vec<u32>,
}

impl Default for Wheel {
    fn default() -> Self {
        Self {
            slots: vec![(0, 0); WHEEL_NS],
            occupied: [0; _],
            occupied_words: 0,
            entries: Vec::new(),
            free: Vec::new(),
        }
    }
}

impl Wheel {
    fn add(&mut self, at_ns: u64, event: Event) {
        let entry = self.free.pop().unwrap_or_else(|| {
            self.entries.push((event, 0));
            self.entries.len() as u32 - 1
        });
        self.entries[entry as usize].0 = event;
        let (slot, word, bit) = place(at_ns);
        let (first, last) = &mut self.slots[slot];
        if self.occupied[word] & 1 << bit == 0 {
            *first = entry;
        } else {
            self.entries[*last as usize].1 = entry;
        }
        *last = entry;
        self.occupied[word] |= 1 << bit;
        self.occupied_words |= 1 << word;
    }

    /// The first event due at `at_ns`, of which there must be one.
    fn take(&mut self, at_ns: u64) -> Event {
        let (slot, word, bit) = place(at_ns);
        let (first, last) = self.slots[slot];
        let (event, next) = self.entries[first as usize];
        self.free.push(first);
        self.slots[slot].0 = next;
        self.occupied[word] &= !(u64::from(first == last) << bit);
        self.occupied_words &= !(u64::from(self.occupied[word] == 0) << word);
        event
    }

    /// When the first event is due. None is due before `now_ns`.
    fn first_from(&self, now_ns: u64) -> Option<u64> {
        let (slot, word, bit) = place(now_ns);
        if let ahead @ 1.. = self.occupied[word] >> bit {
            return Some(now_ns + u64::from(ahead.trailing_zeros()));
        }
        // The search goes once round, and ends at the part of this word that lies behind.
        let later_words =
            Some(self.occupied_words.rotate_right(word as u32 + 1)).filter(|&words| words != 0)?;
        let word = (word + 1 + later_words.trailing_zeros() as usize) % WORD_BITS;
        let first = word * WORD_BITS + self.occupied[word].trailing_zeros() as usize;
        Some(now_ns + ((first + WHEEL_NS - slot) % WHEEL_NS) as u64)
    }
}

/// The slot of an instant, and the word and bit that stand for it.
fn place(at_ns: u64) -> (usize, usize, usize) {
    let slot = at_ns as usize % WHEEL_NS;
    (slot, slot / WORD_BITS, slot % WORD_BITS)
}
