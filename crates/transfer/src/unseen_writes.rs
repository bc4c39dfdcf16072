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
use crate::file_systems::FileSystem;
use crate::lock;
use crate::message::hash_by_reading;
use crate::page_cache::{self, Direct, was_made};
use crate::workload::as_a_commit;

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
    let system = FileSystem::of(file);
    // To the kernel, no length means the rest of the file. The pages of tmpfs are never clean.
    if piece.is_empty() || system == FileSystem::Tmpfs {
        return from_the_cache();
    }
    let is_synced = system == FileSystem::Strict && was_made(page_cache::sync_range(file, piece))?
        || was_made(as_a_commit(|| file.sync_data()))?;
    let is_local = system != FileSystem::Other;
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

fn is_strict(file: &File) -> bool {
    FileSystem::of(file) == FileSystem::Strict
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
