//! Hosts that have less processor time than their calls need.

use lanebreak_test_support::expect_excess;
use lanebreak_workload::{Action, Outcome, Topology};

use crate::loads::{Load, Steps, assert_no_errors, rack};

const BUG: &str = "bug-a-host-short-of-processor-time-collapses";
const SECONDS: u64 = 6;

/// Four hosts call each other, and the first `throttled` have 12% of a core, as in `lanebreak figures quota`.
fn mesh(name: &'static str, calls_per_s: u64, throttled: u32) -> Load {
    let steps = Steps::new(0..SECONDS * 1_000, calls_per_s, 0..4, 0..4).of(12);
    let steps = Steps { request_bytes: 1_000, response_bytes: 1_000, ..steps };
    Load::new(name, Topology { host_cores: 2, crowded_cores: true, kernel_ports: true, ..rack(4) }, steps)
        .with(Action::Quota, 0..throttled, 0..60_000, 12.0)
}

/// On real processes TCP carries this load.
#[test]
fn a_mesh_with_one_throttled_host_fails_no_call() {
    expect_excess(BUG, "calls failed", mesh("quota", 24_000, 1).most_failed(), 0..=75_000);
}

/// P25.
#[test]
fn steps_that_call_a_throttled_host_are_shed_whole_or_not_at_all() {
    let (workload, history) = mesh("quota", 24_000, 1).run(1);
    let calls = Vec::from_iter(workload.trace.iter().zip(&history.calls));
    let steps = calls.chunk_by(|a, b| a.0.step == b.0.step).filter(|step| {
        step.iter().any(|(_, call)| call.outcome == Outcome::NotExecuted)
            && step.iter().any(|(_, call)| !call.outcome.is_error())
    });
    expect_excess("bug-a-step-can-be-shed-in-part", "steps were shed in part", steps.count(), 0..=9_000);
}

#[test]
fn throttled_hosts_that_are_offered_too_much_still_carry_what_fits() {
    const FITTING_PER_S: u64 = 8_000;
    assert_no_errors(&[mesh("quotas-fitting", FITTING_PER_S, 4)]);
    let shortfall = mesh("quotas-overloaded", 3 * FITTING_PER_S, 4).worst(|_, history| {
        let succeeded = history.calls.iter().filter(|call| !call.outcome.is_error()).count() as u64;
        FITTING_PER_S.saturating_sub(succeeded / SECONDS)
    });
    expect_excess(BUG, "calls a second too few succeeded", shortfall, 0..=6_000);
}
#[test]
fn tmp_quota() { //TMP
    let (workload, history) = mesh("quota", 24_000, 1).run(1);
    let calls = Vec::from_iter(workload.trace.iter().zip(&history.calls));
    let steps = Vec::from_iter(calls.chunk_by(|a, b| a.0.step == b.0.step));
    println!("steps {} whole {} part {} failed {} unknown {}", steps.len(), steps.iter().filter(|s| s.iter().all(|c| !c.1.outcome.is_error())).count(), steps.iter().filter(|s| s.iter().any(|c| c.1.outcome == Outcome::NotExecuted) && s.iter().any(|c| !c.1.outcome.is_error())).count(), calls.iter().filter(|c| c.1.outcome.is_error()).count(), calls.iter().filter(|c| c.1.outcome == Outcome::Unknown).count());
}
