//! Whether a file could change while its times stay as they are. A write through a memory map moves them only at a
//! page's first fault, and one long write only as it begins. Such a file is compared once more after it has been sent.

#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::Mutex;

use bytes::Bytes;
use lanebreak::internal::PerProcess;

use crate::descriptors::is_shortage;
use crate::lock;
use crate::message::hash_by_reading;
use crate::page_cache::{self, Direct, was_made};
use crate::workload::as_a_commit;

/// ext4, XFS and btrfs. On these a writer who comes later does move the times, and a map counts as a writer.
const STRICT_FILE_SYSTEMS: [u32; 3] = [0xef53, 0x5846_5342, 0x9123_683e];
const TMPFS: u32 = 0x0102_1994;
const OVERLAY: u32 = 0x794c_7630;
const F_SETSIG: libc::c_int = 10;

/// Giving a lease back resets the signal, and threads may share the file.
static ONE_LEASE_AT_A_TIME: PerProcess<Mutex<()>> = PerProcess::new();

/// False only if every write from now on will move the file's times.
pub(crate) fn are_possible(file: &File) -> bool {
    !(is_strict(file) && has_no_writer(file))
}

/// Hashes a piece for its second reading. It is written back first if it is dirty, so that the next write to it through
/// a map faults, and moves the file's times. If another host may have written to it, it is fetched anew.
pub(crate) fn hash_exposed(file: &File, direct: &Direct, piece: &Range<u64>) -> io::Result<Bytes> {
    let from_the_cache = || hash_by_reading(piece, |offset, into| file.read_exact_at(into, offset));
    // To the kernel, no length means the rest of the file. The pages of tmpfs are never clean.
    if piece.is_empty() || file_system(file) == Some(TMPFS) {
        return from_the_cache();
    }
    let is_synced = is_strict(file) && was_made(page_cache::sync_range(file, piece))?
        || was_made(as_a_commit(|| file.sync_data()))?;
    let is_local = is_strict(file) || file_system(file) == Some(OVERLAY);
    // A sync that has succeeded may still have been skipped, by a volatile overlay or by a sandbox.
    if is_local && as_a_commit(|| page_cache::sync_by_fiemap(file)).is_ok() {
        return from_the_cache();
    }
    // Stale pages would also spoil the first reading of every later attempt.
    page_cache::evict(file, piece);
    direct.hash(file, piece).or_else(|error| {
        // NFS refuses a lease as if there were a writer.
        if is_synced || !is_local || has_writer(file) != Some(true) {
            return from_the_cache();
        }
        let reason = "a program has it open to write, and this process may not sync it to see whether it changes; \
                      close it there, or allow fdatasync";
        Err(if is_shortage(&error) { error } else { io::Error::other(reason) })
    })
}

fn file_system(file: &File) -> Option<u32> {
    rustix::fs::fstatfs(file).ok().map(|system| system.f_type as u32)
}

fn is_strict(file: &File) -> bool {
    file_system(file).is_some_and(|system| STRICT_FILE_SYSTEMS.contains(&system))
}

fn has_no_writer(file: &File) -> bool {
    has_writer(file) == Some(false)
}

/// The kernel gives a read lease only on a file that nobody has open to write, and answers only its owner or root.
fn has_writer(file: &File) -> Option<bool> {
    let _alone = lock(ONE_LEASE_AT_A_TIME.get());
    // SAFETY: the descriptor is open, and each of these commands takes an integer.
    let control = |command, value: libc::c_int| unsafe { libc::fcntl(file.as_raw_fd(), command, value) == 0 };
    // A writer who comes in this instant sends a signal. The usual one would end the process, and this one is ignored.
    let was_leased = control(F_SETSIG, libc::SIGURG)
        && control(libc::F_SETLEASE, libc::F_RDLCK)
        && control(libc::F_SETLEASE, libc::F_UNLCK);
    (was_leased || io::Error::last_os_error().kind() == io::ErrorKind::WouldBlock).then_some(!was_leased)
}

#[cfg(test)]
#[path = "unseen_writes_tests.rs"]
mod tests;
