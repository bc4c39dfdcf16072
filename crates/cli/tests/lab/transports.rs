//! Every transport carries every kind of call.

use std::fs;

use lanebreak_workload::{MS, Row, Workload};

use crate::support::*;

fn calls_steps_and_slow_handlers() -> Workload {
    let step = (0..12).map(|nth| Row {
        step: Some(7),
        service_ns: u64::from(nth % 2) * MS,
        ..call(100, 0, 1 + nth % 3)
    });
    workload(mixed_calls().chain(step))
}

#[test]
fn the_transports_over_udp_need_no_privilege_cold_or_warm() {
    for transport in ["lanebreak", "classic", "quic", "grpc-lanebreak"] {
        assert_all_ok(&run(&calls_steps_and_slow_handlers(), &["--transport", transport]));
        assert_all_ok(&run(
            &calls_steps_and_slow_handlers(),
            &["--transport", transport, "--hosts", "tuned"],
        ));
        assert_all_ok(&run(
            &calls_steps_and_slow_handlers(),
            &["--transport", transport, "--warm", "--no-priorities"],
        ));
    }
}

#[test]
fn compare_runs_every_transport_on_tun_ports_or_says_what_it_lacks() {
    ["plain", "tuned"].into_iter().for_each(compare);
}

fn compare(hosts: &str) {
    let workload = calls_steps_and_slow_handlers();
    let folders = Folders::new(&workload);
    let output = lanebreak()
        .args(["compare", "--hosts", hosts])
        .arg(folders.input())
        .arg("--out")
        .arg(folders.out())
        .output()
        .unwrap();
    if !output.status.success() {
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(said.contains("TUN port"), "{said}");
        return eprintln!("TCP and gRPC were not tested: {said}");
    }
    let chart = fs::read_to_string(folders.out().join("compare.svg")).unwrap();
    for transport in ["lanebreak", "tcp", "tcp-dscp", "tcp-careful", "grpc", "quic"] {
        let dir = folders.out().join(format!("{transport}-1"));
        assert_all_ok(&lanebreak_workload::History::read(&dir, &workload).unwrap());
        assert!(chart.contains(&format!(">{transport}")));
    }
}
