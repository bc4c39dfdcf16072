//! The server's end: a Lanebreak handler that runs a `tower` service.
//!
//! A call that is over by the time that its `Open` is answered leaves nothing behind, and has cost one task.
//! Any other is kept among the [`Streams`].

mod streams;
#[cfg(test)]
mod tests;

use std::convert::Infallible;
use std::error::Error;
use std::future::pending;
use std::net::{SocketAddr, ToSocketAddrs};
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use http::{Request, Response, Uri};
use http_body::Body;
use lanebreak::{BindError, Endpoint, Handler, HandlerError};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};
use tonic::Status;
use tonic::transport::server::TcpConnectInfo;
use tower::{BoxError, Service, ServiceExt};

use self::streams::{Key, Stream, Streams};
use crate::pipe::Pipe;
use crate::timing::{Deadline, SILENCE};
use crate::wire::{Ask, Chunk, Head, Malformed};
use crate::{METHOD, status};

/// The most data in the answer to an `Open`. That answer is not kept to be sent again, so it must be small enough
/// not to be refused under load.
const FIRST_ANSWER_BYTES: usize = 64 << 10;
const DEFAULT_MAX_CALLS: u32 = 16_384;

/// Runs the service on one request, and writes its response into a pipe. It never returns.
type Work = BoxFuture<'static, Infallible>;

/// Serves a generated gRPC service, or several in a `tonic::service::Routes`, or any `tower` service like them.
///
/// Clones are the same server. A handler is dropped when its call is cancelled, runs out of time or loses its
/// client; any task that still reads the requests then gets `ABORTED`.
#[derive(Clone)]
pub struct Server {
    start: Arc<dyn Fn(Request<tonic::body::Body>, Pipe) -> Work + Send + Sync>,
    streams: Arc<Streams>,
    /// One permit for each call in progress.
    places: Arc<Semaphore>,
    max_calls: u32,
}

impl Server {
    /// A server for `service`, which is cloned for each call.
    pub fn new<S, B>(service: S) -> Self
    where
        S: Service<Request<tonic::body::Body>, Response = Response<B>> + Clone + Send + Sync + 'static,
        S: Service<Request<tonic::body::Body>, Future: Send, Error: Into<BoxError>>,
        B: Body<Data = Bytes, Error: Into<BoxError>> + Send + 'static,
    {
        Self {
            start: Arc::new(move |request, responses| Box::pin(work(service.clone(), request, responses))),
            streams: Arc::default(),
            places: Arc::new(Semaphore::new(DEFAULT_MAX_CALLS as usize)),
            max_calls: DEFAULT_MAX_CALLS,
        }
    }

    /// How many calls may be in progress at once: 16,384 by default. More are answered `UNAVAILABLE`.
    #[must_use]
    pub fn max_calls(self, calls: u32) -> Self {
        Self { places: Arc::new(Semaphore::new(calls as usize)), max_calls: calls, ..self }
    }

    /// Serves for ever at `address`, on an endpoint of its own with the keys that `LANEBREAK_KEY_FILE` names.
    pub async fn serve(self, address: impl ToSocketAddrs) -> Result<(), BindError> {
        self.serve_with_shutdown(address, pending()).await
    }

    /// Like [`serve`](Self::serve) until `signal`. Then it finishes the calls that it has begun, and returns.
    pub async fn serve_with_shutdown(
        self,
        address: impl ToSocketAddrs,
        signal: impl Future<Output = ()>,
    ) -> Result<(), BindError> {
        let endpoint = Endpoint::builder().handle(METHOD, self.handler()).bind(address)?;
        signal.await;
        self.drain().await;
        endpoint.drain().await;
        Ok(())
    }

    /// For an endpoint of your own, to serve as [`METHOD`]. The service runs on the current Tokio runtime.
    ///
    /// # Panics
    ///
    /// Outside a Tokio runtime.
    pub fn handler(&self) -> Handler {
        let server = Arc::new(self.clone());
        Handler::tokio(move |call| server.clone().answer(call))
    }

    /// Answers new calls `UNAVAILABLE` for good, and returns when those in progress have ended. It comes before
    /// [`Endpoint::drain`], which would cut streams short.
    pub async fn drain(&self) {
        // The semaphore is fair, so each place that is or becomes free goes to this.
        let _all = self.places.acquire_many(self.max_calls).await;
        self.places.close();
    }

    /// How many calls the server is keeping between one Lanebreak call and the next.
    pub fn open_streams(&self) -> usize {
        self.streams.count()
    }

    async fn answer(self: Arc<Self>, call: lanebreak::Request) -> Result<Bytes, HandlerError> {
        let (client, answer_by) = (call.peer(), Instant::from(call.deadline()));
        let (id, ask) = Ask::decode(call.into_body())?;
        let key = Key { client, id };
        let stream = || self.streams.find(key, answer_by);
        Ok(match ask {
            Ask::Open(uri, chunk) => self.open(key, uri, chunk, answer_by).await?.encode(),
            Ask::Push(turn, chunk) => stream()?.push(turn, chunk).await?,
            Ask::Pull(turn) => stream()?.pull(turn).await?,
            Ask::Ping => stream().map(|_| Bytes::new())?,
            Ask::Close => stream().map(|stream| stream.close()).map(|()| Bytes::new())?,
        })
    }

    async fn open(
        &self,
        key: Key,
        uri: Uri,
        mut first: Chunk,
        answer_by: Instant,
    ) -> Result<Chunk, Malformed> {
        let Ok(place) = self.places.clone().try_acquire_owned() else {
            return Ok(Chunk::failing(status::not_executed(
                "the server is shutting down or has too many calls",
            )));
        };
        let (arrived, whole) = (Instant::now(), first.end.is_some());
        let head = first.head.take().ok_or(Malformed)?;
        let deadline = Deadline::of(&head.headers, arrived);
        let (requests, responses) = (Pipe::default(), Pipe::default());
        requests.write(first);
        let mut work = (self.start)(request(uri, head, key.client, requests.clone()), responses.clone());

        // A client with more to send needs its answer first.
        if whole {
            tokio::select! {
                biased;
                never = &mut work => match never {},
                _ = timeout(first_hold(deadline, answer_by - arrived), responses.sendable()) => {}
            }
        }
        let answer = responses.take(FIRST_ANSWER_BYTES);
        if answer.end.is_none() {
            self.streams.keep(key, Stream::new(requests, responses, arrived, place), work, deadline);
        }
        Ok(answer)
    }
}

/// How long an `Open` waits for the response: to the end if the deadline is that near, and otherwise for half
/// of what its Lanebreak call has left, which leaves the other half for the answer to travel.
fn first_hold(deadline: Deadline, call_time_left: Duration) -> Duration {
    if deadline.time_left() <= SILENCE { SILENCE } else { call_time_left / 2 }
}

fn request(uri: Uri, head: Head, client: SocketAddr, body: Pipe) -> Request<tonic::body::Body> {
    let mut request = Request::new(tonic::body::Body::new(body));
    (*request.uri_mut(), *request.headers_mut()) = (uri, head.headers);
    (*request.method_mut(), *request.version_mut()) = (http::Method::POST, http::Version::HTTP_2);
    // This is where tonic's `Request::remote_addr` looks.
    request.extensions_mut().insert(TcpConnectInfo { local_addr: None, remote_addr: Some(client) });
    request
}

async fn work<S, R, B>(service: S, request: R, responses: Pipe) -> Infallible
where
    S: Service<R, Response = Response<B>, Error: Into<BoxError>>,
    B: Body<Data = Bytes, Error: Into<BoxError>>,
{
    let responding = async {
        let (response, body) = service.oneshot(request).await.map_err(status_of)?.into_parts();
        let head = Head { status: response.status, headers: response.headers };
        responses.fill(head, body).await.map_err(status_of)
    };
    let responded = AssertUnwindSafe(responding).catch_unwind().await;
    if let Err(status) = responded.unwrap_or_else(|_| Err(status::panicked())) {
        responses.write(Chunk::failing(status));
    }
    pending().await
}

/// Only a service's own status is believed. tonic's guess for other errors may be one that clients retry.
fn status_of(error: impl Into<BoxError>) -> Status {
    let failed = |error: BoxError| {
        let causes = std::iter::successors(Some(&*error as &dyn Error), |&error| error.source());
        status::unknown(causes.map(ToString::to_string).collect::<Vec<_>>().join(": "))
    };
    error.into().downcast::<Status>().map_or_else(failed, |status| *status)
}
