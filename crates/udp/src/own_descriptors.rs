//! Reads a file though the application has used up the process's descriptors.

use std::io::Read;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::{fs, io, thread};

use nix::fcntl::{FcntlArg, fcntl};
use nix::sys::signal::SigSet;
use nix::sys::statfs::{Statfs, fstatfs, statfs};

use crate::lasting_file::whole_file;
use crate::sys::check;

/// [`fs::read`], for a file that must be followed whatever the application does. The limit on descriptors is on each table of them,
/// so if the process's is full, a thread with a table of its own reads the file.
pub fn read_without_descriptors(path: &Path) -> io::Result<Vec<u8>> {
    read_and_close(path).or_else(|error| {
        if error.raw_os_error() != Some(libc::EMFILE) {
            return Err(error);
        }
        thread::scope(|scope| {
            let read = || leave_the_table().map_or(Err(error), |()| read_and_close(path));
            thread::Builder::new().spawn_scoped(scope, read)?.join().expect("reading does not panic")
        })
    })
}

/// Reads what the file's server has.
///
/// On NFS the file is opened for direct I/O, which passes the cache and asks for no delegation. A client that holds one trusts
/// what it knows of the file and of its name, and a change through another mount of the same machine does not end it.
///
/// An SMB client keeps a closed file's handle for the next open, so whoever polls would read a replaced file for ever. It does not
/// keep one whose locks have been asked about. On NFS that question could wait for a lock manager.
fn read_and_close(path: &Path) -> io::Result<Vec<u8>> {
    const NFS: u32 = 0x6969;
    const SMB: [u32; 2] = [0xff53_4d42, 0xfe53_4d42];
    let kind = |system: Statfs| system.filesystem_type().0 as u32;
    let is_on_nfs = statfs(path).map(kind) == Ok(NFS);
    if is_on_nfs {
        // Another program may hold a delegation. Only a listing of the folder then shows that the name leads to a new file.
        _ = path.canonicalize().and_then(|real| fs::read_dir(real.with_file_name("."))?.next().transpose());
    }
    let flags = if is_on_nfs { libc::O_DIRECT } else { 0 };
    let (mut file, mut bytes) = (fs::File::options().read(true).custom_flags(flags).open(path)?, Vec::new());
    if !is_on_nfs && fstatfs(&file).is_ok_and(|system| SMB.contains(&kind(system))) {
        _ = fcntl(&file, FcntlArg::F_GETLK(&mut whole_file(libc::F_RDLCK)));
    }
    file.read_to_end(&mut bytes).map(|_| bytes)
}

/// Leaves this thread only the three standard descriptors. It must never use another that was opened before.
fn leave_the_table() -> io::Result<()> {
    // A signal's handler would.
    SigSet::all().thread_block()?;
    // SAFETY: it takes no pointer, and closes only this thread's copies.
    check(unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_UNSHARE) }).map(drop)
}
