//! What travels in the Lanebreak calls of a stream. Integers are big-endian.
//!
//! ```text
//! request  = kind:u8 stream:u64 ( Open: timeout_us:u64 chunk | Push: offset:u64 part | Pull: offset:u64 most:u32 | Ping: stream:u64* | Close )
//! response = to Open: chunk | to Pull: part | to Push: room:u8 | to Ping: stream:u64* | to Close: nothing
//! part     = some bytes of one of ( length:u32 chunk )*
//! chunk    = ending:u8 detail:piece piece*
//! piece    = continues:1 length:31 bytes
//! metadata = of Open: the application's | of the others: lag_us:u32, or nothing
//! ```
//!
//! `OpenPatiently` has the form of `Open`. An item is a run of pieces, of which all but the last continue. The detail is a trailer or a handler's status.
//!
//! What is read is copied. A slice would keep the whole of its call in memory, and count only for its own length.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, TryGetError};
use lanebreak::layers::MAX_URGENT_BYTES;
use lanebreak::{CallError, Doubt, Endpoint, Failure, Fault, Payload, Refusal, Status};

const OPEN: u8 = 0;
const PUSH: u8 = 1;
const PULL: u8 = 2;
pub const PING: u8 = 3;
const CLOSE: u8 = 4;
const OPEN_PATIENTLY: u8 = 5;

const GOES_ON: u8 = 1;
const FINISHED: u8 = 2;
const FAILED: u8 = 3;
const PANICKED: u8 = 4;
const FULL: u8 = 5;
const DRAINING: u8 = 6;
const BROKEN_OFF: u8 = 7;
const TOO_LARGE: u8 = 8;

const CONTINUES: u32 = 1 << 31;

/// The most that the pieces of one chunk may [cost](Piece::cost).
pub const CHUNK_BYTES: usize = 1 << 20;
/// What the pieces and the trailer of an `Open`, or of its answer, may cost if they are the last of their direction.
pub const WHOLE_FIRST_BYTES: usize = 64 << 10;
/// What they may cost otherwise. Neither is ever sent again, so they keep to the express lane unless that saves all other calls.
pub const FIRST_BYTES: usize = 4 << 10;
/// What a piece costs beside its bytes, so that a flood of tiny ones fills a window too.
const PIECE_OVERHEAD_BYTES: usize = 128;
/// A longer item travels in pieces, and is copied once more to join them.
pub const PIECE_BYTES: usize = (64 << 10) - PIECE_OVERHEAD_BYTES;
/// The longest trailer.
pub const TRAILER_BYTES: usize = 2 << 20;
/// The fixed fields of the longest request.
const HEADER_BYTES: usize = 21;
/// Those of a chunk.
pub const CHUNK_HEADER_BYTES: usize = 5;

/// So many fit in a heartbeat, and in one packet.
pub const STREAMS_IN_A_PING: usize = (MAX_URGENT_BYTES - 1) / size_of::<u64>();

/// A server has as many streams as it takes.
pub const NO_PLACE: Refusal = Refusal::Overloaded { retry_after: Duration::from_millis(50) };

/// A message that is not in this format.
#[derive(Debug, thiserror::Error)]
#[error("a message of the stream is malformed; check that both ends run the same version")]
pub struct Malformed;

impl From<TryGetError> for Malformed {
    fn from(_: TryGetError) -> Self {
        Self
    }
}

/// An endpoint counts its streams from a random number, so that no process that follows either end can mistake one for its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct StreamId(pub u64);

struct NextStream(AtomicU64);

impl Default for NextStream {
    /// From the system, since a generator in this process would give the same numbers on both sides of a `fork`.
    fn default() -> Self {
        Self(getrandom::u64().expect("the system has a random generator").into())
    }
}

impl StreamId {
    pub fn next(endpoint: &Endpoint) -> Self {
        Self(endpoint.extension::<NextStream>().0.fetch_add(1, Relaxed))
    }
}

/// A place in one direction's [run of chunks](crate::parts), by which a part that is sent again is recognised.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Offset(u64);

impl Offset {
    pub fn plus(self, bytes: usize) -> Self {
        Self(self.0.saturating_add(bytes as u64))
    }

    /// `None` if `earlier` is later.
    pub fn since(self, earlier: Self) -> Option<usize> {
        self.0.checked_sub(earlier.0)?.try_into().ok()
    }
}

/// The part that a `Pull` asks for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Wanted {
    pub offset: Offset,
    pub most_bytes: u32,
}

/// How much older a client's last answer may be than the moment at which it came, from which its calls' deadlines count.
/// It is their metadata, for which the padding of their envelope has room.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lag(pub Duration);

impl Lag {
    pub fn encode(self) -> Bytes {
        Bytes::copy_from_slice(&u32::try_from(self.0.as_micros()).unwrap_or(u32::MAX).to_be_bytes())
    }

    /// Anything else is no lag. A client that understates it can only keep its own stream for longer.
    pub fn decode(metadata: &[u8]) -> Self {
        Self(Duration::from_micros(metadata.try_into().map_or(0, u32::from_be_bytes).into()))
    }
}

/// An item, or a part of one.
#[derive(Clone, Debug, PartialEq)]
pub struct Piece {
    pub bytes: Bytes,
    /// The next piece belongs to the same item.
    pub continues: bool,
}

impl Piece {
    pub fn all_of(item: Bytes) -> impl Iterator<Item = Self> {
        let mut rest = Some(item);
        std::iter::from_fn(move || {
            let mut bytes = rest.take()?;
            rest = (bytes.len() > PIECE_BYTES).then(|| bytes.split_off(PIECE_BYTES));
            Some(Self { bytes, continues: rest.is_some() })
        })
    }

    /// What it counts for in a window or a chunk.
    pub fn cost(&self) -> usize {
        self.bytes.len() + PIECE_OVERHEAD_BYTES
    }

    pub fn encoded_bytes(&self) -> usize {
        size_of::<u32>() + self.bytes.len()
    }

    /// Takes `before` bytes and the encoded piece that follows them, if all are there.
    pub fn split_off<'a>(bytes: &mut &'a [u8], before: usize) -> Option<&'a [u8]> {
        let length = bytes.get(before..)?.try_get_u32().ok()? & !CONTINUES;
        bytes.split_off(..before + size_of::<u32>() + length as usize)
    }

    /// Reads one of a chunk's pieces, and takes its cost from the chunk's `room`.
    pub fn read_within(bytes: &mut &[u8], room: &mut usize) -> Result<Self, Malformed> {
        let piece = Self::read(bytes, PIECE_BYTES)?;
        *room = room.checked_sub(piece.cost()).ok_or(Malformed)?;
        Ok(piece)
    }

    fn read(bytes: &mut &[u8], longest: usize) -> Result<Self, Malformed> {
        let header = bytes.try_get_u32()?;
        let length = Some((header & !CONTINUES) as usize).filter(|&length| length <= longest);
        let own = length.and_then(|length| bytes.split_off(..length)).ok_or(Malformed)?;
        Ok(Self { bytes: Bytes::copy_from_slice(own), continues: header & CONTINUES != 0 })
    }
}

fn put_piece(out: &mut Vec<u8>, bytes: &[u8], continues: bool) {
    out.put_u32(bytes.len() as u32 | if continues { CONTINUES } else { 0 });
    out.put_slice(bytes);
}

/// How one direction ends: whole, with its trailer, or cut short.
pub type End = Result<Bytes, CallError>;

/// The next pieces of one direction of a stream. It may be empty.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Chunk {
    pub pieces: Vec<Piece>,
    pub end: Option<End>,
}

/// What a client asks.
#[derive(Debug, PartialEq)]
pub enum Ask {
    /// Start the handler for so long at most, with the first requests. Answered with the first responses.
    Open(Option<Duration>, Chunk),
    /// The same for a [patient](crate::Client::patient) stream. Its answer has no responses, so the stream can do without it.
    OpenPatiently(Option<Duration>, Chunk),
    /// Take more requests. Answered with whether there is room for yet more.
    Push(Offset, Bytes),
    /// Give more responses. It also says that everything before them has arrived.
    Pull(Wanted),
    /// The client is still there, for this stream and [any others](pinged). Answered with those that have been forgotten,
    /// or with an error if all have.
    Ping,
    /// Forget the stream, and cancel its handler if that still runs.
    Close,
}

impl Ask {
    pub fn encode(&self, stream: StreamId) -> Payload {
        let micros = |timeout: Duration| timeout.as_nanos().div_ceil(1_000).try_into().ok();
        let start = |kind, number: Option<u64>, more_bytes| {
            let mut out = Vec::with_capacity(HEADER_BYTES + more_bytes);
            out.put_u8(kind);
            out.put_u64(stream.0);
            number.into_iter().for_each(|number| out.put_u64(number));
            out
        };
        match self {
            Self::Open(timeout, chunk) | Self::OpenPatiently(timeout, chunk) => {
                let kind = if matches!(self, Self::Open(..)) { OPEN } else { OPEN_PATIENTLY };
                let mut out =
                    start(kind, Some(timeout.and_then(micros).unwrap_or(u64::MAX)), chunk.usual_bytes());
                chunk.write(&mut out);
                Bytes::from(out).into()
            }
            Self::Push(offset, part) => {
                [start(PUSH, Some(offset.0), 0).into(), part.clone()].into_iter().collect()
            }
            Self::Pull(Wanted { offset, most_bytes }) => {
                let mut out = start(PULL, Some(offset.0), 0);
                out.put_u32(*most_bytes);
                Bytes::from(out).into()
            }
            Self::Ping => Bytes::from(start(PING, None, 0)).into(),
            Self::Close => Bytes::from(start(CLOSE, None, 0)).into(),
        }
    }

    pub fn decode(mut bytes: Bytes) -> Result<(StreamId, Self), Malformed> {
        let (kind, stream) = (bytes.try_get_u8()?, StreamId(bytes.try_get_u64()?));
        let ask = match kind {
            OPEN | OPEN_PATIENTLY => {
                let open = if kind == OPEN { Self::Open } else { Self::OpenPatiently };
                let micros = Some(bytes.try_get_u64()?).filter(|&micros| micros != u64::MAX);
                open(micros.map(Duration::from_micros), Chunk::decode(&bytes)?)
            }
            PUSH => Self::Push(Offset(bytes.try_get_u64()?), bytes),
            PULL => {
                Self::Pull(Wanted { offset: Offset(bytes.try_get_u64()?), most_bytes: bytes.try_get_u32()? })
            }
            PING => Self::Ping,
            CLOSE => Self::Close,
            _ => return Err(Malformed),
        };
        Ok((stream, ask))
    }
}

impl Chunk {
    /// Whoever reads it knows the peer.
    pub fn failing(failure: Failure) -> Self {
        Self { pieces: Vec::new(), end: Some(Err(CallError::new(None, failure))) }
    }

    pub fn encode(&self) -> Bytes {
        let mut out = Vec::with_capacity(self.usual_bytes());
        self.write(&mut out);
        out.into()
    }

    /// Its encoded length, but for any handler's status.
    pub fn usual_bytes(&self) -> usize {
        let trailer = self.end.iter().flatten().map(Bytes::len);
        CHUNK_HEADER_BYTES + self.pieces.iter().map(Piece::encoded_bytes).chain(trailer).sum::<usize>()
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        let (ending, detail) = match self.end.as_ref().map(|end| end.as_ref().map_err(|error| &error.failure))
        {
            None => (GOES_ON, Bytes::new()),
            Some(Ok(trailer)) => (FINISHED, trailer.clone()),
            Some(Err(Failure::Executed(Fault::Handler(status)))) => (FAILED, status.to_bytes().into()),
            Some(Err(Failure::Executed(Fault::Panicked))) => (PANICKED, Bytes::new()),
            Some(Err(Failure::NotExecuted(Refusal::Overloaded { .. }))) => (FULL, Bytes::new()),
            Some(Err(Failure::NotExecuted(Refusal::Draining))) => (DRAINING, Bytes::new()),
            Some(Err(Failure::NotExecuted(Refusal::TooLarge))) => (TOO_LARGE, Bytes::new()),
            Some(Err(_)) => (BROKEN_OFF, Bytes::new()),
        };
        out.put_u8(ending);
        put_piece(out, &detail, false);
        self.pieces.iter().for_each(|piece| put_piece(out, &piece.bytes, piece.continues));
    }

    pub fn decode(mut bytes: &[u8]) -> Result<Self, Malformed> {
        let (ending, detail) = (bytes.try_get_u8()?, Piece::read(&mut bytes, TRAILER_BYTES)?.bytes);
        let mut chunk = match ending {
            GOES_ON => Self::default(),
            FINISHED => Self { pieces: Vec::new(), end: Some(Ok(detail)) },
            FAILED => Self::failing(Failure::Executed(Fault::Handler(Status::from_bytes(&detail)))),
            PANICKED => Self::failing(Failure::Executed(Fault::Panicked)),
            FULL => Self::failing(Failure::NotExecuted(NO_PLACE)),
            DRAINING => Self::failing(Failure::NotExecuted(Refusal::Draining)),
            TOO_LARGE => Self::failing(Failure::NotExecuted(Refusal::TooLarge)),
            BROKEN_OFF => Self::failing(Failure::Unknown(Doubt::SessionLost)),
            _ => return Err(Malformed),
        };
        let mut room = CHUNK_BYTES;
        while !bytes.is_empty() {
            chunk.pieces.push(Piece::read_within(&mut bytes, &mut room)?);
        }
        Ok(chunk)
    }
}

pub fn is_heartbeat(request: &[u8]) -> bool {
    matches!(request, [PING | CLOSE, ..])
}

/// `None` for any other request. An `Open` without one gives a very long one.
pub fn timeout_of_open(request: &[u8]) -> Option<Duration> {
    let [OPEN | OPEN_PATIENTLY, fields @ ..] = request else { return None };
    fields.get(size_of::<StreamId>()..)?.try_get_u64().ok().map(Duration::from_micros)
}

pub fn encode_ping(streams: impl Iterator<Item = StreamId>) -> Bytes {
    [PING].into_iter().chain(encode_streams(streams)).collect()
}

/// All the streams that a `Ping` names.
pub fn pinged(request: &[u8]) -> impl Iterator<Item = StreamId> {
    decode_streams(request.get(size_of_val(&PING)..).unwrap_or_default())
}

pub fn encode_streams(streams: impl Iterator<Item = StreamId>) -> Bytes {
    streams.flat_map(|stream| stream.0.to_be_bytes()).collect()
}

/// Any beyond what a `Ping` may name are ignored, so that no peer can make much work with one.
pub fn decode_streams(bytes: &[u8]) -> impl Iterator<Item = StreamId> {
    bytes.as_chunks().0.iter().take(STREAMS_IN_A_PING).map(|&stream| StreamId(u64::from_be_bytes(stream)))
}

pub fn encode_room(room: bool) -> Bytes {
    Bytes::from_static(if room { &[1] } else { &[0] })
}

pub fn decode_room(mut bytes: Bytes) -> Result<bool, Malformed> {
    Ok(bytes.try_get_u8()? != 0)
}

#[cfg(test)]
#[path = "wire_tests.rs"]
mod tests;
