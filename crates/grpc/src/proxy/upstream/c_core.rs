//! Uploads to a server that is built on gRPC's C core, as Python's is.
//!
//! The core reports a read that a reset has failed before it reports the reset, and grpcio's asyncio server takes such a
//! read for the clean end of the requests. It reports the reset first only if that arrives together with a message that
//! cannot be decompressed, which no handler ever sees. So an upload that is cut ends with those two, in one write,
//! which is [placed](super::cut) so that they come in one read too.
//!
//! That takes a place between two messages, so only whole ones are sent. And the request is given a `grpc-encoding`, without
//! which cores before 1.85 hand the false message to the handler's parser. The real messages are still not compressed.
//! A very long message that the standby could not finish is not begun: the upload is cut before it.
//!
//! A server may have turned an encoding off, and starts the handler even of a call that it refuses for that. So it is
//! first asked, with a call to a method that does not exist.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use h2::{Reason, SendStream};
use http::{HeaderMap, HeaderValue, Request, Uri, request};
use http_body::Body;
use tokio::sync::{OnceCell, watch};
use tokio::time::sleep;
use tonic::{Code, Status};
use tower::BoxError;

use super::connection::{Connection, Probing};
use super::pool::Pool;
use super::socket::{Hold, Tap, and_reset, data_frame};
use super::standby::{HANDOVER_DESCRIPTORS, Handover, NoStandby, RENEW_INTERVAL, Standby};
use crate::proxy::data;
use crate::proxy::frame::{MAX_PAYLOAD_BYTES, StreamId};
use crate::proxy::whole_messages::WholeMessages;
use crate::timeout;

/// `GRPC_ALLOW_TRUE_BINARY_METADATA`, which only the core sends.
const SETTING: u16 = 0xfe03;
/// A server that answers a probe, and takes nothing of an upload for this long before and after, has no read waiting.
pub const STALLED_AFTER: Duration = Duration::from_millis(100);
/// The client's timer, its cancellation and the cut all come before the server's own timer, even on a busy host, and even
/// if the server or a proxy is paused for 0.9 s. It is no later, since a handler plans by it.
const TIMER_LATE_BY: Duration = Duration::from_millis(1_200);
/// A proxy that has not cut an upload by then is paused, and its standby does. That closes the connection, which other calls may
/// share, so it waits out any pause that those must survive.
const STANDBY_LATE_BY: Duration = Duration::from_millis(900);
/// The most data in a frame, so that a write fits a pipe of the usual size, with whatever h2 had queued before it.
const FRAME_BYTES: usize = 32 << 10;
const ENCODING_KEY: &str = "grpc-encoding";
/// Every core has them, unless they have been turned off.
const ENCODINGS: [&str; 2] = ["deflate", "gzip"];
const NO_SUCH_METHOD: &str = "/lanebreak.Proxy/CheckEncoding";
/// The core itself refuses, so a longer wait is the application's. A server that is frozen is given up sooner.
const REFUSED_WITHIN: Duration = Duration::from_secs(2);
/// Of a compressed message of 16 bytes, which start as neither zlib's nor gzip's do, nor a protobuf.
const FALSE_MESSAGE_START: &[u8] = b"\x01\0\0\0\x10\xff\xff";
/// They end it, so that the socket can take no part of a real message for it.
const RANDOM_BYTES: usize = 14;

/// One that the server takes, if it takes any.
pub type Encoding = OnceCell<Option<&'static str>>;

pub fn is_server_of(connection: &Connection) -> bool {
    connection.tap.has_setting(SETTING)
}

/// Makes the upload one that can be cut. The server's own timer would fail the read too, so it is set to fire after that.
pub async fn prepare(
    request: &mut request::Parts,
    deadline: Option<Instant>,
    connection: &Connection,
) -> Result<(), BoxError> {
    if request.headers.get(ENCODING_KEY).is_none_or(|encoding| encoding == "identity") {
        let found = connection.encoding.get_or_try_init(|| find_encoding(connection, &request.uri)).await?;
        if let Some(encoding) = found {
            request.headers.insert(ENCODING_KEY, HeaderValue::from_static(encoding));
        }
    }
    if let Some(deadline) = deadline {
        timeout::set(
            &mut request.headers,
            deadline.saturating_duration_since(Instant::now()) + TIMER_LATE_BY,
        );
    }
    Ok(())
}

async fn find_encoding(connection: &Connection, server: &Uri) -> Result<Option<&'static str>, BoxError> {
    for encoding in ENCODINGS {
        let request =
            Request::post(http::uri::Builder::from(server.clone()).path_and_query(NO_SUCH_METHOD).build()?)
                .header("content-type", "application/grpc")
                .header("te", "trailers")
                .header(ENCODING_KEY, encoding);
        let (response, mut stream) = connection.start(request.body(())?)?;
        // Without a message, the asyncio server never answers a unary call, even to deny it. No handler sees this one.
        // The server may have refused the head already, and then the response says so.
        let _ = stream.send_data(false_message([0; RANDOM_BYTES]).into(), true);
        match tokio::time::timeout(REFUSED_WITHIN, connection.probing.or_give_up(response)).await {
            Ok(Err(_)) if connection.probing.is_given_up() => return Err("it does not answer".into()),
            // Older cores answer the false message with a reset.
            Ok(Err(error)) if !error.is_reset() || error.reason() == Some(Reason::REFUSED_STREAM) => {
                return Err(error.into());
            }
            Ok(Ok(response)) if refuses(response.headers(), encoding) => {}
            _ => return Ok(Some(encoding)),
        }
    }
    Ok(None)
}

/// The core says "Compression algorithm 'deflate' is disabled.", and sends no `grpc-accept-encoding` with that.
fn refuses(response: &HeaderMap, encoding: &str) -> bool {
    let says = |key, text: &str| {
        response.get(key).and_then(|value| value.to_str().ok()).is_some_and(|value| value.contains(text))
    };
    says(Status::GRPC_STATUS, &(Code::Unimplemented as i32).to_string())
        && says(Status::GRPC_MESSAGE, encoding)
}

/// What an upload needs to be left to a standby. It is taken before the upload starts, which can then still be refused.
pub struct Reservation {
    standby: Arc<Standby>,
    handover: Handover,
    hold: Hold,
    tap: Arc<Tap>,
}

impl Reservation {
    pub fn new(standby: Arc<Standby>, pool: &Pool, connection: &Connection) -> Result<Self, BoxError> {
        let (tap, descriptors) = (connection.tap.clone(), pool.take_descriptors(HANDOVER_DESCRIPTORS));
        let descriptors = descriptors.ok_or(NoStandby::Descriptors)?;
        let hold = tap.hold().ok_or(NoStandby::Connection)?;
        let handover = hold.with_socket(|socket| Handover::new(socket, descriptors));
        Ok(Self { standby, handover: handover.ok_or("it closed the connection")??, hold, tap })
    }

    /// Lets the standby cut the upload on `stream` if this process cannot.
    pub fn hand_over(self, stream: StreamId, deadline: Option<Instant>) {
        let Self { standby, mut handover, hold, tap } = self;
        let cut = last_frames(stream);
        let due = deadline.and_then(|deadline| deadline.checked_add(STANDBY_LATE_BY));
        hold.with_socket(|socket| standby.hand_over(socket, &mut handover, &cut, due));
        hold.hand_over(stream, handover);
        tokio::spawn(async move {
            while tap.renew(stream, &standby) {
                sleep(RENEW_INTERVAL).await;
            }
        });
    }
}

/// The cut of `stream`, for a writer other than h2.
pub fn last_frames(stream: StreamId) -> Vec<u8> {
    and_reset(data_frame(stream, &false_message([0; RANDOM_BYTES])), stream)
}

fn false_message(end: [u8; RANDOM_BYTES]) -> Vec<u8> {
    [FALSE_MESSAGE_START, &end].concat()
}

/// Holds `stream` for as long as its response is wanted, as any upload does.
pub async fn send_or_cut<B: Body<Data = Bytes, Error = Status> + Unpin>(
    mut body: WholeMessages<B>,
    mut stream: SendStream<Bytes>,
    wanted: watch::Sender<()>,
    is_answered: Arc<AtomicBool>,
    tap: Arc<Tap>,
    probing: Arc<Probing>,
) {
    let has_moved = AtomicBool::new(false);
    let sent = tokio::select! {
        biased;
        sent = send(&mut body, &mut stream, &wanted, &has_moved, &tap) => Some(sent),
        () = async { wanted.closed().await; stalled(&has_moved, &tap, &probing).await } => None,
    };
    body.discard();
    match sent {
        Some(Ok(())) => {
            let id = stream.stream_id().as_u32();
            tokio::select! {
                () = wanted.closed() => {}
                () = async { tap.end_written(id).await; stalled(&has_moved, &tap, &probing).await } => tap.take_back(id),
            }
            return reset_after_end(stream, &wanted, &is_answered, &tap, &probing).await;
        }
        Some(Err(Cut { is_between_messages: true })) => {
            let written = tokio::select! {
                written = cut(&mut stream, &tap) => written,
                () = stalled(&has_moved, &tap, &probing) => None,
            };
            // Closing resets the connection, so the server must first have read the cut.
            if written.is_some() {
                stalled(&has_moved, &tap, &probing).await;
            }
        }
        _ => {}
    }
    tap.take_back(stream.stream_id().as_u32());
    stream.send_reset(Reason::INTERNAL_ERROR);
}

/// Sends a request that has all arrived, and holds `stream` for as long as its response is wanted. The request needs no cut
/// if the server gets all of it.
pub fn send_whole(
    request: Bytes,
    mut stream: SendStream<Bytes>,
    wanted: watch::Sender<()>,
    is_answered: Arc<AtomicBool>,
    tap: Arc<Tap>,
    probing: Arc<Probing>,
) -> impl Future<Output = ()> {
    // Now, so that it leaves with its head. If this fails, the response says why.
    let _ = stream.send_data(request, true);
    async move { reset_after_end(stream, &wanted, &is_answered, &tap, &probing).await }
}

/// A reset that follows the end of the request finds no read waiting. But it discards what h2 has yet to write, which may be
/// all but the head. And the core notices that a connection has been closed before it has read what came earlier.
async fn reset_after_end(
    mut stream: SendStream<Bytes>,
    wanted: &watch::Sender<()>,
    is_answered: &AtomicBool,
    tap: &Tap,
    probing: &Probing,
) {
    wanted.closed().await;
    let (id, never_moves) = (stream.stream_id().as_u32(), AtomicBool::new(false));
    let is_cut = !is_answered.load(Relaxed);
    if is_cut {
        tokio::select! {
            biased;
            () = tap.end_written(id) => {}
            () = stalled(&never_moves, tap, probing) => {}
        }
        // The handler may still be reading messages that have waited.
        tap.ping_after_reset(id);
    }
    stream.send_reset(Reason::INTERNAL_ERROR);
    if is_cut {
        stalled(&never_moves, tap, probing).await;
        tap.take_back(id);
    }
}

/// A server that is paused takes nothing either, and may well have a read waiting. It does not answer a probe.
async fn stalled(has_moved: &AtomicBool, tap: &Tap, probing: &Probing) {
    loop {
        has_moved.store(false, Relaxed);
        sleep(STALLED_AFTER).await;
        caught_up(tap, probing).await;
        sleep(STALLED_AFTER).await;
        if !has_moved.load(Relaxed) {
            return;
        }
    }
}

/// Returns once the server has read all that has been written. One that is far behind may say other things meanwhile.
async fn caught_up(tap: &Tap, probing: &Probing) {
    // A probe is sent only when the one before it has been answered.
    let next_is_answered = probing.sent() + 2;
    while probing.sent() < next_is_answered && !tap.is_closed() {
        tokio::join!(biased; tap.next_read(), async { probing.probe() });
    }
}

struct Cut {
    is_between_messages: bool,
}

async fn send<B: Body<Data = Bytes, Error = Status> + Unpin>(
    body: &mut WholeMessages<B>,
    stream: &mut SendStream<Bytes>,
    wanted: &watch::Sender<()>,
    has_moved: &AtomicBool,
    tap: &Tap,
) -> Result<(), Cut> {
    let (id, mut sent_bytes, mut begins_message) = (stream.stream_id().as_u32(), 0, true);
    let frame_bytes = tap.staged_frame_bytes(id).map_or(FRAME_BYTES, |bytes| bytes.min(FRAME_BYTES));
    while let Some(Ok(frame)) = poll_fn(|context| Pin::new(&mut *body).poll_frame(context)).await {
        let Ok(bytes) = frame.into_data() else { break };
        if begins_message {
            let rest = body.rest_of_messages();
            let pieces = rest.map(|rest| Vec::from_iter([&bytes].into_iter().chain(rest).cloned()));
            let is_one_piece = pieces.as_ref().is_some_and(|pieces| pieces.len() == 1);
            let is_one_frame = is_one_piece && bytes.len() <= frame_bytes && fits_one_frame(&bytes, stream);
            if !is_one_frame && !tap.keep(id, sent_bytes, pieces).await {
                return Err(Cut { is_between_messages: true });
            }
        }
        for data in bytes.chunks(frame_bytes) {
            if data::send(bytes.slice_ref(data), stream).await.is_none() {
                return Ok(());
            }
            has_moved.store(true, Relaxed);
        }
        (sent_bytes, begins_message) = (sent_bytes + bytes.len() as u64, body.is_between_messages());
        if wanted.is_closed() && begins_message {
            return Err(Cut { is_between_messages: true });
        }
    }
    if body.has_failed() {
        return Err(Cut { is_between_messages: body.is_between_messages() });
    }
    let _ = stream.send_data(Bytes::new(), true);
    Ok(())
}

fn fits_one_frame(data: &[u8], stream: &mut SendStream<Bytes>) -> bool {
    stream.reserve_capacity(data.len());
    data.len() <= stream.capacity().min(MAX_PAYLOAD_BYTES)
}

/// h2 discards what it has queued when it is told to reset, so the socket adds the reset.
async fn cut(stream: &mut SendStream<Bytes>, tap: &Tap) -> Option<()> {
    let mut random = [0; RANDOM_BYTES];
    getrandom::fill(&mut random).ok()?;
    let message = false_message(random);
    stream.reserve_capacity(message.len());
    while stream.capacity() < message.len() {
        poll_fn(|context| stream.poll_capacity(context)).await?.ok()?;
    }
    let written = tap.reset_after(stream.stream_id().as_u32(), &message);
    stream.send_data(message.into(), false).ok()?;
    written.await.ok()
}

#[cfg(test)]
#[path = "c_core_tests.rs"]
mod tests;
