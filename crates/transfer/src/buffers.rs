//! Memory for the pieces that are read from files. A few buffers are kept for reuse, and the rest are unmapped.
//!
//! `malloc` would keep some for every thread that has read a piece, and a server may have hundreds of those.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Mutex, Weak};

use bytes::Bytes;
use memmap2::MmapMut;

use crate::lock;
use crate::pages::allocate;

/// The pieces of four transfers.
const MAX_KEPT: usize = 16;
/// Up to this length, what `malloc` keeps does not matter.
const SMALL_BYTES: usize = 16 << 10;

/// Each is a power of two long. The last was used most recently.
type Kept = Mutex<VecDeque<MmapMut>>;

#[derive(Default)]
pub(crate) struct Buffers(Arc<Kept>);

struct Loan {
    /// `None` once it has gone home.
    buffer: Option<MmapMut>,
    length: usize,
    home: Weak<Kept>,
}

impl Buffers {
    /// `fill` must write every byte, since the buffer may hold an earlier piece.
    pub fn filled(&self, length: usize, fill: impl FnOnce(&mut [u8]) -> io::Result<()>) -> io::Result<Bytes> {
        if length <= SMALL_BYTES {
            let mut bytes = vec![0; length];
            return fill(&mut bytes).map(|()| bytes.into());
        }
        let mut buffer = self.take(length.next_power_of_two())?;
        fill(&mut buffer[..length])?;
        Ok(Bytes::from_owner(Loan { buffer: Some(buffer), length, home: Arc::downgrade(&self.0) }))
    }

    fn take(&self, capacity: usize) -> io::Result<MmapMut> {
        let mut kept = lock(&self.0);
        let warm = kept.iter().rposition(|buffer| buffer.len() == capacity).and_then(|at| kept.remove(at));
        drop(kept);
        warm.map_or_else(|| allocate(capacity as u64), Ok)
    }
}

impl AsRef<[u8]> for Loan {
    fn as_ref(&self) -> &[u8] {
        self.buffer.as_ref().map_or(&[], |buffer| &buffer[..self.length])
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        let Some(home) = self.home.upgrade() else { return };
        let mut kept = lock(&home);
        kept.extend(self.buffer.take());
        let surplus = if kept.len() > MAX_KEPT { kept.pop_front() } else { None };
        // Unmapping takes a while.
        drop((kept, surplus));
    }
}

#[cfg(test)]
#[path = "buffers_tests.rs"]
mod tests;
