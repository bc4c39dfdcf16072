//! The sidecar beside a server: a `tower` service that passes each request on over HTTP/2.
//!
//! It says "not executed" only of a request that was never written, or that the server refused unread.

use std::error::Error;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::future::BoxFuture;
use http::uri::{Authority, InvalidUri, Scheme};
use http::{Request, Response, Uri};
use hyper::body::Incoming;
use hyper::client::conn::http2::{self, SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio::time::timeout;
use tonic::body::Body;
use tower::BoxError;

use super::{CONNECTION_WINDOW_BYTES, HEADER_LIST_BYTES, STREAM_WINDOW_BYTES};
use crate::status;

const CONNECT_WITHIN: Duration = Duration::from_secs(1);

/// A gRPC server that speaks plain HTTP/2, as a service for a [`Server`](crate::Server).
///
/// Clones share one connection, which is opened when it is needed and again after it has failed.
#[derive(Clone, Debug)]
pub struct Upstream {
    address: Authority,
    connection: Arc<Mutex<Option<SendRequest<Body>>>>,
}

impl Upstream {
    /// The server at `HOST:PORT`.
    pub fn new(address: &str) -> Result<Self, InvalidUri> {
        Ok(Self { address: address.parse()?, connection: Arc::default() })
    }

    async fn forward(self, mut request: Request<Body>) -> Result<Response<Incoming>, BoxError> {
        let unreachable = |why: BoxError| {
            status::not_executed(format_args!("the gRPC server at {} cannot be reached: {why}", self.address))
        };
        *request.uri_mut() = self.absolute(request.uri()).map_err(|error| unreachable(error.into()))?;
        let connected = timeout(CONNECT_WITHIN, self.connection()).await;
        let mut connection = connected.unwrap_or_else(|late| Err(late.into())).map_err(unreachable)?;
        connection.try_send_request(request).await.map_err(|mut failure| {
            let unsent = failure.take_message().is_some();
            let error = failure.into_error();
            if unsent || was_refused(&error) { unreachable(error.into()).into() } else { error.into() }
        })
    }

    /// The server sees the authority that the client gave, if it gave one.
    fn absolute(&self, uri: &Uri) -> Result<Uri, http::uri::InvalidUriParts> {
        let mut parts = uri.clone().into_parts();
        parts.scheme = Some(Scheme::HTTP);
        parts.authority.get_or_insert_with(|| self.address.clone());
        Uri::from_parts(parts)
    }

    async fn connection(&self) -> Result<SendRequest<Body>, BoxError> {
        let mut kept = self.connection.lock().await;
        if let Some(sender) = kept.as_ref().filter(|sender| !sender.is_closed()) {
            return Ok(sender.clone());
        }
        let socket = TcpStream::connect(self.address.as_str()).await?;
        socket.set_nodelay(true)?;
        let (sender, connection) = http2::Builder::new(TokioExecutor::new())
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_header_list_size(HEADER_LIST_BYTES)
            .handshake(TokioIo::new(socket))
            .await?;
        tokio::spawn(connection);
        Ok(kept.insert(sender).clone())
    }
}

impl tower::Service<Request<Body>> for Upstream {
    type Response = Response<Incoming>;
    type Error = BoxError;
    type Future = BoxFuture<'static, Result<Self::Response, BoxError>>;

    fn poll_ready(&mut self, _: &mut Context) -> Poll<Result<(), BoxError>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: Request<Body>) -> Self::Future {
        Box::pin(self.clone().forward(request))
    }
}

fn was_refused(error: &hyper::Error) -> bool {
    let cause = error.source().and_then(|cause| cause.downcast_ref::<h2::Error>());
    cause.and_then(h2::Error::reason) == Some(h2::Reason::REFUSED_STREAM)
}
