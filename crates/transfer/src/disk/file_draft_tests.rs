use std::cell::{Cell, RefCell};
use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{PermissionsExt, chown};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::mpsc::{Receiver, Sender, channel};

use lanebreak::{Endpoint, Key};
use lanebreak_test_support::skip;
use tempfile::TempDir;

use super::*;
use crate::BuilderExt;
use crate::EndpointExt;
use crate::client::handle::Transfer;
use crate::common::error::Displaced;
use crate::common::error::TransferError;
use crate::disk::drafts::DRAFT_PREFIX;
use crate::disk::folder::Folder;
use crate::disk::store::Store;
use crate::lock;

const NOBODY: u32 = 65_534;

type Hook = Box<dyn FnOnce() -> io::Result<()> + Send>;

thread_local!(static SYNCED_INODES: RefCell<Vec<u64>> = const { RefCell::new(Vec::new()) });
thread_local!(static BEFORE_RENAME: RefCell<Option<Hook>> = const { RefCell::new(None) });
thread_local!(static AFTER_RENAME: RefCell<Option<Hook>> = const { RefCell::new(None) });
thread_local!(pub(crate) static IS_ON_SMB: Cell<bool> = const { Cell::new(false) });
static HOOKS: Mutex<Vec<(PathBuf, Synced, Hook)>> = Mutex::new(Vec::new());

/// A draft is synced before its rename, and its folder after.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Synced {
    Draft,
    Folder,
    /// No sync, but the moment after all those of a folder's draft, at which its commit begins.
    Whole,
}

pub(crate) fn before_sync(file: &File) -> io::Result<()> {
    SYNCED_INODES.with_borrow_mut(|inodes| inodes.push(file.metadata().unwrap().ino()));
    run_hook(file, &[Synced::Draft, Synced::Folder])
}

pub(crate) fn before_a_folders_commit(parent: &File) -> io::Result<()> {
    run_hook(parent, &[Synced::Whole])
}

fn run_hook(file: &File, kinds: &[Synced]) -> io::Result<()> {
    let path = fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())).unwrap_or_default();
    let is_for_this = |(folder, synced, _): &mut (PathBuf, Synced, Hook)| match synced {
        _ if !kinds.contains(synced) => false,
        Synced::Draft => path.ancestors().nth(3) == Some(folder),
        Synced::Folder | Synced::Whole => path == *folder,
    };
    let hook = lock(&HOOKS).extract_if(.., is_for_this).next();
    hook.map_or(Ok(()), |(.., hook)| hook())
}

pub(crate) fn before_rename() {
    BEFORE_RENAME.take().into_iter().for_each(|hook| hook().unwrap());
}

pub(crate) fn after_rename() {
    AFTER_RENAME.take().into_iter().for_each(|hook| hook().unwrap());
}

pub(crate) fn at_next_sync(
    folder: &Path,
    synced: Synced,
    hook: impl FnOnce() -> io::Result<()> + Send + 'static,
) {
    lock(&HOOKS).push((folder.canonicalize().unwrap(), synced, Box::new(hook)));
}

fn fail() -> io::Result<()> {
    Err(io::Error::from_raw_os_error(libc::EIO))
}

/// Says when the sync is reached, and holds it until the sender is dropped.
pub(crate) fn hold_next_sync(folder: &Path, synced: Synced) -> (Receiver<()>, Sender<()>) {
    let ((reached, is_reached), (release, is_released)) = (channel(), channel::<()>());
    at_next_sync(folder, synced, move || {
        reached.send(()).unwrap();
        is_released.recv().unwrap_err();
        Ok(())
    });
    (is_reached, release)
}

fn filled_draft(folder: &Folder) -> Box<dyn Draft> {
    let mut draft = folder.draft("file", 3).unwrap();
    draft.write_at(0, b"new").unwrap();
    draft
}

fn draft_in(folder: &Path) -> PathBuf {
    let within = |folder| fs::read_dir(folder).into_iter().flatten().map(|entry| entry.unwrap().path());
    within(drafts_in(folder)).flat_map(within).next().unwrap()
}

fn drafts_in(folder: &Path) -> PathBuf {
    let mut paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.find(|path| path.to_str().unwrap().contains(DRAFT_PREFIX)).unwrap()
}

/// A push or a pull that puts "new" where "old" is, in `inner/file`.
struct Copy {
    is_push: bool,
    served: TempDir,
    endpoints: [Endpoint; 2],
}

impl Copy {
    fn both() -> [Self; 2] {
        [true, false].map(|is_push| {
            let (served, builder) =
                (TempDir::new().unwrap(), || Endpoint::builder().keys(Key::from([7; 32])));
            fs::create_dir(served.path().join("inner")).unwrap();
            fs::write(served.path().join("inner/file"), "old").unwrap();
            fs::write(served.path().join("source"), "new").unwrap();
            let builders = [builder(), builder().serve(Folder::open(&served).unwrap())];
            Self { is_push, served, endpoints: builders.map(|each| each.bind("127.0.0.1:0").unwrap()) }
        })
    }

    fn folder(&self) -> PathBuf {
        self.served.path().join("inner")
    }

    fn start(&self) -> Transfer<()> {
        let [client, server] = &self.endpoints;
        if self.is_push {
            client.push(server.address(), "inner/file", "new")
        } else {
            client.pull_to_file(server.address(), "source", self.folder().join("file"))
        }
    }

    fn contents(&self) -> String {
        fs::read_to_string(self.folder().join("file")).unwrap()
    }

    /// The contents once whoever has the draft has let go.
    fn final_contents(&self) -> String {
        let folder = Folder::open(&self.served).unwrap();
        while folder.draft("inner/file", 3).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock) {
            std::thread::yield_now();
        }
        self.contents()
    }
}

#[test]
fn a_pull_that_is_cancelled_in_a_last_sync_that_hangs_ends_and_can_be_resumed() {
    for resumes in [false, true] {
        let [_, copy] = Copy::both();
        let (is_reached, release) = hold_next_sync(&copy.folder(), Synced::Draft);
        let mut pull = copy.start();
        is_reached.recv().unwrap();
        pull.cancel();
        let mut looks = (0..1_000).inspect(|_| std::thread::sleep(std::time::Duration::from_millis(10)));
        let result = looks.find_map(|_| pull.try_result());
        assert!(matches!(result, Some(Err(TransferError::Cancelled))), "{result:?}");
        if resumes {
            pull.resume();
        }
        drop(release);
        if resumes {
            pull.wait().unwrap();
        }
        assert_eq!(copy.final_contents(), if resumes { "new" } else { "old" });
    }
}

#[test]
fn a_cancelled_pull_that_comes_back_late_from_its_last_sync_spoils_no_later_pull() {
    for (is_draft_deleted, sync_fails) in [(false, false), (false, true), (true, false), (true, true)] {
        let ([_, copy], (reached, is_reached), (release, is_released)) = (Copy::both(), channel(), channel());
        at_next_sync(&copy.folder(), Synced::Draft, move || {
            reached.send(()).unwrap();
            is_released.recv().unwrap()
        });
        let mut first = copy.start();
        is_reached.recv().unwrap();
        // Each resume gives the pull a new decision, which the late thread must not take for its own.
        for _ in 0..2 {
            first.cancel();
            assert!(matches!(first.wait(), Err(TransferError::Cancelled)));
            first.resume();
        }
        first.cancel();
        assert!(matches!(first.wait(), Err(TransferError::Cancelled)));

        fs::write(copy.served.path().join("source"), "newer").unwrap();
        let late_draft = File::open(draft_in(&copy.folder())).unwrap();
        if is_draft_deleted {
            fs::remove_file(draft_in(&copy.folder())).unwrap();
        }
        let (is_second_at_its_draft, release_second) = hold_next_sync(&copy.folder(), Synced::Draft);
        let mut second = copy.start();
        if is_draft_deleted {
            is_second_at_its_draft.recv().unwrap();
        } else {
            assert!(is_second_at_its_draft.recv_timeout(std::time::Duration::from_millis(100)).is_err());
        }
        release.send(if sync_fails { fail() } else { Ok(()) }).unwrap();
        if is_draft_deleted {
            // The late thread has ended once its lock is free.
            late_draft.lock().unwrap();
        } else {
            is_second_at_its_draft.recv().unwrap();
        }
        assert_eq!(copy.contents(), "old");
        drop(release_second);
        second.wait().unwrap();
        assert_eq!(copy.final_contents(), "newer");
    }
}

#[test]
fn a_commit_syncs_the_file_and_every_folder_on_its_path_whichever_push_made_them() {
    for was_tried_before in [false, true] {
        let root = TempDir::new().unwrap();
        let folder = Folder::open(&root).unwrap();
        was_tried_before.then(|| folder.draft("a/b/c/other", 0).unwrap());
        SYNCED_INODES.take();
        folder.draft("a/b/c/file", 0).unwrap().commit().unwrap();
        let synced = SYNCED_INODES.take();
        for path in ["a/b/c/file", "a/b/c", "a/b", "a", "."] {
            let inode = fs::metadata(root.path().join(path)).unwrap().ino();
            assert!(synced.contains(&inode), "{path} was not synced");
        }
    }
}

#[test]
fn a_pull_syncs_the_folders_on_its_path_and_those_above_the_target_of_a_link() {
    let root = TempDir::new().unwrap();
    ["releases/new/a", "links"].iter().for_each(|path| fs::create_dir_all(root.path().join(path)).unwrap());
    std::os::unix::fs::symlink("../releases/new", root.path().join("links/current")).unwrap();
    let place = Place::local(&root.path().join("links/current/a/file")).unwrap();
    SYNCED_INODES.take();
    Box::new(FileDraft::open(place, 0, SourceMode::OF_MEMORY).unwrap()).commit().unwrap();
    let synced = SYNCED_INODES.take();
    for path in ["releases/new/a/file", "releases/new/a", "releases/new", "releases", "links", "."] {
        let inode = fs::metadata(root.path().join(path)).unwrap().ino();
        assert!(synced.contains(&inode), "{path} was not synced");
    }
}

#[test]
fn nothing_is_resumed_from_a_draft_whose_sync_has_failed() {
    for fails_in_its_commit in [true, false] {
        let root = TempDir::new().unwrap();
        let folder = Folder::open(&root).unwrap();
        let draft = filled_draft(&folder);
        at_next_sync(root.path(), Synced::Draft, fail);
        if fails_in_its_commit {
            drop(draft.commit().unwrap_err())
        } else {
            drop(draft)
        }
        assert_eq!(folder.draft("file", 3).unwrap().held(), 0);
    }
}

#[test]
fn a_draft_that_has_failed_a_write_must_be_opened_anew_before_it_is_committed() {
    let root = TempDir::new().unwrap();
    let mut draft = filled_draft(&Folder::open(&root).unwrap());
    draft.write_at(u64::MAX - 1, b"x").unwrap_err();
    assert_eq!(draft.commit().unwrap_err().kind(), start_again().kind());
}

#[test]
fn a_left_over_that_is_not_ours_alone_is_replaced_and_not_written_to() {
    let spoilers: [fn(&Path) -> io::Result<()>; 4] = [
        |draft| fs::hard_link(draft, draft.with_file_name("another name")),
        |draft| fs::set_permissions(draft, PermissionsExt::from_mode(0o777)),
        |draft| chown(draft, Some(NOBODY), None),
        |draft| {
            fs::rename(draft, draft.with_file_name("target"))?;
            std::os::unix::fs::symlink("target", draft)
        },
    ];
    for spoil in spoilers {
        let root = TempDir::new().unwrap();
        let folder = Folder::open(&root).unwrap();
        drop(filled_draft(&folder));
        let left_over = File::open(draft_in(root.path())).unwrap();
        if spoil(&draft_in(root.path())).is_err() {
            skip("it needs root, to give a file away");
            continue;
        }
        let mut draft = folder.draft("file", 1).unwrap();
        draft.write_at(0, b"x").and_then(|()| draft.commit()).unwrap();
        assert_eq!(io::read_to_string(left_over).unwrap(), "new");
        assert_eq!(fs::read(root.path().join("file")).unwrap(), b"x");
    }
}

#[test]
#[allow(unsafe_code)]
fn a_folder_that_cannot_be_opened_for_its_sync_keeps_its_old_file() {
    let root = TempDir::new().unwrap();
    let (folder, path) = (Folder::open(&root).unwrap(), root.path().join("file"));
    fs::write(&path, "old").unwrap();
    fs::set_permissions(&root, PermissionsExt::from_mode(0o333)).unwrap();
    let commit = move || {
        // SAFETY: it takes no pointer. Root gives up its rights over files, in this thread alone.
        unsafe { libc::setfsuid(NOBODY) };
        filled_draft(&folder).commit()
    };
    let result = std::thread::spawn(commit).join().unwrap();
    fs::set_permissions(&root, PermissionsExt::from_mode(0o700)).unwrap();
    assert_eq!(result.unwrap_err().kind(), io::ErrorKind::PermissionDenied);
    assert_eq!(fs::read(path).unwrap(), b"old");
}

#[test]
fn a_failure_after_the_rename_says_that_the_new_contents_are_in_place_and_can_be_resumed() {
    for copy in Copy::both() {
        at_next_sync(&copy.folder(), Synced::Folder, fail);
        let mut transfer = copy.start();
        assert!(matches!(transfer.wait(), Err(TransferError::Unsynced { .. })));
        assert_eq!(copy.contents(), "new");
        transfer.resume();
        transfer.wait().unwrap();
    }
}

#[test]
fn a_transfer_that_is_cancelled_in_its_last_sync_replaces_nothing_and_can_be_resumed() {
    for copy in Copy::both() {
        let (is_reached, release) = hold_next_sync(&copy.folder(), Synced::Draft);
        let mut transfer = copy.start();
        is_reached.recv().unwrap();
        transfer.cancel();
        // A pull's own thread is in the sync.
        let release = copy.is_push.then_some(release);
        assert!(matches!(transfer.wait(), Err(TransferError::Cancelled)));
        drop(release);
        assert_eq!(copy.final_contents(), "old");
        transfer.resume();
        transfer.wait().unwrap();
        assert_eq!((copy.contents(), transfer.progress().resumed_bytes), ("new".into(), 3));
    }
}

#[test]
fn a_pull_that_is_dropped_in_its_last_sync_replaces_nothing_and_is_not_waited_for() {
    let [_, copy] = Copy::both();
    let (is_reached, release) = hold_next_sync(&copy.folder(), Synced::Draft);
    let pull = copy.start();
    is_reached.recv().unwrap();
    drop(pull);
    drop(release);
    assert_eq!(copy.final_contents(), "old");
}

#[test]
fn a_transfer_that_is_cancelled_just_after_its_rename_succeeds() {
    for copy in Copy::both() {
        let (is_reached, release) = hold_next_sync(&copy.folder(), Synced::Folder);
        let mut transfer = copy.start();
        is_reached.recv().unwrap();
        transfer.cancel();
        assert!(transfer.may_have_committed());
        drop(release);
        transfer.wait().unwrap();
        assert_eq!(copy.contents(), "new");
    }
}

#[test]
fn a_transfer_whose_folder_is_exchanged_in_its_last_sync_lands_under_its_own_name() {
    for copy in Copy::both() {
        let (folder, archive) = (copy.folder(), copy.served.path().join("archive"));
        let moved = archive.clone();
        at_next_sync(&copy.folder(), Synced::Draft, move || {
            fs::rename(&folder, moved).and_then(|()| fs::create_dir(folder))
        });
        copy.start().wait().unwrap();
        assert_eq!(fs::read(archive.join("file")).unwrap(), b"old");
        assert_eq!(copy.contents(), "new");
    }
}

#[test]
fn a_push_starts_again_if_a_folder_further_up_is_moved_away_in_its_last_sync() {
    let [copy, _] = Copy::both();
    let ([client, server], folder) = (&copy.endpoints, copy.folder());
    fs::create_dir(folder.join("deeper")).unwrap();
    let archive = copy.served.path().join("archive");
    at_next_sync(&folder.join("deeper"), Synced::Draft, || fs::rename(folder, archive));
    client.push(server.address(), "inner/deeper/file", "new").wait().unwrap();
    assert_eq!(fs::read(copy.folder().join("deeper/file")).unwrap(), b"new");
}

#[test]
fn a_push_does_not_replace_what_the_servers_own_host_wrote_during_its_last_sync() {
    let [copy, _] = Copy::both();
    let path = copy.folder().join("file");
    at_next_sync(&copy.folder(), Synced::Draft, || fs::write(path, "the host's"));
    assert!(matches!(copy.start().wait(), Err(TransferError::Superseded)));
    assert_eq!(copy.contents(), "the host's");
}

/// A child of `fork` has such a copy of every descriptor, for as long as it lives.
#[test]
fn a_draft_that_is_closed_is_free_though_a_copy_of_its_descriptor_is_open() {
    let here = TempDir::new().unwrap();
    let open = || FileDraft::open(Place::local(&here.path().join("file")).unwrap(), 3, SourceMode::OF_MEMORY);
    let draft = open().unwrap();
    let _in_a_child = draft.file.try_clone().unwrap();
    assert_eq!(open().err().map(|error| error.kind()), Some(io::ErrorKind::WouldBlock));
    drop(draft);
    open().expect("it is still locked");
}

#[test]
fn a_link_is_not_misjudged_for_want_of_a_descriptor_to_follow_it_with() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

    lanebreak_test_support::in_own_process(|| {
        let there = TempDir::new().unwrap();
        fs::write(there.path().join("file"), "").unwrap();
        std::os::unix::fs::symlink("file", there.path().join("to-file")).unwrap();
        std::os::unix::fs::symlink(".", there.path().join("to-folder")).unwrap();
        let root = crate::disk::root::Root::open(there.path()).unwrap();
        let served = Place::served(root.into(), Path::new("to-folder")).unwrap();
        let local = Place::local(&there.path().join("to-file")).unwrap();
        let (folder, usual) = (local.folder().unwrap(), getrlimit(Resource::Nofile));
        let first_free = File::open("/").unwrap().as_raw_fd() as u64;
        setrlimit(Resource::Nofile, Rlimit { current: Some(first_free + 1), ..usual }).unwrap();
        let verdicts = [&served, &local].map(|place| place.replaceable_occupant(&folder).map(drop));
        setrlimit(Resource::Nofile, usual).unwrap();
        assert!(verdicts.iter().all(|verdict| verdict.as_ref().is_err_and(is_shortage)), "{verdicts:?}");
    });
}

/// If they held all, each would wait in vain for another's, and could not even clean up.
#[test]
fn commits_that_begin_at_once_leave_descriptors_for_their_next_steps() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

    lanebreak_test_support::in_own_process(|| {
        static GATE: Mutex<()> = Mutex::new(());
        let there = TempDir::new().unwrap();
        let (folder, usual) = (Folder::open(there.path()).unwrap(), getrlimit(Resource::Nofile));
        let first_free = File::open("/").unwrap().as_raw_fd() as u64;
        setrlimit(Resource::Nofile, Rlimit { current: Some(first_free + 80), ..usual }).unwrap();
        let drafts = Vec::from_iter((0..).map_while(|nth| folder.draft(&nth.to_string(), 0).ok()));
        assert!(drafts.len() > 24, "too few to use up the spare ones");
        let (shut, (reached, is_reached)) = (lock(&GATE), channel());
        let commits = Vec::from_iter(drafts.into_iter().map(|draft| {
            let reached = reached.clone();
            std::thread::spawn(move || {
                before_the_next_rename(move || {
                    reached.send(()).unwrap();
                    drop(lock(&GATE));
                    Ok(())
                });
                draft.commit()
            })
        }));
        // Those that may not begin give up meanwhile, and their transfers would begin again.
        let mut begun = 0;
        while begun + commits.iter().filter(|commit| commit.is_finished()).count() < commits.len() {
            begun += usize::from(is_reached.recv_timeout(std::time::Duration::from_millis(10)).is_ok());
        }
        let left = Vec::from_iter(std::iter::from_fn(|| File::open("/").ok())).len();
        assert!(left >= 24, "{begun} commits have left only {left}");
        drop(shut);
        let results = Vec::from_iter(commits.into_iter().map(|commit| commit.join().unwrap()));
        assert!(begun > 1 && results.iter().flatten().count() == begun, "{results:?}");
        for (nth, result) in results.iter().enumerate().filter(|(_, result)| result.is_err()) {
            assert!(result.as_ref().is_err_and(is_shortage) && !there.path().join(nth.to_string()).exists());
        }
    });
}

/// The old file of a commit whose folder was renamed. The error must say where it is.
fn kept_aside(archived: &Path, error: &io::Error) -> String {
    assert!(Displaced::is(error), "{error}");
    fs::read_to_string(archived.with_file_name(error.to_string().rsplit(' ').next().unwrap())).unwrap()
}

pub(crate) fn before_the_next_rename(hook: impl FnOnce() -> io::Result<()> + Send + 'static) {
    BEFORE_RENAME.set(Some(Box::new(hook)));
}

/// As when the process is paused just there.
#[test]
fn a_folder_that_is_renamed_after_a_commits_last_look_keeps_its_file() {
    let successors: [fn(&Path) -> io::Result<()>; 3] = [
        |_| Ok(()),
        |path| {
            fs::create_dir_all(path)?;
            Folder::open(path)?.draft("file", 9)?.write_at(0, b"half")
        },
        |path| {
            fs::create_dir_all(path.parent().unwrap())?;
            std::os::unix::fs::symlink(path.ancestors().nth(3).unwrap().join("outside"), path)
        },
    ];
    for (is_served, renamed) in [true, false].into_iter().flat_map(|is| [0, 1, 2].map(|up| (is, up))) {
        for make_successor in successors {
            let outer = TempDir::new().unwrap();
            let [inner, outside, archive] =
                ["above/served/inner", "outside", "archive"].map(|to| outer.path().join(to));
            [&inner, &outside].into_iter().for_each(|folder| fs::create_dir_all(folder).unwrap());
            drop(filled_draft(&Folder::open(&outside).unwrap()));
            fs::write(inner.join("file"), "old").unwrap();
            let mut draft = if is_served {
                Folder::open(inner.parent().unwrap()).unwrap().draft("inner/file", 3).unwrap()
            } else {
                Box::new(
                    FileDraft::open(Place::local(&inner.join("file")).unwrap(), 3, SourceMode::OF_MEMORY)
                        .unwrap(),
                )
            };
            draft.write_at(0, b"new").unwrap();
            let (renamed, path) = (inner.ancestors().nth(renamed).unwrap().to_owned(), inner.clone());
            let archived = archive.join(inner.strip_prefix(&renamed).unwrap()).join("file");
            before_the_next_rename(move || fs::rename(renamed, archive).and_then(|()| make_successor(&path)));
            assert_eq!(kept_aside(&archived, &draft.commit().unwrap_err()), "old");
            assert!(!inner.join("file").exists());
            assert_eq!(fs::read(draft_in(&outside)).unwrap(), b"new");
        }
    }
}

#[test]
fn a_folder_that_is_renamed_and_copied_back_after_a_commits_last_look_keeps_its_file() {
    let outer = TempDir::new().unwrap();
    let [latest, archive] = ["latest", "archive"].map(|name| outer.path().join(name));
    fs::create_dir(&latest).unwrap();
    fs::write(latest.join("file"), "old").unwrap();
    let (draft, archived) = (filled_draft(&Folder::open(&latest).unwrap()), archive.join("file"));
    before_the_next_rename(move || {
        fs::rename(&latest, &archive)?;
        std::process::Command::new("cp").arg("-a").args([archive, latest]).status().map(drop)
    });
    assert_eq!(kept_aside(&archived, &draft.commit().unwrap_err()), "old");
}

#[test]
fn a_draft_keeps_rivals_out_until_it_is_the_object_and_they_leave_nothing_behind() {
    let root = TempDir::new().unwrap();
    let rival = Folder::open(&root).unwrap();
    before_the_next_rename(move || {
        assert_eq!(rival.draft("file", 3).err().map(|error| error.kind()), Some(io::ErrorKind::WouldBlock));
        Ok(())
    });
    filled_draft(&Folder::open(&root).unwrap()).commit().unwrap();
    assert_eq!(fs::read_dir(&root).unwrap().count(), 1);
}

/// The hidden folder of "file", and the name that its draft had in the first release.
fn usual_name() -> String {
    format!("{DRAFT_PREFIX}{}", &blake3::hash(b"file").to_hex()[..32])
}

#[test]
fn a_file_whose_name_only_begins_as_a_drafts_does_is_not_removed() {
    let root = TempDir::new().unwrap();
    let (folder, copy) = (Folder::open(&root).unwrap(), root.path().join(usual_name() + ".bak"));
    fs::write(&copy, "kept").unwrap();
    drop(folder.draft("file", 3).unwrap());
    filled_draft(&folder).commit().unwrap();
    assert!(copy.exists());
}

#[test]
fn a_draft_that_the_first_release_left_is_removed_and_its_object_is_replaced() {
    let root = TempDir::new().unwrap();
    fs::write(root.path().join(usual_name()), "half").unwrap();
    fs::write(root.path().join("file"), "old").unwrap();
    filled_draft(&Folder::open(&root).unwrap()).commit().unwrap();
    assert_eq!(fs::read_to_string(root.path().join("file")).unwrap(), "new");
    assert_eq!(fs::read_dir(&root).unwrap().count(), 1);
}

/// Its turn is removed and a rival commits. Then a third transfer takes the turn, and dies in it.
#[test]
fn a_commit_that_is_held_while_another_host_commits_does_not_rename_a_third_transfers_draft() {
    let root = TempDir::new().unwrap();
    let (rival, here) = (Folder::open(&root).unwrap(), root.path().to_owned());
    before_the_next_rename(move || {
        fs::remove_dir_all(drafts_in(&here).join("turn"))?;
        let written = |bytes: &[u8]| {
            let mut draft = rival.draft("file", 5)?;
            draft.write_at(0, bytes).map(|()| draft)
        };
        written(b"rival")?.commit()?;
        let third = written(b"third")?;
        before_the_next_rename(fail);
        std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| third.commit())).unwrap_err();
        Ok(())
    });
    filled_draft(&Folder::open(&root).unwrap()).commit().unwrap_err();
    assert_eq!(fs::read_to_string(root.path().join("file")).unwrap(), "rival");
}

#[test]
fn a_commit_that_dies_just_before_its_rename_is_resumed_and_leaves_nothing_behind() {
    let root = TempDir::new().unwrap();
    let folder = Folder::open(&root).unwrap();
    before_the_next_rename(fail);
    std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| filled_draft(&folder).commit())).unwrap_err();
    let draft = folder.draft("file", 3).unwrap();
    assert_eq!(draft.held(), 3);
    draft.commit().unwrap();
    assert_eq!(fs::read(root.path().join("file")).unwrap(), b"new");
    assert_eq!(fs::read_dir(&root).unwrap().count(), 1);
}

/// On FAT or FUSE, a folder's number changes between mounts.
#[test]
fn a_commit_that_is_cancelled_in_its_sync_is_resumed_though_its_folder_has_another_number_by_then() {
    let (root, remounted) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let decision = std::sync::Arc::new(crate::disk::commit::Decision::default());
    let to_cancel = decision.clone();
    at_next_sync(root.path(), Synced::Draft, move || {
        assert!(to_cancel.withdraw());
        Ok(())
    });
    decision.commit(filled_draft(&Folder::open(&root).unwrap())).unwrap_err();
    let left = drafts_in(root.path());
    fs::rename(&left, remounted.path().join(left.file_name().unwrap())).unwrap();
    let draft = Folder::open(&remounted).unwrap().draft("file", 3).unwrap();
    assert_eq!(draft.held(), 3);
    draft.commit().unwrap();
    assert_eq!(fs::read_dir(&remounted).unwrap().count(), 1);
}

#[test]
fn a_draft_whose_whole_path_is_too_long_for_the_kernel_is_committed() {
    let root = TempDir::new().unwrap();
    let room = libc::PATH_MAX as usize - 20 - root.path().canonicalize().unwrap().as_os_str().len();
    let name = format!("{}/", "n".repeat(199)).repeat(21)[..room].to_owned() + "n/file";
    let folder = Folder::open(&root).unwrap();
    folder.draft(&name, 0).unwrap().commit().unwrap();
    folder.source(&name).unwrap();
}

/// The commit cannot tell this from a folder that went just before its rename. It fails, and puts nothing back.
#[test]
fn a_file_that_its_host_edits_and_archives_as_soon_as_it_appears_stays_as_the_host_left_it() {
    let outcomes = [false, true].map(|has_old| {
        let outer = TempDir::new().unwrap();
        let [served, archive] = ["served", "archive"].map(|name| outer.path().join(name));
        let inner = format!("{}/", "n".repeat(199)).repeat(20) + &"n".repeat(60);
        fs::create_dir(&served).unwrap();
        let top = Dir::open_ambient_dir(&served, cap_std::ambient_authority()).unwrap();
        let folder = top.create_dir_all(&inner).and_then(|()| top.open_dir(&inner)).unwrap();
        if has_old {
            folder.write("file", "old").unwrap();
        }
        let mut draft = Folder::open(&served).unwrap().draft(&format!("{inner}/file"), 3).unwrap();
        draft.write_at(0, b"new").unwrap();
        let hosts = folder.try_clone().unwrap();
        AFTER_RENAME.set(Some(Box::new(move || {
            assert_eq!(hosts.read("file")?, b"new");
            hosts.write("file", "edited").and_then(|()| fs::rename(served, archive))
        })));
        (draft.commit().is_ok(), folder.read_to_string("file").ok())
    });
    assert_eq!(outcomes, [(); 2].map(|()| (false, Some("edited".to_owned()))));
}

/// The server loses the right to enter `private`, in which it serves `served`, as its host archives `renamed`.
#[allow(unsafe_code)]
fn commit_without_the_right_to_look(served: &str, renamed: &str) {
    // SAFETY: it takes no pointer. It sets the rights over files of this thread alone.
    let act_as = |user| _ = unsafe { libc::setfsuid(user) };
    let outer = TempDir::new().unwrap();
    let [private, archive] = ["private", "archive"].map(|name| outer.path().join(name));
    let (inner, renamed) = (private.join(served).join("inner"), private.join(renamed));
    fs::create_dir_all(&inner).unwrap();
    for folder in inner.ancestors().take_while(|folder| *folder != private) {
        chown(folder, Some(NOBODY), None).unwrap();
    }
    fs::set_permissions(&private, PermissionsExt::from_mode(0o700)).unwrap();
    let folder = Folder::open(private.join(served)).unwrap();
    let archived = archive.join(inner.strip_prefix(&renamed).unwrap()).join("file");
    fs::write(inner.join("file"), "old").unwrap();
    chown(inner.join("file"), Some(NOBODY), None).unwrap();
    let server = move || {
        let mut draft = folder.draft("inner/file", 3).unwrap();
        before_the_next_rename(move || fs::rename(renamed, archive).map(|()| act_as(NOBODY)));
        draft.write_at(0, b"new").and_then(|()| draft.commit()).unwrap_err()
    };
    assert_eq!(kept_aside(&archived, &std::thread::spawn(server).join().unwrap()), "old");
}

#[test]
fn a_server_that_may_not_look_at_its_path_spares_a_folder_that_is_renamed_after_its_last_look() {
    if !rustix::process::geteuid().is_root() {
        return skip("it needs root");
    }
    commit_without_the_right_to_look("served", "served/inner");
    commit_without_the_right_to_look("above/served", "above/served");
    commit_without_the_right_to_look("served", "served");
}

/// As when a backup of the draft is restored over it.
#[test]
fn a_draft_that_another_program_has_written_to_is_not_committed() {
    for (restored, is_in_the_sync) in
        [("n", false), ("xx", false), ("n", true), ("old", true), ("newer", true)]
    {
        let root = TempDir::new().unwrap();
        let mut draft = Folder::open(&root).unwrap().draft("file", 3).unwrap();
        draft.write_at(0, b"ne").unwrap();
        let path = draft_in(root.path());
        let restore = move || fs::write(path, restored);
        if is_in_the_sync {
            at_next_sync(root.path(), Synced::Draft, restore)
        } else {
            restore().unwrap()
        }
        let error = draft.write_at(2, b"w").and_then(|()| draft.commit()).unwrap_err();
        assert!(error.kind() == start_again().kind() && !root.path().join("file").exists(), "{error}");
    }
}

#[test]
fn a_transfer_whose_draft_is_overwritten_sends_it_again() {
    for copy in Copy::both() {
        let folder = copy.folder();
        at_next_sync(&copy.folder(), Synced::Draft, move || fs::write(draft_in(&folder), "bad"));
        copy.start().wait().unwrap();
        assert_eq!(copy.contents(), "new");
    }
}

#[test]
fn a_draft_that_is_written_to_while_it_waits_for_its_turn_is_not_committed() {
    let root = TempDir::new().unwrap();
    fs::write(root.path().join("file"), "old").unwrap();
    let draft = filled_draft(&Folder::open(&root).unwrap());
    let (path, turn) = (draft_in(root.path()), drafts_in(root.path()).join("turn"));
    fs::create_dir(&turn).and_then(|()| fs::write(turn.join("another"), "")).unwrap();
    let commit = std::thread::spawn(|| draft.commit());
    while !fs::exists(format!("{}.old", path.parent().unwrap().display())).unwrap() && !commit.is_finished() {
        std::thread::yield_now();
    }
    fs::write(path, "worse").and_then(|()| fs::remove_file(turn.join("another"))).unwrap();
    commit.join().unwrap().unwrap_err();
    assert_eq!(fs::read(root.path().join("file")).unwrap(), b"old");
}

#[test]
fn a_left_over_that_another_program_has_open_to_write_does_not_become_the_object() {
    let root = TempDir::new().unwrap();
    let folder = Folder::open(&root).unwrap();
    drop(filled_draft(&folder));
    let restorer = File::options().write(true).open(draft_in(root.path())).unwrap();
    folder.draft("file", 3).unwrap().commit().unwrap();
    restorer.write_all_at(b"bad", 0).unwrap();
    assert_eq!(fs::read(root.path().join("file")).unwrap(), b"new");
}

#[test]
fn on_smb_a_rename_has_no_target_that_is_open_and_any_other_keeps_its_name_until_then() {
    lanebreak_test_support::in_own_process(|| {
        IS_ON_SMB.set(true);
        for is_open in [true, false] {
            let root = TempDir::new().unwrap();
            let path = root.path().join("file");
            fs::write(&path, "old").unwrap();
            let _reader = is_open.then(|| File::open(&path).unwrap());
            before_the_next_rename(move || if path.exists() == is_open { fail() } else { Ok(()) });
            filled_draft(&Folder::open(&root).unwrap()).commit().unwrap();
            assert_eq!(fs::read(root.path().join("file")).unwrap(), b"new");
            assert_eq!(fs::read_dir(&root).unwrap().count(), 1);
        }
    });
}

#[test]
fn on_smb_a_rename_that_fails_leaves_the_old_file_though_that_was_moved_away() {
    let root = TempDir::new().unwrap();
    let (folder, path) = (root.path().to_owned(), root.path().join("file"));
    fs::write(&path, "old").unwrap();
    let (_reader, draft) = (File::open(&path).unwrap(), filled_draft(&Folder::open(&root).unwrap()));
    // As another host would leave it. Its own says that it is on a local disk.
    fs::write(drafts_in(&folder).join("other.boot.1.0123456789abcdef.intent"), "").unwrap();
    before_the_next_rename(move || fs::remove_dir_all(drafts_in(&folder).join("turn")));
    IS_ON_SMB.set(true);
    let result = draft.commit();
    IS_ON_SMB.set(false);
    assert!(result.is_err() && fs::read(path).unwrap() == b"old");
}

/// A release that took the mount for another host's would not free the draft's turn.
#[test]
fn a_draft_in_shared_memory_names_its_mount_as_earlier_releases_do() {
    let root = TempDir::new_in("/dev/shm").unwrap();
    let _draft = filled_draft(&Folder::open(&root).unwrap());
    let id = draft_in(root.path()).file_name().unwrap().to_str().unwrap().to_owned();
    let [_, _, mount, random] = Vec::from_iter(id.split('.'))[..] else { panic!("{id}") };
    assert_eq!((mount, random.len()), (&*format!("{:x}", root.path().metadata().unwrap().dev()), 16));
    assert!(crate::disk::draft_id::was_made_locally(&id));
}
