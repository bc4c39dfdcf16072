//! A hop that begins to drop large or marked packets, on a path with jitter (rule T3).

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use lanebreak_test_support::expect_excess;

use super::network::*;

const LARGE: fn(&Packet) -> bool = |packet| packet.bytes.len() > 1_400;
const MARKED: fn(&Packet) -> bool = |packet| packet.dscp != 0;

/// How long the slowest of 2,000 calls a second takes, if the hop begins to drop after half a second. None may fail.
fn longest_call(is_dropped: fn(&Packet) -> bool, jitter_us: u32, seed: u64) -> Duration {
    let mut network = Network::new(2);
    network.echo(0, 1, 5_000);
    let (has_begun, mut chance) = (Rc::new(Cell::new(false)), fastrand::Rng::with_seed(seed));
    let drops = has_begun.clone();
    network.script = Box::new(move |packet| {
        if drops.get() && is_dropped(packet) { vec![] } else { vec![chance.u32(0..=jitter_us) * US] }
    });
    let mut calls = Vec::new();
    for nth in 0..3_000 {
        has_begun.set(nth >= 1_000);
        calls.push((network.now, network.call(0, 1, ECHO, payload([100, 2_000][nth % 2]))));
        network.run(500 * US);
    }
    let took = calls.into_iter().map(|(began, call)| {
        network.finish(call).unwrap();
        network.ended_at(call) - began
    });
    took.max().unwrap()
}

#[test]
fn jitter_does_not_hide_that_a_hop_drops_large_or_marked_packets() {
    for (is_dropped, jitter_us) in [(LARGE, 3_000), (MARKED, 10_000)] {
        assert!(longest_call(is_dropped, 0, 0) < 500 * MS, "with no jitter");
        let longest = (0..3).map(|seed| longest_call(is_dropped, jitter_us, seed)).max().unwrap();
        assert!(longest < 500 * MS, "{longest:?}");
    }
}

#[test]
fn thirty_milliseconds_of_jitter_do_not_hide_it_either() {
    let longest = (0..4).map(|seed| longest_call(LARGE, 30_000, seed)).max().unwrap();
    expect_excess("bug-jitter-puts-off-the-test-of-a-path", "for a call", longest, 500 * MS..=1_200 * MS);
}
