//! The rules that the drafts of files and of folders share.
//!
//! 1. **A left-over file is written to only if it is [ours alone](is_ours_alone)**, and none is committed that came with
//!    [another writer](has_a_writer).
//! 2. **A draft is on disk once it has been [synced](sync), and then [read back](read_back) past the cache.** A sync alone
//!    proves nothing. Linux reports a failed write-back at most once, to anybody, and keeps the lost pages as if they were
//!    on disk. And other programs write to drafts, as when a backup is restored.
//! 3. **What is renamed is what was read back.** Each file still has the [`Stamp`] that it had before that reading.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};

use bytes::Bytes;
use rustix::fs::{AtFlags, OFlags, SeekFrom, StatxFlags, fcntl_setfl, statx};
use rustix::io::Errno;

use crate::common::buffers::Buffers;
use crate::disk::commit::start_again;
use crate::disk::file_times::{is_coarse, wait_out_tick};
use crate::disk::lease::{HasWriter, Lease};
use crate::disk::page_cache::{LARGEST_SECTOR_BYTES, evict, fresh_metadata};

/// Whether a file is `owner`'s, and has only the `names` that a transfer gave it. A write to any other would change a file
/// elsewhere, and a peer could ask for the hashes of one that another user has planted.
pub(crate) fn is_ours_alone(file: &Metadata, owner: u32, names: u64) -> bool {
    file.is_file() && file.uid() == owner && file.nlink() == names
}

/// Whether some program is known to keep `file` open to write. It must be open only to read here.
pub(crate) fn has_a_writer(file: File) -> bool {
    Lease::take(&file.into()).is_err_and(|error| error.get_ref().is_some_and(|cause| cause.is::<HasWriter>()))
}

pub(crate) fn sync(file: &File) -> io::Result<()> {
    #[cfg(test)]
    crate::disk::file_draft::tests::before_sync(file)?;
    crate::disk::syncs::in_steps(file)
}

/// What the disk, or the file system's server, has of a synced file. `offset` is a whole number of MiB.
/// No other thread may use `file` meanwhile.
pub(crate) fn read_back(file: &File, offset: u64, length: usize, buffers: &Buffers) -> io::Result<Bytes> {
    // Some file systems accept a direct read, and serve it from the cache.
    let is_truly_direct = statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN)
        .is_ok_and(|facts| facts.stx_dio_offset_align != 0);
    let range = offset..offset + length as u64;
    let sectors = buffers.filled(length.next_multiple_of(LARGEST_SECTOR_BYTES as usize), |into| {
        if !is_truly_direct {
            evict(file, &range);
        }
        let direct =
            fcntl_setfl(file, OFlags::DIRECT).and_then(|()| rustix::io::pread(file, &mut *into, offset));
        fcntl_setfl(file, OFlags::empty())?;
        match direct {
            Ok(read) if read >= length => Ok(()),
            Err(error) if is_truly_direct && error != Errno::INVAL => Err(error.into()),
            _ => {
                evict(file, &range);
                file.read_exact_at(&mut into[..length], offset)
            }
        }
    })?;
    Ok(sectors.slice(..length))
}

/// The first byte from `offset` on that may be in no hole.
pub(crate) fn next_data(file: &File, offset: u64) -> Option<u64> {
    match rustix::fs::seek(file, SeekFrom::Data(offset)) {
        Err(Errno::NXIO) => None,
        next => Some(next.unwrap_or(offset)),
    }
}

/// The error of a draft that does not hold what was written to it.
pub(crate) fn not_as_written() -> io::Error {
    tracing::warn!("the disk has lost a part of a draft, or another program has changed it; comparing again");
    start_again()
}

/// What any write to a file or a folder moves. A link, a rename and a change of rights leave it alone.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Stamp {
    pub length: u64,
    modified: (i64, i64),
}

impl From<&Metadata> for Stamp {
    fn from(facts: &Metadata) -> Self {
        Self { length: facts.len(), modified: (facts.mtime(), facts.mtime_nsec()) }
    }
}

impl Stamp {
    pub fn of(file: &File) -> io::Result<Self> {
        fresh_metadata(file).map(|facts| Self::from(&facts))
    }

    /// The same, once no write can hide in the tick of the last one.
    pub fn settled(file: &File) -> io::Result<Self> {
        let stamp @ Self { modified: (seconds, nanoseconds), .. } = Self::of(file)?;
        if is_coarse(nanoseconds) {
            wait_out_tick(file, seconds, nanoseconds);
        }
        Ok(stamp)
    }
}
