//! Memory for short messages, used again once the application has dropped them.
//!
//! The pool keeps an empty handle to each buffer that it lends. When that is the only handle left, the buffer
//! is free. So a message that the application keeps pins nothing but itself, and steady traffic allocates
//! nothing. Buffers that were added for a burst are given up again afterwards, one at a time.

use std::collections::VecDeque;

use bytes::{Bytes, BytesMut};

const SMALLEST_BYTES: usize = 256;
/// Sizes double from the smallest up to 64 KiB.
const CLASSES: usize = 9;
/// The pool keeps track of this many bytes of each size. Further buffers are freed like any other memory.
const CLASS_BYTES: usize = 4 << 20;
/// How many of the oldest loans to try before allocating.
const TRIES: usize = 8;
/// Once in `SHRINK_EVERY` loans, a size gives up one buffer if it has more than this and half of it is free.
const KEPT_BYTES: usize = 256 << 10;
const SHRINK_EVERY: u8 = 251;

/// Lends buffers of up to 64 KiB.
#[derive(Default)]
pub struct Pool {
    /// For each size, oldest first.
    lent: [VecDeque<BytesMut>; CLASSES],
    loans_since_shrinking: u8,
}

impl Pool {
    /// An empty buffer with room for `bytes`, which is not zero. Fill it, and freeze it.
    pub fn take(&mut self, bytes: usize) -> BytesMut {
        self.loans_since_shrinking = (self.loans_since_shrinking + 1) % SHRINK_EVERY;
        if self.loans_since_shrinking == 0 {
            self.shrink(bytes);
        }
        let mut handle = self.reclaim(bytes);
        // Splitting counts a reference with an atomic instruction. Done after the buffer is filled, that
        // would have to wait until every byte had been stored.
        let buffer = handle.split_off(0);
        let (lent, capacity) = self.class(bytes);
        if lent.len() * capacity < CLASS_BYTES {
            lent.push_back(handle);
        }
        buffer
    }

    /// One of the oldest buffers of the right size that is free again, or else a new one.
    fn reclaim(&mut self, bytes: usize) -> BytesMut {
        let (lent, capacity) = self.class(bytes);
        for _ in 0..lent.len().min(TRIES) {
            let Some(mut buffer) = lent.pop_front() else { break };
            if buffer.try_reclaim(capacity) {
                return buffer;
            }
            if (lent.len() + 1) * capacity < CLASS_BYTES {
                lent.push_back(buffer);
            }
        }
        BytesMut::with_capacity(capacity)
    }

    /// Loans come back roughly in order. So if the middle one is free, the older half probably is too.
    #[cold]
    fn shrink(&mut self, bytes: usize) {
        let (lent, capacity) = self.class(bytes);
        let middle = lent.len() / 2;
        if lent.len() * capacity > KEPT_BYTES && lent[middle].try_reclaim(capacity) {
            lent.remove(middle);
        }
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

    fn class(&mut self, bytes: usize) -> (&mut VecDeque<BytesMut>, usize) {
        let capacity = bytes.max(SMALLEST_BYTES).next_power_of_two();
        (&mut self.lent[(capacity / SMALLEST_BYTES).ilog2() as usize], capacity)
    }
}

#[cfg(test)]
#[path = "pool_tests.rs"]
mod tests;
