//! Memory that is faulted in once, at the start, and lent out in pieces of any size.
//!
//! The free pieces never touch each other: one that comes back is joined to its neighbours. The lowest that
//! is long enough is used, so the same bytes serve again while they are in the cache, and the far end stays
//! in one piece.

use std::collections::BTreeMap;

use bytes::BytesMut;
use lanebreak_udp::prefer_huge_pages;

use super::pages::{PAGE_BYTES, fault_in_together};

#[derive(Default)]
pub(super) struct Reserve {
    /// By address.
    free: BTreeMap<usize, BytesMut>,
}

impl Reserve {
    pub fn new(bytes: usize) -> Self {
        let mut whole = BytesMut::zeroed(bytes);
        prefer_huge_pages(&mut whole);
        fault_in_together(&mut whole);
        let mut reserve = Self::default();
        reserve.put(whole);
        reserve
    }

    /// A piece of at least this length, with whatever it held before.
    pub fn take(&mut self, bytes: usize) -> Option<BytesMut> {
        let (&at, _) = self.free.iter().find(|(_, piece)| piece.len() >= bytes)?;
        let mut rest = self.free.remove(&at)?;
        let piece = rest.split_to(bytes.next_multiple_of(PAGE_BYTES).min(rest.len()));
        self.put(rest);
        Some(piece)
    }

    pub fn has_room_for(&self, bytes: usize) -> bool {
        self.free.values().any(|piece| piece.len() >= bytes)
    }

    /// Takes back a piece from [`Self::take`]. Joining copies nothing.
    pub fn put(&mut self, mut piece: BytesMut) {
        if piece.is_empty() {
            return;
        }
        let at = piece.as_ptr().addr();
        if let Some(next) = self.free.remove(&(at + piece.len())) {
            piece.unsplit(next);
        }
        match self.free.range_mut(..at).next_back() {
            Some((start, previous)) if start + previous.len() == at => previous.unsplit(piece),
            _ => _ = self.free.insert(at, piece),
        }
    }
}

#[cfg(test)]
#[path = "reserve_tests.rs"]
mod tests;
