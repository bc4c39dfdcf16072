//! A step: calls that are made together and waited for together.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use tracing::Span;

use crate::express::{self, Command, Polls};
use crate::{Arrivals, Call, CallError, Quorum, wait};

/// Calls that end as one. It gives a result for each, in the order given: one failure does not stop the
/// others.
///
/// Any calls can be [collected](Iterator::collect) into a step.
#[derive(Debug)]
pub struct Step<T = Bytes> {
    /// Calls that were made together are only their slots, and this ends when all of them have.
    latch: Option<Call<T>>,
    /// Theirs, up to the last that is enabled.
    spans: Vec<Span>,
    /// Calls that were collected.
    calls: Vec<Call<T>>,
    /// The calls from here on are known to have ended.
    ended_from: usize,
    polls: Polls,
}

impl<T> Step<T> {
    pub(crate) fn new(latch: Call<T>, spans: Vec<Span>) -> Self {
        let latch = Some(latch).filter(|latch| !latch.slot.calls().is_empty());
        Self { latch, spans, calls: Vec::new(), ended_from: 0, polls: Polls::default() }
    }

    /// Blocks this thread until every call has ended.
    pub fn wait(self) -> Vec<Result<T, CallError>> {
        wait::block_on(self)
    }

    /// The results as they arrive, each with the index of its call.
    #[must_use = "dropping the arrivals cancels their calls"]
    pub fn arrivals(self) -> Arrivals<T> {
        Arrivals::new(self.into_calls())
    }

    /// Ends as soon as `needed` calls have succeeded, or so many have failed that they cannot. The rest are then
    /// cancelled. Await it, or [`wait`](Quorum::wait).
    pub fn quorum(self, needed: usize) -> Quorum<T> {
        Quorum::new(self.arrivals(), needed)
    }

    /// The calls, to wait for one by one. In an overload each then waits or is shed by itself, and not with the whole step.
    pub fn into_calls(mut self) -> Vec<Call<T>> {
        if let Some(latch) = &self.latch {
            latch.partition().submit(Command::Split(latch.slot.clone()));
        }
        self.take_calls()
    }

    fn take_calls(&mut self) -> Vec<Call<T>> {
        let Some(latch) = self.latch.take() else { return std::mem::take(&mut self.calls) };
        self.spans.resize_with(latch.slot.calls().len(), Span::none);
        self.spans.drain(..).enumerate().map(|(index, span)| latch.member(index).within(span)).collect()
    }
}

impl<T> Drop for Step<T> {
    fn drop(&mut self) {
        self.take_calls();
    }
}

impl<T> FromIterator<Call<T>> for Step<T> {
    fn from_iter<I: IntoIterator<Item = Call<T>>>(calls: I) -> Self {
        let calls: Vec<_> = calls.into_iter().collect();
        Self { ended_from: calls.len(), calls, latch: None, spans: Vec::new(), polls: Polls::default() }
    }
}

impl<T> Unpin for Step<T> {}

impl<T> Future for Step<T> {
    type Output = Vec<Result<T, CallError>>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let Self { latch, spans, calls, ended_from, polls } = self.get_mut();
        if let Some(latch) = latch {
            ready!(latch.poll_ended(context, polls));
        }
        if let Some(latch) = latch.take() {
            express::end_polls(latch.partition(), polls);
            latch.partition().observe_step(latch.slot.calls().iter().map(|it| (it, latch.slot.deadline())));
            return Poll::Ready(latch.take_results(spans));
        }
        // The last call made is likely the last to end. Waiting for it first saves waking for each of the others.
        while let Some(call) = calls[..*ended_from].last_mut() {
            ready!(call.poll_ended(context, polls));
            *ended_from -= 1;
        }
        calls.first().inspect(|call| express::end_polls(call.partition(), polls));
        let slots = calls.iter().map(|call| (&*call.slot, call.slot.deadline()));
        calls.first().inspect(|call| call.partition().observe_step(slots));
        Poll::Ready(calls.drain(..).map(|mut call| call.take_result()).collect())
    }
}
