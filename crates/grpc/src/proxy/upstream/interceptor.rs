//! Policy: which servers are given calls.
//!
//! gRPC's C core, as in grpcio, shows a cut upload to its handler as a whole one. No proxy can prevent that, since the server
//! may fail a read by itself. The cure is the server's interceptor, `lanebreak.grpc` in Python. A server is therefore given
//! calls only if it answers the probe as the interceptor does, or is of a library that reports a cut. That holds for every
//! call, since an upload of one message looks like a unary request.
//!
//! Each connection is judged for itself: the server may have restarted, and several processes may share its port.

use std::sync::Once;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use h2::Reason;
use http::header::{DATE, SERVER};
use http::{Request, StatusCode, Uri};
use tokio::time::timeout;
use tonic::{Code, Status};
use tower::BoxError;

use super::connection::Connection;
use crate::proxy::frame::MAX_PAYLOAD_BYTES;
use crate::status;

/// grpc-go and tonic state its default. The C core states only the settings that differ from theirs.
const MAX_FRAME_SIZE: u16 = 5;
/// `GRPC_ALLOW_TRUE_BINARY_METADATA`, which only the C core sends, though not always.
const C_CORE_SETTING: u16 = 0xfe03;
/// The other half of the probe is in `crates/python/lanebreak/grpc.py`.
const PROBE_METHOD: &str = "/lanebreak.Proxy/CheckInterceptor";
/// An empty message. Without one, a unary handler that denies all unknown callers would never be started.
const PROBE_REQUEST: &[u8] = &[0; 5];
const PROBE_ANSWER: &[u8] = b"\0\0\0\0\x13uploads are checked";
/// How grpc-go and grpc-java say that they lack the probe's method.
const SOUND_REFUSALS: [&str; 2] =
    ["unknown service lanebreak.Proxy", "Method not found: lanebreak.Proxy/CheckInterceptor"];
/// An event loop may be blocked for seconds, and a handler for all methods may never answer.
const ANSWERS_WITHIN: Duration = Duration::from_secs(60);

/// It must fit a status that is [brief](status::misconfigured).
const ADVICE: &str = "put lanebreak.grpc.Interceptor() or AsyncInterceptor() first in grpcio's interceptors. \
                      For other servers, see proxy out --server-checks-uploads";

/// Decides before anything of the call is sent. The error is a [`Status`] for the client, or else the connection's failure.
pub async fn admit(connection: &Connection, uri: &Uri) -> Result<(), BoxError> {
    connection.reports_cuts.get_or_try_init(|| judge(connection, uri)).await.copied()
}

async fn judge(connection: &Connection, uri: &Uri) -> Result<(), BoxError> {
    if connection.tap.setting(MAX_FRAME_SIZE) == Some(MAX_PAYLOAD_BYTES as u32) && !is_c_core(connection) {
        return Ok(());
    }
    let answer = connection.probing.or_give_up(timeout(ANSWERS_WITHIN, probe(connection, uri)).map(Ok)).await;
    let status = match answer.ok().and_then(Result::ok).ok_or("it does not answer")? {
        Ok(true) => return Ok(()),
        Ok(false) => {
            // A client that is still writing may report an error of its own instead.
            static WARNING: Once = Once::new();
            WARNING.call_once(|| {
                tracing::warn!(
                    "refusing calls, since the server could take a cut upload for a whole one: {ADVICE}"
                );
            });
            status::misconfigured(ADVICE)
        }
        Err(NoAnswer::Refused(why)) => status::not_executed(format_args!("the gRPC server is busy: {why}")),
        Err(NoAnswer::Lost(error)) => return Err(error),
    };
    Err(status.into())
}

fn is_c_core(connection: &Connection) -> bool {
    connection.tap.setting(C_CORE_SETTING).is_some()
}

/// The probe is made again for the next call.
enum NoAnswer {
    /// The server turned it away, perhaps before any interceptor saw it.
    Refused(String),
    Lost(BoxError),
}

impl From<h2::Error> for NoAnswer {
    fn from(error: h2::Error) -> Self {
        if error.is_reset() && error.reason() != Some(Reason::REFUSED_STREAM) {
            return Self::Refused(error.to_string());
        }
        Self::Lost(error.into())
    }
}

/// Whether the server reports a cut upload. A handler for all methods may say anything else, at any length.
async fn probe(connection: &Connection, server: &Uri) -> Result<bool, NoAnswer> {
    let uri = http::uri::Builder::from(server.clone()).path_and_query(PROBE_METHOD).build();
    let request = Request::post(uri.expect("only a valid path has changed"))
        .header("content-type", "application/grpc")
        .header("te", "trailers");
    let (response, mut stream) = connection.start(request.body(()).expect("the headers are valid"))?;
    // The server may have answered the head already, and then the response says how.
    let _ = stream.send_data(Bytes::from_static(PROBE_REQUEST), true);

    let ((head, mut body), mut answer) = (response.await?.into_parts(), Vec::new());
    // hyper and Go's `net/http` date their answers, as the C core does not. nginx and Envoy do too, but name themselves.
    let is_tonic_or_go =
        head.headers.contains_key(DATE) && !head.headers.contains_key(SERVER) && !is_c_core(connection);
    if head.status == StatusCode::NOT_FOUND {
        return Ok(is_tonic_or_go);
    }
    while let Some(data) = body.data().await.transpose()? {
        answer.extend_from_slice(&data);
        if !PROBE_ANSWER.starts_with(&answer) {
            return Ok(false);
        }
    }
    match Status::from_header_map(&body.trailers().await?.unwrap_or(head.headers)) {
        Some(status)
            if matches!(status.code(), Code::ResourceExhausted | Code::Unavailable | Code::Cancelled) =>
        {
            Err(NoAnswer::Refused(status.message().into()))
        }
        // A C core that says the same has passed the probe on to another server.
        Some(status) if SOUND_REFUSALS.contains(&status.message()) => Ok(!is_c_core(connection)),
        Some(status) if status.code() == Code::Unimplemented && status.message().is_empty() => {
            Ok(is_tonic_or_go)
        }
        _ => Ok(answer == PROBE_ANSWER),
    }
}
