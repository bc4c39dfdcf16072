//! Tells the sockets that have only [borrowed](crate::Socket::borrow_port) a port from those of other programs.
//!
//! The kernel lets any socket with `SO_REUSEADDR` bind over any other, and then prefers the later. So a borrower has a
//! *mark*: an abstract Unix socket that is named after its inode, in the same network namespace, for as long as it is
//! bound. What must stay true: nobody binds over a holder that has no mark, nor if the holders cannot be listed.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::net::{IpAddr, Shutdown, SocketAddr};
use std::os::fd::AsRawFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self as unix, UnixDatagram};

use crate::sys::check;

/// Who holds a port.
pub(crate) enum Holders {
    Nobody,
    Borrowers,
    Others,
}

/// Marks `socket`, which is not bound yet, for as long as the result is kept.
pub(crate) fn mark(socket: &socket2::Socket) -> io::Result<UnixDatagram> {
    // SAFETY: it holds only integers.
    let mut status: libc::stat = unsafe { std::mem::zeroed() };
    // SAFETY: the descriptor is open, and `status` outlives the call.
    check(unsafe { libc::fstat(socket.as_raw_fd(), &raw mut status) })?;
    let mark = UnixDatagram::bind_addr(&mark_of(&status.st_ino.to_string())?)?;
    mark.shutdown(Shutdown::Read).map(|()| mark)
}

fn mark_of(inode: &str) -> io::Result<unix::SocketAddr> {
    unix::SocketAddr::from_abstract_name(format!("lanebreak/borrower/{inode}"))
}

/// Who holds `address`, or one that overlaps it.
pub(crate) fn holders_of(address: SocketAddr) -> Holders {
    let judge = || {
        let (inodes, probe) = (inodes_at(address)?, UnixDatagram::unbound()?);
        let is_marked = |inode: &str| mark_of(inode).and_then(|mark| probe.connect_addr(&mark)).is_ok();
        let unmarked = Vec::from_iter(inodes.iter().filter(|inode| !is_marked(inode)));
        // A borrower may have left since, with its mark.
        let is_held =
            !unmarked.is_empty() && inodes_at(address)?.iter().any(|inode| unmarked.contains(&inode));
        io::Result::Ok(match is_held {
            true => Holders::Others,
            false if inodes.is_empty() => Holders::Nobody,
            false => Holders::Borrowers,
        })
    };
    judge().unwrap_or(Holders::Others)
}

fn inodes_at(address: SocketAddr) -> io::Result<Vec<String>> {
    let mut inodes = Vec::new();
    for table in ["udp", "udp6"] {
        let file = match File::open(format!("/proc/thread-self/net/{table}")) {
            Err(error) if table == "udp6" && error.kind() == io::ErrorKind::NotFound => continue,
            file => file?,
        };
        for line in BufReader::new(file).lines().skip(1) {
            let line = line?;
            let (local, inode) = parse(&line).ok_or(io::ErrorKind::InvalidData)?;
            if local.port() == address.port() && overlap(local.ip(), address.ip().to_canonical()) {
                inodes.push(inode.to_owned());
            }
        }
    }
    Ok(inodes)
}

/// The local address and the inode in a line of the kernel's table. It prints an IP address in native 32-bit words.
fn parse(line: &str) -> Option<(SocketAddr, &str)> {
    let mut fields = line.split_whitespace();
    let ((ip, port), inode) = (fields.nth(1)?.split_once(':')?, fields.nth(7)?);
    let word = |at| Some(u32::from_str_radix(ip.get(at..at + 8)?, 16).ok()?.to_ne_bytes());
    let bytes = (0..ip.len()).step_by(8).map(word).collect::<Option<Vec<_>>>()?.concat();
    let v4 = <[u8; 4]>::try_from(&*bytes).map(IpAddr::from);
    let ip = v4.or_else(|_| <[u8; 16]>::try_from(&*bytes).map(IpAddr::from)).ok()?;
    Some(((ip.to_canonical(), u16::from_str_radix(port, 16).ok()?).into(), inode))
}

fn overlap(one: IpAddr, other: IpAddr) -> bool {
    let covers =
        |wildcard: IpAddr, ip: IpAddr| wildcard.is_unspecified() && (wildcard.is_ipv6() || ip.is_ipv4());
    one == other || covers(one, other) || covers(other, one)
}
