#[path = "../../tests/transfers/disk.rs"]
mod disk;

use std::fs;
use std::ops::Range;
use std::path::PathBuf;

use lanebreak_test_support::{in_own_network, in_own_process, skip};
use tempfile::TempDir;

use self::disk::{Disk, THIN};
use super::*;
use crate::disk::file_draft::tests::{Synced, at_next_sync, before_the_next_rename};
use crate::folders::manifest::Entry;

const MIB: usize = 1 << 20;

/// A version that is copied to `model`. Each of its files is one piece, and has that piece's number for its name.
struct Model {
    parent: PathBuf,
    files: Vec<Vec<u8>>,
}

impl Model {
    fn new(parent: PathBuf, files: u8) -> Self {
        fs::create_dir_all(&parent).unwrap();
        Self { parent, files: Vec::from_iter((1..=files).map(|byte| vec![byte; MIB])) }
    }

    fn small() -> (TempDir, Self) {
        let outer = TempDir::new().unwrap();
        let model = Self::new(outer.path().join("runs"), 3);
        (outer, model)
    }

    fn open_with(&self, may_reuse: bool, stop: Stop<'_>) -> io::Result<Draft> {
        let entry = |number| Entry { path: format!("{number:02}"), bytes: Some(MIB as u64) };
        let hashes = Vec::from_iter(self.files.iter().map(|data| blake3::hash(data).into()));
        let manifest = Manifest::new(&Vec::from_iter((0..self.files.len()).map(entry)), &hashes)?;
        Draft::open(Place::local(&self.path())?, manifest.into(), may_reuse, stop)
    }

    fn open(&self) -> io::Result<Draft> {
        self.open_with(true, &|| false)
    }

    fn write(&self, draft: &Draft, pieces: Range<usize>) -> io::Result<()> {
        let mut missing = pieces.filter_map(|piece| draft.holder.missing_of(Part { piece, blocks: 1 }));
        missing.try_for_each(|part| draft.write(part, &self.files[part.piece]))
    }

    fn with(&self, pieces: Range<usize>) -> Draft {
        self.open().and_then(|draft| self.write(&draft, pieces).map(|()| draft)).unwrap()
    }

    /// As a transfer would, with one more attempt if the draft asks for that.
    fn finish(&self, draft: Draft) {
        let attempt = |draft: Draft| {
            self.write(&draft, 0..self.files.len()).and_then(|()| draft.sync(&|| false))?;
            draft.commit(&Decision::default())
        };
        match attempt(draft) {
            Err(TransferError::Local(it)) if it.kind() == start_again().kind() => {
                attempt(self.open().unwrap()).unwrap()
            }
            result => result.unwrap(),
        }
    }

    fn path(&self) -> PathBuf {
        self.parent.join("model")
    }

    fn is_exact(&self) -> bool {
        let read = |number| fs::read(self.path().join(format!("{number:02}"))).unwrap_or_default();
        self.files.iter().enumerate().all(|(number, data)| read(number) == *data)
    }

    /// Runs a command in the parent.
    fn run(&self, line: &str) {
        let status = std::process::Command::new("sh").args(["-c", line]).current_dir(&self.parent).status();
        assert!(status.unwrap().success(), "{line}");
    }
}

#[test]
fn a_draft_that_loses_a_file_after_its_sync_is_not_committed() {
    let parent = tempfile::tempdir().unwrap();
    let path = parent.path().join("model");
    let manifest = Manifest::new(&[Entry { path: "config".into(), bytes: Some(0) }], &[]).unwrap();
    let draft = Draft::open(Place::local(&path).unwrap(), manifest.into(), false, &|| false).unwrap();
    draft.sync(&|| false).unwrap();
    draft.holder.tree.root.remove_file("config").unwrap();
    assert!(draft.commit(&Decision::default()).is_err() && !path.exists());
}

/// A kernel that evicts a file forgets its error too, and then the cache is as after `nocache`.
#[test]
fn a_draft_whose_failed_write_back_is_not_reported_to_it_ends_up_on_disk() {
    in_own_network(|| {
        for (is_resumed, is_evicted) in [(true, false), (false, false), (false, true)] {
            let Some(disk) = Disk::new(THIN) else { return };
            let model = Model::new(disk.path(), 40);
            let draft = model.with(0..40);
            assert!(!disk.run("sync disk/.lanebreak-*/folder/*"), "the disk did not fail");
            model.run("rm ../pool/filler");
            if is_evicted {
                model.run("for file in .lanebreak-*/folder/*; do dd if=$file iflag=nocache count=0 status=none; done");
            }
            model.finish(Some(draft).filter(|_| !is_resumed).unwrap_or_else(|| model.open().unwrap()));
            assert!(disk.run("umount disk && mount -o loop pool/image disk"));
            assert!(model.is_exact(), "it is not on disk");
        }
    });
}

#[test]
fn a_folder_in_place_whose_write_back_has_failed_is_never_confirmed() {
    in_own_network(|| {
        let Some(disk) = Disk::new(THIN) else { return };
        let model = Model::new(disk.path(), 40);
        drop(model.with(0..40));
        model.run("mv .lanebreak-*/folder model");
        let error = || model.open().and_then(|draft| draft.sync(&|| false)).unwrap_err().to_string();
        assert!(error().contains("may not be on disk"));
        model.run("sync model/*; rm ../pool/filler");
        assert!(error().contains("never replaces"));
    });
}

#[test]
fn a_copy_of_a_draft_that_takes_its_place_is_not_committed_for_it() {
    for swap in [
        "cd .. && cp -a runs new && mv runs old && mv new runs",
        "cd .. && cp -a runs new && mv runs old && ln -s new runs",
        "cd .lanebreak-* && cp -a folder ../new && mv folder ../old && mv ../new folder",
    ] {
        let (_outer, model) = Model::small();
        let draft = model.with(0..1);
        model.run(swap);
        model.finish(draft);
        assert!(model.is_exact(), "{swap}");
    }
}

#[test]
fn a_folder_in_place_that_goes_after_it_was_compared_is_not_confirmed() {
    let (_outer, model) = Model::small();
    model.finish(model.with(0..0));
    let again = model.with(0..0);
    model.run("mv model old");
    model.finish(again);
    assert!(model.is_exact());
}

#[test]
fn no_block_is_written_through_a_link_to_another_file() {
    for (link, is_resumed) in [("ln -f 01 02", true), ("ln -f 01 02", false), ("ln -sf 01 02", true)] {
        let (_outer, model) = Model::small();
        let draft = model.with(0..1);
        model.run(&format!("cd .lanebreak-*/folder && {link} && ln 01 ../../zeros"));
        model.finish(if is_resumed { model.open().unwrap() } else { draft });
        assert!(model.is_exact() && fs::read(model.parent.join("zeros")).unwrap() == [0; MIB], "{link}");
    }
}

/// A clone of this host could send the wrong bytes again, after the right ones.
#[test]
fn the_copy_of_a_linked_file_gets_none_of_its_wrong_blocks() {
    let (_outer, model) = Model::small();
    drop(model.with(0..1));
    model.run("cd .lanebreak-*/folder && cp 00 01 && ln 01 ../../backup");
    let draft = model.open().unwrap();
    assert!(draft.holder.tree.root.read("01").unwrap() == [0; MIB], "it has been written to");
    model.finish(draft);
    assert!(model.is_exact());
}

#[test]
fn a_backup_that_is_restored_over_a_draft_spoils_no_copy() {
    for restore in ["cp -a ../backup/. .", "tar -C ../backup -c . | tar -x"] {
        let (_outer, model) = Model::small();
        let draft = model.with(0..1);
        model.run("cp -a . ../backup");
        model.write(&draft, 1..2).unwrap();
        model.run(restore);
        model.finish(draft);
        assert!(model.is_exact() && fs::read_dir(&model.parent).unwrap().count() == 1, "{restore}");
    }
}

#[test]
fn a_draft_that_changes_after_it_was_read_back_is_not_committed() {
    let (_outer, model) = Model::small();
    let draft = model.with(0..3);
    draft.sync(&|| false).unwrap();
    model.run("cd .lanebreak-*/folder && cp 00 01 && touch -d yesterday 01");
    assert!(draft.commit(&Decision::default()).is_err() && !model.path().exists());
}

#[test]
fn a_file_that_another_program_has_open_to_write_does_not_become_part_of_the_copy() {
    let (_outer, model) = Model::small();
    let draft = model.with(0..0);
    let restorer = draft.holder.tree.root.open_with("01", OpenOptions::new().write(true)).unwrap();
    model.finish(draft);
    restorer.set_len(0).unwrap();
    assert!(model.is_exact());
}

#[test]
fn a_copy_that_loses_a_file_or_its_parent_after_its_last_look_is_not_confirmed() {
    for line in ["rm .lanebreak-*/folder/01", "mv ../runs ../old"] {
        let (_outer, model) = Model::small();
        let draft = model.with(0..3);
        draft.sync(&|| false).unwrap();
        before_the_next_rename(move || {
            model.run(line);
            Ok(())
        });
        let result = draft.commit(&Decision::default());
        assert!(matches!(result, Err(TransferError::Displaced { .. })), "{line}: {result:?}");
    }
}

#[test]
fn only_one_who_may_read_learns_what_the_draft_of_another_version_holds() {
    for may_reuse in [false, true] {
        let (_outer, model) = Model::small();
        drop(model.with(0..3));
        let guess = Model::new(model.parent, 1).open_with(may_reuse, &|| false).unwrap();
        assert_eq!(guess.holder.is_complete(), may_reuse);
    }
}

#[test]
fn copies_of_one_version_that_begin_together_share_one_draft() {
    let ((_outer, model), twin) = (Model::small(), std::sync::OnceLock::new());
    // The twin begins and ends while this one makes its files.
    let draft =
        model.open_with(true, &|| !twin.get_or_init(|| model.with(0..3)).holder.is_complete()).unwrap();
    assert!(draft.holder.is_complete() && fs::read_dir(&model.parent).unwrap().count() == 1);
}

#[test]
fn a_slower_twin_does_not_hold_up_a_commit() {
    let (_outer, model) = Model::small();
    let (slower, draft) = (model.with(0..0), model.with(0..3));
    model.run("touch -d yesterday .lanebreak-*/folder/*");
    draft.sync(&|| false).and_then(|()| model.write(&slower, 0..2)).unwrap();
    draft.commit(&Decision::default()).unwrap();
    model.finish(slower);
    assert!(model.is_exact());
}

#[test]
fn an_idle_draft_of_the_same_version_that_cannot_be_adopted_gives_up_its_blocks_and_its_room() {
    let (_outer, model) = Model::small();
    drop(model.with(0..3));
    model.run("rm .lanebreak-*/folder/01");
    assert_eq!(model.with(0..0).holder.held_bytes(), 2 * MIB as u64);
    assert_eq!(fs::read_dir(&model.parent).unwrap().count(), 1);
}

#[test]
fn a_folder_in_place_that_has_a_hole_for_its_zeros_is_the_same_version() {
    let (_outer, mut model) = Model::small();
    model.files[1].fill(0);
    model.finish(model.with(0..0));
    model.run("rm model/01 && truncate -s 1M model/01");
    assert!(model.with(0..0).holder.is_complete());
}

#[test]
#[allow(unsafe_code)]
fn a_folder_in_place_with_an_unreadable_file_is_not_said_to_differ() {
    if !rustix::process::geteuid().is_root() {
        return skip("it needs root");
    }
    let (_outer, model) = Model::small();
    model.finish(model.with(0..0));
    model.run("chmod -R a+rX .. && chmod 600 model/01");
    let open = move || {
        // SAFETY: it takes no pointer. Root gives up its rights over files, in this thread and those that it starts.
        unsafe { libc::setfsuid(65_534) };
        model.open().err().unwrap().to_string()
    };
    let error = std::thread::spawn(open).join().unwrap();
    assert!(error.contains("\"01\": Permission denied") && !error.contains("other contents"), "{error}");
}

#[test]
fn a_draft_whose_slow_syncs_take_the_last_descriptors_is_synced() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

    in_own_process(|| {
        let (_outer, model) = Model::small();
        let (draft, usual) = (model.with(0..3), getrlimit(Resource::Nofile));
        at_next_sync(&model.parent, Synced::Draft, || {
            // Longer than the other threads wait for a descriptor.
            std::thread::sleep(std::time::Duration::from_secs(3));
            Ok(())
        });
        setrlimit(Resource::Nofile, Rlimit { current: Some(64), ..usual }).unwrap();
        let mut all_but_one = Vec::from_iter(std::iter::from_fn(|| File::open("/").ok()));
        all_but_one.pop();
        let result = draft.sync(&|| false);
        drop(all_but_one);
        result.unwrap();
    });
}

#[test]
fn a_forked_child_does_not_keep_a_draft_in_use() {
    in_own_process(|| {
        let (_outer, model) = Model::small();
        let _draft = model.with(0..1);
        assert!(lanebreak_test_support::forked_child_finishes(|| {
            let mut open =
                fs::read_dir("/proc/self/fdinfo").unwrap().flat_map(|it| fs::read_to_string(it?.path()));
            assert!(!open.any(|facts| facts.contains("FLOCK")));
        }));
    });
}

/// As `rm -r` does, if it has opened the draft and is then held up.
#[test]
fn a_removal_of_a_draft_that_has_only_begun_leaves_the_confirmed_folder_whole() {
    let (_outer, model) = Model::small();
    let draft = model.with(0..0);
    let opened = draft.holder.tree.root.try_clone().unwrap();
    model.finish(draft);
    assert!(model.is_exact());
    let _ = opened.remove_file("01");
    lanebreak_test_support::expect_failure(
        "bug-a-removal-of-a-draft-outlasts-its-commit",
        "lost a file",
        || {
            assert!(model.is_exact(), "it has lost a file");
        },
    );
}

#[test]
fn no_copy_resumes_from_a_draft_that_a_sweep_has_locked_to_remove_it() {
    let (_outer, model) = Model::small();
    drop(model.with(0..1));
    let hidden = fs::read_dir(&model.parent).unwrap().next().unwrap().unwrap().path();
    let sweep = crate::disk::locked::Locked::new(fs::File::open(hidden).unwrap()).unwrap();
    assert!(model.open().is_err_and(|error| error.kind() == crate::disk::commit::start_again().kind()));
    drop(sweep);
    model.finish(model.with(0..0));
    assert!(model.is_exact());
}

#[test]
fn a_file_that_is_taken_from_the_new_folder_during_the_last_sync_does_not_fail_the_copy() {
    let (_outer, model) = Model::small();
    let path = model.path().join("00");
    at_next_sync(&model.parent, Synced::Folder, || fs::remove_file(path));
    model.finish(model.with(0..0));
    assert_eq!(fs::read_dir(model.path()).unwrap().count(), 2);
}

#[test]
fn a_backup_by_hard_links_does_not_double_the_room_that_a_draft_needs() {
    in_own_network(|| {
        let (_outer, model) = Model::small();
        model.run("mount -t tmpfs -o size=3500k tmpfs $PWD");
        let draft = model.with(0..2);
        model.run("cp -al .lanebreak-* backup");
        model.finish(draft);
        assert!(model.is_exact());
        model.run("umount -l $PWD");
    });
}

#[test]
fn a_running_rival_makes_way_only_for_a_copy_that_then_fits() {
    in_own_network(|| {
        for (files, fits) in [(9, false), (4, true)] {
            let (_outer, model) = Model::small();
            model.run("mount -t tmpfs -o size=4500k tmpfs $PWD");
            let (running, rival) = (model.with(0..3), Model::new(model.parent.clone(), files));
            let draft = rival.open_with(false, &|| false).unwrap();
            if fits {
                rival.finish(draft);
            } else {
                assert_eq!(rival.write(&draft, 0..9).unwrap_err().kind(), io::ErrorKind::StorageFull);
                model.finish(running);
            }
            assert!(if fits { &rival } else { &model }.is_exact());
            model.run("umount -l $PWD");
        }
    });
}

#[test]
fn a_backup_by_hard_links_does_not_double_the_room_that_an_unfinished_file_needs() {
    in_own_network(|| {
        let (_outer, model) = Model::small();
        model.run("mount -t tmpfs -o size=3500k tmpfs $PWD");
        let hashes = Vec::from_iter(model.files.iter().map(|data| blake3::hash(data).into()));
        let open = || {
            let manifest =
                Manifest::new(&[Entry { path: "all".into(), bytes: Some(3 * MIB as u64) }], &hashes)?;
            Draft::open(Place::local(&model.path())?, manifest.into(), true, &|| false)
        };
        model.write(&open().unwrap(), 0..2).unwrap();
        model.run("cp -al .lanebreak-* backup");
        let result = open().and_then(|draft| model.write(&draft, 0..3)).map_err(|error| error.kind());
        assert!(!model.path().exists());
        model.run("rm -r backup");
        model.write(&open().unwrap(), 0..3).unwrap();
        model.run("umount -l $PWD");
        let bug = "bug-a-linked-unfinished-file-needs-twice-the-room";
        lanebreak_test_support::expect_failure(bug, "StorageFull", || assert_eq!(result, Ok(())));
    });
}
