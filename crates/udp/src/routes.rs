//! What the kernel knows of the way to a peer, asked by rtnetlink(7). Nothing is sent to the peer.

use std::collections::HashSet;
use std::io::{self, Read};
use std::net::IpAddr;

use socket2::{Domain, Socket, Type};

/// The sizes of `nlmsghdr`, of both `rtmsg` and `ndmsg`, and of `rtattr`.
const HEADER_BYTES: usize = 16;
const FIXED_BYTES: usize = 12;
const ATTRIBUTE_BYTES: usize = 4;
/// The kernel makes each part of a list no longer than the buffer, if that has this size.
const PART_BYTES: usize = 32 << 10;

/// How a packet leaves this host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NextHop {
    /// The interface's index.
    pub interface: u32,
    /// A gateway, or else the destination itself.
    pub neighbour: IpAddr,
}

/// How a packet to `peer` would leave, from the address `local` if it has one.
pub fn next_hop(peer: IpAddr, local: Option<IpAddr>) -> Option<NextHop> {
    let octets = |ip: IpAddr| match ip.to_canonical() {
        IpAddr::V4(ip) => ip.octets().to_vec(),
        IpAddr::V6(ip) => ip.octets().to_vec(),
    };
    let (to, from) = (octets(peer), local.map(octets).unwrap_or_default());
    let family = if to.len() == 4 { libc::AF_INET } else { libc::AF_INET6 };
    let mut request = vec![family as u8, 8 * to.len() as u8, 8 * from.len() as u8];
    request.resize(FIXED_BYTES, 0);
    for (kind, address) in [(libc::RTA_DST, to), (libc::RTA_SRC, from)] {
        if !address.is_empty() {
            let length = (ATTRIBUTE_BYTES + address.len()) as u16;
            request.extend([&length.to_ne_bytes()[..], &kind.to_ne_bytes(), &address].concat());
        }
    }
    let parse = |route: &[u8]| {
        let interface = u32::from_ne_bytes(attribute(route, libc::RTA_OIF)?.try_into().ok()?);
        let gateway = attribute(route, libc::RTA_GATEWAY).and_then(address);
        Some(NextHop { interface, neighbour: gateway.unwrap_or(peer.to_canonical()) })
    };
    let mut next_hop = None;
    ask(libc::RTM_GETROUTE, libc::NLM_F_ACK, &request, |route| next_hop = parse(route)).ok()?;
    next_hop
}

/// The neighbours that have not answered ARP or neighbour discovery. A packet for one waits in its socket's buffer.
pub fn unresolved_neighbours() -> io::Result<HashSet<IpAddr>> {
    const STATE_OFFSET: usize = 8;
    let unresolved = |entry: &[u8]| {
        let state = u16::from_ne_bytes(*entry.get(STATE_OFFSET..)?.first_chunk()?);
        let is_unresolved = state & (libc::NUD_INCOMPLETE | libc::NUD_FAILED) != 0;
        address(attribute(entry, libc::NDA_DST).filter(|_| is_unresolved)?)
    };
    let mut all = HashSet::new();
    ask(libc::RTM_GETNEIGH, libc::NLM_F_DUMP, &[0; FIXED_BYTES], |entry| all.extend(unresolved(entry)))?;
    Ok(all)
}

/// Gives `take` the body of each answer. The kernel writes them within our own calls, so this waits for nobody.
fn ask(kind: u16, flags: libc::c_int, body: &[u8], mut take: impl FnMut(&[u8])) -> io::Result<()> {
    let mut socket = Socket::new(Domain::from(libc::AF_NETLINK), Type::DGRAM.nonblocking(), None)?;
    let (length, flags) = ((HEADER_BYTES + body.len()) as u32, (libc::NLM_F_REQUEST | flags) as u16);
    socket.send(
        &[&length.to_ne_bytes()[..], &kind.to_ne_bytes(), &flags.to_ne_bytes(), &[0; 8], body].concat(),
    )?;
    let mut buffer = vec![0; PART_BYTES];
    loop {
        let bytes = socket.read(&mut buffer)?;
        let mut rest = &buffer[..bytes];
        while let Some(&[a, b, c, d, e, f]) = rest.first_chunk() {
            if [libc::NLMSG_DONE, libc::NLMSG_ERROR].contains(&u16::from_ne_bytes([e, f]).into()) {
                return Ok(());
            }
            let length = u32::from_ne_bytes([a, b, c, d]) as usize;
            take(rest.get(HEADER_BYTES..length).ok_or(io::ErrorKind::InvalidData)?);
            rest = rest.get(length.next_multiple_of(4)..).unwrap_or_default();
        }
    }
}

fn attribute(body: &[u8], wanted: u16) -> Option<&[u8]> {
    let mut rest = body.get(FIXED_BYTES..)?;
    loop {
        let &[a, b, c, d] = rest.first_chunk()?;
        let length = usize::from(u16::from_ne_bytes([a, b]));
        let value = rest.get(ATTRIBUTE_BYTES..length)?;
        if u16::from_ne_bytes([c, d]) == wanted {
            return Some(value);
        }
        rest = rest.get(length.next_multiple_of(4)..)?;
    }
}

fn address(octets: &[u8]) -> Option<IpAddr> {
    <[u8; 4]>::try_from(octets).map(IpAddr::from).or(<[u8; 16]>::try_from(octets).map(IpAddr::from)).ok()
}
