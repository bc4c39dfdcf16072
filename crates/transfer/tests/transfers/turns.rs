//! A commit that stops while it has the turn, and file systems on which a rename or a link does less than it should.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{PermissionsExt, chown};
use std::sync::mpsc::channel;

use lanebreak_test_support::{in_own_network, in_own_process, skip};

use crate::remote_file::{RemoteFile, Request};
use crate::*;

pub fn with_an_old_file() -> TempDir {
    let there = TempDir::new().unwrap();
    fs::write(there.path().join("a"), "old").unwrap();
    there
}

pub fn contents(folder: &Path) -> String {
    fs::read_to_string(folder.join("a")).unwrap()
}

/// Commits "first" through a mount, whose server runs `at_the_rename` when it is asked to rename that into place.
pub fn commit_held(
    folder: &Path,
    at_the_rename: impl FnOnce(&Path) + Send + 'static,
) -> Option<io::Result<()>> {
    let (path, mut hook) = (folder.to_owned(), Some(at_the_rename));
    let held = RemoteFile::mount_with(File::open(folder).unwrap(), move |name| {
        hook.take_if(|_| name == c"a").into_iter().for_each(|hook| hook(&path));
    })?;
    Some(written(&Folder::open(held.path()).unwrap(), "a", b"first").commit())
}

pub fn remove_the_turn(folder: &Path) {
    fs::remove_dir_all(drafts_in(folder)[0].parent().unwrap()).unwrap();
}

#[test]
fn a_turn_of_another_host_fails_a_push_that_says_what_to_remove_and_its_holder_then_commits_nothing() {
    in_own_network(|| {
        let (there, (tell, told)) = (with_an_old_file(), channel());
        let Some(result) = commit_held(there.path(), move |path| {
            let (server, client) = (serve(Folder::open(path).unwrap()), bind(builder()));
            let push =
                || client.push(server.address(), "a", "second").wait().map_err(|error| error.to_string());
            let error = push().err().unwrap_or_default();
            let removed = fs::remove_dir_all(
                path.join(error.rsplit(' ').next().filter(|it| it.ends_with("/turn")).unwrap_or("-")),
            );
            tell.send((error, removed.is_ok(), push())).unwrap();
        }) else {
            return;
        };
        let (error, is_removed, pushed) = told.recv().unwrap();
        assert!(error.contains("if that host is down, remove") && is_removed, "{error}");
        assert_eq!((pushed, result.is_ok(), &*contents(there.path())), (Ok(()), false, "second"));
        assert_eq!(fs::read_dir(&there).unwrap().count(), 1);
    });
}

/// As the client of NFS does if a program on the holder's host has the file open.
#[test]
fn a_late_rename_that_removes_its_target_and_then_fails_loses_no_confirmed_file() {
    in_own_network(|| {
        for rivals in 0..3 {
            let there = with_an_old_file();
            let Some(result) = commit_held(there.path(), move |path| {
                remove_the_turn(path);
                for rival in 1..=rivals {
                    written(&Folder::open(path).unwrap(), "a", format!("{rival}").as_bytes())
                        .commit()
                        .unwrap();
                }
                fs::remove_file(path.join("a")).unwrap();
            }) else {
                return;
            };
            assert_eq!((result.is_ok(), &*contents(there.path())), (false, ["first", "1", "2"][rivals]));
            assert_eq!(fs::read_dir(&there).unwrap().count(), 1);
        }
    });
}

#[test]
fn an_earlier_push_does_not_take_the_name_while_a_late_rename_has_left_it_empty() {
    in_own_network(|| {
        let (there, (tell, told)) = (with_an_old_file(), channel());
        let Some(_) = commit_held(there.path(), move |path| {
            let store = Folder::open(path).unwrap();
            remove_the_turn(path);
            written(&store, "a", b"later").commit().unwrap();
            let version = store.version("a").unwrap();
            fs::remove_file(path.join("a")).unwrap();
            tell.send([version, store.version("a").unwrap()]).unwrap();
        }) else {
            return;
        };
        let [before, after] = told.recv().unwrap();
        assert!(before.is_some() && before == after);
    });
}

#[test]
fn a_pull_finds_a_file_that_a_slow_commit_has_moved_out_of_its_way() {
    in_own_network(|| {
        let (there, (tell, told), (ask, asked)) = (with_an_old_file(), channel(), channel());
        let (finish, finished) = channel::<()>();
        // The rename goes on once the reader has found the name empty many times, and the reader once the commit has ended.
        let mut requests = 0;
        let Some(other_host) = RemoteFile::mount_refusing(File::open(&there).unwrap(), move |_| {
            requests += 1;
            if requests == 100 {
                _ = (ask.send(()), finished.recv());
            }
            None
        }) else {
            return;
        };
        let server = serve(Folder::open(other_host.path()).unwrap());
        let peer = server.address();
        let result = commit_held(there.path(), move |path| {
            fs::remove_file(path.join("a")).unwrap();
            tell.send(bind(builder()).pull(peer, "a")).unwrap();
            _ = asked.recv_timeout(Duration::from_secs(20));
        });
        let (result, ()) = (result.unwrap(), drop(finish));
        assert_eq!(told.recv().unwrap().wait().unwrap(), "first");
        assert_eq!((result.is_ok(), &*contents(there.path())), (true, "first"));
        assert_eq!(fs::read_dir(&there).unwrap().count(), 1);
    });
}

#[test]
fn where_hard_links_are_forbidden_a_file_is_replaced_and_a_renamed_folder_keeps_its_old_one() {
    in_own_network(|| {
        for is_renamed in [false, true] {
            let there = TempDir::new().unwrap();
            let [step, archive] = ["step", "archive"].map(|name| there.path().join(name));
            fs::create_dir(&step).and_then(|()| fs::write(step.join("a"), "old")).unwrap();
            let ends_in = if is_renamed { archive.clone() } else { step.clone() };
            let Some(mounted) = RemoteFile::mount_refusing(File::open(&there).unwrap(), move |request| {
                if is_renamed && matches!(request, Request::RenameTo(name) if name == c"a") {
                    fs::rename(&step, &archive).unwrap();
                }
                matches!(request, Request::Link).then_some(libc::EPERM)
            }) else {
                return;
            };
            let (server, client) = (serve(Folder::open(mounted.path()).unwrap()), bind(builder()));
            let result = client.push(server.address(), "step/a", "new").wait();
            assert!(
                matches!(
                    (is_renamed, &result),
                    (false, Ok(())) | (true, Err(TransferError::Displaced { .. }))
                ),
                "{result:?}"
            );
            let files = fs::read_dir(ends_in)
                .unwrap()
                .map(|entry| fs::read_to_string(entry.unwrap().path()).unwrap());
            let mut files = Vec::from_iter(files);
            files.sort();
            assert_eq!(files, ["new", "old"][..1 + usize::from(is_renamed)]);
        }
    });
}

/// Runs `work` as a user who is in no group but their own. Use it in a process of the test's own, which is root's.
#[allow(unsafe_code)]
fn as_user<T>(user: u32, umask: u32, work: impl FnOnce() -> T) -> T {
    // SAFETY: the only pointer is to a list of no groups.
    unsafe {
        libc::umask(umask);
        assert_eq!([libc::setgroups(0, std::ptr::null()), libc::setegid(user), libc::seteuid(user)], [0; 3]);
        let result = work();
        assert_eq!([libc::seteuid(0), libc::setegid(0)], [0; 2]);
        libc::umask(0o022);
        result
    }
}

#[test]
fn in_a_folder_that_users_share_anothers_draft_is_no_obstacle_and_in_a_sticky_one_it_is_not_trusted() {
    in_own_process(|| {
        for (mode, is_replaced) in [(0o777, true), (0o1777, false)] {
            let there = with_an_old_file();
            fs::set_permissions(&there, PermissionsExt::from_mode(mode)).unwrap();
            if chown(there.path().join("a"), Some(4_242), None).is_err() {
                return skip("it needs root");
            }
            let store = folder(&there);
            as_user(65_534, 0o022, || drop(written(&store, "a", b"planted")));
            let result = as_user(4_242, 0o022, || {
                let mut draft = store.draft("a", 3)?;
                assert_eq!(draft.held(), 0);
                draft.write_at(0, b"new").and_then(|()| draft.commit())
            });
            assert_eq!(result.is_ok(), is_replaced, "{result:?}");
            assert_eq!(contents(there.path()), if is_replaced { "new" } else { "old" });
        }
    });
}

#[test]
fn a_umask_that_is_meant_for_files_does_not_shut_a_user_out_of_their_own_draft() {
    in_own_process(|| {
        let there = TempDir::new().unwrap();
        fs::set_permissions(&there, PermissionsExt::from_mode(0o1777)).unwrap();
        if !rustix::process::geteuid().is_root() {
            return skip("it needs root");
        }
        as_user(4_242, 0o177, || written(&folder(&there), "a", b"new").commit()).unwrap();
        assert_eq!(fs::metadata(there.path().join("a")).unwrap().permissions().mode() & 0o777, 0o600);
    });
}

/// A process of this host has died with the turn, under an earlier boot.
#[test]
fn a_host_that_has_restarted_frees_its_turn_and_resumes() {
    let there = with_an_old_file();
    drop(written(&folder(&there), "a", b"new"));
    let draft = drafts_in(there.path()).remove(0);
    let id = draft.file_name().unwrap().to_str().unwrap();
    let earlier_id = id.replace(id.split('.').nth(1).unwrap(), "earlier");
    let turn = draft.parent().unwrap().with_file_name("turn");
    fs::rename(draft.parent().unwrap(), &turn)
        .and_then(|()| fs::rename(turn.join(id), turn.join(earlier_id)))
        .unwrap();
    folder(&there).draft("a", 3).unwrap().commit().unwrap();
    assert_eq!((&*contents(there.path()), fs::read_dir(&there).unwrap().count()), ("new", 1));
}

/// A container has died with the turn. The next has another name, and its file system another device number.
#[test]
fn a_local_file_system_that_is_mounted_anew_has_its_turn_freed() {
    let there = TempDir::new_in("/dev/shm").unwrap();
    drop(written(&folder(&there), "a", b"new"));
    let draft = drafts_in(there.path()).remove(0);
    let id = draft.file_name().unwrap().to_str().unwrap();
    let [_host, boot, _mount, random] = id.split('.').collect::<Vec<_>>()[..] else { panic!("{id}") };
    let turn = draft.parent().unwrap().with_file_name("turn");
    fs::rename(draft.parent().unwrap(), &turn).unwrap();
    fs::rename(turn.join(id), turn.join(format!("earlier.{boot}.0.{random}"))).unwrap();
    folder(&there).draft("a", 3).unwrap().commit().unwrap();
    assert_eq!((&*contents(there.path()), fs::read_dir(&there).unwrap().count()), ("new", 1));
}

#[test]
fn a_rename_that_fails_leaves_the_destination_as_it_was() {
    in_own_network(|| {
        for there in [TempDir::new().unwrap(), with_an_old_file()] {
            let before = fs::read(there.path().join("a")).ok();
            let Some(mounted) = RemoteFile::mount_refusing(File::open(&there).unwrap(), |request| {
                matches!(request, Request::RenameTo(name) if name == c"a").then_some(libc::EIO)
            }) else {
                return;
            };
            let store = Folder::open(mounted.path()).unwrap();
            written(&store, "a", b"new").commit().unwrap_err();
            assert_eq!(
                (fs::read(there.path().join("a")).ok(), store.draft("a", 3).unwrap().held()),
                (before, 3)
            );
        }
    });
}

#[test]
fn a_link_in_place_of_the_hidden_folder_is_removed_and_not_followed() {
    let (there, outside) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    drop(written(&folder(&there), "a", b"new"));
    let hidden = fs::read_dir(&there).unwrap().next().unwrap().unwrap().path();
    fs::remove_dir_all(&hidden).and_then(|()| std::os::unix::fs::symlink(&outside, &hidden)).unwrap();
    let (server, client) = (serve(folder(&there)), bind(builder()));
    assert!(matches!(client.pull(server.address(), "a").wait(), Err(TransferError::NotFound { .. })));
    client.push(server.address(), "a", "new").wait().unwrap();
    assert_eq!([&there, &outside].map(|folder| fs::read_dir(folder).unwrap().count()), [1, 0]);
}

/// As on SMB, and on the drives of Windows.
#[test]
fn a_file_system_that_renames_no_folder_with_an_open_file_in_it_commits() {
    in_own_network(|| {
        let there = with_an_old_file();
        let is_a_draft_open = || {
            let open = fs::read_dir("/proc/self/fd").unwrap().flat_map(|entry| fs::read_link(entry?.path()));
            let is_in_the_mount = |path: &PathBuf| path.to_string_lossy().contains("/a/.lanebreak-draft-");
            open.filter(is_in_the_mount).any(|path| path.file_name() == path.parent().unwrap().file_name())
        };
        let Some(mounted) = RemoteFile::mount_refusing(File::open(&there).unwrap(), move |request| {
            matches!(request, Request::RenameTo(name) if name == c"turn" && is_a_draft_open())
                .then_some(libc::EACCES)
        }) else {
            return;
        };
        written(&Folder::open(mounted.path()).unwrap(), "a", b"new").commit().unwrap();
        assert_eq!((&*contents(there.path()), fs::read_dir(&there).unwrap().count()), ("new", 1));
    });
}

/// As on SMB while a program has the old file open. Its name may still show, but cannot be used, and goes at the close.
#[test]
fn a_rename_that_removes_its_target_where_nothing_can_be_put_back_frees_no_file() {
    in_own_network(|| {
        for (errno, still_shows) in [(libc::EACCES, true), (libc::EACCES, false), (libc::ENOENT, false)] {
            let there = with_an_old_file();
            let (path, mut is_removed) = (there.path().join("a"), false);
            let Some(mounted) =
                RemoteFile::mount_refusing(File::open(&there).unwrap(), move |request| match request {
                    Request::RenameTo(name) if name == c"a" => {
                        is_removed = is_removed || still_shows || fs::remove_file(&path).is_ok();
                        Some(errno)
                    }
                    Request::Link => is_removed.then_some(errno),
                    Request::Open => (is_removed && still_shows).then_some(libc::ENOENT),
                    _ => None,
                })
            else {
                return;
            };
            let error = written(&Folder::open(mounted.path()).unwrap(), "a", b"new").commit().unwrap_err();
            assert_eq!(fs::remove_file(there.path().join("a")).is_ok(), still_shows);
            let hidden = fs::read_dir(&there).unwrap().next().unwrap().unwrap().path();
            let mut kept = fs::read_dir(hidden).unwrap().flat_map(|entry| fs::read(entry?.path()));
            assert!(kept.any(|file| file == b"old"), "the old file is lost");
            assert!(error.to_string().contains("is kept in"), "{error}");
            folder(&there).version("a").unwrap();
            assert_eq!(contents(there.path()), "new");
            fs::remove_file(there.path().join("a")).and_then(|()| folder(&there).version("a")).unwrap();
            assert!(!there.path().join("a").exists(), "it is back after it was deleted");
        }
    });
}

/// The first host's rename has removed its target and failed. Its rename of the old file is then held up on its way.
#[test]
fn without_hard_links_an_old_file_that_is_put_back_late_replaces_no_confirmed_one() {
    in_own_network(|| {
        let there = with_an_old_file();
        drop(written(&folder(&there), "a", b"first"));
        let (stalled, path) =
            (drafts_in(there.path())[0].parent().unwrap().display().to_string(), there.path().join("a"));
        fs::write(format!("{stalled}.intent"), "").unwrap();
        fs::rename(&path, format!("{stalled}.old")).unwrap();
        let Some(mounted) = RemoteFile::mount_refusing(File::open(&there).unwrap(), move |request| {
            if path.exists() {
                let _ = fs::rename(format!("{stalled}.old"), &path);
            }
            matches!(request, Request::Link).then_some(libc::EPERM)
        }) else {
            return;
        };
        written(&Folder::open(mounted.path()).unwrap(), "a", b"later").commit().unwrap();
        assert_eq!(contents(there.path()), "later");
    });
}

#[test]
fn files_and_folders_are_pushed_below_a_folder_that_the_server_may_not_list() {
    in_own_process(|| {
        let (here, there) = (with_an_old_file(), TempDir::new().unwrap());
        let runs = there.path().join("team/runs");
        fs::create_dir_all(&runs).unwrap();
        if [&runs, there.path(), here.path(), &here.path().join("a")]
            .iter()
            .any(|it| chown(it, Some(4_242), None).is_err())
        {
            return skip("it needs root");
        }
        fs::set_permissions(there.path().join("team"), PermissionsExt::from_mode(0o711)).unwrap();
        let (server, client) = (serve(folder(&there)), bind(builder()));
        as_user(4_242, 0o022, || {
            client.push(server.address(), "team/runs/a", "new").wait().unwrap();
            client.push_folder(server.address(), "team/runs/step", here.path()).wait().unwrap();
        });
        assert_eq!([contents(&runs), contents(&runs.join("step"))], ["new", "old"]);
    });
}
