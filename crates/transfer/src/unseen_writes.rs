//! Whether a file could change while its times stay as they are. A write through a memory map moves them only at a
//! page's first fault, and one long write only as it begins. Such a file is compared once more after it has been sent.

#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::Mutex;

use lanebreak::internal::PerProcess;

use crate::lock;

/// ext4, XFS and btrfs. On these a writer who comes later does move the times, and a map counts as a writer.
const STRICT_FILE_SYSTEMS: [u32; 3] = [0xef53, 0x5846_5342, 0x9123_683e];
const F_SETSIG: libc::c_int = 10;

/// Giving a lease back resets the signal, and threads may share the file.
static ONE_LEASE_AT_A_TIME: PerProcess<Mutex<()>> = PerProcess::new();

/// False only if every write from now on will move the file's times.
pub(crate) fn are_possible(file: &File) -> bool {
    !(is_strict(file) && has_no_writer(file))
}

/// Writes a piece back if it is dirty, so that the next write to it through a map faults, and moves the file's times.
/// That does nothing on tmpfs, whose pages are never clean.
pub(crate) fn expose(file: &File, piece: &Range<u64>) -> io::Result<()> {
    // To the kernel, no length means the rest of the file.
    if piece.is_empty() {
        return Ok(());
    }
    if !is_strict(file) {
        return sync_whole(file);
    }
    let every_page =
        libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    let (start, length) = (piece.start as _, (piece.end - piece.start) as _);
    // SAFETY: the descriptor is open, and the rest are integers.
    if unsafe { libc::sync_file_range(file.as_raw_fd(), start, length, every_page) } == 0 {
        return Ok(());
    }
    match io::Error::last_os_error() {
        // A sandbox may forbid the call.
        error if matches!(error.raw_os_error(), Some(libc::ENOSYS | libc::EPERM)) => Ok(()),
        error => Err(error),
    }
}

/// A stacked file system, such as a container's overlay, keeps its pages in another's file, which only a sync reaches.
fn sync_whole(file: &File) -> io::Result<()> {
    use libc::{EACCES, EBADF, EINVAL, ENOSYS, EOPNOTSUPP, EPERM, EROFS};
    match crate::workload::as_a_commit(|| file.sync_data()) {
        // It has nothing to write back, or will not do so for a reader.
        Err(error)
            if matches!(
                error.raw_os_error(),
                Some(EINVAL | EROFS | ENOSYS | EOPNOTSUPP | EPERM | EACCES | EBADF)
            ) =>
        {
            Ok(())
        }
        result => result,
    }
}

fn is_strict(file: &File) -> bool {
    rustix::fs::fstatfs(file).is_ok_and(|system| STRICT_FILE_SYSTEMS.contains(&(system.f_type as u32)))
}

/// The kernel gives a read lease only on a file that nobody has open to write, and only to its owner or to root.
fn has_no_writer(file: &File) -> bool {
    let _alone = lock(ONE_LEASE_AT_A_TIME.get());
    // SAFETY: the descriptor is open, and each of these commands takes an integer.
    let control = |command, value: libc::c_int| unsafe { libc::fcntl(file.as_raw_fd(), command, value) == 0 };
    // A writer who comes in this instant sends a signal. The usual one would end the process, and this one is ignored.
    control(F_SETSIG, libc::SIGURG)
        && control(libc::F_SETLEASE, libc::F_RDLCK)
        && control(libc::F_SETLEASE, libc::F_UNLCK)
}

#[cfg(test)]
#[path = "unseen_writes_tests.rs"]
mod tests;
