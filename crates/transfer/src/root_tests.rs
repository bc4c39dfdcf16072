use std::fs;
use std::os::unix::fs::{PermissionsExt, chroot, symlink};
use std::process::Command;

use lanebreak_test_support::{expect_failure, in_own_network, in_own_process, skip};
use tempfile::TempDir;

use super::*;

/// Whether `root` can be used by one who may not enter `private`.
#[allow(unsafe_code)]
fn is_usable_without(private: &Path, root: &Root) -> bool {
    let set_mode = |mode| fs::set_permissions(private, PermissionsExt::from_mode(mode)).unwrap();
    let try_it = || {
        // SAFETY: it takes no pointer. Root gives up its rights over files, in this thread alone.
        unsafe { libc::setfsuid(65_534) };
        root.folder().is_ok()
    };
    set_mode(0);
    let is_usable = std::thread::scope(|scope| scope.spawn(try_it).join().unwrap());
    set_mode(0o700);
    is_usable
}

#[test]
fn a_server_that_may_not_look_at_its_path_still_notices_a_rename_or_a_switched_link() {
    let outer = TempDir::new().unwrap();
    let [first, second, link, to_link] =
        ["first", "second", "link", "to-link"].map(|name| outer.path().join(name));
    fs::create_dir_all(first.join("inner")).unwrap();
    symlink(&first, &link).unwrap();
    symlink("link", &to_link).unwrap();
    let roots = [&first, &link.join(""), &link.join("inner"), &to_link].map(|path| Root::open(path).unwrap());
    let usable = || roots.each_ref().map(|root| is_usable_without(outer.path(), root));
    assert_eq!(usable(), [true; 4]);

    fs::rename(&first, &second).unwrap();
    assert_eq!(usable(), [false; 4]);
    fs::rename(&second, &first).unwrap();
    assert_eq!(usable(), [true; 4]);

    fs::create_dir(&second).unwrap();
    fs::remove_file(&link).unwrap();
    symlink(&second, &link).unwrap();
    assert_eq!(usable(), [true, false, false, false]);
}

#[test]
fn a_server_that_may_not_look_at_its_path_notices_a_mount_over_it() {
    let test = || {
        let (outer, other) = (TempDir::new().unwrap(), TempDir::new().unwrap());
        let served = outer.path().join("served");
        fs::create_dir(&served).unwrap();
        let root = Root::open(&served).unwrap();
        assert!(
            Command::new("mount").arg("--bind").args([other.path(), &served]).status().unwrap().success()
        );
        let is_usable = is_usable_without(outer.path(), &root);
        assert!(Command::new("umount").arg(&served).status().unwrap().success());
        assert!(!is_usable, "it went on beneath the mount");
    };
    in_own_network(|| {
        expect_failure("bug-a-server-that-cannot-look-misses-a-mount", "beneath the mount", test)
    });
}

#[test]
fn a_server_that_may_not_look_at_its_path_goes_on_when_a_link_is_made_anew_as_it_was() {
    let outer = TempDir::new().unwrap();
    let link = outer.path().join("link");
    fs::create_dir(outer.path().join("served")).unwrap();
    symlink("served", &link).unwrap();
    let root = Root::open(&link).unwrap();
    fs::remove_file(&link).unwrap();
    symlink("served", &link).unwrap();
    assert!(root.folder().is_ok());
    expect_failure("bug-a-server-that-cannot-look-misses-a-mount", "it refused", || {
        assert!(is_usable_without(outer.path(), &root), "it refused");
    });
}

#[test]
fn a_path_that_has_become_a_loop_leads_to_no_folder() {
    let outer = TempDir::new().unwrap();
    let link = outer.path().join("link");
    fs::create_dir(outer.path().join("served")).unwrap();
    symlink(".", &link).unwrap();
    let root = Root::open(&link.join("served")).unwrap();
    fs::remove_file(&link).unwrap();
    symlink("link", &link).unwrap();
    assert!(root.folder().is_err());
}

#[test]
fn a_server_keeps_its_folder_when_it_shuts_itself_in_with_chroot() {
    in_own_process(|| {
        let served = TempDir::new().unwrap();
        let root = Root::open(served.path()).unwrap();
        std::env::set_current_dir("/").unwrap();
        if chroot(&served).is_err() {
            return skip("it needs root");
        }
        let is_usable = root.folder().is_ok();
        chroot(".").unwrap();
        assert!(is_usable);
    });
}
