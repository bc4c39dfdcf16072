//! What the items of a stream hold. Integers are big-endian.
//!
//! ```text
//! first item = of a request: uri:text headers | of a response: status:u16 headers
//! the others = gRPC's own length-prefixed messages, cut anywhere
//! trailer    = nothing | failed:u8 headers
//! ```
//!
//! With `failed`, the headers are not trailers but the status that cut the response short.

mod headers;
#[cfg(test)]
mod tests;

use std::borrow::Cow;

use base64::Engine;
use base64::engine::general_purpose::{STANDARD, STANDARD_NO_PAD};
use bytes::{Buf, BufMut, Bytes, TryGetError};
use http::uri::{Authority, PathAndQuery};
use http::{HeaderMap, StatusCode, Uri};
use tonic::Status;

pub use self::headers::{FIELD_OVERHEAD_BYTES, decoded_bytes};

/// The longest head or trailers, in [`decoded_bytes`]. It is far more than gRPC's own libraries take by default, since they
/// are to judge what is too long.
pub const MAX_HEAD_BYTES: usize = 1 << 20;
/// The most that those take in this format, or as HTTP/2 counts them. Both have binary values in Base64.
pub const MAX_ENCODED_BYTES: usize = MAX_HEAD_BYTES.div_ceil(3) * 4;
/// Enough for the headers of most calls.
const USUAL_HEAD_BYTES: usize = 128;

/// A message that is not in this format.
#[derive(Debug, thiserror::Error)]
#[error(
    "a gRPC message is malformed, or has over 1 MiB of metadata; run the same version of Lanebreak at both ends"
)]
pub struct Malformed;

impl From<TryGetError> for Malformed {
    fn from(_: TryGetError) -> Self {
        Self
    }
}

fn encode(start: impl FnOnce(&mut Vec<u8>), headers: &HeaderMap) -> Bytes {
    let mut out = Vec::with_capacity(USUAL_HEAD_BYTES);
    start(&mut out);
    headers::put(&mut out, headers);
    out.into()
}

/// What a request's head counts for, towards [`MAX_HEAD_BYTES`] and in a budget.
pub fn request_head_bytes(uri: &Uri, headers: &HeaderMap) -> usize {
    let parts = [
        uri.scheme_str(),
        uri.authority().map(Authority::as_str),
        uri.path_and_query().map(PathAndQuery::as_str),
    ];
    parts.into_iter().flatten().map(|part| part.len() + FIELD_OVERHEAD_BYTES).sum::<usize>()
        + headers::list_bytes(headers)
}

pub fn encode_request_head(uri: &Uri, headers: &HeaderMap) -> Bytes {
    let path = uri.path_and_query().filter(|_| uri.authority().is_none()).map(PathAndQuery::as_str);
    let text = path.map_or_else(|| Cow::from(uri.to_string()), Cow::from);
    encode(|out| headers::put_text(out, text.as_bytes()), headers)
}

pub fn decode_request_head(mut bytes: Bytes) -> Result<(Uri, HeaderMap), Malformed> {
    let uri = Uri::from_maybe_shared(headers::get_text(&mut bytes)?).or(Err(Malformed))?;
    Ok((uri, headers::get(&mut bytes, MAX_HEAD_BYTES)?))
}

pub fn encode_response_head(status: StatusCode, headers: &HeaderMap) -> Bytes {
    encode(|out| out.put_u16(status.as_u16()), headers)
}

pub fn decode_response_head(mut bytes: Bytes) -> Result<(StatusCode, HeaderMap), Malformed> {
    let status = StatusCode::from_u16(bytes.try_get_u16()?).or(Err(Malformed))?;
    Ok((status, with_readable_details(headers::get(&mut bytes, MAX_HEAD_BYTES)?)?))
}

pub fn encode_trailers(trailers: &HeaderMap) -> Bytes {
    if trailers.is_empty() { Bytes::new() } else { encode(|out| out.put_u8(0), trailers) }
}

pub fn encode_failure(status: &Status) -> Bytes {
    encode(|out| out.put_u8(1), &trailers_of(status))
}

/// Decodes a trailer that is not empty.
pub fn decode_end(mut bytes: Bytes, max_bytes: usize) -> Result<Result<HeaderMap, Status>, Malformed> {
    let (failed, headers) = (bytes.try_get_u8()? != 0, headers::get(&mut bytes, max_bytes)?);
    let headers = with_readable_details(headers)?;
    Ok(if failed { Err(Status::from_header_map(&headers).ok_or(Malformed)?) } else { Ok(headers) })
}

/// tonic panics on a status whose details are not Base64, whether it is read here or by a generated client.
fn with_readable_details(headers: HeaderMap) -> Result<HeaderMap, Malformed> {
    let is_base64 = |text| STANDARD_NO_PAD.decode(text).or_else(|_| STANDARD.decode(text)).is_ok();
    headers.get(Status::GRPC_STATUS_DETAILS).is_none_or(is_base64).then_some(headers).ok_or(Malformed)
}

/// A status as gRPC writes it.
pub fn trailers_of(status: &Status) -> HeaderMap {
    status.clone().into_http::<()>().into_parts().0.headers
}
