//! A request's body, of which the first frame can be read ahead to learn whether it is the last.

use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use http_body::{Body, Frame};
use tonic::Status;

type Next = Option<Result<Frame<Bytes>, Status>>;

pub struct Peeked {
    first: Option<Next>,
    rest: tonic::body::Body,
}

impl Peeked {
    pub fn new(body: tonic::body::Body) -> Self {
        Self { first: None, rest: body }
    }

    /// All of the body, if that has arrived, as it has for most unary calls. This does not wait.
    pub fn take_whole(&mut self) -> Option<Bytes> {
        if self.first.is_none()
            && let Poll::Ready(first) =
                Pin::new(&mut self.rest).poll_frame(&mut Context::from_waker(Waker::noop()))
        {
            self.first = Some(first);
        }
        let only = self.first.take_if(|first| !matches!(first, Some(Err(_))) && self.rest.is_end_stream())?;
        Some(only.and_then(|frame| frame.ok()?.into_data().ok()).unwrap_or_default())
    }
}

impl Body for Peeked {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Next> {
        self.first.take().map_or_else(|| Pin::new(&mut self.rest).poll_frame(context), Poll::Ready)
    }
}
