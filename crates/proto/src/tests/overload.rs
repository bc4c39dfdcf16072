//! Rule A3 over a whole two seconds, on links that are steady and on links that are not.

use std::time::Duration;

use super::network::*;
use crate::*;

const SINK: Method = Method(3);
const GBPS: f64 = 0.2;
/// A steady link carries 44 of these in the time of one call.
const SHARD_BYTES: usize = 1_000_000;
const SENDERS: usize = 5;
const FLOOD: usize = 70;
const EARLY: Duration = Duration::from_secs(1);

/// Endpoints that are told that their links have this rate, or are told nothing.
fn network(stated_gbps: Option<f64>) -> Network {
    Network::with(1 + SENDERS, Config { link: stated_gbps.map(Rate::from_gbps), ..Config::default() })
}

/// Sends shards to one host at once, through a link that gives `part(ms)` of its rate.
/// Returns how many finished, and when the last of the others was refused.
fn send(network: &mut Network, shards: usize, mut part: impl FnMut(u32) -> f64) -> (usize, Duration) {
    let (began, shard) = (network.now, payload(SHARD_BYTES));
    let calls = Vec::from_iter((0..shards).map(|n| network.call(1 + n % SENDERS, 0, SINK, shard.clone())));
    for ms in (0..2_000).step_by(10) {
        network.port_rate = Rate::from_gbps(GBPS * part(ms));
        network.run(10 * MS);
        network.sent.clear();
    }
    let (mut finished, mut last_refusal) = (0, Duration::ZERO);
    for call in calls {
        match network.finish(call) {
            Ok(_) => finished += 1,
            Err(Failure::NotExecuted(_)) => last_refusal = last_refusal.max(network.ended_at(call) - began),
            Err(failure) => panic!("{failure}"),
        }
    }
    println!("{finished} of {shards} finished, and the last refusal took {last_refusal:?}");
    (finished, last_refusal)
}

fn falling(at_ms: u32, to: f64) -> impl Fn(u32) -> f64 {
    move |ms| if ms < at_ms { 1.0 } else { to }
}

#[test]
fn a_steady_link_that_is_nearly_full_refuses_nothing() {
    for stated_gbps in [Some(GBPS), Some(10.0 * GBPS), None] {
        assert_eq!(send(&mut network(stated_gbps), 42, |_| 1.0).0, 42);
    }
}

#[test]
fn a_call_that_never_had_a_chance_costs_the_others_nothing() {
    let mut network = network(None);
    let hopeless = network.new_call(0, SINK, payload(20 * SHARD_BYTES));
    let (hopeless, _) = network.start(1, NewCall { timeout: 500 * MS, ..hopeless });
    assert_eq!(send(&mut network, 38, |_| 1.0).0, 38);
    assert!(matches!(network.finish(hopeless), Err(Failure::NotExecuted(Refusal::Overloaded { .. }))));
}

#[test]
fn a_link_at_its_stated_rate_refuses_once_and_may_then_lose_a_sixth() {
    let (finished, last_refusal) = send(&mut network(Some(GBPS)), FLOOD, falling(920, 5.0 / 6.0));
    assert!(finished >= 38 && last_refusal < 250 * MS);
}

#[test]
fn a_hiccup_that_the_slack_covers_brings_no_second_refusal() {
    let hiccup = |ms| if (600..700).contains(&ms) { 0.1 } else { 1.0 };
    let (finished, last_refusal) = send(&mut network(Some(GBPS)), FLOOD, hiccup);
    assert!(finished >= 38 && last_refusal < 250 * MS);
}

#[test]
fn any_other_link_may_lose_half_after_the_last_look() {
    for (stated_gbps, at_ms) in [(None, 830), (None, 1_200), (Some(10.0 * GBPS), 830)] {
        let (finished, last_refusal) = send(&mut network(stated_gbps), FLOOD, falling(at_ms, 0.5));
        assert!(finished >= 28 && last_refusal < EARLY);
    }
}

#[test]
fn a_rate_that_the_link_gave_before_is_not_believed_for_too_long() {
    let mut network = network(None);
    assert_eq!(send(&mut network, 100, |_| 4.0).0, 100);
    let (finished, last_refusal) = send(&mut network, FLOOD, |_| 1.0);
    assert!(finished >= 28 && last_refusal < EARLY);
}

#[test]
fn a_lane_leaves_slack_even_if_its_sibling_did_all_the_refusing() {
    let (mut sibling, mut network) = (network(None), network(None));
    send(&mut sibling, FLOOD, |_| 1.0);
    network.hosts[0].bulk.handle_siblings(sibling.hosts[0].bulk.load());
    let (finished, last_refusal) = send(&mut network, 40, falling(830, 0.5));
    assert!(finished >= 28 && last_refusal < EARLY);
}

/// As a relay does, when its core is shared now and then.
#[test]
fn refusals_come_early_on_a_link_that_keeps_changing_its_rate() {
    for seed in 0..12 {
        let (mut chance, mut part) = (fastrand::Rng::with_seed(seed), 1.0);
        let wandering = |_| {
            if chance.u32(..30) == 0 {
                part = 0.5 + chance.f64() / 2.0;
            }
            part
        };
        let (finished, last_refusal) = send(&mut network(None), FLOOD, wandering);
        assert!(finished >= 15 && last_refusal < EARLY, "seed {seed}");
    }
}

#[test]
fn a_lone_message_outlasts_a_slow_start_and_is_still_refused_early_if_that_lasts() {
    for (slow_for_ms, finishes) in [(300, true), (2_000, false)] {
        let mut network = network(None);
        let (began, call) = (network.now, network.call(1, 0, SINK, payload(30 * SHARD_BYTES)));
        for ms in (0..1_000).step_by(10) {
            network.port_rate = Rate::from_gbps(if ms < slow_for_ms { 0.1 } else { 1.0 });
            network.run(10 * MS);
            network.sent.clear();
        }
        assert_eq!(network.finish(call).is_ok(), finishes);
        assert!(network.ended_at(call) - began < EARLY);
    }
}

#[test]
fn a_lone_message_is_refused_early_on_a_link_of_two_megabits() {
    let (finished, last_refusal) = send(&mut network(None), 1, |_| 0.01);
    assert!(finished == 0 && last_refusal < EARLY);
}

#[test]
fn five_at_once_are_refused_early_too_although_each_waits_long_for_its_turn() {
    let (finished, last_refusal) = send(&mut network(None), 5, |_| 0.01);
    assert!(finished == 0 && last_refusal < EARLY);
}

/// By its own lane's share of the backlog it would not fit, though it lacks less than the sibling's do.
#[test]
fn a_message_that_is_well_under_way_is_not_refused_for_a_siblings_flood() {
    let (mut sibling, mut network) = (network(Some(GBPS)), network(Some(GBPS)));
    (sibling.port_rate, network.port_rate) = (Rate::from_gbps(GBPS), Rate::from_gbps(GBPS));
    (1..=SENDERS).for_each(|host| _ = sibling.call(host, 0, SINK, payload(20 * SHARD_BYTES)));
    sibling.run(5 * MS);

    let call = network.call(1, 0, SINK, payload(12 * SHARD_BYTES));
    network.run(200 * MS);
    network.hosts[0].bulk.handle_siblings(sibling.hosts[0].bulk.load());
    assert_eq!(network.finish(call).map(drop), Ok(()));
}
