//! What some memory held at one moment, for a transfer that begins later and must not send anything else.

use std::ops::Range;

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

    /// Whether the memory has its old length, and its old bytes in every block that the piece touches.
    pub(crate) fn matches(&self, memory: &[u8], piece: &Range<u64>) -> bool {
        let touched = piece.start as usize / BLOCK_BYTES..(piece.end as usize).div_ceil(BLOCK_BYTES);
        let now = memory.chunks(BLOCK_BYTES).skip(touched.start).map(xxh3_128);
        memory.len() == self.length && self.blocks[touched].iter().zip(now).all(|(&old, now)| old == now)
    }
}
