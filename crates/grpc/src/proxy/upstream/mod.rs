//! The sidecar beside a server: a `tower` service that passes each request on over HTTP/2.
//!
//! It says "not executed" only of a request that was never written, or that the server refused unread.

mod connection;
mod interceptor;
mod pool;
mod requests;
mod sending;
mod socket;

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Instant;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use h2::Reason;
use http::uri::{InvalidUri, Scheme};
use http::{HeaderMap, Request, Response, Uri};
use http_body::Frame;
use lanebreak_stream::Presence;
use tonic::body::Body;
use tonic::{Code, Status};
use tower::BoxError;

use self::pool::{Lease, Pool};
use self::requests::Requests;
use self::sending::Sending;
use super::data::{self, Received};
use crate::status::{self, Attempts};
use crate::{timeout, wire};

/// h2 keeps the buffer in which it wrote a head, so a connection that has carried a longer one is not used again.
const MAX_KEPT_HEAD_BYTES: usize = 64 << 10;
/// h2 leaves out the trailers that its map has no room for, and says nothing. The map is full at 24,576 names, and may refuse
/// to grow somewhat sooner, if their hashes collide.
const MAX_NAMES: usize = 16_384;

/// A gRPC server that speaks plain HTTP/2, as a service for a [`Server`](crate::Server).
///
/// Each call has a connection to itself, so that none can stall or end another. Calls share connections only when this
/// process or the server has run out of file descriptors. Clones have the same connections.
#[derive(Clone, Debug)]
pub struct Upstream {
    pool: Arc<Pool>,
    server_checks_uploads: bool,
}

impl Upstream {
    /// The server at `HOST:PORT`. It is given calls only if it is grpc-go, grpc-java or tonic, or has the interceptor of
    /// Python's `lanebreak.grpc`. Another may take a cut upload for a whole one.
    pub fn new(address: &str) -> Result<Self, InvalidUri> {
        let pool = Arc::new(Pool::new(address.parse()?));
        Ok(Self { pool, server_checks_uploads: false })
    }

    /// Whether each handler that takes a stream of requests, if there is one, tells a cut upload from a whole one, such as by
    /// a last message that says so. The server is then given calls whatever its library.
    #[must_use]
    pub fn server_checks_uploads(self, server_checks_uploads: bool) -> Self {
        Self { server_checks_uploads, ..self }
    }

    async fn forward(self, request: Request<Body>) -> Result<Response<Body>, Status> {
        let (mut head, body) = request.into_parts();
        let deadline = timeout::of(&head.headers).and_then(|timeout| Instant::now().checked_add(timeout));
        let is_long = wire::request_head_bytes(&head.uri, &head.headers) > MAX_KEPT_HEAD_BYTES;
        let attempts = head.extensions.remove::<Attempts>().unwrap_or_default();
        attempts.count_begun();
        let not_reached = |why: BoxError| {
            attempts.count_refused();
            let address = &self.pool.address;
            why.downcast::<Status>().map_or_else(
                |why| {
                    status::not_executed(format_args!(
                        "the gRPC server at {address} cannot be reached: {why}"
                    ))
                },
                |refusal| *refusal,
            )
        };

        let starting = async {
            head.uri = self.absolute(&head.uri)?;
            let mut lease = self.pool.lend().await?;
            if !self.server_checks_uploads {
                // A call that is refused has not used its connection.
                let admitted = interceptor::admit(lease.connection(), &head.uri).await;
                admitted.inspect_err(|why| lease.is_reusable = why.is::<Status>())?;
            }
            // The call may have waited long for its connection.
            if head.extensions.get().is_some_and(Presence::is_lost) {
                return Err(status::not_executed(status::CLIENT_LOST).into());
            }
            timeout::shorten_to(deadline, &mut head.headers);
            let (response, stream) = lease.connection().start(Request::from_parts(head, ()))?;
            Ok::<_, BoxError>((
                response,
                Sending::start(Requests::new(body), stream, lease.connection()),
                lease,
            ))
        };
        let (response, sending, lease) = starting.await.map_err(not_reached)?;
        let probing = lease.connection().probing.clone();
        match probing.or_give_up(response).await {
            Ok(response) => check_head(response.headers(), &lease).map(|()| {
                response.map(|stream| {
                    let (received, filler) = data::receive(stream);
                    if !received.is_complete() {
                        tokio::spawn(async move { probing.or_give_up(filler.map(Ok)).await });
                    }
                    Body::new(Responses { received, lease, is_long, sending })
                })
            }),
            // Only a reset speaks of this stream. The same code in a `GOAWAY` does not.
            Err(error) if error.is_reset() && error.reason() == Some(Reason::REFUSED_STREAM) => {
                Err(not_reached(error.into()))
            }
            Err(error) => Err(broke_off(&lease, error)),
        }
    }

    /// The server sees the authority that the client gave, if it gave one.
    fn absolute(&self, uri: &Uri) -> Result<Uri, http::uri::InvalidUriParts> {
        let mut parts = uri.clone().into_parts();
        parts.scheme = Some(Scheme::HTTP);
        parts.authority.get_or_insert_with(|| self.pool.address.clone());
        Uri::from_parts(parts)
    }
}

impl tower::Service<Request<Body>> for Upstream {
    type Response = Response<Body>;
    type Error = Status;
    type Future = BoxFuture<'static, Result<Self::Response, Status>>;

    fn poll_ready(&mut self, _: &mut Context) -> Poll<Result<(), Status>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: Request<Body>) -> Self::Future {
        Box::pin(self.clone().forward(request))
    }
}

struct Responses {
    received: Received,
    lease: Lease,
    is_long: bool,
    sending: Sending,
}

impl http_body::Body for Responses {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let frame = ready!(Pin::new(&mut self.received).poll_frame(context));
        Poll::Ready(frame.map(|frame| {
            let frame = frame.map_err(|error| broke_off(&self.lease, error))?;
            frame.trailers_ref().map_or(Ok(()), |trailers| check_head(trailers, &self.lease))?;
            Ok(frame)
        }))
    }

    fn is_end_stream(&self) -> bool {
        self.received.is_end_stream()
    }
}

/// A connection whose call was cut short is closed. Servers take many resets on one connection for an attack.
impl Drop for Responses {
    fn drop(&mut self) {
        if self.received.is_complete() {
            self.sending.mark_answered();
            self.lease.is_reusable = !self.is_long;
        }
    }
}

/// Judges a response's headers or trailers.
fn check_head(headers: &HeaderMap, lease: &Lease) -> Result<(), Status> {
    if wire::decoded_bytes(headers) > wire::MAX_HEAD_BYTES {
        return Err(status::unanswered(socket::HEAD_TOO_LONG));
    }
    if headers.keys_len() > MAX_NAMES {
        return Err(status::unanswered(format_args!("its response's metadata has over {MAX_NAMES} names")));
    }
    // A C core that ends a connection, as at its shutdown, says `UNAVAILABLE` of the calls that it is running. Its words vary,
    // but `GOAWAY` comes first. On an open connection that status is the handler's own.
    let code = headers.get(Status::GRPC_STATUS).map(|code| Code::from_bytes(code.as_bytes()));
    if code != Some(Code::Unavailable) || lease.connection().is_open() {
        return Ok(());
    }
    // tonic panics on details that it cannot read.
    let mut headers = headers.clone();
    headers.remove(Status::GRPC_STATUS_DETAILS);
    let said = Status::from_header_map(&headers).expect("they have a code");
    Err(status::unanswered(format_args!("the gRPC server ended its connection: {}", said.message())))
}

fn broke_off(lease: &Lease, error: h2::Error) -> Status {
    if lease.connection().probing.is_given_up() {
        return status::unanswered("the gRPC server behind the proxy has stopped answering");
    }
    // h2 does not tell which rule was broken.
    if error.is_library() && error.is_reset() && error.reason() == Some(Reason::PROTOCOL_ERROR) {
        return status::unanswered(
            "the gRPC server's response breaks HTTP/2, as metadata named 'content-length', 'upgrade' or 'connection' does",
        );
    }
    status::unanswered(format_args!("the gRPC server behind the proxy broke off the call: {error}"))
}
