//! A call that has been started.

use std::fmt;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use tracing::Span;

use crate::CallError;
use crate::lane::Lanes;
use crate::names::Name;
use crate::slot::{Slot, Taken};
use crate::{spans, wait};

/// A call under way. It is a future, on any executor, and can also be waited for without one.
///
/// It goes on whether or not it is polled. Dropping it cancels it.
pub struct Call<T = Bytes> {
    slot: Taken,
    lanes: Arc<Lanes>,
    /// The peer's name, if it was called by one. It is told of a failure, so that it is looked up again.
    name: Option<Arc<Name>>,
    /// Makes the result from the response, or from the caller's own buffer in the slot.
    output: fn(Bytes, &Slot) -> T,
    cancel_on_drop: bool,
    result_taken: bool,
    span: Span,
}

impl<T> Call<T> {
    pub(crate) fn new(
        slot: Arc<Slot>,
        lanes: Arc<Lanes>,
        name: Option<Arc<Name>>,
        output: fn(Bytes, &Slot) -> T,
    ) -> Self {
        Self {
            slot: Taken::new(slot),
            lanes,
            name,
            output,
            cancel_on_drop: true,
            result_taken: false,
            span: Span::none(),
        }
    }

    pub(crate) fn within(mut self, span: Span) -> Self {
        self.span = span;
        self
    }

    /// Blocks this thread until the call ends. Never do so in an inline handler: the call needs that thread.
    ///
    /// # Panics
    ///
    /// If the result has been taken already.
    pub fn wait(mut self) -> Result<T, CallError> {
        wait::block_on(self.lanes.settings.express_polling, |context| self.poll_result(context))
    }

    /// The result, once, if the call has ended. Until then this costs one atomic load.
    ///
    /// Once it has given the result, waiting for the call panics, whether by `wait`, by `await` or in a step.
    pub fn try_result(&mut self) -> Option<Result<T, CallError>> {
        let result = self.slot.take_result()?;
        self.result_taken = true;
        spans::end_call(&mut self.span, &result);
        if let (Err(error), Some(name)) = (&result, &self.name) {
            name.report(error);
        }
        Some(result.map(|response| (self.output)(response, &self.slot)))
    }

    /// The address that the call went to, or `None` while its peer's name is unresolved. A name may move, so
    /// calls that must reach the same process as this one should use this.
    pub fn peer(&self) -> Option<SocketAddr> {
        self.slot.peer.get().copied()
    }

    /// Asks that the call stop, and tells its handler. The result still comes, and says whether the handler
    /// ran.
    pub fn cancel(&self) {
        if !self.slot.has_ended() {
            self.lanes.cancel(&self.slot);
        }
    }

    /// The same call, but it goes on if it is dropped.
    pub fn detached(mut self) -> Self {
        self.cancel_on_drop = false;
        self
    }

    /// Like [`Future::poll`], but with no context it asks for no wake-up.
    pub(crate) fn poll_result(&mut self, context: Option<&mut Context<'_>>) -> Poll<Result<T, CallError>> {
        assert!(!self.result_taken, "a call gives its result only once");
        if let Some(context) = context {
            ready!(self.poll_ended(context));
        }
        self.try_result().map_or(Poll::Pending, Poll::Ready)
    }

    pub(crate) fn poll_ended(&self, context: &mut Context<'_>) -> Poll<()> {
        if self.slot.has_ended() || self.slot.watch(context.waker()) {
            Poll::Ready(())
        } else {
            Poll::Pending
        }
    }

    pub(crate) fn lanes(&self) -> &Lanes {
        &self.lanes
    }
}

impl<T> Future for Call<T> {
    type Output = Result<T, CallError>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.get_mut().poll_result(Some(context))
    }
}

impl<T> Drop for Call<T> {
    fn drop(&mut self) {
        if !self.result_taken {
            if self.cancel_on_drop {
                self.cancel();
            }
            self.slot.abandon();
        }
    }
}

impl<T> fmt::Debug for Call<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Call").field("ended", &self.slot.has_ended()).finish_non_exhaustive()
    }
}
