//! Memory for the pieces that are read from files. A few buffers are kept for reuse, and the rest are unmapped.
//!
//! `malloc` would keep some for every thread that has read a piece, and a server may have hundreds of those.

use std::io;

use bytes::Bytes;
use lanebreak::layers::{Block, BufferPool};

use crate::common::message::MAX_PIECE_BYTES;
use crate::common::pages::allocate;

/// The most memory that is kept for reuse: the pieces of four transfers.
const KEPT_BYTES: usize = 16 * MAX_PIECE_BYTES as usize;
/// Up to this length, what `malloc` keeps does not matter.
const SMALL_BYTES: usize = 16 << 10;

pub(crate) struct Buffers(BufferPool);

impl Default for Buffers {
    fn default() -> Self {
        Self(BufferPool::new(KEPT_BYTES))
    }
}

impl Buffers {
    /// `fill` must write every byte, since the buffer may hold an earlier piece.
    pub fn filled(&self, length: usize, fill: impl FnOnce(&mut [u8]) -> io::Result<()>) -> io::Result<Bytes> {
        if length <= SMALL_BYTES {
            let mut bytes = vec![0; length];
            return fill(&mut bytes).map(|()| bytes.into());
        }
        let mut buffer =
            self.0.take(length, |capacity| allocate(capacity as u64).map(|map| Box::new(map) as Block))?;
        fill(buffer.as_mut())?;
        Ok(Bytes::from_owner(buffer))
    }
}
