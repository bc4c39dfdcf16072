//! `lanebreak host` and `lanebreak merge`, with addresses on loopback standing in for machines.

use std::fs;
use std::path::Path;
use std::process::{self, Child, Command};
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::{Duration, SystemTime};

use lanebreak_workload::{Action, History, Outcome, Target, Workload};

use crate::support::{Folders, assert_all_ok, call, expect_exit, lanebreak, mixed_calls, workload};

struct Machines {
    folders: Folders,
    workload: Workload,
    start_at: SystemTime,
}

impl Machines {
    fn new(workload: Workload) -> Self {
        static RUNS: AtomicU8 = AtomicU8::new(1);
        let (folders, run) = (Folders::new(&workload), RUNS.fetch_add(1, Relaxed));
        let port = 10_000 + process::id() % 10_000 * 2;
        let peers = (1..=4).map(|host| format!("127.0.{run}.{host}:{port}\n"));
        fs::write(folders.root().join("peers"), String::from_iter(peers)).unwrap();
        fs::write(folders.root().join("key"), expect_exit(lanebreak().arg("keygen"), 0)).unwrap();
        Self { folders, workload, start_at: SystemTime::now() + Duration::from_secs(3) }
    }

    fn start(&self, host: u32, disk: &str) -> Child {
        let start_at = self.start_at.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_secs_f64();
        let mut command = self.command("host");
        command.args(["--index", &host.to_string(), "--peers", "peers", "--start-at", &start_at.to_string()]);
        command.arg("--out").arg(Path::new("disks").join(disk));
        command.env("LANEBREAK_KEY_FILE", "key").spawn().unwrap()
    }

    fn start_all(&self) -> Vec<Child> {
        (0..4).map(|host| self.start(host, "first")).collect()
    }

    fn sleep_until_ms(&self, trace_ms: u64) {
        let at = self.start_at + Duration::from_millis(trace_ms);
        sleep(at.duration_since(SystemTime::now()).unwrap_or_default());
    }

    fn command(&self, subcommand: &str) -> Command {
        let mut command = lanebreak();
        command.current_dir(self.folders.root()).args([subcommand, "input"]);
        command
    }

    #[track_caller]
    fn merge(&self, arguments: &[&str], code: i32) -> String {
        expect_exit(self.command("merge").args(arguments).args(["--out", "out"]), code)
    }

    #[track_caller]
    fn finish(&self, hosts: Vec<Child>) -> History {
        hosts.into_iter().for_each(|mut host| assert!(host.wait().unwrap().success()));
        self.merge(&["disks"], 0);
        History::read(&self.folders.out(), &self.workload).unwrap()
    }
}

/// Host 0 serves and calls, is killed, misses a call of its own, and comes back with its records on `disk`.
fn with_a_restart(disk: &str) -> (Machines, History) {
    let rows = [call(0, 1, 0), call(0, 0, 2), call(2_500, 0, 2), call(6_000, 1, 0), call(6_000, 0, 2)];
    let machines = Machines::new(workload(rows));
    let mut hosts = machines.start_all();
    machines.sleep_until_ms(1_500);
    hosts[0].kill().unwrap();
    hosts[0].wait().unwrap();
    machines.sleep_until_ms(3_000);
    hosts[0] = machines.start(0, disk);

    let history = machines.finish(hosts);
    let kills = history.events.iter().filter(|event| event.action == Action::Kill);
    assert_eq!(Vec::from_iter(kills.map(|event| event.target)), [Target::One(0)]);
    let outcomes = Vec::from_iter(history.calls.iter().map(|call| call.outcome));
    assert_eq!(outcomes, [Outcome::Ok, Outcome::Ok, Outcome::CallerDown, Outcome::Ok, Outcome::Ok]);
    (machines, history)
}

#[test]
fn the_records_of_separate_hosts_make_one_history_but_only_all_of_them_and_of_one_run() {
    let machines = Machines::new(workload(mixed_calls()));
    assert_all_ok(&machines.finish(machines.start_all()));

    assert!(machines.merge(&["disks", "--seed", "2"], 1).contains("another scenario, seed or scale"));
    assert!(machines.merge(&["disks", "disks"], 1).contains("given twice"));
    assert!(machines.merge(&["disks/first/host-0.records"], 1).contains("host 1 left no records"));
}

#[test]
fn a_killed_host_goes_on_with_its_records() {
    let (_, history) = with_a_restart("first");
    let served = history.executions.iter().filter(|execution| execution.host.0 == 0);
    assert_eq!(Vec::from_iter(served.map(|execution| execution.incarnation)), [0, 1]);
}

#[test]
fn a_replaced_machine_needs_the_records_of_the_old_one_too() {
    let (machines, _) = with_a_restart("second");
    fs::remove_file(machines.folders.root().join("disks/first/host-0.records")).unwrap();
    assert!(machines.merge(&["disks"], 1).contains("row 0 is ok with 0 executions"));
}

#[test]
fn a_second_process_of_a_host_waits_for_the_first_to_end_and_then_takes_over() {
    let machines = Machines::new(workload([call(0, 1, 0), call(4_000, 1, 0)]));
    let mut hosts = machines.start_all();
    machines.sleep_until_ms(500);
    let mut second = machines.start(0, "first");
    machines.sleep_until_ms(2_000);
    assert!(second.try_wait().unwrap().is_none(), "it did not wait");
    hosts[0].kill().unwrap();
    hosts[0].wait().unwrap();
    hosts[0] = second;

    let executions = machines.finish(hosts).executions;
    assert_eq!(Vec::from_iter(executions.iter().map(|execution| execution.incarnation)), [0, 1]);
}
