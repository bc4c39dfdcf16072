//! A file's [`Version`], for the [fence](crate::fence). Linking to a file or changing its permissions leaves that alone, so the
//! time of change cannot be a part of it. It outlasts a restart, unless the file has been [rewritten](crate::rewrites) in disguise.

use std::fs::{File, Metadata};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::time::UNIX_EPOCH;

use bytes::Buf;

use crate::descriptors::is_shortage;
use crate::locality::is_on_a_local_disk;
use crate::store::again_if_gone;
use crate::{Version, rewrites};

/// A version is asked for within a call, so a long file cannot be read whole.
const SAMPLES: u64 = 16;
const SAMPLE_BYTES: u64 = 64 << 10;

/// `file` need not be open to read.
pub(crate) fn version_of(file: &File) -> io::Result<Version> {
    let (facts, is_local) = (again_if_gone(file.metadata())?, is_on_a_local_disk(file));
    // A new file may get the old one's inode, length and time. Elsewhere a time of birth can change, as on an overlay.
    let born = facts.created().ok().filter(|_| is_local);
    let born = born.and_then(|at| at.duration_since(UNIX_EPOCH).ok()).unwrap_or_default().as_nanos() as u64;
    let mut hasher = hasher_of(&facts, born);
    // A rewrite may keep all of those. Archives and builds fix their times to whole seconds, and no other file is opened on a
    // network file system, whose client moves an open file out of a rename's way.
    if facts.is_file() && (is_local || facts.mtime_nsec() == 0) {
        match samples(file, &facts) {
            Ok(samples) => _ = hasher.update(samples.as_bytes()),
            Err(error) if is_shortage(&error) || error.kind() == io::ErrorKind::WouldBlock => {
                return Err(error);
            }
            // A file that cannot be read can still be replaced.
            Err(_) => {}
        }
    }
    Ok(rewrites::latest(finish(&hasher)))
}

/// The same for a file that a push may replace.
pub(crate) fn watched_version_of(file: &File) -> io::Result<Version> {
    version_of(file).inspect(|version| rewrites::watch(file, *version))
}

/// As the last release gave it, whose claims outlast an upgrade.
pub(crate) fn bare_version_of(facts: &Metadata) -> Version {
    finish(&hasher_of(facts, 0))
}

fn hasher_of(facts: &Metadata, born: u64) -> blake3::Hasher {
    let words = [facts.ino() ^ born, facts.len(), facts.mtime() as u64, facts.mtime_nsec() as u64];
    let mut hasher = blake3::Hasher::new();
    hasher.update(words.map(u64::to_le_bytes).as_flattened());
    hasher
}

fn finish(hasher: &blake3::Hasher) -> Version {
    Version(hasher.finalize().as_bytes().as_slice().get_u64_le())
}

/// They are spread evenly from its start to its end, and cover a short file.
fn samples(file: &File, facts: &Metadata) -> io::Result<blake3::Hash> {
    let path = format!("/proc/thread-self/fd/{}", file.as_raw_fd());
    let file = File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path)?;
    let (count, bytes) = (facts.len().div_ceil(SAMPLE_BYTES).min(SAMPLES), facts.len().min(SAMPLE_BYTES));
    let (mut hasher, mut sample, last) =
        (blake3::Hasher::new(), vec![0; bytes as usize], facts.len() - bytes);
    for nth in 0..count {
        file.read_exact_at(&mut sample, last.min(nth * last.div_ceil(count.max(2) - 1)))?;
        hasher.update(&sample);
    }
    Ok(hasher.finalize())
}
