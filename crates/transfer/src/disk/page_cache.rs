//! What a reader can do about the kernel's copy of a file: have it written back, or have it fetched anew.

use std::fs::File;
use std::io;
use std::num::NonZero;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::OnceLock;

use bytes::Bytes;
use memmap2::MmapMut;
use rustix::fs::{Advice, AtFlags, OFlags, StatxFlags, fcntl_getfl, fcntl_setfl};

use crate::common::descriptors::is_shortage;
use crate::common::message::{hash, hash_by_reading, length_of};
use crate::disk::locality::is_on_nfs;
use crate::disk::workload::as_a_commit;

/// The kernel caches a file in aligned blocks of up to this size, and drops only those that it is given whole.
const LARGEST_FOLIO_BYTES: u64 = 2 << 20;
pub(crate) const LARGEST_SECTOR_BYTES: u64 = 64 << 10;

/// Whether a call was made, or `false` if it has nothing to do here, or will not do it for this process.
pub(crate) fn was_made(result: io::Result<()>) -> io::Result<bool> {
    use libc::{EACCES, EBADF, EINVAL, ENOSYS, EOPNOTSUPP, EPERM, EROFS};
    match result.as_ref().map_err(io::Error::raw_os_error) {
        Err(Some(EINVAL | EROFS | ENOSYS | EOPNOTSUPP | EPERM | EACCES | EBADF)) => Ok(false),
        _ => result.map(|()| true),
    }
}

/// Hashes a piece for its second reading. The file is written back first, so that the next write to it through a map
/// faults, and moves its times. The piece is then read past the cache, since another host may have written to it. That
/// writes it back too, where a volatile overlay or a sandbox has only pretended to sync.
pub(crate) fn hash_written_back(
    file: &File,
    direct: &Direct,
    piece: &Range<u64>,
    is_leased: bool,
) -> io::Result<Bytes> {
    let synced = as_a_commit(|| file.sync_data());
    // A file system that has no sync, such as squashfs, has no writers either.
    let is_forbidden = synced.as_ref().is_err_and(|error| {
        error.kind() == io::ErrorKind::PermissionDenied || error.raw_os_error() == Some(libc::ENOSYS)
    });
    was_made(synced)?;
    // Stale pages would also spoil the first reading of every later attempt.
    evict(file, piece);
    direct.hash(file, piece).or_else(|error| {
        if is_shortage(&error) {
            Err(error)
        } else if is_forbidden && !is_leased {
            Err(io::Error::other(
                "this process may neither lease it nor sync it, to see whether it changes; send it as its owner, or allow fdatasync",
            ))
        } else {
            hash_by_reading(piece, |offset, into| file.read_exact_at(into, offset))
        }
    })
}

/// A second descriptor of a file, which reads past the cache. The first may be shared, so its flags are left alone.
///
/// It is opened when it is first needed, and kept, since closing it ends the process's record locks on the file.
#[derive(Debug, Default)]
pub(crate) struct Direct(OnceLock<File>);

impl Direct {
    /// Hashes what the disk or the server has, after the range has been written back. It needs `/proc`.
    fn hash(&self, file: &File, range: &Range<u64>) -> io::Result<Bytes> {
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

/// Whether a file has no byte at `length`. No other thread may use `file` meanwhile.
///
/// On NFS the server is asked, and must also have the byte before. A client that holds a delegation believes no new length, and a
/// write through another mount of the same machine does not end the delegation.
pub(crate) fn ends_at(file: &File, length: u64) -> io::Result<bool> {
    if !is_on_nfs(file) {
        return Ok(matches!(file.read_at(&mut [0], length), Ok(0)));
    }
    let (flags, last) = (fcntl_getfl(file)?, length.saturating_sub(1));
    fcntl_setfl(file, flags | OFlags::DIRECT)?;
    let read = file.read_at(&mut [0; 2], last);
    fcntl_setfl(file, flags)?;
    Ok(last + read? as u64 == length)
}

fn widened(range: &Range<u64>, unit: u64) -> Range<u64> {
    range.start / unit * unit..range.end.next_multiple_of(unit)
}
