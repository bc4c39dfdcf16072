//! Where hosts and switches listen, so that ordinary sockets on one machine talk only through the switches.
//!
//! *On loopback*, every host has an IP address of its own in 127/8, and all use the same [`HOST_PORTS`] ports. Each
//! switch has as many ports of its own, on every address. A host reaches a peer's nth port at the peer's IP address
//! and its own switch's nth port, and the switch passes the packet on from the sender's IP address. So a packet
//! always shows its true source and destination, and a reply to the address that it came from just works.
//! A host may also send from any other port, which its switch translates.
//!
//! *On TUN ports*, every host has a network namespace and an address in 10/8, and reaches a peer at the address
//! that the peer binds.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::Namespace;
use crate::medium::namespaces;
use crate::model::Fabric;

/// The ports that plans are cut from. Linux hands out those above to sockets that ask for any.
const PORTS: std::ops::Range<u16> = 10_240..32_768;

/// How many consecutive UDP ports a host may send from and receive at, counting from the one in its address.
pub const HOST_PORTS: u16 = 17;

/// On loopback, how many other ports a host may be sending from in each lane at one time.
pub(crate) const SLOTS_A_LANE: usize = 64;

/// The ports of a switch on loopback: one for each of a host's, and one for each slot.
pub(crate) const SWITCH_PORTS: u16 = HOST_PORTS + 2 * SLOTS_A_LANE as u16;

/// The ports of all hosts, or of one switch, and then one that a [`Reservation`] holds.
const BLOCK_PORTS: u16 = SWITCH_PORTS + 1;

pub(crate) const FIRST_LOOPBACK_HOST: Ipv4Addr = Ipv4Addr::new(127, 1, 0, 1);
const FIRST_TUN_HOST: Ipv4Addr = Ipv4Addr::new(10, 1, 0, 1);

/// A network, and the address of every host and switch in it. Each address has the first of its ports.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddressPlan {
    fabric: Fabric,
    /// The first port of the hosts' block, and then of each switch's.
    first_ports: Vec<u16>,
    /// Each host's network namespace, on TUN ports.
    namespaces: Option<Vec<PathBuf>>,
}

/// Keeps other plans, in any process, off a plan's ports, and keeps its namespaces, until it is dropped.
#[derive(Debug)]
pub struct Reservation {
    _guards: Vec<UdpSocket>,
    namespaces: Vec<Namespace>,
}

impl Reservation {
    /// Each host's network namespace, on TUN ports. None on loopback.
    pub fn namespaces(&self) -> &[Namespace] {
        &self.namespaces
    }
}

impl AddressPlan {
    /// A plan for UDP on loopback, which needs no root. Finds ports that nothing else on this machine uses.
    pub fn reserve(fabric: Fabric) -> io::Result<(Self, Reservation)> {
        let claim = |port| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, port)).ok();
        let claim_block = |first: u16| {
            let guard = claim(first + SWITCH_PORTS)?;
            (first..first + SWITCH_PORTS).all(|port| claim(port).is_some()).then_some((first, guard))
        };
        let blocks = (PORTS.start..=PORTS.end - BLOCK_PORTS).step_by(BLOCK_PORTS.into()).rev();
        let (first_ports, guards): (Vec<_>, _) =
            blocks.filter_map(claim_block).take(1 + fabric.racks).unzip();
        if first_ports.len() <= fabric.racks {
            let message = format!(
                "each of {} racks needs {BLOCK_PORTS} free UDP ports in {PORTS:?}, and an open file (`ulimit -n`)",
                fabric.racks
            );
            return Err(io::Error::new(io::ErrorKind::AddrInUse, message));
        }
        Ok((
            Self { fabric, first_ports, namespaces: None },
            Reservation { _guards: guards, namespaces: vec![] },
        ))
    }

    /// A plan for any IPv4 traffic on TUN ports. Needs root (or a user namespace) and iproute2.
    ///
    /// Traffic from a host's second port, or to any of its [`Lane::Bulk`](crate::Lane::Bulk) ports, is relayed by the
    /// bulk threads, and all else by the express.
    pub fn reserve_tun(fabric: Fabric) -> io::Result<(Self, Reservation)> {
        let (plan, reservation) = Self::reserve(fabric)?;
        let mut plan = Self { namespaces: Some(vec![]), ..plan };
        let namespaces = namespaces::create(&plan)?;
        plan.namespaces = Some(namespaces.iter().map(Namespace::path).collect());
        Ok((plan, Reservation { namespaces, ..reservation }))
    }

    /// Puts the calling thread, and any that it starts later, on the port of `host`. A host does this before
    /// it opens a socket. On loopback there is nothing to do.
    pub fn enter(&self, host: usize) -> io::Result<()> {
        self.namespaces.as_ref().map_or(Ok(()), |paths| Namespace::enter(&paths[host]))
    }

    /// The network.
    pub fn fabric(&self) -> &Fabric {
        &self.fabric
    }

    /// The address that `host` binds.
    pub fn bind_address(&self, host: usize) -> SocketAddr {
        (nth_ip(self.first_host(), host), self.host_port()).into()
    }

    /// The address at which `host` reaches `peer`, and from which it hears `peer`.
    pub fn peer_address(&self, host: usize, peer: usize) -> SocketAddr {
        let port = if self.is_tun() { self.host_port() } else { self.switch_port(self.fabric.rack_of(host)) };
        (nth_ip(self.first_host(), peer), port).into()
    }

    /// The addresses at which others reach `host`, besides the one that it binds: on loopback, one for each rack.
    pub fn aliases(&self, host: usize) -> impl Iterator<Item = SocketAddr> {
        let (ip, racks) = (self.bind_address(host).ip(), if self.is_tun() { 0 } else { self.fabric.racks });
        (0..racks).map(move |rack| (ip, self.switch_port(rack)).into())
    }

    /// The host that an address of either kind names.
    pub fn host_at(&self, address: SocketAddr) -> Option<usize> {
        self.host_counting_from(self.first_host(), address.ip())
    }

    pub(crate) fn is_tun(&self) -> bool {
        self.namespaces.is_some()
    }

    pub(crate) fn host_counting_from(&self, first: Ipv4Addr, ip: IpAddr) -> Option<usize> {
        let IpAddr::V4(ip) = ip else { return None };
        Some(ip.to_bits().wrapping_sub(first.to_bits()) as usize).filter(|&host| host < self.fabric.hosts())
    }

    fn first_host(&self) -> Ipv4Addr {
        if self.is_tun() { FIRST_TUN_HOST } else { FIRST_LOOPBACK_HOST }
    }

    pub(crate) fn host_port(&self) -> u16 {
        self.first_ports[0]
    }

    pub(crate) fn switch_port(&self, rack: usize) -> u16 {
        self.first_ports[1 + rack]
    }
}

pub(crate) fn nth_ip(first: Ipv4Addr, n: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(first.to_bits() + n as u32)
}
