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
        let stalled_ms = history.watch.stalled().as_secs_f64() * 1e3;
        assert!(history.counters.longest_stall_ms.unwrap() - stalled_ms < 500.0, "{flags:?}");
        assert!(
            history.calls.iter().all(|call| call.outcome.is_error() || call.ended_ns.unwrap() > 600 * MS)
        );
        // A sender that has stood still also has to find the link's rate again, so this is half of the time to spare.
        history.watch.unless_stalled(ms(600), || assert_all_ok(&history));
    }
}

#[test]
fn a_message_whose_packets_are_all_lost_for_a_while_stalls_for_that_long() {
    let loss = Fault { value: 100.0, ..Fault::outage(200 * MS, Action::Loss, 0, 800 * MS) };
    for flags in racks() {
        let history = run(&Workload { faults: vec![loss], ..slow_messages() }, flags);
        // Both messages must have begun within the 200 ms before the loss.
        let stall_ms = history.counters.longest_stall_ms.unwrap();
        history.watch.unless_stalled(ms(100), || assert!(stall_ms > 500.0, "{flags:?}: {stall_ms} ms"));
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
    let first_end_ns = history.calls.iter().filter_map(|call| call.ended_ns).min().unwrap();
    let begun_before = |at_ns| history.executions.iter().filter(|execution| execution.at_ns < at_ns).count();
    assert!(begun_before(first_end_ns / 2) <= 2, "{:?}, {:?}", history.calls, history.executions);
    // The three need a second of the link, and the first two end after 0.64 s.
    history.watch.unless_stalled(ms(300), || {
        assert_all_ok(&history);
        assert_eq!(begun_before(first_end_ns / 2), 2);
    });
}
