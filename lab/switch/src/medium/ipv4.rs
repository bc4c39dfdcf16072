//! The few fields of IPv4 and UDP headers that the switch reads or writes.

use std::net::SocketAddrV4;
use std::ops::Range;

pub(super) const TRAFFIC_CLASS: usize = 1;
const TOTAL_LENGTH: usize = 2;
pub(super) const IDENTIFICATION: usize = 4;
const FRAGMENT: usize = 6;
const PROTOCOL: usize = 9;
const CHECKSUM: usize = 10;
pub(super) const SOURCE: Range<usize> = 12..16;
pub(super) const DESTINATION: Range<usize> = 16..20;
const PLAIN_HEADER_BYTES: usize = 20;

pub(super) const UDP_LENGTH: usize = 4;
pub(super) const UDP_HEADER_BYTES: usize = 8;

/// Room on the stack for a virtio header and the longest IPv4 and TCP headers.
pub(crate) type Headers = smallvec::SmallVec<[u8; 160]>;

/// The length of the IP header, if `packet` is IPv4.
pub(super) fn header_bytes(packet: &[u8]) -> Option<usize> {
    let first = packet.first()?;
    Some(usize::from(first & 0xf) * 4).filter(|&bytes| first >> 4 == 4 && bytes >= PLAIN_HEADER_BYTES)
}

/// The source and destination ports, if the packet is TCP or UDP and no fragment.
pub(super) fn ports(header: &[u8], transport: &[u8]) -> Option<[u16; 2]> {
    let is_whole = get_u16(header, FRAGMENT) & 0x3fff == 0;
    let has_ports = matches!(header[PROTOCOL].into(), libc::IPPROTO_TCP | libc::IPPROTO_UDP);
    (is_whole && has_ports && transport.len() >= 4).then(|| [get_u16(transport, 0), get_u16(transport, 2)])
}

/// Sets a header's traffic class and length, and then its checksum.
pub(super) fn finish(header: &mut [u8], traffic_class: u8, total_bytes: usize) {
    header[TRAFFIC_CLASS] = traffic_class;
    set_u16(header, TOTAL_LENGTH, total_bytes as u16);
    set_u16(header, CHECKSUM, 0);
    let sum: u32 = (0..header.len()).step_by(2).map(|at| u32::from(get_u16(header, at))).sum();
    let fold = |sum: u32| (sum & 0xffff) + (sum >> 16);
    set_u16(header, CHECKSUM, !fold(fold(sum)) as u16);
}

/// The headers of a UDP packet, with no UDP checksum.
pub(super) fn udp_headers(
    from: SocketAddrV4,
    to: SocketAddrV4,
    traffic_class: u8,
    payload_bytes: usize,
) -> Headers {
    const VERSION_TO_CHECKSUM: [u8; 12] = [0x45, 0, 0, 0, 0, 0, 0x40, 0, 64, libc::IPPROTO_UDP as u8, 0, 0];
    let udp_bytes = UDP_HEADER_BYTES + payload_bytes;
    let mut headers = Headers::from(&VERSION_TO_CHECKSUM[..]);
    headers.extend([from, to].iter().flat_map(|address| address.ip().octets()));
    finish(&mut headers, traffic_class, PLAIN_HEADER_BYTES + udp_bytes);
    headers.extend([from.port(), to.port(), udp_bytes as u16, 0].into_iter().flat_map(u16::to_be_bytes));
    headers
}

pub(super) fn get_u16(bytes: &[u8], at: usize) -> u16 {
    u16::from_be_bytes([bytes[at], bytes[at + 1]])
}

pub(super) fn set_u16(bytes: &mut [u8], at: usize, value: u16) {
    bytes[at..at + 2].copy_from_slice(&value.to_be_bytes());
}
