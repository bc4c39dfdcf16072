use std::fs;
use std::sync::mpsc::Sender;

use lanebreak::{Endpoint, Key};
use tempfile::TempDir;

use super::*;
use crate::BuilderExt;
use crate::EndpointExt;
use crate::client::handle::Transfer;
use crate::common::error::TransferError;
use crate::disk::file_draft::tests::{Synced, hold_next_sync};

/// A push of a folder to `copy`, whose server is held up.
struct Held {
    push: Transfer<()>,
    release: Option<Sender<()>>,
    server: Endpoint,
    served: TempDir,
}

impl Held {
    fn at(moment: Synced) -> Self {
        let (served, builder) = (TempDir::new().unwrap(), || Endpoint::builder().keys(Key::from([7; 32])));
        let model = served.path().join("model");
        fs::create_dir(&model).and_then(|()| fs::write(model.join("config"), "{}")).unwrap();
        let server = builder().serve(Folder::open(&served).unwrap()).bind("127.0.0.1:0").unwrap();
        let (is_reached, release) = hold_next_sync(served.path(), moment);
        let push = builder().bind("127.0.0.1:0").unwrap().push_folder(server.address(), "copy", model);
        is_reached.recv().unwrap();
        Self { push, release: Some(release), server, served }
    }

    /// Whether the folder is there, once the server has gone on and has let go of its draft.
    fn ends_with_a_copy(mut self) -> bool {
        self.release = None;
        let (began, root) = (Instant::now(), self.served.path().canonicalize().unwrap());
        let open = || fs::read_dir("/proc/self/fd").unwrap().flat_map(|entry| fs::read_link(entry?.path()));
        let is_the_draft = |path: std::path::PathBuf| {
            path.starts_with(&root) && path != root && !path.starts_with(root.join("model"))
        };
        while open().any(is_the_draft) {
            assert!(began.elapsed() < 3 * FORGET_AFTER, "the server keeps the draft open");
            std::thread::sleep(Duration::from_millis(10));
        }
        root.join("copy").exists()
    }
}

#[test]
fn a_push_that_is_cancelled_in_its_commit_leaves_no_folder() {
    let mut held = Held::at(Synced::Whole);
    held.push.cancel();
    assert!(matches!(held.push.wait(), Err(TransferError::Cancelled)));
    assert!(!held.ends_with_a_copy());
}

#[test]
fn a_server_that_has_closed_commits_no_folder() {
    let held = Held::at(Synced::Whole);
    held.server.close();
    assert!(!held.ends_with_a_copy());
}

#[test]
fn a_push_that_is_cancelled_after_its_rename_says_that_the_folder_is_in_place() {
    for does_the_sync_end in [true, false] {
        let mut held = Held::at(Synced::Folder);
        held.push.cancel();
        held.release.take_if(|_| does_the_sync_end);
        let result = held.push.wait();
        assert!(
            matches!(result, Err(TransferError::Unsynced { .. })) || does_the_sync_end && result.is_ok(),
            "{result:?}"
        );
        assert!(held.ends_with_a_copy());
    }
}

#[test]
fn an_idle_server_lets_go_of_a_dead_push_after_half_a_minute() {
    let mut held = Held::at(Synced::Draft);
    held.push.cancel();
    held.push.wait().unwrap_err();
    assert!(!held.ends_with_a_copy());
}
