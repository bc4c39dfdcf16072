//! Policy: which requests a server on gRPC's C core is given.
//!
//! grpcio shows a cut upload to its handler as a whole one, and no proxy can prevent that, since a dead one writes nothing.
//! The cure is the server's interceptor, `lanebreak.grpc` in Python. A C core that does not answer the probe as the
//! interceptor does is therefore given only unary requests, and those only once they have all arrived.
//!
//! Each connection is probed for itself: the server may have restarted, and several processes may share its port.

use std::sync::Once;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use h2::Reason;
use http::{Request, Uri};
use tokio::time::sleep;
use tonic::{Code, Status};
use tower::BoxError;

use super::connection::Connection;
use super::requests::{NotHeld, Requests};
use crate::status;

/// `GRPC_ALLOW_TRUE_BINARY_METADATA`, which only the C core sends.
const C_CORE_SETTING: u16 = 0xfe03;
/// The other half of the probe is in `crates/python/lanebreak/grpc.py`.
const PROBE_METHOD: &str = "/lanebreak.Proxy/CheckInterceptor";
/// An empty message. Without one, a unary handler that denies all unknown callers would never be started.
const PROBE_REQUEST: &[u8] = &[0; 5];
const PROBE_ANSWER: &[u8] = b"\0\0\0\0\x13uploads are checked";
/// A unary call waits no longer for the probe, which a handler for all methods may never answer.
const UNARY_PATIENCE: Duration = Duration::from_millis(100);

/// It must fit a status that is [brief](status::misconfigured).
const ADVICE: &str = "to stream requests, put lanebreak.grpc.Interceptor() or AsyncInterceptor() first in grpcio's \
                      interceptors. For C++: proxy out --server-checks-uploads";

/// Whether the server can tell a cut request from a whole one, as far as is known.
#[derive(Clone, Copy, PartialEq)]
pub enum Admission {
    Checked,
    /// The request has all arrived.
    Unchecked,
}

/// Decides before anything of the call is sent. The error is a [`Status`] for the client, or else the connection's failure.
pub async fn admit(
    connection: &Connection,
    uri: &Uri,
    requests: &mut Requests,
) -> Result<Admission, BoxError> {
    if connection.has_interceptor.get() == Some(&true) || !connection.tap.has_setting(C_CORE_SETTING) {
        return Ok(Admission::Checked);
    }
    if let Some(Ok(())) = requests.hold().now_or_never() {
        return Ok(Admission::Unchecked);
    }
    let probing = connection.has_interceptor.get_or_try_init(|| probe(connection, uri));
    let answer = tokio::select! {
        biased;
        answer = connection.probing.or_give_up(probing.map(Ok)) => answer.map_err(|_| "it does not answer")?,
        Ok(()) = sleep(UNARY_PATIENCE).then(|()| requests.hold()) => return Ok(Admission::Unchecked),
    };
    let refusal = match answer {
        Ok(true) => return Ok(Admission::Checked),
        Ok(false) => None,
        Err(NoAnswer::Refused(why)) => Some(why),
        Err(NoAnswer::Lost(error)) => return Err(error),
    };
    let status = match (requests.hold().await, refusal) {
        (Ok(()), _) => return Ok(Admission::Unchecked),
        (Err(NotHeld::Broken(status)), _) => status,
        (Err(NotHeld::NoRoom), _) => {
            status::not_executed("the proxy holds too many long messages; try again later")
        }
        (Err(NotHeld::Streamed), Some(why)) => {
            status::not_executed(format_args!("the gRPC server is busy: {why}"))
        }
        (Err(NotHeld::Streamed), None) => {
            // A client that is still writing may report an error of its own instead.
            static WARNING: Once = Once::new();
            WARNING.call_once(|| {
                tracing::warn!("refusing streamed requests, since the server could take a cut upload for a whole one: {ADVICE}");
            });
            status::misconfigured(ADVICE)
        }
    };
    Err(status.into())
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

/// Whether the interceptor answers. A handler for all methods may say anything else, at any length.
async fn probe(connection: &Connection, server: &Uri) -> Result<bool, NoAnswer> {
    let uri = http::uri::Builder::from(server.clone()).path_and_query(PROBE_METHOD).build();
    let request = Request::post(uri.expect("only a valid path has changed"))
        .header("content-type", "application/grpc")
        .header("te", "trailers");
    let (response, mut stream) = connection.start(request.body(()).expect("the headers are valid"))?;
    // The server may have answered the head already, and then the response says how.
    let _ = stream.send_data(Bytes::from_static(PROBE_REQUEST), true);

    let ((head, mut body), mut answer) = (response.await?.into_parts(), Vec::new());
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
        _ => Ok(answer == PROBE_ANSWER),
    }
}
