//! A call that has been started, and how each kind of waiter waits for it.

use std::fmt;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use bytes::Bytes;
use tracing::Span;

use crate::CallError;
use crate::calling::names::Name;
use crate::calling::wait;
use crate::lanes::express::{self, Command, Partition, Polls, ReadRequest};
use crate::lanes::slot::{Slot, Waiter};
use crate::lanes::spans;

/// A call under way. It is a future, on any executor, and can also be waited for without one.
///
/// It goes on whether or not it is polled. Dropping it cancels it.
pub struct Call<T = Bytes> {
    pub(crate) slot: Slot,
    partition: Partition,
    /// Makes the result from the response, or from the caller's own buffer in the slot.
    output: fn(Bytes, &Slot) -> T,
    span: Span,
    polls: Polls,
    /// Held while the waiter cannot read the reply itself.
    read_requests: Option<ReadRequest>,
    deadline_is_watched: bool,
    cancel_on_drop: bool,
    result_taken: bool,
}

impl<T> Call<T> {
    pub(crate) fn new(
        slot: Slot,
        partition: Partition,
        name: Option<Arc<Name>>,
        output: fn(Bytes, &Slot) -> T,
    ) -> Self {
        name.into_iter().for_each(|name| slot.report_to(&name));
        Self {
            slot,
            partition,
            output,
            span: Span::none(),
            polls: Polls::default(),
            read_requests: None,
            deadline_is_watched: false,
            cancel_on_drop: true,
            result_taken: false,
        }
    }

    pub(crate) fn within(mut self, span: Span) -> Self {
        self.span = span;
        self
    }

    /// Blocks this thread until the call ends. Never do so in a handler that must not block.
    ///
    /// # Panics
    ///
    /// If the result has been taken already.
    pub fn wait(self) -> Result<T, CallError> {
        wait::block_on(self)
    }

    /// The result, once, if the call has ended. It never blocks.
    ///
    /// Once it has given the result, waiting for the call panics, whether by `wait`, by `await` or in a step.
    pub fn try_result(&mut self) -> Option<Result<T, CallError>> {
        if self.has_ended() {
            return (!self.result_taken).then(|| self.take_result());
        }
        self.request_reads();
        None
    }

    /// The role that its endpoint, name or service has given it.
    pub(crate) fn role(&self) -> Option<lanebreak_proto::RoleId> {
        self.slot.role(false)
    }

    /// The address that the call went to, or `None` while its peer's name is unresolved. A name or a service may move, so
    /// calls that must reach the same process as this one should use this.
    pub fn peer(&self) -> Option<SocketAddr> {
        self.slot.peer()
    }

    /// Asks that the call stop, and tells its handler. The result still comes, and says whether the handler
    /// ran.
    pub fn cancel(&self) {
        if !self.slot.has_ended() {
            self.slot.cancel();
            self.partition.submit(Command::Cancel(self.slot.clone()));
        }
    }

    /// The same call, but it goes on if it is dropped.
    pub fn detached(mut self) -> Self {
        self.cancel_on_drop = false;
        self
    }

    pub(crate) fn partition(&self) -> &Partition {
        &self.partition
    }

    /// Leaves the call to its step, which keeps only this of it.
    pub(crate) fn into_span(mut self) -> Span {
        (self.cancel_on_drop, self.result_taken) = (false, true);
        std::mem::replace(&mut self.span, Span::none())
    }

    /// From a latch, one of its step's calls.
    pub(crate) fn member(&self, index: usize) -> Self {
        Self::new(self.slot.of_call(index), self.partition.clone(), None, self.output)
    }

    /// From a latch that has ended, the results of its step's calls.
    pub(crate) fn take_results(mut self, spans: &mut [Span]) -> Vec<Result<T, CallError>> {
        self.result_taken = true;
        let results = self.slot.take_results(|response| (self.output)(response, &self.slot));
        spans.iter_mut().zip(&results).for_each(|(span, result)| spans::end_call(span, result));
        results
    }

    /// For a call that has ended.
    pub(crate) fn take_result(&mut self) -> Result<T, CallError> {
        let result = self.slot.take_result().expect("a call gives its result only once");
        (self.result_taken, self.read_requests) = (true, None);
        spans::end_call(&mut self.span, &result);
        result.map(|response| (self.output)(response, &self.slot))
    }

    /// Sees to it that somebody reads the reply, and that the waiter is woken. `polls` are the waiter's.
    pub(crate) fn poll_ended(&mut self, context: &mut Context<'_>, polls: &mut Polls) -> Poll<()> {
        if self.has_ended() {
            return Poll::Ready(());
        }
        let (mut polls_again, mut waiter) = (false, Waiter::default());
        let will_read = if let Some(has_time) = wait::blocking_thread_has_time() {
            while has_time && express::poll_socket(&self.partition, polls) && !self.slot.has_ended() {}
            self.slot.has_ended() || wait::read_while_blocked(&self.partition)
        } else if let Some((goes_on, is_read)) = self.poll_as_task(polls, &mut waiter) {
            polls_again = goes_on;
            is_read
        } else {
            express::has_event_loop(&self.partition)
        };
        if self.slot.has_ended() || self.slot.watch(waiter, context.waker()) {
            return Poll::Ready(());
        }
        if !will_read {
            self.request_reads();
        }
        self.watch_deadline();
        if polls_again {
            // Between two reads of the socket, the runtime's other tasks have their turn.
            #[cfg(feature = "tokio")]
            return std::pin::pin!(tokio::task::yield_now()).poll(context);
        }
        Poll::Pending
    }

    /// In a Tokio runtime, reads the socket once. Returns whether the `polls` go on, and whether the reply will be read. If the
    /// `waiter` is a task that is about to sleep, it learns how it is to be woken.
    #[cfg(feature = "tokio")]
    fn poll_as_task(&self, polls: &mut Polls, waiter: &mut Waiter) -> Option<(bool, bool)> {
        let lane = &self.partition.lanes().express;
        let runtime = tokio::runtime::Handle::try_current().ok()?;
        let reads = !lane.polls() && crate::base::io_driver::this_thread_may_read();
        // This task is awake, and need not be woken by its own read. Its deadline is watched once it has left a waker.
        if reads && self.deadline_is_watched {
            self.slot.unwatch();
        }
        let goes_on = reads
            && !express::is_spinning(&self.partition)
            && !self.partition.is_full_of_pages()
            && !(self.partition.is_corked() && lanebreak_udp::trial::on(0)) && !(lanebreak_udp::trial::on(5) && *polls == Polls::NotBegun)
            && express::poll_socket(&self.partition, polls);
        let is_read = goes_on || reads && express::read_on(&self.partition, &runtime);
        if !goes_on && !self.slot.has_ended() && tokio::task::try_id().is_some() {
            waiter.relay = lane.relays.on(&runtime).map(|relay| (relay.before_sleep(), relay));
        }
        reads.then_some((goes_on, is_read))
    }

    #[cfg(not(feature = "tokio"))]
    fn poll_as_task(&self, _: &mut Polls, _: &mut Waiter) -> Option<(bool, bool)> {
        None
    }

    /// For a waiter that will not poll this call. `is_read` says whether it reads the call's partition all the same.
    pub(crate) fn wake_when_ended(&mut self, waker: Waker, is_read: bool) {
        if self.slot.watch(Waiter::default(), &waker) {
            return waker.wake();
        }
        if !is_read {
            self.request_reads();
        }
        self.watch_deadline();
    }

    /// Like dropping it, but the endpoint's own thread sends the cancellation, together with any others.
    pub(crate) fn drop_in_background(mut self) {
        if std::mem::take(&mut self.cancel_on_drop) && !self.slot.has_ended() {
            self.slot.cancel();
            self.partition.post(Command::Cancel(self.slot.clone()));
        }
    }

    fn watch_deadline(&mut self) {
        if !std::mem::replace(&mut self.deadline_is_watched, true) {
            self.slot.guard(&self.partition.lanes().express.watchdog);
        }
    }

    fn has_ended(&self) -> bool {
        let lanes = self.partition.lanes();
        if !self.slot.has_ended()
            && (self.slot.is_overdue(lanes.clock.now()) || lanes.process.is_an_ancestor())
        {
            self.slot.expire();
        }
        self.slot.has_ended()
    }

    fn request_reads(&mut self) {
        self.read_requests.get_or_insert_with(|| ReadRequest::new(&self.partition));
    }
}

impl<T> Future for Call<T> {
    type Output = Result<T, CallError>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let call = self.get_mut();
        let mut polls = call.polls;
        let ended = call.poll_ended(context, &mut polls);
        call.polls = polls;
        ready!(ended);
        express::end_polls(&call.partition, &mut call.polls);
        Poll::Ready(call.take_result())
    }
}

impl<T> Drop for Call<T> {
    fn drop(&mut self) {
        if self.cancel_on_drop {
            self.cancel();
        }
        if !self.result_taken {
            self.slot.abandon();
        }
    }
}

impl<T> fmt::Debug for Call<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Call").field("ended", &self.slot.has_ended()).finish_non_exhaustive()
    }
}

#[cfg(test)]
#[path = "call_tests.rs"]
mod tests;
