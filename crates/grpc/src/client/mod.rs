//! The client's end: a `tower` service that opens a stream for each request.

mod driver;

use std::fmt;
use std::future::pending;
use std::hash::{BuildHasher, RandomState};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures_util::future::BoxFuture;
use http::{Request, Response};
use http_body::{Body, Frame};
use lanebreak::{BindError, Endpoint, Method, Peer, ToPeer};
use tokio::sync::oneshot;
use tonic::Status;
use tower::BoxError;

use self::driver::Driver;
use crate::pipe::{CHUNK_BYTES, Pipe};
use crate::timing::Deadline;
use crate::wire::{Ask, Chunk, Head, StreamId};
use crate::{METHOD, status};

/// The way to one gRPC server, for a generated client: `GreeterClient::new(channel)`.
///
/// Clones are cheap. It has no connection to lose: a server that comes back is simply there again.
#[derive(Clone, Debug)]
pub struct Channel {
    endpoint: Endpoint,
    peer: Target,
    method: Method,
}

/// A [`Peer`] that can be kept.
#[derive(Clone, Debug)]
enum Target {
    Address(SocketAddr),
    Name(Arc<str>),
}

impl ToPeer for Target {
    fn to_peer(&self) -> Peer<'_> {
        match self {
            Self::Address(address) => Peer::Address(*address),
            Self::Name(name) => Peer::Name(name),
        }
    }
}

impl fmt::Display for Target {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Address(address) => address.fmt(out),
            Self::Name(name) => name.fmt(out),
        }
    }
}

impl Channel {
    /// A channel to `peer`, given as an address or `"HOST:PORT"`, on an endpoint of its own with the keys that
    /// `LANEBREAK_KEY_FILE` names. Channels to many servers should share an endpoint: see [`new`](Self::new).
    pub fn to(peer: impl ToPeer) -> Result<Self, BindError> {
        let dual_stack = Endpoint::builder().bind("[::]:0");
        Ok(Self::new(&dual_stack.or_else(|_| Endpoint::builder().bind("0.0.0.0:0"))?, peer))
    }

    /// A channel to `peer` on your endpoint.
    pub fn new(endpoint: &Endpoint, peer: impl ToPeer) -> Self {
        let peer = match peer.to_peer() {
            Peer::Address(address) => Target::Address(address),
            Peer::Name(name) => Target::Name(name.into()),
        };
        Self { endpoint: endpoint.clone(), peer, method: METHOD }
    }

    /// Calls the [`Server`](crate::Server) that the peer has under `method`, where it has more than one.
    #[must_use]
    pub fn with_method(self, method: impl Into<Method>) -> Self {
        Self { method: method.into(), ..self }
    }

    async fn exchange<B>(self, request: Request<B>) -> Result<Response<ResponseBody>, Status>
    where
        B: Body<Data = Bytes, Error: Into<BoxError>> + Send + 'static,
    {
        let (request, body) = request.into_parts();
        let deadline = Deadline::of(&request.headers, tokio::time::Instant::now());
        let (requests, responses) = (Pipe::default(), Pipe::default());
        let head = Head { headers: request.headers, ..Head::default() };
        let mut filling = Box::pin(fill_or_fail(requests.clone(), head, body));
        tokio::select! {
            biased;
            status = &mut filling => return Err(status),
            () = requests.sendable() => {}
        }

        let first = requests.take(CHUNK_BYTES);
        let unsent = first.end.is_none().then_some(requests);
        let mut stream =
            Opened { channel: self, id: StreamId(RandomState::new().hash_one(())), ended: false };
        let opened_at = tokio::time::Instant::now();
        let answer = stream.open(Ask::Open(request.uri, first), deadline).await?;
        responses.write(answer);
        let keeping = (!stream.ended)
            .then(|| Driver::new(stream, opened_at, deadline).spawn(filling, unsent, &responses));

        let Head { status, headers } = responses.take_head().await?;
        let mut response = Response::new(ResponseBody { responses, _keeping: keeping });
        (*response.status_mut(), *response.headers_mut()) = (status, headers);
        Ok(response)
    }
}

impl<B> tower::Service<Request<B>> for Channel
where
    B: Body<Data = Bytes, Error: Into<BoxError>> + Send + 'static,
{
    type Response = Response<ResponseBody>;
    type Error = Status;
    type Future = BoxFuture<'static, Result<Self::Response, Status>>;

    fn poll_ready(&mut self, _: &mut Context) -> Poll<Result<(), Status>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: Request<B>) -> Self::Future {
        Box::pin(self.clone().exchange(request))
    }
}

/// Returns only if the request's body fails, which is the caller's own doing.
async fn fill_or_fail<B: Body<Data = Bytes, Error: Into<BoxError>>>(
    requests: Pipe,
    head: Head,
    body: B,
) -> Status {
    let cancelled = |error| Status::cancelled(format!("the request broke off: {error}"));
    let filled = requests.fill(head, body).await.map_err(Into::into);
    match filled {
        Ok(()) => pending().await,
        Err(error) => error.downcast::<Status>().map_or_else(cancelled, |status| *status),
    }
}

/// A stream that the server may be keeping. Dropping this tells it not to.
struct Opened {
    channel: Channel,
    id: StreamId,
    /// The first answer was the last, so the server has kept nothing.
    ended: bool,
}

impl Opened {
    /// Makes the first call, once, and ties the stream to the address that it went to.
    async fn open(&mut self, open: Ask, deadline: Deadline) -> Result<Chunk, Status> {
        let Channel { endpoint, peer, method } = &self.channel;
        let mut call = endpoint.with_timeout(deadline.time_left()).call(peer, *method, open.encode(self.id));
        drop(open);
        let answer = (&mut call).await;
        if let Some(address) = call.peer() {
            self.channel.peer = Target::Address(address);
        }
        let answer = answer.map_err(|error| {
            self.ended = error.outcome() == lanebreak::Outcome::NotExecuted;
            status::of_open(&error, deadline.time_left().is_zero())
        })?;
        let chunk = Chunk::decode(answer).map_err(status::unknown)?;
        self.ended = chunk.end.is_some();
        Ok(driver::judged(chunk, deadline))
    }
}

impl Drop for Opened {
    fn drop(&mut self) {
        if !self.ended {
            let Channel { endpoint, peer, method } = &self.channel;
            endpoint.send(peer, *method, Ask::Close.encode(self.id));
        }
    }
}

/// The body of a [`Channel`]'s response. Dropping it cancels the call.
pub struct ResponseBody {
    responses: Pipe,
    /// The stream's driver runs for as long as this is kept.
    _keeping: Option<oneshot::Receiver<()>>,
}

impl Body for ResponseBody {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        Pin::new(&mut self.responses).poll_frame(context)
    }

    fn is_end_stream(&self) -> bool {
        self.responses.is_end_stream()
    }
}
