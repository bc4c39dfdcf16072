//! A file's [`Version`], for the [fence](crate::fence). It outlasts a restart. Linking to a file or changing its permissions leaves
//! it alone, so the time of change cannot be a part of it, and a rewrite that keeps the other time needs [its own check](crate::baseline).

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::time::UNIX_EPOCH;

use bytes::Buf;

use crate::Version;
use crate::baseline::opened_to_read;
use crate::descriptors::if_any;
use crate::locality::is_on_a_local_disk;
use crate::store::again_if_gone;

/// `file` need not be open to read.
pub(crate) fn version_of(file: &File) -> io::Result<Version> {
    hasher_of(file).map(|hasher| finish(&hasher))
}

/// As the last release gave it, whose claims outlast an upgrade. It added up to 16 evenly spread samples of some files.
pub(crate) fn version_in_the_last_release(file: &File) -> io::Result<Version> {
    let (facts, mut hasher) = (again_if_gone(file.metadata())?, hasher_of(file)?);
    let samples = || {
        let (count, bytes) = (facts.len().div_ceil(64 << 10).min(16), facts.len().min(64 << 10));
        let (file, last) = (opened_to_read(file)?, facts.len() - bytes);
        let (mut samples, mut sample) = (blake3::Hasher::new(), vec![0; bytes as usize]);
        for nth in 0..count {
            file.read_exact_at(&mut sample, last.min(nth * last.div_ceil(count.max(2) - 1)))?;
            samples.update(&sample);
        }
        Ok(samples.finalize())
    };
    if facts.is_file() && (is_on_a_local_disk(file) || facts.mtime_nsec() == 0) {
        if_any(samples())?.inspect(|samples| _ = hasher.update(samples.as_bytes()));
    }
    Ok(finish(&hasher))
}

fn hasher_of(file: &File) -> io::Result<blake3::Hasher> {
    let facts = again_if_gone(file.metadata())?;
    // A new file may get the old one's inode, length and time. Elsewhere a time of birth can change, as on an overlay.
    let born = facts.created().ok().filter(|_| is_on_a_local_disk(file));
    let born = born.and_then(|at| at.duration_since(UNIX_EPOCH).ok()).unwrap_or_default().as_nanos() as u64;
    let words = [facts.ino() ^ born, facts.len(), facts.mtime() as u64, facts.mtime_nsec() as u64];
    let mut hasher = blake3::Hasher::new();
    hasher.update(words.map(u64::to_le_bytes).as_flattened());
    Ok(hasher)
}

fn finish(hasher: &blake3::Hasher) -> Version {
    Version(hasher.finalize().as_bytes().as_slice().get_u64_le())
}
