//! What a member can make an endpoint queue, keep and do, while that cannot send or has not answered yet.

use std::ops::Range;
use std::time::{Duration, Instant};

use super::hostile::member::{MEMBER, Member, usual_parameters};
use super::network::*;
use super::script::{ONE, echo_at, start_of_block, whole_request};
use crate::units::{Seq, SessionId};
use crate::wire::bundle::{Frame, Says};
use crate::wire::fields::{Gap, Stamp};
use crate::*;

const HEAD_BYTES: usize = 8_000;

/// Lets host 0 send again. Returns how much it had queued for the member.
fn backlog(network: &mut Network) -> usize {
    network.sent.clear();
    network.hosts[0].cannot_send = false;
    network.run(Duration::ZERO);
    network.sent.iter().filter(|packet| packet.to == address(MEMBER)).map(|packet| packet.bytes.len()).sum()
}

/// Rule O7.
#[test]
fn a_member_with_many_sessions_leaves_room_for_another_caller() {
    let mut network = Network::with(2, Config { memory_bytes: 128 << 20, ..Config::default() });
    for nonce in 0..8 {
        let mut member = Member::start_handshake(&mut network, nonce, usual_parameters()).unwrap();
        (0..20_000)
            .for_each(|seq| member.say(&mut network, start_of_block(seq, HEAD_BYTES, MAX_TIMEOUT), &[0]));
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
        let (frame, block) = whole_request(seq);
        member.say(&mut network, frame, &block);
    }
    network.run(MS);
    assert_eq!(network.executed.len(), 2);
}

fn cancels(numbers: Range<u64>) -> impl Iterator<Item = Frame> {
    numbers.map(|seq| Frame { first: Seq(seq), mask: ONE, says: Says::Cancel(Stamp::default()) })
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
            let fleeting = start_of_block(first + 100, 2, US);
            let ack = Frame { first: Seq(first), mask: Mask::NONE, says: Says::Ack { end: Seq(first + 10) } };
            member.say_all(&mut network, cancels(first..first + 20).chain([ack]));
            member.say(&mut network, fleeting, &[0]);
            network.run(25 * MS);
        })
    });
    assert!(many < 20 * few + MS / 2, "{many:?}, and {few:?} with few calls");
}

/// Host 0 has ten calls open with the member, which says that it `lacks` this of each, and has `answered` it, again and again. Returns how many bytes it gets back, and
/// how many probes each call sends meanwhile.
fn pester((lacks, answered): (Gap, Mask), can_send: bool) -> (usize, usize) {
    let mut network = Network::new(1);
    (0..10).for_each(|_| _ = network.call(0, MEMBER, ECHO, payload(HEAD_BYTES)));
    let mut member = Member::welcome(&mut network, SessionId(1), usual_parameters()).unwrap();
    network.run(50 * MS);
    network.sent.clear();
    network.hosts[0].cannot_send = !can_send;
    let probes = |network: &Network| network.hosts[0].express.counters().probes_sent as usize;
    let before = probes(&network);
    for _ in 0..300 {
        let says = Says::Status { echo: echo_at(network.now), lacks, working: Mask::NONE, answered };
        member.say_all(&mut network, (0..10).map(|seq| Frame { first: Seq(seq), mask: ONE, says }));
        // Long enough for a probe, or not.
        network.run(if can_send { 20 * US } else { 5 * MS });
    }
    let sent: usize = network.sent.iter().map(|packet| packet.bytes.len()).sum();
    (sent + backlog(&mut network), (probes(&network) - before).div_ceil(10))
}

/// Rule R2.
#[test]
fn a_server_gets_one_copy_for_each_probe_however_often_it_says_that_something_is_lost() {
    let (bytes, probes) = pester((Gap::ALL, Mask::NONE), true);
    assert!(
        (1..=1 + probes).contains(&(bytes / (10 * HEAD_BYTES))) && probes <= 3,
        "{bytes} bytes for {probes} probes"
    );
    let (bytes, probes) = pester((Gap::NONE, ONE), true);
    assert!(bytes < 1_000 * (1 + probes) && probes <= 3, "{bytes} bytes for {probes} probes");
}

/// Rule W7.
#[test]
fn however_often_a_request_is_missed_one_copy_of_it_waits() {
    assert_eq!(pester((Gap::ALL, Mask::NONE), false).0 / (10 * HEAD_BYTES), 1);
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

/// They have gathered while their peer was cut off, and the window does not hold them. To send them all would keep the lane from its timers for milliseconds.
#[test]
fn one_welcome_does_not_release_all_of_ten_thousand_calls_at_once() {
    let mut network = Network::new(2);
    let step = Vec::from_iter(
        (0..10_000).map(|_| NewCall { urgent: true, ..network.new_call(1, ECHO, payload(10)) }),
    );
    let calls = network.start_step(0, step);
    let (now, mut buffer) = (network.now, Box::new([0; MAX_BATCH_BYTES]));
    // The hello and the welcome.
    for (from, to) in [(0, 1), (1, 0)] {
        while let Some(transmit) = network.hosts[from].express.poll_transmit(now, &mut buffer) {
            for packet in buffer[..transmit.bytes].chunks(transmit.segment_bytes) {
                network.hosts[to].express.handle_packet(now, address(from), address(to), packet);
            }
        }
    }
    // The first send of the next pass is lost.
    network.hosts[0].express.poll_transmit(now, &mut buffer).unwrap();
    let sealed = network.hosts[0].express.counters().packets_sent;
    assert!(sealed <= 64, "one pass sealed {sealed} packets");
    assert!(calls.into_iter().all(|call| network.finish(call).is_ok()));
    assert!(network.now < now + 50 * MS, "the rest waited for {:?}", network.now - now);
    network.assert_nothing_is_left();
}
