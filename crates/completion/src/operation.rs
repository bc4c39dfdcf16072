//! Anything that a binding waits for: a call, a step, a transfer, the return of a response's buffer.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use crate::Loans;

/// Work that completes once it has ended *and* the lanes have let go of its memory, whether it succeeded, failed or was cancelled.
pub struct Operation<T, K = ()> {
    work: Option<Pin<Box<dyn Future<Output = T> + Send>>>,
    output: Option<T>,
    loans: Loans<K>,
}

impl<T, K> Operation<T, K> {
    /// The output of `work` must hold none of `loans`.
    pub fn new(loans: Loans<K>, work: impl Future<Output = T> + Send + 'static) -> Self {
        Self { work: Some(Box::pin(work)), output: None, loans }
    }

    /// Ready once it has completed, and from then on.
    pub fn poll(&mut self, waker: &Waker) -> Poll<()> {
        if let Some(work) = &mut self.work {
            self.output = Some(ready!(work.as_mut().poll(&mut Context::from_waker(waker))));
            self.work = None;
        }
        self.loans.poll_returned(waker)
    }

    /// Blocks for at most `limit`, and returns whether it has completed. The thread reads its own replies meanwhile.
    pub fn wait(&mut self, limit: Duration) -> bool {
        lanebreak::block_for(pin!(poll_fn(|context| self.poll(context.waker()))), limit).is_some()
    }

    /// Drops the work. The operation then completes without a word from any peer.
    pub fn cancel(&mut self) {
        self.work = None;
    }

    /// The work's output, once. There is none if the work has not ended, or was cancelled first.
    pub fn take_output(&mut self) -> Option<T> {
        self.output.take()
    }

    /// The loans that it was made with.
    pub fn loans(&self) -> &Loans<K> {
        &self.loans
    }
}
