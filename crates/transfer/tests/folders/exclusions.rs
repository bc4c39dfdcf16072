//! Copies that leave a part of their folder out, and the errors that say which part to.

use std::os::unix::net::UnixListener;

use lanebreak_transfer::{FolderId, FolderOptions};

use super::logs::amid_steady_writes;
use super::*;

fn without(patterns: &[&str]) -> FolderOptions {
    FolderOptions::default().exclude(patterns.iter().copied()).unwrap()
}

#[test]
fn a_folder_is_copied_without_a_log_that_is_open_and_growing() {
    let (host, other) = (Host::slow_server(), Host::server(builder()));
    let (saved, log) = (contents(&host.path("model")), host.path("model/train.log"));
    let id = FolderId::of(host.path("model"), FolderOptions::default()).unwrap();
    let _open = fs::File::create(&log).unwrap();
    assert_eq!(FolderId::of(host.path("model"), without(&["*.log"])).unwrap(), id);
    amid_steady_writes(&log, b"line\n", |name| {
        let name = format!("pushed/{name}");
        host.endpoint.push_folder_with(
            other.endpoint.address(),
            &name,
            host.path("model"),
            without(&["*.log"]),
        )
    })
    .unwrap();
    amid_steady_writes(&log, b"line\n", |name| {
        other.endpoint.pull_folder_with(
            host.endpoint.address(),
            "model",
            other.path(name),
            without(&["*.log"]),
        )
    })
    .unwrap();
    assert!(other.has("pushed/copy-0", &saved) && other.has("copy-0", &saved));
}

#[test]
fn each_puller_gets_what_its_own_patterns_leave() {
    let (host, other) = (Host::server(builder()), Host::client());
    let make = "mkdir -p m/a/logs m/b && cd m && touch x.log a/x.log a/keep.log a/logs/1 b/logs top b/top && ln -s a link";
    assert!(sh(&host.path(""), make));
    let _socket = UnixListener::bind(host.path("m/socket")).unwrap();
    let pull = |to, patterns| {
        other.endpoint.pull_folder_with(host.endpoint.address(), "m", other.path(to), without(patterns))
    };
    let (one, two) = (
        pull("one", &["*.log", "!keep.log", "logs/", "/top", "link/", "socket"]),
        pull("two", &["/*", "!top"]),
    );
    finish(one).and(finish(two)).unwrap();
    let paths = |name| Vec::from_iter(contents(&other.path(name)).into_keys());
    assert_eq!(paths("one"), ["a", "a/keep.log", "b", "b/logs", "b/top"].map(PathBuf::from));
    assert_eq!(paths("two"), [PathBuf::from("top")]);
}

#[test]
fn bad_patterns_are_refused() {
    let nested = "{".repeat(2_000) + "a" + &"}".repeat(2_000);
    for pattern in ["", "#log", "./log", "[z-a]", &"x".repeat(4_096), &nested] {
        assert!(FolderOptions::default().exclude([pattern]).is_err(), "{pattern:.20}");
    }
}

#[test]
fn a_push_names_the_file_that_has_changed() {
    let (host, other) = (Host::slow_server(), Host::server(builder()));
    let mut push = host.push(&other, "model", "copy");
    has_begun(&push);
    push.cancel();
    push.wait().unwrap_err();
    write(host.path("model/progress"), 1);
    push.resume();
    assert!(matches!(push.wait(), Err(TransferError::Changed)));
    assert_eq!(push.changed_file().unwrap(), "progress");
}

#[test]
fn a_dead_mount_that_is_excluded_holds_up_no_copy() {
    use std::io::Read;
    use std::process::{Command, Stdio};
    lanebreak_test_support::in_own_network(|| {
        let (host, other) = (Host::server(builder()), Host::server(builder()));
        write(host.path("run/weights"), 10);
        // Nobody reads the device, so every request to the mount hangs until this shell's input is closed.
        let mount = "mount -i -t fuse -o fd=3,rootmode=40000,user_id=0,group_id=0 dead run/dataset";
        let line = format!("mkdir run/dataset && exec 3<>/dev/fuse && {mount} && echo && cat");
        let mut command = Command::new("sh");
        command.args(["-c", &line]).current_dir(&host.root).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut daemon = command.spawn().unwrap();
        if daemon.stdout.take().unwrap().read(&mut [0]).unwrap() == 0 {
            daemon.wait().unwrap();
            return lanebreak_test_support::skip("it needs /dev/fuse");
        }
        fn end<T>(mut copy: Transfer<T>) {
            let result = lanebreak::block_for(std::pin::Pin::new(&mut copy), Duration::from_secs(20));
            result.expect("it hangs").unwrap();
        }
        for (pattern, name) in [("dataset", "first"), ("dataset/", "second")] {
            let options = || FolderOptions::default().exclude([pattern]).unwrap();
            let (here, there) = (host.endpoint.address(), other.endpoint.address());
            end(host.endpoint.push_folder_with(
                there,
                &format!("pushed-{name}"),
                host.path("run"),
                options(),
            ));
            end(other.endpoint.pull_folder_with(here, "run", other.path(name), options()));
            assert_eq!(names(&other.path(name)), ["weights"]);
        }
        daemon.wait().unwrap();
        assert!(sh(host.root.path(), "umount -l -c run/dataset"));
    });
}
