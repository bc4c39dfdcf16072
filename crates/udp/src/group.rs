//! Several sockets on one port, with each peer always steered to the same one.
//!
//! The kernel picks the socket by running [`steering_program`]; users predict it with [`shard_of`]. The two
//! must compute the same function. A relay steers by both ends instead, with [`Socket::steer_by_both_ends`].

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::os::fd::AsRawFd;

use libc::{
    BPF_ABS, BPF_ADD, BPF_ALU, BPF_AND, BPF_B, BPF_H, BPF_IND, BPF_JA, BPF_JEQ, BPF_JMP, BPF_LD, BPF_LDX,
    BPF_MISC, BPF_MOD, BPF_MSH, BPF_MUL, BPF_RET, BPF_RSH, BPF_SUB, BPF_TAX, BPF_W, BPF_X, sock_filter,
};

use crate::sys::check;
use crate::{Fallback, Options, Socket};

/// 2^32 over the golden ratio: multiplying by it spreads neighbouring addresses and ports.
const SPREAD: u32 = 0x9e37_79b1;
/// The smallest datagram takes more than this of a receive buffer, with the kernel's overhead.
const LEAST_DATAGRAM_CHARGE: usize = 128;

/// Which of a group of `n` sockets receives from `peer`.
pub fn shard_of(peer: SocketAddr, n: usize) -> usize {
    let low_word = match peer.ip() {
        IpAddr::V4(ip) => ip.to_bits(),
        IpAddr::V6(ip) => ip.to_bits() as u32,
    };
    let hash = low_word.wrapping_mul(SPREAD).wrapping_add(peer.port().into()).wrapping_mul(SPREAD);
    (hash >> 16) as usize % n
}

/// Whether the kernel lets this thread sort a port's datagrams among sockets.
///
/// A sandbox may refuse the options, or accept and ignore them as gVisor does. So this binds two sockets, and sends to each.
pub fn can_sort() -> bool {
    let (options, by_first_byte) = (Options::default(), vec![op(BPF_LD | BPF_B | BPF_ABS, 0)]);
    let pair = match Socket::bind_steered((Ipv4Addr::UNSPECIFIED, 0).into(), &options, 2, by_first_byte) {
        Ok(pair) => pair,
        // Binding the endpoint then fails too, and says why.
        Err(error) => return matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE)),
    };
    let to = SocketAddr::from((Ipv4Addr::LOCALHOST, pair[0].local_addr().port())).into();
    // Without a working loopback nothing arrives, which is no sign of a fault.
    (0..2).for_each(|index| _ = pair[0].inner.send_to(&[index], &to));
    pair.iter().zip(0..).all(|(socket, index)| {
        (0..2)
            .all(|_| !matches!(socket.receive_into(&mut [0]), Ok(Some(batch)) if *batch.bytes == [1 - index]))
    })
}

/// Sorts datagrams among some sockets of a group, by one byte of their payload.
#[derive(Clone, Debug)]
pub struct Sorting {
    /// It applies only to datagrams that begin with this, or to all.
    pub first_byte: Option<u8>,
    /// Where the byte is.
    pub offset: usize,
    /// How many of its low bits to leave out. The rest count round `sockets`.
    pub shift: u32,
    /// By their places in the group.
    pub sockets: Range<usize>,
}

impl Sorting {
    /// In classic BPF.
    fn program(&self) -> Vec<sock_filter> {
        let sort = [
            op(BPF_LD | BPF_B | BPF_ABS, self.offset as u32),
            op(BPF_ALU | BPF_RSH, self.shift),
            op(BPF_ALU | BPF_MOD, self.sockets.len() as u32),
            op(BPF_ALU | BPF_ADD, self.sockets.start as u32),
            op(BPF_RET | libc::BPF_A, 0),
        ];
        let test = |byte: u8| {
            [
                op(BPF_LD | BPF_B | BPF_ABS, 0),
                sock_filter { jf: sort.len() as u8, ..op(BPF_JMP | BPF_JEQ, byte.into()) },
            ]
        };
        self.first_byte.into_iter().flat_map(test).chain(sort).collect()
    }
}

impl Socket {
    /// Opens `n` sockets on one port, or fails with `AddrInUse` if anyone else holds it.
    ///
    /// A datagram from `(ip, port + port_offset)` arrives on socket [`shard_of`]`((ip, port), n)`. One that
    /// comes before this returns may be lost.
    pub fn bind_group(
        address: SocketAddr,
        options: &Options,
        n: usize,
        port_offset: u16,
    ) -> io::Result<Vec<Self>> {
        Self::bind_steered(address, options, n, steering_program(n as u32, port_offset))
    }

    /// Opens as many sockets on one port as `rules` name, or fails with `AddrInUse` if anyone else holds it.
    ///
    /// A datagram goes where the first rule that matches it says, and to socket 0 if it is too short for that rule.
    /// What GRO has joined to another datagram goes with the first.
    ///
    /// Unless the kernel [`can_sort`], all are the same socket, and a datagram goes to whichever is read first.
    pub fn bind_sorted(address: SocketAddr, options: &Options, rules: &[Sorting]) -> io::Result<Vec<Self>> {
        let n = rules.iter().map(|rule| rule.sockets.end).max().unwrap_or(1);
        if !can_sort() {
            let only = Self::bind(address, options)?;
            only.fallbacks.add_if(true, Fallback::NoSorting);
            let others: io::Result<Vec<_>> = (1..n).map(|_| only.duplicate()).collect();
            return Ok([only].into_iter().chain(others?).collect());
        }
        Self::bind_steered(address, options, n, rules.iter().flat_map(Sorting::program).collect())
    }

    /// Opens one more socket on the port of one from [`Self::bind_sorted`], with a send buffer of its own. It receives
    /// nothing. This fails unless the kernel [`can_sort`].
    pub fn bind_beside(&self, options: &Options) -> io::Result<Self> {
        Self::bind(self.local_addr(), &Options { share_port: true, ..options.clone() })
    }

    /// `program` leaves a socket's index in A.
    fn bind_steered(
        address: SocketAddr,
        options: &Options,
        n: usize,
        mut program: Vec<sock_filter>,
    ) -> io::Result<Vec<Self>> {
        // The first binds without sharing, or it would silently join another process's group.
        let mut group = vec![Self::bind(address, &Options { share_port: false, ..options.clone() })?];
        if n > 1 {
            group[0].inner.set_reuse_port(true)?;
            let (address, shared) = (group[0].local_addr(), Options { share_port: true, ..options.clone() });
            for _ in 1..n {
                group.push(Self::bind(address, &shared)?);
            }
            program.push(op(BPF_RET | libc::BPF_A, 0));
            steer(&group[0].inner, &mut program)?;
            // What came before the steering may be at the wrong socket, which would never hear from that peer again.
            group.iter().for_each(Self::discard_waiting);
        }
        Ok(group)
    }

    /// Throws away what has arrived so far. It reads no more than a buffer can hold, so a flood cannot keep it going.
    fn discard_waiting(&self) {
        for _ in 0..self.receive_buffer_bytes().div_ceil(LEAST_DATAGRAM_CHARGE) {
            let Ok(Some(_)) = self.receive_into(&mut [0]) else { return };
        }
    }

    /// Makes the `n` IPv4 sockets that share this one's port divide its traffic by source and destination address.
    /// Left alone, the kernel ignores the destination when it picks among sockets on a wildcard.
    pub fn steer_by_both_ends(&self, n: usize) -> io::Result<()> {
        steer(
            &self.inner,
            &mut [
                op(BPF_LD | BPF_W | BPF_ABS, ip_header(12)),
                op(BPF_MISC | BPF_TAX, 0),
                op(BPF_LD | BPF_W | BPF_ABS, ip_header(16)),
                op(BPF_ALU | BPF_ADD | BPF_X, 0),
                op(BPF_ALU | BPF_MUL, SPREAD),
                // The top bits, scaled to `n`: any run of neighbouring addresses is then divided almost evenly.
                op(BPF_ALU | BPF_RSH, 16),
                op(BPF_ALU | BPF_MUL, n as u32),
                op(BPF_ALU | BPF_RSH, 16),
                op(BPF_RET | libc::BPF_A, 0),
            ],
        )
    }
}

fn steer(socket: &socket2::Socket, program: &mut [sock_filter]) -> io::Result<()> {
    let program = libc::sock_fprog { len: program.len() as u16, filter: program.as_mut_ptr() };
    let (fd, length) = (socket.as_raw_fd(), size_of_val(&program) as _);
    let value = (&raw const program).cast();
    // SAFETY: `value` and `length` describe `program`, whose instructions the kernel copies.
    check(unsafe { libc::setsockopt(fd, libc::SOL_SOCKET, libc::SO_ATTACH_REUSEPORT_CBPF, value, length) })
        .map(drop)
}

/// [`shard_of`] in classic BPF, left in A. IPv6 extension headers are not followed.
fn steering_program(n: u32, port_offset: u16) -> Vec<sock_filter> {
    let port_into_x =
        [op(BPF_ALU | BPF_SUB, port_offset.into()), op(BPF_ALU | BPF_AND, 0xffff), op(BPF_MISC | BPF_TAX, 0)];
    // Each leaves the peer's port in X, and the low word of its address in A.
    let v6 = [
        &[op(BPF_LD | BPF_H | BPF_ABS, ip_header(40))][..],
        &port_into_x,
        &[op(BPF_LD | BPF_W | BPF_ABS, ip_header(20))],
    ]
    .concat();
    let v4 = [
        &[op(BPF_LDX | BPF_B | BPF_MSH, ip_header(0)), op(BPF_LD | BPF_H | BPF_IND, ip_header(0))][..],
        &port_into_x,
        &[op(BPF_LD | BPF_W | BPF_ABS, ip_header(12)), op(BPF_JMP | BPF_JA, v6.len() as u32)],
    ]
    .concat();
    let by_version = [
        op(BPF_LD | BPF_B | BPF_ABS, ip_header(0)),
        op(BPF_ALU | BPF_RSH, 4),
        sock_filter { jf: v4.len() as u8, ..op(BPF_JMP | BPF_JEQ, 4) },
    ];
    let hash = [
        op(BPF_ALU | BPF_MUL, SPREAD),
        op(BPF_ALU | BPF_ADD | BPF_X, 0),
        op(BPF_ALU | BPF_MUL, SPREAD),
        op(BPF_ALU | BPF_RSH, 16),
        op(BPF_ALU | BPF_MOD, n),
    ];
    [&by_version[..], &v4, &v6, &hash].concat()
}

fn op(code: u32, k: u32) -> sock_filter {
    sock_filter { code: code as u16, jt: 0, jf: 0, k }
}

fn ip_header(offset: i32) -> u32 {
    (libc::SKF_NET_OFF + offset) as u32
}
