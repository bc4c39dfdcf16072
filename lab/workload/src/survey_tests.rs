use super::{Finding, Survey, Yardstick};
use crate::{Action, CallRecord, Execution, Fault, History, Host, MS, Outcome, Row, Topology, Workload};

/// A step of one call, and a pull.
fn workload() -> Workload {
    let step = Row { step: Some(0), ..Row::new(0, Host(0), Host(1), 1, 1) };
    let trace = vec![step, Row::new(0, Host(0), Host(1), 1, 1_000_000)];
    Workload { trace, ..Workload::new(Topology::new(1, 2, 1.0, 1.0)) }
}

fn history(calls: &[(u64, Outcome)]) -> History {
    let call = |&(ms, outcome)| CallRecord { issued_ns: Some(0), ended_ns: Some(ms * MS), outcome };
    let execution = |row| Execution { row, host: Host(1), incarnation: 0, at_ns: 0, intact: true };
    let executions = (0..calls.len()).map(execution).collect();
    History { calls: calls.iter().map(call).collect(), executions, ..History::default() }
}

fn finding(seed: u64, pull: Outcome, tcp_ms: Option<u64>) -> Finding {
    let (with, without) = (history(&[(3, Outcome::Ok), (9, pull)]), history(&[(2, Outcome::Ok)]));
    let over_tcp = tcp_ms.map(|ms| history(&[(1, Outcome::Ok), (ms, Outcome::Ok)]));
    let short = workload().without_bulk();
    let yardstick = over_tcp.as_ref().map_or(Yardstick::WithoutBulk(&short, &without), Yardstick::Tcp);
    Finding::new(seed, &workload(), &with, yardstick)
}

#[test]
fn a_survey_gives_the_share_with_no_error_the_cost_of_bulk_and_errors_by_kind() {
    let report = Survey(vec![finding(7, Outcome::Ok, None), finding(8, Outcome::Unknown, None)]).to_string();
    assert!(report.contains("| **all** | 2 | 1 (50%) | 1.50 |"), "{report}");
    assert!(report.contains("| pulls ended unknown | no fault | 1 | 1 | 8 |"), "{report}");
}

#[test]
fn an_error_counts_only_if_tcp_carried_the_load_in_time() {
    let failed = |tcp_ms| finding(1, Outcome::Unknown, tcp_ms).has_failed();
    assert!(failed(None) && failed(Some(1_200)) && !failed(Some(1_201)));
}

#[test]
fn a_stall_fails_a_load_that_fits_though_it_has_a_fault() {
    let jittery = Workload { faults: vec![Fault::outage(0, Action::Jitter, 0, MS)], ..workload() };
    let mut stalled = history(&[(3, Outcome::Ok), (600, Outcome::Ok)]);
    let over_tcp = stalled.clone();
    stalled.counters.longest_stall_ms = Some(500.0);
    assert!(Finding::new(1, &jittery, &stalled, Yardstick::Tcp(&over_tcp)).has_failed());
}

#[test]
fn steps_are_compared_with_tcps_on_the_seeds_that_fit() {
    let findings = [(Outcome::Ok, 9), (Outcome::Unknown, 9), (Outcome::Unknown, 1_201)];
    let report = Survey(findings.map(|(pull, tcp_ms)| finding(1, pull, Some(tcp_ms))).into()).to_string();
    assert!(report.contains("| **all** | 2 | 1 (50%) | 3.00 |"), "{report}");
    assert!(report.contains("500 ms: 1 of 2 seeds") && report.contains("TCP's: 0 of 2 seeds"), "{report}");
}

#[test]
fn a_reserved_seed_is_never_named() {
    let report = Survey(vec![finding(1_234_567, Outcome::Unknown, None)]).to_string();
    assert!(report.contains("pulls ended unknown") && !report.contains("1234567"), "{report}");
}
