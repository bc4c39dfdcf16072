//! A caller's own buffer as the place for a response.
//!
//! The buffer's methods are [callbacks]. So a short response, which arrives under a partition's lock, is kept aside and
//! copied in by its waiter. And if the buffer panics in the bulk lane, the panic is kept for the waiter too.

use std::any::Any;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use bytes::Bytes;
use lanebreak_proto::Buffer;

use super::ReceiveBuffer;
use crate::base::callbacks;
use crate::base::workers::Workers;
use crate::lanes::slot::Slot;

/// A caller's own buffer, while the lanes have it. It goes back through the call's slot.
pub(crate) struct Lent<B: ReceiveBuffer> {
    buffer: Option<B>,
    capacity: usize,
    is_quick_to_drop: bool,
    /// What has arrived but could not be written to the buffer.
    aside: Vec<u8>,
    panic: Option<Box<dyn Any + Send>>,
    /// Where the buffer goes when the response is whole. `None` once it has.
    slot: Option<Slot>,
    length: usize,
    workers: Workers,
}

impl<B: ReceiveBuffer> Lent<B> {
    pub fn new(mut buffer: B, slot: Slot, workers: Workers) -> Self {
        Self {
            capacity: buffer.capacity_bytes(),
            is_quick_to_drop: buffer.is_quick_to_drop(),
            buffer: Some(buffer),
            aside: Vec::new(),
            panic: None,
            slot: Some(slot),
            length: 0,
            workers,
        }
    }

    /// The buffer and the length of the response in it, from the slot of a call that succeeded.
    pub fn reclaim(slot: &Slot) -> (B, usize) {
        let lent = slot.take_buffer().and_then(|lent| lent.downcast::<Self>().ok());
        let mut lent = lent.expect("a call into a buffer succeeds only once that buffer is back");
        if lent.panic.is_none() {
            let aside = std::mem::take(&mut lent.aside);
            lent.write(0, &aside);
        }
        if let Some(panic) = lent.panic.take() {
            resume_unwind(panic);
        }
        (lent.buffer.take().expect("it is reclaimed only once"), lent.length)
    }
}

impl<B: ReceiveBuffer> Buffer for Lent<B> {
    fn capacity(&self) -> usize {
        self.capacity
    }

    fn window(&mut self, range: Range<usize>) -> &mut [u8] {
        let Self { buffer, aside, panic, .. } = self;
        if callbacks::are_deferred() {
            aside.resize(aside.len().max(range.end), 0);
            return &mut aside[range];
        }
        if let Some(buffer) = buffer.as_mut().filter(|_| panic.is_none()) {
            let wanted = (buffer, range.clone());
            match catch_unwind(AssertUnwindSafe(|| first_run(wanted))) {
                Ok(run) => return run,
                Err(payload) => *panic = Some(payload),
            }
        }
        // The rest of the response goes nowhere.
        aside.resize(range.len(), 0);
        aside
    }

    fn runs(&mut self) -> Vec<&mut [u8]> {
        let Self { buffer, panic, .. } = self;
        let buffer = buffer.as_mut().filter(|_| panic.is_none());
        catch_unwind(AssertUnwindSafe(|| buffer.map_or_else(Vec::new, B::runs))).unwrap_or_else(|payload| {
            *panic = Some(payload);
            Vec::new()
        })
    }

    fn is_lent(&self) -> bool {
        self.is_quick_to_drop
    }

    fn finish(mut self: Box<Self>, length: usize) -> Bytes {
        self.length = length;
        if let Some(slot) = self.slot.take() {
            slot.put_buffer(self);
        }
        Bytes::new()
    }
}

impl<B: ReceiveBuffer> Drop for Lent<B> {
    fn drop(&mut self) {
        match self.buffer.take() {
            Some(buffer) if self.is_quick_to_drop => callbacks::run(move || drop(buffer)),
            Some(buffer) => self.workers.run(move || drop(buffer)),
            None => {}
        }
    }
}

fn first_run((buffer, range): (&mut impl ReceiveBuffer, Range<usize>)) -> &mut [u8] {
    let run = buffer.run_at(range.start);
    assert!(!run.is_empty() || range.is_empty(), "`run_at` must give at least one byte below the capacity");
    let bytes = range.len().min(run.len());
    &mut run[..bytes]
}
