//! Hands whole requests to another language, and takes their responses.
//!
//! What must stay true: a request counts against the server's limits until it is dropped, even if its call has ended.

use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Instant;

use bytes::Bytes;
use http::{HeaderMap, StatusCode};
use http_body_util::BodyExt;
use lanebreak::{HandlerError, MAX_MESSAGE_BYTES, Outcome};
use lanebreak_stream::{Exchange, Presence};
use tokio::sync::oneshot::error::TryRecvError;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tonic::{Code, Status};

use super::PREFIX_BYTES;
use super::legs::{Claim, Leg, Legs};
use crate::body::{Incoming, pieces_of};
use crate::budget::{Budget, Charge};
use crate::server::{self, fail, response_head};
use crate::{Server, status, wire};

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
        metadata: Budget::for_metadata(),
        max_message_bytes: memory_bytes.min(MAX_MESSAGE_BYTES),
        legs: Legs::default(),
        take: Box::new(take),
    });
    Server(lanebreak_stream::Server::new(move |exchange| intake.clone().handle(exchange)))
        .max_calls(MAX_CALLS)
}

struct Intake {
    places: Arc<Semaphore>,
    memory: Budget,
    metadata: Budget,
    max_message_bytes: usize,
    legs: Legs,
    take: Box<dyn Fn(Request) + Send + Sync>,
}

impl Intake {
    async fn handle(self: Arc<Self>, exchange: Exchange) -> Result<(), HandlerError> {
        let Exchange { peer, access, deadline, requests, mut responses, client, operation, .. } = exchange;
        let mut body = Incoming::request(requests);
        let admitted = server::admit(body.head().await?, &access, &self.metadata, deadline)?;
        let answering = async {
            let (uri, mut headers, _charge) = admitted?;
            let id = Leg::take_from(&mut headers).map(|leg| self.legs.check(leg)).transpose()?;
            let (message, _held) = self.admit(body).await?;
            let claim = id.map(|id| self.legs.claim(id)).transpose()?;

            let ((head, has_head), (rest, mut has_rest)) = (oneshot::channel(), oneshot::channel());
            let responder = Responder { head: Some(head), rest: Some(rest), claim, _held };
            let method = crate::roles::method_of(&uri).into();
            (self.take)(Request { method, headers, message, peer, deadline, responder, client });

            let mut head =
                Some(response_head(StatusCode::OK, has_head.await.map_err(no_answer)??, &operation));
            let (message, mut trailers) = match has_rest.try_recv() {
                Ok(rest) => rest,
                Err(TryRecvError::Closed) => return Err(no_answer(())),
                Err(TryRecvError::Empty) => {
                    responses.write(head.take(), None);
                    has_rest.await.map_err(no_answer)?
                }
            };
            status::disown_headers(&mut trailers);
            status::conclude(&operation, &trailers, Outcome::Executed);
            responses
                .write(head.into_iter().chain(pieces_of(&message)), Some(wire::encode_trailers(&trailers)));
            Ok(())
        };
        answering.await.or_else(|status| fail(responses, &operation, &status))
    }

    /// Reads the one message to the end of its stream. It is charged for as soon as its length is known.
    async fn admit(&self, mut body: Incoming) -> Result<(Vec<u8>, (OwnedSemaphorePermit, Charge)), Status> {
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
async fn read_past(body: &mut Incoming, message: &mut Vec<u8>, bytes: usize) -> Result<(), Status> {
    message.reserve_exact(bytes.saturating_sub(message.len()));
    while message.len() <= bytes
        && let Some(frame) = body.frame().await
    {
        message.extend_from_slice(&frame?.into_data().unwrap_or_default());
    }
    Ok(())
}

fn no_answer<T>(_: T) -> Status {
    status::unanswered("the handler gave no usable answer")
}
