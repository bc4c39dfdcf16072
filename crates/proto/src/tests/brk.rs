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

/// Host 1 runs for 10 ms in 100. Host 2 is healthy, behind 1% loss.
#[test]
fn brk_throttled_neighbour() {
    for (throttled, every) in [(false, 5), (true, 5), (true, 50)] {
        let mut network = Network::new(3);
        let socket = Rc::new(std::cell::RefCell::new(Vec::new()));
        let (caught, mut rng) = (socket.clone(), fastrand::Rng::with_seed(5));
        network.script = Box::new(move |packet| {
            if packet.to == address(1) { caught.borrow_mut().push(packet.clone()); return vec![] }
            if packet.to == address(2) && rng.f64() < 0.01 { vec![] } else { on_time() }
        });
        let (mut calls, mut unread) = (Vec::new(), Vec::new());
        for ms in 0..20_000 {
            if ms % every == 1 { network.call(0, 1, ECHO, payload(100)); }
            if ms % 4 == 0 { calls.push((network.now, network.call(0, 2, ECHO, payload(100)))); }
            network.run(MS);
            unread.extend(socket.take().into_iter().map(|it| (network.now, it)));
            if !throttled || ms % 100 < 10 {
                for (at, packet) in unread.drain(..) {
                    let now = network.now;
                    network.hosts[1].express.handle_stale_packet(now, now - at, packet.from, packet.to, &packet.bytes);
                }
            }
            network.sent.clear();
        }
        println!("BRK throttled {throttled} every {every}: {}", outcome(&mut network, &calls));
    }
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
            calls.push((network.now, network.call(0, 1 + nth % peers, ECHO, payload(1_000))));
            network.run(250 * US);
            clock.set(network.now);
            network.sent.clear();
        }
        let sent = network.hosts[0].express.counters().packets_sent;
        for _ in 0..8_000 { network.run(250 * US); clock.set(network.now); }
        println!("BRK peers {peers} held {held}: sent {sent} {}", outcome(&mut network, &calls));
    }
}

/// Peers are in turn sound, lossy, dead or reordering, under wide steps and cancellations.
#[test]
fn brk_random() {
    for seed in 0..40 {
        let (mut network, mut rng) = (Network::new(6), fastrand::Rng::with_seed(seed));
        let (mut calls, mut healthy) = (Vec::new(), Vec::new());
        for _ in 0..8 {
            let (modes, mut chance) = ([(); 6].map(|()| rng.u8(..5)), rng.fork());
            network.script = Box::new(move |packet| match (host_at(packet.to).max(host_at(packet.from)), chance.f64()) {
                (5, _) => on_time(),
                (host, draw) => match modes[host] {
                    0 => vec![],
                    1 if draw < 0.3 => vec![],
                    2 if draw < 0.5 => vec![chance.u32(..1_500) * MS],
                    _ => on_time(),
                },
            });
            for _ in 0..rng.u32(10..100) {
                let to = Vec::from_iter((0..rng.usize(1..30)).map(|_| rng.usize(1..6)));
                let step = to.iter().map(|&to| network.new_call(to, ECHO, payload(rng.usize(..2_000)))).collect();
                let now = network.now;
                for (call, to) in network.start_step(0, step).into_iter().zip(to) {
                    if to == 5 { &mut healthy } else { &mut calls }.push((now, call));
                }
                let (_, handle) = network.start(0, network.new_call(rng.usize(1..6), ECHO, payload(50)));
                network.run(rng.u32(..20) * MS);
                let now = network.now;
                network.hosts[0].express.cancel(now, handle);
                network.sent.clear();
            }
        }
        network.script = Box::new(|_| on_time());
        let line = outcome(&mut network, &healthy);
        assert!(calls.iter().all(|&(at, call)| network.ended_at(call) <= at + 2_000 * MS));
        if !line.contains("failed 0") { println!("BRK seed {seed} healthy: {line}"); }
        network.assert_nothing_is_left();
    }
}
