//! What a member can make a server queue and keep, while the server cannot send or has not answered yet.

use std::time::Duration;

use super::hostile::member::{MEMBER, Member, usual_parameters};
use super::network::*;
use crate::units::Seq;
use crate::wire::frame::{Frame, Gap, Piece, Says, Stamp};
use crate::*;

const HEAD_BYTES: usize = 8_000;

fn request(seq: u64, floor: u64, method: Method, length: usize) -> Frame {
    let piece = Piece { length, offset: 0, again: false };
    let says = Says::Request {
        stamp: Stamp::default(),
        floor: Seq(floor),
        method,
        time_left: MAX_TIMEOUT,
        one_way: false,
        piece,
    };
    Frame { seq: Seq(seq), says }
}

/// Lets host 0 send again. Returns how much it had queued for the member.
fn backlog(network: &mut Network) -> usize {
    network.sent.clear();
    network.hosts[0].cannot_send = false;
    network.run(Duration::ZERO);
    network.sent.iter().filter(|packet| packet.to == address(MEMBER)).map(|packet| packet.bytes.len()).sum()
}

/// Rule W7.
#[test]
fn however_often_a_response_is_asked_for_one_copy_of_it_waits() {
    let mut network = Network::new(1);
    let mut member = Member::start_handshake(&mut network, 1, usual_parameters()).unwrap();
    (0..10).for_each(|seq| member.say(&mut network, request(seq, 0, ECHO, HEAD_BYTES), &payload(HEAD_BYTES)));
    network.run(50 * MS);
    for _ in 0..2 {
        network.hosts[0].cannot_send = true;
        for seq in (0..10).cycle().take(2_000) {
            member.say(
                &mut network,
                Frame { seq: Seq(seq), says: Says::Fetch(Gap::ALL, Stamp::default()) },
                &[],
            );
            network.run(20 * US);
        }
        assert_eq!(backlog(&mut network) / (10 * HEAD_BYTES), 1);
    }
    network.assert_nothing_is_left();
}

/// Rule W7. The rising floor frees each call, so only the queue holds its response.
#[test]
fn a_session_that_asks_faster_than_it_can_be_answered_fills_only_its_own_share_of_the_queue() {
    let mut network = Network::new(2);
    network.echo(1, 0, 10);
    let mut member = Member::start_handshake(&mut network, 1, usual_parameters()).unwrap();
    network.hosts[0].cannot_send = true;
    for seq in 0..3_000 {
        member.say(&mut network, request(seq, seq, ECHO, HEAD_BYTES), &payload(HEAD_BYTES));
        network.run(US);
    }
    let honest = network.call(1, 0, ECHO, payload(HEAD_BYTES));
    network.run(50 * US);
    assert!(backlog(&mut network) < 5_000_000);
    assert!(network.finish(honest).is_ok() && network.hosts[0].express.counters().retransmits == 0);
    network.assert_nothing_is_left();
}

/// Rule O7.
#[test]
fn answers_that_come_long_after_their_requests_were_let_in_stay_within_the_limit() {
    let mut network = Network::with(1, Config { memory_bytes: 128 << 20, ..Config::default() });
    let mut member = Member::start_handshake(&mut network, 1, usual_parameters()).unwrap();
    (0..5_000).for_each(|seq| member.say(&mut network, request(seq, 0, HOLD, 0), &[]));
    network.run(MS);
    let (server, response) = (&mut network.hosts[0].express, payload(HEAD_BYTES));
    for (_, request) in &network.executed {
        server.answer(network.now, request.id, Answer::Response(response.clone().into()));
    }
    assert!((15 << 20..17 << 20).contains(&server.held_bytes()), "{}", server.held_bytes());
    network.assert_nothing_is_left();
}

/// Rule O7.
#[test]
fn a_member_with_many_sessions_leaves_room_for_another_caller() {
    let mut network = Network::with(2, Config { memory_bytes: 128 << 20, ..Config::default() });
    for nonce in 0..8 {
        let mut member = Member::start_handshake(&mut network, nonce, usual_parameters()).unwrap();
        (0..20_000).for_each(|seq| member.say(&mut network, request(seq, 0, ECHO, HEAD_BYTES), &[]));
        network.run(MS);
    }
    let began = network.now;
    network.echo(1, 0, HEAD_BYTES);
    assert!(network.now - began < MS && network.hosts[0].express.held_bytes() < 64 << 20);
    network.assert_nothing_is_left();
}

/// Rule K6.
#[test]
fn a_request_that_a_full_port_of_others_has_passed_is_not_taken_for_a_replay() {
    let mut network = Network::new(1);
    let mut member = Member::start_handshake(&mut network, 1, usual_parameters()).unwrap();
    for (seq, number) in [(1, 1_000), (0, 0)] {
        member.next_number = number;
        member.say(&mut network, request(seq, 0, ECHO, 0), &[]);
    }
    network.run(MS);
    assert_eq!(network.executed.len(), 2);
}
