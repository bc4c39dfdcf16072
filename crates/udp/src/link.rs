//! What the kernel knows of a network interface: its MTU and its speed.
//!
//! Asked through a socket and not `/sys`, which may show another network namespace.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, UdpSocket};
use std::os::fd::AsRawFd;

use netlink_packet_core::NLM_F_ACK;
use netlink_packet_route::RouteNetlinkMessage;
use netlink_packet_route::link::{LinkAttribute, LinkInfo, LinkMessage};
use nix::ifaddrs::getifaddrs;
use nix::net::if_::InterfaceFlags;

use crate::netlink::ask;
use crate::sys::check;

/// A network interface.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Link {
    /// The largest IP packet, in bytes.
    pub mtu: usize,
    /// `None` where the device does not say, as on loopback and in many virtual machines.
    pub bits_per_second: Option<u64>,
}

/// The interface that packets to `peer` would leave by. Sends nothing.
pub fn link_toward(peer: IpAddr) -> Option<Link> {
    link_of(source_toward(peer)?)
}

/// The address that packets to `peer` would come from. Sends nothing.
pub fn source_toward(peer: IpAddr) -> Option<IpAddr> {
    const ANY_PORT: u16 = 9;
    let peer = peer.to_canonical();
    let any: IpAddr =
        if peer.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any, 0)).ok()?;
    socket.connect((peer, ANY_PORT)).ok()?;
    Some(socket.local_addr().ok()?.ip())
}

/// The interface that has the address `local`.
pub fn link_of(local: IpAddr) -> Option<Link> {
    let local = local.to_canonical();
    if local.is_loopback() {
        return link_named("lo");
    }
    link_named(&interface_of(local)?)
}

/// The name of the interface that has been given the address `local`.
pub fn interface_of(local: IpAddr) -> Option<String> {
    Some(assigned_addresses().find(|assigned| assigned.ip == local.to_canonical())?.interface)
}

/// The interfaces by which a socket on `wildcard` can reach other hosts: those that are up, and have an address that
/// it can use. An IPv6 link-local one does not count, since every interface has one.
pub fn links_of_wildcard(wildcard: IpAddr) -> Vec<Link> {
    let is_usable = |&Assigned { ip, flags, .. }: &Assigned| {
        flags.contains(InterfaceFlags::IFF_UP)
            && !flags.contains(InterfaceFlags::IFF_LOOPBACK)
            && match ip {
                IpAddr::V4(_) => true,
                IpAddr::V6(ip) => wildcard.is_ipv6() && !ip.is_unicast_link_local(),
            }
    };
    let usable = assigned_addresses().filter(is_usable);
    let names = BTreeSet::from_iter(usable.map(|assigned| assigned.interface));
    names.iter().filter_map(|name| link_named(name)).collect()
}

fn link_named(name: &str) -> Option<Link> {
    let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::DGRAM, None).ok()?;
    // SAFETY: a request holds only integers and raw pointers, for which all zeros is a valid value.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    request.ifr_name.iter_mut().zip(name.bytes()).for_each(|(to, from)| *to = from as _);
    // SAFETY: the call fills in `request`, after which `ifru_mtu` is its meaningful variant.
    let mtu = unsafe {
        check(libc::ioctl(socket.as_raw_fd(), libc::SIOCGIFMTU as _, &mut request)).ok()?;
        request.ifr_ifru.ifru_mtu
    };
    let bits_per_second = speed(&socket, request).filter(|_| is_hardware(name));
    Some(Link { mtu: mtu as usize, bits_per_second })
}

/// A veth or TUN device claims 10 Gbit/s whatever lies behind it, and pacing to that would be a limit. Only devices
/// made in software have a kind.
fn is_hardware(name: &str) -> bool {
    let mut request = LinkMessage::default();
    request.attributes.push(LinkAttribute::IfName(name.into()));
    let answers = ask(RouteNetlinkMessage::GetLink(request), NLM_F_ACK).unwrap_or_default();
    let [RouteNetlinkMessage::NewLink(link)] = &answers[..] else { return false };
    !link.attributes.iter().any(|attribute| match attribute {
        LinkAttribute::LinkInfo(facts) => facts.iter().any(|fact| matches!(fact, LinkInfo::Kind(_))),
        _ => false,
    })
}

fn speed(socket: &socket2::Socket, mut request: libc::ifreq) -> Option<u64> {
    /// `struct ethtool_cmd`, with the fields that are not needed left unnamed.
    #[derive(Default)]
    #[repr(C)]
    struct Settings {
        command: u32,
        _modes: [u32; 2],
        mbps_low: u16,
        _port: [u16; 7],
        mbps_high: u16,
        _rest: [u16; 7],
    }
    const ETHTOOL_GSET: u32 = 1;
    let mut settings = Settings { command: ETHTOOL_GSET, ..Settings::default() };
    request.ifr_ifru.ifru_data = (&raw mut settings).cast();
    // SAFETY: `request` points at `settings`, which has the size and layout that this command writes.
    check(unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCETHTOOL as _, &mut request) }).ok()?;
    let mbps = u32::from(settings.mbps_high) << 16 | u32::from(settings.mbps_low);
    (mbps != 0 && mbps != u32::MAX).then(|| u64::from(mbps) * 1_000_000)
}

/// One address of an interface.
struct Assigned {
    ip: IpAddr,
    interface: String,
    flags: InterfaceFlags,
}

fn assigned_addresses() -> impl Iterator<Item = Assigned> {
    getifaddrs().into_iter().flatten().filter_map(|entry| {
        let address = entry.address?;
        let v4 = address.as_sockaddr_in().map(|address| address.ip().into());
        let ip = v4.or_else(|| Some(address.as_sockaddr_in6()?.ip().into()))?;
        // An address may carry a label, as in `eth0:1`.
        let interface = entry.interface_name.split(':').next()?.into();
        Some(Assigned { ip, interface, flags: entry.flags })
    })
}

#[cfg(test)]
#[path = "link_tests.rs"]
mod tests;
