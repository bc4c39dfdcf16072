//! What a port knows of a packet.

use super::Ecn;

/// The number of queues in a port.
pub const PRIORITIES: usize = 8;

/// What Ethernet adds to each IP packet on the wire: preamble, header, checksum and gap.
pub const ETHERNET_BYTES: u32 = 38;

/// The IPv4 and UDP headers.
pub const IPV4_UDP_HEADER_BYTES: u32 = 28;

/// One of a port's queues. 7 goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Priority(u8);

impl Priority {
    /// The queue for a six-bit DSCP: its upper three bits.
    pub fn of_dscp(dscp: u8) -> Self {
        Self(dscp >> 3 & 7)
    }

    /// The priority as a number below [`PRIORITIES`].
    pub fn index(self) -> usize {
        self.0.into()
    }
}

/// One packet. A batch is offered to a port as its packets, so each is dropped, marked or overtaken alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Packet<T> {
    /// The length with the IP header, which is what the MTU limits.
    pub ip_bytes: u32,
    /// The queue that it asks for.
    pub priority: Priority,
    /// The ECN bits, which a port may set to [`Ecn::Ce`].
    pub ecn: Ecn,
    /// Whatever the port's user needs to find the contents. The port never looks at it.
    pub cargo: T,
}

impl<T> Packet<T> {
    /// A UDP packet over IPv4.
    pub fn udp(payload_bytes: usize, dscp: u8, ecn: Ecn, cargo: T) -> Self {
        let ip_bytes = payload_bytes as u32 + IPV4_UDP_HEADER_BYTES;
        Self { ip_bytes, priority: Priority::of_dscp(dscp), ecn, cargo }
    }

    /// What the packet takes of a port's rate and buffer.
    pub fn wire_bytes(&self) -> u32 {
        self.ip_bytes + ETHERNET_BYTES
    }
}
