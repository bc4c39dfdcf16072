//! Frames: what a channel's packets carry, as many to a packet as fit. Each speaks of some calls of one bundle (rule W3).
//!
//! Every frame states its length. So a reader skips a frame of an unknown type, and any fields after those that it knows.

use std::ops::{BitAnd, BitOr, BitOrAssign, Sub, SubAssign};
use std::time::Duration;

use zerocopy::network_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::fields::{Gap, MAX_PREFIX_BYTES, Stamp, checked_seq, take};
use super::{Dropped, SessionHeader, from_micros, put, to_micros};
use crate::MAX_TIMEOUT;
use crate::crypto::TRAILER_BYTES;
use crate::units::{Seq, Time};

const PADDING: u8 = 0;
const REQUESTS: u8 = 1;
const PROBE: u8 = 2;
const CANCEL: u8 = 3;
const ACK: u8 = 4;
const FETCH: u8 = 5;

const ANSWERS: u8 = 16;
const STATUS: u8 = 17;

const CLOSED: u8 = 19;
const DRAINING: u8 = 20;
const RELAY: u8 = 21;
const PUSH_WINDOW: u8 = 22;
const GRANT: u8 = 23;
const CHUNK: u8 = 24;
const LAST_CHUNK: u8 = 25;
const LEASE: u8 = 26;

const IS_COPY: u8 = 1;
const IS_IDEMPOTENT: u8 = 2;

/// The longest frame, not counting its data.
pub(crate) const MAX_FRAME_BYTES: usize =
    size_of::<RawStart>() + size_of::<RawEcho>() + size_of::<RawStatus>();

/// How much of a message is sure to fit in one packet.
pub(crate) fn head_bytes_in(packet_bytes: usize) -> usize {
    packet_bytes - size_of::<SessionHeader>() - MAX_FRAME_BYTES - MAX_PREFIX_BYTES - TRAILER_BYTES
}

/// Some calls of a bundle. Bit `i` stands for its `i`th call.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Mask(pub(crate) u32);

impl Mask {
    /// The most calls in a bundle.
    pub const CALLS: usize = u32::BITS as usize;
    /// No call.
    pub const NONE: Self = Self(0);
    /// Every call.
    pub const ALL: Self = Self(u32::MAX);

    /// Only the call at `index`.
    pub fn of(index: usize) -> Self {
        Self(1 << index)
    }

    /// Whether it has no call.
    pub fn is_empty(self) -> bool {
        self == Self::NONE
    }

    /// How many calls it has.
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Whether it has the call at `index`.
    pub fn has(self, index: usize) -> bool {
        !(self & Self::of(index)).is_empty()
    }

    /// One more than its highest index.
    pub(crate) fn end(self) -> usize {
        Self::CALLS - self.0.leading_zeros() as usize
    }

    /// Its indexes, from the lowest.
    pub fn indexes(mut self) -> impl Iterator<Item = usize> {
        std::iter::from_fn(move || {
            let lowest = (!self.is_empty()).then(|| self.0.trailing_zeros() as usize);
            self.0 &= self.0.wrapping_sub(1);
            lowest
        })
    }
}

impl FromIterator<usize> for Mask {
    fn from_iter<I: IntoIterator<Item = usize>>(indexes: I) -> Self {
        indexes.into_iter().fold(Self::NONE, |all, index| all | Self::of(index))
    }
}

impl BitAnd for Mask {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl BitOr for Mask {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl Sub for Mask {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl BitOrAssign for Mask {
    fn bitor_assign(&mut self, other: Self) {
        *self = *self | other;
    }
}

impl SubAssign for Mask {
    fn sub_assign(&mut self, other: Self) {
        *self = *self - other;
    }
}

/// One statement about the calls in `mask`, of the bundle whose first call has the number `first`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Frame {
    pub first: Seq,
    pub mask: Mask,
    pub says: Says,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Says {
    /// Caller: here is a piece of the bundle's requests. Run these of them.
    Requests(Try, Piece),
    /// Caller: how do these calls stand?
    Probe(Stamp),
    /// Caller: stop these calls if you can, and say what became of them.
    Cancel(Stamp),
    /// Caller: the calls from `first` up to `end` have ended, and so have those in `mask`, whose bundle may not have.
    Ack { end: Seq },
    /// Caller: send these calls' answers again. Of a block with exactly these, only the gap is lacking. Either end: have the bulk
    /// lane send these calls' pages.
    Fetch(Stamp, Gap),

    /// Server: here is a piece of the block that answers these calls.
    Answers(Echo, Piece),
    /// Server: I lack this gap of the requests, and have yet to answer these calls, and have answered those. If nothing is lacking,
    /// I have forgotten what became of the rest.
    Status { echo: Echo, lacks: Gap, working: Mask, answered: Mask },

    /// Server: I have closed. No call of this channel from `first` on has run, or ever will.
    Closed,
    /// Server: I am draining. Acknowledge the calls that have ended.
    Draining,
    /// Server: my data is a packet for your bulk lane, to which I have no open flow (rule V5).
    Relay,
    /// Server: have no more than so many long requests announced to me in this channel (rule R8).
    PushWindow(usize),
    /// A page's receiver: send these bytes of each of these calls' pages.
    Grant { stamp: Stamp, from: usize, to: usize },
    /// A page's sender: here is a chunk of this call's page. The last of those that a grant has asked for echoes it.
    Chunk(Place, Option<Echo>),
    /// Server: your long requests may be pages, and so many bytes of the next may follow its head unasked (rule E7).
    Lease(usize),
}

/// Places a chunk within its page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Place {
    pub length: usize,
    pub offset: usize,
}

/// What may differ from one sending of a bundle's requests to the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Try {
    pub stamp: Stamp,
    /// Every call below this has ended.
    pub floor: Seq,
    pub time_left: Duration,
    /// The earliest of the calls' deadlines, on the server's clock (rule D4).
    pub start_by: Time,
    /// The least that the caller has timed. The server cannot time it, and its bulk lane needs it.
    pub round_trip: Duration,
    pub is_copy: bool,
    /// The calls may run twice, so they need no watermark.
    pub is_idempotent: bool,
}

/// Places a frame's data within its block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Piece {
    pub block_bytes: usize,
    pub offset: usize,
}

/// Says where the time has gone since the caller's latest frame about a bundle reached the server's host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Echo {
    /// That frame's.
    pub stamp: Stamp,
    /// How long the frame lay in the server's socket.
    pub waited: Duration,
    /// How long the requests then waited for their handlers.
    pub queued: Duration,
    /// From when the requests were whole until they were answered, or until now if they have not been.
    pub served: Duration,
    /// From the reading of that frame to the sending of this one.
    pub held: Duration,
    /// The server's clock.
    pub clock: Time,
}

/// A time on a server's clock, in microseconds from its start.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, KnownLayout, Immutable)]
#[repr(C)]
pub(crate) struct Clock(U64);

impl From<Time> for Clock {
    fn from(time: Time) -> Self {
        Self((time.0 / 1_000).into())
    }
}

impl From<Clock> for Time {
    fn from(clock: Clock) -> Self {
        Self(clock.0.get().min(u64::MAX / 1_000) * 1_000)
    }
}

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct RawStart {
    kind: u8,
    /// The length of all that follows this field.
    size: U16,
    first: U64,
    mask: U32,
}

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct RawTry {
    stamp: Stamp,
    above_floor: U32,
    time_left_us: U32,
    start_by: Clock,
    round_trip_us: U32,
    flags: u8,
}

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct RawEcho {
    stamp: Stamp,
    /// Waited, queued, served and held.
    spans_us: [U32; 4],
    clock: Clock,
}

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct RawStatus {
    lacks: Gap,
    working: U32,
    answered: U32,
}

impl Frame {
    /// A frame that speaks of no bundle.
    pub fn apart(says: Says) -> Self {
        Self { first: Seq(0), mask: Mask::NONE, says }
    }

    /// Writes the frame with as much of `data` as fits, and makes it the frame for the rest. `out` has more than
    /// [`MAX_FRAME_BYTES`], and room for a relayed packet besides. Returns the bytes written.
    #[inline]
    pub fn write(&mut self, data: &mut &[u8], out: &mut [u8]) -> usize {
        let fields = &mut out[size_of::<RawStart>()..];
        let (kind, field_bytes) = match self.says {
            Says::Requests(
                Try { stamp, floor, time_left, start_by, round_trip, is_copy, is_idempotent },
                _,
            ) => {
                let raw = RawTry {
                    stamp,
                    above_floor: u32::try_from(self.first.0 - floor.0).unwrap_or(u32::MAX).into(),
                    time_left_us: to_micros(time_left),
                    start_by: start_by.into(),
                    round_trip_us: to_micros(round_trip),
                    flags: if is_copy { IS_COPY } else { 0 } | if is_idempotent { IS_IDEMPOTENT } else { 0 },
                };
                (REQUESTS, put(fields, &raw))
            }
            Says::Probe(stamp) => (PROBE, put(fields, &stamp)),
            Says::Cancel(stamp) => (CANCEL, put(fields, &stamp)),
            Says::Ack { end } => (ACK, put(fields, &U64::new(end.0))),
            Says::Fetch(stamp, gap) => (FETCH, put_both(fields, &stamp, &gap)),

            Says::PushWindow(pushes) => (PUSH_WINDOW, put(fields, &U32::new(pushes as u32))),
            Says::Grant { stamp, from, to } => (GRANT, put_both(fields, &stamp, &offsets([from, to]))),
            Says::Chunk(Place { length, offset }, echo) => {
                let place = offsets([length, offset]);
                match echo.filter(|_| size_of::<RawEcho>() + size_of_val(&place) + data.len() <= fields.len())
                {
                    Some(echo) => (LAST_CHUNK, put_both(fields, &RawEcho::from(echo), &place)),
                    None => (CHUNK, put(fields, &place)),
                }
            }
            Says::Lease(bytes) => (LEASE, put(fields, &U32::new(bytes as u32))),
            Says::Closed => (CLOSED, 0),
            Says::Draining => (DRAINING, 0),
            Says::Relay => (RELAY, put(fields, std::mem::take(data))),
            Says::Answers(echo, _) => (ANSWERS, put(fields, &RawEcho::from(echo))),
            Says::Status { echo, lacks, working, answered } => {
                let status = RawStatus { lacks, working: working.0.into(), answered: answered.0.into() };
                (STATUS, put_both(fields, &RawEcho::from(echo), &status))
            }
        };
        let mut end = size_of::<RawStart>() + field_bytes;
        if let Says::Requests(_, piece) | Says::Answers(_, piece) = &mut self.says {
            end += put(&mut out[end..], &[piece.block_bytes, piece.offset].map(|it| U16::new(it as u16)));
            let (taken, rest) = data.split_at(data.len().min(out.len() - end));
            end += put(&mut out[end..], taken);
            (*data, piece.offset) = (rest, piece.offset + taken.len());
        } else if let Says::Chunk(place, echo) = &mut self.says {
            // A byte is left for the echo to go with.
            let kept = usize::from(kind == CHUNK && echo.is_some());
            let (taken, rest) = data.split_at((data.len() - kept).min(out.len() - end));
            end += put(&mut out[end..], taken);
            (*data, place.offset) = (rest, place.offset + taken.len());
        }
        let size = ((end - std::mem::offset_of!(RawStart, first)) as u16).into();
        put(out, &RawStart { kind, size, first: self.first.0.into(), mask: self.mask.0.into() });
        end
    }

    /// Takes the next known frame and its data off the front of `body`. `None` at its end or at padding.
    #[inline]
    pub fn read<'a>(body: &mut &'a [u8]) -> Result<Option<(Self, &'a [u8])>, Dropped> {
        while let Some(kind) = body.split_off_first().copied().filter(|&kind| kind != PADDING) {
            let size: U16 = take(body)?;
            let mut fields = body.split_off(..size.get().into()).ok_or(Dropped::Malformed)?;
            if matches!(kind, REQUESTS..=FETCH | ANSWERS | STATUS | CLOSED..=LEASE) {
                return Ok(Some((Self::parse(kind, &mut fields)?, fields)));
            }
        }
        Ok(None)
    }

    /// Leaves the frame's data in `fields`.
    #[inline]
    fn parse(kind: u8, fields: &mut &[u8]) -> Result<Self, Dropped> {
        let (first, mask) = (checked_seq(take(fields)?)?, Mask(take::<U32>(fields)?.get()));
        let says = match kind {
            REQUESTS => {
                let RawTry { stamp, above_floor, time_left_us, start_by, round_trip_us, flags } =
                    take(fields)?;
                let this_try = Try {
                    stamp,
                    floor: Seq(first.0.checked_sub(above_floor.get().into()).ok_or(Dropped::Malformed)?),
                    time_left: from_micros(time_left_us).min(MAX_TIMEOUT),
                    start_by: start_by.into(),
                    round_trip: from_micros(round_trip_us),
                    is_copy: flags & IS_COPY != 0,
                    is_idempotent: flags & IS_IDEMPOTENT != 0,
                };
                Says::Requests(this_try, take_piece(fields)?)
            }
            PROBE => Says::Probe(take(fields)?),
            CANCEL => Says::Cancel(take(fields)?),
            ACK => Says::Ack { end: checked_seq(take(fields)?)?.max(first) },
            FETCH => Says::Fetch(take(fields)?, take(fields)?),

            ANSWERS => Says::Answers(take::<RawEcho>(fields)?.into(), take_piece(fields)?),
            PUSH_WINDOW => Says::PushWindow(take::<U32>(fields)?.get() as usize),
            GRANT => {
                let (stamp, [from, to]) = (take(fields)?, take_offsets(fields)?);
                Says::Grant { stamp, from, to: to.max(from) }
            }
            CHUNK => Says::Chunk(take_place(fields)?, None),
            LAST_CHUNK => {
                let echo = take::<RawEcho>(fields)?.into();
                Says::Chunk(take_place(fields)?, Some(echo))
            }
            LEASE => Says::Lease(take::<U32>(fields)?.get() as usize),
            CLOSED => Says::Closed,
            DRAINING => Says::Draining,
            RELAY => Says::Relay,
            _ => {
                let (echo, RawStatus { lacks, working, answered }) =
                    (take::<RawEcho>(fields)?.into(), take(fields)?);
                Says::Status { echo, lacks, working: Mask(working.get()), answered: Mask(answered.get()) }
            }
        };
        Ok(Self { first, mask, says })
    }
}

impl From<Echo> for RawEcho {
    fn from(Echo { stamp, waited, queued, served, held, clock }: Echo) -> Self {
        Self { stamp, spans_us: [waited, queued, served, held].map(to_micros), clock: clock.into() }
    }
}

impl From<RawEcho> for Echo {
    fn from(RawEcho { stamp, spans_us, clock }: RawEcho) -> Self {
        let [waited, queued, served, held] = spans_us.map(from_micros);
        Self { stamp, waited, queued, served, held, clock: clock.into() }
    }
}

fn put_both(
    out: &mut [u8],
    one: &(impl IntoBytes + Immutable),
    other: &(impl IntoBytes + Immutable),
) -> usize {
    let length = put(out, one);
    length + put(&mut out[length..], other)
}

fn offsets(both: [usize; 2]) -> [U32; 2] {
    both.map(|it| U32::new(it as u32))
}

fn take_offsets(fields: &mut &[u8]) -> Result<[usize; 2], Dropped> {
    Ok(take::<[U32; 2]>(fields)?.map(|it| it.get() as usize))
}

fn take_place(fields: &mut &[u8]) -> Result<Place, Dropped> {
    let [length, offset] = take_offsets(fields)?;
    if offset + fields.len() <= length { Ok(Place { length, offset }) } else { Err(Dropped::Malformed) }
}

fn take_piece(fields: &mut &[u8]) -> Result<Piece, Dropped> {
    let [block_bytes, offset] = take::<[U16; 2]>(fields)?.map(|it| usize::from(it.get()));
    let fits = !fields.is_empty() && offset + fields.len() <= block_bytes;
    if fits { Ok(Piece { block_bytes, offset }) } else { Err(Dropped::Malformed) }
}
