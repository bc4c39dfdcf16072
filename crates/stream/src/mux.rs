//! The streams of one trunk at one end, and which of them go in each batch. It has no clock and makes no call.
//!
//! A batch travels in a [`Slot`], which carries one at a time. A stream is in one batch at a time, which keeps its order. Streams
//! with little to send share short batches, and those with much take turns in long ones, so a large item delays no other's token.

use std::collections::{HashMap, VecDeque};

use bytes::BufMut;

use crate::flow::{Flow, Room};
use crate::frame::{FRAME_HEADER_BYTES, GRANULE_BYTES, Writer};
use crate::pipe::Wakes;
use crate::wire::{BATCH_WEIGHT, StreamId};

/// A short batch stays in the express lane, with the headers of its call.
pub const SHORT_BATCH_BYTES: usize = 8_000;
/// A stream with more than this to send takes long batches.
const SHORT_BACKLOG_BYTES: usize = 4 << 10;
/// The least that a stream gets of a long batch in its turn.
const TURN_BYTES: usize = 16 << 10;

/// A place for one batch on its way. The first takes short batches, the next three what that has no room for, and the rest long ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slot(u8);

impl Slot {
    pub const COUNT: usize = 8;
    pub const FIRST: Self = Self(0);

    pub fn all() -> impl Iterator<Item = Self> + Clone {
        (0..Self::COUNT as u8).map(Self)
    }

    pub fn new(number: u8) -> Option<Self> {
        Self::all().nth(number.into())
    }

    pub fn index(self) -> usize {
        self.0.into()
    }

    pub fn is_long(self) -> bool {
        self.index() >= Self::COUNT / 2
    }
}

/// A stream's flow, and whatever else its end keeps of it.
pub struct Entry<T> {
    pub flow: Flow,
    pub rest: T,
    /// It is in a queue or in a batch.
    is_busy: bool,
}

pub struct Mux<T> {
    streams: HashMap<StreamId, Entry<T>>,
    /// Those that have something to send. Some may have been removed since.
    short: VecDeque<StreamId>,
    long: VecDeque<StreamId>,
    /// The last short batch had no room for all that waited.
    is_overflowing: bool,
    batches: [Vec<StreamId>; Slot::COUNT],
}

impl<T> Default for Mux<T> {
    fn default() -> Self {
        let (streams, short, long, is_overflowing, batches) = Default::default();
        Self { streams, short, long, is_overflowing, batches }
    }
}

impl<T> Mux<T> {
    pub fn len(&self) -> usize {
        self.streams.len()
    }

    pub fn is_empty(&self) -> bool {
        self.streams.is_empty()
    }

    /// It sends nothing before its first [`review`](Self::review).
    pub fn insert(&mut self, id: StreamId, flow: Flow, rest: T) {
        self.streams.insert(id, Entry { flow, rest, is_busy: false });
    }

    pub fn get(&mut self, id: StreamId) -> Option<&mut Entry<T>> {
        self.streams.get_mut(&id)
    }

    pub fn remove(&mut self, id: StreamId) -> Option<Entry<T>> {
        let removed = self.streams.remove(&id)?;
        // A peer that takes no batches must not make the queues grow.
        if self.short.len() + self.long.len() > 2 * self.streams.len() {
            self.short.retain(|id| self.streams.contains_key(id));
            self.long.retain(|id| self.streams.contains_key(id));
        }
        if self.streams.len() < self.streams.capacity() / 8 {
            self.streams.shrink_to_fit();
        }
        Some(removed)
    }

    pub fn into_streams(self) -> impl Iterator<Item = (StreamId, Entry<T>)> {
        self.streams.into_iter()
    }

    /// Queues a stream if it has something to send.
    pub fn review(&mut self, id: StreamId) {
        let Some(entry) = self.streams.get_mut(&id).filter(|entry| !entry.is_busy) else { return };
        let Some(bytes) = entry.flow.backlog_bytes() else { return };
        entry.is_busy = true;
        if bytes > SHORT_BACKLOG_BYTES { &mut self.long } else { &mut self.short }.push_back(id);
    }

    /// Whether streams wait that `slot` would take.
    pub fn has_work_for(&self, slot: Slot) -> bool {
        match slot.is_long() {
            true => !self.long.is_empty(),
            false => !self.short.is_empty() && (slot == Slot::FIRST || self.is_overflowing),
        }
    }

    pub fn has_batch_in(&self, slot: Slot) -> bool {
        !self.batches[slot.index()].is_empty()
    }

    /// Writes a batch of up to `most_bytes`, which may be empty. The slot's last must have been [settled](Self::settle).
    pub fn write(&mut self, slot: Slot, most_bytes: usize, out: &mut Writer, wakes: &mut Wakes) {
        if !self.has_work_for(slot) {
            return;
        }
        let most_bytes = if slot.is_long() { most_bytes } else { most_bytes.min(SHORT_BATCH_BYTES) };
        let (start, mut weight) = (out.len(), BATCH_WEIGHT);
        let turn_bytes = TURN_BYTES.max(most_bytes / self.long.len().max(1));
        let batch = &mut self.batches[slot.index()];
        while let Some(id) = if slot.is_long() { &mut self.long } else { &mut self.short }.pop_front() {
            let Some(entry) = self.streams.get_mut(&id) else { continue };
            let Some(waiting) = entry.flow.backlog_bytes() else {
                entry.is_busy = false;
                continue;
            };
            if !slot.is_long() && waiting > SHORT_BACKLOG_BYTES {
                self.long.push_back(id);
                continue;
            }
            // A short backlog is not cut if the next batch can take it whole, so that items arrive with the end that they were written with.
            let bytes = most_bytes.saturating_sub(out.len() - start + FRAME_HEADER_BYTES);
            if !batch.is_empty() && (bytes < waiting.min(SHORT_BACKLOG_BYTES) || weight < 2 * TURN_BYTES) {
                if slot.is_long() { &mut self.long } else { &mut self.short }.push_front(id);
                break;
            }
            let mut room =
                Room { bytes: bytes.min(turn_bytes), weight: weight - GRANULE_BYTES, may_cut: true };
            out.tail.put_u64(id.0);
            entry.flow.write(&mut room, out, wakes);
            weight = room.weight;
            batch.push(id);
        }
        if !slot.is_long() {
            self.is_overflowing = !self.short.is_empty();
        }
    }

    /// Visits each stream whose end is on its way in the slot's batch.
    pub fn for_each_end_in(&mut self, slot: Slot, mut visit: impl FnMut(&mut T)) {
        for id in &self.batches[slot.index()] {
            if let Some(entry) = self.streams.get_mut(id).filter(|entry| entry.flow.outgoing.has_sent_end()) {
                visit(&mut entry.rest);
            }
        }
    }

    /// The slot's batch has arrived, or else is to be sent again. `on_end` is told of each stream whose end has now arrived.
    pub fn settle(&mut self, slot: Slot, has_arrived: bool, mut on_end: impl FnMut(StreamId)) {
        let mut batch = std::mem::take(&mut self.batches[slot.index()]);
        for id in batch.drain(..) {
            let Some(entry) = self.streams.get_mut(&id) else { continue };
            entry.flow.settle(has_arrived);
            entry.is_busy = false;
            if entry.flow.outgoing.has_sent_end() {
                on_end(id);
            }
            self.review(id);
        }
        self.batches[slot.index()] = batch;
    }
}

#[cfg(test)]
#[path = "mux_tests.rs"]
mod tests;
