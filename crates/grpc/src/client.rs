//! The client's end: a `tower` service that opens a stream for each request.

use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};

use bytes::Bytes;
use futures_util::future::BoxFuture;
use http::{HeaderMap, Request, Response, Uri};
use http_body::{Body, Frame};
use lanebreak::{BindError, Endpoint, Failure, Fault, Method, ToPeer};
use lanebreak_stream::{Client, Receiver, Sender};
use tokio::time::Instant;
use tonic::Status;
use tower::BoxError;

use crate::body::{self, Batch, Incoming};
use crate::{METHOD, status, timeout, wire};

/// The way to one gRPC server, for a generated client: `GreeterClient::new(channel)`.
///
/// Clones are cheap. It has no connection to lose: a server that comes back is simply there again.
#[derive(Clone, Debug)]
pub struct Channel(Client);

impl Channel {
    /// A channel to `peer`, given as an address or `"HOST:PORT"`, on an endpoint of its own with the keys that
    /// `LANEBREAK_KEY_FILE` names. Channels to many servers should share an endpoint: see [`new`](Self::new).
    pub fn to(peer: impl ToPeer) -> Result<Self, BindError> {
        Ok(Self::new(&Endpoint::builder().bind("0.0.0.0:0")?, peer))
    }

    /// A channel to `peer` on your endpoint.
    pub fn new(endpoint: &Endpoint, peer: impl ToPeer) -> Self {
        Self(Client::new(endpoint, peer, METHOD))
    }

    /// Calls the [`Server`](crate::Server) that the peer has under `method`, where it has more than one.
    #[must_use]
    pub fn with_method(self, method: impl Into<Method>) -> Self {
        Self(self.0.with_method(method))
    }

    pub(crate) fn patient(endpoint: &Endpoint, peer: impl ToPeer, method: Method) -> Self {
        Self(Client::new(endpoint, peer, method).patient())
    }

    async fn exchange<B>(self, request: Request<B>) -> Result<Response<ResponseBody>, Status>
    where
        B: Body<Data = Bytes, Error: Into<BoxError>> + Send + 'static,
    {
        let (request, body) = request.into_parts();
        let deadline = timeout::of(&request.headers).and_then(|timeout| Instant::now().checked_add(timeout));
        let head = request_head(&request.uri, &request.headers)?;
        drop(request);
        let ((mut sender, requests), mut body) = (lanebreak_stream::channel(), Box::pin(body));
        let first = Batch::first(head, body.as_mut()).await;
        let goes_on = first.send(&mut sender).map_err(broken_request)?;
        self.open(requests, Blame { deadline, request: goes_on.then(|| spawn_rest(sender, body)) }).await
    }

    /// For a request that is all there. The future needs no runtime.
    pub(crate) fn exchange_whole(
        self,
        head: Bytes,
        data: Bytes,
        deadline: Option<Instant>,
    ) -> impl Future<Output = Result<Response<ResponseBody>, Status>> {
        let (mut sender, requests) = lanebreak_stream::channel();
        sender.write([head].into_iter().chain(body::pieces_of(&data)), Some(Bytes::new()));
        self.open(requests, Blame { deadline, request: None })
    }

    async fn open(self, requests: Receiver, blame: Blame) -> Result<Response<ResponseBody>, Status> {
        let client =
            blame.deadline.into_iter().fold(self.0, |client, at| client.with_timeout(at - Instant::now()));
        let opened =
            client.open(requests).await.map_err(|error| status::of(&error, blame.is_past_deadline()))?;
        let mut responses = Incoming::new(opened, |error| match error.failure {
            // Only a head can be too long.
            Failure::Executed(Fault::ResponseTooLarge) => status::unknown(wire::Malformed),
            _ => status::of(&error, false),
        });
        let head = responses.head().await.map_err(|status| blame.judge(status))?;
        let mut response = Response::new(ResponseBody { responses, blame });
        (*response.status_mut(), *response.headers_mut()) =
            wire::decode_response_head(head).map_err(status::unknown)?;
        status::conclude_as_told(&response.body().responses.operation, response.headers());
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

/// The first item of a request.
pub(crate) fn request_head(uri: &Uri, headers: &HeaderMap) -> Result<Bytes, Status> {
    if wire::request_head_bytes(uri, headers) > wire::MAX_HEAD_BYTES {
        return Err(status::metadata_too_long());
    }
    Ok(wire::encode_request_head(uri, headers))
}

/// Sends the rest of a request until its stream ends. If its body fails, that cancels the stream, and the result says why.
fn spawn_rest<B>(mut sender: Sender, mut body: Pin<Box<B>>) -> Arc<OnceLock<Status>>
where
    B: Body<Data = Bytes, Error: Into<BoxError>> + Send + 'static,
{
    let failure = Arc::<OnceLock<_>>::default();
    let told = failure.clone();
    tokio::spawn(async move {
        tokio::select! {
            () = sender.stopped() => {}
            Err(error) = body::send_rest(&mut sender, body.as_mut()) => drop(told.set(broken_request(error))),
        }
    });
    failure
}

/// The failure of a request's body is the caller's own doing.
fn broken_request(error: BoxError) -> Status {
    let cancelled = |error| Status::cancelled(format!("the request broke off: {error}"));
    error.downcast::<Status>().map_or_else(cancelled, |status| status::disown(*status))
}

/// What this end knows of why a call failed, which counts before what the stream or the server says.
struct Blame {
    deadline: Option<Instant>,
    request: Option<Arc<OnceLock<Status>>>,
}

impl Blame {
    fn is_past_deadline(&self) -> bool {
        self.deadline.is_some_and(|deadline| Instant::now() >= deadline)
    }

    fn judge(&self, status: Status) -> Status {
        if self.is_past_deadline() {
            return status::deadline_exceeded();
        }
        self.request.as_ref().and_then(|failure| failure.get().cloned()).unwrap_or(status)
    }
}

/// The body of a [`Channel`]'s response. Dropping it cancels the call.
pub struct ResponseBody {
    responses: Incoming,
    blame: Blame,
}

impl Body for ResponseBody {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        Pin::new(&mut self.responses).poll_frame(context).map_err(|status| self.blame.judge(status))
    }

    fn is_end_stream(&self) -> bool {
        self.responses.is_end_stream()
    }
}

#[cfg(test)]
#[path = "client_tests.rs"]
mod tests;
