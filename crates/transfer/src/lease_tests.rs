use lanebreak_test_support::{forked_child_finishes, in_own_process};
use tempfile::NamedTempFile;

use super::*;
use crate::Source;

/// In a process of its own, since a child that another test starts would hold the writer's descriptor for a moment.
#[test]
fn a_local_file_is_read_once_and_writers_that_come_as_its_leases_come_and_go_are_not_harmed() {
    in_own_process(|| {
        let path = NamedTempFile::new_in("/dev/shm").unwrap().into_temp_path();
        assert!(!Source::file(&path).unwrap().may_change_unseen());
        std::thread::scope(|scope| {
            let writers = scope.spawn(|| {
                (0..20_000).for_each(|_| drop(File::options().append(true).open(&path).unwrap()));
            });
            while !writers.is_finished() {
                let _ = Lease::take(&File::open(&path).unwrap().into());
            }
        });
    });
}

#[test]
fn a_child_that_was_forked_while_the_leases_were_locked_may_take_one() {
    in_own_process(|| {
        let (path, _held) = (NamedTempFile::new().unwrap().into_temp_path(), lock(LEASES.get()));
        assert!(forked_child_finishes(|| drop(Source::file(&path).unwrap())), "the child hung");
    });
}
