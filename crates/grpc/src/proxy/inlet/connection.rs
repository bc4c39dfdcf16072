//! The life of one client's connection: its handshake, its calls, its drain and its close.
//!
//! It is closed only when every call that has started has a status, and the client's host has been sent all of them.

use std::future::{pending, poll_fn};
use std::sync::Mutex;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use h2::RecvStream;
use h2::server::SendResponse;
use http::Request;
use rustix::event::{PollFd, PollFlags, Timespec};
use socket2::SockRef;
use tokio::io::{self, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::gate::{Gate, GatedSocket};
use super::retry::Retrying;
use super::{Limits, call, screen};
use crate::proxy::data::{self, Filler};
use crate::proxy::{CONNECTION_WINDOW_BYTES, STREAM_WINDOW_BYTES, STREAMS_PER_CONNECTION, lock};
use crate::status;

/// gRPC's clients give a connection 20 s.
const PREFACE_WITHIN: Duration = Duration::from_secs(20);
/// In a drain, a connection that has had no call for this long is closed without its client's answer to `GOAWAY`.
const DRAINED_AFTER: Duration = Duration::from_secs(1);
const CLIENT_CLOSES_WITHIN: Duration = Duration::from_secs(5);
const CHECK_INTERVAL: Duration = Duration::from_millis(50);

pub async fn serve(
    mut socket: TcpStream,
    channel: Retrying,
    limits: Limits,
    mut stop: watch::Receiver<bool>,
) {
    let _ = socket.set_nodelay(true);
    let gate = Mutex::new(Gate::new(limits.clone()));
    serve_calls(GatedSocket::new(&mut socket, &gate), channel, limits, &mut stop, &gate).await;
    let statuses = lock(&gate).ledger.end_started_calls();
    drop(gate);
    let _ = close(socket, &statuses).await;
}

/// When this returns, the calls that are left are dropped, and so cancelled.
async fn serve_calls(
    socket: GatedSocket<'_>,
    channel: Retrying,
    limits: Limits,
    stop: &mut watch::Receiver<bool>,
    gate: &Mutex<Gate>,
) {
    let handshake = h2::server::Builder::new()
        .initial_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_concurrent_streams(STREAMS_PER_CONNECTION)
        // Each of these four limits would end the connection. The gate bounds the same things by making the client wait.
        .max_pending_accept_reset_streams(usize::MAX)
        .max_local_error_reset_streams(None)
        .data_frame_budget(usize::MAX)
        .max_header_list_size(2 * screen::MAX_BLOCK_BYTES as u32)
        .handshake(socket);
    let h2 = tokio::select! {
        shaken = timeout(PREFACE_WITHIN, handshake) => if let Ok(Ok(h2)) = shaken { h2 } else { return },
        _ = stop.changed() => return,
    };
    let mut calls =
        Calls { h2, gate, channel, limits, requests: FuturesUnordered::new(), is_draining: false };
    tokio::select! {
        () = poll_fn(|context| calls.poll_pass(context)) => return,
        _ = stop.changed() => {}
    }
    calls.is_draining = true;
    calls.h2.graceful_shutdown();
    tokio::select! {
        () = poll_fn(|context| calls.poll_pass(context)) => {}
        () = drained(gate) => {}
    }
}

struct Calls<'a> {
    h2: h2::server::Connection<GatedSocket<'a>, Bytes>,
    gate: &'a Mutex<Gate>,
    channel: Retrying,
    limits: Limits,
    requests: FuturesUnordered<Filler>,
    is_draining: bool,
}

impl Calls<'_> {
    /// Lets h2 read what the gate allows in one pass, and takes all of it out of h2. Ready when the connection has ended.
    fn poll_pass(&mut self, context: &mut Context) -> Poll<()> {
        while let Poll::Ready(accepted) = self.h2.poll_accept(context) {
            let Some(Ok((request, reply))) = accepted else { return Poll::Ready(()) };
            self.start(request, reply);
        }
        while let Poll::Ready(Some(())) = self.requests.poll_next_unpin(context) {}
        if lock(self.gate).end_pass() {
            context.waker().wake_by_ref();
        }
        Poll::Pending
    }

    fn start(&mut self, request: Request<RecvStream>, reply: SendResponse<Bytes>) {
        let refusal = self.is_draining.then(|| status::not_executed("the proxy is shutting down"));
        // A call that its client has already given up is not in the ledger.
        let Some(admitted) = lock(self.gate).ledger.start(reply.stream_id().as_u32(), refusal) else {
            return;
        };
        let request = request.map(|stream| {
            let (body, filler) = data::receive(stream);
            self.requests.push(filler);
            body
        });
        let (channel, long_messages) = (self.channel.clone(), self.limits.long_messages.clone());
        tokio::spawn(async move {
            let refusal = admitted.as_ref().err().cloned();
            let response = async move { refusal.map_or(Ok(channel), Err)?.call(request).await };
            call::answer(response, reply, long_messages).await;
            drop(admitted);
        });
    }
}

async fn drained(gate: &Mutex<Gate>) {
    let mut idle_for = Duration::ZERO;
    while idle_for < DRAINED_AFTER {
        sleep(CHECK_INTERVAL).await;
        idle_for =
            if lock(gate).ledger.has_started_calls() { Duration::ZERO } else { idle_for + CHECK_INTERVAL };
    }
}

/// Once the socket is closed, anything that the client writes resets the connection, and what is still unsent is lost.
async fn close(mut socket: TcpStream, last_bytes: &[u8]) -> io::Result<()> {
    let (mut reader, mut writer) = socket.split();
    let discarding = async {
        io::copy(&mut reader, &mut io::sink()).await?;
        pending().await
    };
    let sending = async {
        writer.write_all(last_bytes).await?;
        all_sent(writer.as_ref()).await
    };
    tokio::select! {
        biased;
        sent = sending => sent?,
        failed = discarding => return failed,
    }
    writer.shutdown().await?;
    timeout(CLIENT_CLOSES_WITHIN, io::copy(&mut reader, &mut io::sink())).await?.map(drop)
}

/// Waits for as long as the client takes to read, or until the connection fails.
async fn all_sent(socket: &TcpStream) -> io::Result<()> {
    // Now it is writable only when nothing is unsent. Tokio would say what it last saw.
    SockRef::from(socket).set_tcp_notsent_lowat(1)?;
    let at_once = Timespec::default();
    while rustix::event::poll(&mut [PollFd::new(socket, PollFlags::OUT)], Some(&at_once)).unwrap_or(0) == 0 {
        sleep(CHECK_INTERVAL).await;
    }
    Ok(())
}
