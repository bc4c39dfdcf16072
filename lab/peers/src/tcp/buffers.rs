//! Buffers for long messages that are used again, so that their pages are faulted in only once.

use std::mem;
use std::sync::Mutex;

use bytes::Bytes;

/// The buffers that are not in use. There are never more than were in use at one time.
#[derive(Default)]
pub struct Buffers(Mutex<Vec<Vec<u8>>>);

impl Buffers {
    /// An empty buffer with room for `length`: the smallest that has, or else a new one in place of the largest.
    pub fn take(&self, length: usize) -> Vec<u8> {
        let mut free = self.0.lock().expect("a panic ends the process");
        let at = free.partition_point(|buffer| buffer.capacity() < length).min(free.len().saturating_sub(1));
        let buffer = (!free.is_empty()).then(|| free.remove(at));
        drop(free);
        buffer.filter(|buffer| buffer.capacity() >= length).unwrap_or_else(|| Vec::with_capacity(length))
    }

    /// The buffer's bytes. It comes back here when they are dropped.
    pub fn lend(&'static self, buffer: Vec<u8>) -> Bytes {
        Bytes::from_owner(Loan { buffer, lender: self })
    }
}

struct Loan {
    buffer: Vec<u8>,
    lender: &'static Buffers,
}

impl AsRef<[u8]> for Loan {
    fn as_ref(&self) -> &[u8] {
        &self.buffer
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.buffer.clear();
        let mut free = self.lender.0.lock().expect("a panic ends the process");
        let at = free.partition_point(|buffer| buffer.capacity() < self.buffer.capacity());
        free.insert(at, mem::take(&mut self.buffer));
    }
}

#[cfg(test)]
#[path = "buffers_tests.rs"]
mod tests;
