//! Where hosts and switches listen, so that ordinary sockets on one machine talk only through the switches.
//!
//! Every host has an IP address of its own in 127/8, and all use the same two ports. Each switch has two
//! ports of its own, on every address. A host reaches a peer at *the peer's IP address and its own switch's
//! port*, and the switch passes the packet on *from the sender's IP address*. So a packet always shows its
//! true source and destination, and replies to the address that it came from just work.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};

use serde::{Deserialize, Serialize};

use crate::model::Fabric;

/// The ports that plans are cut from. Linux hands out those above to sockets that ask for any.
const PORTS: std::ops::Range<u16> = 10_240..32_768;

/// One plan's ports: the reservation, a spare, the hosts' pair, and a pair for each switch.
const PORTS_PER_PLAN: u16 = 512;
const HOSTS_OFFSET: u16 = 2;
const SWITCHES_OFFSET: u16 = 4;
const MAX_RACKS: usize = (PORTS_PER_PLAN - SWITCHES_OFFSET) as usize / 2;

const FIRST_HOST: Ipv4Addr = Ipv4Addr::new(127, 1, 0, 1);

/// A network, and the address of every host and switch in it. Each address is the express lane's; the bulk
/// lane's port is the next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddressPlan {
    fabric: Fabric,
    first_port: u16,
}

/// Keeps other plans, in any process, off a plan's ports until it is dropped.
#[derive(Debug)]
pub struct Reservation {
    _first_port: UdpSocket,
}

impl AddressPlan {
    /// Finds ports that nothing else on this machine uses.
    pub fn reserve(fabric: Fabric) -> io::Result<(Self, Reservation)> {
        if fabric.racks > MAX_RACKS {
            let message =
                format!("{} racks are too many for one machine: the most is {MAX_RACKS}", fabric.racks);
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let claim = |port| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, port));
        for first_port in PORTS.step_by(PORTS_PER_PLAN.into()) {
            let Ok(guard) = claim(first_port) else { continue };
            let plan = Self { fabric, first_port };
            if (plan.host_port()..plan.switch_port(fabric.racks)).all(|port| claim(port).is_ok()) {
                return Ok((plan, Reservation { _first_port: guard }));
            }
        }
        Err(io::Error::new(io::ErrorKind::AddrInUse, format!("no block of UDP ports in {PORTS:?} is free")))
    }

    /// The network.
    pub fn fabric(&self) -> &Fabric {
        &self.fabric
    }

    /// The address that `host` binds.
    pub fn bind_address(&self, host: usize) -> SocketAddr {
        (self.host_ip(host), self.host_port()).into()
    }

    /// The address at which `host` reaches `peer`, and from which it hears `peer`.
    pub fn peer_address(&self, host: usize, peer: usize) -> SocketAddr {
        (self.host_ip(peer), self.switch_port(self.fabric.rack_of(host))).into()
    }

    /// The host that an address of either kind names.
    pub fn host_at(&self, address: SocketAddr) -> Option<usize> {
        let SocketAddr::V4(address) = address else { return None };
        let host = address.ip().to_bits().wrapping_sub(FIRST_HOST.to_bits()) as usize;
        (host < self.fabric.hosts()).then_some(host)
    }

    pub(crate) fn host_ip(&self, host: usize) -> Ipv4Addr {
        Ipv4Addr::from_bits(FIRST_HOST.to_bits() + host as u32)
    }

    pub(crate) fn host_port(&self) -> u16 {
        self.first_port + HOSTS_OFFSET
    }

    pub(crate) fn switch_port(&self, rack: usize) -> u16 {
        self.first_port + SWITCHES_OFFSET + 2 * rack as u16
    }
}
