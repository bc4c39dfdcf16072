//! What travels in the calls of streams. Integers are big-endian.
//!
//! A stream begins with a call to its own method:
//!
//! ```text
//! open   = 16 stream:u64 timeout_us:u64 silence_ms:u32 patience_ms:u32 frame
//! answer = frame
//! ```
//!
//! If that answer does not end it, it joins a trunk. The calls of trunks go to [`TRUNK_METHOD`]:
//!
//! ```text
//! request = kind:u8 trunk:u64 contact ( Tell: ( chore:u8 stream:u64 )* | Push: batch | Goodbye
//!                                    | Fetch: slot:u8 number:u64 received:u64 most_bytes:u32 hold_us:u32 )
//! answer  = contact ( to Tell: stream:u64* | to Fetch: batch invited:u8 | to the others: nothing )
//! contact = epoch:u64 stamp:u64
//! batch   = ( stream:u64 frame )*
//! ```

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::{Buf, BufMut};
use lanebreak::Method;
use lanebreak::layers::MAX_URGENT_BYTES;

use crate::frame::{Frame, Malformed, Writer};
use crate::mux::Slot;
use crate::timing::Terms;

/// Every endpoint that serves streams serves this too, to any caller. A trunk reaches only streams that its client was allowed to open.
pub const TRUNK_METHOD: Method = Method::named("lanebreak.stream.trunk");

const OPEN: u8 = 16;
const TELL: u8 = 17;
const FETCH: u8 = 18;
const PUSH: u8 = 19;
const GOODBYE: u8 = 20;

/// The most that the frames of one message may weigh, as their [reader](Frame::read) counts.
pub const BATCH_WEIGHT: usize = 1 << 20;
const HEADER_BYTES: usize = size_of::<u8>() + 3 * size_of::<u64>();
const CHORE_BYTES: usize = size_of::<u8>() + size_of::<u64>();
/// So many fit in an urgent call, and in one packet.
pub const CHORES_IN_A_TELL: usize = (MAX_URGENT_BYTES - HEADER_BYTES) / CHORE_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StreamId(pub u64);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct TrunkId(pub u64);

/// An endpoint counts its streams, trunks and epochs from a random number, so that no process that follows it can mistake one for its own.
pub struct Numbers(AtomicU64);

impl Default for Numbers {
    /// From the system, since a generator in this process would give the same numbers on both sides of a `fork`.
    fn default() -> Self {
        Self((getrandom::u64().expect("the system has a random generator") / 2 + 1).into())
    }
}

impl Numbers {
    /// Never 0.
    pub fn next(&self) -> u64 {
        self.0.fetch_add(1, Relaxed)
    }
}

/// Starts a handler. It is never sent twice.
#[derive(Debug, PartialEq)]
pub struct Open {
    pub stream: StreamId,
    pub timeout: Option<Duration>,
    pub terms: Terms,
}

impl Open {
    /// What comes before its frame.
    pub fn header(&self) -> Vec<u8> {
        let micros = self.timeout.and_then(|timeout| timeout.as_nanos().div_ceil(1_000).try_into().ok());
        let mut out = Vec::with_capacity(HEADER_BYTES);
        out.put_u8(OPEN);
        out.put_u64(self.stream.0);
        out.put_u64(micros.unwrap_or(u64::MAX));
        for time in [self.terms.silence, self.terms.patience] {
            out.put_u32(time.as_millis().try_into().unwrap_or(u32::MAX));
        }
        out
    }

    pub fn decode(mut bytes: &[u8]) -> Result<(Self, Frame), Malformed> {
        if bytes.try_get_u8()? != OPEN {
            return Err(Malformed);
        }
        let stream = StreamId(bytes.try_get_u64()?);
        let timeout =
            Some(bytes.try_get_u64()?).filter(|&micros| micros != u64::MAX).map(Duration::from_micros);
        let [silence, patience] =
            [bytes.try_get_u32()?, bytes.try_get_u32()?].map(|millis| Duration::from_millis(millis.into()));
        Ok((Self { stream, timeout, terms: Terms { silence, patience } }, decode_first(bytes)?))
    }
}

/// The frame of an `Open`, or of its answer.
pub fn decode_first(mut bytes: &[u8]) -> Result<Frame, Malformed> {
    Some(Frame::read(&mut bytes, &mut { BATCH_WEIGHT })?).filter(|_| bytes.is_empty()).ok_or(Malformed)
}

pub fn decode_batch(mut bytes: &[u8]) -> Result<Vec<(StreamId, Frame)>, Malformed> {
    let (mut frames, mut room) = (Vec::new(), BATCH_WEIGHT);
    while !bytes.is_empty() {
        frames.push((StreamId(bytes.try_get_u64()?), Frame::read(&mut bytes, &mut room)?));
    }
    Ok(frames)
}

/// What a server says in every answer on a trunk. Each request returns the latest, which shows when both ways last worked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Contact {
    /// The server's own number for the trunk, which it never has again once it has forgotten that. It is 0 for none.
    pub epoch: u64,
    /// Microseconds since the server made the trunk.
    pub stamp: u64,
}

impl Contact {
    pub fn write(self, out: &mut Writer) {
        out.tail.put_u64(self.epoch);
        out.tail.put_u64(self.stamp);
    }

    pub fn read(bytes: &mut &[u8]) -> Result<Self, Malformed> {
        Ok(Self { epoch: bytes.try_get_u64()?, stamp: bytes.try_get_u64()? })
    }
}

/// What a client wants done with a stream. Doing it twice changes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Chore {
    /// Move it to this trunk.
    Join,
    /// The same, and send again what was in the answer to its `Open`.
    JoinUnanswered,
    /// Forget it, and cancel its handler if that still runs.
    Close,
}

/// Asks for the next batch of a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fetch {
    pub slot: Slot,
    /// It rises with each `Fetch` of the slot, from 1. A client reads no answer to an earlier one.
    pub number: u64,
    /// That of the last one whose answer has arrived.
    pub received: u64,
    pub most_bytes: u32,
    /// How long the first slot's may wait for something to carry.
    pub hold: Duration,
}

/// What a client asks on a trunk.
#[derive(Debug, PartialEq)]
pub enum Ask {
    /// Answered with the streams that could not join. With no chore, it only shows that the client lives.
    Tell(Vec<(Chore, StreamId)>),
    /// Answered with a batch, and a bit for each other slot on which to fetch.
    Fetch(Fetch),
    Push(Vec<(StreamId, Frame)>),
    /// The client's endpoint is closing: forget all of its streams.
    Goodbye,
}

/// Writes the requests of one trunk.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Header {
    pub trunk: TrunkId,
    pub contact: Contact,
}

impl Header {
    fn start(self, kind: u8) -> Writer {
        let mut out = Writer::with_capacity(2 * HEADER_BYTES);
        out.tail.put_u8(kind);
        out.tail.put_u64(self.trunk.0);
        self.contact.write(&mut out);
        out
    }

    pub fn tell(self, chores: &[(Chore, StreamId)]) -> Writer {
        let mut out = self.start(TELL);
        for &(chore, stream) in chores {
            out.tail.put_u8(chore as u8);
            out.tail.put_u64(stream.0);
        }
        out
    }

    pub fn fetch(self, fetch: Fetch) -> Writer {
        let mut out = self.start(FETCH);
        out.tail.put_u8(fetch.slot.index() as u8);
        out.tail.put_u64(fetch.number);
        out.tail.put_u64(fetch.received);
        out.tail.put_u32(fetch.most_bytes);
        out.tail.put_u32(fetch.hold.as_micros() as u32);
        out
    }

    /// The batch is to follow.
    pub fn push(self) -> Writer {
        self.start(PUSH)
    }

    pub fn goodbye(self) -> Writer {
        self.start(GOODBYE)
    }

    pub fn decode(mut bytes: &[u8]) -> Result<(Self, Ask), Malformed> {
        let (kind, trunk) = (bytes.try_get_u8()?, TrunkId(bytes.try_get_u64()?));
        let header = Self { trunk, contact: Contact::read(&mut bytes)? };
        let ask = match kind {
            TELL if bytes.len() <= CHORES_IN_A_TELL * CHORE_BYTES => {
                Ask::Tell(bytes.chunks(CHORE_BYTES).map(decode_chore).collect::<Result<_, _>>()?)
            }
            FETCH => Ask::Fetch(Fetch {
                slot: Slot::new(bytes.try_get_u8()?).ok_or(Malformed)?,
                number: bytes.try_get_u64()?,
                received: bytes.try_get_u64()?,
                most_bytes: bytes.try_get_u32()?,
                hold: Duration::from_micros(bytes.try_get_u32()?.into()),
            }),
            PUSH => Ask::Push(decode_batch(bytes)?),
            GOODBYE => Ask::Goodbye,
            _ => return Err(Malformed),
        };
        Ok((header, ask))
    }
}

fn decode_chore(mut bytes: &[u8]) -> Result<(Chore, StreamId), Malformed> {
    let chores = [Chore::Join, Chore::JoinUnanswered, Chore::Close];
    Ok((*chores.get(usize::from(bytes.try_get_u8()?)).ok_or(Malformed)?, StreamId(bytes.try_get_u64()?)))
}

/// Any beyond what a `Tell` may name are ignored, so that no server can make much work with one answer.
pub fn decode_streams(bytes: &[u8]) -> impl Iterator<Item = StreamId> {
    bytes.as_chunks().0.iter().take(CHORES_IN_A_TELL).map(|&stream| StreamId(u64::from_be_bytes(stream)))
}

/// All but a `Push` bring the server nothing to keep, so it takes them however full it is.
pub fn is_urgent(request: &[u8]) -> bool {
    matches!(request, [TELL | FETCH | GOODBYE, ..])
}

#[cfg(test)]
#[path = "wire_tests.rs"]
mod tests;
