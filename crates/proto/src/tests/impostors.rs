//! A member that sees only its own packets cannot speak for another host, or get its calls.

use std::collections::BTreeSet;

use zerocopy::IntoBytes;

use super::hostile::member::{MEMBER, Member, latest, send, usual_parameters};
use super::network::*;
use super::script::{echo_at, first_response};
use crate::handoff::{Leg, MessageId, Report};
use crate::units::{Seq, SessionId};
use crate::wire::handshake::{Reset, Welcome};
use crate::wire::{Sealed, kind};
use crate::*;

/// The welcomes that have been sent, in order.
fn welcomes(network: &Network) -> Vec<Welcome> {
    let packets = network.sent.iter().filter(|packet| packet.bytes[0] == kind::WELCOME);
    packets.map(|packet| *Sealed::<Welcome>::parse(&packet.bytes).unwrap().header).collect()
}

fn respond(member: &mut Member, network: &mut Network) {
    let (response, block) = first_response(echo_at(network.now), "forged");
    member.say(network, response, &block);
}

/// Rules S1 and K2. The member is even told all but the nonce.
#[test]
fn a_member_that_has_had_a_hello_cannot_work_out_the_secret_of_its_callers_next_session() {
    let mut network = Network::new(2);
    network.call(0, MEMBER, ECHO, payload(10));
    let call = network.call(0, 1, HOLD, payload(10));
    network.run(MS);
    let known = u128::from_be_bytes(latest(&network, kind::HELLO).next().unwrap()[2..18].try_into().unwrap());
    let mut welcome = welcomes(&network)[0];
    for guess in known - 100..known + 100 {
        welcome.preamble.nonce = guess.to_be_bytes();
        let mut member = Member::posing(1, &welcome, usual_parameters(), false);
        member.next_number = 500;
        respond(&mut member, &mut network);
    }
    assert_eq!(network.finish(call), Err(Failure::Unknown(Doubt::TimedOut)));
}

/// Rules S2 and S6.
#[test]
fn a_member_cannot_guess_the_name_of_a_session_from_its_own_to_reset_it() {
    let mut network = Network::new(2);
    network.call(1, 0, HOLD, payload(10));
    network.run(MS);
    let route = welcomes(&network)[0].preamble.nonce[0];
    let known = Member::start_handshake(&mut network, route, usual_parameters()).unwrap().id.0;
    for guess in known - 100..known + 100 {
        let bytes = Reset::new(guess.into()).as_bytes().to_vec();
        let (from, to) = (address(MEMBER), address(1));
        network.inject(Packet::new(from, to, bytes), network.now);
    }
    network.run(MS);
    assert_eq!(network.hosts[1].express.counters().dropped_stray, 200);
}

/// Rules S1, S2 and W8.
#[test]
fn every_bit_of_nonces_and_names_varies_but_for_the_route() {
    let mut network = Network::new(2);
    for _ in 0..40 {
        network.echo(0, 1, 10);
        network.run(31_000 * MS);
    }
    let varying = |values: Vec<u128>| {
        assert_eq!(BTreeSet::from_iter(&values).len(), 40);
        values.iter().fold(0, |bits, value| bits | value ^ values[0])
    };
    let all = welcomes(&network);
    assert_eq!(
        varying(all.iter().map(|it| u128::from_be_bytes(it.preamble.nonce)).collect()),
        u128::MAX >> 8
    );
    let names = all.iter().map(|it| SessionId(it.session.get()).without_route().0.into());
    assert_eq!(varying(names.collect()), 0x7f00_ffff_ffff_ffff);
}

/// Host 0 has a session with the member under `name`, and goes on calling it in vain. Then it calls host 1.
fn call_another_beside(name: SessionId) -> Network {
    let mut network = Network::new(2);
    network.call(0, MEMBER, ECHO, payload(10));
    Member::welcome(&mut network, name, usual_parameters()).unwrap();
    for _ in 0..32 {
        network.run(1_000 * MS);
        network.call(0, MEMBER, ECHO, payload(10));
    }
    network.echo(0, 1, 10);
    network
}

/// Rule S2. A rehearsal tells the member which name host 1 will give.
#[test]
fn a_server_that_had_the_name_of_anothers_session_does_not_get_its_calls() {
    let name = SessionId(welcomes(&call_another_beside(SessionId(1)))[0].session.get());
    let mut network = call_another_beside(name);
    assert_eq!(welcomes(&network)[0].session.get(), name.0);
    // Host 0 has refused that name, and has asked for another.
    let name = SessionId(welcomes(&network).last().unwrap().session.get());
    Member::welcome(&mut network, SessionId(1), usual_parameters()).unwrap();
    network.run(US);
    send(&mut network, Reset::new(1.into()).as_bytes().to_vec());
    let mut member = Member::welcome(&mut network, name, usual_parameters()).unwrap();
    network.run(US);

    let call = network.call(0, 1, ECHO, payload(10));
    respond(&mut member, &mut network);
    assert_eq!(network.finish(call), Ok(payload(10)));
    network.assert_nothing_is_left();
}

/// Rule S2. The member's session may be in another partition, where nothing keeps it from having that name.
#[test]
fn a_long_response_from_a_server_with_the_name_of_anothers_session_ends_none_of_its_calls() {
    let mut network = Network::new(2);
    let call = network.call(0, 1, HOLD, payload(10));
    network.run(MS);
    let session = SessionId(welcomes(&network)[0].session.get());
    let (id, report) =
        (MessageId { session, seq: Seq(0), leg: Leg::Response }, Report::Received("forged".into()));
    network.hosts[0].express.handle_handoff(network.now, ToExpress { peer: address(MEMBER), id, report });
    assert_eq!(network.finish(call), Err(Failure::Unknown(Doubt::TimedOut)));
}
