//! Eight processes of one machine pull shards through one port that has no priorities and no ECN (rule B7).

use lanebreak_sim::{Hosts, Options, simulate};
use lanebreak_test_support::expect_excess;
use lanebreak_workload::{Action, Fault, History, Host, MS, Row, SECOND, Topology, US, Workload};
use rayon::prelude::*;

/// The link of 2 Gbit/s needs 0.41 s for the shards. The first process also makes a short call every millisecond.
fn pullers(link_rate_known: bool, private_memory: bool) -> Workload {
    let machines = Topology { endpoints_per_machine: vec![8, 1], ..Topology::new(1, 21, 2.0, 20.0) };
    let mut workload = Workload::new(Topology { link_rate_known, private_memory, ..machines });
    workload.trace.extend((0..48).map(|nth| Row::new(0, Host(nth % 8), Host(8 + nth % 12), 100, 2_000_000)));
    workload.trace.extend((0..400).map(|ms| Row::new(ms * MS, Host(0), Host(20), 500, 500)));
    workload
}

fn run(workload: &Workload, seed: u64) -> History {
    let plain = Options { seed, hosts: Hosts::Plain, warm: true, stand_ins: true, ..Options::default() };
    simulate(workload, Options { no_priorities: true, no_ecn: true, ..plain }, |_| ()).unwrap()
}

fn last_end_ms(history: &History) -> u64 {
    history.calls.iter().filter_map(|call| call.ended_ns).max().unwrap() / MS
}

#[test]
fn they_fill_the_link_and_drop_little_whether_or_not_they_know_its_rate() {
    (1..9_u64).into_par_iter().for_each(|seed| {
        let history = run(&pullers(seed % 2 == 0, false), seed);
        assert!(history.calls.iter().all(|call| !call.outcome.is_error()));
        let (drops, took_ms) = (history.counters.switch_drops, last_end_ms(&history));
        // That is 0.5% of the 67,000 chunks.
        assert!(drops < 335 && took_ms < 455, "{drops} drops, {took_ms} ms with seed {seed}");
    });
}

#[test]
fn shared_counters_shorten_the_queue_that_short_calls_meet() {
    let [shared, apart] = [false, true].map(|is_private| {
        let workload = pullers(false, is_private);
        let calls =
            run(&workload, 1).calls.into_iter().zip(&workload.trace).filter(|(_, row)| row.is_short());
        calls.map(|(call, row)| (call.ended_ns.unwrap() - row.start_ns) / US).sum::<u64>() / 400
    });
    assert!(shared + 50 < apart, "a mean of {shared} us against {apart}");
}

#[test]
fn the_others_take_the_link_over_from_processes_that_are_killed_or_paused() {
    for action in [Action::Kill, Action::Pause] {
        let mut workload = pullers(true, false);
        workload.trace.retain(|row| !row.is_short());
        workload.faults.extend((4..8).map(|host| Fault::outage(50 * MS, action, host, SECOND)));
        let calls = run(&workload, 1).calls.into_iter().zip(&workload.trace).filter(|(_, row)| row.src.0 < 4);
        let ends_ms = calls.map(|(call, _)| call.ended_ns.filter(|_| !call.outcome.is_error()).unwrap() / MS);
        // Half of the shards need 0.21 s, and the stopped processes had half of the first 50 ms.
        assert!(ends_ms.max().unwrap() < 270, "{action:?}");
    }
}

/// Rule B2. A server has timed only each handshake, and those were slow. Each new flow must not take the queue that it
/// meets for part of its path, and add a margin of its own. The port holds 8 ms, and a call takes 1 ms without a queue.
#[test]
fn senders_that_follow_each_other_do_not_lengthen_the_queue() {
    let mut workload =
        Workload::new(Topology { delay_ns: Some(200 * US), ..Topology::new(1, 52, 1.0, 10.0) });
    for (at_ms, bytes) in [(1, 100), (300, 2_000_000), (1_800, 2_000_000)] {
        workload.trace.extend((1..=50).map(|host| Row::new(at_ms * MS, Host(host), Host(0), bytes, 100)));
    }
    workload.trace.extend((500..2_700).map(|ms| Row::new(ms * MS, Host(51), Host(0), 500, 500)));
    workload.trace.sort_by_key(|row| row.start_ns);
    workload.faults.push(Fault { value: 10_000.0, ..Fault::outage(0, Action::Jitter, 0, 200 * MS) });
    let over_3_ms = (1..=4_u64).into_par_iter().map(|seed| {
        let options = Options { seed, no_priorities: true, no_ecn: true, ..crate::loads::COLD };
        let calls = simulate(&workload, options, |_| ()).unwrap().calls.into_iter().zip(&workload.trace);
        let short = calls.filter(|(_, row)| row.src == Host(51));
        let times_ns = Vec::from_iter(short.map(|(call, row)| call.ended_ns.unwrap() - row.start_ns));
        let [over_3_ms, slow] =
            [3, 5].map(|ms| times_ns.iter().filter(|&&time_ns| time_ns > ms * MS).count());
        assert!(slow < 44, "{slow} of 2,200 short calls took over 5 ms with seed {seed}");
        over_3_ms
    });
    expect_excess(
        "bug-crowded-links-miss-their-aims",
        "calls took over 3 ms",
        over_3_ms.max().unwrap(),
        43..=1_100,
    );
}

/// Real TCP drops about 0.5% at such a port, which would be 1,350 of these chunks.
#[test]
fn pullers_that_share_no_memory_drop_no_more_than_tcp_at_a_fast_port() {
    let mut workload = pullers(false, true);
    workload.topology.link_gbps = 25.0;
    workload.trace.retain(|row| !row.is_short());
    workload.trace.iter_mut().for_each(|row| row.response_bytes = 8_000_000);
    let history = run(&workload, 1);
    assert!(history.calls.iter().all(|call| !call.outcome.is_error()));
    let drops = history.counters.switch_drops;
    assert!(drops < 1_350, "{drops} drops");
}

/// Four times, eight pullers with a `/dev/shm` each ask for 16 MB at one instant. That is 356,000 chunks.
fn steps_of_pullers(link_rate_known: bool) -> Workload {
    let mut workload = pullers(link_rate_known, true);
    workload.topology.kernel_ports = true;
    let shard = |nth: u32| {
        Row::new(
            u64::from(nth / 32) * 730 * MS,
            Host(nth % 8),
            Host(8 + (nth / 8 + nth / 3) % 4),
            100,
            4_000_000,
        )
    };
    workload.trace = Vec::from_iter((0..128).map(shard));
    workload
}

fn mean_drops(workload: &Workload, seeds: u64) -> u64 {
    let drops = (1..=seeds).into_par_iter().map(|seed| {
        let history = run(workload, seed);
        assert!(history.calls.iter().all(|call| !call.outcome.is_error()));
        history.counters.switch_drops
    });
    drops.sum::<u64>() / seeds
}

/// Rule B2. Real TCP dropped up to 0.9% at such a port.
#[test]
fn pullers_do_not_begin_a_step_with_the_last_ones_queue_for_ambient_delay() {
    for link_rate_known in [true, false] {
        let drops = mean_drops(&steps_of_pullers(link_rate_known), 8);
        assert!(drops < 3_200, "{drops} drops, where the rate's being known is {link_rate_known}");
    }
}

/// The aim is 0.5%.
#[test]
fn pullers_on_busy_cores_that_share_no_memory_drop_little() {
    let mut workload = steps_of_pullers(true);
    workload.topology.crowded_cores = true;
    let busy = |host| Fault { value: 50.0, ..Fault::outage(0, Action::Busy, host, 3 * SECOND) };
    workload.faults.extend((0..12).map(busy));
    let bug = "bug-pullers-that-share-no-memory-overflow-their-port";
    expect_excess(bug, "drops", mean_drops(&workload, 4), 1_780..=8_000);
}
