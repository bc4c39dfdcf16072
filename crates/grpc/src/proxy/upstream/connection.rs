//! One HTTP/2 connection to the server, and the probes that tell a quiet server from a frozen one.
//!
//! A probe is a `SETTINGS` frame that changes nothing, which a server must acknowledge. gRPC's servers close a
//! connection that sends `PING`s so often. Each connection is probed for itself, since a server that is draining, or
//! one of several behind a port, answers on some and not on others.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8};
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use h2::SendStream;
use h2::client::{ResponseFuture, SendRequest};
use http::Request;
use tokio::net::TcpStream;
use tokio::sync::OwnedSemaphorePermit;

use super::socket::{Socket, Tap};
use crate::proxy::{CONNECTION_WINDOW_BYTES, STREAM_WINDOW_BYTES};
use crate::wire::MAX_HEAD_BYTES;

/// A probe may take 1.4 s, which rides out a pause of 0.9 s. With the wait for the next probe that is under two seconds.
const PROBE_INTERVAL: Duration = Duration::from_millis(350);
/// Intervals are counted, and not time, so that a pause of this process is not held against the server.
const MAX_UNANSWERED_INTERVALS: u8 = 4;

/// It closes once this and its calls have been dropped.
#[derive(Debug)]
pub struct Connection {
    sender: SendRequest<Bytes>,
    probing: Arc<Probing>,
    pub tap: Arc<Tap>,
}

#[derive(Debug, Default)]
struct Probing {
    is_idle: AtomicBool,
    unanswered_intervals: AtomicU8,
}

impl Connection {
    /// Returns once the server has spoken. Until then only its kernel has taken the connection, and it may never do so.
    pub async fn open(address: &str, descriptor: OwnedSemaphorePermit) -> io::Result<Self> {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        let tap = Arc::<Tap>::default();
        let (sender, mut driver) = h2::client::Builder::new()
            .initial_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .initial_max_send_streams(0)
            .max_header_list_size(MAX_HEAD_BYTES as u32)
            .max_local_error_reset_streams(None)
            // `data::receive` takes each frame as it comes.
            .data_frame_budget(usize::MAX)
            .enable_push(false)
            .handshake(Socket::new(socket, tap.clone()))
            .await
            .map_err(io::Error::other)?;
        poll_fn(|context| match Pin::new(&mut driver).poll(context) {
            Poll::Ready(Ok(())) => Poll::Ready(Err(io::Error::other("it closed the connection"))),
            Poll::Ready(Err(error)) => Poll::Ready(Err(io::Error::other(error))),
            Poll::Pending if driver.max_concurrent_send_streams() > 0 => Poll::Ready(Ok(())),
            Poll::Pending => Poll::Pending,
        })
        .await?;
        let probing = Arc::<Probing>::default();
        tokio::spawn(drive(driver, probing.clone()).map(|()| drop(descriptor)));
        Ok(Self { sender, probing, tap })
    }

    pub fn start(&self, request: Request<()>) -> Result<(ResponseFuture, SendStream<Bytes>), h2::Error> {
        self.sender.clone().send_request(request, false)
    }

    /// Whether the server would take a call beside `calls` others, as far as is known.
    pub fn has_room_beside(&self, calls: usize) -> bool {
        calls < self.sender.current_max_send_streams()
            && self.probing.unanswered_intervals.load(Relaxed) == 0
            && self.sender.clone().ready().now_or_never().is_some_and(|ready| ready.is_ok())
    }

    /// An idle connection is not probed.
    pub fn set_idle(&self, is_idle: bool) {
        self.probing.is_idle.store(is_idle, Relaxed);
    }

    pub fn is_given_up(&self) -> bool {
        self.probing.unanswered_intervals.load(Relaxed) >= MAX_UNANSWERED_INTERVALS
    }
}

/// Dropping `driver` closes the connection and fails its calls.
async fn drive(mut driver: h2::client::Connection<Socket>, probing: Arc<Probing>) {
    let mut unanswered = 0;
    while unanswered < MAX_UNANSWERED_INTERVALS {
        if tokio::time::timeout(PROBE_INTERVAL, &mut driver).await.is_ok() {
            return;
        }
        if unanswered > 0 || !probing.is_idle.load(Relaxed) {
            // h2 refuses while the last `SETTINGS` has not been acknowledged.
            let is_answered = driver.set_initial_window_size(STREAM_WINDOW_BYTES).is_ok();
            unanswered = if is_answered { 0 } else { unanswered + 1 };
            probing.unanswered_intervals.store(unanswered, Relaxed);
        }
    }
}
