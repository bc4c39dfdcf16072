//! Packets between one port and the next, which come out in order of time.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use super::flights::Ticket;
use crate::model::Departure;

#[derive(Default)]
pub(super) struct Cable(BinaryHeap<EarliestFirst>);

impl Cable {
    /// `departure.at_ns` is when the packet reaches the far end.
    pub(super) fn push(&mut self, departure: Departure<Ticket>) {
        self.0.push(EarliestFirst(departure));
    }

    pub(super) fn pop(&mut self, now_ns: u64) -> Option<Departure<Ticket>> {
        self.0.peek_mut().filter(|first| first.0.at_ns <= now_ns).map(|first| PeekMut::pop(first).0)
    }

    pub(super) fn next_due(&self) -> Option<u64> {
        self.0.peek().map(|first| first.0.at_ns)
    }
}

struct EarliestFirst(Departure<Ticket>);

impl Ord for EarliestFirst {
    fn cmp(&self, other: &Self) -> Ordering {
        other.0.at_ns.cmp(&self.0.at_ns)
    }
}

impl PartialOrd for EarliestFirst {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for EarliestFirst {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for EarliestFirst {}
