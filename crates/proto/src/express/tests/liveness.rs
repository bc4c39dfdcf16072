//! Silent ports and hosts, and the calls that fail fast for them (rules F1 and F2).

use std::net::SocketAddr;
use std::time::Duration;

use super::fleet::{Fleet, HANG, US, at};
use super::world::{MS, SECOND};
use crate::{Failure, NewCall, Refusal};

const UNREACHABLE: Result<(), Failure> = Err(Failure::NotExecuted(Refusal::Unreachable));
const AT_ONCE: (Result<(), Failure>, Duration) = (UNREACHABLE, Duration::ZERO);

fn ports(hosts: std::ops::Range<u8>, each: u16) -> Vec<SocketAddr> {
    hosts.flat_map(|host| (0..each).map(move |port| at(host, port))).collect()
}

/// Our first shard has called each of `servers` a second ago.
fn acquainted(shards: usize, servers: &[SocketAddr]) -> Fleet {
    let mut fleet = Fleet::new(shards, servers.iter().copied());
    servers.iter().for_each(|&server| fleet.echo(0, server));
    fleet.run(SECOND);
    fleet
}

fn outcome(fleet: &mut Fleet, shard: usize, to: SocketAddr) -> (Result<(), Failure>, Duration) {
    let call = fleet.call(shard, to);
    fleet.finish(call)
}

/// Calls `servers` in turn, so many a second.
fn keep_calling(fleet: &mut Fleet, servers: &[SocketAddr], (rate, seconds): (u32, u32)) -> Vec<usize> {
    let mut random = fastrand::Rng::with_seed(fleet.now.0);
    let call = |_| {
        fleet.run(SECOND / rate);
        fleet.call(0, servers[random.usize(..servers.len())])
    };
    (0..rate * seconds).map(call).collect()
}

#[test]
fn a_peer_is_suspect_after_two_seconds_and_no_sooner_and_every_shard_knows() {
    let mut fleet = acquainted(4, &[at(1, 0)]);
    fleet.kill(at(1, 0));
    fleet.call(1, at(1, 0));
    fleet.run(1_990 * MS);
    assert_eq!(fleet.suspects(), []);
    let waiting = fleet.call(2, at(1, 0));
    let (result, took) = fleet.finish(waiting);
    assert!(result == UNREACHABLE && (10 * MS..60 * MS).contains(&took), "{result:?} after {took:?}");
    assert_eq!(fleet.suspects(), [at(1, 0)]);
    (0..4).for_each(|shard| assert_eq!(outcome(&mut fleet, shard, at(1, 0)), AT_ONCE));
    fleet.check();
}

#[test]
fn a_call_that_asks_to_wait_is_served_when_a_suspect_returns() {
    let mut fleet = Fleet::new(2, []);
    keep_calling(&mut fleet, &[at(1, 0)], (10, 3));
    let patient = fleet.begin(1, NewCall { fail_fast: false, ..fleet.new_call(at(1, 0)) });
    fleet.run(1_500 * MS);
    fleet.start(at(1, 0));
    let (result, took) = fleet.finish(patient);
    assert!(result.is_ok() && took < 1_550 * MS, "{result:?} after {took:?}");
    fleet.check();
}

#[test]
fn a_caller_that_starts_before_its_server_loses_no_call() {
    let mut fleet = Fleet::new(1, []);
    let call = fleet.call(0, at(1, 0));
    fleet.run(1_800 * MS);
    fleet.start(at(1, 0));
    assert_eq!(fleet.finish(call).0, Ok(()));
    fleet.check();
}

#[test]
fn one_call_to_a_dead_host_finds_out_about_all_of_its_known_ports() {
    let host = ports(1..2, 8);
    let mut fleet = acquainted(2, &host);
    host.iter().for_each(|&port| fleet.kill(port));
    fleet.call(0, host[3]);
    fleet.run(2_110 * MS);
    assert_eq!(fleet.suspects(), host);
    host.iter().for_each(|&port| assert_eq!(outcome(&mut fleet, 1, port), AT_ONCE));

    // A port that has not been tried gets its own two seconds.
    let call = fleet.call(1, at(1, 9));
    fleet.run(1_800 * MS);
    fleet.start(at(1, 9));
    assert_eq!(fleet.finish(call).0, Ok(()));
    fleet.check();
}

#[test]
fn a_dead_process_is_not_held_against_an_idle_neighbour_that_pauses() {
    let [dead, neighbour] = [at(1, 0), at(1, 1)];
    let mut fleet = acquainted(1, &[dead, neighbour]);
    fleet.kill(dead);
    keep_calling(&mut fleet, &[dead], (10, 5));
    fleet.node(neighbour).is_paused = true;
    let call = fleet.call(0, neighbour);
    fleet.run(SECOND);
    fleet.node(neighbour).is_paused = false;
    assert_eq!(fleet.finish(call).0, Ok(()));
    assert_eq!(outcome(&mut fleet, 0, dead), AT_ONCE);
    fleet.check();
}

#[test]
fn a_pause_of_a_second_fails_no_call() {
    let rack = ports(1..6, 8);
    for paused in [&rack[..], &[US]] {
        let mut fleet = acquainted(1, &rack);
        let mut calls = keep_calling(&mut fleet, &rack, (100, 1));
        for _ in 0..3 {
            paused.iter().for_each(|&it| fleet.node(it).is_paused = true);
            calls.extend(keep_calling(&mut fleet, &rack, (100, 1)));
            paused.iter().for_each(|&it| fleet.node(it).is_paused = false);
            fleet.run(MS);
        }
        calls.into_iter().for_each(|call| assert_eq!(fleet.finish(call).0, Ok(())));
        fleet.check();
    }
}

#[test]
fn our_own_pause_is_not_held_against_a_peer() {
    let mut fleet = Fleet::new(1, []);
    fleet.call(0, at(1, 0));
    fleet.run(300 * MS);
    fleet.node(US).is_paused = true;
    fleet.run(10 * SECOND);
    fleet.node(US).is_paused = false;
    fleet.run(1_500 * MS);
    assert_eq!(fleet.suspects(), []);
    fleet.run(400 * MS);
    assert_eq!(fleet.suspects(), [at(1, 0)]);
    fleet.check();
}

#[test]
fn a_suspect_that_has_returned_during_our_pause_is_served_as_we_wake() {
    let mut fleet = Fleet::new(1, []);
    keep_calling(&mut fleet, &[at(1, 0)], (10, 3));
    fleet.node(US).is_paused = true;
    fleet.run(MS);
    fleet.start(at(1, 0));
    fleet.run(SECOND);
    fleet.node(US).is_paused = false;
    fleet.echo(0, at(1, 0));
    fleet.check();
}

#[test]
fn a_handler_that_takes_its_time_makes_no_silence() {
    let mut fleet = acquainted(1, &[at(1, 0)]);
    for _ in 0..100 {
        fleet.begin(0, NewCall { method: HANG, ..fleet.new_call(at(1, 0)) });
        fleet.run(50 * MS);
        let movable = fleet.begin(0, NewCall { movable: true, ..fleet.new_call(at(1, 0)) });
        assert_eq!(fleet.finish(movable).0, Ok(()));
    }
}

#[test]
fn a_movable_call_ends_after_a_tenth_of_a_second_of_silence() {
    let mut fleet = acquainted(2, &[at(1, 0)]);
    fleet.kill(at(1, 0));
    for (shard, expected) in [(0, 100 * MS..150 * MS), (1, Duration::ZERO..MS)] {
        let call = fleet.begin(shard, NewCall { movable: true, ..fleet.new_call(at(1, 0)) });
        let (result, took) = fleet.finish(call);
        assert!(result == UNREACHABLE && expected.contains(&took), "{result:?} after {took:?}");
    }
    fleet.check();
}

#[test]
fn one_shard_probes_for_all() {
    let mut fleet = Fleet::new(8, []);
    for round in 0..130 {
        if round == 30 {
            fleet.sent.clear();
        }
        (0..8).for_each(|shard| _ = fleet.call(shard, at(1, 0)));
        fleet.run(100 * MS);
    }
    assert!((95..=101).contains(&fleet.sent.len()), "{} packets in 10 s", fleet.sent.len());
    fleet.check();
}

/// A caller in a fleet of 2,400 hosts makes 94 calls a second to a rack of 40.
#[test]
fn a_dead_rack_draws_few_hellos_and_holds_no_call() {
    let rack = ports(1..41, 8);
    let mut fleet = acquainted(1, &rack);
    rack.iter().for_each(|&port| fleet.kill(port));
    keep_calling(&mut fleet, &rack, (94, 6));
    fleet.sent.clear();
    let calls = keep_calling(&mut fleet, &rack, (94, 10));
    let hellos = fleet.hellos() / 10;
    assert!(calls.into_iter().all(|call| fleet.finish(call) == AT_ONCE));
    // Each of the 320 ports needs a try in every second, if calls are to end at once and yet find it when it returns.
    assert!(hellos < 450, "{hellos} hellos a second");
    fleet.check();
}

#[test]
fn any_one_port_of_a_dead_rack_is_served_a_second_after_its_return() {
    let rack = ports(1..41, 8);
    let mut fleet = acquainted(2, &rack);
    rack.iter().for_each(|&port| fleet.kill(port));
    keep_calling(&mut fleet, &rack, (94, 6));
    for (nth, &port) in rack.iter().step_by(17).enumerate() {
        fleet.start(port);
        let others = Vec::from_iter(rack.iter().copied().filter(|it| !fleet.nodes.contains_key(it)));
        keep_calling(&mut fleet, &others, (94, 1));
        fleet.echo(nth % 2, port);
    }
    fleet.check();
}

#[test]
fn a_call_from_a_host_clears_it_at_once() {
    let host = ports(1..2, 2);
    let mut fleet = acquainted(1, &host);
    host.iter().for_each(|&port| fleet.kill(port));
    keep_calling(&mut fleet, &host, (20, 3));
    fleet.run(10 * MS);
    assert_eq!(outcome(&mut fleet, 0, host[1]), AT_ONCE);
    host.iter().for_each(|&port| fleet.start(port));
    fleet.sent.clear();
    let token = fleet.token();
    fleet.submit((host[0], 0), fleet.new_call(US), token);
    fleet.run(MS);
    assert_eq!(fleet.hellos(), 0, "a probe may have found the host");
    assert!(!fleet.suspects().contains(&host[0]));
    host.iter().rev().for_each(|&port| fleet.echo(0, port));
    fleet.check();
}
