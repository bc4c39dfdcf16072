//! A step's results one by one, in the order in which its calls end.
//!
//! Each call has a waker of its own, which puts the call's index in a queue. So a result costs the same however wide
//! the step is. While the queue is empty the waiter waits for a *bell*, which is a [`Call`] that any of those wakers
//! ends. It thus reads its own replies, as the waiter of any call does.

use std::collections::VecDeque;
use std::fmt;
use std::future::poll_fn;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Wake, ready};

use bytes::Bytes;
use lanebreak_proto::Time;

use crate::calling::stopwatch::Stopwatch;
use crate::calling::wait;
use crate::lanes::express::{self, Partition, Polls};
use crate::lanes::slot::{Ending, Slot};
use crate::{Call, CallError};

/// The results of a [step](crate::Step::arrivals) as they arrive, each with the index of its call.
///
/// Dropping it cancels the calls that have not ended.
pub struct Arrivals<T = Bytes> {
    /// `None` for those whose results have been given.
    calls: Vec<Option<Call<T>>>,
    left: usize,
    queue: Arc<Queue>,
    /// The partition that the waiter reads. `None` for a step of no calls.
    partition: Option<Partition>,
    bell: Option<Call<()>>,
    polls: Polls,
    stopwatch: Stopwatch,
}

#[derive(Default)]
struct Queue(Mutex<Ended>);

#[derive(Default)]
struct Ended {
    indices: VecDeque<usize>,
    /// Dropping this rings the bell.
    bell: Option<Ending>,
}

/// The waker of one call.
struct Herald {
    queue: Arc<Queue>,
    index: usize,
}

impl<T> Arrivals<T> {
    pub(crate) fn new(mut calls: Vec<Call<T>>, stopwatch: Stopwatch) -> Self {
        let (queue, partition) =
            (Arc::<Queue>::default(), calls.first().map(|call| call.partition().clone()));
        for (index, call) in calls.iter_mut().enumerate() {
            let is_read = partition.as_ref().is_some_and(|partition| partition.is(call.partition()));
            call.wake_when_ended(Arc::new(Herald { queue: queue.clone(), index }).into(), is_read);
        }
        let calls = Vec::from_iter(calls.into_iter().map(Some));
        Self { left: calls.len(), calls, stopwatch, queue, partition, bell: None, polls: Polls::default() }
    }

    /// The next result, or `None` after the last. No result is lost if this future is dropped.
    pub async fn next(&mut self) -> Option<(usize, Result<T, CallError>)> {
        poll_fn(|context| self.poll_next(context)).await
    }

    /// The same results for a thread, which blocks for each.
    pub fn wait(mut self) -> impl Iterator<Item = (usize, Result<T, CallError>)> {
        std::iter::from_fn(move || wait::block_on(self.next()))
    }

    /// How many results are still to be given.
    pub fn left(&self) -> usize {
        self.left
    }

    /// [`next`](Self::next), for making a stream or a future of your own.
    pub fn poll_next(&mut self, context: &mut Context<'_>) -> Poll<Option<(usize, Result<T, CallError>)>> {
        let Some(partition) = self.partition.as_ref().filter(|_| self.left > 0) else {
            return Poll::Ready(None);
        };
        loop {
            let mut ended = self.queue.lock();
            if let Some(index) = ended.indices.pop_front() {
                drop(ended);
                // A call that ends just as it gets its waker is named twice.
                let Some(mut call) = self.calls[index].take() else { continue };
                (self.left, self.bell) = (self.left - 1, None);
                self.stopwatch.took(std::iter::once(index));
                return Poll::Ready(Some((index, call.take_result())));
            }
            let bell = self.bell.get_or_insert_with(|| {
                let slot = Slot::until(Time::NEVER);
                ended.bell = Some(Ending::new(slot.clone()));
                Call::new(slot, partition.clone(), None, |_, _| ()).detached()
            });
            drop(ended);
            ready!(bell.poll_ended(context, &mut self.polls));
            self.bell = None;
        }
    }
}

impl<T> Drop for Arrivals<T> {
    fn drop(&mut self) {
        self.partition.iter().for_each(|partition| express::end_polls(partition, &mut self.polls));
        self.calls.drain(..).flatten().for_each(Call::drop_in_background);
    }
}

impl<T> fmt::Debug for Arrivals<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Arrivals").field("left", &self.left).finish_non_exhaustive()
    }
}

impl Queue {
    fn lock(&self) -> MutexGuard<'_, Ended> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Wake for Herald {
    fn wake(self: Arc<Self>) {
        let mut ended = self.queue.lock();
        ended.indices.push_back(self.index);
        let bell = ended.bell.take();
        drop(ended);
        drop(bell);
    }
}
