//! What the table of congestion control needs of the lab: a shared port, a CPU quota, and TCP's word on a load.

use lanebreak_workload::{Action, Fault, History, MS, Row, SECOND, Topology, Workload};

use crate::support::*;

fn last_end_ns(history: &History) -> u64 {
    history.calls.iter().filter_map(|call| call.ended_ns).max().unwrap()
}

/// Each message alone needs 160 ms of the link.
#[test]
fn the_endpoints_of_a_machine_share_its_port_in_the_kernel_rack_and_in_the_simulator() {
    let pull = |src, dst| Row { response_bytes: 2_000_000, ..call(0, src, dst) };
    let topology =
        Topology { endpoints_per_machine: vec![2, 1], private_memory: true, ..Topology::new(1, 4, 0.1, 1.0) };
    let workload = Workload { topology, ..workload([pull(0, 2), pull(1, 3)]) };
    let folders = Folders::new(&workload);
    expect_exit(&mut folders.lab(), 2);
    expect_exit(lanebreak().arg("sim").arg(folders.input()).arg("--out").arg(folders.out()), 0);
    let mut histories = vec![History::read(&folders.out(), &workload).unwrap()];
    for transport in ["lanebreak", "tcp"].into_iter().filter(|_| has_namespaces()) {
        histories.push(run(&workload, &["--rack", "kernel", "--transport", transport]).clone());
    }
    for history in histories {
        assert_all_ok(&history);
        assert!(last_end_ns(&history) > 320 * MS, "{:?}", history.calls);
    }
}

/// A quota of a millionth of a core is used up by the first call, and its debt outlasts the fault.
#[test]
fn a_host_that_has_used_its_quota_is_stopped_until_the_quota_ends() {
    let quota = Fault { value: 1e-4, ..Fault::outage(0, Action::Quota, 0, SECOND) };
    let workload = Workload { faults: vec![quota], ..workload([call(100, 1, 0), call(700, 1, 0)]) };
    let history = run(&workload, &["--warm"]);
    assert_all_ok(&history);
    assert!(last_end_ns(&history) > SECOND, "{:?}", history.calls);
}

#[test]
fn a_load_does_not_fit_if_a_call_over_tcp_takes_too_long() {
    for (service_ns, code) in [(0, 0), (1_300 * MS, 1)].into_iter().filter(|_| has_namespaces()) {
        let folders = Folders::new(&workload([Row { service_ns, ..call(0, 1, 0) }]));
        expect_exit(lanebreak().arg("sim").arg(folders.input()).arg("--out").arg(folders.out()), 0);
        expect_exit(lanebreak().arg("fits").arg(folders.out()), code);
    }
}

#[test]
fn the_simulator_keeps_a_run_only_if_it_failed() {
    for (service_ns, kept) in [(0, 0), (3 * SECOND, 1)] {
        let folders = Folders::new(&workload([Row { service_ns, ..call(0, 1, 0) }]));
        let (failed, mut sim) = (tempfile::tempdir().unwrap(), lanebreak());
        sim.arg("sim")
            .arg(folders.input())
            .arg("--out")
            .arg(folders.out())
            .env("FAILED_LOADS", failed.path());
        expect_exit(&mut sim, 0);
        let runs = Vec::from_iter(failed.path().read_dir().unwrap().map(|entry| entry.unwrap().path()));
        assert_eq!(runs.len(), kept);
        runs.iter().for_each(|run| _ = lanebreak_workload::check(run).unwrap());
    }
}
