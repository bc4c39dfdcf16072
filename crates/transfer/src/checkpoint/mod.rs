//! Finds a checkpoint that contradicts itself, as one does whose save has not finished.
//!
//! Only a contradiction counts: what is not recognized passes, and so does a mix of two whole saves. A whole checkpoint and an
//! ordinary folder must always pass. `journal/decisions/checkpoints-that-contradict-themselves.md` has the layouts behind each rule.

mod files;
mod index;
mod listing;
mod shards;

use std::collections::HashSet;
use std::io;

use self::files::Format;
use self::index::Index;
pub(crate) use self::listing::Listing;
use self::listing::split;
use crate::common::buffers::Buffers;
use crate::common::error::TransferError;
use crate::disk::source::Source;

/// Fills a buffer from an offset of one file.
pub(crate) trait ReadAt: FnMut(u64, &mut [u8]) -> io::Result<()> {}

impl<F: FnMut(u64, &mut [u8]) -> io::Result<()>> ReadAt for F {}

/// Fails if the file `path` is cut short. It calls `open` only for a name that a checkpoint's file may have.
pub(crate) fn check_file<R: ReadAt>(
    path: &str,
    length: u64,
    open: impl FnOnce() -> io::Result<R>,
) -> Result<(), TransferError> {
    let Some(format) = Format::of(path).filter(|_| !is_a_hubs_marker(path)) else { return Ok(()) };
    format.flaw(length, open()?)?.map_or(Ok(()), |flaw| Err(incomplete(path, flaw)))
}

/// The same for a file that is to be pushed as `name`.
pub(crate) fn check_source(name: &str, source: &Source) -> Result<(), TransferError> {
    let read = |offset, into: &mut [u8]| {
        let bytes = source.read(&(offset..offset + into.len() as u64), &Buffers::default())?;
        into.copy_from_slice(&bytes);
        Ok(())
    };
    check_file(name, source.length, || Ok(read)).map_err(|error| match error {
        TransferError::Local(error) if error.kind() == io::ErrorKind::StaleNetworkFileHandle => {
            TransferError::Changed
        }
        error => error,
    })
}

/// The part of [`check_folder`] that needs no contents, so that a pull can be refused before it fetches any.
pub(crate) fn check_names(listing: &Listing<'_>) -> Result<(), TransferError> {
    check_commits(listing)?;
    let indexed: HashSet<_> = indexes(listing).map(|(path, _)| split(path).0).collect();
    shards::check(listing, |shard| indexed.contains(split(shard).0))
}

/// Fails if a save in the folder is not committed, lacks a shard, or has a file that is cut short.
pub(crate) fn check_folder<R: ReadAt>(
    listing: &Listing<'_>,
    open: impl Fn(&str) -> io::Result<R>,
) -> Result<(), TransferError> {
    check_commits(listing)?;
    let mut indexed = HashSet::new();
    for (path, length) in indexes(listing) {
        indexed.extend(Index { path, listing }.check(length, open(path)?)?);
    }
    shards::check(listing, |shard| indexed.contains(shard))?;
    listing.files().try_for_each(|(path, length)| check_file(path, length, || open(path)))
}

fn indexes<'a>(listing: &Listing<'a>) -> impl Iterator<Item = (&'a str, u64)> {
    listing.files().filter(|(path, _)| index::is_an_index(split(path).1) && !is_a_hubs_marker(path))
}

/// Orbax commits by renaming its temporary folder. `torch.distributed.checkpoint` commits by writing `.metadata`, or
/// `__RANK.metadata` if its ranks do not coordinate.
fn check_commits(listing: &Listing<'_>) -> Result<(), TransferError> {
    let is_temporary = |path: &&str| {
        let rest = split(path).1.rsplit_once(".orbax-checkpoint-tmp").map(|(_, rest)| rest);
        rest.is_some_and(|rest| rest.is_empty() || rest.strip_prefix('-').is_some_and(is_a_number))
    };
    if let Some(path) = listing.folders().find(is_temporary) {
        return Err(incomplete(path, "is a save that Orbax has not committed"));
    }
    let paths = || listing.files().map(|(path, _)| path);
    let committed: HashSet<_> =
        paths().filter(|it| it.ends_with(".metadata")).map(|it| split(it).0).collect();
    let is_uncommitted = |path: &&str| {
        let (folder, name) = split(path);
        let numbers = name.strip_prefix("__").and_then(|it| it.strip_suffix(".distcp")?.split_once('_'));
        numbers.is_some_and(|(rank, part)| is_a_number(rank) && is_a_number(part))
            && !committed.contains(folder)
    };
    let flaw = "is of a save that is not committed, since it has no .metadata beside it";
    paths().find(is_uncommitted).map_or(Ok(()), |path| Err(incomplete(path, flaw)))
}

/// A model hub's cache notes that a model lacks a file by an empty one of that name, under `.no_exist`.
fn is_a_hubs_marker(path: &str) -> bool {
    path.split('/').any(|part| part == ".no_exist")
}

fn is_a_number(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

fn incomplete(file: &str, flaw: impl Into<String>) -> TransferError {
    TransferError::Incomplete { file: file.into(), flaw: flaw.into() }
}

#[cfg(test)]
#[path = "checkpoint_tests.rs"]
mod tests;
