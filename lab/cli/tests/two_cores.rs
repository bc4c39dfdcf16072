//! A file of its own, because the other tests of the lab would take most of its two cores.

#[path = "common/judged.rs"]
mod judged;

use std::process::Command;

use lanebreak_workload::Workload;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::judged::Run;

#[test]
fn on_two_cores_an_overload_breaks_no_promise() {
    run_on_two_cores("overload");
}

#[test]
#[ignore = "a long check: its 320 hosts need two cores that nothing else uses"]
fn on_two_cores_a_crash_breaks_no_promise() {
    run_on_two_cores("crash");
}

/// The summary must first say that the scenario is scaled down.
fn run_on_two_cores(scenario: &str) {
    let (folder, mut lab) = (tempfile::tempdir().unwrap(), Command::new(env!("CARGO_BIN_EXE_lanebreak")));
    let (allowed, mut two, out) =
        (sched_getaffinity(None).unwrap(), CpuSet::new(), folder.path().join("out"));
    (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).take(2).for_each(|core| two.set(core));
    sched_setaffinity(None, &two).unwrap();
    let said = Run::keeping_promises(lab.args(["lab", scenario, "--out"]).arg(&out), &out).said;
    assert!(said.starts_with("WARNING: This machine is too small") && said.contains("scaled down"), "{said}");
    assert!(Workload::read(&out).unwrap().topology.link_gbps < 1.0);
}
