//! Scratch bench.
#![allow(clippy::all, clippy::pedantic, clippy::restriction, unused)]
use lanebreak_sim::scoreboard::*;
use lanebreak_sim::*;
use lanebreak_workload::*;
use rayon::prelude::*;

fn timeline(w: &Workload, h: &History) {
    println!("{:?}", w.topology);
    let mut seen = vec![];
    for f in &w.faults {
        if !seen.contains(&f.action) || f.action.is_outage() && w.topology.hosts() < 24 {
            seen.push(f.action);
            println!("{f:?}");
        }
    }
    let mid = &w.trace[w.trace.len() / 2];
    println!(
        "{} calls, width {}, {:?}",
        w.trace.len(),
        w.trace.iter().filter(|r| r.step == mid.step).count(),
        mid
    );
    let bin: u64 = std::env::var("K_T").unwrap().parse::<u64>().unwrap() * MS;
    for b in 0..(w.trace.last().unwrap().start_ns + SECOND) / bin {
        let c = Vec::from_iter(w.trace.iter().zip(&h.calls).filter(|(r, _)| r.start_ns / bin == b));
        let mut t = Vec::from_iter(
            c.iter()
                .filter(|x| x.1.outcome == Outcome::Ok)
                .map(|(r, c)| (c.ended_ns.unwrap() - r.start_ns) / US),
        );
        t.sort();
        let q = |p: usize| {
            t.get((t.len() * p / 100).min(t.len().saturating_sub(1))).map_or(0.0, |&x| x as f64 / 1e3)
        };
        let n = |o| c.iter().filter(|x| x.1.outcome == o).count();
        let done =
            h.calls.iter().filter(|c| c.outcome == Outcome::Ok && c.ended_ns.unwrap() / bin == b).count();
        if c.len() + done > 0 {
            println!(
                "{:5} made {:6} done {:6} ne {:5} unk {:5}  p10 {:7.1} p50 {:7.1} p90 {:7.1} max {:7.1}",
                b * bin / MS,
                c.len(),
                done,
                n(Outcome::NotExecuted),
                n(Outcome::Unknown),
                q(10),
                q(50),
                q(90),
                q(100)
            );
        }
    }
    let mut last = u64::MAX;
    for (&(b, n), &(c, v)) in lanebreak_proto::TALLY.lock().unwrap().iter() {
        if b != last { print!("\n{:5}", b * bin / MS); last = b; }
        if n.starts_with('=') { print!(" {}={:.1}", &n[1..], v / c) } else { print!(" {n} {v}") }
    }
    println!();
    println!("{:?}", Vec::from_iter(h.counters.details.iter().filter(|x| *x.1 > 0)));
}

fn play(text: &str) {
    let (w, h, c);
    if let Some(rest) = text.strip_prefix("s/") {
        let (n, seed) = rest.split_once(':').unwrap();
        let seed = seed.parse().unwrap();
        w = scenarios::find(n).unwrap().build(seed, lanebreak_proto::k!(SCALE, 5) as f64 / 100.0);
        h = simulate(&w, Options { seed, stand_ins: true, ..Options::default() }, |_| ()).unwrap();
        let mut steps = std::collections::BTreeMap::<_, u64>::new();
        for (i, (r, c)) in w.trace.iter().zip(&h.calls).enumerate().filter(|x| x.1.0.is_short()) {
            let e = steps.entry(r.step.ok_or(i)).or_default();
            *e = (*e).max(c.ended_ns.unwrap_or(r.start_ns) - r.start_ns);
        }
        let mut t = Vec::from_iter(steps.into_values());
        t.sort();
        c = Card {
            errors: h.calls.iter().filter(|c| c.outcome.is_error()).count() as u64,
            unknown: h.calls.iter().filter(|c| c.outcome == Outcome::Unknown).count() as u64,
            stall_ms: h.counters.longest_stall_ms.unwrap(),
            drops: h.counters.switch_drops,
            goodput_gbps: 1.0,
            step_p99_us: Some(t[t.len() * 99 / 100] as f64 / 1e3),
            ..Card::default()
        };
    } else if let Some(rest) = text.strip_prefix("w/") {
        let (n, seed) = rest.split_once(':').unwrap();
        let seed = seed.parse().unwrap();
        if n == "k" {
            let t = swarm::run(seed * 1000..seed * 1000 + 1000, || ());
            return println!("{seed}k {:?}", t.failures);
        }
        let t = match n.parse() { Ok(n) => swarm::try_again(n, seed), _ => swarm::try_seed(seed) };
        if std::env::var("K_T").is_ok() { println!("{}\n{:?}", t.history.setup.notes.join("\n"), t.breaches); }
        c = Card { errors: t.breaches.len() as u64, stall_ms: t.history.counters.longest_stall_ms.unwrap_or(0.0), ..Card::default() };
        (w, h) = (t.workload, t.history);
    } else {
        let name: Name = text.parse().unwrap();
        let load = name.load();
        h = load.play().unwrap();
        c = Card::new(&name, &load, &h);
        if std::env::var("K_T").is_ok() {
            let bad = Vec::from_iter(load.workload.trace.iter().zip(&h.calls).zip(&load.exposed).filter(|((_, c), e)| !**e && c.outcome.is_error()));
            for ((r, c), _) in bad.iter().step_by(bad.len() / 8 + 1) { println!("BAD {} {}>{} {}/{} {:?} after {}", r.start_ns / MS, r.src.0, r.dst.0, r.request_bytes, r.response_bytes, c.outcome, (c.ended_ns.unwrap() - r.start_ns) / MS); }
        }
        w = load.workload;
    }
    if std::env::var("K_T").is_ok() {
        timeline(&w, &h);
    }
    println!(
        r#"{{"name":"{text}","is_rare":{},"is_broken":{},"errors":{},"shed":{},"bystanders":{},"unknown":{},"stall_ms":{:.0},"drops":{},"goodput_gbps":{:.5},"step_p99_us":{:.0},"calls":{},"packets":{}}}"#,
        c.is_rare,
        c.is_broken,
        c.errors,
        c.shed,
        c.bystanders,
        c.unknown,
        c.stall_ms,
        c.drops,
        c.goodput_gbps,
        c.step_p99_us.unwrap_or(1.0),
        w.trace.len(),
        h.counters.details["packets_sent"]
    );
}

fn main() {
    let mut names = vec![];
    for a in std::env::args().skip(1) {
        match a.split_once(':') {
            Some((f, s)) => {
                for s in s.split(',') {
                    let (a, n) = s.split_once('+').unwrap_or((s, "1"));
                    let (a, n): (u64, u64) = (a.parse().unwrap(), n.parse().unwrap());
                    names.extend((a..a + n).map(|s| format!("{f}:{s}")));
                }
            }
            None => names.extend(
                Selection {
                    prefixes: vec![a],
                    times: 1,
                    held_out: std::env::var("HELD").is_ok(),
                    ..Default::default()
                }
                .names()
                .iter()
                .map(|n| n.to_string()),
            ),
        }
    }
    names.iter().par_bridge().for_each(|n| play(n));
}
