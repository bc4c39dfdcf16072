use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;
use std::time::Duration;

use lanebreak_runner::Machine;
use lanebreak_workload::{History, Host, MS, Outcome, Row, Topology, Workload};
use tempfile::TempDir;

pub use crate::exit::expect_exit;
pub use crate::judged::Run;

/// The command. While the tests hold the cores, no lab polls on them.
pub fn lanebreak() -> Command {
    static CORES: LazyLock<Machine> = LazyLock::new(|| Machine::claim().unwrap());
    LazyLock::force(&CORES);
    Command::new(env!("CARGO_BIN_EXE_lanebreak"))
}

/// Two racks of two hosts.
pub fn workload(rows: impl IntoIterator<Item = Row>) -> Workload {
    let mut trace = Vec::from_iter(rows);
    trace.sort_by_key(|row| row.start_ns);
    Workload { trace, ..Workload::new(Topology::new(2, 2, 1.0, 10.0)) }
}

pub fn call(start_ms: u64, src: u32, dst: u32) -> Row {
    Row::new(start_ms * MS, Host(src), Host(dst), 100, 100)
}

/// Calls in and between the racks, with every pairing of tiny, short and long messages.
pub fn mixed_calls() -> impl Iterator<Item = Row> {
    let sizes = [1, 2048, 2049, 150_000];
    (0..48).map(move |nth: usize| Row {
        request_bytes: sizes[nth % 4],
        response_bytes: sizes[nth / 4 % 4],
        ..call(10 * nth as u64, 1 + nth as u32 % 3, 0)
    })
}

/// A workload's input folder, and a folder for its results.
pub struct Folders(TempDir);

impl Folders {
    pub fn new(workload: &Workload) -> Self {
        let folders = Self(tempfile::tempdir().unwrap());
        workload.write(&folders.input()).unwrap();
        folders
    }

    pub fn root(&self) -> &Path {
        self.0.path()
    }

    pub fn input(&self) -> PathBuf {
        self.root().join("input")
    }

    pub fn out(&self) -> PathBuf {
        self.root().join("out")
    }

    pub fn lab(&self) -> Command {
        let mut command = lanebreak();
        command.arg("lab").arg(self.input()).arg("--out").arg(self.out());
        command
    }
}

/// Runs the lab, which must find every promise kept.
#[track_caller]
pub fn run(workload: &Workload, flags: &[&str]) -> Run {
    let folders = Folders::new(workload);
    let run = Run::keeping_promises(folders.lab().args(flags), &folders.out());
    println!("{flags:?}: {:?}", run.events);
    run
}

pub const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Whether this user may make network namespaces. If not, the test that asks is to be skipped.
pub fn has_namespaces() -> bool {
    let namespace = lanebreak_switch::Namespace::new();
    namespace.inspect_err(|error| lanebreak_test_support::skip(&error.to_string())).is_ok()
}

pub fn outcomes(history: &History) -> Vec<Outcome> {
    history.calls.iter().map(|call| call.outcome).collect()
}

#[track_caller]
pub fn assert_all_ok(history: &History) {
    assert_eq!(outcomes(history), vec![Outcome::Ok; history.calls.len()]);
    assert_eq!(history.executions.len(), history.calls.len());
}
