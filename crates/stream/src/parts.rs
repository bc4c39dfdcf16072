//! After the `Open`, each direction is a run of chunks, each after its length. It travels in parts of any length, so that
//! a slow link needs no long call.
//!
//! A part is known by its offset in the run, and lies within one chunk. One that comes again, whole or cut differently,
//! changes nothing.

use bytes::{Buf, BufMut, Bytes};

use crate::wire::{CHUNK_BYTES, CHUNK_HEADER_BYTES, Chunk, End, Malformed, Offset, Piece, TRAILER_BYTES};

const LENGTH_BYTES: usize = size_of::<u32>();
const LONGEST_BYTES: usize = LENGTH_BYTES + CHUNK_HEADER_BYTES + TRAILER_BYTES + CHUNK_BYTES;

/// The chunk that is on its way, at its sender.
#[derive(Default)]
pub struct Outgoing {
    start: Offset,
    bytes: Bytes,
}

impl Outgoing {
    /// The length of the pieces that fit in a chunk that is to travel in one part.
    pub fn room_in(part_bytes: usize) -> usize {
        part_bytes.saturating_sub(LENGTH_BYTES + CHUNK_HEADER_BYTES)
    }

    pub fn end(&self) -> Offset {
        self.start.plus(self.bytes.len())
    }

    /// Forgets the chunk before, which has arrived. An empty chunk does not travel.
    pub fn replace(&mut self, chunk: &Chunk) {
        let mut bytes = Vec::new();
        if *chunk != Chunk::default() {
            bytes.reserve_exact(LENGTH_BYTES + chunk.usual_bytes());
            bytes.put_u32(0);
            chunk.write(&mut bytes);
            let length = (bytes.len() - LENGTH_BYTES) as u32;
            bytes[..LENGTH_BYTES].copy_from_slice(&length.to_be_bytes());
        }
        *self = Self { start: self.end(), bytes: bytes.into() };
    }

    /// Up to `most` bytes from `offset`, unless that lies outside this chunk. It pins no more than it has.
    pub fn part(&self, offset: Offset, most: usize) -> Option<Bytes> {
        let rest = self.bytes.get(offset.since(self.start)?..)?;
        let part = &rest[..rest.len().min(most)];
        Some(if part.len() == self.bytes.len() { self.bytes.clone() } else { Bytes::copy_from_slice(part) })
    }
}

/// The chunk that is on its way, at its receiver. Each piece is given as soon as it is whole, since a chunk that was made
/// for a fast link may have to cross a slow one.
#[derive(Default)]
pub struct Incoming {
    end: Offset,
    /// The start of a header or of a piece.
    unread: Vec<u8>,
    begun: Option<Begun>,
}

/// A chunk whose header has been read.
struct Begun {
    bytes_left: usize,
    /// What its other pieces may cost.
    room: usize,
    end: Option<End>,
}

impl Incoming {
    /// Everything before this has arrived.
    pub fn end(&self) -> Offset {
        self.end
    }

    pub fn is_between_chunks(&self) -> bool {
        self.unread.is_empty() && self.begun.is_none()
    }

    /// Takes the bytes that follow [`end`](Self::end), and gives what they complete.
    pub fn add(&mut self, part: &[u8]) -> Result<Chunk, Malformed> {
        if self.unread.len() + part.len() > LONGEST_BYTES {
            return Err(Malformed);
        }
        self.end = self.end.plus(part.len());
        let mut joined = std::mem::take(&mut self.unread);
        if !joined.is_empty() {
            joined.extend_from_slice(part);
        }
        let mut bytes = if joined.is_empty() { part } else { &joined };
        let chunk = self.read(&mut bytes)?;
        self.unread = if bytes.len() == joined.len() { joined } else { bytes.to_vec() };
        Ok(chunk)
    }

    fn read(&mut self, bytes: &mut &[u8]) -> Result<Chunk, Malformed> {
        let mut chunk = Chunk::default();
        if self.begun.is_none()
            && let Some(mut header) = Piece::split_off(bytes, LENGTH_BYTES + size_of::<u8>())
        {
            let bytes_left = (header.try_get_u32()? as usize).checked_sub(header.len()).ok_or(Malformed)?;
            self.begun = Some(Begun { bytes_left, room: CHUNK_BYTES, end: Chunk::decode(header)?.end });
        }
        let Some(begun) = &mut self.begun else { return Ok(chunk) };
        if bytes.len() > begun.bytes_left {
            return Err(Malformed);
        }
        while let Some(mut piece) = Piece::split_off(bytes, 0) {
            begun.bytes_left -= piece.len();
            chunk.pieces.push(Piece::read_within(&mut piece, &mut begun.room)?);
        }
        chunk.end = self.begun.take_if(|begun| begun.bytes_left == 0).and_then(|begun| begun.end);
        Ok(chunk)
    }
}

#[cfg(test)]
#[path = "parts_tests.rs"]
mod tests;
