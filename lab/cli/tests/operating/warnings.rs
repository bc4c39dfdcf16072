//! What a serving command warns of.

use std::process::Command;

use lanebreak_test_support::in_own_network;
use rustix::process::Signal;

use crate::support::*;

/// All that a server says after the address, which must come first.
fn log_of_a_server(filter: Option<&str>) -> String {
    let site = Site::new();
    let mut command = site.command("serve served --listen 127.0.0.1:7400");
    let mut server =
        Process::start(command.env_remove("LANEBREAK_LOG").envs(filter.map(|it| ("LANEBREAK_LOG", it))));
    assert_eq!(server.wait_for(""), "listening on 127.0.0.1:7400");
    server.signal(Signal::TERM);
    server.last_words()
}

#[test]
fn a_warning_from_the_start_is_printed_unless_the_log_is_turned_down() {
    in_own_network(|| {
        let folder = format!("/dev/shm/lanebreak-{}-watermarks", rustix::process::geteuid().as_raw());
        let make_read_only = r#"mkdir -p -m 700 "$0" && mount -t tmpfs -o ro,mode=700 tmpfs "$0""#;
        assert!(Command::new("sh").args(["-c", make_read_only, &folder]).status().unwrap().success());
        assert_says(&log_of_a_server(None), "write to /dev/shm");
        for filter in ["", " ", "warning", "true", "1", "h2=debug", "h2=debug,", "lanebreak=", "WARN"] {
            assert!(log_of_a_server(Some(filter)).contains("write to /dev/shm"), "{filter:?}");
        }
        for filter in ["off", "error", "lanebreak=off"] {
            assert_eq!(log_of_a_server(Some(filter)), "draining\n");
        }
    });
}

#[test]
fn a_filter_that_cannot_be_read_is_reported() {
    let said = expect_exit(Site::new().command("keygen").env("LANEBREAK_LOG", "lanebreak=loud"), 0);
    assert_says(&said, "cannot use LANEBREAK_LOG");
}
