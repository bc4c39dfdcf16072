//! What the kernel knows of a network interface: its MTU and its speed.
//!
//! Asked through a socket and not `/sys`, which may show another network namespace.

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
    let name = if local.is_loopback() { b"lo".to_vec() } else { interface_with(local)? };
    let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::DGRAM, None).ok()?;
    // SAFETY: a request holds only integers and raw pointers, for which all zeros is a valid value.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    request.ifr_name.iter_mut().zip(&name).for_each(|(to, from)| *to = *from as _);
    // SAFETY: the call fills in `request`, after which `ifru_mtu` is its meaningful variant.
    let mtu = unsafe {
        check(libc::ioctl(socket.as_raw_fd(), libc::SIOCGIFMTU as _, &mut request)).ok()?;
        request.ifr_ifru.ifru_mtu
    };
    let bits_per_second = speed(&socket, request).filter(|_| is_hardware(&name));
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

fn interface_with(local: IpAddr) -> Option<Vec<u8>> {
    let mut list = std::ptr::null_mut();
    // SAFETY: the list, with the names and addresses that it points at, is valid until it is freed here.
    unsafe {
        check(libc::getifaddrs(&mut list)).ok()?;
        let name = std::iter::successors(list.as_ref(), |entry| entry.ifa_next.as_ref())
            .find(|entry| ip_at(entry.ifa_addr) == Some(local))
            .map(|entry| CStr::from_ptr(entry.ifa_name).to_bytes().to_vec());
        libc::freeifaddrs(list);
        name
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
