//! Finds the blocks that need not be fetched: those in a draft that was left over, and in earlier versions of the folder.
//! A name or a length is only a reason to look. Each block is taken by its hash.

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use cap_std::fs::{Dir, MetadataExt};
use rustix::fs::OFlags;

use super::holder::Holder;
use super::manifest::{Block, Manifest, Part};
use super::tree::Tree;
use crate::common::buffers::Buffers;
use crate::common::descriptors::patiently;
use crate::disk::drafts::DRAFT_PREFIX;
use crate::disk::folder::unless_a_key_file;
use crate::disk::locality::open_on_this_mount;
use crate::disk::on_disk::next_data;
use crate::disk::parallel::{self, Stop};

/// Of the newest so many folders beside a new one, the likeliest few are searched.
const NEIGHBOURS: usize = 64;
const EARLIER_VERSIONS: usize = 3;
/// How many files are looked for in a folder, to see whether it is an earlier version.
const SAMPLED_FILES: usize = 64;

/// The folders in `parent` that have the most bytes under the manifest's names, and of those the newest.
pub fn earlier_versions(parent: &Dir, manifest: &Manifest) -> Vec<Tree> {
    let open =
        |name: &OsStr| open_on_this_mount(parent, name, OFlags::DIRECTORY).ok().map(Dir::from_std_file);
    let dated = |entry: cap_std::fs::DirEntry| {
        let is_draft = entry.file_name().as_encoded_bytes().starts_with(DRAFT_PREFIX.as_bytes());
        let facts = (!is_draft && entry.file_type().ok()?.is_dir())
            .then(|| open(&entry.file_name()))??
            .dir_metadata()
            .ok()?;
        Some(((facts.ctime(), facts.ctime_nsec()), entry.file_name()))
    };
    let mut folders = Vec::from_iter(parent.entries().into_iter().flatten().flatten().filter_map(dated));
    folders.sort();
    let files = Vec::from_iter(manifest.entries.iter().filter(|entry| entry.bytes > Some(0)));
    let likeness = |folder: &Dir| {
        let sample = files.iter().step_by(files.len().div_ceil(SAMPLED_FILES).max(1));
        let length_of =
            |path| Some(open_on_this_mount(folder, path, OFlags::empty()).ok()?.metadata().ok()?.len());
        let lengths = sample.filter_map(|file| Some((file.bytes?, length_of(&file.path)?)));
        // A file of another length is less likely to have the same blocks.
        lengths.map(|(new, old)| if new == old { 2 * new } else { new.min(old) }).sum::<u64>()
    };
    let newest = folders.iter().rev().take(NEIGHBOURS);
    let mut alike = Vec::from_iter(newest.filter_map(|(_, name)| Some((likeness(&open(name)?), name))));
    alike.sort_by_key(|&(likeness, _)| std::cmp::Reverse(likeness));
    let best = alike.into_iter().take(EARLIER_VERSIONS).filter(|&(likeness, _)| likeness > 0);
    best.filter_map(|(_, name)| open(name).map(Tree::of)).collect()
}

/// Has `holder` note each block that its own files have.
pub fn find_what_is_there(holder: &Holder, stop: Stop<'_>) -> io::Result<()> {
    let (manifest, buffers) = (&holder.manifest, Buffers::default());
    parallel::for_each(manifest.blocks.len(), parallel::hashing_threads(), stop, |block| {
        if read_if_right(&holder.tree, manifest, block, &buffers).is_some() {
            holder.add(manifest.part_of(block));
        }
        Ok(())
    })
}

/// Gives `write` the blocks that `holder` lacks and `earlier` has.
pub fn copy_from(
    earlier: &Tree,
    holder: &Holder,
    stop: Stop<'_>,
    write: impl Fn(Part, &[u8]) -> io::Result<()> + Sync,
) -> io::Result<()> {
    let (manifest, buffers) = (&holder.manifest, Buffers::default());
    parallel::for_each(manifest.blocks.len(), parallel::hashing_threads(), stop, |block| {
        let Some(part) = holder.missing_of(manifest.part_of(block)) else { return Ok(()) };
        read_if_right(earlier, manifest, block, &buffers).map_or(Ok(()), |data| write(part, &data))
    })
}

fn read_if_right(tree: &Tree, manifest: &Manifest, block: usize, buffers: &Buffers) -> Option<Bytes> {
    let file = patiently(|| open_on_this_mount(&tree.root, manifest.path_of(block), OFlags::empty())).ok()?;
    // A pusher chooses the length of a block and learns whether it was found, so it could guess a key digit by digit.
    let file = unless_a_key_file(file).ok()?;
    read_if_written(&file, manifest.blocks[block], buffers).filter(|data| manifest.matches(block, data))
}

/// A draft has its whole length from the start, and reading what has never been written would take as long as the rest.
pub fn read_if_written(file: &File, Block { offset, length, .. }: Block, buffers: &Buffers) -> Option<Bytes> {
    next_data(file, offset).filter(|&next| next < offset + u64::from(length))?;
    buffers.filled(length as usize, |into| file.read_exact_at(into, offset)).ok()
}
