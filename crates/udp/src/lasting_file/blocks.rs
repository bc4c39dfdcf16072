//! The format of a lasting file: blocks, of which the one that was written last vouches for all of them.
//!
//! A block is written in one piece, so a crash leaves a file that is believed. An old copy that is restored is not: while the owner
//! lives, its next write has another digest, and afterwards the file has changed later than its last block says.

use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64_with_seed;
use zerocopy::{FromBytes, Immutable, IntoBytes};

const BLOCK_WORDS: usize = 8;
/// It divides a page, and the kernel stops a killed process's write only between pages.
pub const BLOCK_BYTES: usize = 128;

type Words = [u64; BLOCK_WORDS];

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Block {
    words: Words,
    serial: u64,
    /// Of the whole file, once this block is in it.
    digest: u64,
    /// By the wall clock, from which the kernel takes the file's time of change.
    done_by_ns: u64,
    unused: [u64; 5],
}

/// The owner's copy of the words.
#[derive(Debug)]
pub struct Blocks {
    words: Vec<Words>,
    serial: u64,
    digest: u64,
}

impl Blocks {
    /// For an empty file. The digest covers its `inode`, so that no copy has the same.
    pub fn new(inode: u64) -> Self {
        Self { words: Vec::new(), serial: 0, digest: inode }
    }

    /// `None` unless these are the bytes that an owner has left, and the last write was that owner's.
    pub fn parse(file: &[u8], inode: u64, changed_at: Duration) -> Option<Self> {
        let blocks: Vec<Block> = file
            .chunks(BLOCK_BYTES)
            .map(|bytes| Block::read_from_bytes(bytes).ok())
            .collect::<Option<_>>()?;
        let last = blocks.iter().max_by_key(|block| block.serial)?;
        let words = Vec::from_iter(blocks.iter().map(|block| block.words));
        let digest =
            words.iter().enumerate().fold(inode, |all, (index, words)| all ^ digest_of(index, words));
        (digest == last.digest && changed_at <= Duration::from_nanos(last.done_by_ns)).then_some(Self {
            words,
            serial: last.serial,
            digest,
        })
    }

    pub fn words(&self) -> &[u64] {
        self.words.as_flattened()
    }

    pub fn file_bytes(&self) -> usize {
        self.words.len() * BLOCK_BYTES
    }

    pub fn grow(&mut self) {
        self.words.push(Words::default());
    }

    /// Returns whether the word has changed.
    pub fn set(&mut self, word: usize, value: u64) -> bool {
        let index = word / BLOCK_WORDS;
        let old = self.words[index];
        self.words[index][word % BLOCK_WORDS] = value;
        self.digest ^= digest_of(index, &old) ^ digest_of(index, &self.words[index]);
        old != self.words[index]
    }

    /// The offset and the bytes of the block that has `word`. Beyond the last, that is one of zeros.
    pub fn seal(&mut self, word: usize, done_by: Duration) -> (u64, [u8; BLOCK_BYTES]) {
        let index = word / BLOCK_WORDS;
        self.serial += 1;
        let block = Block {
            words: self.words.get(index).copied().unwrap_or_default(),
            serial: self.serial,
            digest: self.digest,
            done_by_ns: done_by.as_nanos() as u64,
            unused: [0; 5],
        };
        ((index * BLOCK_BYTES) as u64, zerocopy::transmute!(block))
    }
}

/// A block of zeros adds nothing, so a file may grow by one.
fn digest_of(index: usize, words: &Words) -> u64 {
    if *words == Words::default() { 0 } else { xxh3_64_with_seed(words.as_bytes(), index as u64) }
}
