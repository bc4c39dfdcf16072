//! Loss that only looks like a narrow path, or like one that drops marks, costs a session nothing for long (rules T3 and T4).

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
    network.run(30 * MS);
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

/// Starts a call to host 1 every so often, for so long.
fn load(network: &mut Network, length: usize, every: Duration, span: Duration) -> Vec<usize> {
    let start = |_| {
        network.run(every);
        network.call(0, 1, ECHO, payload(length))
    };
    (0..span.div_duration_f64(every) as usize).map(start).collect()
}

/// A route that moves into a tunnel gets both longer and narrower, so its losses come with what looks like a queue.
#[test]
fn a_path_that_narrows_is_not_taken_for_congestion_if_it_also_gets_longer() {
    for (delay, every) in [5, 10, 20, 40].into_iter().flat_map(|ms| [(ms * MS, MS / 5), (ms * MS, 2 * MS)]) {
        let mut network = Network::new(2);
        load(&mut network, SHORT, every, 500 * MS);
        network.script = Box::new(move |packet| if packet.bytes.len() > 1_372 { vec![] } else { vec![delay] });
        let calls = load(&mut network, SHORT, every, 5_000 * MS);
        let failed = calls.iter().filter(|&&call| network.finish(call).is_err()).count();
        let lowered = network.hosts[0].express.counters().mtu_lowered;
        eprintln!("{failed} of {} failed, {delay:?} {every:?} {lowered}", calls.len());
        assert!(lowered > 0);
    }
}

#[test]
fn congestion_at_one_peer_does_not_keep_a_narrow_path_to_another_from_being_found() {
  for (delay, one_in) in [(5,2),(20,3),(70,100),(70,5),(120,100)] {
    let (mut network, mut random) = (Network::new(3), fastrand::Rng::with_seed(1));
    (0..400).for_each(|nth| network.echo(0, 1 + nth % 2, 10));
    network.script = Box::new(move |packet| match host_at(packet.to) {
        1 if random.u8(..one_in) == 0 => vec![],
        1 => vec![delay * MS + random.u32(..2_000) * US],
        2 if packet.bytes.len() > 1_372 => vec![],
        _ => on_time(),
    });
    let mut calls = vec![];
    for _ in 0..10 {
        load(&mut network, 10, MS, 500 * MS);
        calls.push(network.call(0, 2, ECHO, payload(SHORT)));
    }
    load(&mut network, 10, MS, 2_000 * MS);
    eprintln!("other {delay} {one_in} {:?}", Vec::from_iter(calls.iter().map(|&c| network.finish(c).is_ok() as u8)));
  }
}
