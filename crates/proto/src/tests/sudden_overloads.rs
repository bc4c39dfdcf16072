//! Overloads of short calls that their callers should shed, and that leave thousands unknown instead (rules R6 and R7).

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use lanebreak_test_support::expect_excess;

use super::network::*;
use crate::*;

/// Every `tick` for 9 s, host 0 makes the calls that `start` returns. From `narrow_after` on, its requests pass a link
/// that carries 2,000 a second, with this `buffer`. Returns the outcomes of each tick's calls, with `None` for a success.
fn overload(
    tick: Duration,
    narrow_after: Duration,
    buffer: Duration,
    mut start: impl FnMut(&mut Network) -> Vec<usize>,
) -> Vec<Vec<Option<Outcome>>> {
    let (mut network, mut calls) = (Network::new(13), Vec::new());
    let (began, free_at) = (network.now, Rc::new(Cell::new(network.now)));
    while network.now < began + 11_000 * MS {
        let (now, free_at) = (network.now, free_at.clone());
        network.script = Box::new(move |packet| match free_at.get() - now {
            _ if host_at(packet.to) == 0 || now < began + narrow_after => on_time(),
            queue if queue > buffer => vec![],
            queue => {
                free_at.set(now + queue + MS / 2);
                vec![queue + MS / 2]
            }
        });
        calls.extend((now < began + 9_000 * MS).then(|| start(&mut network)));
        network.run(tick);
        network.sent.clear();
    }
    let mut outcome = |call| network.finish(call).err().map(|failure| failure.outcome());
    calls.into_iter().map(|step| step.into_iter().map(&mut outcome).collect()).collect()
}

fn unknown(outcomes: &[Vec<Option<Outcome>>]) -> usize {
    outcomes.iter().flatten().filter(|&&outcome| outcome == Some(Outcome::Unknown)).count()
}

fn expect_many_unknown(outcomes: &[Vec<Option<Outcome>>], ceiling: usize) {
    expect_excess(
        "bug-sudden-overloads-leave-thousands-unknown",
        "calls ended unknown",
        unknown(outcomes),
        999..=ceiling,
    );
}

fn narrow_to_a_third(buffer: Duration) -> Vec<Vec<Option<Outcome>>> {
    let mut chance = fastrand::Rng::with_seed(77);
    overload(100 * US, 3_000 * MS, buffer, |network| {
        Vec::from_iter((chance.u8(..10) < 6).then(|| network.call(0, 1, ECHO, payload(1_000))))
    })
}

#[test]
fn a_port_of_100_ms_that_narrows_leaves_few_calls_unknown() {
    let unknown = unknown(&narrow_to_a_third(100 * MS));
    assert!(unknown <= 999, "{unknown} calls ended unknown");
}

#[test]
fn a_port_of_3_s_that_narrows_leaves_few_calls_unknown() {
    let unknown = unknown(&narrow_to_a_third(3_000 * MS));
    assert!(unknown <= 999, "{unknown} calls ended unknown");
}

#[test]
fn a_deep_buffer_that_fills_for_a_moment_costs_no_call_with_a_short_timeout() {
    let (mut network, mut calls) = (Network::new(2), Vec::new());
    let (began, free_at) = (network.now, Rc::new(Cell::new(network.now)));
    while network.now < began + 6_000 * MS {
        let (now, free_at) = (network.now, free_at.clone());
        network.script = Box::new(move |packet| {
            let starts_at = free_at.get().max(now);
            let is_narrow = (began + 2_000 * MS..began + 3_200 * MS).contains(&starts_at);
            let leaves_at = starts_at + packet.bytes.len() as u32 * 8 * US / if is_narrow { 12 } else { 200 };
            if packet.is_callers { vec![(free_at.set(leaves_at), leaves_at - now).1] } else { on_time() }
        });
        if now < began + 5_000 * MS && (now - began).as_millis().is_multiple_of(10) {
            let call = |_| NewCall { timeout: 1_000 * MS, ..network.new_call(1, ECHO, payload(1_000)) };
            calls.extend(network.start_step(0, (0..40).map(call).collect()));
        }
        network.run(MS);
        network.sent.clear();
    }
    assert_eq!(calls.into_iter().filter(|&call| network.finish(call).is_err()).count(), 0);
}

/// Three peers have a window each, and twelve share one.
#[test]
fn a_port_of_1_s_that_narrows_leaves_few_calls_unknown_however_many_peers_lie_behind_it() {
    for peers in [1, 3, 12] {
        let mut chance = fastrand::Rng::with_seed(77);
        let unknown = unknown(&overload(100 * US, 3_000 * MS, 1_000 * MS, |network| {
            let peer = (chance.u8(..10) < 6).then(|| chance.usize(1..=peers));
            Vec::from_iter(peer.map(|peer| network.call(0, peer, ECHO, payload(1_000))))
        }));
        assert!(unknown <= 999, "{unknown} calls to {peers} peers ended unknown");
    }
}

#[test]
fn an_evenly_paced_overload_of_many_peers_leaves_few_calls_unknown() {
    let mut peers = (1..=12).cycle();
    let call = |network: &mut Network| vec![network.call(0, peers.next().unwrap(), ECHO, payload(1_000))];
    expect_many_unknown(&overload(250 * US, Duration::ZERO, 25 * MS, call), 4_500);
}

/// How many steps of this `width` have both a call that succeeds and one that is not executed, at a port that narrows to a third.
fn steps_shed_in_part(width: u32, peers: usize, buffer: Duration) -> usize {
    let steps = overload(width * MS / 6, 3_000 * MS, buffer, |network| {
        let peers = (1..=peers).cycle().take(width as usize);
        let calls = peers.map(|peer| network.new_call(peer, ECHO, payload(1_000))).collect();
        network.start_step(0, calls)
    });
    let shed = Vec::from_iter(steps.iter().filter(|step| step.contains(&Some(Outcome::NotExecuted))));
    assert!(shed.len() > 10, "CONTROL: only {} steps were shed", shed.len());
    shed.iter().filter(|step| step.contains(&None)).count()
}

#[test]
fn a_step_is_shed_whole_or_not_at_all() {
    assert_eq!(steps_shed_in_part(12, 12, 100 * MS), 0);
}

#[test]
fn a_step_to_one_peer_is_shed_whole_or_not_at_all() {
    assert_eq!(steps_shed_in_part(12, 1, 100 * MS), 0);
}

#[test]
fn a_narrow_step_to_one_peer_is_shed_whole_or_not_at_all() {
    assert_eq!(steps_shed_in_part(4, 1, 100 * MS), 0);
}

#[test]
fn evenly_paced_steps_to_three_peers_are_shed_whole_or_not_at_all() {
    assert_eq!(steps_shed_in_part(12, 3, 100 * MS), 0);
}

#[test]
fn evenly_paced_steps_to_any_few_peers_are_shed_whole_or_not_at_all() {
    assert_eq!([2, 4, 6].map(|peers| steps_shed_in_part(12, peers, 100 * MS)), [0; 3]);
}
