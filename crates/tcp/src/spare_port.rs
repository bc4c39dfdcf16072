//! A second UDP port from which echoes leave (rule C4).
//!
//! The flow from a lane's own port may be dead while others pass, as when a router still ties it to a server that has moved. The lane
//! then finds a live path by itself (rule P2), so an echo from this port takes a caller off TCP. It never keeps one from falling back,
//! since the lane cannot send by this port, and may find no live path in time.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use lanebreak_udp::Unshared;
use socket2::{Domain, SockRef, Socket, Type};
use tokio::net::UdpSocket;
use tokio::time::timeout;

use crate::{Carrier, echo, lock};

/// Then the next echo opens another port, since this one's flows may be dead too. Each port costs every router on the way one
/// tracked flow for each peer, which rules out a port for each echo.
const LASTS: Duration = Duration::from_secs(10);

/// One port for all peers of each IP version. It is open only while some peer's packets go by TCP.
#[derive(Default)]
pub struct SparePort([Mutex<Weak<Unshared<UdpSocket>>>; 2]);

/// Sends `packet` from the IP address `local`. It runs on the carrier's thread, and a failure is as good as a loss.
pub fn send(carrier: &Arc<Carrier>, local: IpAddr, to: SocketAddr, packet: &[u8]) {
    let mut current = lock(&carrier.spare_port.0[usize::from(to.is_ipv6())]);
    let Some(socket) = current.upgrade().or_else(|| open(carrier, local, to).ok()) else { return };
    *current = Arc::downgrade(&socket);
    _ = SockRef::from(&**socket).send_to(packet, &to.into());
}

fn open(carrier: &Arc<Carrier>, local: IpAddr, to: SocketAddr) -> io::Result<Arc<Unshared<UdpSocket>>> {
    let wildcard = if to.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = Unshared::new(Socket::new(Domain::for_address(to), Type::DGRAM.nonblocking(), None)?);
    socket.bind(&SocketAddr::new(if local.is_unspecified() { wildcard } else { local }, 0).into())?;
    let socket = Arc::new(Unshared::new(UdpSocket::from_std(socket.try_clone()?.into())?));
    tokio::spawn(timeout(LASTS, read_replies(carrier.clone(), socket.clone())));
    Ok(socket)
}

async fn read_replies(carrier: Arc<Carrier>, socket: Arc<Unshared<UdpSocket>>) {
    // One byte more, so that a longer datagram is not cut down to an echo.
    let mut packet = [0; echo::BYTES + 1];
    while let Ok((bytes, from)) = socket.recv_from(&mut packet).await {
        echo::handle(&packet[..bytes], |nonce| carrier.fallbacks.on_echo(from, nonce));
    }
}
