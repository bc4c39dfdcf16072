//! What operators do to a receiver: archives, backups, links, limits, small disks and dead mounts.

mod rewrites;

use std::fs::{self, File};
use std::os::unix::fs::symlink;

use lanebreak_test_support::{expect_failure, in_own_network, in_own_process};

use crate::disk::Disk;
use crate::remote_file::RemoteFile;
use crate::turns::{contents, with_an_old_file};
use crate::*;

const SMALL: &str = "truncate -s 16M pool/image && mkfs.ext4 -q -I 256 pool/image";

/// As from an archive whose times are fixed.
fn unpack(path: &Path, text: &str) {
    fs::write(path, text).and_then(|()| File::open(path)?.set_modified(std::time::UNIX_EPOCH)).unwrap();
}

#[test]
fn a_push_does_not_replace_a_new_file_that_has_the_old_ones_inode_length_and_time() {
    in_own_network(|| {
        let Some(disk) = Disk::new(SMALL) else { return };
        let path = disk.path().join("a");
        unpack(&path, "one");
        let draft = written(&Folder::open(disk.path()).unwrap(), "a", b"pushed");
        // Longer than a tick of the kernel's clock.
        std::thread::sleep(Duration::from_millis(50));
        fs::remove_file(&path).unwrap();
        unpack(&path, "two");
        assert!(draft.commit().is_err() && contents(&disk.path()) == "two");
    });
}

/// Whether a push replaces `old`, which becomes `new` meanwhile.
fn is_a_rewrite_lost(old: &str, new: &str) -> bool {
    let there = TempDir::new().unwrap();
    unpack(&there.path().join("a"), old);
    let draft = written(&folder(&there), "a", b"pushed");
    unpack(&there.path().join("a"), new);
    let is_committed = draft.commit().is_ok();
    assert!(contents(there.path()) == if is_committed { "pushed" } else { new });
    is_committed
}

#[test]
fn a_push_does_not_replace_a_file_that_was_overwritten_with_its_length_and_time_kept() {
    assert!(!is_a_rewrite_lost("one", "two"));
    let long = "0".repeat(8 * MB);
    assert!(!is_a_rewrite_lost(&format!("{long}1"), &format!("{long}2")));
    let (start, end) = (&long[..100_000], &long[..900_000]);
    assert!(!is_a_rewrite_lost(&format!("{start}1{end}"), &format!("{start}2{end}")));
}

#[test]
fn a_push_does_not_replace_a_long_file_that_was_patched_with_its_time_kept() {
    let (start, end) = ("0".repeat(100_000), "0".repeat(8 * MB));
    assert!(!is_a_rewrite_lost(&format!("{start}1{end}"), &format!("{start}2{end}")));
}

/// As by `touch -m -r a a`.
#[test]
fn a_push_replaces_a_file_that_was_only_given_the_time_that_it_had() {
    let there = TempDir::new().unwrap();
    unpack(&there.path().join("a"), &"0".repeat(8 * MB));
    let draft = written(&folder(&there), "a", b"pushed");
    File::open(there.path().join("a")).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    draft.commit().unwrap();
}

#[test]
fn idle_drafts_of_other_names_make_way_on_a_full_disk_and_open_ones_do_not() {
    in_own_network(|| {
        for (is_a_folder_left, is_a_folder_pushed) in
            [(false, false), (false, true), (true, false), (true, true)]
        {
            let Some(disk) = Disk::new(SMALL) else { return };
            let (store, here) = (Folder::open(disk.path()).unwrap(), TempDir::new().unwrap());
            let (server, client, open) =
                (serve(store.clone()), bind(builder()), written(&store, "open", b"kept"));
            let push_folder = |name, bytes| {
                fs::write(here.path().join("a"), object(bytes, bytes as u64)).unwrap();
                client.push_folder(server.address(), name, here.path()).wait()
            };
            if is_a_folder_left {
                push_folder("step-1/big", 20 * MB).unwrap_err();
            } else {
                store
                    .draft("step-1/big", 20 * MB as u64)
                    .unwrap()
                    .write_at(0, &object(20 * MB, 1))
                    .unwrap_err();
            }
            if is_a_folder_pushed {
                push_folder("step-2/small", 4 * MB).unwrap();
            } else {
                client.push(server.address(), "step-2/small", object(4 * MB, 2)).wait().unwrap();
            }
            open.commit().unwrap();
        }
    });
}

#[test]
fn the_draft_of_a_push_that_has_filled_the_disk_makes_way_at_once() {
    in_own_network(|| {
        let Some(disk) = Disk::new(SMALL) else { return };
        let (server, client) = (serve(Folder::open(disk.path()).unwrap()), bind(builder()));
        let error = client.push(server.address(), "big", object(20 * MB, 1)).wait().unwrap_err();
        assert!(error.to_string().contains("No space"), "{error}");
        client.push(server.address(), "small", object(4 * MB, 2)).wait().unwrap();
    });
}

#[test]
fn the_draft_of_a_cancelled_push_is_idle_at_once() {
    let there = TempDir::new().unwrap();
    let server = serve(folder(&there));
    let mut push = bind(builder().link_gbps(0.01)).push(server.address(), "a", object(20 * MB, 1));
    eventually("the push moves", || push.progress().done_bytes > 0);
    push.cancel();
    push.wait().unwrap_err();
    eventually("the draft is closed", || folder(&there).draft("a", MB as u64).is_ok_and(|it| it.held() > 0));
}

#[test]
fn the_draft_of_a_folders_cancelled_push_makes_way_at_once() {
    in_own_network(|| {
        let (Some(disk), here) = (Disk::new(SMALL), TempDir::new().unwrap()) else { return };
        let (server, client) = (serve(Folder::open(disk.path()).unwrap()), bind(builder()));
        fs::write(here.path().join("a"), object(40 * MB, 1)).unwrap();
        let mut push = bind(builder().link_gbps(0.02)).push_folder(server.address(), "big", here.path());
        eventually("the push moves", || push.progress().done_bytes > 4 * MB as u64);
        push.cancel();
        push.wait().unwrap_err();
        eventually("there is room", || {
            client.push(server.address(), "next", object(11 * MB, 2)).wait().is_ok()
        });
    });
}

#[test]
fn a_replacement_has_its_rights_on_a_disk_without_a_journal() {
    in_own_network(|| {
        let Some(disk) = Disk::new(&format!("{SMALL} -b 1024 -O ^has_journal")) else { return };
        // The others keep the new inode out of its folder's block.
        assert!(disk.run("cd disk && touch a $(seq 40) && chown 2002:2003 a && chmod 664 a && sync -f ."));
        written(&Folder::open(disk.path()).unwrap(), "a", b"new").commit().unwrap();
        assert!(disk.run("debugfs -c -R 'stat a' pool/image > facts"));
        let facts = fs::read_to_string(disk.0.path().join("facts")).unwrap();
        assert!(facts.contains("Mode:  0664") && facts.contains("User:  2002"), "{facts}");
    });
}

#[test]
fn a_file_beyond_the_limit_on_lengths_is_refused_and_kills_nobody() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

    in_own_process(|| {
        let (here, there) = (TempDir::new().unwrap(), TempDir::new().unwrap());
        fs::write(here.path().join("a"), object(2 * MB, 1)).unwrap();
        let (server, client) = (serve(folder(&there)), bind(builder()));
        setrlimit(Resource::Fsize, Rlimit { current: Some(MB as u64), ..getrlimit(Resource::Fsize) })
            .unwrap();
        for mut push in [
            client.push(server.address(), "a", object(MB + 1, 1)),
            client.push_folder(server.address(), "b", here.path()),
        ] {
            assert!(push.wait().unwrap_err().to_string().contains("ulimit -f"));
        }
        client.push(server.address(), "a", object(MB, 1)).wait().unwrap();
    });
}

#[test]
fn a_folder_that_was_made_only_for_a_draft_is_neither_pulled_nor_in_the_way() {
    let (here, there, pulled) = (with_an_old_file(), TempDir::new().unwrap(), TempDir::new().unwrap());
    drop(written(&folder(&there), "runs/step/model/a", b"never committed"));
    written(&folder(&there), "runs/emptied/a", b"").commit().unwrap();
    fs::remove_file(there.path().join("runs/emptied/a")).unwrap();
    let (server, client) = (serve(folder(&there)), bind(builder()));
    let pull = |name| client.pull_folder(server.address(), name, pulled.path().join("copy")).wait().map(drop);
    assert!(matches!(pull("runs/step"), Err(TransferError::NotFound { .. })));
    pull("runs").unwrap();
    assert!(pulled.path().join("copy/emptied").exists() && !pulled.path().join("copy/step").exists());
    client.push_folder(server.address(), "runs/emptied", here.path()).wait().unwrap_err();
    client.push_folder(server.address(), "runs/step", here.path()).wait().unwrap();
    assert_eq!(contents(&there.path().join("runs/step")), "old");
}

#[test]
fn a_copy_looks_into_no_mount_beside_it() {
    in_own_network(|| {
        let (there, other, (tell, told)) =
            (with_an_old_file(), with_an_old_file(), std::sync::mpsc::channel());
        let Some(mounted) =
            RemoteFile::mount_refusing(File::open(&other).unwrap(), move |_| tell.send(()).ok().and(None))
        else {
            return;
        };
        told.try_iter().for_each(drop);
        let (server, client) = (serve(folder(&there)), bind(builder()));
        client.pull_folder(server.address(), "", mounted.path().with_file_name("copy")).wait().unwrap();
        assert_eq!(told.try_iter().count(), 0, "a mount that does not answer would have hung it");
    });
}

#[test]
fn a_draft_that_a_backup_has_linked_is_resumed_unless_another_user_could_have_planted_it() {
    use std::os::unix::fs::PermissionsExt;

    for (mode, held) in [(0o755, 4), (0o777, 0)] {
        let there = TempDir::new().unwrap();
        fs::set_permissions(&there, PermissionsExt::from_mode(mode)).unwrap();
        drop(written(&folder(&there), "a", b"half"));
        fs::hard_link(&drafts_in(there.path())[0], there.path().join("backup")).unwrap();
        let mut draft = folder(&there).draft("a", 5).unwrap();
        assert_eq!(draft.held(), held);
        draft.write_at(0, b"whole").and_then(|()| draft.commit()).unwrap();
        assert_eq!(fs::read(there.path().join("backup")).unwrap(), b"half");
    }
}

#[test]
fn of_two_pushes_that_reach_one_file_by_two_names_the_later_wins() {
    let (there, client) = (TempDir::new().unwrap(), bind(builder()));
    fs::create_dir(there.path().join("step"))
        .and_then(|()| symlink("step", there.path().join("latest")))
        .unwrap();
    let server = serve(folder(&there));
    for (first, second) in [("step/a", "latest/a"), ("latest/new/a", "step/new/a")] {
        // Far too slow to finish before the other begins.
        let mut earlier = bind(builder().link_gbps(0.01)).push(server.address(), first, object(20 * MB, 1));
        eventually("the earlier push moves", || earlier.progress().done_bytes > 0);
        client.push(server.address(), second, "later").wait().unwrap();
        assert!(matches!(earlier.wait(), Err(TransferError::Superseded)));
        assert_eq!(fs::read(there.path().join(first)).unwrap(), b"later");
    }
}

/// Whether the later wins, though the earlier has sent all of its bytes by then.
fn does_the_later_win_in_a_wrapped_folder(gives_its_folder: bool) -> bool {
    let (there, gate, client) = (TempDir::new().unwrap(), Gate::shut(), bind(builder()));
    fs::create_dir(there.path().join("step"))
        .and_then(|()| symlink("step", there.path().join("latest")))
        .unwrap();
    let (tell, told) = std::sync::mpsc::channel();
    let store = gate.before(folder(&there));
    let server = serve(Telling { store, tell, folder: gives_its_folder.then(|| folder(&there)) });
    let mut earlier = client.push(server.address(), "step/a", "earlier");
    gate.wait_until_reached();
    earlier.cancel();
    earlier.wait().unwrap_err();
    let mut later = client.push(server.address(), "latest/a", "later");
    gate.open();
    assert_eq!(told.iter().take(2).count(), 2);
    earlier.resume();
    let (earlier, later) = (earlier.wait(), later.wait());
    assert!(later.is_ok() || earlier.is_ok() && matches!(later, Err(TransferError::Superseded)));
    assert_eq!(contents(&there.path().join("step")), if later.is_ok() { "later" } else { "earlier" });
    later.is_ok()
}

#[test]
fn of_two_pushes_that_reach_one_file_by_two_names_the_later_wins_in_a_store_that_wraps_a_folder() {
    assert!(does_the_later_win_in_a_wrapped_folder(true));
    let has_won = does_the_later_win_in_a_wrapped_folder(false);
    expect_failure("bug-a-store-that-hides-its-folder-lets-the-earlier-push-win", "has failed", || {
        assert!(has_won, "the later has failed")
    });
}

/// Says when it is asked for a draft.
struct Telling<S> {
    store: S,
    tell: std::sync::mpsc::Sender<()>,
    folder: Option<Folder>,
}

impl<S: Store> Store for Telling<S> {
    fn source(&self, name: &str) -> std::io::Result<Source> {
        self.store.source(name)
    }

    fn version(&self, name: &str) -> std::io::Result<Option<lanebreak_transfer::Version>> {
        self.store.version(name)
    }

    fn draft(&self, name: &str, length: u64) -> std::io::Result<Box<dyn Draft>> {
        let _ = self.tell.send(());
        self.store.draft(name, length)
    }

    fn folder(&self) -> Option<Folder> {
        self.folder.clone()
    }
}
