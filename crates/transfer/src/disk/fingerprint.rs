//! What some memory held at one moment, for a transfer that begins later and must not send anything else.

use std::ops::Range;

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_128;

/// A piece is checked in whole blocks, so a block is no longer than the usual shortest piece.
const BLOCK_BYTES: usize = crate::common::message::MIN_PIECE_BYTES as usize;

/// A hash of each block. It detects the program's own writes, so it need not resist an attacker.
#[derive(Debug)]
pub struct Fingerprint {
    length: usize,
    blocks: Vec<u128>,
}

impl Fingerprint {
    /// Reads all of the memory.
    pub fn of(memory: &[u8]) -> Self {
        Self { length: memory.len(), blocks: memory.chunks(BLOCK_BYTES).map(xxh3_128).collect() }
    }

    /// The [hash](crate::common::message::hash) of a piece of the memory, unless its length has changed, or any block that the
    /// piece touches. Each block is read once, since a change could be undone between a reading for the hash and one for the check.
    pub(crate) fn hash_if_unchanged(&self, memory: &[u8], piece: &Range<u64>) -> Option<Bytes> {
        (memory.len() == self.length).then_some(())?;
        let (start, end) = (piece.start as usize, piece.end as usize);
        let (mut hasher, mut copy) = (blake3::Hasher::new(), [0; BLOCK_BYTES]);
        for number in start / BLOCK_BYTES..end.div_ceil(BLOCK_BYTES) {
            let offset = number * BLOCK_BYTES;
            let block = &mut copy[..BLOCK_BYTES.min(self.length - offset)];
            block.copy_from_slice(&memory[offset..][..block.len()]);
            // The compiler assumes that nobody writes to `memory`, and could otherwise read it twice.
            let block = std::hint::black_box(block);
            (xxh3_128(block) == self.blocks[number]).then_some(())?;
            hasher.update(&block[start.saturating_sub(offset)..block.len().min(end - offset)]);
        }
        Some(Bytes::copy_from_slice(hasher.finalize().as_bytes()))
    }
}

#[cfg(test)]
#[path = "fingerprint_tests.rs"]
mod tests;
