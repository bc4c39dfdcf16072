//! Input, output and exit codes.

use std::fs;

use lanebreak_workload::{Row, SECOND};

use crate::support::*;

#[test]
fn a_run_leaves_every_file_in_a_new_folder_under_runs() {
    let folders = Folders::new(&workload([call(0, 1, 0)]));
    for number in 1..=2 {
        expect_exit(lanebreak().args(["lab", "input"]).current_dir(folders.root()), 0);
        let out = folders.root().join(format!("runs/input-{number}"));
        let files = [
            "topology.json",
            "trace.csv",
            "calls.csv",
            "executions.csv",
            "events.csv",
            "report.json",
            "report.html",
        ];
        files.iter().for_each(|file| assert!(out.join(file).is_file(), "{file}"));
    }
}

#[test]
fn check_passes_a_good_run_and_fails_it_once_a_call_has_run_twice() {
    let folders = Folders::new(&workload([call(0, 1, 0)]));
    expect_exit(&mut folders.lab(), 0);
    expect_exit(lanebreak().arg("check").arg(folders.out()), 0);
    let path = folders.out().join("executions.csv");
    fs::write(&path, fs::read_to_string(&path).unwrap() + "0,0,0,5000,1\n").unwrap();
    expect_exit(lanebreak().arg("check").arg(folders.out()), 1);
}

#[test]
fn bad_input_exits_2_naming_the_file_and_line() {
    let folders = Folders::new(&workload([call(0, 1, 0)]));
    let path = folders.input().join("trace.csv");
    fs::write(&path, fs::read_to_string(&path).unwrap() + "5,,1,99,100,100,0\n").unwrap();
    assert!(expect_exit(&mut folders.lab(), 2).contains("trace.csv:3"));
    assert!(expect_exit(lanebreak().args(["lab", "no-such-scenario"]), 2).contains("incast"));
    expect_exit(lanebreak().args(["lab", "incast", "--transport", "pigeon"]), 2);
    expect_exit(lanebreak().arg("check").arg(folders.input()), 2);
}

#[test]
fn an_empty_trace_and_a_call_to_oneself_are_no_trouble() {
    assert_all_ok(&run(&workload([]), &[]));
    assert_all_ok(&run(&workload([call(0, 2, 2)]), &[]));
}

#[test]
fn handlers_take_their_service_time_side_by_side() {
    // One after another, they could not end within the deadline.
    let slow = Row { service_ns: SECOND / 2, step: Some(1), ..call(0, 1, 0) };
    let history = run(&workload([slow; 20]), &["--warm"]);
    assert_all_ok(&history);
    let took = |at: usize| {
        history.calls[history.executions[at].row].ended_ns.unwrap() - history.executions[at].at_ns
    };
    assert!((0..20).all(|at| took(at) >= slow.service_ns));
}
