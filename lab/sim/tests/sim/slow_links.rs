//! Links of a few Mbit/s, where the packets that only control a message take a large part.

use lanebreak_sim::{Hosts, Options, simulate};
use lanebreak_test_support::expect_excess;
use lanebreak_workload::{Host, MS, Row, Topology, Workload};

/// Sixteen callers each push 80 KB to one host every 2.1 s, in requests of so many `bytes`. Its link carries a round in 1.1 s.
fn failed_calls(bytes: u32) -> usize {
    let topology = Topology { port_buffer_bytes: 100_000, ..Topology::new(2, 16, 1.0, 0.01) };
    let mut workload = Workload::new(topology);
    for round in 0..8 {
        let push = |caller| Row::new(round * 2_100 * MS, Host(caller), Host(16), bytes, 100);
        workload.trace.extend((0..16).flat_map(|caller| (0..80_000 / bytes).map(move |_| push(caller))));
    }
    let options =
        Options { hosts: Hosts::Plain, no_priorities: true, no_link_rate: true, ..Options::default() };
    let history = simulate(&workload, options, |_| ()).unwrap();
    history.calls.iter().filter(|call| call.outcome.is_error()).count()
}

#[test]
fn many_small_pushes_fit_a_slow_link_as_a_few_large_ones_do() {
    assert_eq!(failed_calls(80_000), 0);
    expect_excess(
        "bug-many-small-pushes-overfill-a-slow-link",
        "calls failed",
        failed_calls(10_000),
        0..=450,
    );
}
