//! The commands in a pipeline.

use std::fs::File;
use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Child, Command};
use std::sync::Mutex;

use lanebreak::{KEY_FILE_VARIABLE, Key};
use rustix::process::Signal;

use crate::address::own_address;
use crate::signal::signal;
use crate::support::*;

#[test]
fn a_command_whose_reader_has_gone_exits_without_a_word() {
    for arguments in [&["keygen"][..], &["bench", "--only", "round-trip", "--milliseconds", "1"]] {
        let (_, unread) = std::io::pipe().unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_lanebreak"));
        assert_eq!(expect_exit(command.args(arguments).stdout(unread), 141), "");
    }
}

#[test]
fn the_keys_may_come_from_a_pipe() {
    let site = Site::new();
    let with_piped_keys = |words: &str| {
        let (reader, mut writer) = std::io::pipe().unwrap();
        writeln!(writer, "{}", site.key.to_hex()).unwrap();
        let mut command = site.command(words);
        command.env(KEY_FILE_VARIABLE, "/dev/stdin").stdin(reader);
        command
    };
    let mut server = Process::start(&mut with_piped_keys("serve served --listen 127.0.0.1:0"));
    let peer = server.wait_for("listening on ");
    server.signal(Signal::HUP);
    server.wait_for("no key file to reload");
    expect_exit(&mut with_piped_keys(&format!("cp keys {peer}/")), 0);
}

struct Killed(Mutex<Child>);

impl Drop for Killed {
    fn drop(&mut self) {
        let mut child = self.0.lock().unwrap();
        let _ = child.kill().and_then(|()| child.wait());
    }
}

#[test]
fn a_server_reloads_and_drains_though_its_log_is_gone_full_or_stuck() {
    let (_unread, mut stuck) = UnixStream::pair().unwrap();
    stuck.set_nonblocking(true).unwrap();
    while stuck.write(&[0; 4_096]).is_ok() {}
    stuck.set_nonblocking(false).unwrap();
    let gone = || OwnedFd::from(std::io::pipe().unwrap().1);
    let full = || OwnedFd::from(File::create("/dev/full").unwrap());
    for (words, log, filter) in [
        ("cache --memory 1MiB --metrics 127.0.0.1:0", gone(), None),
        ("proxy out --upstream 127.0.0.1:1", full(), Some("lanebreak=debug")),
        ("serve served", stuck.into(), Some("lanebreak=debug")),
    ] {
        let (site, new, address) = (Site::new(), Key::generate(), own_address());
        let mut command = site.command(&format!("{words} --listen {address}"));
        command.envs(filter.map(|filter| ("LANEBREAK_LOG", filter))).stderr(log);
        let server = Killed(command.spawn().unwrap().into());
        let accepts = |key: &Key| {
            let caller = site.builder().keys(key.clone()).bind("127.0.0.1:0").unwrap();
            caller.ping(address, "").wait().is_ok()
        };
        eventually("it serves", || accepts(&site.key));
        site.write_keys(&[&new]);
        signal(&server.0.lock().unwrap(), Signal::HUP);
        eventually("it takes the new key", || accepts(&new));
        signal(&server.0.lock().unwrap(), Signal::TERM);
        let status = || server.0.lock().unwrap().try_wait().unwrap();
        eventually("it exits", || status().is_some());
        assert_eq!(status().unwrap().code(), Some(0), "{words}");
    }
}

#[test]
fn a_command_whose_output_is_on_a_full_disk_says_so_and_a_good_copy_still_succeeds() {
    let site = Site::new();
    let (_server, peer) = site.serve("127.0.0.1:0", "");
    for (words, code) in [(format!("cp keys {peer}/"), 0), ("keygen".into(), 1), (format!("ping {peer}"), 1)]
    {
        let said = expect_exit(site.command(&words).stdout(File::create("/dev/full").unwrap()), code);
        assert!(said.contains("No space left") && !said.contains("panicked"), "{said}");
    }
}
