//! What the kernel knows of the way to a peer. Nothing is sent to the peer.

use std::collections::HashSet;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;

use netlink_packet_core::{NLM_F_ACK, NLM_F_DUMP};
use netlink_packet_route::neighbour::{
    NeighbourAddress, NeighbourAttribute, NeighbourMessage, NeighbourState,
};
use netlink_packet_route::route::{RouteAddress, RouteAttribute, RouteMessage};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage};
use socket2::{Domain, Socket, Type};

use crate::netlink::ask;
use crate::sys::check;

/// How a packet leaves this host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NextHop {
    /// The interface's index.
    pub interface: u32,
    /// A gateway, or else the destination itself.
    pub neighbour: IpAddr,
}

/// The largest IP packet that this host believes can reach `peer`, from the address `local` if it has one.
///
/// That is the least of the interface's MTU, the route's, and what ICMP has reported. The error is the kernel's reason
/// for having no route. It takes a few microseconds, and works in sandboxes that refuse netlink.
pub fn route_mtu(mut peer: SocketAddr, local: Option<IpAddr>) -> io::Result<usize> {
    peer.set_ip(peer.ip().to_canonical());
    let socket = Socket::new(Domain::for_address(peer), Type::DGRAM, None)?;
    if let Some(local) = local.filter(|local| !local.is_unspecified()) {
        socket.bind(&SocketAddr::new(local.to_canonical(), 0).into())?;
    }
    socket.connect(&peer.into())?;
    let (level, name) =
        if peer.is_ipv4() { (libc::IPPROTO_IP, libc::IP_MTU) } else { (libc::IPPROTO_IPV6, libc::IPV6_MTU) };
    let (mut mtu, mut length) = (0_u32, size_of::<u32>() as libc::socklen_t);
    // SAFETY: the kernel writes at most `length` bytes, which is the size of `mtu`.
    check(unsafe { libc::getsockopt(socket.as_raw_fd(), level, name, (&raw mut mtu).cast(), &mut length) })?;
    Ok(mtu as usize)
}

/// How a packet to `peer` would leave, from the address `local` if it has one.
pub fn next_hop(peer: IpAddr, local: Option<IpAddr>) -> Option<NextHop> {
    let peer = peer.to_canonical();
    let (family, bits) = if peer.is_ipv4() { (AddressFamily::Inet, 32) } else { (AddressFamily::Inet6, 128) };
    let mut request = RouteMessage::default();
    request.header.address_family = family;
    request.header.destination_prefix_length = bits;
    request.attributes.push(RouteAttribute::Destination(peer.into()));
    if let Some(local) = local {
        request.header.source_prefix_length = bits;
        request.attributes.push(RouteAttribute::Source(local.to_canonical().into()));
    }
    let answer = ask(RouteNetlinkMessage::GetRoute(request), NLM_F_ACK).ok()?.pop()?;
    let RouteNetlinkMessage::NewRoute(route) = answer else { return None };
    let (mut interface, mut neighbour) = (None, peer);
    for attribute in route.attributes {
        match attribute {
            RouteAttribute::Oif(index) => interface = Some(index),
            RouteAttribute::Gateway(RouteAddress::Inet(ip)) => neighbour = ip.into(),
            RouteAttribute::Gateway(RouteAddress::Inet6(ip)) => neighbour = ip.into(),
            _ => {}
        }
    }
    Some(NextHop { interface: interface?, neighbour })
}

/// The neighbours that have not answered ARP or neighbour discovery. A packet for one waits in its socket's buffer.
pub fn unresolved_neighbours() -> io::Result<HashSet<IpAddr>> {
    let unresolved = |answer| {
        let RouteNetlinkMessage::NewNeighbour(entry) = answer else { return None };
        if !entry.header.state.intersects(NeighbourState::Incomplete | NeighbourState::Failed) {
            return None;
        }
        entry.attributes.into_iter().find_map(|attribute| match attribute {
            NeighbourAttribute::Destination(NeighbourAddress::Inet(ip)) => Some(IpAddr::from(ip)),
            NeighbourAttribute::Destination(NeighbourAddress::Inet6(ip)) => Some(ip.into()),
            _ => None,
        })
    };
    let answers = ask(RouteNetlinkMessage::GetNeighbour(NeighbourMessage::default()), NLM_F_DUMP)?;
    Ok(answers.into_iter().filter_map(unresolved).collect())
}
