//! The packets of the bulk lane. Each belongs to one long message, and is sealed with that message's keys.

use std::ops::Range;
use std::time::Duration;

use zerocopy::network_endian::{U16, U32, U64};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout};

use super::{Dropped, Sealed, from_micros, kind, put, to_micros};
use crate::crypto::{Cipher, TRAILER_BYTES};
use crate::handoff::LongMessage;
use crate::units::{Chunk, Chunks, GrantNumber, Priority, Tag};

/// The grant is a nudge, or the data answers one.
const NUDGE: u8 = 0x08;
/// On data that answers a nudge: the sender has better things to send.
const BUSY: u8 = 0x10;
/// The nudge is a knock.
const KNOCK: u8 = 0x20;

/// The length of a packet with no body.
pub(crate) const BARE_BYTES: usize = size_of::<Header>() + TRAILER_BYTES;

pub(crate) fn chunk_bytes_in(packet_bytes: usize) -> usize {
    packet_bytes - BARE_BYTES
}

/// How a long message is cut into chunks (rule G1).
#[derive(Clone, Copy, Debug)]
pub(crate) struct Layout {
    pub length: usize,
    pub head_bytes: usize,
    pub chunk_bytes: usize,
}

impl Layout {
    pub fn of(message: &LongMessage) -> Self {
        let chunk_bytes = chunk_bytes_in(message.packet_bytes);
        Self { length: message.length, head_bytes: message.head_bytes, chunk_bytes }
    }

    /// One past the last chunk.
    pub fn end(self) -> Chunk {
        Chunk((self.length - self.head_bytes).div_ceil(self.chunk_bytes) as u32)
    }

    pub fn offset(self, chunk: Chunk) -> usize {
        self.length.min(self.head_bytes + chunk.0 as usize * self.chunk_bytes)
    }

    pub fn bytes(self, chunk: Chunk) -> Range<usize> {
        self.offset(chunk)..self.offset(Chunk(chunk.0 + 1))
    }
}

/// Starts every bulk packet.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, KnownLayout, Immutable)]
#[repr(C)]
pub(crate) struct Header {
    pub kind: u8,
    /// A priority in the low three bits, then [`NUDGE`], [`BUSY`] and [`KNOCK`].
    flags: u8,
    tag: U64,
    grant: U32,
    chunk: U32,
    held_us: U16,
}

impl Header {
    /// For `DONE`, `BUSY` and `READY`, which say no more than this.
    pub fn bare(kind: u8, tag: Tag, grant: GrantNumber) -> Self {
        // No message has so many chunks, so these keep the nonces apart from those of data.
        let chunk = (u32::MAX - u32::from(kind)).into();
        Self { kind, flags: 0, tag: tag.0.into(), grant: grant.0.into(), chunk, held_us: 0.into() }
    }

    /// For a chunk that answers `grant`, which the sender has had for `held`.
    pub fn data(tag: Tag, grant: &Grant, chunk: Chunk, held: Duration, busy: bool) -> Self {
        Self {
            flags: grant.flags() | if busy { BUSY } else { 0 },
            chunk: chunk.0.into(),
            held_us: u16::try_from(held.as_micros()).unwrap_or(u16::MAX).into(),
            ..Self::bare(kind::DATA, tag, grant.number)
        }
    }

    pub fn tag(&self) -> Tag {
        Tag(self.tag.get())
    }

    pub fn grant(&self) -> GrantNumber {
        GrantNumber(self.grant.get())
    }

    pub fn chunk(&self) -> Chunk {
        Chunk(self.chunk.get())
    }

    pub fn priority(&self) -> Priority {
        Priority::from_low_bits(self.flags)
    }

    pub fn held(&self) -> Duration {
        Duration::from_micros(self.held_us.get().into())
    }

    pub fn is_nudge(&self) -> bool {
        self.flags & NUDGE != 0
    }

    pub fn sender_is_busy(&self) -> bool {
        self.flags & BUSY != 0
    }

    /// Unique, because a sender serves each grant once (rule K4).
    fn nonce(&self) -> u64 {
        u64::from(self.grant.get()) << 32 | u64::from(self.chunk.get())
    }

    /// Writes a whole packet at the start of `out`, and returns its length.
    pub fn seal(&self, cipher: &Cipher, body: &[u8], out: &mut [u8]) -> usize {
        let packet = &mut out[..BARE_BYTES + body.len()];
        let header_bytes = put(packet, self);
        put(&mut packet[header_bytes..], body);
        cipher.seal(self.nonce(), packet, header_bytes);
        packet.len()
    }
}

pub(crate) type Packet<'a> = Sealed<'a, Header>;

impl Packet<'_> {
    /// Opens the body into `out`, whose length it must have.
    pub fn open(&self, cipher: &Cipher, out: &mut [u8]) -> Result<(), Dropped> {
        if self.body.len() != out.len() {
            return Err(Dropped::Malformed);
        }
        let authentic =
            cipher.open(self.header.nonce(), self.header.as_bytes(), self.body, self.trailer, out);
        if authentic { Ok(()) } else { Err(Dropped::Unauthentic) }
    }
}

/// Asks for some chunks, once. Asking for a lost chunk again is just another grant (rule G2).
#[derive(Clone, Copy, Debug)]
pub(crate) struct Grant {
    pub number: GrantNumber,
    pub chunks: Chunks,
    /// The level that the chunks should ride.
    pub priority: Priority,
    /// A single chunk that shows the message is alive. It does not wait its turn at the sender.
    pub nudge: bool,
    /// A nudge whose chunk may be on its way. A sender that has sent it before only says `READY`.
    pub knock: bool,
    /// Earlier grants that have not been served yet should not be.
    pub void_below: GrantNumber,
    /// A sender that will not start on it within this time should give it back.
    pub patience: Duration,
}

#[derive(FromBytes, IntoBytes, KnownLayout, Immutable)]
#[repr(C)]
struct RawGrant {
    bits: U64,
    void_below: U32,
    patience_us: U32,
}

impl Grant {
    pub fn seal(&self, tag: Tag, cipher: &Cipher, out: &mut [u8]) -> usize {
        let header = Header {
            flags: self.flags(),
            chunk: self.chunks.first.0.into(),
            ..Header::bare(kind::GRANT, tag, self.number)
        };
        let raw = RawGrant {
            bits: self.chunks.bits.into(),
            void_below: self.void_below.0.into(),
            patience_us: to_micros(self.patience),
        };
        header.seal(cipher, raw.as_bytes(), out)
    }

    pub fn open(packet: &Packet<'_>, cipher: &Cipher, layout: Layout) -> Result<Self, Dropped> {
        let mut raw = RawGrant::new_zeroed();
        packet.open(cipher, raw.as_mut_bytes())?;
        let chunks = Chunks { first: packet.header.chunk(), bits: raw.bits.get() };
        let nudge = packet.header.is_nudge();
        if chunks.is_empty() || chunks.end() > layout.end() || (nudge && chunks.len() > 1) {
            return Err(Dropped::Malformed);
        }
        Ok(Self {
            number: packet.header.grant(),
            chunks,
            priority: packet.header.priority(),
            nudge,
            knock: packet.header.flags & KNOCK != 0,
            void_below: GrantNumber(raw.void_below.get()),
            patience: from_micros(raw.patience_us),
        })
    }

    fn flags(&self) -> u8 {
        self.priority.level() as u8 | if self.nudge { NUDGE } else { 0 } | if self.knock { KNOCK } else { 0 }
    }
}
