//! Metadata travels in an envelope: an ordinary call to [`ENVELOPE`], whose request begins with the true method. So the
//! wire knows nothing of it, and a call without metadata pays nothing for it.
//!
//! ```text
//! request = method:u64 length:u32 metadata padding body
//! ```

use bytes::{Buf, BufMut, Bytes};
use lanebreak_proto::{Method, Payload};

pub(crate) const ENVELOPE: Method = Method::ENVELOPE;
/// The same envelope, for the calls that move a stream. Only a server of streams takes these, and it takes no others.
pub(crate) const STREAM_ENVELOPE: Method = Method::named("lanebreak.stream");

const HEADER_BYTES: usize = size_of::<u64>() + size_of::<u32>();
/// The padding keeps a long body as well aligned for a tensor as it would be alone.
const ALIGNMENT: usize = 64;

/// How much of a request with this much metadata is not its body.
pub(crate) fn body_offset(metadata_bytes: usize) -> usize {
    (HEADER_BYTES + metadata_bytes).next_multiple_of(ALIGNMENT)
}

/// The request to send to [`ENVELOPE`]. The body is not copied.
#[cold]
pub(crate) fn wrap(method: Method, metadata: &[u8], body: &Payload) -> Payload {
    let mut start = Vec::with_capacity(body_offset(metadata.len()));
    start.put_u64(method.0);
    start.put_u32(metadata.len() as u32);
    start.put_slice(metadata);
    start.resize(body_offset(metadata.len()), 0);
    [start.into()].into_iter().chain(body.pieces().iter().cloned()).collect::<Payload>().lent(body.is_lent())
}

/// The method that a call to `method` with this request is really for.
#[inline]
pub(crate) fn true_method(method: Method, request: &[Bytes]) -> Method {
    let method = if method == STREAM_ENVELOPE { ENVELOPE } else { method };
    method.opened(request.first().map_or(&[], |start| start))
}

/// Leaves the body in `request`, and gives the true method and the metadata.
#[cold]
pub(crate) fn unwrap(request: &mut Bytes) -> Option<(Method, Box<Bytes>)> {
    let mut header = &request[..];
    let (method, length) = (Method(header.try_get_u64().ok()?), header.try_get_u32().ok()? as usize);
    let start = (body_offset(length) <= request.len()).then(|| request.split_to(body_offset(length)))?;
    Some((method, start.slice(HEADER_BYTES..HEADER_BYTES + length).into()))
}

/// The longest body that a handler takes as [urgent](crate::Handler::with_urgent).
pub const MAX_URGENT_BYTES: usize = 1 << 10;
