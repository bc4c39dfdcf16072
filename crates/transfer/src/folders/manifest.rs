//! One version of a folder: every name in it, and the hash of each block of each file.
//!
//! A block is a MiB of one file, or that file's end. A piece is what one call moves: one block, or several short ones.
//! A manifest that exists has only plain relative paths, each listed once and after its folder.

use std::collections::HashSet;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use crate::common::folder_id::ManifestId;
pub(crate) use crate::common::message::MAX_ENTRIES;
use crate::common::message::MAX_NAME_BYTES;
use crate::disk::folder::checked;

pub const BLOCK_BYTES: u64 = 1 << 20;
pub const MAX_BYTES: u64 = 3 << 40;
/// The hashes of [`MAX_BYTES`] take three quarters of this.
pub const MAX_ENCODED_BYTES: usize = 128 << 20;

pub type Hash = [u8; 32];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub path: String,
    /// `None` for a folder.
    pub bytes: Option<u64>,
}

#[derive(Clone, Copy, Debug)]
pub struct Block {
    pub entry: u32,
    pub length: u32,
    pub offset: u64,
}

/// Some blocks of one piece, with a bit for each.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Part {
    pub piece: usize,
    pub blocks: u64,
}

/// As it travels: the number of entries, the entries, and the blocks' hashes.
pub struct Manifest {
    pub id: ManifestId,
    pub encoded: Bytes,
    pub entries: Vec<Entry>,
    pub blocks: Vec<Block>,
    pub pieces: Vec<Range<usize>>,
}

impl Manifest {
    /// `hashes` are in the order of [`blocks_of`].
    pub fn new(entries: &[Entry], hashes: &[Hash]) -> io::Result<Self> {
        Self::decode([&*super::wire::encode(&entries), hashes.as_flattened()].concat().into())
    }

    pub fn decode(encoded: Bytes) -> io::Result<Self> {
        let malformed = || io::Error::new(io::ErrorKind::InvalidData, "the folder's manifest is malformed");
        let (count, mut rest) = postcard::take_from_bytes::<usize>(&encoded).map_err(|_| malformed())?;
        if count > MAX_ENTRIES || encoded.len() > MAX_ENCODED_BYTES {
            return Err(too_large());
        }
        let mut entries = Vec::<Entry>::new();
        for _ in 0..count {
            let (entry, after) = postcard::take_from_bytes(rest).map_err(|_| malformed())?;
            entries.push(entry);
            rest = after;
        }
        let blocks = blocks_of(&entries)?;
        if !is_a_tree(&entries) || rest.len() != blocks.len() * size_of::<Hash>() {
            return Err(malformed());
        }
        let id = ManifestId(blake3::hash(&encoded).into());
        Ok(Self { id, encoded, entries, pieces: pieces_of(&blocks), blocks })
    }

    pub fn total_bytes(&self) -> u64 {
        total_bytes(&self.entries)
    }

    /// The hashes of each entry's blocks.
    pub fn hashes_by_entry(&self) -> Vec<&[Hash]> {
        let mut rest = self.hashes();
        let blocks = self.entries.iter().map(|entry| entry.bytes.unwrap_or(0).div_ceil(BLOCK_BYTES) as usize);
        blocks.map(|count| rest.split_off(..count).expect("each block has a hash")).collect()
    }

    fn hashes(&self) -> &[Hash] {
        self.encoded[self.encoded.len() - self.blocks.len() * size_of::<Hash>()..].as_chunks().0
    }

    pub fn path_of(&self, block: usize) -> &str {
        &self.entries[self.blocks[block].entry as usize].path
    }

    pub fn matches(&self, block: usize, data: &[u8]) -> bool {
        blake3::hash(data) == self.hashes()[block]
    }

    pub fn whole(&self, piece: usize) -> Part {
        Part { piece, blocks: u64::MAX >> (u64::BITS as usize - self.pieces[piece].len()) }
    }

    /// The part that has only this block.
    pub fn part_of(&self, block: usize) -> Part {
        let piece = self.pieces.partition_point(|blocks| blocks.end <= block);
        Part { piece, blocks: 1 << (block - self.pieces[piece].start) }
    }

    /// Each block of `part`, with its place in a message that carries the part. Blocks that do not exist are left out.
    pub fn layout(&self, part: Part) -> impl Iterator<Item = (usize, Range<usize>)> {
        let all = self.pieces.get(part.piece).cloned().unwrap_or_default();
        let chosen = all.clone().filter(move |block| part.blocks >> (block - all.start) & 1 == 1);
        chosen.scan(0, |end, block| {
            let start = std::mem::replace(end, *end + self.blocks[block].length as usize);
            Some((block, start..*end))
        })
    }

    pub fn bytes_of(&self, part: Part) -> usize {
        self.layout(part).last().map_or(0, |(_, place)| place.end)
    }

    /// Whether `data` is exactly `part`.
    pub fn is_part(&self, part: Part, data: &[u8]) -> bool {
        data.len() == self.bytes_of(part)
            && self.layout(part).all(|(block, place)| self.matches(block, &data[place]))
    }
}

pub fn too_large() -> io::Error {
    let reason = format!(
        "a folder may have at most {MAX_ENTRIES} files and folders, 3 TiB, and a manifest of 128 MiB; copy it in parts"
    );
    io::Error::new(io::ErrorKind::InvalidInput, reason)
}

pub fn total_bytes(entries: &[Entry]) -> u64 {
    entries.iter().filter_map(|entry| entry.bytes).fold(0, u64::saturating_add)
}

pub fn blocks_of(entries: &[Entry]) -> io::Result<Vec<Block>> {
    let lengths = || entries.iter().map(|entry| entry.bytes.unwrap_or(0));
    if total_bytes(entries) > MAX_BYTES {
        return Err(too_large());
    }
    let of_file = |(entry, bytes): (u32, u64)| {
        let block = move |offset| Block { entry, offset, length: BLOCK_BYTES.min(bytes - offset) as u32 };
        (0..bytes).step_by(BLOCK_BYTES as usize).map(block)
    };
    Ok((0..).zip(lengths()).flat_map(of_file).collect())
}

fn pieces_of(blocks: &[Block]) -> Vec<Range<usize>> {
    let (mut pieces, mut bytes) = (Vec::<Range<usize>>::new(), 0);
    for (number, block) in blocks.iter().enumerate() {
        bytes += u64::from(block.length);
        match pieces.last_mut().filter(|last| bytes <= BLOCK_BYTES && last.len() < u64::BITS as usize) {
            Some(last) => last.end += 1,
            None => {
                pieces.push(number..number + 1);
                bytes = block.length.into();
            }
        }
    }
    pieces
}

fn is_a_tree(entries: &[Entry]) -> bool {
    let folders: HashSet<_> = entries.iter().filter(|it| it.bytes.is_none()).map(|it| &*it.path).collect();
    let is_placed = |Entry { path, .. }: &Entry| {
        let is_plain = checked(path).is_ok() && path.len() < MAX_NAME_BYTES && !path.contains('\0');
        is_plain && path.rsplit_once('/').is_none_or(|(folder, _)| folders.contains(folder))
    };
    entries.is_sorted_by(|one, next| one.path < next.path) && entries.iter().all(is_placed)
}

#[cfg(test)]
#[path = "manifest_tests.rs"]
mod tests;
