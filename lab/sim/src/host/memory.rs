//! The memory that a bulk lane receives into, and the page faults that a plain host takes on it.
//!
//! As in the library, a buffer goes back to a free list for its size and is warm from then on. Any other buffer is
//! cold, and the lane pays for each page.

use std::ops::Range;
use std::sync::{Arc, LazyLock, Mutex, MutexGuard};

use bytes::Bytes;
use lanebreak_proto::{Buffer, Heap, MAX_MESSAGE_BYTES, Memory};

use super::costs::{PAGE_BYTES, PAGE_FAULT_NS};
use crate::script::STAND_IN_BYTES;

/// The lane and the protocol each hold a handle on the same pool.
#[derive(Clone)]
pub(super) struct Pool {
    stand_ins: bool,
    /// `None` on a tuned host, whose memory is taken to be warm.
    pages: Option<Arc<Mutex<Pages>>>,
}

#[derive(Default)]
struct Pages {
    /// For each power of two, how many warm buffers there are.
    shelves: [usize; 32],
    unpaid_ns: u64,
}

impl Pool {
    pub fn new(stand_ins: bool, is_cold: bool) -> Self {
        Self { stand_ins, pages: is_cold.then(Arc::default) }
    }

    /// The cost of the faults that have been taken since the last call.
    pub fn take_faults_ns(&self) -> u64 {
        self.pages.as_ref().map_or(0, |pages| std::mem::take(&mut lock(pages).unpaid_ns))
    }
}

fn lock(pages: &Mutex<Pages>) -> MutexGuard<'_, Pages> {
    pages.lock().expect("one thread uses a host at a time")
}

impl Memory for Pool {
    fn allocate(&mut self, bytes: usize) -> Box<dyn Buffer> {
        let is_stand_in = self.stand_ins && bytes > STAND_IN_BYTES;
        let room = if is_stand_in { Box::new(Sink::default()) } else { Heap.allocate(bytes) };
        let Some(home) = self.pages.clone() else { return room };
        let shelf = bytes.next_power_of_two().ilog2() as usize;
        let is_warm = lock(&home).take(shelf);
        Box::new(Paged { room, warm_bytes: if is_warm { usize::MAX } else { 0 }, loan: Loan { home, shelf } })
    }
}

impl Pages {
    /// Takes a warm buffer if there is one.
    fn take(&mut self, shelf: usize) -> bool {
        let is_warm = self.shelves[shelf] > 0;
        self.shelves[shelf] -= usize::from(is_warm);
        is_warm
    }
}

struct Paged {
    room: Box<dyn Buffer>,
    /// A message is written nearly in order, so the pages up to here have been touched.
    warm_bytes: usize,
    loan: Loan,
}

/// Puts a buffer back when its message ends. The application is taken to let go of a message at once.
struct Loan {
    home: Arc<Mutex<Pages>>,
    shelf: usize,
}

impl Drop for Loan {
    fn drop(&mut self) {
        lock(&self.home).shelves[self.shelf] += 1;
    }
}

impl Buffer for Paged {
    fn capacity(&self) -> usize {
        self.room.capacity()
    }

    fn window(&mut self, range: Range<usize>) -> &mut [u8] {
        if range.end > self.warm_bytes {
            let pages = (range.end - self.warm_bytes).div_ceil(PAGE_BYTES);
            self.warm_bytes += pages * PAGE_BYTES;
            lock(&self.loan.home).unpaid_ns += pages as u64 * PAGE_FAULT_NS;
        }
        self.room.window(range)
    }

    fn runs(&mut self) -> Vec<&mut [u8]> {
        Vec::new()
    }

    fn prefetch(&mut self, _: Range<usize>) {}

    fn is_lent(&self) -> bool {
        false
    }

    fn is_plain(&self) -> bool {
        false
    }

    fn finish(self: Box<Self>, length: usize) -> Bytes {
        self.room.finish(length)
    }
}

/// A buffer that keeps only the last thing written to it, and finishes as zeros.
#[derive(Debug, Default)]
struct Sink(Vec<u8>);

impl Buffer for Sink {
    fn capacity(&self) -> usize {
        MAX_MESSAGE_BYTES
    }

    fn window(&mut self, range: Range<usize>) -> &mut [u8] {
        self.0.resize(range.len(), 0);
        &mut self.0
    }

    fn runs(&mut self) -> Vec<&mut [u8]> {
        Vec::new()
    }

    fn prefetch(&mut self, _: Range<usize>) {}

    fn is_lent(&self) -> bool {
        false
    }

    fn is_plain(&self) -> bool {
        false
    }

    fn finish(self: Box<Self>, length: usize) -> Bytes {
        // Never touched, so it takes no memory.
        static ZEROS: LazyLock<Vec<u8>> = LazyLock::new(|| vec![0; MAX_MESSAGE_BYTES]);
        Bytes::from_static(&ZEROS[..length])
    }
}
