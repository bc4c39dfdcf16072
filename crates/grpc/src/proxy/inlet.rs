//! The sidecar beside a client: an HTTP/2 server that passes each request to a [`Channel`].
//!
//! Every failure reaches the client as a gRPC status. A reset stream would leave its library to guess one.

use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use http::{Request, Response};
use hyper::body::Incoming;
use hyper::server::conn::http2;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::io::{self, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tonic::Status;
use tower::ServiceExt;

use super::whole_messages::WholeMessages;
use super::{CONNECTION_WINDOW_BYTES, HEADER_LIST_BYTES, STREAM_WINDOW_BYTES, STREAMS_PER_CONNECTION};
use crate::{Channel, ResponseBody};

/// `accept` fails when the process is out of files. That passes, but not at once.
const ACCEPT_PAUSE: Duration = Duration::from_millis(10);
const CLIENT_CLOSES_WITHIN: Duration = Duration::from_secs(5);

/// Takes gRPC calls over plain HTTP/2, and makes them over Lanebreak.
#[derive(Debug)]
pub struct Inlet {
    listener: TcpListener,
    channel: Channel,
}

impl Inlet {
    /// Clients connect to `listener`, and their calls go through `channel`.
    pub fn new(listener: TcpListener, channel: Channel) -> Self {
        Self { listener, channel }
    }

    /// Serves until `signal`. Then it tells its clients to go away, and returns when their calls have ended.
    pub async fn serve_with_shutdown(self, signal: impl Future<Output = ()>) {
        let (stop, mut signal) = (watch::Sender::new(()), pin!(signal));
        loop {
            tokio::select! {
                () = &mut signal => break,
                accepted = self.listener.accept() => match accepted {
                    Ok((socket, _)) => drop(tokio::spawn(serve(socket, self.channel.clone(), stop.subscribe()))),
                    Err(_) => tokio::time::sleep(ACCEPT_PAUSE).await,
                },
            }
        }
        drop(self.listener);
        stop.send_replace(());
        stop.closed().await;
    }
}

async fn serve(mut socket: TcpStream, channel: Channel, mut stop: watch::Receiver<()>) {
    let _ = socket.set_nodelay(true);
    serve_calls(&mut socket, channel, &mut stop).await;
    // To close while the client still writes would reset the connection, and lose what it has yet to read.
    let _ = socket.shutdown().await;
    let _ = tokio::time::timeout(CLIENT_CLOSES_WITHIN, io::copy(&mut socket, &mut io::sink())).await;
}

/// If the connection fails, its calls are dropped and so cancelled, and there is nobody left to tell.
async fn serve_calls(socket: &mut TcpStream, channel: Channel, stop: &mut watch::Receiver<()>) {
    let connection = http2::Builder::new(TokioExecutor::new())
        .auto_date_header(false)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_concurrent_streams(STREAMS_PER_CONNECTION)
        .max_pending_accept_reset_streams(STREAMS_PER_CONNECTION as usize)
        .max_header_list_size(HEADER_LIST_BYTES)
        .serve_connection(TokioIo::new(socket), service_fn(move |request| forward(channel.clone(), request)));
    let mut connection = pin!(connection);
    tokio::select! {
        _ = &mut connection => return,
        _ = stop.changed() => connection.as_mut().graceful_shutdown(),
    }
    let _ = connection.await;
}

async fn forward(
    channel: Channel,
    request: Request<Incoming>,
) -> Result<Response<WholeMessages<ResponseBody>>, Infallible> {
    let response =
        channel.oneshot(request).await.map_or_else(Status::into_http, |response| response.map(Some));
    Ok(response.map(WholeMessages::new))
}
