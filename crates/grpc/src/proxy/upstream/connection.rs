//! One HTTP/2 connection to the server, and the probes that tell a quiet server from a frozen one.
//!
//! A probe is a `SETTINGS` frame that changes nothing, which a server must acknowledge. gRPC's servers close a
//! connection that sends `PING`s so often. Each connection is probed for itself, since a server that is draining, or
//! one of several behind a port, answers on some and not on others.
//!
//! Many connections take turns, so that idle calls cost little. As soon as one is silent, all are probed.

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8};
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use h2::client::{ResponseFuture, SendRequest};
use h2::{Reason, SendStream};
use http::Request;
use socket2::SockRef;
use tokio::net::TcpStream;
use tokio::sync::{Notify, OnceCell, OwnedSemaphorePermit, Semaphore};
use tokio::time::sleep;

use super::socket::{H2_MAX_HEAD_BYTES, Socket, Tap};
use crate::proxy::{CONNECTION_WINDOW_BYTES, STREAM_WINDOW_BYTES};

/// A probe may take 1.4 s, which rides out a pause of 0.9 s. With the wait for the next probe that is under two seconds.
pub const PROBE_INTERVAL: Duration = Duration::from_millis(350);
/// Intervals are counted, and not time, so that a pause of this process is not held against the server.
const MAX_UNANSWERED_INTERVALS: u8 = 4;

/// So many connections are probed in an interval. A frozen process that has a sixteenth of a port's connections is then
/// nearly always found in the first.
const PROBES_PER_INTERVAL: usize = 64;

/// With the wait for a turn and the time that a probe may take, this is still under two seconds.
const ALARM_AFTER: Duration = Duration::from_millis(100);

/// The turns of one server's connections.
#[derive(Debug)]
pub struct Turns {
    /// A connection holds a permit for the interval after its probe.
    permits: Semaphore,
    /// A connection has been slow to answer in its turn.
    alarm: Notify,
}

impl Default for Turns {
    fn default() -> Self {
        Self { permits: Semaphore::new(PROBES_PER_INTERVAL), alarm: Notify::new() }
    }
}

/// The connection closes once this and its calls have been dropped.
#[derive(Debug)]
pub struct Connection {
    sender: SendRequest<Bytes>,
    pub probing: Arc<Probing>,
    pub tap: Arc<Tap>,
    /// Set once the server at its other end has been [admitted](super::interceptor).
    pub reports_cuts: OnceCell<()>,
    /// Each call holds a clone while it has data that the server's window has yet to take.
    pub unsent: Arc<()>,
}

#[derive(Debug, Default)]
pub struct Probing {
    is_idle: AtomicBool,
    unanswered_intervals: AtomicU8,
    giving_up: Notify,
}

impl Probing {
    pub fn is_given_up(&self) -> bool {
        self.unanswered_intervals.load(Relaxed) >= MAX_UNANSWERED_INTERVALS
    }

    /// `future`, which fails if the server is given up first.
    pub async fn or_give_up<T>(
        &self,
        future: impl Future<Output = Result<T, h2::Error>>,
    ) -> Result<T, h2::Error> {
        let giving_up = self.giving_up.notified();
        tokio::select! {
            biased;
            result = future => result,
            () = async { if !self.is_given_up() { giving_up.await } } => Err(Reason::CANCEL.into()),
        }
    }
}

impl Connection {
    /// Returns once the server has spoken. Until then only its kernel has taken the connection, and it may never do so.
    pub async fn open(
        address: &str,
        descriptor: OwnedSemaphorePermit,
        turns: Arc<Turns>,
    ) -> io::Result<Self> {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        // Each cancelled call closes a connection. In `TIME_WAIT`, 470 a second would take every port from the others.
        SockRef::from(&socket).set_linger(Some(Duration::ZERO))?;
        // A frozen server is waited for as long as its host is there.
        SockRef::from(&socket).set_keepalive(true)?;
        let socket = Socket::new(socket);
        let tap = socket.tap.clone();
        let (sender, mut driver) = h2::client::Builder::new()
            .initial_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .initial_max_send_streams(0)
            .max_header_list_size(H2_MAX_HEAD_BYTES)
            .max_local_error_reset_streams(None)
            // `data::receive` takes each frame as it comes.
            .data_frame_budget(usize::MAX)
            .enable_push(false)
            .handshake(socket)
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
        tokio::spawn(drive(driver, probing.clone(), tap.clone(), turns).map(|()| drop(descriptor)));
        Ok(Self { sender, probing, tap, reports_cuts: OnceCell::new(), unsent: Arc::default() })
    }

    pub fn start(&self, request: Request<()>) -> Result<(ResponseFuture, SendStream<Bytes>), h2::Error> {
        self.sender.clone().send_request(request, false)
    }

    /// Whether the server would take a call beside `calls` others, as far as is known.
    pub fn has_room_beside(&self, calls: usize) -> bool {
        calls < self.sender.current_max_send_streams()
            && self.probing.unanswered_intervals.load(Relaxed) == 0
            && self.is_open()
    }

    /// Whether the server's window may be used up, so that a new call's requests would wait too.
    pub fn may_be_stalled(&self) -> bool {
        Arc::strong_count(&self.unsent) > 1
    }

    /// Whether the server has neither sent `GOAWAY` nor closed the connection.
    pub fn is_open(&self) -> bool {
        self.sender.clone().ready().now_or_never().is_some_and(|ready| ready.is_ok())
    }

    /// An idle connection is not probed.
    pub fn set_idle(&self, is_idle: bool) {
        self.probing.is_idle.store(is_idle, Relaxed);
    }
}

async fn drive(
    mut driver: h2::client::Connection<Socket>,
    probing: Arc<Probing>,
    tap: Arc<Tap>,
    turns: Arc<Turns>,
) {
    let (mut unanswered, mut turn) = (0, None);
    while unanswered < MAX_UNANSWERED_INTERVALS {
        let interval = async {
            let mut ends = pin!(sleep(PROBE_INTERVAL));
            let turn = turn.take();
            if turn.is_some() {
                sleep(ALARM_AFTER).await;
                if !tap.has_settings_ack.load(Relaxed) {
                    turns.alarm.notify_waiters();
                }
            }
            // An interval lasts while there is more to read, which may have the answer.
            poll_fn(|context| if tap.take_yield() { Poll::Pending } else { ends.as_mut().poll(context) })
                .await
        };
        tokio::select! {
            biased;
            _ = &mut driver => return,
            () = interval => {}
        }
        unanswered = if tap.has_settings_ack.load(Relaxed) { 0 } else { unanswered + 1 };
        probing.unanswered_intervals.store(unanswered, Relaxed);
        if unanswered == 0 && !probing.is_idle.load(Relaxed) {
            turn = tokio::select! {
                biased;
                _ = &mut driver => return,
                permit = turns.permits.acquire() => permit.ok(),
                () = turns.alarm.notified() => None,
            };
            let is_sent = driver.set_initial_window_size(STREAM_WINDOW_BYTES).is_ok();
            tap.has_settings_ack.store(!is_sent, Relaxed);
        }
    }
    probing.giving_up.notify_waiters();
    let _ = driver.await;
}

#[cfg(test)]
#[path = "connection_tests.rs"]
mod tests;
