//! What a member can make an endpoint queue, keep and do, while that cannot send or has not answered yet.

use std::ops::Range;
use std::time::{Duration, Instant};

use super::hostile::member::{MEMBER, Member, far_ahead, usual_parameters};
use super::network::*;
use crate::units::{Seq, SessionId};
use crate::wire::frame::{Echo, Frame, Gap, Piece, Says, Stamp};
use crate::*;

const HEAD_BYTES: usize = 8_000;

fn request(seq: u64, floor: u64, method: Method, length: usize) -> Frame {
    let piece = Piece { length, offset: 0, chunk_bytes: 1_436, again: false };
    let says = Says::Request {
        stamp: Stamp::default(),
        floor: Seq(floor),
        method,
        time_left: MAX_TIMEOUT,
        start_by: far_ahead(),
        one_way: false,
        invites: false,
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

fn cancels(numbers: Range<u64>) -> impl Iterator<Item = Frame> {
    numbers.map(|seq| Frame { seq: Seq(seq), says: Says::Cancel(Stamp::default()) })
}

/// The least real time that `work` takes in five tries, which leaves out whatever else the machine does.
fn least_time(mut work: impl FnMut(u64)) -> Duration {
    let timed = |nth| {
        let began = Instant::now();
        work(nth);
        began.elapsed()
    };
    (0..5).map(timed).min().unwrap()
}

/// The work for a packet, and for the sweep that it asks for, with a few calls in its session and with many on both sides.
#[test]
fn a_packet_costs_about_the_same_however_many_calls_lie_around_its_own() {
    let [few, many] = [10, 300_000].map(|others| {
        let mut network = Network::new(1);
        let mut member = Member::start_handshake(&mut network, 1, usual_parameters()).unwrap();
        member.say_all(&mut network, cancels(0..others).chain(cancels(1_000_000..1_000_000 + others)));
        network.run(MS);
        least_time(|nth| {
            let first = 500_000 + 200 * nth;
            let mut fleeting = request(first + 100, 0, HOLD, 1);
            if let Says::Request { time_left, .. } = &mut fleeting.says {
                *time_left = Duration::ZERO;
            }
            let ack = Frame { seq: Seq(first), says: Says::Ack { end: Seq(first + 10) } };
            member.say_all(&mut network, cancels(first..first + 20).chain([ack, fleeting]));
            network.run(25 * MS);
        })
    });
    assert!(many < 20 * few + MS / 2, "{many:?}, and {few:?} with few calls");
}

/// Rules O3 and O7.
#[test]
fn the_gaps_in_duplicate_tables_count_against_the_limit_and_close_when_their_calls_are_over() {
    let mut network = Network::with(2, Config { memory_bytes: 128 << 20, ..Config::default() });
    let mut member = Member::start_handshake(&mut network, 1, usual_parameters()).unwrap();
    let ack = |seq| Frame { seq: Seq(seq), says: Says::Ack { end: Seq(seq + 1) } };
    member.say_all(&mut network, (0..4_000).map(|nth| ack(2 * nth)));
    network.run(MS);
    assert!(network.hosts[0].express.held_bytes() >= 4_000 * size_of::<Range<u64>>());
    for _ in 0..6 {
        member.say(&mut network, ack(0), &[]);
        network.run(1_000 * MS);
    }
    assert_eq!(network.hosts[0].express.held_bytes(), 0);
    member.say(&mut network, request(4_001, 0, ECHO, 0), &[]);
    network.run(MS);
    assert!(network.executed.is_empty());
    network.assert_nothing_is_left();
}

/// Host 0 has ten calls open with the member, which says this of each, again and again. Returns how many bytes it gets back.
fn pester(remark: fn(Echo) -> Says, can_send: bool) -> usize {
    let mut network = Network::new(1);
    (0..10).for_each(|_| _ = network.call(0, MEMBER, ECHO, payload(HEAD_BYTES)));
    let mut member = Member::welcome(&mut network, SessionId(1), usual_parameters()).unwrap();
    network.run(50 * MS);
    network.sent.clear();
    network.hosts[0].cannot_send = !can_send;
    for _ in 0..300 {
        let says = remark(Echo { stamp: Stamp::of(network.now), ..Echo::default() });
        member.say_all(&mut network, (0..10).map(|seq| Frame { seq: Seq(seq), says }));
        // Long enough for a probe, or not.
        network.run(if can_send { 20 * US } else { 5 * MS });
    }
    let sent: usize = network.sent.iter().map(|packet| packet.bytes.len()).sum();
    sent + backlog(&mut network)
}

/// Rule R2.
#[test]
fn a_server_gets_one_copy_for_each_probe_however_often_it_says_that_something_is_lost() {
    assert_eq!(pester(|echo| Says::Missing(Gap::ALL, echo), true) / (10 * HEAD_BYTES), 1);
    assert!(pester(Says::Answered, true) < 1_000);
}

/// Rule W7.
#[test]
fn however_often_a_request_is_missed_one_copy_of_it_waits() {
    assert_eq!(pester(|echo| Says::Missing(Gap::ALL, echo), false) / (10 * HEAD_BYTES), 1);
}

/// Rule O7. This is what a host of five cores or more gives each partition.
#[test]
fn twenty_thousand_slow_calls_to_one_server_all_succeed() {
    let mut network = Network::with(2, Config { partitions: 8, ..Config::default() });
    let mut calls = Vec::new();
    for _ in 0..200 {
        calls.extend((0..100).map(|_| network.call(0, 1, HOLD, payload(100))));
        network.run(MS);
    }
    network.run(800 * MS);
    // More than the session's share, so each answer needs the room of earlier ones. Some are lost.
    let (mut packets, response) = (0_u32, payload(4_000));
    network.script = Box::new(move |_| {
        packets += 1;
        if packets.is_multiple_of(1_000) { vec![] } else { on_time() }
    });
    for requests in std::mem::take(&mut network.executed).chunks(100) {
        for (_, request) in requests {
            network.hosts[1].express.answer(
                network.now,
                request.id,
                Answer::Response(response.clone().into()),
            );
        }
        network.run(MS);
    }
    let errors = Vec::from_iter(calls.iter().filter_map(|&call| network.finish(call).err()));
    assert!(errors.is_empty(), "{} calls failed: {}", errors.len(), errors[0]);
    network.assert_nothing_is_left();
}

/// Rules O5 and O7.
#[test]
fn a_call_beyond_its_sessions_share_is_refused_as_overloaded() {
    let mut network = Network::with(2, Config { memory_bytes: 128 << 20, ..Config::default() });
    let mut calls = Vec::new();
    for _ in 0..400 {
        calls.extend((0..100).map(|_| network.call(0, 1, HOLD, payload(100))));
        network.run(MS);
    }
    network.run(500 * MS);
    let refused = &calls[network.executed.len()..];
    assert!(!refused.is_empty());
    for &call in refused {
        let result = network.finish(call);
        assert!(matches!(result, Err(Failure::NotExecuted(Refusal::Overloaded { .. }))), "{result:?}");
    }
    network.assert_nothing_is_left();
}

/// Rule D3. No floor or ack covers these calls, so their answers are kept until their deadlines.
#[test]
fn calls_that_have_been_answered_do_not_wake_their_server_one_by_one() {
    let mut network = Network::new(1);
    let mut member = Member::start_handshake(&mut network, 0, usual_parameters()).unwrap();
    for seq in 0..30 {
        member.say(&mut network, request(seq, 0, ECHO, 0), &[]);
        network.run(30 * MS);
    }
    let mut wakes = 0;
    while network.hosts[0].express.held_bytes() > 0 {
        let due = network.hosts[0].express.poll_timeout().unwrap();
        network.run_until(due, |_| false);
        wakes += 1;
    }
    assert!(network.executed.len() == 30 && wakes <= 5, "{wakes} timers fired");
}

/// The link needs 35 ms for these, which are more than their session's share.
#[test]
fn thousands_of_answers_that_are_ready_at_one_instant_all_arrive() {
    let mut network = Network::with(2, Config { partitions: 8, ..Config::default() });
    let mut calls = Vec::new();
    for _ in 0..100 {
        calls.extend((0..100).map(|_| network.call(0, 1, HOLD, payload(100))));
        network.run(MS);
    }
    network.run(100 * MS);
    let response = payload(4_000);
    for (_, request) in std::mem::take(&mut network.executed) {
        network.hosts[1].express.answer(network.now, request.id, Answer::Response(response.clone().into()));
    }
    let errors = Vec::from_iter(calls.iter().filter_map(|&call| network.finish(call).err()));
    assert!(errors.is_empty(), "{} calls failed: {}", errors.len(), errors[0]);
}

/// Rule O7. Alone, a session has 16 MiB of its partition, and would have 32 MiB of an endpoint that had no other.
#[cfg(any())] // PORT
#[test]
fn the_partitions_of_an_endpoint_share_one_reserve_for_answers_and_give_it_back() {
    let (reserve, response) = (Reserve::default(), payload(HEAD_BYTES));
    let fill = || {
        let config = Config { memory_bytes: 256 << 20, partitions: 8, ..Config::default() };
        let mut network = Network::with(1, config);
        network.hosts[0].express.share_reserve(&reserve);
        let mut member = Member::start_handshake(&mut network, 1, usual_parameters()).unwrap();
        (0..5_000).for_each(|seq| member.say(&mut network, request(seq, 0, HOLD, 0), &[]));
        network.run(MS);
        let server = &mut network.hosts[0].express;
        for (_, request) in &network.executed {
            server.answer(network.now, request.id, Answer::Response(response.clone().into()));
        }
        (server.held_bytes(), network)
    };
    let ((first, mut network), (second, _other)) = (fill(), fill());
    assert!((31 << 20..33 << 20).contains(&first) && second < 17 << 20, "{first} and {second}");
    network.run(2 * MAX_TIMEOUT);
    assert_eq!((network.hosts[0].express.held_bytes(), fill().0 >> 20), (0, first >> 20));
}

/// They have gathered while their peer was cut off, and the window does not hold them. To send them all would keep the lane from its timers for milliseconds.
#[test]
fn one_welcome_does_not_release_all_of_ten_thousand_calls_at_once() {
    let mut network = Network::new(2);
    let step = Vec::from_iter(
        (0..10_000).map(|_| NewCall { urgent: true, ..network.new_call(1, ECHO, payload(10)) }),
    );
    let calls = network.start_step(0, step);
    let (now, mut buffer) = (network.now, Box::new([0; MAX_BATCH_BYTES]));
    // The hello, the welcome, and the requests that it releases.
    for (from, to) in [(0, 1), (1, 0), (0, 1)] {
        while let Some(transmit) = network.hosts[from].express.poll_transmit(now, &mut buffer) {
            for packet in buffer[..transmit.bytes].chunks(transmit.segment_bytes) {
                network.hosts[to].express.handle_packet(now, address(from), address(to), packet);
            }
        }
    }
    let released = network.hosts[1].express.counters().requests_dispatched;
    assert!((1..2_000).contains(&released), "{released} calls were released");
    assert!(calls.into_iter().all(|call| network.finish(call).is_ok()));
    assert!(network.now < now + 50 * MS, "the rest waited for {:?}", network.now - now);
    network.assert_nothing_is_left();
}
