//! Costs, delays and faults come out as arithmetic says they should.

use std::ops::Range;

use lanebreak_sim::{Options, simulate};
use lanebreak_workload::{Action, Fault, History, Host, MS, Outcome, Report, Row, Topology, US, Workload};

fn two_racks(trace: Vec<Row>, faults: Vec<Fault>) -> Workload {
    Workload { trace, faults, ..Workload::new(Topology::new(2, 4, 10.0, 100.0)) }
}

fn call(start_ms: u64, src: u32, dst: u32, bytes: u32) -> Row {
    Row::new(start_ms * MS, Host(src), Host(dst), bytes, 100)
}

fn run(workload: &Workload, options: Options) -> History {
    let history = simulate(workload, options, |_| ()).unwrap();
    let report = Report::new(workload, &history);
    assert_eq!(report.exit_code(), 0, "{report}");
    history
}

fn warm() -> Options {
    Options { warm: true, ..Options::default() }
}

fn latency_ns(workload: &Workload, history: &History, row: usize) -> u64 {
    history.calls[row].ended_ns.unwrap() - workload.trace[row].start_ns
}

fn outcomes(history: &History) -> Vec<Outcome> {
    history.calls.iter().map(|call| call.outcome).collect()
}

#[test]
fn a_lone_call_takes_four_packet_costs_and_its_links_and_twice_that_when_cold() {
    let mut workload = two_racks(vec![call(0, 1, 0, 100), call(1, 4, 0, 100)], vec![]);
    (workload.topology.packet_cost_ns, workload.topology.delay_ns) = (10 * US, Some(3 * US));
    let whole_us = |options| [0, 1].map(|row| latency_ns(&workload, &run(&workload, options), row) / US);
    assert_eq!(whole_us(warm()), [40 + 4 * 3, 40 + 8 * 3]);
    assert_eq!(whole_us(Options::default()).map(|us| us / 2), [40 + 4 * 3, 40 + 8 * 3]);
}

#[test]
fn more_lane_threads_serve_many_peers_sooner() {
    let finish_ns = |lane_threads| {
        let topology = Topology { lane_threads, ..Topology::new(1, 200, 100.0, 100.0) };
        let trace = (1..200).map(|src| call(0, src, 0, 100)).collect();
        let history = run(&Workload { trace, ..Workload::new(topology) }, warm());
        history.calls.iter().filter_map(|call| call.ended_ns).max().unwrap()
    };
    assert!(finish_ns(1) > 199 * 2 * US && finish_ns(4) < finish_ns(1) / 3);
}

#[test]
fn without_priorities_a_short_call_waits_behind_granted_data() {
    let short_calls = (5..15).map(|ms| call(ms, 1, 0, 100));
    let trace = (2..8).map(|src| call(0, src, 0, 4_000_000)).chain(short_calls).collect();
    let workload = two_racks(trace, vec![]);
    // Homa's fixed credit keeps a queue in the port, whatever our own pacer aims at.
    for classic in [true, false] {
        let options = |no_priorities| Options { no_priorities, classic, ..warm() };
        // The queue swings, so one call would show only a moment of it.
        let [with, without] = [false, true].map(|no_priorities| {
            let history = run(&workload, options(no_priorities));
            (6..16).map(|row| latency_ns(&workload, &history, row)).sum::<u64>()
        });
        assert!(without > 3 * with, "{without} and {with} ns");
    }
}

#[test]
fn a_seed_replays_a_run_exactly_and_another_seed_loses_other_packets() {
    let loss = Fault { value: 5.0, ..Fault::outage(0, Action::Loss, 0, 100 * MS) };
    let workload = two_racks(vec![call(0, 1, 0, 1_000_000)], vec![loss]);
    let [first, again, other] = [1, 1, 2].map(|seed| run(&workload, Options { seed, ..warm() }));
    assert_eq!(first, again);
    assert_ne!(first.calls, other.calls);
}

#[test]
fn stand_ins_change_no_timing() {
    let workload = two_racks(vec![call(0, 1, 0, 1_000_000), call(0, 5, 0, 2_000)], vec![]);
    assert_eq!(run(&workload, warm()).calls, run(&workload, Options { stand_ins: true, ..warm() }).calls);
}

#[test]
fn a_killed_host_loses_its_calls_and_comes_back_as_a_new_incarnation() {
    let slow = |row| Row { service_ns: 100 * MS, ..row };
    let trace = vec![slow(call(0, 0, 1, 1)), slow(call(0, 1, 0, 1)), call(15, 0, 1, 1), call(900, 1, 0, 1)];
    let history = run(&two_racks(trace, vec![Fault::outage(10 * MS, Action::Kill, 0, 10 * MS)]), warm());
    assert_eq!(outcomes(&history), [Outcome::CallerDown, Outcome::Unknown, Outcome::CallerDown, Outcome::Ok]);
    assert_eq!(history.executions.last().map(|execution| execution.incarnation), Some(1));
}

#[test]
fn a_call_waits_out_overlapping_outages_until_the_last_is_over() {
    for (action, target) in
        [(Action::Pause, 0), (Action::Pause, 4), (Action::Isolate, 0), (Action::KillSwitch, 1)]
    {
        let faults = [0, 10].map(|at_ms| Fault::outage(at_ms * MS, action, target, 20 * MS));
        let history = run(&two_racks(vec![call(1, 4, 0, 100), call(1, 1, 2, 100)], faults.into()), warm());
        assert_eq!(outcomes(&history), [Outcome::Ok; 2]);
        assert!(
            history.calls[0].ended_ns > Some(30 * MS) && history.calls[1].ended_ns < Some(2 * MS),
            "{action:?}"
        );
    }
}

#[test]
fn each_impairment_shows_in_the_protocols_counters() {
    for (action, counter) in [
        (Action::Loss, "chunks_lost"),
        (Action::Duplicate, "dropped_replayed"),
        (Action::Reorder, "chunks_late"),
        (Action::Corrupt, "dropped_unauthentic"),
    ] {
        let count = |percent| {
            let fault = Fault { value: percent, ..Fault::outage(0, action, 0, 1000 * MS) };
            run(&two_racks(vec![call(0, 1, 0, 4_000_000)], vec![fault]), warm()).counters.details[counter]
        };
        assert!(count(0.0) == 0 && count(5.0) > 0, "{action:?}");
    }
}

#[test]
fn an_mtu_that_the_protocol_cannot_use_is_an_error() {
    let workload = Workload::new(Topology { mtu: 20_000, ..Topology::new(1, 2, 10.0, 10.0) });
    assert!(simulate(&workload, Options::default(), |_| ()).is_err());
}

/// How long each of these steps takes, on one lane thread a host. A step is its start in µs, its caller and its servers.
fn step_times_us<const N: usize>(steps: [(u64, u32, Range<u32>); N]) -> [u64; N] {
    let rows = (0..).zip(steps).flat_map(|(step, (start_us, src, servers))| {
        servers.map(move |dst| Row { step: Some(step), start_ns: start_us * US, ..call(0, src, dst, 100) })
    });
    let topology = Topology { lane_threads: 1, ..Topology::new(1, 400, 100.0, 100.0) };
    let workload = Workload { trace: rows.collect(), ..Workload::new(topology) };
    let history = run(&workload, warm());
    std::array::from_fn(|step| {
        let rows = (0..workload.trace.len()).filter(|&row| workload.trace[row].step == Some(step as i64));
        rows.map(|row| latency_ns(&workload, &history, row) / US).max().unwrap()
    })
}

#[test]
fn a_narrow_step_passes_a_wide_one_but_equal_steps_keep_their_order() {
    let [wide, narrow] = step_times_us([(0, 0, 100..400), (50, 0, 1..9)]);
    // Its replies share a socket with those that the wide step has had so far.
    assert!(narrow < 250 && wide < 650, "{narrow} and {wide} us");
    let [first, _] = step_times_us([(0, 0, 100..200), (50, 0, 200..300)]);
    assert!(first < 230, "{first} us");
}

#[test]
fn a_host_in_demand_answers_between_its_own_calls() {
    let [alone, _, beside] = step_times_us([(0, 1, 0..1), (100, 0, 100..400), (200, 2, 0..1)]);
    // It waits for one turn's sends and one read at most, which are 32 batches each.
    assert!(beside <= alone + 64, "{beside} us against {alone}");
}

#[test]
fn a_world_that_is_split_among_cores_has_the_history_of_one_that_is_not() {
    let history = |racks| {
        let trace =
            vec![call(0, 5, 0, 1_000_000), call(2, 0, 9, 2_000), call(3, 4, 8, 100), call(5, 8, 1, 100)];
        let faults = vec![
            Fault::outage(3 * MS, Action::KillSwitch, 2, MS / 10),
            Fault::outage(4 * MS, Action::Kill, 8, 2 * MS),
        ];
        let workload = Workload { trace, faults, ..Workload::new(Topology::new(racks, 4, 10.0, 100.0)) };
        let history = run(&workload, Options { stand_ins: true, ..Options::default() });
        (history.calls, history.executions)
    };
    assert_eq!(history(3), history(200));
}
