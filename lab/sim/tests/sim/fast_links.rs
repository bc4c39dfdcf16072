//! An incast fills links of 100 and 400 Gbit/s.

use lanebreak_sim::{Hosts, Options, simulate};
use lanebreak_workload::{Host, MS, Row, Topology, US, Workload};

/// Fifty shards of 32 MB, pulled at once through a port of 2 MB, take at least this `share` of the link.
fn assert_an_incast_takes(share: f64, gbps: f64, round_trip_ns: u64) {
    let mut workload = Workload::new(Topology {
        delay_ns: Some(round_trip_ns / 4),
        port_buffer_bytes: 2_000_000,
        lane_threads: 8,
        ..Topology::new(1, 51, gbps, gbps)
    });
    workload.trace.extend((1..=50).map(|peer| Row::new(0, Host(0), Host(peer), 100, 32_000_000)));
    let options = Options { hosts: Hosts::Tuned, stand_ins: true, ..Options::default() };
    let calls = simulate(&workload, options, |_| ()).unwrap().calls;
    assert!(calls.iter().all(|call| !call.outcome.is_error()));
    let taken =
        50.0 * 32e6 * 8.0 / calls.iter().filter_map(|call| call.ended_ns).max().unwrap() as f64 / gbps;
    assert!(taken >= share, "it took only {taken:.2} of {gbps} Gbit/s");
}

#[test]
fn an_incast_from_nearby_fills_a_fast_link() {
    assert_an_incast_takes(0.9, 100.0, 10 * US);
    assert_an_incast_takes(0.8, 400.0, 10 * US);
}

/// The handshake, the call and its first grants take three round trips of the 70 that it needs.
#[test]
fn an_incast_from_afar_fills_a_fast_link() {
    assert_an_incast_takes(0.8, 100.0, 2 * MS);
}
