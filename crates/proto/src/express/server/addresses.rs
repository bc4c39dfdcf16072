//! Follows a caller to each address that it proves to be its own, and challenges any other (rules V1 and V2). It also mirrors
//! the tests of a path (rule T3).

use std::net::SocketAddr;
use std::time::Duration;

use zerocopy::IntoBytes;

use crate::config::Config;
use crate::express::channel::{Addressing, Channel};
use crate::path::Path;
use crate::units::Time;
use crate::wire::challenge::{CHALLENGE_BYTES, Challenge, Sighting};
use crate::wire::terms::Test;
use crate::wire::{Dropped, Sealed, SessionHeader, Transmit, kind};

/// A server that leaves a test in its socket for this long is behind. That explains the stuck calls, so it ignores the control.
const STALE_TEST_AFTER: Duration = Duration::from_millis(50);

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

/// Mirrors a `test` that has `waited` in the socket, if its `packet` is authentic.
pub(in crate::express) fn answer_test(
    (channel, config): (&Channel, &Config),
    (from, to, waited): (SocketAddr, SocketAddr, Duration),
    (test, packet): (&Test, &[u8]),
    mut send: impl FnMut(Transmit, &[u8]) -> Result<(), Dropped>,
) -> Result<(), Dropped> {
    if !channel.secret.verify(&packet[..Test::BYTES]) {
        return Err(Dropped::Unauthentic);
    }
    let fits = || channel.is_validated() && packet.len() <= channel.consult_route(config).into();
    if waited > STALE_TEST_AFTER && test.is_control() || packet.len() > Test::BYTES && !fits() {
        return Ok(());
    }
    let answer = channel.secret.sign(Test { kind: kind::TESTED, ..*test }.as_bytes());
    let mut send = |from, to| send(test.transmit(from, to), &answer);
    if !channel.is_validated() {
        return send(Some(to.ip()), from);
    }
    // The validated port may have gone, and only this answer can lead to terms on which another is validated.
    if from != channel.destination() && from.ip() == channel.destination().ip() {
        send(channel.local, from)?;
    }
    send(channel.local, channel.destination())
}
