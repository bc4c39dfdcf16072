//! Where long messages arrive: in a buffer from the [pool], or in one that the caller has [lent](loan).
//!
//! Freeing a large buffer stalls a thread for milliseconds, so workers do all freeing.
//!
//! No huge pages are asked for. Under a hypervisor one can take 20 ms to fault in, and the process's other threads then
//! queue behind it for the memory lock. Small pages spread the same cost over the packets that fill them.

mod blocks;
mod loan;
mod pool;
mod receive_buffer;

use std::ops::Range;

use bytes::Bytes;
use lanebreak_proto::{Buffer, Memory, Payload};

use self::blocks::new_block;
pub(crate) use self::loan::Loan;
pub use self::pool::{Block, BufferPool, Pooled};
pub(crate) use self::receive_buffer::overlaps;
pub use self::receive_buffer::{ReceiveBuffer, Scatter};
use crate::base::workers::Workers;

/// From this size on, a message that has been sent is freed by a worker.
const LARGE_BYTES: usize = 1 << 20;

/// What both lanes draw their buffers from.
#[derive(Clone)]
pub(crate) struct MessageMemory {
    pool: BufferPool,
    workers: Workers,
}

impl MessageMemory {
    /// Keeps up to `limit_bytes` that are not in use.
    pub fn new(limit_bytes: usize, workers: Workers) -> Self {
        Self { pool: BufferPool::with_workers(limit_bytes, Some(workers.clone())), workers }
    }
}

impl Memory for MessageMemory {
    fn allocate(&mut self, bytes: usize) -> Box<dyn Buffer> {
        let Ok(buffer) = self.pool.take(bytes, new_block);
        Box::new(buffer)
    }

    fn release(&mut self, message: Payload) {
        if message.len() >= LARGE_BYTES && !message.is_lent() {
            self.workers.run(move || drop(message));
        }
    }
}

impl Buffer for Pooled {
    fn capacity(&self) -> usize {
        self.length
    }

    fn window(&mut self, range: Range<usize>) -> &mut [u8] {
        &mut self.as_mut()[range]
    }

    fn runs(&mut self) -> Vec<&mut [u8]> {
        vec![self.as_mut()]
    }

    fn is_lent(&self) -> bool {
        false
    }

    fn is_plain(&self) -> bool {
        true
    }

    fn finish(mut self: Box<Self>, length: usize) -> Bytes {
        self.length = length;
        Bytes::from_owner(*self)
    }
}
