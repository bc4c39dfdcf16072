//! A file's [`Version`], for the [fence](crate::common::fence). It outlasts a restart. Linking to a file or changing its permissions leaves
//! it alone, so the time of change cannot be a part of it, and a rewrite that keeps the other time needs [its own check](crate::disk::baseline).

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::time::UNIX_EPOCH;

use bytes::Buf;

use crate::common::fence::Version;
use crate::disk::locality::{is_on_a_local_disk, is_on_an_overlay};
use crate::disk::store::again_if_gone;

/// `file` need not be open to read.
pub(crate) fn version_of(file: &File) -> io::Result<Version> {
    let facts = again_if_gone(file.metadata())?;
    // A new file may get the old one's inode, length and time. Elsewhere a time of birth can change, as on an overlay.
    let born = facts.created().ok().filter(|_| is_on_a_local_disk(file));
    let born = born.and_then(|at| at.duration_since(UNIX_EPOCH).ok()).unwrap_or_default().as_nanos() as u64;
    // A link copies a file up from an overlay's lower layer, which may give it another inode number.
    let inode = if is_on_an_overlay(file) { 0 } else { facts.ino() };
    let words = [inode ^ born, facts.len(), facts.mtime() as u64, facts.mtime_nsec() as u64];
    let hash = blake3::hash(words.map(u64::to_le_bytes).as_flattened());
    Ok(Version(hash.as_bytes().as_slice().get_u64_le()))
}
