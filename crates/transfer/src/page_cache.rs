//! What a reader can do about the kernel's copy of a file: have it written back, or have it fetched anew.
//!
//! Each call here may be forbidden by a sandbox, or mean nothing to a file system, so there are several.

#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::num::NonZero;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::OnceLock;

use bytes::Bytes;
use memmap2::MmapMut;
use rustix::fs::{Advice, AtFlags, StatxFlags};

use crate::message::{hash, length_of};

/// The kernel caches a file in aligned blocks of up to this size, and drops only those that it is given whole.
const LARGEST_FOLIO_BYTES: u64 = 2 << 20;
const LARGEST_SECTOR_BYTES: u64 = 64 << 10;

/// Whether a call was made, or `false` if it has nothing to do here, or will not do it for this process.
pub(crate) fn was_made(result: io::Result<()>) -> io::Result<bool> {
    use libc::{EACCES, EBADF, EINVAL, ENOSYS, EOPNOTSUPP, EPERM, EROFS};
    match result.as_ref().map_err(io::Error::raw_os_error) {
        Err(Some(EINVAL | EROFS | ENOSYS | EOPNOTSUPP | EPERM | EACCES | EBADF)) => Ok(false),
        _ => result.map(|()| true),
    }
}

/// It does not reach through a stacked file system, such as an overlay. The range must not be empty.
pub(crate) fn sync_range(file: &File, range: &Range<u64>) -> io::Result<()> {
    let every_page =
        libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    let (start, length) = (range.start as _, (range.end - range.start) as _);
    // SAFETY: the descriptor is open, and the rest are integers.
    checked(unsafe { libc::sync_file_range(file.as_raw_fd(), start, length, every_page) })
}

/// Asks where on its disk the file lies, for which all of it is first written back. Those who skip syncs, as a volatile
/// overlay does, do not skip this.
pub(crate) fn sync_by_fiemap(file: &File) -> io::Result<()> {
    /// `struct fiemap`, with room for no extents.
    #[repr(C)]
    #[derive(Default)]
    struct Fiemap {
        start: u64,
        length: u64,
        flags: u32,
        counts: [u32; 3],
    }
    const FS_IOC_FIEMAP: libc::Ioctl = libc::_IOWR::<Fiemap>(b'f' as u32, 11);
    const FIEMAP_FLAG_SYNC: u32 = 1;
    let mut question = Fiemap { length: 1, flags: FIEMAP_FLAG_SYNC, ..Fiemap::default() };
    // SAFETY: the descriptor is open, and the kernel writes only within that structure.
    checked(unsafe { libc::ioctl(file.as_raw_fd(), FS_IOC_FIEMAP, &raw mut question) })
}

/// A second descriptor of a file, which reads past the cache. The first may be shared, so its flags are left alone.
///
/// It is opened when it is first needed, and kept, since closing it ends the process's record locks on the file.
#[derive(Debug, Default)]
pub(crate) struct Direct(OnceLock<File>);

impl Direct {
    /// Hashes what the disk or the server has, after the range has been written back. It needs `/proc`.
    pub fn hash(&self, file: &File, range: &Range<u64>) -> io::Result<Bytes> {
        let direct = match self.0.get() {
            Some(direct) => direct,
            None => {
                // `/proc/self` has the descriptors of the first thread, which need not be this one's.
                let path = format!("/proc/thread-self/fd/{}", file.as_raw_fd());
                let opened = File::options().read(true).custom_flags(libc::O_DIRECT).open(path)?;
                self.0.get_or_init(|| opened)
            }
        };
        let sectors = widened(range, LARGEST_SECTOR_BYTES);
        let wanted = length_of(&(sectors.start..range.start))..length_of(&(sectors.start..range.end));
        let mut aligned = MmapMut::map_anon(length_of(&sectors))?;
        if direct.read_at(&mut aligned, sectors.start)? < wanted.end {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        Ok(hash(&aligned[wanted]))
    }
}

/// Starts to write the range's dirty pages back, and drops those of the others that nobody has mapped.
pub(crate) fn evict(file: &File, range: &Range<u64>) {
    let Range { start, end } = widened(range, LARGEST_FOLIO_BYTES);
    let _ = rustix::fs::fadvise(file, start, NonZero::new(end - start), Advice::DontNeed);
}

/// The file's length and times as its server has them. A network file system would give what it heard up to a minute ago.
pub(crate) fn fresh_metadata(file: &File) -> io::Result<std::fs::Metadata> {
    let from_the_server = AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC;
    let refreshed = rustix::fs::statx(file, "", from_the_server, StatxFlags::BASIC_STATS);
    was_made(refreshed.map(drop).map_err(Into::into))?;
    file.metadata()
}

fn widened(range: &Range<u64>, unit: u64) -> Range<u64> {
    range.start / unit * unit..range.end.next_multiple_of(unit)
}

fn checked(result: libc::c_int) -> io::Result<()> {
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
