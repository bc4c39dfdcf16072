//! The kernel rack is the network that the topology describes, and a neighbour's streams fill either rack.

use lanebreak_workload::{Action, Fault, History, MS, Row, SECOND, Workload};

use crate::support::*;

const KERNEL: [&str; 3] = ["--rack", "kernel", "--warm"];

fn fault(action: Action, duration_ns: u64, value: f64) -> Fault {
    Fault { value, ..Fault::outage(0, action, 0, duration_ns) }
}

fn latencies_ns(history: &History) -> Vec<u64> {
    history.calls.iter().map(|call| call.ended_ns.unwrap() - call.issued_ns.unwrap()).collect()
}

#[test]
fn udp_and_tcp_cross_it_and_either_rack_counts_each_packet_of_a_batch() {
    if !has_namespaces() {
        return;
    }
    let workload = workload(mixed_calls());
    let bytes: u32 = workload.trace.iter().map(|row| row.request_bytes + row.response_bytes).sum();
    for (rack, transport) in
        [("kernel", "lanebreak"), ("kernel", "tcp-dscp"), ("kernel", "quic"), ("process", "tcp-dscp")]
    {
        let history = run(&workload, &["--rack", rack, "--transport", transport]);
        assert_all_ok(&history);
        assert!(history.counters.details["packets_sent"] > u64::from(bytes) / 1500, "{transport}");
        assert_eq!(history.counters.switch_drops, 0, "{transport}");
    }
}

#[test]
fn no_link_is_faster_than_its_rate() {
    if !has_namespaces() {
        return;
    }
    let two_megabytes = |src, dst| Row { request_bytes: 2_000_000, ..call(0, src, dst) };
    // A host's own link, a port toward a host, and an uplink.
    for (pairs, link_gbps, uplink_gbps) in
        [([(0, 1), (0, 2)], 0.1, 10.0), ([(1, 0), (2, 0)], 0.1, 10.0), ([(0, 2), (1, 3)], 1.0, 0.1)]
    {
        let mut workload = workload(pairs.map(|(src, dst)| two_megabytes(src, dst)));
        (workload.topology.link_gbps, workload.topology.uplink_gbps) = (link_gbps, uplink_gbps);
        let history = run(&workload, &["--rack", "kernel", "--transport", "tcp"]);
        assert_all_ok(&history);
        let ended_ns = history.calls.iter().filter_map(|call| call.ended_ns).max().unwrap();
        assert!(ended_ns > 320 * MS, "{pairs:?} took {ended_ns} ns");
    }
}

#[test]
fn no_flow_is_faster_than_its_limit() {
    if !has_namespaces() {
        return;
    }
    let mut workload = workload([Row { request_bytes: 4_000_000, ..call(0, 0, 1) }]);
    (workload.topology.link_gbps, workload.topology.flow_gbps) = (10.0, Some(0.1));
    let history = run(&workload, &["--rack", "kernel", "--transport", "tcp"]);
    assert_all_ok(&history);
    // The first megabyte is the burst.
    assert!(latencies_ns(&history)[0] > 240 * MS, "{:?}", history.calls);
}

#[test]
fn short_calls_pass_the_queue_that_a_neighbour_builds_unless_there_are_no_priorities() {
    if !has_namespaces() {
        return;
    }
    let rows = (0..9).map(|nth| call(1000 + 50 * nth, 0, 1));
    let mut workload = Workload { faults: vec![fault(Action::Neighbour, 2 * SECOND, 6.0)], ..workload(rows) };
    workload.topology.link_gbps = 0.05;
    workload.topology.hosts_per_rack = 4;
    for rack in ["kernel", "process"] {
        let [with, without] = [&[][..], &["--no-priorities"]].map(|flags| {
            let history = run(&workload, &[&["--rack", rack, "--warm"], flags].concat());
            assert_all_ok(&history);
            assert!(history.counters.peak_port_buffer_bytes > 300_000, "{rack}");
            let mut latencies_ns = latencies_ns(&history);
            latencies_ns.sort_unstable();
            latencies_ns[4]
        });
        assert!(without > 40 * MS && with < without / 2, "{rack}: {with} ns with, {without} without");
    }
}

#[test]
fn what_a_neighbour_gets_beside_a_long_call_is_reported_and_its_drops_are_counted_in_packets() {
    if !has_namespaces() {
        return;
    }
    let rows = [Row { request_bytes: 10_000, service_ns: SECOND, ..call(200, 1, 0) }];
    let mut workload = Workload { faults: vec![fault(Action::Neighbour, 2 * SECOND, 3.0)], ..workload(rows) };
    workload.topology.link_gbps = 0.2;
    workload.topology.port_buffer_bytes = 200_000;
    let counters = run(&workload, &["--rack", "kernel", "--transport", "tcp"]).counters;
    assert!((0.02..0.2).contains(&counters.neighbour_gbps.unwrap()), "{counters:?}");
    let batches = counters.details["switch_dropped_batches"];
    assert!(batches > 0 && (batches + 1..46 * batches).contains(&counters.switch_drops), "{counters:?}");
}

#[test]
fn a_call_waits_out_a_pause_a_cut_or_a_restart() {
    if !has_namespaces() {
        return;
    }
    for action in [Action::Pause, Action::Isolate, Action::Kill] {
        let workload = Workload { faults: vec![fault(action, SECOND, 0.0)], ..workload([call(700, 2, 0)]) };
        let history = run(&workload, &["--rack", "kernel"]);
        assert_all_ok(&history);
        assert!(history.executions[0].at_ns >= SECOND, "{action:?}");
        assert_eq!(history.counters.details["packets_isolated"] > 0, action == Action::Isolate);
    }
}

#[test]
fn loss_takes_its_share_of_the_packets() {
    if !has_namespaces() {
        return;
    }
    let rows = (0..1000).map(|nth| call(300 + nth, 1 + nth as u32 % 3, 0));
    let workload = Workload { faults: vec![fault(Action::Loss, 2 * SECOND, 10.0)], ..workload(rows) };
    let history = run(&workload, &KERNEL);
    assert_all_ok(&history);
    let [lost, sent] = ["packets_lost", "packets_sent"].map(|name| history.counters.details[name]);
    assert!((sent / 20..sent / 6).contains(&lost), "{lost} of {sent}");
}

#[test]
fn what_it_cannot_do_is_bad_input_that_says_where_it_works() {
    let reordering = Workload { faults: vec![fault(Action::Reorder, MS, 1.0)], ..workload([call(0, 1, 0)]) };
    let mut delayed = workload([call(0, 1, 0)]);
    delayed.topology.delay_ns = Some(1000);
    for (workload, place) in [(reordering, "faults.csv:2"), (delayed, "topology.json:")] {
        let folders = Folders::new(&workload);
        let output = folders.lab().args(KERNEL).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(
            output.status.code() == Some(2) && said.contains(place) && said.contains("--rack process"),
            "{said}"
        );
    }
}

#[test]
fn a_cut_path_of_either_rack_loses_some_pairs_packets_and_leaves_others_alone() {
    let rows = (0..6).flat_map(|src| (6..12).map(move |dst| call(600, src, dst)));
    let mut workload =
        Workload { faults: vec![fault(Action::PathLoss, 14 * SECOND / 10, 100.0)], ..workload(rows) };
    (workload.topology.hosts_per_rack, workload.topology.paths) = (6, 4);
    for rack in ["process", "kernel"].into_iter().filter(|&rack| rack == "process" || has_namespaces()) {
        let history = run(&workload, &["--rack", rack, "--warm"]);
        assert_all_ok(&history);
        assert!(history.counters.details["packets_lost"] > 0, "{rack}");
        assert!(history.calls.iter().any(|call| call.ended_ns.unwrap() < 14 * SECOND / 10), "{rack}");
    }
}
