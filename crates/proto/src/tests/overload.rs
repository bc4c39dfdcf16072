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
const EARLY: Duration = Duration::from_millis(250);

/// Endpoints that are told that their links have this rate, or are told nothing.
fn network(stated_gbps: Option<f64>) -> Network {
    Network::with(1 + SENDERS, Config { link: stated_gbps.map(Rate::from_gbps), ..Config::default() })
}

/// Sends shards to one host at once, through a link that gives `part(ms)` of its rate.
/// Returns how many finished, and when each of the others ended "not executed".
fn send(network: &mut Network, shards: usize, mut part: impl FnMut(u32) -> f64) -> (usize, Vec<Duration>) {
    let (began, shard) = (network.now, payload(SHARD_BYTES));
    let calls = Vec::from_iter((0..shards).map(|n| network.call(1 + n % SENDERS, 0, SINK, shard.clone())));
    for ms in (0..2_000).step_by(10) {
        network.port_rate = Rate::from_gbps(GBPS * part(ms));
        network.run(10 * MS);
        network.sent.clear();
    }
    let (mut finished, mut refusals) = (0, Vec::new());
    for call in calls {
        match network.finish(call) {
            Ok(_) => finished += 1,
            Err(Failure::NotExecuted(_)) => refusals.push(network.ended_at(call) - began),
            Err(failure) => panic!("{failure}"),
        }
    }
    println!("{finished} of {shards} finished, and the refusals took {refusals:?}");
    assert!(refusals.iter().all(|&took| took < MAX_TIMEOUT));
    (finished, refusals)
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
    let result = network.finish(hopeless);
    assert!(matches!(result, Err(Failure::NotExecuted(Refusal::Overloaded { .. }))), "{result:?}");
}

fn early(refusals: &[Duration]) -> usize {
    refusals.iter().filter(|&&took| took < EARLY).count()
}

#[test]
fn what_cannot_fit_at_the_stated_rate_is_refused_at_once_and_no_more() {
    let (finished, refusals) = send(&mut network(Some(GBPS)), FLOOD, |_| 1.0);
    assert!(finished >= 42 && (FLOOD - 44..=FLOOD - 43).contains(&early(&refusals)));
}

#[test]
fn a_link_that_falls_short_of_its_stated_rate_finishes_what_still_fits() {
    let hiccup = |ms| if (600..700).contains(&ms) { 0.1 } else { 1.0 };
    for (finished, refusals) in [
        send(&mut network(Some(GBPS)), FLOOD, falling(920, 5.0 / 6.0)),
        send(&mut network(Some(GBPS)), FLOOD, hiccup),
    ] {
        assert!(finished >= 38 && early(&refusals) >= FLOOD - 44);
    }
}

#[test]
fn a_link_that_loses_half_of_its_rate_finishes_what_still_fits_and_refuses_nothing_early() {
    for (stated_gbps, at_ms) in [(None, 830), (None, 1_200), (Some(10.0 * GBPS), 830)] {
        let (finished, refusals) = send(&mut network(stated_gbps), FLOOD, falling(at_ms, 0.5));
        assert!(finished >= 28 && early(&refusals) == 0);
    }
}

#[test]
fn a_rate_that_the_link_gave_before_is_not_believed_for_too_long() {
    let mut network = network(None);
    assert_eq!(send(&mut network, 100, |_| 4.0).0, 100);
    assert!(send(&mut network, FLOOD, |_| 1.0).0 >= 40);
}

/// As a relay does, when its core is shared now and then. On so slow a link, keeping the messages that wait moving takes
/// up to a tenth of it.
#[test]
fn a_link_that_keeps_changing_its_rate_finishes_nearly_all_that_fits() {
    for seed in 0..12 {
        let (mut chance, mut part, mut fitting) = (fastrand::Rng::with_seed(seed), 1.0, 0.0);
        let wandering = |ms| {
            if chance.u32(..30) == 0 {
                part = 0.5 + chance.f64() / 2.0;
            }
            fitting += if ms < 1_900 { 44.0 / 190.0 * part } else { 0.0 };
            part
        };
        let (finished, _) = send(&mut network(None), FLOOD, wandering);
        assert!(finished as f64 >= 0.85 * fitting, "seed {seed}");
    }
}

#[test]
fn a_lone_message_outlasts_a_slow_start_and_is_not_executed_if_that_lasts() {
    for (slow_for_ms, finishes) in [(300, true), (1_500, true), (2_000, false)] {
        let mut network = network(None);
        let call = network.call(1, 0, SINK, payload(30 * SHARD_BYTES));
        for ms in (0..1_900).step_by(10) {
            network.port_rate = Rate::from_gbps(if ms < slow_for_ms { 0.1 } else { 1.0 });
            network.run(10 * MS);
            network.sent.clear();
        }
        let result = network.finish(call);
        assert!(if finishes { result.is_ok() } else { matches!(result, Err(Failure::NotExecuted(_))) });
    }
}

#[test]
fn messages_on_a_link_of_two_megabits_end_not_executed() {
    for shards in [1, 5] {
        assert_eq!(send(&mut network(None), shards, |_| 0.01).0, 0);
    }
}

#[test]
fn a_message_that_is_well_under_way_is_not_refused_for_a_later_flood() {
    let mut network = network(Some(GBPS));
    network.port_rate = Rate::from_gbps(GBPS);
    let call = network.call(1, 0, SINK, payload(12 * SHARD_BYTES));
    network.run(200 * MS);
    (1..=SENDERS).for_each(|host| _ = network.call(host, 0, SINK, payload(20 * SHARD_BYTES)));
    assert_eq!(network.finish(call).map(drop), Ok(()));
}

/// Rule G3. Only one of these fits, and on so long a path each could hold much of the credit.
#[test]
fn the_link_is_not_shared_among_messages_that_cannot_all_finish() {
    let (mut network, shard) = (network(None), payload(30 * SHARD_BYTES));
    network.port_rate = Rate::from_gbps(GBPS);
    network.script = Box::new(|_| vec![5 * MS]);
    let calls = Vec::from_iter((1..=SENDERS).map(|host| network.call(host, 0, SINK, shard.clone())));
    assert_eq!(calls.into_iter().filter(|&call| network.finish(call).is_ok()).count(), 1);
}
