//! Opening a socket, and what can be asked of it afterwards.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::net::UnixDatagram;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use libc::{IPPROTO_IP, IPPROTO_IPV6, SOL_SOCKET, SOL_UDP};
use socket2::{Domain, Type};

use crate::Fallback;
use crate::borrowers::{self, Holders};
use crate::fallback::Fallbacks;
use crate::sys::{check, set_option};

/// The most packets in one batch that every kernel with GSO accepts.
const MAX_GSO_SEGMENTS: usize = 64;
/// The discard service, which never sends.
const SILENT_PORT: u16 = 9;
/// A borrower has a free port to itself for an instant. A claim waits for that so many times, and so long each time.
const CLAIM_TRIES: usize = 500;
const CLAIM_PAUSE: Duration = Duration::from_millis(1);
/// So many times, a port may be taken though no holder is listed.
const MAX_UNLISTED: usize = 8;

/// How a socket is bound.
#[derive(Clone, Copy, Default)]
struct Binding {
    /// Over other sockets that have set `SO_REUSEADDR`.
    over_others: bool,
    as_borrower: bool,
}

/// How to open a [`Socket`].
#[derive(Clone, Debug)]
pub struct Options {
    /// The receive buffer to ask for. The kernel gives at most `net.core.rmem_max`.
    pub receive_buffer_bytes: usize,
    /// The send buffer to ask for. The kernel gives at most `net.core.wmem_max`.
    pub send_buffer_bytes: usize,
    /// Whether to use GSO and GRO, where the kernel has them.
    pub offloads: bool,
    /// Whether to learn which local address each batch was sent to, as a socket on a wildcard must.
    pub local_addresses: bool,
    /// Whether other sockets of this user may bind the same port (`SO_REUSEPORT`).
    pub share_port: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            receive_buffer_bytes: 4 << 20,
            send_buffer_bytes: 4 << 20,
            offloads: true,
            local_addresses: false,
            share_port: false,
        }
    }
}

/// A non-blocking UDP socket whose packets are never fragmented.
///
/// Bound to `[::]` it serves IPv4 too, and its user sees and gives plain IPv4 addresses.
#[derive(Debug)]
pub struct Socket {
    pub(crate) inner: socket2::Socket,
    /// Cleared for good once the path turns out not to take batches.
    pub(crate) gso: AtomicBool,
    local: SocketAddr,
    /// The address to send from where an envelope names none.
    pub(crate) default_source: Option<IpAddr>,
    pub(crate) fallbacks: Fallbacks,
    /// A borrower's mark. It is dropped after the socket.
    _mark: Option<UnixDatagram>,
}

/// What a [released](Socket::release_to) socket stands for. Make it beforehand: later there may be no descriptor to spare.
#[derive(Debug)]
pub struct Inert(socket2::Socket);

impl Inert {
    /// One is enough for any number of sockets.
    pub fn new() -> io::Result<Self> {
        let unbound = |domain| socket2::Socket::new(domain, Type::DGRAM.nonblocking(), None);
        // A sandbox may allow only IP sockets.
        let shut = |socket: socket2::Socket| (socket.shutdown(std::net::Shutdown::Write), socket).1;
        unbound(Domain::UNIX).or_else(|_| unbound(Domain::IPV4).map(shut)).map(Self)
    }
}

impl AsFd for Inert {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Socket {
    /// Opens a socket on `address`. Port 0 picks a free one.
    pub fn bind(address: SocketAddr, options: &Options) -> io::Result<Self> {
        Self::open(address, options, Binding::default())
    }

    /// Opens a socket that only sends, on a port that nobody holds but other borrowers.
    ///
    /// It keeps the port neither from [`Self::bind_sorted`] nor from any program that sets `SO_REUSEADDR`, and takes
    /// none of their datagrams. It goes on sending from the port after they have bound it.
    pub fn borrow_port(address: SocketAddr, options: &Options) -> io::Result<Self> {
        Self::borrow(address, options, 1)
    }

    /// Like [`Self::borrow_port`], but only if nobody at all holds the port. That fails a millisecond sooner.
    pub fn borrow_free_port(address: SocketAddr, options: &Options) -> io::Result<Self> {
        Self::borrow(address, options, 0)
    }

    fn borrow(address: SocketAddr, options: &Options, listings: usize) -> io::Result<Self> {
        let options = Options { receive_buffer_bytes: 0, ..options.clone() };
        let mut socket = Self::bind_beside_borrowers(address, &options, true, listings)?;
        socket.inner.set_reuse_address(true)?;
        // Connected to a port from which nothing is sent, it matches no datagram. That also ties it to one source
        // address, which only IPv4 lets a send undo. On `[::]` there is no need: any socket bound later is preferred.
        let ip = match address.ip() {
            IpAddr::V6(ip) if ip.is_unspecified() => return Ok(socket),
            ip if ip.is_unspecified() => {
                socket.default_source = Some(ip);
                Ipv4Addr::LOCALHOST.into()
            }
            ip => ip,
        };
        let mut silent = address;
        silent.set_ip(ip);
        silent.set_port(SILENT_PORT);
        // It fails if loopback is down, and then there is still that preference.
        let _ = socket.inner.connect(&silent.into());
        Ok(socket)
    }

    /// Binds a port that others have at most borrowed, and lets nobody borrow it from then on.
    pub(crate) fn claim_port(address: SocketAddr, options: &Options) -> io::Result<Self> {
        Self::bind_beside_borrowers(address, options, false, CLAIM_TRIES)?.exclude_borrowers()
    }

    /// Binds one more socket to a port that has been claimed with `SO_REUSEPORT`, and may still have borrowers.
    pub(crate) fn join_port(address: SocketAddr, options: &Options) -> io::Result<Self> {
        match Self::bind(address, options) {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => {
                Self::open(address, options, Binding { over_others: true, as_borrower: false })?
                    .exclude_borrowers()
            }
            bound => bound,
        }
    }

    fn exclude_borrowers(self) -> io::Result<Self> {
        // A sandbox that refuses this has refused to set it too.
        if self.inner.reuse_address().unwrap_or(false) {
            self.inner.set_reuse_address(false)?;
        }
        Ok(self)
    }

    /// Binds a port that is free or only borrowed. Only if it is not free are its holders looked up, which is slow.
    fn bind_beside_borrowers(
        address: SocketAddr,
        options: &Options,
        as_borrower: bool,
        tries: usize,
    ) -> io::Result<Self> {
        let open = |over_others| Self::open(address, options, Binding { over_others, as_borrower });
        let is_taken = |bound: &io::Result<Self>| {
            address.port() != 0 && bound.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::AddrInUse)
        };
        let (mut bound, mut unlisted) = (open(false), 0);
        for tried in 0..tries {
            if !is_taken(&bound) {
                break;
            }
            if tried > 0 {
                std::thread::sleep(CLAIM_PAUSE);
            }
            bound = match borrowers::holders_of(address) {
                Holders::Borrowers => open(true),
                // Either the holder has just left, or a sandbox lists none.
                Holders::Nobody if unlisted < MAX_UNLISTED => {
                    unlisted += 1;
                    open(false)
                }
                Holders::Nobody | Holders::Others => break,
            };
        }
        bound
    }

    fn open(address: SocketAddr, options: &Options, binding: Binding) -> io::Result<Self> {
        let inner = socket2::Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
        // Without its mark, a borrower is only taken for another program's socket.
        let mark = binding.as_borrower.then(|| borrowers::mark(&inner).ok()).flatten();
        if options.share_port {
            inner.set_reuse_port(true)?;
        }
        if binding.over_others {
            inner.set_reuse_address(true)?;
        }
        let fallbacks = configure(&inner, address, options);
        let gso = options.offloads && set_option(&inner, SOL_UDP, libc::UDP_SEGMENT, 0).is_ok();
        // Without GRO, packets arrive as batches of one.
        let gro = options.offloads && set_option(&inner, SOL_UDP, libc::UDP_GRO, 1).is_ok();
        fallbacks.add_if(options.offloads && !(gso && gro), Fallback::NoOffloads);
        inner.bind(&address.into())?;
        let local = inner.local_addr()?.as_socket().ok_or(io::ErrorKind::AddrNotAvailable)?;
        Ok(Self { inner, gso: gso.into(), local, default_source: None, fallbacks, _mark: mark })
    }

    /// Another descriptor for the same socket.
    pub(crate) fn duplicate(&self) -> io::Result<Self> {
        let (inner, gso) = (self.inner.try_clone()?, self.gso.load(Ordering::Relaxed).into());
        Ok(Self { inner, gso, fallbacks: Fallbacks::default(), _mark: None, ..*self })
    }

    /// Has the kernel note when each batch arrives, for [`Batch::arrived`](crate::Batch::arrived).
    pub fn stamp_arrivals(&self) -> io::Result<()> {
        let stamps = set_option(&self.inner, SOL_SOCKET, libc::SO_TIMESTAMPNS, 1);
        self.fallbacks.add_if(stamps.is_err(), Fallback::NoArrivalTimes);
        stamps
    }

    /// What the socket has asked for and lacks.
    pub fn fallbacks(&self) -> impl Iterator<Item = Fallback> + use<> {
        self.fallbacks.iter()
    }

    /// Frees the socket's port now, though others may still hold the socket. Its descriptor stays valid, and from then on
    /// receives nothing and fails to send.
    pub fn release_to(&self, inert: &Inert) {
        // SAFETY: both descriptors are open, and ours stays so. It only comes to stand for another socket.
        unsafe { libc::dup3(inert.0.as_raw_fd(), self.inner.as_raw_fd(), libc::O_CLOEXEC) };
    }

    /// The address that the socket is bound to.
    pub fn local_addr(&self) -> SocketAddr {
        self.local
    }

    /// The receive buffer that the kernel gave, in the terms of [`Options::receive_buffer_bytes`].
    ///
    /// The kernel allows twice this, and charges its own overhead for each batch against that.
    pub fn receive_buffer_bytes(&self) -> usize {
        self.inner.recv_buffer_size().map_or(0, |doubled| doubled / 2)
    }

    /// The most packets that one system call sends: 1 without GSO.
    pub fn max_segments(&self) -> usize {
        if self.gso.load(Ordering::Relaxed) { MAX_GSO_SEGMENTS } else { 1 }
    }

    /// How often the kernel has dropped something that arrived for this socket, for want of buffer.
    pub fn kernel_drops(&self) -> u64 {
        const DROPS: usize = libc::SK_MEMINFO_DROPS as usize;
        let mut counters = [0_u32; DROPS + 1];
        let mut length = size_of_val(&counters) as libc::socklen_t;
        let (fd, value) = (self.inner.as_raw_fd(), counters.as_mut_ptr().cast());
        // SAFETY: the kernel writes at most `length` bytes, which is the size of `counters`.
        let result = unsafe { libc::getsockopt(fd, SOL_SOCKET, libc::SO_MEMINFO, value, &mut length) };
        check(result).map_or(0, |_| counters[DROPS].into())
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.inner.as_fd()
    }
}

/// The most that the kernel gives of [`Options::receive_buffer_bytes`], or 0 if it will not tell.
pub fn receive_buffer_limit() -> usize {
    let doubled = socket2::Socket::new(Domain::IPV4, Type::DGRAM, None)
        .and_then(|socket| socket.set_recv_buffer_size(i32::MAX as usize).and(socket.recv_buffer_size()));
    doubled.unwrap_or(0) / 2
}

/// The IPv4 options are set on every socket, since an IPv6 one obeys them for its IPv4 traffic.
fn configure(socket: &socket2::Socket, address: SocketAddr, options: &Options) -> Fallbacks {
    let fallbacks = Fallbacks::default();
    let ask = |level, name, value, fallback| {
        fallbacks.add_if(set_option(socket, level, name, value).is_err(), fallback)
    };
    // The kernel gives less than is asked without an error, and reports twice what it gave.
    let _ = socket.set_recv_buffer_size(options.receive_buffer_bytes);
    let _ = socket.set_send_buffer_size(options.send_buffer_bytes);
    let is_short = |doubled: io::Result<usize>, asked| doubled.unwrap_or(0) / 2 < asked;
    fallbacks
        .add_if(is_short(socket.recv_buffer_size(), options.receive_buffer_bytes), Fallback::SmallBuffers);
    fallbacks.add_if(is_short(socket.send_buffer_size(), options.send_buffer_bytes), Fallback::SmallBuffers);
    ask(IPPROTO_IP, libc::IP_RECVTOS, 1, Fallback::NoEcn);
    ask(IPPROTO_IP, libc::IP_MTU_DISCOVER, libc::IP_PMTUDISC_PROBE, Fallback::MayFragment);
    if address.is_ipv6() {
        ask(IPPROTO_IPV6, libc::IPV6_V6ONLY, 0, Fallback::MayLackIpv4);
        ask(IPPROTO_IPV6, libc::IPV6_RECVTCLASS, 1, Fallback::NoEcn);
        ask(IPPROTO_IPV6, libc::IPV6_MTU_DISCOVER, libc::IPV6_PMTUDISC_PROBE, Fallback::MayFragment);
    }
    match (options.local_addresses, address) {
        (true, SocketAddr::V4(_)) => ask(IPPROTO_IP, libc::IP_PKTINFO, 1, Fallback::NoLocalAddresses),
        (true, SocketAddr::V6(_)) => ask(IPPROTO_IPV6, libc::IPV6_RECVPKTINFO, 1, Fallback::NoLocalAddresses),
        (false, _) => {}
    }
    fallbacks
}
