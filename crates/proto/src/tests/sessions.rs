//! Restarts, replays, keys and outsiders.

use std::time::Duration;

use super::network::*;
use crate::wire::handshake::HELLO_BYTES;
use crate::wire::kind;
use crate::*;

/// Rules S3, S6 and O1.
#[test]
fn a_call_cut_off_by_a_restart_ends_unknown_at_once_and_is_not_run_again() {
    let mut network = Network::new(2);
    let call = network.call(0, 1, HOLD, payload(10));
    network.run(MS);
    network.restart(1);
    let restarted = network.now;
    assert_eq!(network.finish(call), Err(Failure::Unknown(Doubt::SessionLost)));
    assert!(network.now - restarted < 100 * MS);
    network.echo(0, 1, 10);
    assert_eq!(network.executed.len(), 2);
    network.assert_nothing_is_left();
}

/// Rule S5.
#[test]
fn a_long_silent_session_is_checked_so_that_a_restart_costs_no_call() {
    let mut network = Network::new(2);
    network.echo(0, 1, 10);
    network.restart(1);
    network.run(1_000 * MS);
    network.echo(0, 1, 10);
    network.run(1_000 * MS);
    network.echo(0, 1, 10);
    let counters = network.hosts[0].express.counters();
    assert_eq!((counters.sessions_lost, counters.sessions_confirmed), (1, 1));
}

/// Rules S3 and S5.
#[test]
fn a_call_just_after_a_move_to_another_machine_is_lost_unless_the_server_closed_in_good_order() {
    for (closes, outcome) in [(false, Err(Failure::Unknown(Doubt::SessionLost))), (true, Ok(payload(10)))] {
        let mut network = Network::new(2);
        network.echo(0, 1, 10);
        if closes {
            network.hosts[1].express.close(network.now);
        }
        network.run(MS);
        network.replace(1);
        let call = network.call(0, 1, ECHO, payload(10));
        assert_eq!(network.finish(call), outcome);
        network.assert_nothing_is_left();
    }
}

/// Rules S3 and S6.
#[test]
fn a_server_that_closes_leaves_an_open_call_unknown_and_a_later_one_not_executed() {
    let mut network = Network::new(2);
    let open = network.call(0, 1, HOLD, payload(10));
    network.run(MS);
    network.hosts[1].express.close(network.now);
    network.run(Duration::ZERO);
    network.hosts[1].frozen = true;
    network.run(MS);
    let later = network.call(0, 1, ECHO, payload(10));
    assert_eq!(network.finish(open), Err(Failure::Unknown(Doubt::TimedOut)));
    assert_eq!(network.finish(later), Err(Failure::NotExecuted(Refusal::Unreachable)));
}

/// Rules K6, S2 and S4.
#[test]
fn a_whole_conversation_replayed_at_any_time_runs_nothing_and_harms_nothing() {
    for (wait, restart) in [(MS, false), (MS, true), (Duration::from_secs(300), false)] {
        let mut network = Network::new(2);
        network.echo(0, 1, 10);
        network.echo(0, 1, 50_000);
        network.run(wait);
        if restart {
            network.restart(1);
        }
        for packet in network.sent.clone() {
            network.inject(packet, network.now);
        }
        network.run(1_000 * MS);
        assert_eq!(network.executed.len(), 2);
        network.echo(0, 1, 10);
        network.assert_nothing_is_left();
    }
}

/// Rule S4.
#[test]
fn a_late_copy_of_a_hello_opens_no_second_session() {
    let mut network = Network::new(2);
    network.echo(0, 1, 10);
    network.inject(network.sent[0].clone(), network.now);
    network.run(MS);
    let server = &network.hosts[1].express;
    assert_eq!((server.sessions(), server.counters().dropped_replayed), (1, 1));
}

/// Rule S6.
#[test]
fn a_forged_reset_ends_no_call() {
    let mut network = Network::new(2);
    let call = network.call(0, 1, HOLD, payload(10));
    network.run(MS);
    let mut forged = network.sent.iter().find(|packet| packet.bytes[0] == kind::FROM_SERVER).unwrap().clone();
    forged.bytes[0] = kind::RESET;
    // Only one as long as the hello that it prompts is heeded (rule K7).
    for (length, hellos) in [(9, 0), (HELLO_BYTES - 1, 0), (HELLO_BYTES, 1)] {
        forged.bytes.resize(length, 0);
        network.inject(forged.clone(), network.now);
        network.run(MS);
        assert_eq!(network.hosts[0].express.counters().sessions_confirmed, hellos);
    }
    network.hosts[1].express.answer(
        network.now,
        network.executed[0].1.id,
        Answer::Response(payload(3).into()),
    );
    assert_eq!(network.finish(call), Ok(payload(3)));
}

/// Rule S4.
#[test]
fn an_outsider_that_outruns_a_hello_and_its_welcome_ends_no_call() {
    let mut network = Network::new(2);
    let held = network.call(0, 1, HOLD, payload(10));
    network.run(1_000 * MS);
    network.script =
        Box::new(|packet| vec![if packet.bytes[0] == kind::HELLO { 20 * MS } else { Duration::ZERO }]);
    let next = network.call(0, 1, ECHO, payload(10));
    network.run(US);
    let hello = network.sent.iter().rfind(|packet| packet.bytes[0] == kind::HELLO).unwrap().clone();
    network.inject(Packet { from: address(2), ..hello }, network.now);
    network.run(US);
    for answer in network.sent.clone().into_iter().filter(|packet| packet.to == address(2)) {
        network.inject(Packet { to: address(0), ..answer }, network.now);
    }
    assert_eq!(network.finish(next), Ok(payload(10)));
    network.hosts[1].express.answer(
        network.now,
        network.executed[0].1.id,
        Answer::Response(payload(3).into()),
    );
    assert_eq!(network.finish(held), Ok(payload(3)));
}

/// Rules K7 and S4. The outsider gives host 2's address, and passes on the welcome that goes there.
#[test]
fn an_outsider_that_outruns_a_first_hello_has_no_response_sent_to_the_address_that_it_forged() {
    let mut network = Network::new(2);
    network.script =
        Box::new(|packet| vec![if packet.bytes[0] == kind::HELLO { 20 * MS } else { Duration::ZERO }]);
    network.call(0, 1, ECHO, payload(8_000));
    network.run(US);
    network.inject(Packet { from: address(2), ..network.sent[0].clone() }, network.now);
    network.run(US);
    network.inject(Packet { to: address(0), ..network.sent[1].clone() }, network.now);
    network.run(500 * MS);
    let to_forged = network.sent.iter().filter(|packet| packet.to == address(2));
    assert!(to_forged.map(|packet| packet.bytes.len()).sum::<usize>() <= HELLO_BYTES);
    network.echo(0, 1, 10);
    network.assert_nothing_is_left();
}

/// Rule K7. The same outsider also outruns the first frame.
#[test]
fn an_outsider_that_outruns_the_first_frame_too_has_no_response_sent_to_the_address_that_it_forged() {
    let mut network = Network::new(2);
    network.script =
        Box::new(|packet| vec![if packet.from == address(0) { 20 * MS } else { Duration::ZERO }]);
    network.call(0, 1, ECHO, payload(8_000));
    network.run(US);
    network.inject(Packet { from: address(2), ..network.sent[0].clone() }, network.now);
    network.run(US);
    network.inject(Packet { to: address(0), ..network.sent[1].clone() }, network.now);
    let is_frame = |packet: &Packet| packet.bytes[0] == kind::FROM_CALLER;
    network.run_until(network.now + 500 * MS, |network| network.sent.iter().any(is_frame));
    let first_frame = network.sent.iter().find(|packet| is_frame(packet)).unwrap().clone();
    network.inject(Packet { from: address(2), ..first_frame.clone() }, network.now);
    network.run(500 * MS);
    let bytes_of = |packet: &Packet| packet.bytes.len();
    let bytes: usize = network.sent.iter().filter(|packet| packet.to == address(2)).map(bytes_of).sum();
    assert!(bytes <= HELLO_BYTES + bytes_of(&first_frame), "{bytes} bytes went to the forged address");
}

/// Rule V3. The outsider copies all that the caller sends, and passes on all that comes back.
#[test]
fn an_outsider_that_outruns_every_packet_has_only_welcomes_sent_to_the_address_that_it_forged() {
    outrun_every_packet(20 * MS);
}

/// Rule V3.
#[test]
fn an_outsider_that_is_far_ahead_of_every_packet_has_only_welcomes_sent_to_the_address_that_it_forged() {
    lanebreak_test_support::expect_failure(
        "bug-an-outsider-passes-for-a-router",
        "went to the forged address",
        || outrun_every_packet(400 * MS),
    );
}

fn outrun_every_packet(lead: Duration) {
    let (mut network, mut seen) = (Network::new(2), 0);
    network.script = Box::new(move |packet| vec![lead * u32::from(packet.from == address(0))]);
    let call = network.call(0, 1, ECHO, payload(8_000));
    while !network.has_ended(call) {
        network.run(10 * US);
        for packet in network.sent.split_off(seen) {
            match (packet.from == address(0), packet.to == address(2)) {
                (true, _) => network.inject(Packet { from: address(2), ..packet.clone() }, network.now),
                (_, true) => {
                    // It also offers the forged address as an extension.
                    let (signed, trailer) = packet.bytes.split_at(packet.bytes.len() - 16);
                    for bytes in
                        [packet.bytes.clone(), [signed, &units::mapped(address(2).ip()), trailer].concat()]
                    {
                        network.inject(Packet { to: address(0), bytes, ..packet.clone() }, network.now);
                    }
                }
                _ => {}
            }
            network.sent.push(packet);
        }
        seen = network.sent.len();
    }
    let mut to_forged = network.sent.iter().filter(|packet| packet.to == address(2));
    assert!(
        to_forged.all(|packet| packet.bytes.len() <= HELLO_BYTES),
        "a response went to the forged address"
    );
}

/// Host 0's packets seem to come from host 2.
fn behind_a_router() -> Network {
    let mut network = Network::new(3);
    network.script = Box::new(|packet| {
        match packet.to == address(2) {
            true => packet.to = address(0),
            false => packet.from = address(2),
        }
        on_time()
    });
    network
}

/// Rule V3.
#[test]
fn a_router_that_rewrites_a_callers_address_costs_no_call_with_a_short_timeout() {
    for timeout in [3, 5, 10, 20, 50, 100, 150, 250, 400, 1_900] {
        let mut network = behind_a_router();
        for session in ["first", "next"] {
            let call = NewCall { timeout: timeout * MS, ..network.new_call(1, ECHO, payload(10)) };
            let (call, _) = network.start(0, call);
            assert_eq!(network.finish(call), Ok(payload(10)), "{timeout} ms, in the {session} session");
            network.restart(1);
            network.run(1_000 * MS);
        }
    }
}

/// Rule V3. It is bound to a wildcard, and its kernel does not tell a packet's destination.
#[test]
fn a_caller_that_does_not_know_its_own_address_waits_for_one_retry_and_then_no_more() {
    let mut network = Network::new(3);
    network.hosts[0].knows_its_address = false;
    for (server, most) in [(1, 3 * MS), (2, MS)] {
        let began = network.now;
        network.echo(0, server, 10);
        assert!(network.now - began < most, "{:?}", network.now - began);
    }
}

/// Rule V3.
#[test]
fn a_caller_behind_a_router_that_rewrites_its_address_waits_only_for_a_new_session() {
    let mut network = behind_a_router();
    for most in [300 * MS, MS] {
        let began = network.now;
        network.echo(0, 1, 10);
        assert!(network.now - began < most, "{:?}", network.now - began);
        network.run(5_000 * MS);
    }
}

/// Rule S4.
#[test]
fn a_caller_whose_address_has_changed_gets_a_new_session() {
    let mut network = Network::new(3);
    network.echo(0, 1, 10);
    network.run(1_000 * MS);
    network.hosts.swap(0, 2);
    network.echo(2, 1, 10);
    network.assert_nothing_is_left();
}

/// Rule K7.
#[test]
fn an_outsider_runs_nothing_holds_nothing_and_gets_back_less_than_it_sent() {
    for outsiders_keys in [key(2).into(), Keys::none()] {
        let mut network = Network::new(2);
        network.hosts[0] = network.incarnate(outsiders_keys);
        let call = network.call(0, 1, ECHO, payload(10));
        assert_eq!(network.finish(call), Err(Failure::NotExecuted(Refusal::KeyMismatch)));
        assert!(network.executed.is_empty() && network.hosts[1].express.is_empty());
        let bytes_from = |host| -> usize {
            network
                .sent
                .iter()
                .filter(|packet| packet.from == address(host))
                .map(|packet| packet.bytes.len())
                .sum()
        };
        assert!(bytes_from(1) < bytes_from(0));
    }
}

/// Rule W2.
#[test]
fn a_peer_with_another_wire_version_is_named_as_such() {
    let mut network = Network::new(2);
    network.script = Box::new(|packet| {
        packet.bytes[1] += 1;
        on_time()
    });
    let call = network.call(0, 1, ECHO, payload(10));
    assert_eq!(
        network.finish(call),
        Err(Failure::NotExecuted(Refusal::VersionMismatch { theirs: VERSION + 1 }))
    );
}

/// Rule K4.
#[test]
fn payloads_cannot_be_read_on_the_wire() {
    let mut network = Network::new(2);
    let call = network.call(0, 1, ECHO, vec![b'x'; 50_000].into());
    assert!(network.finish(call).is_ok());
    assert!(!network.sent.iter().any(|packet| packet.bytes.windows(8).any(|bytes| bytes == b"xxxxxxxx")));
}

/// Rule K5.
#[test]
fn without_keys_a_checksum_catches_corruption_anywhere() {
    let mut network = Network::new(2);
    network.hosts = (0..2).map(|_| network.incarnate(Keys::none())).collect();
    let mut count = 0_usize;
    network.script = Box::new(move |packet| {
        count += 1;
        let at = count * 7 % packet.bytes.len();
        packet.bytes[at] ^= u8::from(count.is_multiple_of(5)) << (count % 8);
        on_time()
    });
    (0..200).for_each(|i| network.echo(0, 1, i * 150));
    assert!(network.hosts[1].bulk.counters().dropped_unauthentic > 0);
    assert!(network.hosts[1].express.counters().dropped_unauthentic > 0);
    network.assert_nothing_is_left();
}

/// Rule K8.
#[test]
fn keys_rotate_without_a_failed_call() {
    let mut network = Network::new(2);
    let stages = [Keys::from(key(1)).also(key(2)), Keys::from(key(2)).also(key(1)), Keys::from(key(2))];
    for (keys, host) in stages.iter().flat_map(|keys| [(keys, 0), (keys, 1)]) {
        let calls = [(0, 1), (1, 0)].map(|(from, to)| network.call(from, to, ECHO, payload(1_000_000)));
        network.run(300 * US);
        network.hosts[host].express.set_keys(keys.clone());
        network.echo(0, 1, 10);
        network.echo(1, 0, 10);
        assert!(calls.iter().all(|&call| network.finish(call).is_ok()));
    }
    network.assert_nothing_is_left();
}

/// Rule K8.
#[test]
fn a_long_request_that_is_arriving_when_its_key_is_removed_does_not_run() {
    let mut network = Network::new(2);
    let call = network.call(0, 1, ECHO, payload(5_000_000));
    network.run(MS);
    assert_eq!(network.hosts[1].express.unfinished_requests(), 1);
    network.hosts[1].express.set_keys(key(2).into());
    assert!(network.finish(call).is_err());
    assert!(network.executed.is_empty());
    network.assert_nothing_is_left();
}

/// Rule W8.
#[test]
fn partitions_that_no_route_can_name_are_not_valid() {
    let is_valid =
        |(partition, partitions)| Config { partition, partitions, ..Config::default() }.validate().is_ok();
    assert_eq!(
        [(0, 1), (15, 16), (0, 0), (16, 16), (0, 17)].map(is_valid),
        [true, true, false, false, false]
    );
}

/// Rule D1.
#[test]
fn a_call_whose_server_comes_in_its_last_moments_does_not_leave() {
    for (down_for, leaves) in [(1_800 * MS, true), (1_850 * MS, false)] {
        let mut network = Network::new(2);
        network.hosts[1].frozen = true;
        let call = network.call(0, 1, HOLD, payload(10));
        network.run(down_for);
        network.hosts[1].frozen = false;
        let outcome = network.finish(call).unwrap_err().outcome();
        assert_eq!(outcome, if leaves { Outcome::Unknown } else { Outcome::NotExecuted });
    }
}

/// Rule V3. A TCP connection would not outlive that either.
#[test]
fn a_session_works_again_soon_after_a_nat_has_appeared_on_its_path() {
    let mut network = Network::new(3);
    network.echo(0, 1, 10);
    let mut router = behind_a_router().script;
    network.script = Box::new(move |packet| if packet.to == address(0) { vec![] } else { router(packet) });
    let calls =
        Vec::from_iter((0..50).map(|_| (network.call(0, 1, ECHO, payload(10)), network.run(50 * MS)).0));
    let began = network.now;
    network.echo(0, 1, 10);
    assert!(network.now - began < 200 * MS);
    let failed = calls.into_iter().filter(|&call| network.finish(call).is_err()).count();
    lanebreak_test_support::expect_excess(
        "bug-a-nat-that-appears-fails-calls-for-two-seconds",
        "calls failed",
        failed,
        0..=15,
    );
}
