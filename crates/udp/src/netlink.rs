//! Questions to the kernel by rtnetlink(7), and its news.

use std::io;

use netlink_packet_core::{Emitable, NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_route::RouteNetlinkMessage;
use netlink_sys::{Socket, SocketAddr};

/// The kernel makes each part of a list no longer than the buffer, if that has this size.
const PART_BYTES: usize = 32 << 10;

/// A socket for the news of these `groups`.
pub(crate) fn subscribe(groups: u32) -> io::Result<Socket> {
    let open = || {
        let socket = Socket::new(libc::NETLINK_ROUTE)?;
        socket.bind(&SocketAddr::new(0, groups)).map(|()| socket)
    };
    // The kernel first hands out the port with the process's number, which the program may want to bind itself.
    let first = open()?;
    if first.local_addr()?.port_number() == std::process::id() { open() } else { Ok(first) }
}

/// `flags` must ask for a list or an acknowledgement, which ends the answers. The kernel writes them within our own
/// calls, so this waits for nobody.
pub(crate) fn ask(question: RouteNetlinkMessage, flags: u16) -> io::Result<Vec<RouteNetlinkMessage>> {
    let socket = Socket::new(libc::NETLINK_ROUTE)?;
    let (mut request, mut bytes) = (NetlinkMessage::from(question), Vec::new());
    request.header.flags = NLM_F_REQUEST | flags;
    request.emit(&mut bytes).map_err(io::Error::other)?;
    socket.send(&bytes, 0)?;
    let (mut buffer, mut answers) = (vec![0; PART_BYTES], Vec::new());
    loop {
        let received = socket.recv(&mut buffer, libc::MSG_DONTWAIT)?;
        let mut rest = &buffer[..received];
        while !rest.is_empty() {
            let message = NetlinkMessage::deserialize(rest).map_err(io::Error::other)?;
            rest = rest.get((message.header.length as usize).next_multiple_of(4)..).unwrap_or_default();
            let NetlinkPayload::InnerMessage(answer) = message.payload else { return Ok(answers) };
            answers.push(answer);
        }
    }
}
