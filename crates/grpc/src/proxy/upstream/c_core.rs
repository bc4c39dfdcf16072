//! Uploads to a server that is built on gRPC's C core, as Python's is.
//!
//! The core reports a read that a reset has failed before it reports the reset, and grpcio's asyncio server takes such a
//! read for the clean end of the requests. It reports the reset first only if that arrives together with a message that
//! cannot be decompressed, which no handler ever sees. So an upload that is cut ends with those two, in one write.
//!
//! That takes a place between two messages, so only whole ones are sent. And it takes a `grpc-encoding`, without which
//! older cores hand the false message to the handler. The real messages are still not compressed.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use h2::{Reason, SendStream};
use http::{HeaderMap, HeaderValue};
use http_body::Body;
use tokio::sync::watch;
use tonic::Status;

use super::socket::Tap;
use crate::proxy::data;
use crate::proxy::whole_messages::WholeMessages;
use crate::timeout;

/// `GRPC_ALLOW_TRUE_BINARY_METADATA`, which only the core sends.
pub const SETTING: u16 = 0xfe03;
/// For the rest of a message, and the cut after it. A server that takes longer has no read waiting.
const CUT_WITHIN: Duration = Duration::from_millis(100);
/// The client's timer, its cancellation and the cut all come before the server's own timer, even on a busy host.
const TIMER_LATE_BY: Duration = Duration::from_millis(500);
const ENCODING_KEY: &str = "grpc-encoding";
/// Every core has it, unless it has been turned off.
const ENCODING: &str = "deflate";
/// Of a compressed message of 16 bytes, which start as neither zlib's nor gzip's do.
const FALSE_MESSAGE_START: &[u8] = b"\x01\0\0\0\x10\xff\xff";
/// They end it, so that the socket can take no part of a real message for it.
const RANDOM_BYTES: usize = 14;

/// Whether a response with these headers shows that its server has turned off the encoding that a cut needs.
pub fn refuses_encoding(response: &HeaderMap) -> bool {
    let accepted = response.get("grpc-accept-encoding").and_then(|list| list.to_str().ok());
    accepted.is_some_and(|list| !list.contains(ENCODING))
}

/// The server's own timer would fail the read too, so it is set to fire after the cut.
pub fn prepare(request: &mut HeaderMap, deadline: Option<Instant>) {
    if request.get(ENCODING_KEY).is_none_or(|encoding| encoding == "identity") {
        request.insert(ENCODING_KEY, HeaderValue::from_static(ENCODING));
    }
    if let Some(deadline) = deadline {
        timeout::set(request, deadline.saturating_duration_since(Instant::now()) + TIMER_LATE_BY);
    }
}

/// Holds `stream` for as long as its response is wanted, as any upload does.
pub async fn send_or_cut<B: Body<Data = Bytes, Error = Status> + Unpin>(
    mut body: WholeMessages<B>,
    mut stream: SendStream<Bytes>,
    wanted: watch::Sender<()>,
    tap: Arc<Tap>,
) {
    let sending = async {
        match send(&mut body, &mut stream, &wanted).await {
            Ok(()) => wanted.closed().await,
            Err(Cut) if body.is_between_messages() => {
                _ = tokio::time::timeout(CUT_WITHIN, cut(&mut stream, &tap)).await
            }
            Err(Cut) => {}
        }
    };
    tokio::select! {
        () = sending => {}
        () = async { wanted.closed().await; tokio::time::sleep(CUT_WITHIN).await } => {}
    }
    stream.send_reset(Reason::INTERNAL_ERROR);
}

struct Cut;

async fn send<B: Body<Data = Bytes, Error = Status> + Unpin>(
    body: &mut WholeMessages<B>,
    stream: &mut SendStream<Bytes>,
    wanted: &watch::Sender<()>,
) -> Result<(), Cut> {
    while let Some(Ok(frame)) = poll_fn(|context| Pin::new(&mut *body).poll_frame(context)).await {
        let Ok(bytes) = frame.into_data() else { break };
        if data::send(bytes, stream).await.is_none() {
            return Ok(());
        }
        if wanted.is_closed() && body.is_between_messages() {
            return Err(Cut);
        }
    }
    if body.has_failed() {
        return Err(Cut);
    }
    let _ = stream.send_data(Bytes::new(), true);
    Ok(())
}

/// h2 discards what it has queued when it is told to reset, so the socket adds the reset.
async fn cut(stream: &mut SendStream<Bytes>, tap: &Tap) -> Option<()> {
    let mut random = [0; RANDOM_BYTES];
    getrandom::fill(&mut random).ok()?;
    let message = [FALSE_MESSAGE_START, &random].concat();
    stream.reserve_capacity(message.len());
    while stream.capacity() < message.len() {
        poll_fn(|context| stream.poll_capacity(context)).await?.ok()?;
    }
    let written = tap.reset_after(stream.stream_id().as_u32(), &message);
    stream.send_data(message.into(), false).ok()?;
    written.await.ok()
}
