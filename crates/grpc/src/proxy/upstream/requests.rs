//! A call's requests on their way to the server. They end cleanly only after a whole message.

use std::future::poll_fn;
use std::pin::Pin;

use bytes::Bytes;
use http_body::Body as _;
use tonic::Status;
use tonic::body::Body;

use crate::proxy::whole_messages::Boundaries;

pub struct Requests {
    body: Body,
    boundaries: Boundaries,
}

impl Requests {
    pub fn new(body: Body) -> Self {
        Self { body, boundaries: Boundaries::default() }
    }

    /// The next data, and whether the client ended its requests with it. gRPC gives requests no trailers, so any are left out.
    pub async fn next(&mut self) -> Result<(Bytes, bool), Status> {
        let frame = poll_fn(|context| Pin::new(&mut self.body).poll_frame(context)).await.transpose()?;
        let has_ended = frame.is_none() || self.body.is_end_stream();
        let data = frame.and_then(|frame| frame.into_data().ok()).unwrap_or_default();
        self.boundaries.last_in(&data);
        // gRPC's C core would drop the part of a message, and show its handler a clean end.
        if has_ended && !self.boundaries.is_at_one() {
            return Err(Status::internal("the client ended its requests in the middle of a message"));
        }
        Ok((data, has_ended))
    }
}

#[cfg(test)]
#[path = "requests_tests.rs"]
mod tests;
