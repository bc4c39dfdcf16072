//! What the kernel knows of a network interface: its MTU and its speed.
//!
//! Asked through a socket and not `/sys`, which may show another network namespace.

use std::collections::BTreeSet;
use std::ffi::CStr;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, UdpSocket};
use std::os::fd::AsRawFd;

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
    const ANY_PORT: u16 = 9;
    let peer = peer.to_canonical();
    let any: IpAddr =
        if peer.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any, 0)).ok()?;
    socket.connect((peer, ANY_PORT)).ok()?;
    link_of(socket.local_addr().ok()?.ip())
}

/// The interface that has the address `local`.
pub fn link_of(local: IpAddr) -> Option<Link> {
    let local = local.to_canonical();
    if local.is_loopback() {
        return link_named(b"lo");
    }
    link_named(&assigned_addresses().into_iter().find(|assigned| assigned.ip == local)?.interface)
}

/// The interfaces by which a socket on `wildcard` can reach other hosts: those that are up, and have an address that
/// it can use. An IPv6 link-local one does not count, since every interface has one.
pub fn links_of_wildcard(wildcard: IpAddr) -> Vec<Link> {
    let is_usable = |&Assigned { ip, flags, .. }: &Assigned| {
        flags & (libc::IFF_UP | libc::IFF_LOOPBACK) == libc::IFF_UP
            && match ip {
                IpAddr::V4(_) => true,
                IpAddr::V6(ip) => wildcard.is_ipv6() && !ip.is_unicast_link_local(),
            }
    };
    let usable = assigned_addresses().into_iter().filter(is_usable);
    let names = BTreeSet::from_iter(usable.map(|assigned| assigned.interface));
    names.iter().filter_map(|name| link_named(name)).collect()
}

fn link_named(name: &[u8]) -> Option<Link> {
    let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::DGRAM, None).ok()?;
    // SAFETY: a request holds only integers and raw pointers, for which all zeros is a valid value.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    request.ifr_name.iter_mut().zip(name).for_each(|(to, from)| *to = *from as _);
    // SAFETY: the call fills in `request`, after which `ifru_mtu` is its meaningful variant.
    let mtu = unsafe {
        check(libc::ioctl(socket.as_raw_fd(), libc::SIOCGIFMTU as _, &mut request)).ok()?;
        request.ifr_ifru.ifru_mtu
    };
    let bits_per_second = speed(&socket, request).filter(|_| is_hardware(name));
    Some(Link { mtu: mtu as usize, bits_per_second })
}

/// A veth or TUN device claims 10 Gbit/s whatever lies behind it, and pacing to that would be a limit.
fn is_hardware(name: &[u8]) -> bool {
    std::path::Path::new("/sys/class/net").join(&*String::from_utf8_lossy(name)).join("device").exists()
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
    interface: Vec<u8>,
    flags: libc::c_int,
}

fn assigned_addresses() -> Vec<Assigned> {
    let mut list = std::ptr::null_mut();
    // SAFETY: the list, with the names and addresses that it points at, is valid until it is freed here.
    unsafe {
        if check(libc::getifaddrs(&mut list)).is_err() {
            return Vec::new();
        }
        let entries = std::iter::successors(list.as_ref(), |entry| entry.ifa_next.as_ref());
        let assigned = Vec::from_iter(entries.filter_map(|entry| {
            // An address may carry a label, as in `eth0:1`.
            let interface =
                CStr::from_ptr(entry.ifa_name).to_bytes().split(|&byte| byte == b':').next()?.to_vec();
            Some(Assigned { ip: ip_at(entry.ifa_addr)?, interface, flags: entry.ifa_flags as _ })
        }));
        libc::freeifaddrs(list);
        assigned
    }
}

/// # Safety
///
/// `address` is null, or points at a whole socket address of the family that it names.
unsafe fn ip_at(address: *const libc::sockaddr) -> Option<IpAddr> {
    // SAFETY: as the caller promises.
    unsafe {
        match i32::from(address.as_ref()?.sa_family) {
            libc::AF_INET => {
                Some((*address.cast::<libc::sockaddr_in>()).sin_addr.s_addr.to_ne_bytes().into())
            }
            libc::AF_INET6 => Some((*address.cast::<libc::sockaddr_in6>()).sin6_addr.s6_addr.into()),
            _ => None,
        }
    }
}
