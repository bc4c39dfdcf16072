//! Without faults, no message goes 100 ms without a byte, however the link is filled.

use lanebreak_sim::{Options, simulate};
use lanebreak_workload::{History, Host, Row, Topology, US, Workload, scenarios};
use rayon::prelude::*;

fn run_without_stalls(workload: &Workload, seed: u64) -> History {
    let history =
        simulate(workload, Options { seed, stand_ins: true, ..Options::default() }, |_| ()).unwrap();
    assert!(history.calls.iter().all(|call| !call.outcome.is_error()));
    let stall_ms = history.counters.longest_stall_ms.unwrap();
    assert!(stall_ms <= 100.0, "{stall_ms} ms with seed {seed}");
    history
}

/// Rules R8 and G5.
#[test]
fn callers_that_fill_a_link_with_short_calls_share_the_wait() {
    let scenario = scenarios::find("saturate").unwrap();
    (1..=5_u64).into_par_iter().for_each(|seed| _ = run_without_stalls(&scenario.build(seed, 1.0), seed));
}

/// Rules G5 and R6.
#[test]
fn ten_thousand_messages_that_come_together_all_keep_moving() {
    let mut workload = Workload::new(Topology::new(2, 40, 10.0, 100.0));
    workload.trace.extend((0..10_000).map(|row| Row::new(0, Host(1 + row % 79), Host(0), 30_000, 100)));
    run_without_stalls(&workload, 1);
}

/// Rule M3. These ride a lower level than their probes, and come in bursts that queue for half a millisecond.
#[test]
fn heads_that_their_probes_overtake_are_not_all_sent_twice() {
    let mut workload = Workload::new(Topology::new(2, 40, 1.0, 10.0));
    let call = |row: u32| Row::new(u64::from(row / 16) * 620 * US, Host(1 + row % 8), Host(0), 4_000, 100);
    workload.trace.extend((0..16_000).map(call));
    let history = run_without_stalls(&workload, 1);
    assert!(history.counters.details["heads_resent"] < 1_600);
}
