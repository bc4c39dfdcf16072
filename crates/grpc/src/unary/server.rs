//! Hands whole requests to another language, and takes their responses.
//!
//! What must stay true: a request counts against the server's limits until it is dropped, even if its call has ended.

use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Instant;

use bytes::Bytes;
use futures_util::{TryFutureExt, stream};
use http::HeaderMap;
use http_body::{Body, Frame};
use http_body_util::{BodyExt, StreamBody};
use lanebreak::MAX_MESSAGE_BYTES;
use lanebreak_stream::Presence;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tonic::transport::server::TcpConnectInfo;
use tonic::{Code, Status};

use super::PREFIX_BYTES;
use super::legs::{Claim, Leg, Legs};
use crate::Server;
use crate::budget::{Budget, Charge};
use crate::status::{self, Attempts};
use crate::timeout::Deadline;

/// As many as `proxy in` takes.
const MAX_CALLS: u32 = 32_768;
/// A request this short is never refused for the memory that others hold.
const ALLOWANCE_BYTES: usize = 2 << 10;

/// A whole request, which its policy has allowed.
pub struct Request {
    /// `/package.Service/Method`.
    pub method: String,
    /// Its metadata, as gRPC writes it, with the caller's [role](crate::ROLE_KEY).
    pub headers: HeaderMap,
    /// With gRPC's prefix.
    pub message: Vec<u8>,
    /// The address of the caller's endpoint.
    pub peer: SocketAddr,
    /// When the caller stops waiting, if ever.
    pub deadline: Option<Instant>,
    /// The way back.
    pub responder: Responder,
    client: Presence,
}

impl Request {
    /// Refuses it if, by the clock, its caller has given up. After a pause, another thread may run before the call's timers do.
    pub fn unless_late(mut self) -> Option<Self> {
        if self.deadline.is_some_and(|deadline| deadline <= Instant::now()) {
            self.responder.refuse(Code::DeadlineExceeded.into(), "the call's deadline has passed");
        } else if self.client.is_lost() {
            self.responder.refuse(Code::Unavailable.into(), "the client was silent for too long");
        } else {
            return Some(self);
        }
        None
    }
}

/// Answers one call. Only the first answer counts. If it is dropped without one, the call's outcome is unknown.
pub struct Responder {
    head: Option<oneshot::Sender<Result<HeaderMap, Status>>>,
    rest: Option<oneshot::Sender<(Bytes, HeaderMap)>>,
    claim: Option<Claim>,
    _held: (OwnedSemaphorePermit, Charge),
}

impl Responder {
    /// Sends the response's metadata at once.
    pub fn send_headers(&mut self, headers: HeaderMap) {
        self.head.take().map(|head| head.send(Ok(headers)).is_ok());
    }

    /// Ends the call, with `headers` unless some have been sent. The `message` has gRPC's prefix unless it is empty, and the
    /// `trailers` have the status.
    pub fn respond(&mut self, headers: HeaderMap, message: Bytes, trailers: HeaderMap) {
        self.rest.take().map(|rest| rest.send((message, trailers)).is_ok());
        self.send_headers(headers);
    }

    /// Ends the call as not executed, with one of gRPC's codes, unless its headers have been sent.
    pub fn refuse(&mut self, code: i32, why: &str) {
        if let Some(head) = self.head.take() {
            self.claim.take().into_iter().for_each(Claim::give_up);
            let _ = head.send(Err(status::refused(code.into(), why)));
        }
        self.rest = None;
    }

    /// Ready if the call has ended without an answer: it was cancelled, ran out of time or lost its client.
    pub fn poll_cancelled(&mut self, context: &mut Context) -> Poll<()> {
        self.rest.as_mut().map_or(Poll::Pending, |rest| rest.poll_closed(context))
    }
}

/// A server that gives each request to `take`, which must not block. Requests that would hold more than `memory_bytes` together
/// are not executed.
pub fn serve(memory_bytes: usize, take: impl Fn(Request) + Send + Sync + 'static) -> Server {
    let intake = Arc::new(Intake {
        places: Arc::new(Semaphore::new(MAX_CALLS as usize)),
        memory: Budget::new(ALLOWANCE_BYTES, memory_bytes.min(Semaphore::MAX_PERMITS)),
        max_message_bytes: memory_bytes.min(MAX_MESSAGE_BYTES),
        legs: Legs::default(),
        take: Box::new(take),
    });
    Server::new(tower::service_fn(move |request| intake.clone().handle(request))).max_calls(MAX_CALLS)
}

struct Intake {
    places: Arc<Semaphore>,
    memory: Budget,
    max_message_bytes: usize,
    legs: Legs,
    take: Box<dyn Fn(Request) + Send + Sync>,
}

impl Intake {
    async fn handle(
        self: Arc<Self>,
        request: http::Request<tonic::body::Body>,
    ) -> Result<http::Response<impl Body<Data = Bytes, Error = Status>>, Status> {
        let (http::request::Parts { uri, mut headers, extensions, .. }, body) = request.into_parts();
        let attempts: &Attempts = extensions.get().expect("the server adds it");
        let peer = extensions.get().and_then(TcpConnectInfo::remote_addr).expect("the server adds it");
        let &Deadline(deadline) = extensions.get().expect("the server adds it");
        let client = extensions.get().cloned().expect("the server adds it");
        attempts.count_begun();
        let id = Leg::take_from(&mut headers).map(|leg| self.legs.check(leg));
        let id = id.transpose().inspect_err(|_| attempts.count_refused())?;
        let (message, _held) = self.admit(body).await.inspect_err(|_| attempts.count_refused())?;
        let claim = id.map(|id| self.legs.claim(id)).transpose().inspect_err(|_| attempts.count_refused())?;

        let ((head, has_head), (rest, has_rest)) = (oneshot::channel(), oneshot::channel());
        let responder = Responder { head: Some(head), rest: Some(rest), claim, _held };
        (self.take)(Request {
            method: crate::roles::method_of(&uri).into(),
            headers,
            message,
            peer,
            deadline,
            responder,
            client,
        });

        let headers = answered(has_head).await?.inspect_err(|_| attempts.count_refused())?;
        let frames =
            |(message, trailers)| stream::iter([Frame::data(message), Frame::trailers(trailers)].map(Ok));
        let mut response =
            http::Response::new(StreamBody::new(answered(has_rest).map_ok(frames).try_flatten_stream()));
        *response.headers_mut() = headers;
        Ok(response)
    }

    /// Reads the one message to the end of its stream. It is charged for as soon as its length is known.
    async fn admit(
        &self,
        mut body: tonic::body::Body,
    ) -> Result<(Vec<u8>, (OwnedSemaphorePermit, Charge)), Status> {
        let place = self.places.clone().try_acquire_owned();
        let place = place.map_err(|_| status::not_executed("the server runs as many handlers as it may"))?;
        let (mut message, mut charge) = (Vec::new(), self.memory.open());
        read_past(&mut body, &mut message, PREFIX_BYTES - 1).await?;
        let length =
            message.get(1..).and_then(<[u8]>::first_chunk).map_or(0, |&it| u32::from_be_bytes(it) as usize);
        if length > self.max_message_bytes {
            let why = format!("the request has {length} bytes, and may have {}", self.max_message_bytes);
            return Err(status::refused(Code::ResourceExhausted, why));
        }
        if !charge.raise_to(length) {
            return Err(status::not_executed("other requests hold the server's memory; try again later"));
        }
        read_past(&mut body, &mut message, PREFIX_BYTES + length).await?;
        if message.len() != PREFIX_BYTES + length {
            return Err(status::refused(Code::Internal, "the request is not one message"));
        }
        Ok((message, (place, charge)))
    }
}

/// Until `message` has more than so many `bytes`, or there are no more.
async fn read_past(body: &mut tonic::body::Body, message: &mut Vec<u8>, bytes: usize) -> Result<(), Status> {
    message.reserve_exact(bytes.saturating_sub(message.len()));
    while message.len() <= bytes
        && let Some(frame) = body.frame().await
    {
        message.extend_from_slice(&frame?.into_data().unwrap_or_default());
    }
    Ok(())
}

fn answered<T>(answer: oneshot::Receiver<T>) -> impl Future<Output = Result<T, Status>> {
    answer.map_err(|_| status::unanswered("the handler gave no usable answer"))
}
