//! A body on its way to a gRPC client, in which a failure becomes trailers.
//!
//! Trailers in the middle of a message make the client's library report a parse error of its own, and hide
//! what is known about the call. So a message is held back until all of it is here.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use http_body::{Body, Frame};
use tonic::Status;

use crate::budget::{Budget, Charge};
use crate::wire;

/// What any call may hold back: four times the largest message that gRPC's clients take by default, with its prefix.
pub const ALLOWANCE_BYTES: usize = PREFIX_BYTES + (16 << 20);
/// What longer messages share. One that finds no room passes as it comes.
const SHARED_BYTES: usize = 1 << 30;
/// Shorter parts of a message are joined while they are held, so that they pin and cost no more than their length.
const JOINED_BYTES: usize = 16 << 10;
/// A flag and a length.
pub const PREFIX_BYTES: usize = 5;

/// For all the calls of one proxy.
pub fn budget() -> Budget {
    Budget::new(ALLOWANCE_BYTES, SHARED_BYTES)
}

pub struct WholeMessages<B> {
    /// `None` once it has ended.
    body: Option<B>,
    boundaries: Boundaries,
    held: Vec<Bytes>,
    /// What follows `held`.
    joined: Vec<u8>,
    held_bytes: usize,
    charge: Charge,
    released: VecDeque<Frame<Bytes>>,
}

impl<B> WholeMessages<B> {
    pub fn new(body: Option<B>, budget: &Budget) -> Self {
        let (boundaries, held, joined, held_bytes, released) = Default::default();
        Self { body, boundaries, held, joined, held_bytes, charge: budget.open(), released }
    }

    fn add_data(&mut self, mut data: Bytes) {
        if let Some(boundary) = self.boundaries.last_in(&data) {
            self.release();
            self.released.push_back(Frame::data(data.split_to(boundary)));
        }
        self.held_bytes += data.len();
        if data.len() < JOINED_BYTES {
            self.joined.extend_from_slice(&data);
        } else {
            self.close_joined();
            self.held.push(data);
        }
        if !self.charge.raise_to(self.held_bytes) {
            self.release();
        }
    }

    fn close_joined(&mut self) {
        self.held.extend((!self.joined.is_empty()).then(|| std::mem::take(&mut self.joined).into()));
    }

    fn release(&mut self) {
        self.close_joined();
        self.released.extend(self.held.drain(..).map(Frame::data));
        self.held_bytes = 0;
    }

    fn end(&mut self, trailers: Option<Frame<Bytes>>) {
        self.release();
        self.released.extend(trailers);
        self.body = None;
    }
}

impl<B: Body<Data = Bytes, Error = Status> + Unpin> Body for WholeMessages<B> {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        if self.released.is_empty() && self.held_bytes <= ALLOWANCE_BYTES {
            self.charge.clear();
        }
        while self.released.is_empty()
            && let Some(body) = &mut self.body
        {
            match ready!(Pin::new(body).poll_frame(context)).map(|frame| frame.map(Frame::into_data)) {
                Some(Ok(Ok(data))) => self.add_data(data),
                Some(Ok(Err(trailers))) => self.end(Some(trailers)),
                None => self.end(None),
                Some(Err(status)) => {
                    (self.held, self.joined) = Default::default();
                    self.end(Some(Frame::trailers(wire::trailers_of(&status))));
                }
            }
        }
        Poll::Ready(self.released.pop_front().map(Ok))
    }

    fn is_end_stream(&self) -> bool {
        self.released.is_empty() && self.held_bytes == 0 && self.body.as_ref().is_none_or(Body::is_end_stream)
    }
}

/// Follows gRPC's length-prefixed messages through bytes that are cut anywhere.
#[derive(Default)]
pub struct Boundaries {
    prefix_seen: usize,
    /// The message's length as far as its prefix has been seen, and after that how much of it is to come.
    left: u32,
}

impl Boundaries {
    /// Whether the bytes so far end with the end of a message.
    pub fn is_at_one(&self) -> bool {
        self.prefix_seen == 0
    }

    /// Where the last message that ends in `data` does so.
    pub fn last_in(&mut self, data: &[u8]) -> Option<usize> {
        let (mut at, mut last) = (0, None);
        while at < data.len() {
            if self.prefix_seen < PREFIX_BYTES {
                // The length's four bytes shift the flag out.
                self.left = self.left << 8 | u32::from(data[at]);
                (self.prefix_seen, at) = (self.prefix_seen + 1, at + 1);
            } else {
                let skipped = (data.len() - at).min(self.left as usize);
                (self.left, at) = (self.left - skipped as u32, at + skipped);
            }
            if self.prefix_seen == PREFIX_BYTES && self.left == 0 {
                (self.prefix_seen, last) = (0, Some(at));
            }
        }
        last
    }
}
