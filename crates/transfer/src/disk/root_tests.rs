use std::fs;
use std::os::unix::fs::{PermissionsExt, chroot, symlink};
use std::process::Command;

use lanebreak_test_support::{in_own_network, in_own_process, skip};
use tempfile::TempDir;

use super::*;

#[test]
#[allow(unsafe_code)]
fn a_server_that_may_not_look_up_its_path_refuses_until_it_may() {
    let outer = TempDir::new().unwrap();
    fs::create_dir(outer.path().join("served")).unwrap();
    let root = Root::open(&outer.path().join("served")).unwrap();
    let set_mode = |mode| fs::set_permissions(&outer, PermissionsExt::from_mode(mode)).unwrap();
    let as_nobody = || {
        // SAFETY: it takes no pointer. Root gives up its rights over files, in this thread alone.
        unsafe { libc::setfsuid(65_534) };
        root.folder().map(drop)
    };
    let [refused, allowed] = [0, 0o755].map(|mode| {
        set_mode(mode);
        std::thread::scope(|scope| scope.spawn(as_nobody).join().unwrap())
    });
    assert!(refused.unwrap_err().to_string().contains("cannot look up the path"));
    allowed.unwrap();
}

#[test]
fn a_server_refuses_while_a_rename_a_link_or_a_mount_leads_its_path_elsewhere() {
    in_own_network(|| {
        let outer = TempDir::new().unwrap();
        let sh = |line| {
            assert!(Command::new("sh").args(["-c", line]).current_dir(&outer).status().unwrap().success())
        };
        sh("mkdir -p above/served/inner other/served && ln -s above link");
        let root = Root::open(&outer.path().join("link/served")).unwrap();
        for (change, undo) in [
            ("mv above/served archive", "mv archive above/served"),
            ("mv above archive", "mv archive above"),
            ("ln -sfn other link", "ln -sfn above link"),
            ("ln -sfn link link", "ln -sfn above link"),
            ("rm link", "ln -s above link"),
            ("mount --bind other above", "umount above"),
            ("mount --bind other above/served", "umount above/served"),
        ] {
            sh(change);
            assert!(root.folder().is_err(), "it missed `{change}`");
            sh(undo);
            root.folder().unwrap();
        }
    });
}

#[test]
fn a_server_serves_a_folder_that_it_opens_after_chroot_and_refuses_one_from_before() {
    in_own_process(|| {
        let served = TempDir::new().unwrap();
        symlink(".", served.path().join("link")).unwrap();
        let before = Root::open(served.path()).unwrap();
        std::env::set_current_dir("/").unwrap();
        if chroot(&served).is_err() {
            return skip("it needs root");
        }
        let results = [before.folder().map(drop), Root::open(Path::new("/link")).map(drop)];
        chroot(".").unwrap();
        let [before, after] = results;
        assert!(before.unwrap_err().to_string().contains("chroot"));
        after.unwrap();
    });
}
