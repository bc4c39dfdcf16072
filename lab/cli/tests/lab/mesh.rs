//! `lanebreak mesh`, at a rate that any machine carries.

use std::process::Command;

use crate::support::has_namespaces;

/// The table that `lanebreak mesh` prints.
fn mesh(arguments: &str) -> String {
    let mut command = Command::new(env!("CARGO_BIN_EXE_lanebreak"));
    let output = command.arg("mesh").args(arguments.split(' ')).output().unwrap();
    let table = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{table}{}", String::from_utf8_lossy(&output.stderr));
    table
}

fn figures(table: &str, contender: &str) -> Vec<f64> {
    let row = table.lines().find_map(|line| line.strip_prefix(&format!("{contender}  "))).expect(table);
    row.split_whitespace().map(|figure| figure.parse().unwrap()).collect()
}

fn assert_all_answered(table: &str, contenders: &[&str]) {
    for contender in contenders {
        let [rate, failed, _, _, _, _, packets, _] = figures(table, contender)[..] else { panic!("{table}") };
        assert!(rate > 0.0 && failed == 0.0 && packets > 0.0, "{table}");
    }
}

#[test]
fn a_small_mesh_has_every_call_answered_over_each_transport() {
    if !has_namespaces() {
        return;
    }
    assert_all_answered(&mesh("crowded --hosts 3 --rate 3000 --milliseconds 300"), &["lanebreak", "tcp"]);
}

#[test]
fn owners_answer_a_sparse_load_and_are_compared_with_both_kinds_of_tcp() {
    if !has_namespaces() {
        return;
    }
    let table = mesh("sparse --owners --hosts 2 --step-calls 4 --rate 1000 --milliseconds 300");
    assert_all_answered(&table, &["lanebreak+owners", "tcp+owners", "tcp"]);
    assert!(table.contains("owners over tcp: ") && table.contains("owners over tcp+owners: "), "{table}");
}

#[test]
fn a_saturated_mesh_compares_calls_a_second() {
    if !has_namespaces() {
        return;
    }
    let table = mesh("saturated --hosts 2 --cores 1 --step-calls 2 --milliseconds 300");
    assert_all_answered(&table, &["lanebreak", "tcp"]);
    let (_, ratios) = table.split_once("lanebreak over tcp:  calls a second ").expect(&table);
    let ratio: f64 = ratios.split(' ').next().unwrap().parse().unwrap();
    let [ours, tcps] = ["lanebreak", "tcp"].map(|contender| figures(&table, contender)[0]);
    // The rows count calls by when they began, and the ratio by when they ended. They differ by the 32 that are open.
    let slack = 32.0 / 0.3 + 1.0;
    let (least, most) = ((ours - slack) / (tcps + slack), (ours + slack) / (tcps - slack).max(0.0));
    assert!((least - 0.01..=most + 0.01).contains(&ratio), "{table}");
}

/// The server's core bounds these figures, however quick or busy the machine is.
#[test]
fn a_server_at_twenty_times_its_capacity_loses_calls_and_finishes_no_more_than_its_core_allows() {
    if !has_namespaces() || std::thread::available_parallelism().unwrap().get() < 2 {
        return;
    }
    let load = "overload --hosts 3 --burn-microseconds 50000 --times 20 --light 20";
    let table = mesh(&format!("{load} --warm-up-milliseconds 0 --milliseconds 500 --transport tcp"));
    let row = Vec::from_iter(table.lines().last().unwrap().split_whitespace());
    let [calls, good, whole, failed, unknown] = [1, 2, 3, 4, 5].map(|at| row[at].parse::<f64>().unwrap());
    // No more calls can have ended than the core has had time for, since the start a second before.
    assert!(calls > 100.0 && good <= 60.0 && whole == good, "{table}");
    assert!(failed > 0.0 && unknown == failed, "{table}");
    let (_, light_calls) = row[8].split_once('/').expect(&table);
    assert!(light_calls.parse::<u32>().unwrap() > 0, "{table}");
}

#[test]
fn blocking_handlers_answer_a_burst_that_fits() {
    if !has_namespaces() {
        return;
    }
    let load = "crowded --hosts 2 --rate 600 --step-calls 2 --blocking --burst 2 --warm-up-milliseconds 100";
    let table = mesh(&format!("{load} --milliseconds 300 --transport lanebreak"));
    let row = Vec::from_iter(table.lines().last().unwrap().split_whitespace());
    let [calls, failed, recovery] = [1, 4, 9].map(|at| row[at].parse::<f64>().unwrap());
    assert!(calls > 0.0 && failed == 0.0 && recovery <= 0.3, "{table}");
}
