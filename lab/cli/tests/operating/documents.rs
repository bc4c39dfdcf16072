//! Runs the `sh` blocks of the operators' documents, each document as one script. Their Rust runs as doctests.

use std::fs;
use std::os::unix::fs::symlink;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process_group};

use crate::support::*;

fn run_examples(document: &str) {
    let (site, text) = (Site::new(), fs::read_to_string(repository().join(document)).unwrap());
    let blocks = text.split("```sh\n").skip(1).map(|rest| rest.split_once("```").unwrap().0);
    let can_run = |block: &&str| {
        ["tshark", "promtool", "curl"].iter().all(|tool| !block.contains(tool) || has_tool(tool))
    };
    // An address of its own, so that the documents' ports are free.
    let address = format!("127.{}.{}.1", fastrand::u8(100..), fastrand::u8(..));
    let script = blocks.filter(can_run).collect::<String>().replace("127.0.0.1", &address);
    assert!(!script.is_empty());

    symlink(repository().join("tools"), site.path("tools")).unwrap();
    let path =
        format!("{}:{}", Path::new(LANEBREAK).parent().unwrap().display(), std::env::var("PATH").unwrap());
    let log = fs::File::create(site.path("log")).unwrap();
    let mut bash = Command::new("bash");
    bash.args(["-euxo", "pipefail", "-c", &script])
        .current_dir(site.path("."))
        .env("PATH", path)
        .env("no_proxy", "*");
    let mut bash = bash.stdout(log.try_clone().unwrap()).stderr(log).process_group(0).spawn().unwrap();
    let status = bash.wait().unwrap();
    // A script that failed may have left its server.
    let _ = kill_process_group(Pid::from_child(&bash), Signal::KILL);
    assert!(status.success(), "{}", fs::read_to_string(site.path("log")).unwrap());
}

#[test]
fn the_commands_in_the_guide_to_transfers_work() {
    run_examples("docs/transfers.md");
}

#[test]
fn the_commands_in_the_guide_to_deploying_work() {
    run_examples("docs/deploying.md");
}

#[test]
fn the_commands_in_the_guide_to_the_lab_work() {
    run_examples("docs/lab.md");
}

#[test]
fn the_commands_in_the_guide_to_grpc_work() {
    run_examples("docs/grpc.md");
}
