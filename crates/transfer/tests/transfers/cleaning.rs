//! What [`Folder::clean`] keeps, and what it reports.

use std::fs::File;
use std::sync::mpsc::channel;
use std::time::SystemTime;

use crate::remote_file::{RemoteFile, Request};
use crate::*;

/// Whether each draft that it has reported has gone.
fn clean(directory: &TempDir) -> Vec<bool> {
    let mut verdicts = Vec::new();
    folder(directory).clean(|_, has_gone| verdicts.push(has_gone)).unwrap();
    verdicts
}

#[test]
fn the_mark_of_a_folder_that_a_push_has_made_is_not_reported_as_a_draft() {
    let there = TempDir::new().unwrap();
    drop(written(&folder(&there), "step-100/a", b"begun"));
    assert_eq!((clean(&there), clean(&there)), (vec![true], vec![]));
}

#[test]
fn a_pull_that_waits_for_its_server_keeps_its_draft_until_it_is_given_up() {
    let (here, store, gate, client) = (TempDir::new().unwrap(), store(), Gate::new(), bind(builder()));
    store.insert("a", object(40 * MB, 1));
    let server = builder().serve(gate.before(store)).bind(address::own_address()).unwrap();
    let mut pull = client.pull_to_file(server.address(), "a", here.path().join("a"));
    gate.wait_until_reached();
    server.close();
    gate.open();
    for _ in 0..2 {
        assert!(matches!(pull.wait(), Err(TransferError::Silent { .. })));
        pull.resume();
        assert_eq!(clean(&here), [false]);
    }
    pull.wait().unwrap_err();
    eventually("the draft can be removed", || clean(&here) == [true]);
}

#[test]
fn a_draft_that_another_host_has_open_is_kept_however_long_ago_it_was_written() {
    lanebreak_test_support::in_own_network(|| {
        let disk = TempDir::new().unwrap();
        let mount = || RemoteFile::mount(File::open(&disk).unwrap());
        let (Some(host), Some(other_host)) = (mount(), mount()) else { return };
        let draft = written(&Folder::open(host.path()).unwrap(), "a", b"begun");
        let (file, long_ago) =
            (drafts_in(disk.path()).remove(0), SystemTime::now() - Duration::from_secs(600));
        let paths = [&file, file.parent().unwrap()];
        let age = || paths.iter().for_each(|path| File::open(path).unwrap().set_modified(long_ago).unwrap());
        let is_cleaned = || {
            Folder::open(other_host.path()).unwrap().clean(|_, _| ()).unwrap();
            // The file server's own host sees no lock either.
            clean(&disk);
            !file.exists()
        };
        age();
        eventually("it shows a sign of life", || paths[1].metadata().unwrap().modified().unwrap() > long_ago);
        assert!(!is_cleaned());
        drop(draft);
        eventually("it is removed", || {
            age();
            is_cleaned()
        });
    });
}

#[test]
fn a_file_server_keeps_the_draft_of_a_folder_that_its_client_pulls() {
    lanebreak_test_support::in_own_network(|| {
        let (disk, there) = (TempDir::new().unwrap(), TempDir::new().unwrap());
        let Some(host) = RemoteFile::mount(File::open(&disk).unwrap()) else { return };
        std::fs::write(there.path().join("shard"), object(20 * MB, 1)).unwrap();
        let server = bind(builder().link_gbps(0.01).serve(folder(&there)));
        let pull = bind(builder()).pull_folder(server.address(), "", host.path().join("copy"));
        eventually("it has begun", || pull.progress().done_bytes > 0);
        assert_eq!(clean(&disk), [false]);
        drop(pull);
    });
}

#[test]
fn a_folders_draft_is_kept_while_the_pull_that_will_resume_it_waits_for_its_sources_hashes() {
    lanebreak_test_support::in_own_network(|| {
        let (here, there) = (TempDir::new().unwrap(), TempDir::new().unwrap());
        let copy = leave_a_folders_draft(&there, here.path());
        let ((tell, told), (release, released)) = (channel(), channel::<()>());
        let hold_the_opening = move |request: Request<'_>| {
            if matches!(request, Request::Open) {
                _ = (tell.send(()), released.recv());
            }
            None
        };
        let Some(slow) = RemoteFile::mount_refusing(File::open(&there).unwrap(), hold_the_opening) else {
            return;
        };
        let (server, client) = (serve(Folder::open(slow.path()).unwrap()), bind(builder()));
        let mut pull = client.pull_folder(server.address(), "", copy);
        told.recv().unwrap();
        let verdicts = clean(&here);
        drop(release);
        pull.cancel();
        pull.wait().unwrap_err();
        assert_eq!(verdicts, [false]);
        eventually("the draft can be removed", || clean(&here) == [true]);
    });
}

/// Begins to pull a new folder from `there` to `here`, and gives up. Returns the path of the copy.
pub fn leave_a_folders_draft(there: &TempDir, here: &Path) -> PathBuf {
    std::fs::write(there.path().join("shard"), object(20 * MB, 1)).unwrap();
    let (server, client) = (serve(folder(there)), bind(builder().link_gbps(0.02)));
    let mut pull = client.pull_folder(server.address(), "", here.join("copy"));
    eventually("it has begun", || pull.progress().done_bytes > 0);
    pull.cancel();
    pull.wait().unwrap_err();
    here.join("copy")
}
