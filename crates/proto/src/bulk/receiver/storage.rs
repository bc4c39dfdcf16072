//! Where one message's bytes go.
//!
//! A message that is waiting its turn gets only a packet now and then, and keeps those in a small vector. It takes
//! a full buffer when it is first granted in earnest. So fifty waiting shards cost the memory of the two or three
//! that are moving, and the same few buffers are used over and over while they are warm.

use std::ops::Range;

use bytes::Bytes;

use crate::bulk::{Buffer, Memory};

pub(super) enum Storage {
    /// The head, and the few chunks that have come before the message's turn.
    Staged(Vec<u8>),
    /// A buffer from the lane's memory, and the length that is counted against that.
    Reserved(Box<dyn Buffer>, usize),
    /// The caller's own.
    Lent(Box<dyn Buffer>),
}

impl Storage {
    pub fn new(head: &[u8], into: Option<Box<dyn Buffer>>) -> Self {
        into.map_or_else(|| Self::Staged(head.to_vec()), |buffer| Self::Lent(starting_with(head, buffer)))
    }

    pub fn is_staged(&self) -> bool {
        matches!(self, Self::Staged(_))
    }

    pub fn is_reserved(&self) -> bool {
        matches!(self, Self::Reserved(..))
    }

    /// How much of the lane's memory it takes.
    pub fn held_bytes(&self) -> usize {
        match self {
            Self::Staged(staged) => staged.len(),
            Self::Reserved(_, length) => *length,
            Self::Lent(_) => 0,
        }
    }

    /// Makes room up to `end`, which is a packet or so beyond what there is.
    pub fn extend_to(&mut self, end: usize) {
        if let Self::Staged(staged) = self
            && staged.len() < end
        {
            staged.resize(end, 0);
        }
    }

    /// Makes room for the whole message.
    pub fn reserve(&mut self, length: usize, memory: &mut dyn Memory) {
        if let Self::Staged(staged) = self {
            *self = Self::Reserved(starting_with(staged, memory.allocate(length)), length);
        }
    }

    pub fn window(&mut self, range: Range<usize>) -> &mut [u8] {
        match self {
            Self::Staged(staged) => &mut staged[range],
            Self::Reserved(buffer, _) | Self::Lent(buffer) => buffer.window(range),
        }
    }

    pub fn finish(self, length: usize) -> Bytes {
        match self {
            Self::Staged(staged) => staged.into(),
            Self::Reserved(buffer, _) | Self::Lent(buffer) => buffer.finish(length),
        }
    }
}

fn starting_with(start: &[u8], mut buffer: Box<dyn Buffer>) -> Box<dyn Buffer> {
    buffer.window(0..start.len()).copy_from_slice(start);
    buffer
}
