use std::fs;
use std::panic::{AssertUnwindSafe, catch_unwind};

use tempfile::TempDir;

use crate::disk::file_draft::tests::before_the_next_rename;
use crate::disk::folder::Folder;
use crate::disk::store::Store;

#[test]
fn an_object_that_is_deleted_after_a_commit_has_died_stays_deleted() {
    for root in [TempDir::new(), TempDir::new_in("/dev/shm")].map(Result::unwrap) {
        let (folder, path) = (Folder::open(&root).unwrap(), root.path().join("file"));
        fs::write(&path, "old").unwrap();
        before_the_next_rename(|| panic!("it is killed"));
        catch_unwind(AssertUnwindSafe(|| folder.draft("file", 0)?.commit())).unwrap_err();
        fs::remove_file(&path).unwrap();
        assert!(folder.source("file").is_err() && folder.version("file").unwrap().is_none());
        let next = folder.draft("file", 0).unwrap();
        assert!(!path.exists());
        next.commit().unwrap();
        assert_eq!(fs::read_dir(&root).unwrap().count(), 1);
    }
}
