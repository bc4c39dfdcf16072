//! Memory for short messages, which are cut one after another from slabs.
//!
//! A step's messages so lie side by side and share one reference count, which spares the processor's cache more than
//! any buffers of their own would (journal/decisions/what-a-short-call-costs.md). A slab is used again once all of its
//! messages have been dropped, so a message that is kept pins its slab.
//!
//! What must stay true: a pool has at most [`MAX_SLABS`], pinned or not. While all are pinned, each message gets an
//! allocation of its own. So whoever keeps messages, an application or a peer, pins at most 1 MiB beyond their lengths.

use std::collections::VecDeque;

use bytes::{Bytes, BytesMut};

const SLAB_BYTES: usize = 16 << 10;
const MAX_SLABS: usize = 64;
/// So many free slabs are kept, which hold a few wide steps.
const KEPT_SLABS: usize = 16;
/// The longest message that is cut from a slab. A longer one would leave much of it unused.
const MAX_CUT_BYTES: usize = SLAB_BYTES / 2;

/// Lends buffers for short messages.
#[derive(Default)]
pub struct Pool {
    /// What is left of each slab, oldest first. Messages are cut from the last.
    slabs: VecDeque<BytesMut>,
}

impl Pool {
    /// An empty buffer with room for `bytes`, which is not zero. Fill it, and freeze it.
    pub fn take(&mut self, bytes: usize) -> BytesMut {
        if bytes > MAX_CUT_BYTES { BytesMut::with_capacity(bytes) } else { self.take_block(bytes) }
    }

    /// The same for several messages together. These get a slab even if they leave much of it unused.
    pub(crate) fn take_block(&mut self, bytes: usize) -> BytesMut {
        let Some(slab) = self.slab_for(bytes) else { return BytesMut::with_capacity(bytes) };
        // Splitting counts a reference with an atomic instruction. Done after the buffer is filled, that
        // would have to wait until every byte had been stored.
        let rest = slab.split_off(bytes);
        std::mem::replace(slab, rest)
    }

    /// `data`, in a buffer of the pool's.
    pub fn copy(&mut self, data: &[u8]) -> Bytes {
        if data.is_empty() {
            return Bytes::new();
        }
        let mut buffer = self.take(data.len());
        buffer.extend_from_slice(data);
        buffer.freeze()
    }

    fn slab_for(&mut self, bytes: usize) -> Option<&mut BytesMut> {
        if bytes > SLAB_BYTES {
            return None;
        }
        if !self.slabs.back_mut().is_some_and(|slab| reclaim(slab) || slab.capacity() >= bytes) {
            let slab = self.take_oldest();
            let new = || (self.slabs.len() < MAX_SLABS).then(|| BytesMut::with_capacity(SLAB_BYTES));
            let slab = slab.or_else(new)?;
            self.slabs.push_back(slab);
        }
        self.slabs.back_mut()
    }

    /// The oldest slab if it is free. Otherwise it goes to the back, so that it hides no other.
    fn take_oldest(&mut self) -> Option<BytesMut> {
        let mut oldest = self.slabs.pop_front()?;
        if !reclaim(&mut oldest) {
            self.slabs.push_back(oldest);
            return None;
        }
        let is_spare = self.slabs.len() >= KEPT_SLABS && self.slabs.front_mut().is_some_and(reclaim);
        if is_spare { self.slabs.pop_front() } else { Some(oldest) }
    }
}

/// Makes the whole slab available again, if no message lies in it.
fn reclaim(slab: &mut BytesMut) -> bool {
    slab.try_reclaim(SLAB_BYTES)
}

#[cfg(test)]
#[path = "pool_tests.rs"]
mod tests;
