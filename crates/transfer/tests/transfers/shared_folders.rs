//! Commits on network file systems, and beside other servers.

use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::process::Command;

use lanebreak_test_support::{expect_failure, in_own_network};

use crate::remote_file::{RemoteFile, Request, SMB_ACL};
use crate::turns::{contents, with_an_old_file};
use crate::*;

#[test]
fn an_object_that_is_deleted_while_a_commit_on_a_network_file_system_has_stopped_stays_deleted() {
    in_own_network(|| {
        let (there, (tell, told)) = (with_an_old_file(), std::sync::mpsc::channel());
        let Some(_) = crate::turns::commit_held(there.path(), move |path| {
            fs::remove_file(path.join("a")).unwrap();
            Folder::open(path).unwrap().version("a").unwrap();
            tell.send(fs::read_to_string(path.join("a")).ok()).unwrap();
        }) else {
            return;
        };
        assert_eq!(told.recv().unwrap(), None, "it is back");
    });
}

/// What a host leaves that is killed at its rename of "first" over a private file, once the name has been emptied.
fn after_a_killed_commit() -> Option<TempDir> {
    let (there, copy) = (with_an_old_file(), TempDir::new().unwrap());
    fs::set_permissions(there.path().join("a"), PermissionsExt::from_mode(0o600)).unwrap();
    let to = copy.path().to_owned();
    let copy_all = move |path: &Path| _ = Command::new("cp").arg("-aT").args([path, &to]).status();
    crate::turns::commit_held(there.path(), copy_all)?.unwrap();
    fs::remove_file(copy.path().join("a")).unwrap();
    Some(copy)
}

#[test]
fn a_pull_neither_finds_nor_misses_an_object_that_a_killed_commit_may_have_removed() {
    in_own_network(|| {
        let Some(there) = after_a_killed_commit() else { return };
        let (servers, client) = ([folder(&there), folder(&there).read_only()].map(serve), bind(builder()));
        let pull = |server: &Endpoint| client.pull(server.address(), "a").wait();
        for error in servers.iter().map(|server| pull(server).unwrap_err().to_string()) {
            let old = error.split(' ').find(|word| word.ends_with(".old")).expect(&error);
            assert_eq!(fs::read(there.path().join(old)).unwrap(), b"old");
        }
        fs::remove_dir_all(drafts_in(there.path())[0].ancestors().nth(2).unwrap()).unwrap();
        assert!(matches!(pull(&servers[0]), Err(TransferError::NotFound { .. })));
    });
}

#[test]
fn an_object_can_be_pulled_after_a_host_has_died_within_its_rename() {
    in_own_network(|| {
        let Some(there) = after_a_killed_commit() else { return };
        let server = serve(folder(&there));
        let pulled = bind(builder()).pull(server.address(), "a").wait();
        assert!(pulled.iter().all(|bytes| bytes == "old" || bytes == "first"), "{pulled:?}");
        expect_failure("bug-pulls-fail-after-a-host-dies-within-a-rename", "stopped half way", || {
            drop(pulled.unwrap())
        });
    });
}

#[test]
fn the_push_after_a_killed_commit_never_shows_that_ones_file_and_keeps_its_rights() {
    in_own_network(|| {
        let (Some(there), (tell, told)) = (after_a_killed_commit(), std::sync::mpsc::channel()) else {
            return;
        };
        crate::turns::remove_the_turn(there.path());
        let path = there.path().join("a");
        let mounted = RemoteFile::mount_refusing(File::open(&there).unwrap(), move |_| {
            tell.send(fs::read_to_string(&path).ok()?).ok().and(None)
        });
        written(&Folder::open(mounted.as_ref().unwrap().path()).unwrap(), "a", b"next").commit().unwrap();
        assert_eq!(told.try_iter().find(|seen| seen != "next"), None);
        let mode = fs::metadata(there.path().join("a")).unwrap().mode() & 0o777;
        assert_eq!((&*contents(there.path()), mode), ("next", 0o600));
    });
}

#[test]
fn a_daemon_with_a_cache_of_its_own_lets_no_push_replace_a_later_one() {
    no_push_replaces_a_later_one_through_a_daemon(Duration::ZERO);
}

#[test]
fn a_daemon_that_lists_a_folder_slowly_lets_no_push_replace_a_later_one() {
    no_push_replaces_a_later_one_through_a_daemon(Duration::from_millis(1_200));
}

/// The outer mount's daemon works on the inner mount, whose cache is out of a transfer's reach.
fn no_push_replaces_a_later_one_through_a_daemon(listing_time: Duration) {
    in_own_network(move || {
        let there = TempDir::new().unwrap();
        let Some(inner) = RemoteFile::mount(File::open(&there).unwrap()) else { return };
        let outer =
            RemoteFile::mount_listing_slowly(File::open(inner.path()).unwrap(), listing_time).unwrap();
        let (gate, client) = (Gate::shut(), bind(builder()));
        let server = serve(gate.before(Folder::open(outer.path()).unwrap()));
        let mut earlier = client.push(server.address(), "a", "earlier");
        gate.wait_until_reached();
        written(&folder(&there), "a", b"later").commit().unwrap();
        gate.open();
        let result = earlier.wait();
        assert!(result.is_err() && contents(there.path()) == "later", "it has replaced the later one");
    });
}

/// Such a server takes no turn. It has finished its draft, has had its last look at the object, and is then paused.
#[test]
fn a_paused_commit_of_a_server_from_before_the_turn_replaces_no_later_push() {
    for is_shared in [false, true] {
        let there = with_an_old_file();
        let gate = format!(".lanebreak-draft-{}", &blake3::hash(b"a").to_hex()[..32]);
        let finished = there.path().join(if is_shared {
            fs::write(there.path().join(&gate), "").unwrap();
            format!("{gate}.0123456789abcdef")
        } else {
            format!("{gate}-{:x}", there.path().metadata().unwrap().ino())
        });
        fs::write(&finished, "earlier").unwrap();
        written(&folder(&there), "a", b"later").commit().unwrap();
        assert!(fs::rename(finished, there.path().join("a")).is_err(), "it has replaced the later one");
        assert_eq!(contents(there.path()), "later");
    }
}

#[test]
fn a_folder_is_not_copied_without_a_file_that_a_stopped_commit_has_moved_out_of_its_way() {
    in_own_network(|| {
        let (there, (tell, told)) = (with_an_old_file(), std::sync::mpsc::channel());
        let Some(_) = crate::turns::commit_held(there.path(), move |path| {
            fs::remove_file(path.join("a")).unwrap();
            let (server, here) = (serve(Folder::open(path).unwrap()), TempDir::new().unwrap());
            let pulled = bind(builder()).pull_folder(server.address(), "", here.path().join("copy")).wait();
            tell.send(pulled.map(drop)).unwrap();
        }) else {
            return;
        };
        assert!(told.recv().unwrap().unwrap_err().to_string().contains("has stopped half way"));
    });
}

#[test]
fn on_smb_a_replacement_gets_the_old_files_acl() {
    in_own_network(|| {
        let (there, mut acl) = (with_an_old_file(), [0; 7]);
        let path = there.path().join("a");
        if rustix::fs::setxattr(&path, SMB_ACL, b"private", rustix::fs::XattrFlags::empty()).is_err() {
            return lanebreak_test_support::skip("it needs extended attributes");
        }
        let Some(share) = RemoteFile::mount(File::open(&there).unwrap()) else { return };
        written(&Folder::open(share.path()).unwrap(), "a", b"new").commit().unwrap();
        assert_eq!((rustix::fs::getxattr(&path, SMB_ACL, &mut acl), &acl), (Ok(7), b"private"));
    });
}

#[test]
fn a_folders_copy_has_the_files_that_another_host_has_just_added_or_replaced() {
    in_own_network(|| {
        let (there, here) = (with_an_old_file(), TempDir::new().unwrap());
        let Some(mounted) = RemoteFile::mount(File::open(&there).unwrap()) else { return };
        assert!(contents(&mounted.path()) == "old" && !mounted.path().join("b").exists());
        ["a", "b"].into_iter().for_each(|name| written(&folder(&there), name, b"new").commit().unwrap());
        let (server, copy) = (serve(Folder::open(mounted.path()).unwrap()), here.path().join("copy"));
        bind(builder()).pull_folder(server.address(), "", &copy).wait().unwrap();
        assert_eq!(
            ["a", "b"].map(|name| fs::read_to_string(copy.join(name)).unwrap_or_default()),
            ["new"; 2]
        );
    });
}

/// As the client of SMB does for a moment, after another host has replaced the file.
#[test]
fn a_pull_tries_again_if_its_file_cannot_be_opened_as_invalid() {
    in_own_network(|| {
        let (there, mut errors) = (with_an_old_file(), [libc::EINVAL; 6].into_iter());
        let refusal =
            move |request: Request<'_>| matches!(request, Request::Open).then(|| errors.next()).flatten();
        let Some(mounted) = RemoteFile::mount_refusing(File::open(&there).unwrap(), refusal) else { return };
        let server = serve(Folder::open(mounted.path()).unwrap());
        assert_eq!(bind(builder()).pull(server.address(), "a").wait().unwrap(), "old");
    });
}

#[test]
fn a_folder_that_this_host_has_seen_empty_is_pushed_with_what_another_host_has_saved_since() {
    in_own_network(|| {
        let (disk, there) = (TempDir::new().unwrap(), TempDir::new().unwrap());
        let Some(host) = RemoteFile::mount_keeping_listings(File::open(&disk).unwrap()) else { return };
        // The first listing makes the kernel ask for the folder's times once more.
        (0..2).for_each(|_| assert_eq!(fs::read_dir(host.path()).unwrap().count(), 0));
        std::thread::sleep(Duration::from_millis(1_100));
        fs::write(disk.path().join("rank0"), "saved").unwrap();
        let server = serve(folder(&there));
        bind(builder()).push_folder(server.address(), "copy", host.path()).wait().unwrap();
        assert_eq!(fs::read(there.path().join("copy/rank0")).unwrap(), b"saved");
    });
}

/// The outer mount's daemon gets its listings from the inner mount's cache, as sshfs does from its own.
#[test]
fn a_folders_copy_has_a_file_that_a_daemons_own_cache_of_listings_lacks() {
    in_own_network(|| {
        let (there, here) = (with_an_old_file(), TempDir::new().unwrap());
        let Some(inner) = RemoteFile::mount_keeping_listings(File::open(&there).unwrap()) else { return };
        let outer = RemoteFile::mount(File::open(inner.path()).unwrap()).unwrap();
        let (server, client) = (serve(Folder::open(outer.path()).unwrap()), bind(builder()));
        let pull = |name| client.pull_folder(server.address(), "", here.path().join(name)).wait().map(drop);
        pull("first").unwrap();
        written(&folder(&there), "b", b"later").commit().unwrap();
        let is_confirmed = pull("second").is_ok();
        expect_failure("bug-a-daemons-cached-listing-hides-files-from-a-copy", "lacks a file", || {
            assert!(!is_confirmed || here.path().join("second/b").exists(), "the copy lacks a file");
        });
    });
}
