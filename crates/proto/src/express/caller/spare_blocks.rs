//! The memory of bundles that have ended, for the requests of the next. The latest is used first, since the cache still has it.

use bytes::{Bytes, BytesMut};

use crate::express::block::FULL_BYTES;

/// Most blocks fit in this, and so are never moved as they grow.
const FIRST_CAPACITY: usize = 4_096;
/// Enough for a step whose every call goes to another peer.
const MAX_SPARE_BYTES: usize = 64 * FIRST_CAPACITY;

#[derive(Default)]
pub struct SpareBlocks {
    blocks: Vec<BytesMut>,
    bytes: usize,
}

impl SpareBlocks {
    /// An empty block.
    #[inline]
    pub fn take(&mut self) -> BytesMut {
        let spare = self.blocks.pop().inspect(|block| self.bytes -= block.capacity());
        // Splitting gives it a count of references once, which each freezing would otherwise allocate anew.
        spare.unwrap_or_else(|| BytesMut::with_capacity(FIRST_CAPACITY).split_off(0))
    }

    #[inline]
    pub fn give_back(&mut self, block: Bytes) {
        if self.bytes < MAX_SPARE_BYTES
            && let Ok(mut block) = block.try_into_mut()
            && (FIRST_CAPACITY..=2 * FULL_BYTES).contains(&block.capacity())
        {
            block.clear();
            self.bytes += block.capacity();
            self.blocks.push(block);
        }
    }
}
