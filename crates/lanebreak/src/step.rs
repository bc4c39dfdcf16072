//! A step: calls that are made together and waited for together.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;

use crate::{Call, CallError, Polling, wait};

/// Calls that end as one. It gives a result for each, in the order given: one failure does not stop the
/// others.
///
/// Any calls can be [collected](Iterator::collect) into a step.
#[derive(Debug)]
pub struct Step<T = Bytes> {
    calls: Vec<Call<T>>,
    /// The results gathered so far, which are those of the first calls.
    results: Vec<Result<T, CallError>>,
}

impl<T> Step<T> {
    /// Blocks this thread until every call has ended.
    pub fn wait(mut self) -> Vec<Result<T, CallError>> {
        let polling =
            self.calls.first().map_or(Polling::Briefly, |call| call.lanes().settings.express_polling);
        wait::block_on(polling, |context| self.poll_results(context))
    }

    /// The calls whose results have not been gathered yet, to wait for one by one.
    pub fn into_calls(mut self) -> Vec<Call<T>> {
        self.calls.drain(..self.results.len());
        self.calls
    }

    fn poll_results(&mut self, mut context: Option<&mut Context<'_>>) -> Poll<Vec<Result<T, CallError>>> {
        // The last call made is likely the last to end. Sleeping on it first saves waking for each of the
        // others.
        if let (Some(context), Some(last)) = (context.as_deref_mut(), self.calls.last()) {
            ready!(last.poll_ended(context));
        }
        while let Some(call) = self.calls.get_mut(self.results.len()) {
            self.results.push(ready!(call.poll_result(context.as_deref_mut())));
        }
        self.calls.clear();
        Poll::Ready(std::mem::take(&mut self.results))
    }
}

impl<T> FromIterator<Call<T>> for Step<T> {
    fn from_iter<I: IntoIterator<Item = Call<T>>>(calls: I) -> Self {
        let calls: Vec<_> = calls.into_iter().collect();
        Self { results: Vec::with_capacity(calls.len()), calls }
    }
}

impl<T> Unpin for Step<T> {}

impl<T> Future for Step<T> {
    type Output = Vec<Result<T, CallError>>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.get_mut().poll_results(Some(context))
    }
}
