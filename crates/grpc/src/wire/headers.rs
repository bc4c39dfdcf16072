//! Headers and trailers. No state is kept between calls: the few that every call has take one byte each, and
//! the rest are written out.
//!
//! ```text
//! headers = ( common:u8 | 254 name:text value:text )* 255
//! text    = length:varint bytes
//! ```

use bytes::{Buf, BufMut, Bytes};
use http::{HeaderMap, HeaderName, HeaderValue};

use super::{MAX_ENCODED_BYTES, Malformed};

const SPELT_OUT: u8 = 254;
const NO_MORE: u8 = 255;
/// What HTTP/2 counts for a header beside its name and value: RFC 9113, section 6.5.2.
pub const FIELD_OVERHEAD_BYTES: usize = 32;

static COMMON: [(HeaderName, HeaderValue); 4] = [
    pair("content-type", "application/grpc"),
    pair("te", "trailers"),
    pair("grpc-status", "0"),
    pair("grpc-message", ""),
];

const fn pair(name: &'static str, value: &'static str) -> (HeaderName, HeaderValue) {
    (HeaderName::from_static(name), HeaderValue::from_static(value))
}

/// The size of `headers` as HTTP/2 counts it, which is about the memory that they take.
pub fn list_bytes(headers: &HeaderMap) -> usize {
    headers.iter().map(|(name, value)| field_bytes(name, value)).sum()
}

/// The same with binary values counted as an application has them, and not in Base64.
pub fn decoded_bytes(headers: &HeaderMap) -> usize {
    headers.iter().map(|(name, value)| decoded_field_bytes(name, value)).sum()
}

fn decoded_field_bytes(name: &HeaderName, value: &HeaderValue) -> usize {
    field_bytes(name, value) - if name.as_str().ends_with("-bin") { value.len().div_ceil(4) } else { 0 }
}

fn field_bytes(name: &HeaderName, value: &HeaderValue) -> usize {
    name.as_str().len() + value.len() + FIELD_OVERHEAD_BYTES
}

pub fn put(out: &mut Vec<u8>, headers: &HeaderMap) {
    for (name, value) in headers {
        if let Some(index) = COMMON.iter().position(|common| common.0 == name && common.1 == value) {
            out.put_u8(index as u8);
        } else {
            out.put_u8(SPELT_OUT);
            put_text(out, name.as_ref());
            put_text(out, value.as_bytes());
        }
    }
    out.put_u8(NO_MORE);
}

/// Fails as soon as their [`decoded_bytes`] exceed `room_bytes`, since one byte can make a whole header.
pub fn get(bytes: &mut Bytes, mut room_bytes: usize) -> Result<HeaderMap, Malformed> {
    let mut headers = HeaderMap::new();
    loop {
        let (name, value) = match bytes.try_get_u8()? {
            NO_MORE => return Ok(headers),
            SPELT_OUT => (
                HeaderName::from_bytes(&get_text(bytes)?).or(Err(Malformed))?,
                HeaderValue::from_maybe_shared(get_text(bytes)?).or(Err(Malformed))?,
            ),
            index => COMMON.get(usize::from(index)).ok_or(Malformed)?.clone(),
        };
        room_bytes = room_bytes.checked_sub(decoded_field_bytes(&name, &value)).ok_or(Malformed)?;
        headers.try_append(name, value).or(Err(Malformed))?;
    }
}

pub fn put_text(out: &mut Vec<u8>, text: &[u8]) {
    let mut length = text.len();
    while length >= 0x80 {
        out.put_u8(length as u8 | 0x80);
        length >>= 7;
    }
    out.put_u8(length as u8);
    out.put_slice(text);
}

/// A copy, since a handler may keep its metadata for much longer than the chunk that it came in.
pub fn get_text(bytes: &mut Bytes) -> Result<Bytes, Malformed> {
    let mut length = 0;
    for shift in [0, 7, 14, 21] {
        let byte = bytes.try_get_u8()?;
        length |= usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            let text = Bytes::copy_from_slice(
                bytes[..bytes.len().min(MAX_ENCODED_BYTES)].get(..length).ok_or(Malformed)?,
            );
            bytes.advance(length);
            return Ok(text);
        }
    }
    Err(Malformed)
}
