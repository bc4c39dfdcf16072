//! What happens to the old file during a push, though its length and its time stay as they were.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::sync::Mutex;
use std::time::UNIX_EPOCH;

use lanebreak_test_support::{expect_failure, in_own_network, in_own_process};
use lanebreak_transfer::{Source, Transfer, Version};
use memmap2::MmapMut;

use crate::address::own_address;
use crate::disk::Disk;
use crate::remote_file::RemoteFile;
use crate::*;

/// A short file is read before its push begins, and a long one during the push.
const LENGTHS: [u64; 2] = [2 << 20, 40 << 20];
const PATCH_AT: u64 = 100_000;

fn with_a_file(length: u64) -> TempDir {
    with_a_file_in(&std::env::temp_dir(), length)
}

fn with_a_file_in(parent: &Path, length: u64) -> TempDir {
    let there = TempDir::new_in(parent).unwrap();
    File::create(there.path().join("a")).unwrap().set_len(length).unwrap();
    patch(there.path(), b'1');
    there
}

fn patch(folder: &Path, byte: u8) {
    let file = File::options().write(true).open(folder.join("a")).unwrap();
    file.write_all_at(&[byte], PATCH_AT).and_then(|()| file.set_modified(UNIX_EPOCH)).unwrap();
}

fn is_patched(folder: &Path) -> bool {
    fs::read(folder.join("a")).unwrap().get(PATCH_AT as usize) == Some(&b'2')
}

/// All that moves only the time of change.
fn touch_link_and_chmod(folder: &Path) {
    File::open(folder.join("a")).unwrap().set_modified(UNIX_EPOCH).unwrap();
    fs::hard_link(folder.join("a"), folder.join("backup")).unwrap();
    fs::set_permissions(folder.join("a"), Permissions::from_mode(0o640)).unwrap();
}

fn stored_checksum(folder: &Path) -> PathBuf {
    let path = drafts_in(folder)[0].ancestors().nth(2).unwrap().join("checksum");
    eventually("the old file has been read", || fs::metadata(&path).is_ok_and(|facts| facts.len() > 0));
    path
}

/// Stops a push of "pushed" and its server, runs `meanwhile`, and resumes the push at a new server.
fn push_with_a_restart(served: &Path, meanwhile: impl FnOnce()) -> (Transfer<()>, [Endpoint; 2]) {
    let (gate, client, address) = (Gate::shut(), bind(builder()), own_address());
    let server = builder().serve(gate.before(Folder::open(served).unwrap())).bind(address).unwrap();
    let mut push = client.push(address, "a", "pushed");
    gate.wait_until_reached();
    stored_checksum(served);
    push.cancel();
    push.wait().unwrap_err();
    server.close();
    gate.demolish();
    meanwhile();
    let server = builder().serve(Folder::open(served).unwrap()).bind(address).unwrap();
    push.resume();
    (push, [client, server])
}

/// The patch comes by another path than the server's mount, so the server's kernel reports nothing.
#[test]
fn a_push_does_not_replace_a_file_that_another_host_has_patched_while_its_server_was_down() {
    in_own_network(|| {
        for there in LENGTHS.map(with_a_file) {
            let Some(mounted) = RemoteFile::mount(File::open(&there).unwrap()) else { return };
            let (mut push, [client, server]) =
                push_with_a_restart(&mounted.path(), || patch(there.path(), b'2'));
            for _ in 0..2 {
                assert!(matches!(push.wait(), Err(TransferError::Superseded)) && is_patched(there.path()));
                push.resume();
            }
            push.wait().unwrap_err();
            client.push(server.address(), "a", "later").wait().unwrap();
            assert_eq!(fs::read_dir(&there).unwrap().count(), 1, "something is left");
        }
    });
}

#[test]
fn a_push_goes_on_if_its_target_is_touched_linked_and_given_a_mode_while_its_server_is_down() {
    for there in LENGTHS.map(with_a_file) {
        let (mut push, _endpoints) = push_with_a_restart(there.path(), || touch_link_and_chmod(there.path()));
        push.wait().unwrap();
        assert_eq!(fs::read(there.path().join("a")).unwrap(), b"pushed");
    }
}

#[test]
fn a_push_that_has_lost_its_checksum_goes_on_only_if_the_time_of_change_has_not_moved() {
    for (there, is_changed) in [(with_a_file(LENGTHS[1]), false), (with_a_file(LENGTHS[1]), true)] {
        let (mut push, _endpoints) = push_with_a_restart(there.path(), || {
            fs::remove_file(stored_checksum(there.path())).unwrap();
            is_changed.then(|| patch(there.path(), b'2'));
        });
        let result = push.wait();
        assert!(
            matches!((&result, is_changed), (Ok(()), false) | (Err(TransferError::Superseded), true)),
            "{result:?}"
        );
        assert_eq!(is_patched(there.path()), is_changed);
    }
}

#[test]
fn a_long_file_is_replaced_after_a_link_and_not_after_a_patch() {
    for (there, is_changed) in [(with_a_file(LENGTHS[1]), false), (with_a_file(LENGTHS[1]), true)] {
        let draft = written(&folder(&there), "a", b"pushed");
        stored_checksum(there.path());
        touch_link_and_chmod(there.path());
        is_changed.then(|| patch(there.path(), b'2'));
        assert_eq!((draft.commit().is_err(), is_patched(there.path())), (is_changed, is_changed));
    }
}

/// Whether or not the first reading has got past the patch, or has ended.
#[test]
fn a_long_file_that_is_patched_as_its_push_begins_is_not_replaced() {
    let there = with_a_file(LENGTHS[1]);
    let draft = written(&folder(&there), "a", b"pushed");
    patch(there.path(), b'2');
    assert!(draft.commit().is_err() && is_patched(there.path()));
}

/// A page that is dirty already takes further writes without moving any time.
#[allow(unsafe_code)]
fn map_with_a_dirty_page(folder: &Path) -> MmapMut {
    let file = File::options().read(true).write(true).open(folder.join("a")).unwrap();
    // Otherwise any commit of the journal would write the page back.
    file.sync_all().unwrap();
    // SAFETY: nothing truncates the file.
    let mut map = unsafe { MmapMut::map_mut(&file) }.unwrap();
    map[PATCH_AT as usize] = b'0';
    map
}

#[test]
fn a_short_file_that_is_patched_through_a_map_is_not_replaced() {
    in_own_process(|| {
        let there = with_a_file(LENGTHS[0]);
        let mut map = map_with_a_dirty_page(there.path());
        let draft = written(&folder(&there), "a", b"pushed");
        map[PATCH_AT as usize] = b'2';
        assert!(draft.commit().is_err() && is_patched(there.path()));
    });
}

#[test]
fn a_long_file_is_replaced_unless_it_is_patched_through_a_map_on_a_disk_or_in_memory() {
    in_own_network(|| {
        let disk = Disk::new("truncate -s 128M pool/image && mkfs.ext4 -q pool/image");
        for parent in disk.iter().map(Disk::path).chain(["/dev/shm".into()]) {
            for (is_reopened, is_changed) in [(false, false), (false, true), (true, false), (true, true)] {
                let there = with_a_file_in(&parent, LENGTHS[1]);
                let mut map = map_with_a_dirty_page(there.path());
                let mut draft = written(&folder(&there), "a", b"pushed");
                stored_checksum(there.path());
                if is_reopened {
                    drop(draft);
                    draft = written(&folder(&there), "a", b"pushed");
                }
                is_changed.then(|| map[PATCH_AT as usize] = b'2');
                let outcome = (draft.commit().is_err(), is_patched(there.path()));
                assert_eq!(outcome, (is_changed, is_changed), "{parent:?}, reopened: {is_reopened}");
            }
        }
    });
}

/// Patches its file after a push has claimed it, and just before the folder first reads it.
struct PatchingFirst(Folder, Mutex<MmapMut>);

impl Store for PatchingFirst {
    fn source(&self, name: &str) -> std::io::Result<Source> {
        self.0.source(name)
    }

    fn version(&self, name: &str) -> std::io::Result<Option<Version>> {
        self.0.version(name)
    }

    fn draft(&self, name: &str, length: u64) -> std::io::Result<Box<dyn Draft>> {
        self.1.lock().unwrap()[PATCH_AT as usize] = b'2';
        self.0.draft(name, length)
    }
}

#[test]
fn a_file_that_is_patched_through_a_map_before_its_first_reading_is_not_replaced() {
    in_own_process(|| {
        // No page in tmpfs is written back, so the patch surely moves no time.
        let there = with_a_file_in("/dev/shm".as_ref(), LENGTHS[0]);
        let server = serve(PatchingFirst(folder(&there), map_with_a_dirty_page(there.path()).into()));
        let _ = bind(builder()).push(server.address(), "a", "pushed").wait();
        expect_failure("bug-a-mapped-write-as-a-push-begins-is-replaced", "is lost", || {
            assert!(is_patched(there.path()), "the patch is lost");
        });
    });
}

#[test]
fn cleaning_removes_the_stored_checksum_with_the_last_draft() {
    let there = with_a_file(LENGTHS[0]);
    let draft = written(&folder(&there), "a", b"pushed");
    folder(&there).clean(|_, has_gone| assert!(!has_gone)).unwrap();
    stored_checksum(there.path());
    drop(draft);
    folder(&there).clean(|_, _| ()).unwrap();
    assert_eq!(fs::read_dir(&there).unwrap().count(), 1, "something is left");
}
