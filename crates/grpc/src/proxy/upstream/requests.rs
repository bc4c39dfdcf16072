//! A call's requests on their way to the server. They can be held back, to learn whether the call is unary.

use std::future::poll_fn;
use std::pin::Pin;

use bytes::Bytes;
use http_body::Body as _;
use lanebreak::MAX_TIMEOUT;
use lanebreak_stream::PIECE_BYTES;
use tonic::Status;
use tonic::body::Body;

use crate::budget::{Budget, Charge};
use crate::proxy::whole_messages::{Boundaries, PREFIX_BYTES};

pub struct Requests {
    /// What has been read ahead of `rest`. It is copied, so that short pieces pin no buffers.
    held: Vec<u8>,
    /// How much of `held` has been given out.
    taken: usize,
    charge: Charge,
    rest: Body,
    boundaries: Boundaries,
    /// How `rest` has ended.
    end: Option<Result<(), Status>>,
}

/// Why requests were not held to their end.
pub enum NotHeld {
    /// A second message has begun, or the client waits as only one that streams does.
    Streamed,
    NoRoom,
    Broken(Status),
}

impl Requests {
    pub fn new(body: Body, budget: &Budget) -> Self {
        Self {
            held: Vec::new(),
            taken: 0,
            charge: budget.open(),
            rest: body,
            boundaries: Boundaries::default(),
            end: None,
        }
    }

    /// Waits for at most one message and then the end, which is all that a unary call has. Dropping this loses nothing.
    pub async fn hold(&mut self) -> Result<(), NotHeld> {
        loop {
            let first_bytes =
                self.held.first_chunk().map(|&[_flag, ref length @ ..]: &[u8; PREFIX_BYTES]| {
                    PREFIX_BYTES + u32::from_be_bytes(*length) as usize
                });
            if first_bytes.is_some_and(|bytes| self.held.len() > bytes) {
                return Err(NotHeld::Streamed);
            }
            if let Some(end) = &self.end {
                return end.clone().map_err(NotHeld::Broken);
            }
            if !self.charge.raise_to(self.held.len()) {
                return Err(NotHeld::NoRoom);
            }
            let data = if self.held.len() == first_bytes.unwrap_or(0) {
                // A unary client has sent its next bytes already, and the call that brings them takes no longer than this.
                tokio::time::timeout(MAX_TIMEOUT, self.read()).await.map_err(|_| NotHeld::Streamed)?
            } else {
                self.read().await
            };
            self.held.extend_from_slice(&data);
        }
    }

    /// The next data, and whether the client ended its requests with it.
    pub async fn next(&mut self) -> Result<(Bytes, bool), Status> {
        let data = if !self.held.is_empty() {
            self.take_held()
        } else if self.end.is_none() {
            self.read().await
        } else {
            Bytes::new()
        };
        let end = self.end.clone().filter(|_| self.held.is_empty());
        Ok((data, end.transpose()?.is_some()))
    }

    /// A piece at a time, so that the sender sees the server's progress.
    fn take_held(&mut self) -> Bytes {
        let piece = self.held[self.taken..].chunks(PIECE_BYTES).next().unwrap_or_default().to_vec();
        self.taken += piece.len();
        if self.taken == self.held.len() {
            (self.held, self.taken) = Default::default();
            self.charge.clear();
        }
        piece.into()
    }

    /// gRPC gives requests no trailers, so any are left out.
    async fn read(&mut self) -> Bytes {
        let frame = poll_fn(|context| Pin::new(&mut self.rest).poll_frame(context)).await;
        let has_ended = frame.is_none() || self.rest.is_end_stream();
        let data = match frame.transpose() {
            Ok(frame) => frame.and_then(|frame| frame.into_data().ok()).unwrap_or_default(),
            Err(status) => {
                self.end = Some(Err(status));
                return Bytes::new();
            }
        };
        self.boundaries.last_in(&data);
        // gRPC's C core would drop the part of a message, and show its handler a clean end.
        let broken = || Status::internal("the client ended its requests in the middle of a message");
        self.end = has_ended.then(|| self.boundaries.is_at_one().then_some(()).ok_or_else(broken));
        data
    }
}

#[cfg(test)]
#[path = "requests_tests.rs"]
mod tests;
