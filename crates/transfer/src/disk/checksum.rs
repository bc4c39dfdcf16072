//! What a file's draft should hold, in sixteen bytes however its pieces come: in any order, of any lengths, and repeated.
//!
//! It is the exclusive or of the hashes of the file's blocks, each seeded with its offset. A block of zeros counts for nothing.
//! A write takes out the hashes of what it finds, and puts in those of what it leaves. So a change by anybody else shows in
//! the end, even if it has since been overwritten. It guards against accidents, and not against whoever may write to the draft.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Mutex;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::common::buffers::Buffers;
use crate::disk::commit::{is_withdrawn, start_again};
use crate::disk::locality::has_only_local_locks;
use crate::disk::on_disk::{next_data, not_as_written, read_back};
use crate::disk::parallel::{self, Stop};
use crate::lock;

const BLOCK_BYTES: usize = 16 << 10;
const READ_BYTES: u64 = 2 << 20;
/// What one thread reads in a row, or more in a huge file, which may be mostly holes.
const TASK_BYTES: u64 = 32 << 20;
const MAX_TASKS: u64 = 4_096;
static ZEROS: [u8; BLOCK_BYTES] = [0; BLOCK_BYTES];

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Checksum(u128);

impl Checksum {
    /// Of the first `length` bytes of a file, as any reader sees them.
    pub fn of(file: &File, length: u64) -> io::Result<Self> {
        Self::by_reading(file, 0..length, is_withdrawn, read_cached)
    }

    /// Of a whole file that others write to. A client may keep its pages for as long as the file's time of writing stays, so a
    /// shared file is read past the cache. Any other is read by up to so many `threads`. This fails once `stop` says so.
    pub fn afresh(file: &File, threads: usize, stop: Stop<'_>) -> io::Result<Self> {
        let length = file.metadata()?.len();
        if !has_only_local_locks(file) {
            return Self::by_reading(file, 0..length, stop, read_back);
        }
        let (step, sum) = ((length / MAX_TASKS).next_multiple_of(READ_BYTES).max(TASK_BYTES), Mutex::new(0));
        parallel::for_each(length.div_ceil(step) as usize, threads, stop, |nth| {
            let start = nth as u64 * step;
            let part = Self::by_reading(file, start..length.min(start + step), stop, read_cached)?;
            *lock(&sum) ^= part.0;
            Ok(())
        })?;
        Ok(Self(*lock(&sum)))
    }

    /// The same of a synced file, as its disk has them.
    pub fn on_disk(file: &File, length: u64) -> io::Result<Self> {
        Self::by_reading(file, 0..length, is_withdrawn, read_back)
    }

    /// The range starts at a multiple of [`READ_BYTES`].
    fn by_reading(
        file: &File,
        Range { start: mut done, end }: Range<u64>,
        stop: impl Fn() -> bool,
        read: fn(&File, u64, usize, &Buffers) -> io::Result<Bytes>,
    ) -> io::Result<Self> {
        let (mut sum, buffers) = (Self::default(), Buffers::default());
        while let Some(data) = next_data(file, done).filter(|&data| data.max(done) < end) {
            if stop() {
                return Err(start_again());
            }
            let start = done.max(data / READ_BYTES * READ_BYTES);
            done = end.min(start + READ_BYTES);
            let bytes = read(file, start, (done - start) as usize, &buffers).map_err(if_cut_short)?;
            (start..)
                .step_by(BLOCK_BYTES)
                .zip(bytes.chunks(BLOCK_BYTES))
                .for_each(|(at, block)| sum.flip(at, block));
        }
        Ok(sum)
    }

    /// Writes `piece` to a file that should have `length` bytes so far.
    pub fn write(&mut self, file: &File, length: u64, offset: u64, piece: &[u8]) -> io::Result<()> {
        offset
            .checked_add(piece.len() as u64)
            .and_then(|end| i64::try_from(end).ok())
            .ok_or(io::ErrorKind::FileTooLarge)?;
        let (mut sum, mut skipped) = (*self, (offset % BLOCK_BYTES as u64) as usize);
        let (mut start, mut rest) = (offset - skipped as u64, piece);
        while !rest.is_empty() {
            let (new, later) = rest.split_at(rest.len().min(BLOCK_BYTES - skipped));
            let found = length.saturating_sub(start).min(BLOCK_BYTES as u64) as usize;
            if found == 0 && new.len() == BLOCK_BYTES {
                sum.flip(start, new);
            } else {
                let mut block = ZEROS;
                file.read_exact_at(&mut block[..found], start).map_err(if_cut_short)?;
                sum.flip(start, &block[..found]);
                block[skipped..][..new.len()].copy_from_slice(new);
                sum.flip(start, &block);
            }
            (start, rest, skipped) = (start + BLOCK_BYTES as u64, later, 0);
        }
        file.write_all_at(piece, offset).map(|()| *self = sum)
    }

    /// Puts a block in, or takes it out. A short one counts as if zeros followed it.
    fn flip(&mut self, offset: u64, block: &[u8]) {
        match &ZEROS[block.len()..] {
            _ if *block == ZEROS[..block.len()] => {}
            [] => self.0 ^= xxh3_128_with_seed(block, offset),
            zeros => self.flip(offset, &[block, zeros].concat()),
        }
    }
}

fn read_cached(file: &File, offset: u64, length: usize, buffers: &Buffers) -> io::Result<Bytes> {
    buffers.filled(length, |into| file.read_exact_at(into, offset))
}

fn if_cut_short(error: io::Error) -> io::Error {
    if error.kind() == io::ErrorKind::UnexpectedEof { not_as_written() } else { error }
}

#[cfg(test)]
#[path = "checksum_tests.rs"]
mod tests;
