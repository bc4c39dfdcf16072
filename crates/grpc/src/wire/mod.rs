//! What travels in the Lanebreak calls of a stream. Integers are big-endian.
//!
//! ```text
//! request  = kind:u8 stream:u64 ( Open: uri:text chunk | Push: turn:u64 chunk | Pull: turn:u64 | Ping | Close )
//! response = to Open and Pull: chunk | to Push: room:u8 | to Ping and Close: nothing
//! chunk    = flags:u8 [ status:u16 headers ] [ headers ] data
//! ```
//!
//! The data is gRPC's own length-prefixed messages, cut anywhere.

mod headers;
#[cfg(test)]
mod tests;

use bytes::{Buf, BufMut, Bytes, TryGetError};
use http::{HeaderMap, StatusCode, Uri};
use tonic::Status;

const OPEN: u8 = 0;
const PUSH: u8 = 1;
const PULL: u8 = 2;
const PING: u8 = 3;
const CLOSE: u8 = 4;

const HAS_HEAD: u8 = 1;
const ENDS: u8 = 2;
/// With `ENDS`: the headers are not trailers, but the status of a failure.
const FAILS: u8 = 4;

/// Enough for the headers of most calls.
const USUAL_OVERHEAD_BYTES: usize = 160;

/// A message that is not in this format.
#[derive(Debug, thiserror::Error)]
#[error("a malformed gRPC message; run the same version of Lanebreak at both ends")]
pub struct Malformed;

impl From<TryGetError> for Malformed {
    fn from(_: TryGetError) -> Self {
        Self
    }
}

/// Chosen at random by the client, so that no process that follows either end can mistake it for its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct StreamId(pub u64);

/// Counts a stream's `Push`es, or its `Pull`s, so that one that is sent again is recognised.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Turn(u64);

impl Turn {
    pub fn next(self) -> Self {
        Self(self.0.wrapping_add(1))
    }
}

/// The headers of a request or a response. A request's status means nothing.
#[derive(Debug, Default)]
pub struct Head {
    pub status: StatusCode,
    pub headers: HeaderMap,
}

/// How one direction ends: whole, with its trailers if any, or cut short.
pub type End = Result<HeaderMap, Status>;

/// The next part of one direction of a stream. It may be empty.
#[derive(Debug, Default)]
pub struct Chunk {
    pub head: Option<Head>,
    pub data: Vec<Bytes>,
    pub end: Option<End>,
}

/// What a client asks.
#[derive(Debug)]
pub enum Ask {
    /// Start the handler, with the start of the request. Answered with the start of the response.
    Open(Uri, Chunk),
    /// Take more of the request. Answered with whether there is room for yet more.
    Push(Turn, Chunk),
    /// Give more of the response. It also says that the chunk before has arrived.
    Pull(Turn),
    /// The client is still there.
    Ping,
    /// Forget the stream, and cancel its handler if that still runs.
    Close,
}

impl Ask {
    pub fn encode(&self, stream: StreamId) -> Bytes {
        let (kind, turn, chunk) = match self {
            Self::Open(_, chunk) => (OPEN, None, Some(chunk)),
            Self::Push(turn, chunk) => (PUSH, Some(turn), Some(chunk)),
            Self::Pull(turn) => (PULL, Some(turn), None),
            Self::Ping => (PING, None, None),
            Self::Close => (CLOSE, None, None),
        };
        let mut out = Vec::with_capacity(USUAL_OVERHEAD_BYTES + chunk.map_or(0, Chunk::data_bytes));
        out.put_u8(kind);
        out.put_u64(stream.0);
        if let Self::Open(uri, _) = self {
            headers::put_text(&mut out, uri.to_string().as_bytes());
        }
        turn.into_iter().for_each(|turn| out.put_u64(turn.0));
        chunk.into_iter().for_each(|chunk| chunk.write(&mut out));
        out.into()
    }

    pub fn decode(mut bytes: Bytes) -> Result<(StreamId, Self), Malformed> {
        let (kind, stream) = (bytes.try_get_u8()?, StreamId(bytes.try_get_u64()?));
        let ask = match kind {
            OPEN => {
                let uri = Uri::from_maybe_shared(headers::get_text(&mut bytes)?).or(Err(Malformed))?;
                Self::Open(uri, Chunk::decode(bytes)?)
            }
            PUSH => Self::Push(Turn(bytes.try_get_u64()?), Chunk::decode(bytes)?),
            PULL => Self::Pull(Turn(bytes.try_get_u64()?)),
            PING => Self::Ping,
            CLOSE => Self::Close,
            _ => return Err(Malformed),
        };
        Ok((stream, ask))
    }
}

impl Chunk {
    pub fn failing(status: Status) -> Self {
        Self { end: Some(Err(status)), ..Self::default() }
    }

    pub fn data_bytes(&self) -> usize {
        self.data.iter().map(Bytes::len).sum()
    }

    pub fn encode(&self) -> Bytes {
        let mut out = Vec::with_capacity(USUAL_OVERHEAD_BYTES + self.data_bytes());
        self.write(&mut out);
        out.into()
    }

    fn write(&self, out: &mut Vec<u8>) {
        let ending = self.end.as_ref().map_or(0, |end| if end.is_ok() { ENDS } else { ENDS | FAILS });
        out.put_u8(ending | if self.head.is_some() { HAS_HEAD } else { 0 });
        if let Some(head) = &self.head {
            out.put_u16(head.status.as_u16());
            headers::put(out, &head.headers);
        }
        match &self.end {
            Some(Ok(trailers)) => headers::put(out, trailers),
            Some(Err(status)) => headers::put(out, &trailers_of(status)),
            None => {}
        }
        out.reserve_exact(self.data_bytes());
        self.data.iter().for_each(|data| out.put_slice(data));
    }

    pub fn decode(mut bytes: Bytes) -> Result<Self, Malformed> {
        let (flags, mut chunk) = (bytes.try_get_u8()?, Self::default());
        if flags & HAS_HEAD != 0 {
            let status = StatusCode::from_u16(bytes.try_get_u16()?).or(Err(Malformed))?;
            chunk.head = Some(Head { status, headers: headers::get(&mut bytes)? });
        }
        if flags & ENDS != 0 {
            let headers = headers::get(&mut bytes)?;
            chunk.end = Some(match flags & FAILS {
                0 => Ok(headers),
                _ => Err(Status::from_header_map(&headers).ok_or(Malformed)?),
            });
        }
        chunk.data.extend((!bytes.is_empty()).then_some(bytes));
        Ok(chunk)
    }
}

pub fn encode_room(room: bool) -> Bytes {
    Bytes::from_static(if room { &[1] } else { &[0] })
}

pub fn decode_room(mut bytes: Bytes) -> Result<bool, Malformed> {
    Ok(bytes.try_get_u8()? != 0)
}

/// A status as gRPC writes it.
pub fn trailers_of(status: &Status) -> HeaderMap {
    status.clone().into_http::<()>().into_parts().0.headers
}
