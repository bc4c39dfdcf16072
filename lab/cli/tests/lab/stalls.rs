//! Each rack sees stalls for itself, whatever the transport.

use lanebreak_workload::{Action, Fault, MS, Row, Workload};

use crate::support::*;

/// Flags for each way in which bulk is watched.
fn racks() -> Vec<&'static [&'static str]> {
    let mut racks: Vec<&[&str]> = vec![&[]];
    if has_namespaces() {
        racks.extend::<[&[&str]; 3]>([
            &["--transport", "tcp-dscp"],
            &["--rack", "kernel"],
            &["--rack", "kernel", "--transport", "tcp-dscp"],
        ]);
    }
    racks
}

/// One push and one pull, each of which needs 0.7 s of its links.
fn slow_messages() -> Workload {
    let push = Row { request_bytes: 8_000_000, ..call(0, 2, 0) };
    let mut workload = workload([push, Row { response_bytes: 8_000_000, ..call(0, 1, 3) }]);
    workload.topology.link_gbps = 0.1;
    workload
}

#[test]
fn a_message_that_takes_long_but_keeps_moving_does_not_stall() {
    for flags in racks() {
        let history = run(&slow_messages(), flags);
        println!("{flags:?}: {:?}, {:?}", history.calls, history.counters);
        assert_all_ok(&history);
        assert!(history.calls.iter().all(|call| call.ended_ns.unwrap() > 600 * MS));
        assert!(history.counters.longest_stall_ms.unwrap() < 500.0, "{flags:?}");
    }
}

#[test]
fn a_message_whose_packets_are_all_lost_for_a_while_stalls_for_that_long() {
    let loss = Fault { value: 100.0, ..Fault::outage(200 * MS, Action::Loss, 0, 800 * MS) };
    for flags in racks() {
        let history = run(&Workload { faults: vec![loss], ..slow_messages() }, flags);
        assert!(history.counters.longest_stall_ms.unwrap() > 500.0, "{flags:?}");
    }
}

#[test]
fn careful_tcp_makes_a_third_long_call_wait_for_its_turn() {
    if !has_namespaces() {
        return;
    }
    let mut workload = workload([1, 2, 3].map(|dst| Row { response_bytes: 4_000_000, ..call(0, 0, dst) }));
    workload.topology.link_gbps = 0.1;
    let history = run(&workload, &["--transport", "tcp-careful"]);
    assert_all_ok(&history);
    let first_end_ns = history.calls.iter().filter_map(|call| call.ended_ns).min().unwrap();
    assert_eq!(history.executions.iter().filter(|execution| execution.at_ns < first_end_ns / 2).count(), 2);
}
