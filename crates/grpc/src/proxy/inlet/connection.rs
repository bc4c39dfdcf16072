//! The life of one client's connection: its handshake, its calls, its drain and its close.

use std::future::poll_fn;
use std::sync::Mutex;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use h2::RecvStream;
use h2::server::SendResponse;
use http::Request;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::closing::{self, CHECK_INTERVAL};
use super::gate::{Gate, GatedSocket};
use super::ledger::Deadline;
use super::retry::Retrying;
use super::{Limits, call, screen};
use crate::proxy::data::{self, Filler};
use crate::proxy::{CONNECTION_WINDOW_BYTES, STREAM_WINDOW_BYTES, STREAMS_PER_CONNECTION, lock};
use crate::status;

/// gRPC's clients give a connection 20 s.
const PREFACE_WITHIN: Duration = Duration::from_secs(20);
/// In a drain, a connection that has had no call for this long is closed without its client's answer to `GOAWAY`.
const DRAINED_AFTER: Duration = Duration::from_secs(1);

pub async fn serve(
    mut socket: TcpStream,
    channel: Retrying,
    limits: Limits,
    mut stop: watch::Receiver<bool>,
) {
    let _ = socket.set_nodelay(true);
    let gate = Mutex::new(Gate::new(limits.clone()));
    serve_calls(GatedSocket::new(&mut socket, &gate), channel, limits, &mut stop, &gate).await;
    let ledger = std::mem::take(&mut lock(&gate).ledger);
    drop(gate);
    let _ = closing::close(socket, ledger).await;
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

    fn start(&mut self, mut request: Request<RecvStream>, reply: SendResponse<Bytes>) {
        let refusal = (screen::restore(&mut request).err())
            .or_else(|| self.limits.succession.refusal_of(request.headers()))
            .or_else(|| self.is_draining.then(|| status::not_executed("the proxy is shutting down")));
        let at =
            crate::timeout::of(request.headers()).and_then(|timeout| Instant::now().checked_add(timeout));
        let deadline = at.map_or(Deadline::Never, Deadline::At);
        // A call that its client has already given up is not in the ledger.
        let Some(admitted) = lock(self.gate).ledger.start(reply.stream_id().as_u32(), deadline, refusal)
        else {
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
            if lock(gate).ledger.has_live_calls() { Duration::ZERO } else { idle_for + CHECK_INTERVAL };
    }
}
