//! Makes a call again while it is refused as not executed.
//!
//! A client's retry policy cannot do that safely. It sees only the code, and its library also says `UNAVAILABLE` of a call
//! that ran, if the proxy dies.
//!
//! What must stay true: each attempt reads the request from its start, and only the latest can see it end.

use std::pin::{Pin, pin};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use http::{Request, Response};
use http_body::{Body, Frame};
use lanebreak_stream::PIECE_BYTES;
use tokio::time::{Instant, sleep};
use tonic::Status;
use tower::ServiceExt;

use crate::budget::{Budget, Charge};
use crate::proxy::data::Received;
use crate::proxy::lock;
use crate::{Channel, ResponseBody, status, timeout};

const FIRST_BACKOFF: Duration = Duration::from_millis(25);
const MAX_BACKOFF: Duration = Duration::from_millis(400);
/// More than both ends of a stream take in before its handler reads.
const MAX_KEPT_BYTES: usize = 8 << 20;
/// What the copies of requests that are longer than a piece share.
const SHARED_KEPT_BYTES: usize = 256 << 20;

/// A channel whose calls are retried. Clones share their memory for copies.
#[derive(Clone, Debug)]
pub struct Retrying {
    channel: Channel,
    copies: Budget,
    /// For how long after its start a call may be made again.
    pub wait: Duration,
}

impl Retrying {
    pub fn new(channel: Channel, wait: Duration) -> Self {
        Self { channel, copies: Budget::new(PIECE_BYTES, SHARED_KEPT_BYTES), wait }
    }

    pub async fn call(self, request: Request<Received>) -> Result<Response<ResponseBody>, Status> {
        let ((mut head, body), began, mut backoff) = (request.into_parts(), Instant::now(), FIRST_BACKOFF);
        let timeout = timeout::of(&head.headers).unwrap_or(Duration::MAX);
        let time_left = || self.wait.min(timeout).saturating_sub(began.elapsed());
        let kept = Some((Vec::new(), self.copies.open()));
        let tape = Arc::new(Mutex::new(Tape { body, kept, unplayed: Bytes::new(), attempt: 0 }));
        loop {
            let (next_head, attempted) = (head.clone(), Instant::now());
            let body = Playback { tape: tape.clone(), attempt: lock(&tape).attempt };
            let mut attempt = pin!(self.channel.clone().oneshot(Request::from_parts(head, body)));
            let Ok(result) = tokio::time::timeout(time_left(), &mut attempt).await else {
                lock(&tape).kept = None;
                drop(next_head);
                return attempt.await;
            };
            // The next attempt may take as long as this one, as at a silent host.
            let pause = result.as_ref().err().and_then(status::retry_after).map(|asked| asked.max(backoff));
            let pause = pause.filter(|&pause| pause + attempted.elapsed() < time_left());
            let Some(pause) = pause.filter(|_| lock(&tape).rewind()) else {
                lock(&tape).kept = None;
                return result;
            };
            sleep(pause).await;
            (head, backoff) = (next_head, MAX_BACKOFF.min(2 * backoff));
            timeout::shorten_to(began.into_std().checked_add(timeout), &mut head.headers);
        }
    }
}

/// A request's body, which can be read again.
struct Tape {
    body: Received,
    /// A copy of all that has been read of `body`, for as long as the call may be made again.
    kept: Option<(Vec<u8>, Charge)>,
    /// What earlier attempts have read and the latest has not.
    unplayed: Bytes,
    attempt: u64,
}

impl Tape {
    /// Returns whether there can be another attempt.
    fn rewind(&mut self) -> bool {
        let Some((kept, _)) = &self.kept else { return false };
        (self.unplayed, self.attempt) = (Bytes::copy_from_slice(kept), self.attempt + 1);
        true
    }

    /// After trailers or a failure, the body cannot be read again.
    fn record(&mut self, frame: &Result<Frame<Bytes>, h2::Error>) {
        self.kept = self.kept.take().and_then(|(mut kept, mut charge)| {
            kept.extend_from_slice(frame.as_ref().ok()?.data_ref()?);
            (kept.len() <= MAX_KEPT_BYTES && charge.raise_to(kept.len())).then_some((kept, charge))
        });
    }
}

/// The body of one attempt.
struct Playback {
    tape: Arc<Mutex<Tape>>,
    attempt: u64,
}

impl Body for Playback {
    type Data = Bytes;
    type Error = h2::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        let tape = &mut *lock(&self.tape);
        if tape.attempt != self.attempt {
            return Poll::Ready(Some(Err(h2::Reason::CANCEL.into())));
        }
        if !tape.unplayed.is_empty() {
            return Poll::Ready(Some(Ok(Frame::data(std::mem::take(&mut tape.unplayed)))));
        }
        let frame = ready!(Pin::new(&mut tape.body).poll_frame(context));
        Poll::Ready(frame.inspect(|frame| tape.record(frame)))
    }

    fn is_end_stream(&self) -> bool {
        let tape = lock(&self.tape);
        tape.attempt == self.attempt && tape.unplayed.is_empty() && tape.body.is_end_stream()
    }
}
