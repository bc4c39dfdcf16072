//! Congestion and a narrow path look alike. Neither is taken for the other for long (rules T3 and T4).

use std::time::Duration;

use super::network::*;
use crate::*;

const SHORT: usize = 8_000;

/// The largest IP packet of a short call, after so many seconds of them.
fn mtu_after(network: &mut Network, seconds: u32) -> usize {
    for _ in 0..10 * seconds {
        network.run(100 * MS);
        network.sent.clear();
        network.echo(0, 1, SHORT);
    }
    network.sent.iter().map(|packet| packet.bytes.len() + 28).max().unwrap()
}

/// A full port that counts bytes has room only for small packets.
#[test]
fn a_session_of_short_calls_grows_again_after_a_moment_of_congestion() {
    let mut network = Network::new(2);
    network.echo(0, 1, SHORT);
    network.script = Box::new(|packet| if packet.bytes.len() > 200 { vec![] } else { on_time() });
    let call = network.call(0, 1, ECHO, payload(SHORT));
    network.run(300 * MS);
    network.script = Box::new(|_| on_time());
    assert!(network.finish(call) == Ok(payload(SHORT)));
    assert_eq!(mtu_after(&mut network, 10), 1_500);
}

#[test]
fn a_session_is_as_before_soon_after_heavy_random_loss() {
    for (seed, length) in (0..40).flat_map(|seed| [(seed, SHORT), (seed, 200_000)]) {
        let (mut network, mut random) = (Network::new(2), fastrand::Rng::with_seed(seed));
        network.script = Box::new(move |_| if random.u8(..100) < 30 { vec![] } else { on_time() });
        let end = network.now + 3_000 * MS;
        while network.now < end {
            let call = network.call(0, 1, ECHO, payload(length));
            assert!(network.finish(call).ok().is_none_or(|response| response == payload(length)));
            network.run(20 * MS);
        }
        network.script = Box::new(|_| on_time());
        // A search ends within 12 bytes.
        assert!(mtu_after(&mut network, 10) >= 1_488, "seed {seed}, {length} bytes");
        assert!(network.sent.iter().all(|packet| packet.dscp != 0), "seed {seed}, {length} bytes");
    }
}

/// Rule T1. The longest heads in the smallest packets fill a send as far as anything can.
#[test]
fn the_longest_heads_fit_a_send_in_the_smallest_packets() {
    for first in (14_000..17_000).step_by(97) {
        let tuning = Tuning { short_bytes: 40_000, cutoffs: [u16::MAX; 3], ..Tuning::default() };
        let mut network = Network::with(2, Config { tuning, ..Network::new(0).config });
        network.script = Box::new(|packet| if packet.bytes.len() > 528 { vec![] } else { on_time() });
        network.echo(0, 1, SHORT);
        let calls = [first - 2_000, 40_000].map(|length| (length, network.call(0, 1, ECHO, payload(length))));
        assert!(calls.into_iter().all(|(length, call)| network.finish(call) == Ok(payload(length))));
    }
}

/// Starts 5,000 short calls a second, for so long.
fn load(network: &mut Network, span: Duration) -> Vec<usize> {
    let start = |_| {
        network.run(MS / 5);
        network.sent.clear();
        network.call(0, 1, ECHO, payload(SHORT))
    };
    (0..5 * span.as_millis()).map(start).collect()
}

/// How many of them fail once packets take `delay` each way, and those over `most_bytes` are lost.
fn failures_after_a_move((before, delay): (Duration, Duration), most_bytes: usize) -> usize {
    let mut network = Network::new(2);
    network.script = Box::new(move |_| vec![before]);
    load(&mut network, 1_000 * MS);
    network.script =
        Box::new(move |packet| if packet.bytes.len() > most_bytes { vec![] } else { vec![delay] });
    let calls = load(&mut network, 3_000 * MS);
    calls.into_iter().filter(|&call| network.finish(call).is_err()).count()
}

#[test]
fn a_busy_path_that_narrows_or_gets_longer_costs_no_call() {
    assert_eq!(failures_after_a_move((20 * MS, 20 * MS), 1_372), 0);
    assert_eq!(failures_after_a_move((Duration::ZERO, 20 * MS), 1_472), 0);
}

/// A route that moves into a tunnel does both, so its losses come with what looks like a queue.
#[test]
fn a_busy_path_that_narrows_and_gets_longer_at_once_costs_no_call() {
    assert_eq!([20, 40, 60].map(|ms| failures_after_a_move((Duration::ZERO, ms * MS), 1_372)), [0; 3]);
}

#[test]
fn a_busy_path_that_narrows_and_gets_very_long_at_once_costs_no_call() {
    assert_eq!([70, 80, 100].map(|ms| failures_after_a_move((Duration::ZERO, ms * MS), 1_372)), [0; 3]);
}

/// Host 0 calls host 2 five times a second, and the packets to it that `is_lost` picks never arrive. Host 1 gets many small calls.
/// Asserts that those to host 2 succeed from the second second on.
fn assert_the_fault_is_found(
    is_lost: fn(&Packet) -> bool,
    (length, timeout): (usize, Duration),
    is_congested: bool,
) {
    let (mut network, mut random) = (Network::new(3), fastrand::Rng::with_seed(1));
    (0..400).for_each(|nth| network.echo(0, 1 + nth % 2, 10));
    network.script = Box::new(move |packet| match host_at(packet.to) {
        1 if is_congested && random.u8(..3) == 0 => vec![],
        1 if is_congested => vec![20 * MS + random.u32(..2_000) * US],
        2 if is_lost(packet) => vec![],
        _ => on_time(),
    });
    let mut calls = Vec::new();
    for nth in 0..16_000 {
        network.call(0, 1, ECHO, payload(10));
        network.run(MS / 4);
        if nth >= 4_000 && nth % 800 == 0 {
            calls.push(network.start(0, NewCall { timeout, ..network.new_call(2, ECHO, payload(length)) }).0);
        }
    }
    let failures = calls[5..].iter().filter(|&&call| network.finish(call) != Ok(payload(length))).count();
    assert!(failures == 0, "{failures} calls failed, of {length} bytes and {timeout:?}");
}

fn is_too_large(packet: &Packet) -> bool {
    packet.bytes.len() > 1_372
}

#[test]
fn calls_with_short_timeouts_find_a_narrow_path() {
    for length in [SHORT, 200_000] {
        assert_the_fault_is_found(is_too_large, (length, 5 * MS), false);
        assert_the_fault_is_found(is_too_large, (length, 100 * MS), true);
    }
}

#[test]
fn calls_of_20_ms_find_a_narrow_path_while_another_peer_is_congested() {
    assert_the_fault_is_found(is_too_large, (SHORT, 20 * MS), true);
}

#[test]
fn calls_of_20_ms_find_a_path_that_drops_only_their_priority() {
    assert_the_fault_is_found(|packet| packet.dscp == 6, (SHORT, 20 * MS), false);
}
