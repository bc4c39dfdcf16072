//! A step: calls that are made together and waited for together.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use tracing::Span;

use crate::calling::stopwatch::Stopwatch;
use crate::calling::wait;
use crate::lanes::express::{self, Command, Partition, Polls};
use crate::lanes::slot::Slot;
use crate::lanes::slow_steps::{self, TimedCall};
use crate::{Arrivals, Call, CallError, Quorum};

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
    /// Not once its [stopwatch](Self::take_stopwatch) has been taken.
    is_timed: bool,
}

impl<T> Step<T> {
    pub(crate) fn new(latch: Call<T>, spans: Vec<Span>) -> Self {
        let latch = Some(latch).filter(|latch| !latch.slot.calls().is_empty());
        Self { latch, spans, calls: Vec::new(), ended_from: 0, polls: Polls::default(), is_timed: true }
    }

    /// Blocks this thread until every call has ended.
    pub fn wait(self) -> Vec<Result<T, CallError>> {
        wait::block_on(self)
    }

    /// The results as they arrive, each with the index of its call.
    #[must_use = "dropping the arrivals cancels their calls"]
    pub fn arrivals(mut self) -> Arrivals<T> {
        let stopwatch = self.take_stopwatch();
        Arrivals::new(self.into_calls(), stopwatch)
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

    /// For a binding, whose application gets the results later than this step gives them. The step no longer times itself.
    #[doc(hidden)]
    pub fn take_stopwatch(&mut self) -> Stopwatch {
        match (std::mem::take(&mut self.is_timed), &self.latch) {
            (false, _) => Stopwatch::default(),
            (true, Some(latch)) => {
                let slots = (0..latch.slot.calls().len()).map(|index| latch.slot.of_call(index));
                Stopwatch::new(Some(latch.partition()), slots)
            }
            (true, None) => {
                let slots = self.calls.iter().map(|call| call.slot.clone());
                Stopwatch::new(self.calls.first().map(Call::partition), slots)
            }
        }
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
        Self {
            ended_from: calls.len(),
            calls,
            latch: None,
            spans: Vec::new(),
            polls: Polls::default(),
            is_timed: true,
        }
    }
}

impl<T> Unpin for Step<T> {}

impl<T> Future for Step<T> {
    type Output = Vec<Result<T, CallError>>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let Self { latch, spans, calls, ended_from, polls, is_timed } = self.get_mut();
        if let Some(latch) = latch {
            ready!(latch.poll_ended(context, polls));
        }
        if let Some(latch) = latch.take() {
            express::end_polls(latch.partition(), polls);
            if *is_timed {
                observe_together(latch.partition(), &latch.slot);
            }
            return Poll::Ready(latch.take_results(spans));
        }
        // The last call made is likely the last to end. Waiting for it first saves waking for each of the others.
        while let Some(call) = calls[..*ended_from].last_mut() {
            ready!(call.poll_ended(context, polls));
            *ended_from -= 1;
        }
        calls.first().inspect(|call| express::end_polls(call.partition(), polls));
        let slots = calls.iter().map(|call| &call.slot);
        calls.first().filter(|_| *is_timed).inspect(|call| observe(call.partition(), slots));
        Poll::Ready(calls.drain(..).map(|mut call| call.take_result()).collect())
    }
}

/// Times a step that was made as one, whose results are being taken now. Only a slow one has its calls looked at.
fn observe_together(partition: &Partition, latch: &Slot) {
    let lanes = partition.lanes();
    let duration = lanes.clock.now() - latch.calls()[0].timeline.issued_at();
    if lanes.slow_steps.is_slow(duration) {
        observe(partition, Vec::from_iter((0..latch.calls().len()).map(|index| latch.of_call(index))).iter());
    } else {
        partition.latencies().count_step(duration);
    }
}

/// Times a step whose results are all being taken now. Unlike a [`Stopwatch`], this allocates nothing.
fn observe<'a>(partition: &Partition, calls: impl Iterator<Item = &'a Slot> + Clone) {
    let unread = slow_steps::unread_for(partition.lanes().clock.now(), calls.clone());
    partition.observe_step(calls.map(move |slot| TimedCall { slot, unread }));
}
