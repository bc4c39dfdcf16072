//! A frame carries the next pieces of one direction of one stream, and credit for the other direction.
//!
//! ```text
//! frame = credit:varint position:varint count:varint piece*
//! piece = ( length << 2 | is_of_end << 1 | continues ):varint bytes
//! end   = ending:u8 detail
//! ```
//!
//! An item is a run of pieces, of which all but the last continue. So is the `end`, whose detail is a trailer or a handler's
//! status. A `position` numbers the first piece by the [weight](Piece::weight) of all before it. Varints are LEB128.
//!
//! What is read is copied. A slice would keep the whole of its call in memory, and count only for its own length.

use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, TryGetError};
use lanebreak::{CallError, Doubt, Failure, Fault, Payload, Refusal, Status};

const FINISHED: u8 = 2;
const FAILED: u8 = 3;
const PANICKED: u8 = 4;
const FULL: u8 = 5;
const DRAINING: u8 = 6;
const BROKEN_OFF: u8 = 7;
const TOO_LARGE: u8 = 8;

/// What an item weighs beside its bytes, so that a flood of tiny ones fills a window too. Items are cut only at multiples of this.
pub const GRANULE_BYTES: usize = 128;
/// A longer item travels in pieces, and is copied once more to join them.
pub const PIECE_BYTES: usize = (64 << 10) - GRANULE_BYTES;
/// The longest trailer.
pub const TRAILER_BYTES: usize = 2 << 20;
/// The most that a frame takes in a batch beside its pieces.
pub const FRAME_HEADER_BYTES: usize = size_of::<u64>() + 9 + 9 + 3;
/// The most that a piece takes beside its bytes.
pub const PIECE_HEADER_BYTES: usize = 3;
/// A piece of this length is sent from where it lies. A shorter one is cheaper to copy.
const GATHERED_BYTES: usize = 8 << 10;

/// A server has as many streams as it takes.
pub const NO_PLACE: Refusal = Refusal::Overloaded { retry_after: Duration::from_millis(50) };

/// A message that is not in this format. Every release knows a peer of another by this text.
#[derive(Debug, PartialEq, thiserror::Error)]
#[error("a message of the stream is malformed; check that both ends run the same version")]
pub struct Malformed;

impl From<TryGetError> for Malformed {
    fn from(_: TryGetError) -> Self {
        Self
    }
}

impl From<Malformed> for Failure {
    fn from(malformed: Malformed) -> Self {
        Self::Executed(Fault::Handler(Status::new(0, malformed.to_string())))
    }
}

/// How one direction ends: whole, with its trailer, or cut short.
pub type End = Result<Bytes, CallError>;

/// An item or an end, or a part of one.
#[derive(Clone, Debug, PartialEq)]
pub struct Piece {
    pub bytes: Bytes,
    /// The next piece belongs to the same item.
    pub continues: bool,
    pub is_of_end: bool,
}

impl Piece {
    pub fn all_of(item: Bytes) -> impl Iterator<Item = Self> {
        let mut rest = Some(item);
        std::iter::from_fn(move || {
            let mut bytes = rest.take()?;
            rest = (bytes.len() > PIECE_BYTES).then(|| bytes.split_off(PIECE_BYTES));
            Some(Self { bytes, continues: rest.is_some(), is_of_end: false })
        })
    }

    pub fn all_of_end(end: &End) -> impl Iterator<Item = Self> + use<> {
        Self::all_of(encode_end(end)).map(|piece| Self { is_of_end: true, ..piece })
    }

    /// What it counts for in a window and in positions. However an item is cut, its pieces weigh the same together.
    pub fn weight(&self) -> usize {
        self.bytes.len() + if self.continues { 0 } else { GRANULE_BYTES }
    }

    /// Takes its first `bytes` away.
    pub fn split_to(&mut self, bytes: usize) -> Self {
        Self { bytes: self.bytes.split_to(bytes), continues: true, is_of_end: self.is_of_end }
    }
}

/// A frame that has arrived.
#[derive(Debug, Default, PartialEq)]
pub struct Frame {
    /// The position up to which its receiver may send, or 0 if that has not changed.
    pub credit: u64,
    pub position: u64,
    pub pieces: Vec<Piece>,
}

impl Frame {
    /// Takes the weight of its pieces from `room`, which bounds what a message can make its reader hold.
    pub fn read(bytes: &mut &[u8], room: &mut usize) -> Result<Self, Malformed> {
        let (credit, position, count) = (get_varint(bytes)?, get_varint(bytes)?, get_varint(bytes)?);
        *room = room.checked_sub(GRANULE_BYTES).ok_or(Malformed)?;
        let read_piece = |_| {
            let header = get_varint(bytes)?;
            let length = usize::try_from(header >> 2).ok().filter(|&length| length <= PIECE_BYTES);
            let own = length.and_then(|length| bytes.split_off(..length)).ok_or(Malformed)?;
            *room = room.checked_sub(own.len() + GRANULE_BYTES).ok_or(Malformed)?;
            let (continues, is_of_end) = (header & 1 != 0, header & 2 != 0);
            Ok(Piece { bytes: Bytes::copy_from_slice(own), continues, is_of_end })
        };
        Ok(Self { credit, position, pieces: (0..count).map(read_piece).collect::<Result<_, Malformed>>()? })
    }
}

/// A message that is being written.
#[derive(Default)]
pub struct Writer {
    gathered: Vec<Bytes>,
    gathered_bytes: usize,
    /// What follows those.
    pub tail: Vec<u8>,
}

impl Writer {
    pub fn with_capacity(bytes: usize) -> Self {
        Self { tail: Vec::with_capacity(bytes), ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.gathered_bytes + self.tail.len()
    }

    pub fn put_frame<'a>(
        &mut self,
        credit: u64,
        position: u64,
        pieces: impl ExactSizeIterator<Item = &'a Piece>,
    ) {
        [credit, position, pieces.len() as u64].into_iter().for_each(|number| self.put_varint(number));
        for Piece { bytes, continues, is_of_end } in pieces {
            self.put_varint((bytes.len() as u64) << 2 | u64::from(*is_of_end) << 1 | u64::from(*continues));
            if bytes.len() < GATHERED_BYTES {
                self.tail.put_slice(bytes);
            } else {
                self.gathered_bytes += self.tail.len() + bytes.len();
                self.gathered.extend([std::mem::take(&mut self.tail).into(), bytes.clone()]);
            }
        }
    }

    fn put_varint(&mut self, mut number: u64) {
        while number >= 0x80 {
            self.tail.put_u8(number as u8 | 0x80);
            number >>= 7;
        }
        self.tail.put_u8(number as u8);
    }

    pub fn finish(self) -> Payload {
        if self.gathered.is_empty() {
            return self.tail.into();
        }
        self.gathered
            .into_iter()
            .chain(Some(self.tail.into()).filter(|tail: &Bytes| !tail.is_empty()))
            .collect()
    }
}

/// It has 63 bits at most.
fn get_varint(bytes: &mut &[u8]) -> Result<u64, Malformed> {
    let mut number = 0;
    for shift in (0..63).step_by(7) {
        let byte = bytes.try_get_u8()?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(number);
        }
    }
    Err(Malformed)
}

/// Whoever reads it knows the peer.
pub fn failing(failure: Failure) -> End {
    Err(CallError::new(None, failure))
}

fn encode_end(end: &End) -> Bytes {
    let alone = |ending: &'static u8| Bytes::from_static(std::slice::from_ref(ending));
    match end.as_ref().map_err(|error| &error.failure) {
        Ok(trailer) if trailer.is_empty() => alone(&FINISHED),
        Ok(trailer) => [&[FINISHED], &trailer[..]].concat().into(),
        Err(Failure::Executed(Fault::Handler(status))) => [vec![FAILED], status.to_bytes()].concat().into(),
        Err(Failure::Executed(Fault::Panicked)) => alone(&PANICKED),
        Err(Failure::NotExecuted(Refusal::Overloaded { .. })) => alone(&FULL),
        Err(Failure::NotExecuted(Refusal::Draining)) => alone(&DRAINING),
        Err(Failure::NotExecuted(Refusal::TooLarge)) => alone(&TOO_LARGE),
        Err(_) => alone(&BROKEN_OFF),
    }
}

pub fn decode_end(mut bytes: Bytes) -> Result<End, Malformed> {
    Ok(match bytes.try_get_u8()? {
        FINISHED => Ok(bytes),
        FAILED => failing(Failure::Executed(Fault::Handler(Status::from_bytes(&bytes)))),
        PANICKED => failing(Failure::Executed(Fault::Panicked)),
        FULL => failing(Failure::NotExecuted(NO_PLACE)),
        DRAINING => failing(Failure::NotExecuted(Refusal::Draining)),
        TOO_LARGE => failing(Failure::NotExecuted(Refusal::TooLarge)),
        BROKEN_OFF => failing(Failure::Unknown(Doubt::SessionLost)),
        _ => return Err(Malformed),
    })
}
