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
    // All three figures are rounded.
    assert!(
        ((ours - 1.0) / (tcps + 1.0) - 0.01..(ours + 1.0) / (tcps - 1.0) + 0.01).contains(&ratio),
        "{table}"
    );
}
