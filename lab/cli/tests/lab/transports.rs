//! Every transport carries every kind of call.

use std::fs;

use lanebreak_test_support::{Stopwatch, skip};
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
fn figures_runs_every_transport_on_tun_ports_or_says_what_it_lacks() {
    ["plain", "tuned"].into_iter().for_each(compare);
}

fn compare(hosts: &str) {
    let workload = calls_steps_and_slow_handlers();
    let folders = Folders::new(&workload);
    let watch = Stopwatch::start();
    let output = lanebreak()
        .arg("figures")
        .arg(folders.input())
        .arg("--out")
        .arg(folders.out())
        .args(["--", "--hosts", hosts])
        .output()
        .unwrap();
    if !output.status.success() {
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(said.contains("TUN port"), "{said}");
        return skip(&format!("TCP and gRPC need TUN ports: {said}"));
    }
    let (tables, all_ok) =
        (String::from_utf8_lossy(&output.stdout), format!(" 0 of {} |", workload.trace.len()));
    assert!(tables.contains(&format!("| failed |{}", all_ok.repeat(6))), "{tables}");
    // A message that stalls for half a second breaks Moves.
    watch.unless_stalled(ms(400), || assert!(!tables.contains("broke"), "{tables}"));
    let chart = fs::read_to_string(folders.out().join("input.svg")).unwrap();
    for transport in ["lanebreak", "tcp", "tcp-dscp", "tcp-careful", "grpc", "quic"] {
        assert!(chart.contains(&format!(">{transport}")));
        let report = fs::read(folders.out().join(format!("input/{transport}-1/report.json"))).unwrap();
        let report: serde_json::Value = serde_json::from_slice(&report).unwrap();
        let is_kept = |promise| {
            report["verdicts"]
                .as_array()
                .unwrap()
                .iter()
                .any(|it| it["promise"] == promise && it["status"] == "kept")
        };
        assert!(is_kept("Whole") && is_kept("Once"), "{report}");
    }
}

#[test]
fn figures_sets_two_builds_side_by_side_and_resumes_only_what_was_asked_the_same() {
    let folders = Folders::new(&calls_steps_and_slow_handlers());
    let runs_made = |flags: &[&str]| {
        let mut figures = lanebreak();
        figures.arg("figures").arg(folders.input()).arg("--out").arg(folders.out());
        let output =
            figures.args(["--against", env!("CARGO_BIN_EXE_lanebreak"), "--resume"]).args(flags).output();
        let output = output.unwrap();
        assert!(
            String::from_utf8_lossy(&output.stdout).contains("| lanebreak | old | new over old |"),
            "{output:?}"
        );
        String::from_utf8_lossy(&output.stderr).matches(", run ").count()
    };
    assert_eq!(runs_made(&[]), 2);
    assert_eq!(runs_made(&["--runs", "2", "--within", "1"]), 0);
    assert_eq!(runs_made(&["--runs", "2"]), 2);
    assert_eq!(runs_made(&["--", "--warm"]), 2);
}
