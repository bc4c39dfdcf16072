//! Short calls come back from an outage, and whole steps survive an overload (rules R4 to R7).

use std::ops::Range;

use lanebreak_sim::{Hosts, Options, simulate};
use lanebreak_workload::{
    Action, Fault, History, Host, MS, Outcome, Row, SECOND, Topology, Workload, scenarios,
};
use rayon::prelude::*;

const FAN_OUT: usize = 6;
/// What the uplinks of [`two_racks`] carry, if every call crosses them.
const CAPACITY_PER_S: f64 = 20_000.0;

/// With one lane a host, since the simulator divides a step among lanes by peer.
fn two_racks(uplink_buffer_bytes: u64) -> Workload {
    Workload::new(Topology { uplink_buffer_bytes, lane_threads: 1, ..Topology::new(2, 12, 10.0, 0.04) })
}

/// Adds steps, at random, whose calls all cross the uplinks or all stay within a rack.
fn add_steps(workload: &mut Workload, span_ns: Range<u64>, calls_per_s: f64, crosses: bool) {
    let mut chance = fastrand::Rng::with_seed(workload.trace.len() as u64);
    for _ in 0..((span_ns.end - span_ns.start) as f64 / 1e9 * calls_per_s) as usize / FAN_OUT {
        let (start_ns, src, step) =
            (chance.u64(span_ns.clone()), chance.u32(..24), workload.trace.len() as i64);
        let first = if crosses == (src < 12) { 12 } else { 0 };
        let servers = chance.choose_multiple((first..first + 12).filter(|&dst| dst != src), FAN_OUT);
        let call = |dst| Row { step: Some(step), ..Row::new(start_ns, Host(src), Host(dst), 100, 100) };
        workload.trace.extend(servers.into_iter().map(call));
    }
    workload.trace.sort_by_key(|row| row.start_ns);
}

fn run(workload: &Workload) -> History {
    simulate(workload, Options { stand_ins: true, ..Options::default() }, |_| ()).unwrap()
}

/// The slowest of the calls that start at `from_ns` or later.
fn slowest_ms(workload: &Workload, history: &History, from_ns: u64) -> u64 {
    let calls = workload.trace.iter().zip(&history.calls).filter(|(row, _)| row.start_ns >= from_ns);
    calls.map(|(row, call)| (call.ended_ns.unwrap() - row.start_ns) / MS).max().unwrap()
}

fn errors(history: &History) -> usize {
    history.calls.iter().filter(|call| call.outcome.is_error()).count()
}

fn packets_a_call(history: &History) -> f64 {
    history.counters.details["packets_sent"] as f64 / history.calls.len() as f64
}

#[test]
fn switches_near_their_limit_come_back_from_an_outage_within_a_second() {
    let workload = scenarios::find("relapse").unwrap().build(1, 1.0);
    [Hosts::Plain, Hosts::Tuned].into_par_iter().for_each(|hosts| {
        let options = Options { hosts, stand_ins: true, ..Options::default() };
        let history = simulate(&workload, options, |_| ()).unwrap();
        assert_eq!(errors(&history), 0, "{hosts:?}");
        assert!(
            slowest_ms(&workload, &history, 3_400 * MS) < 50 && packets_a_call(&history) < 2.5,
            "{hosts:?}"
        );
    });
}

/// At 70% of the uplinks, the backlog of 0.4 s needs 0.93 s.
#[test]
fn an_uplink_with_a_deep_or_a_shallow_buffer_comes_back_from_an_outage() {
    [4_000_000, 30_000].into_par_iter().for_each(|buffer_bytes| {
        let mut workload = two_racks(buffer_bytes);
        add_steps(&mut workload, 0..4 * SECOND, 0.7 * CAPACITY_PER_S, true);
        workload.faults.push(Fault::outage(SECOND, Action::KillSwitch, 0, 400 * MS));
        let history = run(&workload);
        assert_eq!(errors(&history), 0, "{buffer_bytes}");
        assert!(
            slowest_ms(&workload, &history, 3_330 * MS) < 50 && packets_a_call(&history) < 2.5,
            "{buffer_bytes}"
        );
    });
}

/// Every caller has a budget, so without the servers' queues in view the slowest server would get all their retries.
#[test]
fn slow_hosts_come_back_when_a_third_of_them_were_paused() {
    let topology = Topology { host_cores: 1, packet_cost_ns: 140_000, ..Topology::new(3, 40, 10.0, 100.0) };
    let (mut workload, mut chance) = (Workload::new(topology), fastrand::Rng::with_seed(1));
    for step in 0..26_000 {
        let (start_ns, src) = (chance.u64(..4_500 * MS), chance.u32(..120));
        let servers = chance.choose_multiple((0..120).filter(|&dst| dst != src), 12);
        let call = |dst| Row { step: Some(step), ..Row::new(start_ns, Host(src), Host(dst), 100, 100) };
        workload.trace.extend(servers.into_iter().map(call));
    }
    workload.trace.sort_by_key(|row| row.start_ns);
    workload
        .faults
        .extend((0..120).step_by(3).map(|host| Fault::outage(SECOND, Action::Pause, host, 800 * MS)));
    let options = Options { hosts: Hosts::Plain, warm: true, stand_ins: true, ..Options::default() };
    let history = simulate(&workload, options, |_| ()).unwrap();
    assert_eq!(errors(&history), 0);
    let (slowest_ms, packets) = (slowest_ms(&workload, &history, 4 * SECOND), packets_a_call(&history));
    assert!(slowest_ms < 250 && packets < 2.6, "{slowest_ms} ms, {packets} packets a call");
}

#[test]
fn an_overload_sheds_whole_steps_that_cross_the_bottleneck_and_no_others() {
    let mut workload = two_racks(4_000_000);
    add_steps(&mut workload, 0..7 * SECOND, 0.3 * CAPACITY_PER_S, true);
    add_steps(&mut workload, 0..7 * SECOND, 0.3 * CAPACITY_PER_S, false);
    add_steps(&mut workload, SECOND..5 * SECOND, 3.0 * CAPACITY_PER_S, true);
    let history = run(&workload);
    let calls = Vec::from_iter(workload.trace.iter().zip(&history.calls));
    let mut carried = 0;
    for step in calls.chunk_by(|a, b| a.0.step == b.0.step) {
        let (row, first) = step[0];
        let crosses = (row.src.0 < 12) != (row.dst.0 < 12);
        assert!(
            step.iter().all(|(_, call)| call.outcome == first.outcome),
            "step {:?} is not whole",
            row.step
        );
        assert!(first.outcome == Outcome::Ok || crosses && first.outcome == Outcome::NotExecuted);
        let counts = crosses
            && first.outcome == Outcome::Ok
            && (SECOND..5 * SECOND).contains(&first.ended_ns.unwrap());
        carried += if counts { step.len() } else { 0 };
    }
    assert!(carried as f64 > 0.9 * 4.0 * CAPACITY_PER_S, "{carried}");
    assert!(slowest_ms(&workload, &history, 5_500 * MS) < 50);
}

#[test]
fn dead_peers_do_not_slow_the_repair_of_others_losses() {
    let mut workload = two_racks(4_000_000);
    workload.topology.uplink_gbps = 100.0;
    add_steps(&mut workload, 0..SECOND, 100_000.0, true);
    workload.trace.retain(|row| row.src.0 < 12);
    workload
        .faults
        .extend((0..12).map(|host| Fault { value: 1.0, ..Fault::outage(0, Action::Loss, host, SECOND) }));
    workload.faults.extend((20..24).map(|host| Fault::outage(200 * MS, Action::Kill, host, 5 * SECOND)));
    let history = run(&workload);
    let live = workload
        .trace
        .iter()
        .zip(&history.calls)
        .filter(|(row, _)| row.dst.0 < 20 && row.start_ns > 400 * MS);
    let mut times_ns = Vec::from_iter(live.map(|(row, call)| call.ended_ns.unwrap() - row.start_ns));
    times_ns.sort_unstable();
    let p99_us = times_ns[times_ns.len() * 99 / 100] / 1_000;
    assert!(p99_us < 200, "{p99_us} us");
}
