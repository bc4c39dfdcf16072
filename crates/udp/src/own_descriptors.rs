//! Reads a file though the application has used up the process's descriptors.

use std::path::Path;
use std::{fs, io, thread};

use nix::sys::signal::SigSet;

use crate::sys::check;

/// [`fs::read`], for a file that must be followed whatever the application does. The limit on descriptors is on each table of them,
/// so if the process's is full, a thread with a table of its own reads the file.
pub fn read_without_descriptors(path: &Path) -> io::Result<Vec<u8>> {
    fs::read(path).or_else(|error| {
        if error.raw_os_error() != Some(libc::EMFILE) {
            return Err(error);
        }
        thread::scope(|scope| {
            let read = || leave_the_table().map_or(Err(error), |()| fs::read(path));
            thread::Builder::new().spawn_scoped(scope, read)?.join().expect("reading does not panic")
        })
    })
}

/// Leaves this thread only the three standard descriptors. It must never use another that was opened before.
fn leave_the_table() -> io::Result<()> {
    // A signal's handler would.
    SigSet::all().thread_block()?;
    // SAFETY: it takes no pointer, and closes only this thread's copies.
    check(unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_UNSHARE) }).map(drop)
}
