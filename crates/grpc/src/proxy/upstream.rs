//! The sidecar beside a server: a `tower` service that passes each request on over HTTP/2.
//!
//! It says "not executed" only of a request that was never written, or that the server refused unread. It never
//! resets a stream with `CANCEL`, which a tonic server shows to its handler as the clean end of the requests.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use h2::client::SendRequest;
use h2::{Reason, RecvStream, SendStream};
use http::uri::{Authority, InvalidUri, Scheme};
use http::{Request, Response, Uri};
use http_body::{Body as _, Frame};
use tokio::net::TcpStream;
use tokio::sync::{Mutex, oneshot};
use tokio::time::timeout;
use tonic::Status;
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
    connection: Arc<Mutex<Option<SendRequest<Bytes>>>>,
}

impl Upstream {
    /// The server at `HOST:PORT`.
    pub fn new(address: &str) -> Result<Self, InvalidUri> {
        Ok(Self { address: address.parse()?, connection: Arc::default() })
    }

    async fn forward(self, request: Request<Body>) -> Result<Response<Body>, Status> {
        let (mut head, body) = request.into_parts();
        let starting = async {
            head.uri = self.absolute(&head.uri)?;
            let mut connection = timeout(CONNECT_WITHIN, self.connection()).await??;
            Ok::<_, BoxError>(connection.send_request(Request::from_parts(head, ()), false)?)
        };
        let (response, requests) = starting.await.map_err(|error| self.not_reached(error))?;
        let (wanted, keeping) = oneshot::channel();
        tokio::spawn(send_or_reset(body, requests, wanted));
        match response.await {
            Ok(response) => Ok(response.map(|stream| Body::new(Responses { stream, _keeping: keeping }))),
            Err(error) if error.reason() == Some(Reason::REFUSED_STREAM) => {
                Err(self.not_reached(error.into()))
            }
            Err(error) => Err(broke_off(error)),
        }
    }

    fn not_reached(&self, why: BoxError) -> Status {
        status::not_executed(format_args!("the gRPC server at {} cannot be reached: {why}", self.address))
    }

    /// The server sees the authority that the client gave, if it gave one.
    fn absolute(&self, uri: &Uri) -> Result<Uri, http::uri::InvalidUriParts> {
        let mut parts = uri.clone().into_parts();
        parts.scheme = Some(Scheme::HTTP);
        parts.authority.get_or_insert_with(|| self.address.clone());
        Uri::from_parts(parts)
    }

    async fn connection(&self) -> Result<SendRequest<Bytes>, BoxError> {
        let mut kept = self.connection.lock().await;
        if let Some(sender) = kept.clone()
            && let Ok(sender) = sender.ready().await
        {
            return Ok(sender);
        }
        let socket = TcpStream::connect(self.address.as_str()).await?;
        socket.set_nodelay(true)?;
        let (sender, connection) = h2::client::Builder::new()
            .initial_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_header_list_size(HEADER_LIST_BYTES)
            .enable_push(false)
            .handshake(socket)
            .await?;
        tokio::spawn(connection);
        Ok(kept.insert(sender).clone())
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

/// Holds `stream` for as long as its response is wanted, since h2 sends `CANCEL` for a stream that nobody holds.
async fn send_or_reset(body: Body, mut stream: SendStream<Bytes>, mut wanted: oneshot::Sender<()>) {
    tokio::select! {
        Err(_) = send(body, &mut stream) => {}
        () = wanted.closed() => {}
    }
    // This sends nothing if both directions have ended.
    stream.send_reset(Reason::INTERNAL_ERROR);
}

/// Fails only if `body` does. If the server stops reading, its response says why.
async fn send(mut body: Body, stream: &mut SendStream<Bytes>) -> Result<(), Status> {
    while let Some(frame) = poll_fn(|context| Pin::new(&mut body).poll_frame(context)).await {
        if let Ok(data) = frame?.into_data()
            && send_data(data, stream).await.is_none()
        {
            return Ok(());
        }
    }
    let _ = stream.send_data(Bytes::new(), true);
    Ok(())
}

/// No faster than the server's window allows. `None` if it will take no more.
async fn send_data(mut data: Bytes, stream: &mut SendStream<Bytes>) -> Option<()> {
    while !data.is_empty() {
        stream.reserve_capacity(data.len());
        while stream.capacity() == 0 {
            poll_fn(|context| stream.poll_capacity(context)).await?.ok()?;
        }
        let piece = data.split_to(stream.capacity().min(data.len()));
        stream.send_data(piece, false).ok()?;
    }
    Some(())
}

struct Responses {
    stream: RecvStream,
    _keeping: oneshot::Receiver<()>,
}

impl http_body::Body for Responses {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let stream = &mut self.stream;
        let frame = match ready!(stream.poll_data(context)) {
            Some(Ok(data)) => {
                stream.flow_control().release_capacity(data.len()).map(|()| Some(Frame::data(data)))
            }
            Some(Err(error)) => Err(error),
            None => ready!(stream.poll_trailers(context)).map(|trailers| trailers.map(Frame::trailers)),
        };
        Poll::Ready(frame.map_err(broke_off).transpose())
    }

    fn is_end_stream(&self) -> bool {
        self.stream.is_end_stream()
    }
}

fn broke_off(error: h2::Error) -> Status {
    status::unknown(format_args!("the gRPC server behind the proxy broke off the call: {error}"))
}
