use std::convert::Infallible;
use std::future::{pending, poll_fn};
use std::net::SocketAddr;
use std::pin::Pin;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{Stream, stream};
use http::{Request, Response};
use http_body::{Body, Frame};
use lanebreak::{Builder, Endpoint, Key};
use lanebreak_grpc::proxy::{Inlet, Upstream};
use lanebreak_grpc::{Channel, METHOD, OUTCOME_KEY, ResponseBody, Server};
use lanebreak_grpc_testbed::{Note, Witness};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tonic::transport::server::TcpIncoming;
use tonic::{Code, Status};
use tower::ServiceExt;

/// For what takes milliseconds, or else hangs.
pub async fn soon<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(20), future).await.expect("it hung")
}

/// For a test that has a process of its own.
pub fn block_on<T>(test: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(test)
}

pub fn builder() -> Builder {
    Endpoint::builder().keys(Key::from([7; 32]))
}

pub fn serve(server: Server) -> Endpoint {
    builder().handle(METHOD, server.handler()).bind("127.0.0.1:0").unwrap()
}

/// From an endpoint of its own, as from another host.
pub fn channel_to(server: &Endpoint) -> Channel {
    Channel::new(&builder().bind("127.0.0.1:0").unwrap(), server.address())
}

pub async fn listener() -> (TcpListener, SocketAddr) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    (listener, address)
}

pub async fn proxy_in(server: &Endpoint) -> SocketAddr {
    let (listener, address) = listener().await;
    tokio::spawn(Inlet::new(listener, channel_to(server)).serve_with_shutdown(pending()));
    address
}

pub fn proxy_out(server: SocketAddr) -> Endpoint {
    serve(Server::new(plain(server)))
}

/// As a client of plain HTTP/2, which probes no server.
pub fn plain(server: SocketAddr) -> Upstream {
    Upstream::new(&server.to_string()).unwrap().server_checks_uploads(true)
}

pub async fn h2_client(socket: TcpStream, settings: &h2::client::Builder) -> h2::client::SendRequest<Bytes> {
    socket.set_nodelay(true).unwrap();
    let (client, connection) = settings.handshake(socket).await.unwrap();
    tokio::spawn(connection);
    client
}

/// A runtime with one thread, which stands for a process that can be paused.
pub struct Process {
    pub runtime: Handle,
    _lives: oneshot::Sender<()>,
}

impl Process {
    pub fn start() -> Self {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let (handle, (lives, ends)) = (runtime.handle().clone(), oneshot::channel());
        std::thread::spawn(move || runtime.block_on(ends));
        Self { runtime: handle, _lives: lives }
    }

    /// Returns once the pause has begun. It ends after `length`, or when the result is dropped.
    pub async fn pause(&self, length: Duration) -> std::sync::mpsc::Sender<()> {
        let ((begun, begins), (pause, ends)) = (oneshot::channel(), std::sync::mpsc::channel());
        self.runtime.spawn(async move { begun.send(()).map(|()| ends.recv_timeout(length)) });
        begins.await.unwrap();
        pause
    }

    /// A stock tonic server over HTTP/2.
    pub fn serve(&self, witness: &Witness, mut settings: tonic::transport::Server) -> SocketAddr {
        let _inside = self.runtime.enter();
        let incoming = TcpIncoming::bind(([127, 0, 0, 1], 0).into()).unwrap().with_nodelay(Some(true));
        let address = incoming.local_addr().unwrap();
        self.runtime.spawn(settings.add_service(witness.service()).serve_with_incoming(incoming));
        address
    }
}

/// A server of plain HTTP/2, which gives each call a task.
pub async fn h2_server<F: Future<Output: Send> + Send + 'static>(
    answer: impl Fn(Request<h2::RecvStream>, h2::server::SendResponse<Bytes>) -> F + Clone + Send + 'static,
) -> SocketAddr {
    let (listener, address) = listener().await;
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let answer = answer.clone();
            tokio::spawn(async move {
                socket.set_nodelay(true).unwrap();
                let Ok(mut connection) = h2::server::handshake(socket).await else { return };
                while let Some(Ok((request, reply))) = connection.accept().await {
                    tokio::spawn(answer(request, reply));
                }
            });
        }
    });
    address
}

/// Keeps a call to `/hold` open and unread. It answers one to `/open` with headers, and then does the same. It reads any
/// other to its end, and then answers `done`.
pub fn reader() -> Server {
    Server::new(tower::service_fn(async |mut request: Request<tonic::body::Body>| {
        match request.uri().path() {
            "/hold" => pending().await,
            "/open" => {
                Ok(Response::new(Frames::of(stream::once(async move { (pending().await, request).0 }))))
            }
            _ => {
                while next_frame(request.body_mut()).await.transpose()?.is_some() {}
                Ok::<_, Status>(Response::new(Frames::of(stream::iter([Ok(Frame::data(message(b"done")))]))))
            }
        }
    }))
}

/// A server that gives each call the response that `make` makes.
pub fn answering(make: impl Fn() -> Response<Frames> + Clone + Send + Sync + 'static) -> Server {
    Server::new(tower::service_fn(move |_| std::future::ready(Ok::<_, Infallible>(make()))))
}

pub struct Frames(stream::BoxStream<'static, Result<Frame<Bytes>, Status>>);

impl Frames {
    pub fn of(frames: impl Stream<Item = Result<Frame<Bytes>, Status>> + Send + 'static) -> Self {
        Self(Box::pin(frames))
    }
}

impl Body for Frames {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut std::task::Context,
    ) -> std::task::Poll<Option<Result<Frame<Bytes>, Status>>> {
        self.0.as_mut().poll_next(context)
    }
}

pub fn message(bytes: &[u8]) -> Bytes {
    [&[0][..], &(bytes.len() as u32).to_be_bytes(), bytes].concat().into()
}

pub fn post(path: &str) -> Request<()> {
    Request::post(format!("http://proxy{path}")).body(()).unwrap()
}

pub async fn get(channel: &Channel, path: &str) -> Result<ResponseBody, Status> {
    Ok(channel.clone().oneshot(post(path).map(|()| tonic::body::Body::empty())).await?.into_body())
}

pub async fn next_frame<B: Body + Unpin>(body: &mut B) -> Option<Result<Frame<B::Data>, B::Error>> {
    poll_fn(|context| Pin::new(&mut *body).poll_frame(context)).await
}

pub fn notes() -> (mpsc::UnboundedSender<Note>, impl Stream<Item = Note>) {
    let (sender, mut receiver) = mpsc::unbounded_channel();
    (sender, stream::poll_fn(move |context| receiver.poll_recv(context)))
}

pub fn verdict(status: &Status) -> (Code, &str) {
    (status.code(), status.metadata().get(OUTCOME_KEY).map_or("", |outcome| outcome.to_str().unwrap()))
}

/// How many bytes of data a response has, and its status if it has one.
pub async fn read_all(response: h2::client::ResponseFuture) -> Result<(usize, Option<Status>), h2::Error> {
    let ((head, mut body), mut length) = (response.await?.into_parts(), 0);
    while let Some(data) = body.data().await.transpose()? {
        length += data.len();
        body.flow_control().release_capacity(data.len())?;
    }
    Ok((length, Status::from_header_map(&body.trailers().await?.unwrap_or(head.headers))))
}
