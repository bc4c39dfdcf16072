//! An uplink's paths divide its rate, and one of them can fail.

use std::ops::Range;

use lanebreak_sim::{Hosts, Options, simulate};
use lanebreak_switch::model::{FAULTY_PATH, Fabric, Flow};
use lanebreak_workload::{Action, Fault, Host, MS, Outcome, Row, Topology, Workload, scenarios};

/// When each row ended. All must succeed.
fn ends_ns(workload: &Workload) -> Vec<u64> {
    let calls = simulate(workload, Options { warm: true, stand_ins: true, ..Options::default() }, |_| ())
        .unwrap()
        .calls;
    assert!(calls.iter().all(|call| call.outcome == Outcome::Ok));
    calls.iter().map(|call| call.ended_ns.unwrap()).collect()
}

#[test]
fn one_message_gets_one_paths_share_of_the_uplink() {
    let end_ns = |paths| {
        let trace = vec![Row::new(0, Host(0), Host(1), 2_000_000, 100)];
        ends_ns(&Workload { trace, ..Workload::new(Topology { paths, ..Topology::new(2, 1, 10.0, 4.0) }) })[0]
    };
    assert!(end_ns(1) < 16 * MS && end_ns(4) > 16 * MS);
}

/// The second world is large enough to be split into regions.
#[test]
fn a_cut_path_delays_exactly_the_calls_that_use_it_to_leave_or_enter_its_rack() {
    for racks in [4, 70] {
        let topology = Topology { paths: 4, ..Topology::new(racks, 8, 10.0, 100.0) };
        let last_rack = topology.hosts() - 8;
        let trace: Vec<_> = (0..8)
            .flat_map(|n| [(n, last_rack + n), (last_rack + (n + 1) % 8, n), (8 + n, 16 + n)])
            .zip(1..)
            .map(|((src, dst), nth)| Row::new(nth * 20 * MS, Host(src), Host(dst), 100, 100))
            .collect();
        let cut = Fault { value: 100.0, ..Fault::outage(0, Action::PathLoss, racks - 1, 600 * MS) };
        let workload = Workload { trace, faults: vec![cut], ..Workload::new(topology) };

        let is_cut = |from: Host, to: Host| {
            let flow = Flow { source: from.index(), destination: to.index(), ..Flow::default() };
            from.max(to).0 >= last_rack
                && Fabric { paths: 4, ..Fabric::default() }.path_of(flow) == FAULTY_PATH
        };
        let expected = Vec::from_iter(
            workload.trace.iter().map(|row| is_cut(row.src, row.dst) || is_cut(row.dst, row.src)),
        );
        let delayed = workload
            .trace
            .iter()
            .zip(ends_ns(&workload))
            .map(|(row, end_ns)| end_ns > row.start_ns + MS / 10);
        assert!(expected.contains(&true));
        assert_eq!(Vec::from_iter(delayed), expected, "{racks} racks");
    }
}

/// Plays a scenario on plain hosts. Returns its calls, all of which must succeed, and when its fault begins.
fn play(name: &str) -> (Vec<(Row, u64)>, u64) {
    let workload = scenarios::find(name).unwrap().build(1, 1.0);
    let options = Options { seed: 1, hosts: Hosts::Plain, stand_ins: true, ..Options::default() };
    let calls = simulate(&workload, options, |_| ()).unwrap().calls;
    assert!(calls.iter().all(|call| call.outcome == Outcome::Ok), "{name}");
    let ends_ns = calls.iter().map(|call| call.ended_ns.unwrap());
    (workload.trace.iter().cloned().zip(ends_ns).collect(), workload.faults[0].at_ns)
}

/// Of each wave that ends after `at_ns`.
fn goodputs_gbps(calls: &[(Row, u64)], at_ns: u64) -> Vec<f64> {
    let shards = Vec::from_iter(calls.iter().filter(|(row, _)| !row.is_short()));
    let waves = shards.chunk_by(|a, b| a.0.start_ns == b.0.start_ns).filter_map(|wave| {
        let end_ns = wave.iter().map(|(_, end_ns)| *end_ns).max().filter(|&end_ns| end_ns > at_ns)?;
        let bits: f64 = wave.iter().map(|(row, _)| 8.0 * f64::from(row.response_bytes)).sum();
        Some(bits / (end_ns - wave[0].0.start_ns) as f64)
    });
    waves.collect()
}

#[test]
fn steps_and_shards_get_round_a_path_that_is_cut_or_loses_a_tenth() {
    for (name, calls_a_pair) in [("steps-path-cut", 10), ("steps-path-loss", 50)] {
        let (calls, at_ns) = play(name);
        let short = Vec::from_iter(calls.iter().filter(|(row, _)| row.is_short()));
        let learned_ns = |server| {
            let mut later = short.iter().filter(|(row, _)| row.dst == Host(server) && row.start_ns >= at_ns);
            later.nth(calls_a_pair - 1).unwrap().1
        };
        let p99_ns = |span: Range<u64>| {
            let steps =
                short.chunk_by(|a, b| a.0.step == b.0.step).filter(|step| span.contains(&step[0].0.start_ns));
            let mut times = Vec::from_iter(
                steps.flat_map(|step| step.iter().map(|(row, end_ns)| end_ns - row.start_ns).max()),
            );
            times.sort_unstable();
            times[times.len() * 99 / 100]
        };
        let (before, after) =
            (p99_ns(400 * MS..at_ns - 10 * MS), p99_ns((24..48).map(learned_ns).max().unwrap()..u64::MAX));
        let goodputs = goodputs_gbps(&calls, at_ns);
        eprintln!("{name}: step P99 of {before} ns before and {after} after; waves at {goodputs:.2?} Gbit/s");
        assert!(after <= 2 * before, "{name}");
        assert!(goodputs.len() == 3 && goodputs.iter().all(|&gbps| gbps >= 0.75 * 10.0), "{name}");
    }
}

#[test]
fn shards_get_three_quarters_of_what_an_uplinks_sound_paths_carry() {
    for name in ["uplink-path-cut", "uplink-path-loss"] {
        let (calls, at_ns) = play(name);
        let goodputs = goodputs_gbps(&calls, at_ns);
        eprintln!("{name}: waves at {goodputs:.2?} Gbit/s");
        assert!(goodputs.len() == 3 && goodputs.iter().all(|&gbps| gbps >= 0.75 * 14.0), "{name}");
    }
}
