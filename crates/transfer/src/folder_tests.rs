use std::cell::RefCell;
use std::fs;

use tempfile::TempDir;

use super::*;

thread_local!(static SYNCED_INODES: RefCell<Vec<u64>> = const { RefCell::new(Vec::new()) });

pub(crate) fn note_synced(file: &File) {
    SYNCED_INODES.with_borrow_mut(|inodes| inodes.push(file.metadata().unwrap().ino()));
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
