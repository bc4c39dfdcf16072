//! Whatever happens to the file of a link's counters, calls go on and nobody's data is written to (rule B7).

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;

use lanebreak::Endpoint;
use lanebreak_test_support::{forked_child_finishes, in_own_network};
use rustix::process::{Resource, Rlimit, setrlimit};

use crate::hosts::*;
use crate::pull;

fn sh(line: &str) {
    assert!(Command::new("sh").args(["-ec", line]).status().unwrap().success(), "SETUP: `{line}`");
}

/// Runs `test` in a process whose `/dev/shm` and `/run` are its own, and have room for a few pages each.
fn with_own_folders(test: fn()) {
    if has_hosts() {
        in_own_network(|| {
            sh("for folder in /dev/shm /run; do mount -t tmpfs -o size=64k tmpfs $folder; done");
            test();
        });
    }
}

/// A server, and another host that pulls from it.
struct Cable {
    near: Host,
    server: Endpoint,
}

impl Cable {
    fn new() -> Self {
        let [far, near] = pair(1_000, 1_500);
        Self { near, server: far.bind(server(), "10.99.0.1:7400") }
    }

    /// A new endpoint, which has pulled one long message.
    fn puller(&self) -> Endpoint {
        let client = self.near.bind(builder().link_gbps(1.0), "0.0.0.0:0");
        self.pull_with(&client);
        client
    }

    fn pull_with(&self, client: &Endpoint) {
        let (client, to): (_, SocketAddr) = (client.clone(), self.server.address());
        assert!(self.near.run(move || pull(&client, to, MB)), "the message did not come whole");
    }
}

fn counters() -> Vec<PathBuf> {
    let paths = fs::read_dir("/dev/shm").unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| !path.to_string_lossy().ends_with("-watermarks")).collect()
}

fn the_counter() -> PathBuf {
    let [file] = counters().try_into().expect("there is one counter");
    file
}

fn count_in(file: &Path) -> u64 {
    fs::read(file).unwrap().as_chunks().0.iter().copied().map(u64::from_ne_bytes).sum()
}

/// As a program does that takes its signals with `sigwait` or `signalfd`. Threads that it then starts inherit this.
fn block_all_signals() {
    // SAFETY: the set is filled before it is used, and the old one is not asked for.
    unsafe {
        let mut all = std::mem::zeroed();
        libc::sigfillset(&raw mut all);
        libc::pthread_sigmask(libc::SIG_BLOCK, &raw const all, std::ptr::null_mut());
    }
}

#[test]
fn endpoints_on_one_interface_count_in_one_file_and_those_on_loopback_in_none() {
    with_own_folders(|| {
        let (server, client) = (server().bind("127.0.0.1:0").unwrap(), builder().bind("0.0.0.0:0").unwrap());
        assert!(pull(&client, server.address(), MB));
        assert_eq!(counters().len(), 0);
        let cable = Cable::new();
        let _pullers = [cable.puller(), cable.puller()];
        let counted = count_in(&the_counter()) as usize;
        assert!(counted > 3 * MB / 2, "only {counted} bytes were counted");
    });
}

#[test]
fn a_full_folder_costs_only_the_sharing_whatever_a_program_does_with_signals() {
    with_own_folders(|| {
        sh("! cat /dev/zero > /dev/shm/filling 2> /dev/null");
        block_all_signals();
        let cable = Cable::new();
        cable.puller();
    });
}

#[test]
fn a_counter_may_be_overwritten_truncated_and_deleted_under_a_program_that_blocks_signals() {
    with_own_folders(|| {
        block_all_signals();
        let cable = Cable::new();
        let (client, file) = (cable.puller(), the_counter());
        let file = file.display();
        for harm in [format!("printf garbage! 1<> {file}"), format!(": > {file}"), format!("rm {file}")] {
            sh(&harm);
            cable.pull_with(&client);
            cable.puller();
        }
    });
}

#[test]
fn a_program_that_may_write_no_file_works_without_counters() {
    with_own_folders(|| {
        let cable = Cable::new();
        let to = cable.server.address();
        assert!(cable.near.run(move || {
            forked_child_finishes(|| {
                setrlimit(Resource::Fsize, Rlimit { current: Some(0), maximum: Some(0) }).unwrap();
                assert!(pull(&builder().bind("0.0.0.0:0").unwrap(), to, MB));
            })
        }));
    });
}

#[test]
fn what_is_not_a_counter_is_left_alone() {
    with_own_folders(|| {
        let cable = Cable::new();
        drop(cable.puller());
        let file = the_counter();
        let (data, long) = ("printf somebody", "somebody".repeat(65));
        for (make, kept) in [
            (format!("{data} > /run/data; ln -s /run/data $file"), Some("somebody")),
            (format!("{data} > /dev/shm/data; ln /dev/shm/data $file"), Some("somebody")),
            (format!("{data} > $file; chown 1 $file"), Some("somebody")),
            (format!("printf {long} > $file"), Some(&long)),
            ("mkfifo $file".into(), None),
            ("mkdir $file".into(), None),
            ("mount -t tmpfs -o ro tmpfs /dev/shm".into(), None),
        ] {
            sh(&format!("file={}; rm -r /dev/shm/*; {make}", file.display()));
            drop(cable.puller());
            if let Some(kept) = kept {
                assert_eq!(fs::read(&file).unwrap(), kept.as_bytes(), "after `{make}`");
            }
        }
    });
}

#[test]
fn a_forked_child_counts_beside_its_parent() {
    with_own_folders(|| {
        let cable = Cable::new();
        let (_parents, to) = (cable.puller(), cable.server.address());
        let before = count_in(&the_counter());
        assert!(cable.near.run(move || {
            forked_child_finishes(|| assert!(pull(&builder().bind("0.0.0.0:0").unwrap(), to, MB)))
        }));
        assert!(count_in(&the_counter()) > before + MB as u64 / 2);
    });
}

#[test]
fn endpoints_of_different_networks_meet_in_the_shared_folder() {
    with_own_folders(|| {
        fs::create_dir_all("/run/lanebreak/links").unwrap();
        let cables = [Cable::new(), Cable::new()];
        let _pullers = cables.each_ref().map(Cable::puller);
        let counted = count_in(Path::new("/run/lanebreak/links/wire")) as usize;
        assert!(counted > 3 * MB / 2, "only {counted} bytes were counted");
        assert_eq!(counters().len(), 0);
    });
}
