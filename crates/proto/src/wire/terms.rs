//! How large a session's packets are and whether they are marked, and the tests by which a caller finds that out (section T).

use std::net::{IpAddr, SocketAddr};

use zerocopy::network_endian::{U16, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::{Dropped, MIN_PACKET_BYTES, Transmit};
use crate::path::Path;
use crate::units::Priority;

const UNMARKED: u16 = 1 << 15;
const HAS_CHUNKS: u16 = 1 << 14;

/// What a caller asks of both directions of a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Terms {
    /// The longest UDP payload.
    pub packet_bytes: u16,
    /// Packets carry DSCP and ECN.
    pub is_marked: bool,
}

/// [`Terms`] as a header has them.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, KnownLayout, Immutable)]
#[repr(C)]
pub(crate) struct RawTerms(U16);

impl RawTerms {
    /// A server also says whether it `has_chunks`: its bulk lane has lately had some in this session.
    pub fn new(terms: Terms, has_chunks: bool) -> Self {
        let flags = if terms.is_marked { 0 } else { UNMARKED } | if has_chunks { HAS_CHUNKS } else { 0 };
        Self((flags | terms.packet_bytes).into())
    }

    pub fn get(self) -> Terms {
        let packet_bytes = (self.0.get() & !(UNMARKED | HAS_CHUNKS)).max(MIN_PACKET_BYTES as u16);
        Terms { packet_bytes, is_marked: self.0.get() & UNMARKED == 0 }
    }

    pub fn has_chunks(self) -> bool {
        self.0.get() & HAS_CHUNKS != 0
    }
}

/// Starts a `TEST`, and the `TESTED` that mirrors it. The trailer follows, and then zeros up to its stated size.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, KnownLayout, Immutable)]
#[repr(C)]
pub(crate) struct Test {
    pub kind: u8,
    pub session: U64,
    /// Means something only to the caller.
    pub id: U16,
    /// The whole packet's length.
    pub bytes: U16,
    /// The priority is in the low three bits, and the path in the next three. Then come [`Self::ECT`] and [`Self::UNMARKED`].
    pub way: u8,
}

impl Test {
    pub const ECT: u8 = 1 << 6;
    pub const UNMARKED: u8 = 1 << 7;
    /// The length of one without padding.
    pub const BYTES: usize = size_of::<Self>() + crate::crypto::TRAILER_BYTES;

    /// Reads a packet, if it has the length that it states.
    pub fn parse(packet: &[u8]) -> Result<&Self, Dropped> {
        let (test, _) = Self::ref_from_prefix(packet).map_err(|_| Dropped::Malformed)?;
        let is_whole = packet.len() == usize::from(test.bytes.get()) && packet.len() >= Self::BYTES;
        if is_whole { Ok(test) } else { Err(Dropped::Malformed) }
    }

    /// Whether it is as short as can be, and not ECN-capable.
    pub fn is_control(&self) -> bool {
        usize::from(self.bytes.get()) == Self::BYTES && self.way & Self::ECT == 0
    }

    /// How it is sent, which is how its answer is too.
    pub fn transmit(&self, from: Option<IpAddr>, to: SocketAddr) -> Transmit {
        Transmit {
            priority: Priority::from_low_bits(self.way),
            ecn_capable: self.way & Self::ECT != 0,
            is_marked: self.way & Self::UNMARKED == 0,
            ..Transmit::control(from, to, Path::from_low_bits(self.way >> 3), self.bytes.get().into())
        }
    }
}
