//! A machine that is cloned while it has a draft open on a network file system. The clone's kernel can send any write or
//! truncation that the original had issued, however late, so none of them may change the committed file.

use std::collections::HashMap;
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::{Arc, Mutex};

use lanebreak_test_support::in_own_network;

use super::{with_a_mount, with_a_shared_folder};
use crate::remote_file::RemoteFile;
use crate::*;

const PAGE: usize = 64 << 10;

/// A second handle of the only draft in `folder`, as a clone has one.
fn handle_of_the_draft(folder: &Path) -> File {
    File::options().read(true).write(true).open(&drafts_in(folder)[0]).unwrap()
}

#[test]
fn a_late_write_of_an_earlier_push_does_not_change_the_file_of_a_later_one() {
    in_own_network(|| {
        for restarts in [false, true] {
            with_a_shared_folder(|here, mounted| {
                let start = || serve(Folder::open(mounted).unwrap());
                let (mut server, first) = (start(), object(8 * MB, 1));
                let mut earlier = bind(builder().link_gbps(0.02)).push(server.address(), "a", first.clone());
                eventually("it has written", || earlier.progress().done_bytes > 0);
                let clone = handle_of_the_draft(here);
                if restarts {
                    server.close();
                    earlier.wait().unwrap_err();
                    server = start();
                }
                bind(builder()).push(server.address(), "a", object(8 * MB, 2)).wait().unwrap();
                clone.write_all_at(&first[..512], 0).unwrap();
                assert!(fs::read(here.join("a")).unwrap() == object(8 * MB, 2), "it is a mix");
            });
        }
    });
}

/// Here the server is the clone, and the original may be committing the earlier push's file.
#[test]
fn a_later_push_writes_nothing_to_the_open_draft_of_an_earlier_one_though_the_store_hides_its_folder() {
    in_own_network(|| {
        with_a_shared_folder(|here, mounted| {
            // A gate's store does not give its `folder`.
            let server = serve(Gate::opened().before(Folder::open(mounted).unwrap()));
            let earlier = bind(builder().link_gbps(0.02)).push(server.address(), "a", object(8 * MB, 1));
            eventually("it has written", || earlier.progress().done_bytes > 0);
            let (original, later, mut start) = (handle_of_the_draft(here), object(8 * MB, 2), [0; 512]);
            bind(builder()).push(server.address(), "a", later.clone()).wait().unwrap();
            original.read_exact_at(&mut start, 0).unwrap();
            assert!(start != later[..512], "the later push has written to it");
        });
    });
}

/// The resume issues the old bytes once more, as it copies them.
#[test]
fn a_late_write_of_a_resumes_copy_does_not_change_the_committed_file() {
    in_own_network(|| {
        with_a_shared_folder(|here, mounted| {
            let folder = Folder::open(mounted).unwrap();
            drop(written(&folder, "a", b"11"));
            let (draft, clone) = (written(&folder, "a", b"22"), handle_of_the_draft(here));
            draft.commit().unwrap();
            clone.write_all_at(b"1", 0).unwrap();
            assert_eq!(fs::read(here.join("a")).unwrap(), b"22", "it is a mix");
            assert_eq!(fs::read_dir(here).unwrap().count(), 1, "something is left");
        });
    });
}

#[test]
fn a_draft_is_copied_at_its_commit_only_if_one_of_its_bytes_has_had_two_values() {
    /// An offset, a length and a value.
    type Write = (usize, usize, u8);
    let cases: [(&[Write], bool); 5] = [
        (&[(2 * PAGE, 9, 3), (0, PAGE, 1), (PAGE, PAGE, 2)], false),
        (&[(0, 9, 1), (9, 9, 2), (0, 9, 1)], false),
        (&[(0, 9, 1), (0, 9, 2)], true),
        (&[(0, 9, 0), (0, 9, 2)], true),
        // The kernel sends whole pages, and so sends the hole as zeros.
        (&[(9, 9, 2), (0, 9, 1)], true),
    ];
    in_own_network(|| {
        for (writes, is_copied) in cases {
            with_a_shared_folder(|here, mounted| {
                let mut whole = vec![0; writes.iter().map(|(at, length, _)| at + length).max().unwrap()];
                let mut draft = Folder::open(mounted).unwrap().draft("a", whole.len() as u64).unwrap();
                for &(at, length, value) in writes {
                    whole[at..][..length].fill(value);
                    draft.write_at(at as u64, &whole[at..][..length]).unwrap();
                }
                let first = handle_of_the_draft(here);
                draft.commit().unwrap();
                let inodes = [first.metadata(), fs::metadata(here.join("a"))].map(|it| it.unwrap().ino());
                assert_eq!(inodes[0] != inodes[1], is_copied, "{writes:?}");
                assert!(fs::read(here.join("a")).unwrap() == whole);
            });
        }
    });
}

/// Both the resume and the commit find no room for a second copy.
#[test]
fn on_a_full_disk_no_file_that_has_been_truncated_is_committed() {
    in_own_network(|| {
        for seed in [1, 2] {
            with_a_mount("tmpfs", "size=1m", |here| {
                let lengths = Arc::<Mutex<HashMap<u64, Vec<u64>>>>::default();
                let (pool, noted) = (here.to_owned(), lengths.clone());
                let Some(mounted) = RemoteFile::mount_refusing(File::open(here).unwrap(), move |_| {
                    for facts in drafts_in(&pool).into_iter().flat_map(fs::metadata) {
                        noted.lock().unwrap().entry(facts.ino()).or_default().push(facts.len());
                    }
                    None
                }) else {
                    return;
                };
                let folder = Folder::open(mounted.path()).unwrap();
                drop(written(&folder, "a", &object(700_000, 1)));
                written(&folder, "a", &object(700_000, seed)).commit().unwrap();
                assert!(fs::read(here.join("a")).unwrap() == object(700_000, seed));
                let inode = fs::metadata(here.join("a")).unwrap().ino();
                assert!(lengths.lock().unwrap()[&inode].is_sorted(), "it has been truncated");
            });
        }
    });
}

/// Its clone may be committing that very file.
#[test]
fn a_host_that_gives_its_draft_up_does_not_truncate_it() {
    in_own_network(|| {
        with_a_shared_folder(|here, mounted| {
            let mut draft = written(&Folder::open(mounted).unwrap(), "a", b"begun");
            let clone = handle_of_the_draft(here);
            clone.set_len(2).unwrap();
            draft.read_at(0, &mut [0; 5]).unwrap_err();
            assert_eq!(clone.metadata().unwrap().len(), 2, "it has been truncated");
        });
    });
}
