//! Plays the loads named on standard input, and prints a line of figures for each.
#![allow(missing_docs, clippy::all, clippy::pedantic)]
use lanebreak_sim::scoreboard::{Card, Name};
use lanebreak_sim::{Hosts, Options, simulate};
use lanebreak_workload::*;
use rayon::prelude::*;

/// KIND/GBPS/FLAGS/VALUE/SEED
fn own(name: &str) -> Card {
    let p = Vec::from_iter(name.split('/'));
    let (kind, gbps, f, value, seed) =
        (p[0], p[1].parse::<f64>().unwrap(), p[2], p[3].parse::<f64>().unwrap(), p[4].parse().unwrap());
    let n = if kind == "@pull" { 8 } else { 1 };
    let mut w = Workload::new(Topology {
        endpoints_per_machine: vec![n, 1],
        private_memory: f.contains('a'),
        link_rate_known: f.contains('k'),
        kernel_ports: f.contains('v') || f.contains('h'),
        crowded_cores: f.contains('v'),
        ..Topology::new(1, n + 16, gbps, 1e3)
    });
    if f.contains('s') {
        w.topology.socket_buffer_bytes = 212_992;
    }
    let (mut ms, mut waves) = (380.0, 2);
    let lasting = |action, host, value| Fault { value, ..Fault::outage(0, action, host, 7_000 * MS) };
    match kind {
        "@tcp" => {
            w.faults.push(lasting(Action::Neighbour, 0, value));
            (ms, waves) = (640.0, 1);
        }
        "@busy" => {
            w.faults.push(Fault { target: Target::All, ..lasting(Action::Busy, 0, value) });
            (ms, waves) = (640.0, 1);
        }
        "@jit" => {
            w.topology.delay_ns = Some(50 * US);
            w.faults.extend((1..13).map(|h| lasting(Action::Jitter, h, value)));
            (ms, waves) = (200.0, 1);
        }
        "@one" => {
            if value > 0.0 {
                w.topology.delay_ns = Some((value * 250.0) as u64);
            }
            (ms, waves) = (f64::min(380.0, if f.contains('l') { 76800.0 } else { 6400.0 } / gbps), 1);
            if gbps > 50.0 {
                w.topology.host_cores = 16; w.topology.lane_threads = 8;
            }
        }
        "@vm" => {
            w.topology.delay_ns = Some(700 * US);
            w.faults.extend((1..13).map(|h| lasting(Action::Jitter, h, value)));
            if f.contains('b') { w.faults.push(Fault { target: Target::All, ..lasting(Action::Busy, 0, 100.0) }); }
            (ms, waves) = (400.0, 2);
        }
        "@deep" => {
            w.topology.delay_ns = Some(if f.contains('n') { 20 } else { 700 } * US);
            w.topology.port_buffer_bytes = if f.contains('m') { 1_000_000 } else { (gbps * 60e6) as u64 };
            if f.contains('j') { w.faults.extend((1..13).map(|h| lasting(Action::Jitter, h, value))); }
            if f.contains('r') { w.faults.push(lasting(Action::Jitter, 0, value)); }
            if f.contains('b') { w.faults.push(Fault { target: Target::All, ..lasting(Action::Busy, 0, 60.0) }); }
            (ms, waves) = (if f.contains('l') { 1000.0 } else { 600.0 }, 3);
        }
        "@sixty" => (ms, waves) = (1100.0, 1),
        "@all" => (ms, waves) = (600.0 / gbps, 1),
        _ => {}
    }
    let bytes = (gbps * 125e3 * ms / 48.0) as u32;
    let starts = Vec::from_iter((0..waves).map(|it| 100 * MS + it * SECOND * if kind == "@deep" { 2 } else { 1 }));
    for &at in &starts {
        w.trace.extend((0..48).map(|i| Row::new(at, Host(i % n), Host(n + i / 4), 100, bytes)));
        w.trace.extend(
            (0..500).map(|i| {
                Row::new(at + (ms * 2.0) as u64 * i * US, Host(0), Host(n + i as u32 % 12), 500, 1000)
            }),
        );
    }
    if kind == "@sixty" {
        w = Workload::new(Topology::new(4, 20, 10.0, 2.0));
        let mut chance = fastrand::Rng::with_seed(1);
        w.trace.extend((0..value as u32).map(|_| {
            Row::new(
                100 * MS,
                Host(0),
                Host(chance.u32(20..80)),
                if value > 500.0 { 230_000 } else { 1_080_000 },
                100,
            )
        }));
        w.trace.push(Row::new(0, Host(1), Host(2), 100, 100));
    }
    if kind == "@all" {
        w.trace.retain(|r| r.is_short());
        let mut chance = fastrand::Rng::with_seed(seed);
        for to in 0..13 {
            for i in 0..(48 * bytes / 1_000_000) as u64 {
                w.trace.push(Row::new(
                    100 * MS + i.saturating_sub(8) * (8e3 / gbps / value) as u64 * US,
                    Host(to),
                    Host((to + chance.u32(1..13)) % 13),
                    100,
                    1_000_000,
                ));
            }
        }
    }
    w.trace.sort_by_key(|r| r.start_ns);
    let o = Options {
        seed,
        hosts: if f.contains('t') { Hosts::Tuned } else { Hosts::Plain },
        warm: true,
        stand_ins: true,
        no_priorities: !f.contains('p'),
        no_ecn: !f.contains('e'),
        ..Options::default()
    };
    let h = simulate(&w, o, |_| ()).unwrap();
    let calls = || w.trace.iter().zip(&h.calls);
    let mut short =
        Vec::from_iter(calls().filter(|(r, _)| r.is_short()).map(|(r, c)| c.ended_ns.unwrap() - r.start_ns));
    short.sort();
    let took: u64 = starts
        .iter()
        .map(|&at| {
            calls()
                .filter(|(r, _)| !r.is_short() && r.start_ns == at)
                .map(|(_, c)| c.ended_ns.unwrap() - at)
                .max()
                .unwrap()
        })
        .sum();
    Card {
        name: name.into(),
        errors: h.calls.iter().filter(|c| c.outcome.is_error()).count() as u64,
        stall_ms: h.counters.longest_stall_ms.unwrap(),
        drops: ((h.counters.switch_drops + h.counters.kernel_drops) as f64 * 1e4
            / (waves as f64 * 48.0 * bytes as f64 / 1420.0)) as u64,
        goodput_gbps: 8.0 * 48.0 * waves as f64 * bytes as f64 / took as f64,
        step_p99_us: Some(short[short.len() * 98 / 100] as f64 / 1e3),
        long_mean_ms: Some(short[short.len() / 2] as f64 / 1e3),
        neighbour_gbps: h.counters.neighbour_gbps,
        ..Card::default()
    }
}

fn main() {
    let names = Vec::from_iter(std::io::stdin().lines().map(Result::unwrap));
    names.iter().par_bridge().for_each(|name| {
        if std::env::var("INFO").is_ok() && !name.starts_with('@') {
            let l = name.parse::<Name>().unwrap().load();
            let (t, o) = (&l.workload.topology, l.options);
            let long = Vec::from_iter(l.workload.trace.iter().filter(|r| !r.is_short()));
            eprint!("{name}: {}G hosts {} port {} ecn {} sock {} cores {} delay {:?} virt {} {:?} noprio {} noecn {} long {}x{} ", t.link_gbps, t.hosts(), t.port_buffer_bytes, t.ecn_threshold_bytes, t.socket_buffer_bytes, t.host_cores, t.delay_ns, t.crowded_cores, o.hosts, o.no_priorities, o.no_ecn, long.len(), long[0].size());
            let mut f = l.workload.faults.clone();
            f.sort_by_key(|f| f.action.name());
            for a in f.chunk_by(|a, b| a.action == b.action) { eprint!("[{}x {:?} {:?} {:.2} {}ms]", a.len(), a[0].action, a[0].target, a[0].value, a[0].duration_ns / MS); }
            eprintln!();
            return;
        }
        let began = std::time::Instant::now();
        let c = if name.starts_with('@') { own(name) } else { Card::play(&name.parse::<Name>().unwrap()) };
        println!(
            "{name} {} {} {} {} {} {} {} {} {} {:.2}",
            c.errors + c.bystanders + 1_000_000 * u64::from(c.is_broken),
            c.shed,
            c.unknown,
            c.stall_ms,
            c.drops,
            c.goodput_gbps,
            c.step_p99_us.unwrap_or(0.0),
            c.long_mean_ms.unwrap_or(0.0),
            c.neighbour_gbps.unwrap_or(0.0),
            began.elapsed().as_secs_f64()
        );
    });
}
