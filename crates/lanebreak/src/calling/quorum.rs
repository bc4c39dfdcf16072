//! A step that ends as soon as enough of its calls have succeeded, or too many have failed.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;

use crate::calling::wait;
use crate::{Arrivals, CallError, NoQuorum};

/// A step that waits for a [quorum](crate::Step::quorum). It gives the responses that made the quorum, in the order of
/// their arrival, each with the index of its call.
#[derive(Debug)]
#[must_use = "dropping a quorum cancels its calls"]
pub struct Quorum<T = Bytes> {
    /// `None` once it has ended.
    arrivals: Option<Arrivals<T>>,
    needed: usize,
    responses: Vec<(usize, T)>,
    errors: Vec<(usize, CallError)>,
}

impl<T> Quorum<T> {
    pub(crate) fn new(arrivals: Arrivals<T>, needed: usize) -> Self {
        Self { arrivals: Some(arrivals), needed, responses: Vec::new(), errors: Vec::new() }
    }

    /// Blocks this thread until the quorum is reached, or cannot be.
    pub fn wait(self) -> Result<Vec<(usize, T)>, NoQuorum> {
        wait::block_on(self)
    }
}

impl<T> Unpin for Quorum<T> {}

impl<T> Future for Quorum<T> {
    type Output = Result<Vec<(usize, T)>, NoQuorum>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let Self { arrivals, needed, responses, errors } = self.get_mut();
        let open = arrivals.as_mut().expect("a quorum gives its result only once");
        while (1..=open.left()).contains(&(*needed - responses.len()))
            && let Some((index, result)) = ready!(open.poll_next(context))
        {
            match result {
                Ok(response) => responses.push((index, response)),
                Err(error) => errors.push((index, error)),
            }
        }
        let calls = open.left() + responses.len() + errors.len();
        *arrivals = None;
        Poll::Ready(match responses.len() == *needed {
            true => Ok(std::mem::take(responses)),
            false => Err(NoQuorum { needed: *needed, calls, errors: std::mem::take(errors) }),
        })
    }
}
