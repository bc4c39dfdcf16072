//! Addresses, and the contents of packets. The packets of a batch share one copy of its bytes.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::sync::Arc;

use lanebreak_proto::{Addresses, Transmit, bulk_address};
use lanebreak_switch::model::{self, BitFlip, ETHERNET_BYTES, Ecn, Flow, IPV4_UDP_HEADER_BYTES, Priority};
use lanebreak_workload::Host;

use super::StreamId;

const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 0);
const EXPRESS_PORT: u16 = 7400;

const DSCP: [u8; 8] = [0, 8, 16, 24, 32, 40, 48, 56];

/// Where the two lanes of every endpoint listen.
pub(crate) const PORTS: [u16; 2] = [EXPRESS_PORT, EXPRESS_PORT + 1];

/// The address of a host's endpoint.
pub(crate) fn address_of(host: Host) -> SocketAddr {
    (Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + host.0), EXPRESS_PORT).into()
}

/// The host that has `address`, for either lane.
pub(crate) fn host_at(address: SocketAddr) -> Host {
    let IpAddr::V4(ip) = address.ip() else { unreachable!("no host has the address {address}") };
    Host(ip.to_bits() - FIRST_ADDRESS.to_bits())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum LaneKind {
    Express,
    Bulk,
}

impl LaneKind {
    fn address_at(self, host: Host) -> SocketAddr {
        match self {
            Self::Express => address_of(host),
            Self::Bulk => bulk_address(address_of(host)),
        }
    }
}

pub(crate) type Packet = model::Packet<Datagram>;

/// A UDP payload between two lanes of one kind, or an empty stand-in for a neighbour's TCP segment.
#[derive(Clone, Debug)]
pub(crate) struct Datagram {
    pub from: Host,
    pub to: Host,
    pub lane: LaneKind,
    /// How far above their lanes' own its two ports are. Only a caller has others, and that of path `k` is `2k` above.
    port_offsets: [u8; 2],
    /// A receiver pays for a batch once, with its first packet.
    pub opens_batch: bool,
    /// For a neighbour's segment, its stream and its first number.
    pub segment: Option<(StreamId, u64)>,
    /// How many packets it is. A kernel's port carries a batch whole.
    pub packets: u16,
    segment_bytes: u16,
    batch: Arc<[u8]>,
    range: Range<u16>,
}

impl Datagram {
    /// A batch of a neighbour's segments, at DSCP 0 and without ECN, as Linux sends by default.
    pub fn segments(to: Host, segment: (StreamId, u64), packets: u16, mtu: u32) -> Packet {
        let ip_bytes = u32::from(packets) * (mtu + ETHERNET_BYTES) - ETHERNET_BYTES;
        let (lane, segment) = (LaneKind::Bulk, Some(segment));
        let cargo = Self {
            from: to,
            to,
            lane,
            port_offsets: [0; 2],
            opens_batch: false,
            segment,
            packets,
            segment_bytes: 0,
            batch: Arc::default(),
            range: 0..0,
        };
        Packet { ip_bytes, priority: Priority::of_dscp(0), ecn: Ecn::NotEct, cargo }
    }

    pub fn addresses(&self) -> Addresses {
        let [from, to] =
            [(self.from, self.port_offsets[0]), (self.to, self.port_offsets[1])].map(|(host, offset)| {
                let first = self.lane.address_at(host);
                SocketAddr::new(first.ip(), first.port() + u16::from(offset))
            });
        Addresses { from, to }
    }

    /// What chooses this packet's path.
    pub fn flow(&self) -> Flow {
        let Addresses { from, to } = self.addresses();
        let [source_port, destination_port] = [from, to].map(|address| address.port() - EXPRESS_PORT);
        Flow { source: self.from.index(), destination: self.to.index(), source_port, destination_port }
    }

    pub fn bytes(&self) -> &[u8] {
        &self.batch[self.range.start.into()..self.range.end.into()]
    }

    pub fn damage(&mut self, flip: BitFlip) {
        let mut bytes = self.bytes().to_vec();
        flip.apply(&mut bytes);
        (self.range, self.batch) = (0..bytes.len() as u16, bytes.into());
    }
}

/// What a lane hands to its link in one send.
pub(crate) struct Batch {
    pub from: Host,
    lane: LaneKind,
    pub transmit: Transmit,
    bytes: Arc<[u8]>,
}

impl Batch {
    pub fn new(from: Host, lane: LaneKind, transmit: Transmit, buffer: &[u8]) -> Self {
        assert_eq!(
            transmit.to.port() % 2,
            lane.address_at(from).port() % 2,
            "a lane talks only to its own kind"
        );
        Self { from, lane, transmit, bytes: buffer[..transmit.bytes].into() }
    }

    pub fn wire_bytes(&self) -> usize {
        self.transmit.wire_bytes()
    }

    /// Of its longest packet.
    pub fn ip_bytes(&self) -> u32 {
        self.transmit.segment_bytes.min(self.transmit.bytes) as u32 + IPV4_UDP_HEADER_BYTES
    }

    /// All of it as one packet, which takes as much of a link as its packets do.
    pub fn whole(&self) -> Packet {
        let Transmit { to, bytes, segment_bytes, .. } = self.transmit;
        let (dscp, ecn) =
            (self.transmit.dscp(&DSCP), if self.transmit.is_ect() { Ecn::Ect0 } else { Ecn::NotEct });
        let packets = bytes.div_ceil(segment_bytes);
        let datagram = Datagram {
            from: self.from,
            to: host_at(to),
            lane: self.lane,
            port_offsets: [2 * self.transmit.source().index() as u8, (to.port() - EXPRESS_PORT) as u8 & !1],
            opens_batch: true,
            segment: None,
            packets: packets as u16,
            segment_bytes: segment_bytes as u16,
            batch: self.bytes.clone(),
            range: 0..bytes as u16,
        };
        let more_headers = (packets - 1) * (IPV4_UDP_HEADER_BYTES + ETHERNET_BYTES) as usize;
        Packet::udp(bytes + more_headers, dscp, ecn, datagram)
    }
}

/// The packets of a whole batch, or else the one packet.
pub(crate) fn split(packet: Packet) -> impl Iterator<Item = Packet> {
    let Datagram { packets, segment_bytes, range: Range { start: first, end: last }, .. } = packet.cargo;
    std::iter::repeat_n(packet, packets.into()).zip(0..).map(move |(mut packet, nth)| {
        let start = first + nth * segment_bytes;
        let cargo = &mut packet.cargo;
        (cargo.packets, cargo.range) = (1, start..last.min(start.saturating_add(segment_bytes)));
        cargo.opens_batch &= nth == 0;
        Packet { ip_bytes: cargo.range.len() as u32 + IPV4_UDP_HEADER_BYTES, ..packet }
    })
}
