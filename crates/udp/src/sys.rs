//! What the system calls have in common: results, socket options and addresses.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6};
use std::os::fd::AsRawFd;

use libc::c_int;

/// Turns the C convention, a negative result and `errno`, into a `Result`.
pub(crate) fn check<T: Default + PartialOrd>(result: T) -> io::Result<T> {
    if result < T::default() { Err(io::Error::last_os_error()) } else { Ok(result) }
}

pub(crate) fn set_option(socket: &impl AsRawFd, level: c_int, name: c_int, value: c_int) -> io::Result<()> {
    // SAFETY: the pointer and the length describe `value`, which outlives the call.
    check(unsafe {
        libc::setsockopt(socket.as_raw_fd(), level, name, (&raw const value).cast(), size_of::<c_int>() as _)
    })
    .map(drop)
}

/// A socket address as the kernel lays it out. Both variants begin with the family.
#[derive(Clone, Copy)]
#[repr(C)]
pub(crate) union RawAddress {
    v4: libc::sockaddr_in,
    v6: libc::sockaddr_in6,
}

impl RawAddress {
    // SAFETY: both variants hold only integers.
    const ZERO: Self = unsafe { std::mem::zeroed() };

    /// Linux takes an IPv4 address as it is on a dual-stack socket too, so nothing is mapped.
    pub(crate) fn new(address: SocketAddr) -> Self {
        let mut raw = Self::ZERO;
        match address {
            SocketAddr::V4(address) => {
                raw.v4.sin_family = libc::AF_INET as _;
                raw.v4.sin_port = address.port().to_be();
                raw.v4.sin_addr.s_addr = address.ip().to_bits().to_be();
            }
            SocketAddr::V6(address) => {
                raw.v6.sin6_family = libc::AF_INET6 as _;
                raw.v6.sin6_port = address.port().to_be();
                raw.v6.sin6_addr.s6_addr = address.ip().octets();
                raw.v6.sin6_scope_id = address.scope_id();
            }
        }
        raw
    }

    /// The address, with an IPv4-mapped one given as IPv4.
    pub(crate) fn canonical(&self) -> SocketAddr {
        // SAFETY: every byte was initialised by `ZERO`, and any bytes are a valid value of either variant.
        let (v4, v6) = unsafe { (self.v4, self.v6) };
        let port = u16::from_be(v4.sin_port);
        if c_int::from(v4.sin_family) == libc::AF_INET {
            return (Ipv4Addr::from_bits(u32::from_be(v4.sin_addr.s_addr)), port).into();
        }
        let ip = Ipv6Addr::from(v6.sin6_addr.s6_addr);
        match ip.to_ipv4_mapped() {
            Some(ip) => (ip, port).into(),
            None => SocketAddrV6::new(ip, port, 0, v6.sin6_scope_id).into(),
        }
    }
}

impl Default for RawAddress {
    fn default() -> Self {
        Self::ZERO
    }
}

/// A message header that points at one address and one buffer, with `control` for ancillary data.
pub(crate) fn message_header(
    address: &mut RawAddress,
    buffer: &mut libc::iovec,
    control: &mut [u8],
) -> libc::msghdr {
    // SAFETY: the header holds only integers and raw pointers, and private padding under some C libraries.
    let mut header: libc::msghdr = unsafe { std::mem::zeroed() };
    header.msg_name = std::ptr::from_mut(address).cast();
    header.msg_namelen = size_of::<RawAddress>() as _;
    header.msg_iov = buffer;
    header.msg_iovlen = 1;
    header.msg_control = control.as_mut_ptr().cast();
    header.msg_controllen = control.len() as _;
    header
}
