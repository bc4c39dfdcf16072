//! Follows a caller to each address that it proves to be its own, and challenges any other (rules V1 and V2).

use std::net::SocketAddr;
use std::time::Duration;

use zerocopy::IntoBytes;

use crate::express::channel::{Addressing, Channel};
use crate::path::Path;
use crate::units::Time;
use crate::wire::challenge::{CHALLENGE_BYTES, Challenge, Sighting};
use crate::wire::{Dropped, Sealed, SessionHeader, Transmit, kind};

/// Decrypts a packet of so many `bytes` into `scratch`, if its frames are to be obeyed. A challenge goes to `send`.
pub(in crate::express) fn open_from_caller<'a>(
    channel: &mut Channel,
    (now, waited): (Time, Duration),
    (from, to): (SocketAddr, SocketAddr),
    (packet, bytes): (&Sealed<'_, SessionHeader>, usize),
    scratch: &'a mut [u8],
    send: impl FnOnce(Transmit, &[u8]),
) -> Result<&'a [u8], Dropped> {
    let is_copy = channel.is_copy(packet);
    if is_copy && from == channel.destination() {
        return Err(Dropped::Replayed);
    }
    // If an outsider's copy came first, the later one is what shows where the caller is. And no request must be taken in the
    // name of an address that may be forged.
    let is_unproven = matches!(&channel.addressing,
        Addressing::Server { back, .. } if !back.admits(channel.id, from, packet.header.token));
    let body = if is_copy || is_unproven {
        channel.decrypt(packet, scratch)
    } else {
        channel.open(packet, scratch)
    }?;
    follow_caller(channel, (now, waited), (from, to), (packet.header, bytes), send);
    match (is_copy, is_unproven) {
        (true, _) => Err(Dropped::Replayed),
        (_, true) => Err(Dropped::Stray),
        _ => Ok(body),
    }
}

/// Takes the addresses of an authentic packet.
fn follow_caller(
    channel: &mut Channel,
    (now, waited): (Time, Duration),
    (from, to): (SocketAddr, SocketAddr),
    (header, bytes): (&SessionHeader, usize),
    send: impl FnOnce(Transmit, &[u8]),
) {
    let (path, number) = Path::unpack(header.number.get());
    if channel.is_latest(number.saturating_add(1)) {
        channel.path = path;
    }
    let Addressing::Server { back, keeps_ports, .. } = &mut channel.addressing else { return };
    let (was_validated, before) = (back.is_validated(), back.address);
    let token = back.on_packet(channel.id, from, (path, number, header.token));
    // Behind a virtual address, a new flow may lead to another of our addresses. A copy on the old flow moves nothing.
    if back.is_validated() && back.address != before {
        channel.local = Some(to.ip());
    }
    // The hello's source may have been forged.
    if !was_validated {
        let port = std::mem::replace(&mut channel.peer, back.address).port();
        channel.peer.set_port(port);
    }
    *keeps_ports |= back.is_validated() && back.address == channel.peer;
    if let Some(token) = token.filter(|_| bytes >= CHALLENGE_BYTES && back.try_challenge(now, waited)) {
        let sighting = Sighting { address: from.into(), token };
        let challenge =
            Challenge { kind: kind::CHALLENGE, session: header.session, number: header.number, sighting };
        let reply = Transmit::reply((from, to), path, header.terms);
        send(reply, &channel.secret.sign(challenge.as_bytes()));
    }
}
