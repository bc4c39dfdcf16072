use lanebreak_test_support::{forked_child_finishes, in_own_process, skip};

use super::*;

/// In a process of its own, since a child that another test starts would hold the writer's descriptor for a moment.
#[test]
fn a_file_on_disk_is_read_twice_only_while_it_has_a_writer_and_asking_harms_no_writer() {
    in_own_process(|| {
        let place = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
        let path = place.path().join("a");
        let (writer, reader) = (File::create(&path).unwrap(), File::open(&path).unwrap());
        if !is_strict(&reader) {
            return skip("it needs ext4, XFS or btrfs");
        }
        assert!(are_possible(&reader));
        drop(writer);
        assert!(!are_possible(&reader));

        // Some of these come while the lease is held.
        let writers = std::thread::spawn(move || {
            (0..20_000).for_each(|_| drop(File::options().append(true).open(&path).unwrap()))
        });
        while !writers.is_finished() {
            are_possible(&reader);
        }
        writers.join().unwrap();
    });
}

#[test]
fn a_child_that_was_forked_while_a_lease_was_held_may_ask_for_one() {
    in_own_process(|| {
        let (file, _held) = (tempfile::tempfile().unwrap(), lock(ONE_LEASE_AT_A_TIME.get()));
        assert!(forked_child_finishes(|| _ = has_no_writer(&file)), "the child hung");
    });
}
