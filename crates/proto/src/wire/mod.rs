//! The bytes on the wire. Numbers are big-endian, and a packet's first byte says what it is.
//!
//! Everything is parsed once, here, into types that the rest of the crate can trust.

pub(crate) mod bulk;
pub(crate) mod bundle;
pub(crate) mod challenge;
pub(crate) mod fields;
pub(crate) mod handshake;
pub(crate) mod terms;

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use lanebreak_cipher::Width;
use zerocopy::network_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use self::challenge::Token;
use self::terms::RawTerms;
pub(crate) use crate::VERSION;
use crate::counters::Counters;
use crate::crypto::{Salt, Trailer};
use crate::path::Path;
use crate::units::Priority;

/// The smallest MTU that leaves useful room behind the headers.
pub(crate) const MIN_MTU: usize = 576;
pub(crate) const MIN_PACKET_BYTES: usize = MIN_MTU - IPV6_AND_UDP_BYTES;
/// The largest jumbo frame in common use.
pub(crate) const MAX_MTU: usize = 9_216;
/// Any IPv6 path carries this, and nearly any other (RFC 8899's `BASE_PLPMTU`).
pub(crate) const BASE_PACKET_BYTES: usize = 1_200;
/// The most of a message that may ever be sent without a grant.
pub(crate) const MAX_HEAD_BYTES: usize = 40_000;

pub(crate) const IPV4_AND_UDP_BYTES: usize = 28;
const IPV6_AND_UDP_BYTES: usize = 48;
/// Preamble, header, checksum and the gap between frames.
pub(crate) const ETHERNET_BYTES: usize = 38;

/// A packet's first byte.
pub(crate) mod kind {
    pub const HELLO: u8 = 0x01;
    pub const WELCOME: u8 = 0x02;
    pub const REJECT: u8 = 0x03;
    pub const RESET: u8 = 0x04;
    pub const FROM_CALLER: u8 = 0x05;
    pub const FROM_SERVER: u8 = 0x06;
    pub const MISDIRECTED: u8 = 0x07;
    pub const CHALLENGE: u8 = 0x08;
    pub const TEST: u8 = 0x09;
    pub const TESTED: u8 = 0x0a;
    pub const GRANT: u8 = 0x10;
    pub const DONE: u8 = 0x11;
    pub const DATA: u8 = 0x12;
    pub const MARKER: u8 = 0x13;
    pub const BULK_CHALLENGE: u8 = 0x14;
    pub const BULK_ECHO: u8 = 0x15;
}

pub(crate) fn ip_and_udp_bytes(peer: SocketAddr) -> usize {
    if peer.is_ipv4() { IPV4_AND_UDP_BYTES } else { IPV6_AND_UDP_BYTES }
}

/// One packet, or a batch of them for one send, at the start of the buffer given to `poll_transmit`.
#[derive(Clone, Copy, Debug)]
pub struct Transmit {
    /// Where to send it.
    pub to: SocketAddr,
    /// The flow that it belongs to. [`Self::source`] says which port it leaves from.
    pub path: Path,
    /// The local address that the peer dialled, which a socket on a wildcard must send it from. `None` where
    /// this end is the caller.
    pub from: Option<IpAddr>,
    /// The switch queue that it should join.
    pub priority: Priority,
    /// Its length in all.
    pub bytes: usize,
    /// The length of every packet but the last, which may be shorter.
    pub segment_bytes: usize,
    /// Whether it carries a short message, or the head of a long one.
    pub(crate) has_head: bool,
    /// Whether the receiver heeds congestion marks on it.
    pub(crate) ecn_capable: bool,
    /// Whether it carries a DSCP and ECN, which some paths drop (rule T4).
    pub(crate) is_marked: bool,
}

impl Transmit {
    /// A single packet that carries no message.
    pub(crate) fn control(from: Option<IpAddr>, to: SocketAddr, path: Path, bytes: usize) -> Self {
        Self {
            to,
            path,
            from,
            priority: Priority::TOP,
            bytes,
            segment_bytes: bytes,
            has_head: false,
            ecn_capable: false,
            is_marked: true,
        }
    }

    /// A server's answer to a packet that came by `path` with these addresses and `terms`. It has no length yet.
    pub(crate) fn reply((from, to): (SocketAddr, SocketAddr), path: Path, terms: RawTerms) -> Self {
        Self::control(Some(to.ip()), from, path, 0).marked(terms.get().is_marked)
    }

    pub(crate) fn marked(self, is_marked: bool) -> Self {
        Self { is_marked, ..self }
    }

    /// Its DSCP, by the operator's `table` of one for each priority.
    pub fn dscp(&self, table: &[u8; Priority::COUNT]) -> u8 {
        if self.is_marked { table[self.priority.level()] } else { 0 }
    }

    /// Whether to send it as ECN-capable.
    pub fn is_ect(&self) -> bool {
        self.is_marked && self.ecn_capable
    }

    /// Which of the lane's ports to send it from. A server always answers from the one that was called.
    pub fn source(&self) -> Path {
        if self.from.is_some() { Path::FIRST } else { self.path }
    }

    /// How many packets it holds.
    pub fn packets(&self) -> usize {
        self.bytes.div_ceil(self.segment_bytes)
    }

    /// What it takes of an Ethernet link.
    pub fn wire_bytes(&self) -> usize {
        self.bytes + self.packets() * (ip_and_udp_bytes(self.to) + ETHERNET_BYTES)
    }
}

/// Why a packet was ignored. Bad input is counted, and harms nothing else.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Dropped {
    Malformed,
    Unauthentic,
    Replayed,
    Stray,
    NoRoom,
}

impl Dropped {
    pub fn count(self, counters: &mut Counters) {
        *match self {
            Self::Malformed => &mut counters.dropped_malformed,
            Self::Unauthentic => &mut counters.dropped_unauthentic,
            Self::Replayed => &mut counters.dropped_replayed,
            Self::Stray => &mut counters.dropped_stray,
            Self::NoRoom => &mut counters.dropped_for_room,
        } += 1;
    }
}

/// A packet cut into its readable header, its sealed body and its trailer.
pub(crate) struct Sealed<'a, H> {
    pub header: &'a H,
    pub body: &'a [u8],
    pub trailer: &'a Trailer,
}

impl<'a, H: FromBytes + KnownLayout + Immutable> Sealed<'a, H> {
    pub fn parse(packet: &'a [u8]) -> Result<Self, Dropped> {
        let (header, rest) = H::ref_from_prefix(packet).map_err(|_| Dropped::Malformed)?;
        let (body, trailer) = rest.split_last_chunk().ok_or(Dropped::Malformed)?;
        Ok(Self { header, body, trailer })
    }
}

/// Starts every express packet of a session. Frames follow, sealed.
#[derive(Debug, FromBytes, IntoBytes, KnownLayout, Immutable)]
#[repr(C)]
pub(crate) struct SessionHeader {
    pub kind: u8,
    pub session: U64,
    /// With the path in its top bits.
    pub number: U64,
    /// The low bits of how many of the other end's packets this end has missed (rule W10).
    pub missed: U16,
    /// A caller's proof that it gets what is sent to this packet's source (rule V2). A server sends none.
    pub token: Token,
    pub terms: RawTerms,
    pub salt: Salt,
}

/// Optional parts of the protocol, one bit each. A session has those that both of its ends offer (rule W11).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, KnownLayout, Immutable)]
#[repr(C)]
pub struct Features(U32);

impl Features {
    /// Long messages' data is sealed with AEGIS-128X4 (rule K4).
    pub const WIDE_CIPHER: Self = Self(U32::new(1));

    /// The features that are a gain on this processor.
    pub fn of_this_host() -> Self {
        if Width::best() == Width::Wide { Self::WIDE_CIPHER } else { Self::default() }
    }

    /// The set with these bits.
    pub fn from_bits(bits: u32) -> Self {
        Self(bits.into())
    }

    /// Which cipher seals long messages' data, in a session that has these features.
    pub(crate) fn data_width(self) -> Width {
        if self.common(Self::WIDE_CIPHER) == Self::WIDE_CIPHER { Width::Wide } else { Width::Narrow }
    }

    pub(crate) fn common(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

/// What one end of a session allows the other to send it (rule M1).
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, KnownLayout, Immutable)]
#[repr(C)]
pub(crate) struct Parameters {
    /// The longest packet at the start of a session.
    pub packet_bytes: U16,
    pub short_bytes: U16,
    pub prefix_bytes: U16,
    pub cutoffs: [U16; 3],
    /// The longest packet once a test has shown that the path carries it.
    pub max_packet_bytes: U16,
}

impl Parameters {
    pub fn validate(&self) -> Result<(), Dropped> {
        let usable =
            (MIN_PACKET_BYTES..=self.max_packet_bytes.get().into()).contains(&self.packet_bytes.get().into());
        let head_bytes = usize::from(self.short_bytes.get().max(self.prefix_bytes.get()));
        if usable && head_bytes <= MAX_HEAD_BYTES { Ok(()) } else { Err(Dropped::Malformed) }
    }

    /// How much of a message travels without a grant: all of a short one, the prefix of a long one.
    pub fn head_bytes(&self, length: usize) -> usize {
        let whole = length <= self.short_bytes.get().max(self.prefix_bytes.get()).into();
        if whole { length } else { self.prefix_bytes.get().into() }
    }

    /// The priority for a head, by its own length. If it went by its message's, a long message's head would wait
    /// behind short calls, and the receiver would not learn that there is anything to grant.
    pub fn priority(&self, head_bytes: usize) -> Priority {
        Priority::TOP.lowered(self.cutoffs.iter().filter(|cutoff| head_bytes > cutoff.get().into()).count())
    }
}

/// Writes `value` at the start of `buffer`, which has room, and returns its length.
pub(crate) fn put(buffer: &mut [u8], value: &(impl IntoBytes + Immutable + ?Sized)) -> usize {
    let bytes = value.as_bytes();
    buffer[..bytes.len()].copy_from_slice(bytes);
    bytes.len()
}

pub(crate) fn to_micros(span: Duration) -> U32 {
    u32::try_from(span.as_micros()).unwrap_or(u32::MAX).into()
}

pub(crate) fn from_micros(micros: U32) -> Duration {
    Duration::from_micros(micros.get().into())
}
