//! A busy caller's backlog, when its peers are cut off and when its own passes are rare.

use std::net::SocketAddr;

use lanebreak_test_support::expect_excess;

use super::fleet::{Fleet, HANG, US, at};
use super::world::{MS, SECOND};
use crate::{MAX_TIMEOUT, NewCall, Read, Sends};

const STEP_CALLS: usize = 12;

/// A caller that has a session with each of so many peers, and their addresses.
fn fleet_of(peers: u8) -> (Fleet, Vec<SocketAddr>) {
    let peers = Vec::from_iter((1..=peers).map(|host| at(host, 0)));
    let mut fleet = Fleet::new(1, peers.clone());
    peers.iter().for_each(|&peer| fleet.echo(0, peer));
    (fleet, peers)
}

/// Makes a step to the next of the `peers`, and returns the numbers of its calls.
fn step(fleet: &mut Fleet, peers: impl Iterator<Item = SocketAddr>) -> Vec<usize> {
    let calls = Vec::from_iter(peers.take(STEP_CALLS).map(|peer| (fleet.new_call(peer), fleet.token())));
    let (now, numbers) = (fleet.now, calls.iter().map(|(_, token)| token.call).collect());
    fleet.node(US).shards[0].step(now, calls, |_, _| ());
    numbers
}

/// P2. Ending a call takes a core's time, so calls end in time only if they end about as fast as they were made.
#[test]
fn the_backlog_for_a_dead_rack_ends_about_as_fast_as_it_was_made() {
    let (mut fleet, peers) = fleet_of(100);
    peers.iter().for_each(|&peer| fleet.kill(peer));
    let (mut in_turn, mut calls) = (peers.into_iter().cycle(), Vec::new());
    for made_at_ms in 0..3_000 {
        calls.extend(step(&mut fleet, &mut in_turn).into_iter().map(|call| (made_at_ms, call)));
        fleet.run(MS);
    }
    fleet.run(MAX_TIMEOUT);
    let mut ends_by_tenth_of_a_second = [0; 50];
    for (made_at_ms, call) in calls {
        ends_by_tenth_of_a_second[(made_at_ms + fleet.finish(call).1.as_millis() as usize) / 100] += 1;
    }
    let (most, made) = (ends_by_tenth_of_a_second.into_iter().max().unwrap(), 100 * STEP_CALLS);
    // New calls fail at once while the old ones still end, which alone doubles the rate.
    let bug = "bug-a-dead-racks-backlog-is-refused-all-at-once";
    expect_excess(bug, "calls ended in 100 ms", most, 4 * made..=20 * made);
}

/// P22. A host that only just keeps up can work off a backlog only if the backlog's calls are cheaper than the others.
#[test]
fn a_backlog_of_a_second_leaves_in_bundles_of_at_least_eight_calls() {
    let peer = at(1, 0);
    let mut fleet = Fleet::new(1, [peer]);
    fleet.node(peer).is_paused = true;
    // Each of 150 peers gets so many, of 19,000 calls a second.
    for _ in 0..125 {
        fleet.begin(0, NewCall { method: HANG, ..fleet.new_call(peer) });
        fleet.run(8 * MS);
    }
    fleet.node(peer).is_paused = false;
    fleet.run(SECOND / 2);
    assert_eq!(fleet.log.hanging.len(), 125);
    let bundles = fleet.log.hanging.iter().filter(|request| request.index() == 0).count();
    expect_excess("bug-a-backlog-makes-short-calls-no-cheaper", "bundles", bundles, 125 / 8..=70);
}

/// Gives the paused caller one pass, in which it reads the answers to its last. Its peers answer at once.
fn one_pass(fleet: &mut Fleet) {
    let (now, mut sends) = (fleet.now, Sends::default());
    let lane = &mut fleet.nodes.get_mut(&US).unwrap().shards[0];
    for answer in fleet.sent.drain(..).filter(|packet| packet.to == US) {
        lane.handle_packet(now, answer.from, US, &answer.bytes);
    }
    lane.finish_pass(now, Read::Filled(now), &mut fleet.log, &mut sends);
    for (transmit, bytes) in sends.drain() {
        for packet in bytes.chunks(transmit.segment_bytes) {
            fleet.node(transmit.to).shards[0].handle_packet(now, US, transmit.to, packet);
        }
    }
}

/// P2 and P23. The caller's cores are so full that it makes one pass a second. As in the library, a pass takes 1,024 steps, or as many
/// as the last pass had room for. No call may outlive two passes.
#[test]
fn a_caller_whose_passes_are_rare_takes_no_more_calls_than_it_ends() {
    const STEPS_PER_PASS: usize = 1_024;
    let (mut fleet, peers) = fleet_of(47);
    let (mut in_turn, mut room, mut most_open) = (peers.into_iter().cycle(), usize::MAX, 0);
    fleet.sent.clear();
    fleet.node(US).is_paused = true;
    for _ in 0..10 {
        (0..STEPS_PER_PASS.min(room.div_ceil(STEP_CALLS))).for_each(|_| _ = step(&mut fleet, &mut in_turn));
        one_pass(&mut fleet);
        let (now, lane) = (fleet.now, &fleet.node(US).shards[0]);
        room = lane.room_for_calls(now).map_or(usize::MAX, |(calls, _)| calls);
        most_open = most_open.max(lane.unfinished_calls());
        fleet.run(SECOND);
    }
    let of_a_pass = STEPS_PER_PASS * STEP_CALLS;
    let bug = "bug-an-overloaded-mesh-never-shuts-its-door";
    expect_excess(bug, "calls were open", most_open, 2 * of_a_pass..=10 * of_a_pass);
}
