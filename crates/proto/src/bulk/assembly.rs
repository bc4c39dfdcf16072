//! The bytes of one arriving message, while one thread at a time writes them. A chunk that has arrived is never written again.

use std::ops::Range;

use bytes::Bytes;
use smallvec::SmallVec;

use super::feedback::Allowance;
use crate::memory::{Buffer, Memory, ahead_of};
use crate::units::Chunk;
use crate::wire::Dropped;
use crate::wire::bulk::Layout;

/// Puts a chunk in the place that it is given. A forgery scribbles only on a chunk that is still missing, and so will be
/// written again.
pub(super) trait Fill: FnOnce(&mut [u8]) -> Result<(), Dropped> {}
impl<F: FnOnce(&mut [u8]) -> Result<(), Dropped>> Fill for F {}

pub(super) struct Assembly {
    pub layout: Layout,
    pub storage: Storage,
    /// A bit for each chunk, as far as the highest that has arrived.
    pub arrived: SmallVec<[u64; 2]>,
    pub missing: u32,
}

/// A message that waits its turn gets a chunk now and then, and keeps those in a small vector. So fifty waiting shards
/// cost the memory of the few that are moving, and the same few buffers are used over and over while they are warm.
pub(super) enum Storage {
    Staged(Vec<u8>, Allowance),
    Buffer(Box<dyn Buffer>),
}

impl Assembly {
    pub fn new(layout: Layout, storage: Storage) -> Self {
        Self { layout, storage, arrived: SmallVec::new(), missing: layout.end().0 }
    }

    pub fn has(&self, chunk: Chunk) -> bool {
        let (word, bit) = bit_of(chunk);
        self.arrived.get(word).is_some_and(|bits| bits & bit != 0)
    }

    /// Writes one of its chunks, by way of `scratch` if its place is not contiguous. Returns whether it is now whole.
    pub fn fill(
        &mut self,
        chunk: Chunk,
        memory: &mut dyn Memory,
        scratch: &mut Vec<u8>,
        fill: impl Fill,
    ) -> Result<bool, Dropped> {
        if self.has(chunk) {
            return Err(Dropped::Replayed);
        }
        let (range, length, (word, bit)) = (self.layout.bytes(chunk), self.layout.length, bit_of(chunk));
        if let Storage::Buffer(buffer) = &mut self.storage {
            buffer.prefetch(ahead_of(&range, length));
        }
        let place = self.storage.window(range.clone(), length, memory).ok_or(Dropped::Malformed)?;
        if place.len() == range.len() {
            fill(place)?;
        } else if let Storage::Buffer(buffer) = &mut self.storage {
            scratch.resize(range.len(), 0);
            fill(scratch)?;
            buffer.write(range.start, scratch);
        }
        if word >= self.arrived.len() {
            self.arrived.resize(word + 1, 0);
        }
        self.arrived[word] |= bit;
        self.missing -= 1;
        Ok(self.missing == 0)
    }
}

impl Storage {
    pub fn starting_with(start: &[u8], mut buffer: Box<dyn Buffer>) -> Self {
        buffer.write(0, start);
        Self::Buffer(buffer)
    }

    /// The place for some bytes of a message of this `length`, unless they are beyond its allowance.
    fn window(&mut self, range: Range<usize>, length: usize, memory: &mut dyn Memory) -> Option<&mut [u8]> {
        if let Self::Staged(staged, allowance) = self {
            match allowance.bytes() {
                allowed if allowed >= length => *self = Self::starting_with(staged, memory.allocate(length)),
                allowed if allowed >= range.end => staged.resize(staged.len().max(range.end), 0),
                _ => return None,
            }
        }
        Some(match self {
            Self::Staged(staged, _) => &mut staged[range],
            Self::Buffer(buffer) => buffer.window(range),
        })
    }

    pub fn finish(self, length: usize) -> Bytes {
        match self {
            Self::Staged(staged, _) => staged.into(),
            Self::Buffer(buffer) => buffer.finish(length),
        }
    }
}

/// Where a chunk is in a message's `arrived`.
pub(super) fn bit_of(Chunk(index): Chunk) -> (usize, u64) {
    ((index / u64::BITS) as usize, 1 << (index % u64::BITS))
}
