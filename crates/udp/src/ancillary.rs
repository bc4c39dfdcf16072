//! The control messages that travel beside a batch: segment size, traffic class, local address and time.
//!
//! Each is a header (length, level, type) and a value, padded to a word. They are written and read as plain
//! bytes, so no pointer is followed here.

use std::net::IpAddr;
use std::time::{Duration, SystemTime};

use libc::{IPPROTO_IP, IPPROTO_IPV6, SOL_UDP, c_int};

use crate::Envelope;

const WORD: usize = size_of::<usize>();
const HEADER_BYTES: usize = size_of::<libc::cmsghdr>();

/// Room for every control message that a socket of this crate sends or asks for.
const CAPACITY: usize = 160;

#[repr(C, align(8))]
pub(crate) struct Ancillary {
    pub(crate) bytes: [u8; CAPACITY],
    pub(crate) length: usize,
}

/// What the kernel said of a received batch.
#[derive(Default)]
pub(crate) struct Received {
    pub(crate) to: Option<IpAddr>,
    pub(crate) traffic_class: u8,
    pub(crate) segment_bytes: Option<usize>,
    pub(crate) arrived: Option<SystemTime>,
}

impl Ancillary {
    pub(crate) const EMPTY: Self = Self { bytes: [0; CAPACITY], length: 0 };

    /// The messages that send `length` bytes as `envelope` says.
    pub(crate) fn for_sending(envelope: &Envelope, length: usize) -> Self {
        let mut messages = Self::EMPTY;
        let class = c_int::from(envelope.ecn.traffic_class(envelope.dscp)).to_ne_bytes();
        match envelope.to.ip().to_canonical() {
            IpAddr::V4(_) => messages.push(IPPROTO_IP, libc::IP_TOS, &[&class]),
            IpAddr::V6(_) => messages.push(IPPROTO_IPV6, libc::IPV6_TCLASS, &[&class]),
        }
        let unset = &[0; 4];
        match envelope.from {
            Some(IpAddr::V4(ip)) => {
                messages.push(IPPROTO_IP, libc::IP_PKTINFO, &[unset, &ip.octets(), unset])
            }
            Some(IpAddr::V6(ip)) => messages.push(IPPROTO_IPV6, libc::IPV6_PKTINFO, &[&ip.octets(), unset]),
            None => {}
        }
        if length > envelope.segment_bytes {
            messages.push(SOL_UDP, libc::UDP_SEGMENT, &[&(envelope.segment_bytes as u16).to_ne_bytes()]);
        }
        messages
    }

    #[inline(always)]
    fn push(&mut self, level: c_int, kind: c_int, fields: &[&[u8]]) {
        let length = HEADER_BYTES + fields.iter().map(|field| field.len()).sum::<usize>();
        let header: [&[u8]; 3] = [&length.to_ne_bytes(), &level.to_ne_bytes(), &kind.to_ne_bytes()];
        for field in header.iter().chain(fields) {
            self.bytes[self.length..][..field.len()].copy_from_slice(field);
            self.length += field.len();
        }
        self.length = self.length.next_multiple_of(WORD);
    }

    pub(crate) fn parse(&self) -> Received {
        let mut received = Received::default();
        let mut rest = &self.bytes[..self.length];
        while let Some((level, kind, value)) = take_message(&mut rest) {
            let integer = field(value, 0).map(c_int::from_ne_bytes);
            match (level, kind) {
                (IPPROTO_IP, libc::IP_TOS) => received.traffic_class = value.first().copied().unwrap_or(0),
                (IPPROTO_IPV6, libc::IPV6_TCLASS) => received.traffic_class = integer.unwrap_or(0) as u8,
                (IPPROTO_IP, libc::IP_PKTINFO) => received.to = field::<4>(value, 8).map(IpAddr::from),
                (IPPROTO_IPV6, libc::IPV6_PKTINFO) => {
                    received.to = field::<16>(value, 0).map(|ip| IpAddr::from(ip).to_canonical());
                }
                (SOL_UDP, libc::UDP_GRO) => received.segment_bytes = integer.map(|bytes| bytes as usize),
                (libc::SOL_SOCKET, libc::SCM_TIMESTAMPNS) => received.arrived = time_in(value),
                _ => {}
            }
        }
        received
    }
}

/// Takes the level, type and value of the first message off `bytes`.
fn take_message<'a>(bytes: &mut &'a [u8]) -> Option<(c_int, c_int, &'a [u8])> {
    let length = usize::from_ne_bytes(field(bytes, 0)?);
    let level = c_int::from_ne_bytes(field(bytes, WORD)?);
    let kind = c_int::from_ne_bytes(field(bytes, WORD + size_of::<c_int>())?);
    let value = bytes.get(HEADER_BYTES..length)?;
    *bytes = bytes.get(length.next_multiple_of(WORD)..).unwrap_or_default();
    Some((level, kind, value))
}

fn time_in(timespec: &[u8]) -> Option<SystemTime> {
    let word = |offset| field(timespec, offset).map(usize::from_ne_bytes);
    SystemTime::UNIX_EPOCH.checked_add(Duration::new(word(0)? as u64, word(WORD)? as u32))
}

fn field<const N: usize>(bytes: &[u8], offset: usize) -> Option<[u8; N]> {
    bytes.get(offset..)?.first_chunk().copied()
}
