use std::io::{Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::net::UnixStream;

use lanebreak_test_support::{forked_child_finishes, in_own_process};
use tempfile::NamedTempFile;

use super::*;
use crate::disk::source::Source;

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

#[test]
fn a_child_that_outlives_a_killed_sender_keeps_no_lease() {
    in_own_process(|| {
        let path = NamedTempFile::new().unwrap().into_temp_path();
        let (mut ours, mut workers) = UnixStream::pair().unwrap();
        assert!(forked_child_finishes(|| {
            std::mem::forget(Source::file(&path).unwrap());
            // SAFETY: the worker only uses its socket, and ends without returning.
            unsafe {
                if libc::fork() == 0 {
                    let _ = workers.write_all(&[0]).and_then(|()| workers.read_exact(&mut [0]));
                    libc::_exit(0);
                }
            }
        }));
        ours.read_exact(&mut [0]).unwrap();
        let opened = File::options().write(true).custom_flags(libc::O_NONBLOCK).open(&path);
        ours.write_all(&[0]).unwrap();
        opened.expect("a writer would wait");
    });
}
