//! Headers and trailers. No state is kept between calls: the few that every call has take one byte each, and
//! the rest are written out.
//!
//! ```text
//! headers = ( common:u8 | 254 name:text value:text )* 255
//! text    = length:varint bytes
//! ```

use bytes::{Buf, BufMut, Bytes};
use http::{HeaderMap, HeaderName, HeaderValue};

use super::Malformed;

const SPELT_OUT: u8 = 254;
const NO_MORE: u8 = 255;

static COMMON: [(HeaderName, HeaderValue); 4] = [
    pair("content-type", "application/grpc"),
    pair("te", "trailers"),
    pair("grpc-status", "0"),
    pair("grpc-message", ""),
];

const fn pair(name: &'static str, value: &'static str) -> (HeaderName, HeaderValue) {
    (HeaderName::from_static(name), HeaderValue::from_static(value))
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

pub fn get(bytes: &mut Bytes) -> Result<HeaderMap, Malformed> {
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
            let text = Bytes::copy_from_slice(bytes.get(..length).ok_or(Malformed)?);
            bytes.advance(length);
            return Ok(text);
        }
    }
    Err(Malformed)
}
