//! The datagram by which a caller learns whether UDP reaches a port, and comes back (rule C1).
//!
//! ```text
//! 0x20 ECHO   is_reply:1 nonce:8
//! ```
//!
//! It is answered before any lane's queue, so a server that is only behind does not seem blocked. It proves nothing but the path.

use std::net::{IpAddr, SocketAddr};

use lanebreak_proto::carrier::ECHO;
use lanebreak_udp::{Ecn, Envelope, Socket};

pub const BYTES: usize = 10;

/// Sends an echo with no DSCP or ECN, which some paths drop. A failure is as good as a loss.
pub fn send_echo(socket: &Socket, (from, to): (Option<IpAddr>, SocketAddr), packet: &[u8]) {
    _ = socket.send(&Envelope { to, from, segment_bytes: BYTES, dscp: 0, ecn: Ecn::NotEct }, packet);
}

pub fn request(nonce: u64) -> [u8; BYTES] {
    let mut packet = [0; BYTES];
    packet[0] = ECHO;
    packet[2..].copy_from_slice(&nonce.to_be_bytes());
    packet
}

/// Returns the reply to a request, and gives the nonce of a reply to `on_reply`.
pub fn handle(packet: &[u8], on_reply: impl FnOnce(u64)) -> Option<[u8; BYTES]> {
    let mut packet: [u8; BYTES] = packet.try_into().ok()?;
    match packet {
        [ECHO, 0, ..] => {
            packet[1] = 1;
            return Some(packet);
        }
        [ECHO, 1, nonce @ ..] => on_reply(u64::from_be_bytes(nonce)),
        _ => {}
    }
    None
}
