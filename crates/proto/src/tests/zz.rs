use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;
use super::network::*;
use crate::*;

fn outcome(network: &mut Network, calls: &[(Time, usize)]) -> String {
    network.run(2_500 * MS);
    let mut times = Vec::from_iter(calls.iter().map(|&(at, call)| (network.ended_at(call) - at).as_millis()));
    times.sort();
    let errors = Vec::from_iter(calls.iter().filter_map(|&(_, call)| network.finish(call).err()));
    let unknown = errors.iter().filter(|it| matches!(it, Failure::Unknown(_))).count();
    let n = times.len();
    format!("{n} calls, P50 {} P99.5 {} max {} ms, failed {} unknown {unknown}", times[n / 2], times[n * 995 / 1000], times[n - 1], errors.len())
}

/// An uplink of 2,000 packets a second and 50 of buffer is offered twice that. A share of packets is also held for 300 ms.
#[test]
fn brk_overload_with_held_packets() {
    for (peers, held) in [(1, 0.0), (1, 0.005), (1, 0.05), (12, 0.0), (12, 0.005), (12, 0.05)] {
        let mut network = Network::new(1 + peers);
        let clock = Rc::new(Cell::new(network.now));
        let (now, mut rng, mut free_at) = (clock.clone(), fastrand::Rng::with_seed(6), network.now);
        network.script = Box::new(move |packet| {
            if packet.to == address(0) || host_at(packet.to) == 0 { return on_time() }
            if free_at - now.get() > 25 * MS { return vec![] }
            free_at = free_at.max(now.get()) + 500 * US;
            vec![free_at - now.get() + if rng.f64() < held { 300 * MS } else { Duration::ZERO }]
        });
        let mut calls = Vec::new();
        for nth in 0..40_000 {
            calls.push((network.now, network.call(0, 1 + fastrand::Rng::with_seed(nth).usize(..peers), ECHO, payload(1_000))));
            network.run(250 * US);
            clock.set(network.now);
            network.sent.clear();
        }
        let sent = network.hosts[0].express.counters().packets_sent;
        for _ in 0..8_000 { network.run(250 * US); clock.set(network.now); }
        println!("BRK peers {peers} held {held}: sent {sent} {}", outcome(&mut network, &calls));
    }
}

