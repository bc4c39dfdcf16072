//! A caller's own buffer as the place for a response.
//!
//! A [`Loan`] owns the buffer for the whole call. Each try borrows it as a new [`Lent`], which gives it back however the try ends.
//! The buffer is dropped with the last user of the loan: a try, a copy of the call that is kept for another try, or the call's slot.
//!
//! The buffer's methods are [callbacks]. So a short response or a head, which may arrive under a lock, is kept aside and copied in
//! later. And if the buffer panics in the bulk lane, the panic is kept for the waiter.
//!
//! What must stay true: a try inherits nothing but the buffer, and its writes reach the buffer in the order in which they were made.

use std::any::Any;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use lanebreak_proto::Buffer;

use super::ReceiveBuffer;
use crate::base::callbacks;
use crate::base::workers::Workers;
use crate::lanes::slot::{Lender, Slot};

/// The owner of a caller's buffer, from the start of its call to the end.
pub(crate) struct Loan<B: ReceiveBuffer> {
    capacity: usize,
    is_quick_to_drop: bool,
    workers: Workers,
    /// What the latest try has left. `None` while a try has the buffer.
    returned: Mutex<Option<Filling<B>>>,
}

/// The buffer, and what one try has done with it.
struct Filling<B> {
    buffer: B,
    /// The first bytes of the response, if they came while callbacks were deferred.
    aside: Vec<u8>,
    panic: Option<Box<dyn Any + Send>>,
    /// Set once the response is whole.
    length: Option<usize>,
}

/// The buffer while one try has it.
struct Lent<B: ReceiveBuffer> {
    loan: Arc<Loan<B>>,
    /// `None` only in the destructor.
    filling: Option<Filling<B>>,
    slot: Slot,
}

impl<B: ReceiveBuffer> Loan<B> {
    /// Takes `buffer` for the call in `slot`, and lends it to the first try.
    pub fn begin(mut buffer: B, slot: &Slot, workers: Workers) -> Box<dyn Buffer> {
        let (capacity, is_quick_to_drop) = (buffer.capacity_bytes(), buffer.is_quick_to_drop());
        let loan = Arc::new(Self { capacity, is_quick_to_drop, workers, returned: None.into() });
        slot.set_lender(Arc::downgrade(&loan) as _);
        Box::new(Lent { loan, filling: Some(Filling::new(buffer)), slot: slot.clone() })
    }

    /// The buffer and the length of the response in it, from the slot of a call that succeeded.
    pub fn reclaim(slot: &Slot) -> (B, usize) {
        let loan = slot.take_filled_loan().and_then(|loan| loan.downcast::<Self>().ok());
        let loan = loan.expect("a call into a buffer succeeds only once that buffer is back");
        let mut filling = loan.returned().take().expect("no try follows a success");
        filling.catch_up();
        if let Some(panic) = filling.panic {
            loan.release(filling.buffer);
            resume_unwind(panic);
        }
        (filling.buffer, filling.length.expect("the try that succeeded has finished its response"))
    }

    fn returned(&self) -> MutexGuard<'_, Option<Filling<B>>> {
        self.returned.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn release(&self, buffer: B) {
        match self.is_quick_to_drop {
            true => callbacks::run(move || drop(buffer)),
            false => self.workers.run(move || drop(buffer)),
        }
    }
}

impl<B: ReceiveBuffer> Lender for Loan<B> {
    fn lend(self: Arc<Self>, slot: &Slot) -> Option<Box<dyn Buffer>> {
        let Filling { buffer, .. } = self.returned().take()?;
        // The last try's response may have come whole just as that try was given up.
        slot.take_filled_loan();
        Some(Box::new(Lent { loan: self, filling: Some(Filling::new(buffer)), slot: slot.clone() }))
    }
}

impl<B: ReceiveBuffer> Drop for Loan<B> {
    fn drop(&mut self) {
        let filling = self.returned().take();
        filling.into_iter().for_each(|filling| self.release(filling.buffer));
    }
}

impl<B: ReceiveBuffer> Filling<B> {
    fn new(buffer: B) -> Self {
        Self { buffer, aside: Vec::new(), panic: None, length: None }
    }

    /// Copies in what was kept aside.
    fn catch_up(&mut self) {
        let aside = std::mem::take(&mut self.aside);
        let mut offset = 0;
        while offset < aside.len() {
            let run = self.run(offset..aside.len());
            run.copy_from_slice(&aside[offset..][..run.len()]);
            offset += run.len();
        }
    }

    /// The first run of `range` in the buffer. After a panic, the rest of the response goes nowhere.
    fn run(&mut self, range: Range<usize>) -> &mut [u8] {
        let Self { buffer, aside, panic, .. } = self;
        if panic.is_none() {
            let wanted = (buffer, range.clone());
            match catch_unwind(AssertUnwindSafe(|| first_run(wanted))) {
                Ok(run) => return run,
                Err(payload) => *panic = Some(payload),
            }
        }
        aside.resize(range.len(), 0);
        aside
    }
}

impl<B: ReceiveBuffer> Lent<B> {
    fn filling(&mut self) -> &mut Filling<B> {
        self.filling.as_mut().expect("it is taken only by the destructor")
    }
}

impl<B: ReceiveBuffer> Buffer for Lent<B> {
    fn capacity(&self) -> usize {
        self.loan.capacity
    }

    fn window(&mut self, range: Range<usize>) -> &mut [u8] {
        let filling = self.filling();
        if callbacks::are_deferred() {
            debug_assert!(range.start <= filling.aside.len(), "only a plain buffer takes pages");
            filling.aside.resize(filling.aside.len().max(range.end), 0);
            return &mut filling.aside[range];
        }
        if !filling.aside.is_empty() && filling.panic.is_none() {
            filling.catch_up();
        }
        filling.run(range)
    }

    fn runs(&mut self) -> Vec<&mut [u8]> {
        if callbacks::are_deferred() {
            return Vec::new();
        }
        self.filling().catch_up();
        let Filling { buffer, panic: panic @ None, .. } = self.filling() else { return Vec::new() };
        let buffer = Some(buffer);
        catch_unwind(AssertUnwindSafe(|| buffer.map_or_else(Vec::new, B::runs))).unwrap_or_else(|payload| {
            *panic = Some(payload);
            Vec::new()
        })
    }

    fn is_lent(&self) -> bool {
        self.loan.is_quick_to_drop
    }

    fn is_plain(&self) -> bool {
        false
    }

    fn finish(mut self: Box<Self>, length: usize) -> Bytes {
        self.filling().length = Some(length);
        self.slot.keep_filled_loan(self.loan.clone());
        Bytes::new()
    }
}

impl<B: ReceiveBuffer> Drop for Lent<B> {
    fn drop(&mut self) {
        *self.loan.returned() = self.filling.take();
    }
}

fn first_run((buffer, range): (&mut impl ReceiveBuffer, Range<usize>)) -> &mut [u8] {
    let run = buffer.run_at(range.start);
    assert!(!run.is_empty() || range.is_empty(), "`run_at` must give at least one byte below the capacity");
    let bytes = range.len().min(run.len());
    &mut run[..bytes]
}

#[cfg(test)]
#[path = "loan_tests.rs"]
mod tests;
