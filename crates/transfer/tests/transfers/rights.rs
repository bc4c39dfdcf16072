//! A replacement is never more readable than what it replaces, and neither is its draft.

use std::fs::{self, Permissions};
use std::io::Read;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown, symlink};
use std::process::{Command, Stdio};

use lanebreak_test_support::{forked_child_finishes, in_own_process, skip};
use rustix::fs::XattrFlags;

use crate::*;

const NOBODY: u32 = 65_534;
const OTHER: u32 = 4_242;
const ACCESS: &str = "system.posix_acl_access";

fn file_with_mode(folder: &TempDir, mode: u32) -> PathBuf {
    let path = folder.path().join("a");
    fs::write(&path, "old").and_then(|()| fs::set_permissions(&path, Permissions::from_mode(mode))).unwrap();
    path
}

fn mode_of(path: &Path) -> u32 {
    fs::metadata(path).unwrap().mode() & 0o7777
}

/// Replaces the file "a" by a push and then by a pull, and runs `check` after each.
fn replace_both_ways(there: &TempDir, check: impl Fn()) {
    let (server, client) = (serve(folder(there)), bind(builder()));
    client.push(server.address(), "a", "pushed").wait().unwrap();
    check();
    client.push(server.address(), "source", "pulled").wait().unwrap();
    client.pull_to_file(server.address(), "source", there.path().join("a")).wait().unwrap();
    assert_eq!(fs::read(there.path().join("a")).unwrap(), b"pulled");
    check();
}

/// An ACL by which the owner may read and write, `OTHER` has `named`, the group nothing, and all others `others`.
fn acl(named: u16, others: u16) -> Vec<u8> {
    let entries = [
        (1_u16, 6, u32::MAX),
        (2, named, OTHER),
        (4, 0, u32::MAX),
        (0x10, 4, u32::MAX),
        (0x20, others, u32::MAX),
    ];
    let encode = |(tag, rights, id): (u16, u16, u32)| {
        [&tag.to_le_bytes()[..], &rights.to_le_bytes(), &id.to_le_bytes()].concat()
    };
    [2_u32.to_le_bytes().to_vec(), entries.map(encode).concat()].concat()
}

fn acl_of(path: &Path) -> Option<Vec<u8>> {
    let mut value = [0; 256];
    rustix::fs::getxattr(path, ACCESS, &mut value).ok().map(|length| value[..length].into())
}

#[test]
fn a_replacement_keeps_its_mode_but_for_the_set_id_bits_and_a_new_file_gets_the_usual_one() {
    for mode in [0o600, 0o640, 0o400, 0o664, 0o6750] {
        let there = TempDir::new().unwrap();
        let path = file_with_mode(&there, mode);
        replace_both_ways(&there, || assert_eq!(mode_of(&path), mode & 0o777));
        fs::write(there.path().join("usual"), "").unwrap();
        assert_eq!(mode_of(&there.path().join("source")), mode_of(&there.path().join("usual")));
    }
}

#[test]
fn what_replaces_a_link_is_no_more_readable_than_the_file_that_the_link_led_to() {
    let (there, elsewhere) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    symlink(file_with_mode(&elsewhere, 0o600), there.path().join("a")).unwrap();
    replace_both_ways(&there, || assert_eq!(mode_of(&there.path().join("a")), 0o600));
}

#[test]
fn a_draft_is_private_even_if_it_resumes_from_one_that_was_not_and_takes_the_mode_of_the_moment() {
    let there = TempDir::new().unwrap();
    drop(written(&folder(&there), "a", b"new"));
    let path = file_with_mode(&there, 0o644);
    let draft = folder(&there).draft("a", 3).unwrap();
    assert_eq!(Vec::from_iter(drafts_in(there.path()).iter().map(|draft| mode_of(draft))), [0o600]);
    fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
    draft.commit().unwrap();
    assert_eq!((mode_of(&path), fs::read(&path).unwrap()), (0o640, b"new".into()));
}

#[test]
fn a_replacement_has_the_acl_of_the_old_file_and_not_the_default_one_of_its_folder() {
    for old in [None, Some(acl(0, 4))] {
        let there = TempDir::new().unwrap();
        let path = file_with_mode(&there, 0o640);
        if rustix::fs::setxattr(there.path(), "system.posix_acl_default", &acl(4, 0), XattrFlags::empty())
            .is_err()
        {
            return skip("it needs ACLs");
        }
        old.iter().for_each(|acl| rustix::fs::setxattr(&path, ACCESS, acl, XattrFlags::empty()).unwrap());
        let mode = mode_of(&path);
        replace_both_ways(&there, || assert_eq!((acl_of(&path), mode_of(&path)), (old.clone(), mode)));
    }
}

/// Another user's file may also not be linked to, where `protected_hardlinks` is set.
#[test]
#[allow(unsafe_code)]
fn a_replacement_keeps_its_owner_and_group_or_else_loses_the_rights_of_the_group() {
    in_own_process(|| {
        let there = TempDir::new().unwrap();
        let path = file_with_mode(&there, 0o664);
        if chown(&path, Some(OTHER), Some(OTHER)).is_err() {
            return skip("it needs root");
        }
        let rights =
            || fs::metadata(&path).map(|facts| (facts.uid(), facts.gid(), facts.mode() & 0o777)).unwrap();
        replace_both_ways(&there, || assert_eq!(rights(), (OTHER, OTHER, 0o664)));
        chown(&there, Some(NOBODY), None).unwrap();
        // SAFETY: it takes no pointer.
        assert_eq!(unsafe { libc::seteuid(NOBODY) }, 0);
        written(&folder(&there), "a", b"new").commit().unwrap();
        assert_eq!(rights(), (NOBODY, 0, 0o644));
    });
}

#[test]
fn what_replaces_a_link_is_no_more_readable_than_the_folders_on_its_way_allowed() {
    for (guard, expected) in [(0o700, 0o600), (0o750, 0o640), (0o755, 0o644)] {
        for is_push in [true, false] {
            let there = TempDir::new().unwrap();
            let [link, private] = ["link", "private"].map(|name| there.path().join(name));
            file_with_mode(&there, 0o644);
            fs::create_dir(&private)
                .and_then(|()| fs::set_permissions(&private, Permissions::from_mode(guard)))
                .unwrap();
            symlink("../a", private.join("next")).and_then(|()| symlink("private/next", &link)).unwrap();
            let (server, client) = (serve(folder(&there)), bind(builder()));
            let peer = server.address();
            if is_push { client.push(peer, "link", "new") } else { client.pull_to_file(peer, "a", &link) }
                .wait()
                .unwrap();
            assert_eq!(mode_of(&link), expected, "behind {guard:o}");
        }
    }
}

#[test]
fn a_push_takes_no_rights_from_a_file_outside_the_served_folder() {
    let (there, outside) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    for (name, target) in [("a", file_with_mode(&outside, 0o757)), ("b", outside.path().join("absent"))] {
        fs::set_permissions(&outside, Permissions::from_mode(0o755)).unwrap();
        symlink(target, there.path().join(name)).unwrap();
        written(&folder(&there), name, b"new").commit().unwrap();
        assert_eq!(mode_of(&there.path().join(name)), 0o600);
    }
}

#[test]
fn a_replacement_whose_disk_fails_to_store_its_rights_is_not_committed() {
    use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};

    for call in [libc::SYS_fchown, libc::SYS_fchmod] {
        let there = TempDir::new().unwrap();
        let path = file_with_mode(&there, 0o644);
        let draft = written(&folder(&there), "a", b"new");
        let commit = move || {
            let (fails, machine) =
                (SeccompAction::Errno(libc::EDQUOT as u32), std::env::consts::ARCH.try_into().unwrap());
            let filter =
                SeccompFilter::new([(call, vec![])].into(), SeccompAction::Allow, fails, machine).unwrap();
            seccompiler::apply_filter(&BpfProgram::try_from(filter).unwrap()).unwrap();
            draft.commit()
        };
        std::thread::spawn(commit).join().unwrap().unwrap_err();
        assert_eq!(fs::read(path).unwrap(), b"old");
    }
}

#[test]
#[allow(unsafe_code)]
fn two_groups_that_a_user_namespace_cannot_name_are_not_taken_for_one() {
    in_own_process(|| {
        let there = TempDir::new().unwrap();
        let path = file_with_mode(&there, 0o640);
        if chown(&path, None, Some(OTHER)).and_then(|()| chown(&there, None, Some(OTHER + 1))).is_err() {
            return skip("it needs root");
        }
        fs::set_permissions(&there, Permissions::from_mode(0o2755)).unwrap();
        assert!(forked_child_finishes(|| {
            // SAFETY: it takes no pointer.
            assert_eq!(unsafe { libc::unshare(libc::CLONE_NEWUSER) }, 0);
            for (file, text) in [("uid_map", "0 0 1"), ("setgroups", "deny"), ("gid_map", "0 0 1")] {
                fs::write(Path::new("/proc/self").join(file), text).unwrap();
            }
            written(&folder(&there), "a", b"new").commit().unwrap();
        }));
        assert_eq!(mode_of(&path), 0o600);
    });
}

/// `check` is given the owner, the group and the mode of the new file.
#[allow(unsafe_code)]
fn replace_nobodys_file_in_a_user_namespace(mode: u32, check: impl FnOnce((u32, u32, u32))) {
    in_own_process(|| {
        let there = TempDir::new().unwrap();
        let path = file_with_mode(&there, mode);
        if chown(&path, Some(NOBODY), Some(NOBODY)).is_err() {
            return skip("it needs root");
        }
        let mut holder = Command::new("unshare");
        holder.args(["--user", "sh", "-c", "echo && cat"]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut holder = holder.spawn().unwrap();
        holder.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        let of_holder = |name: &str| format!("/proc/{}/{name}", holder.id());
        ["uid_map", "gid_map"].iter().for_each(|map| fs::write(of_holder(map), "0 0 65536").unwrap());
        let namespace = fs::File::open(of_holder("ns/user")).unwrap();
        holder.wait().unwrap();
        assert!(forked_child_finishes(|| {
            // SAFETY: it takes no pointer.
            assert_eq!(unsafe { libc::setns(namespace.as_raw_fd(), libc::CLONE_NEWUSER) }, 0);
            written(&folder(&there), "a", b"new").commit().unwrap();
        }));
        let facts = fs::metadata(&path).unwrap();
        check((facts.uid(), facts.gid(), mode_of(&path)));
    });
}

#[test]
fn nobody_keeps_its_file_in_a_user_namespace_that_maps_it() {
    replace_nobodys_file_in_a_user_namespace(0o640, |rights| assert_eq!(rights, (NOBODY, NOBODY, 0o640)));
}

#[test]
fn nogroup_keeps_its_right_to_write_in_a_user_namespace_that_maps_it() {
    replace_nobodys_file_in_a_user_namespace(0o660, |(owner, group, mode)| {
        assert_eq!((owner, mode & !0o060), (NOBODY, 0o600));
        lanebreak_test_support::expect_failure(
            "bug-nogroup-loses-its-rights-in-a-user-namespace",
            "is lost",
            || assert!((group, mode) == (NOBODY, 0o660), "it is lost"),
        );
    });
}
