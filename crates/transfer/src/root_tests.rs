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

fn run(command: &str, arguments: &[&Path]) {
    assert!(Command::new(command).args(arguments).status().unwrap().success());
}

/// Whether `root` can be used after `chroot`. That needs a process of its own.
fn is_usable_within(jail: &Path, root: &Root) -> bool {
    std::env::set_current_dir("/").unwrap();
    chroot(jail).unwrap();
    let is_usable = root.folder().is_ok();
    chroot(".").unwrap();
    is_usable
}

#[test]
fn a_server_that_may_not_look_at_its_path_notices_a_mount_over_it() {
    in_own_network(|| {
        let (outer, other) = (TempDir::new().unwrap(), TempDir::new().unwrap());
        let at = |path| outer.path().join(path);
        for folder in ["a b\\c/served/inner", "a b\\c/serve", "links"] {
            fs::create_dir_all(at(folder)).unwrap();
        }
        symlink("../a b\\c/served", at("links/link")).unwrap();
        let root = Root::open(&at("links/link")).unwrap();
        let usable = || [is_usable_without(outer.path(), &root), is_usable_within(other.path(), &root)];
        let (in_the_way, beside) =
            (["a b\\c/served", "a b\\c", "links"], ["a b\\c/served/inner", "a b\\c/serve"]);
        for point in in_the_way.into_iter().chain(beside) {
            run("mount", &["--bind".as_ref(), other.path(), &at(point)]);
            let (at_first, again) = (usable(), usable());
            run("umount", &[&at(point)]);
            assert_eq!([at_first, again], [[beside.contains(&point); 2]; 2], "with a mount at {point}");
            assert_eq!(usable(), [true; 2]);
        }
    });
}

#[test]
fn a_server_that_has_called_chroot_notices_a_rename_or_a_switched_link() {
    in_own_network(|| {
        for changed in ["above/served", "above", "link", "link to be removed"] {
            let outer = TempDir::new().unwrap();
            let at = |path| outer.path().join(path);
            fs::create_dir_all(at("above/served/inner")).unwrap();
            symlink("link to be removed", at("link")).unwrap();
            symlink("above/served", at("link to be removed")).unwrap();
            let (root, jail) = (Root::open(&at("link")).unwrap(), TempDir::new().unwrap());
            fs::rename(at("above/served/inner"), at("beside")).unwrap();
            assert!(is_usable_within(&at("above/served"), &root) && is_usable_within(jail.path(), &root));
            match changed {
                "link to be removed" => fs::remove_file(at(changed)).unwrap(),
                _ => fs::rename(at(changed), at("archive")).unwrap(),
            }
            assert!(!is_usable_within(jail.path(), &root), "it missed {changed}");
        }
    });
}

#[test]
fn a_server_that_has_no_proc_does_not_go_on_with_a_folder_that_may_have_been_renamed() {
    in_own_network(|| {
        let outer = TempDir::new().unwrap();
        let served = outer.path().join("served");
        fs::create_dir(&served).unwrap();
        let with_proc = Root::open(&served).unwrap();
        run("mount", &["-t", "tmpfs", "none", "/proc"].map(Path::new));
        let without = Root::open(&served).unwrap();
        assert!(without.folder().is_ok() && is_usable_without(outer.path(), &with_proc));
        fs::rename(&served, outer.path().join("archive")).unwrap();
        assert_eq!([with_proc, without].map(|root| is_usable_without(outer.path(), &root)), [false; 2]);
    });
}

#[test]
fn a_server_that_may_look_at_a_link_but_not_follow_it_goes_on_when_that_is_made_anew_as_it_was() {
    let outer = TempDir::new().unwrap();
    fs::set_permissions(&outer, PermissionsExt::from_mode(0o755)).unwrap();
    let [link, private] = ["link", "private"].map(|name| outer.path().join(name));
    ["served", "other"].into_iter().for_each(|name| fs::create_dir_all(private.join(name)).unwrap());
    symlink("private/served", &link).unwrap();
    let root = Root::open(&link).unwrap();
    for target in ["private/served", "private/other", "private/served"] {
        fs::remove_file(&link).unwrap();
        symlink(target, &link).unwrap();
        assert_eq!(is_usable_without(&private, &root), target == "private/served");
    }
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
