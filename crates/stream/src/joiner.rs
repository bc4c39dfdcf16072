//! Joins the pieces of an item that has several.
//!
//! Fresh memory costs more to fault in than to fill, but no piece tells how long its item is. So an item is expected to be
//! as long as the one before, and goes into a [recycled](recycled_buffer) buffer for as long as that holds.

use bytes::Bytes;
use lanebreak::layers::{Pooled, recycled_buffer};

#[derive(Default)]
pub struct Joiner {
    /// The pieces so far are in the first of these if there is one, and else in the second.
    recycled: Option<Pooled>,
    own: Vec<u8>,
    length: usize,
    expected: usize,
}

impl Joiner {
    pub fn len(&self) -> usize {
        self.length
    }

    pub fn add(&mut self, piece: &[u8]) {
        if self.length == 0 {
            self.recycled = recycled_buffer(self.expected);
        }
        let place = self.length..self.length + piece.len();
        self.length = place.end;
        if let Some(outgrown) = self.recycled.take_if(|buffer| buffer.as_ref().len() < place.end) {
            self.own = outgrown.as_ref()[..place.start].to_vec();
        }
        match &mut self.recycled {
            Some(buffer) => buffer.as_mut()[place].copy_from_slice(piece),
            None => self.own.extend_from_slice(piece),
        }
    }

    /// The pieces so far. They keep a recycled buffer only if they fill most of it.
    pub fn take(&mut self) -> Bytes {
        let Self { recycled, own, length, expected } =
            std::mem::replace(self, Self { expected: self.length, ..Self::default() });
        match recycled {
            Some(buffer) if length > expected / 2 => Bytes::from_owner(buffer).slice(..length),
            Some(buffer) => Bytes::copy_from_slice(&buffer.as_ref()[..length]),
            None => own.into(),
        }
    }
}

#[cfg(test)]
#[path = "joiner_tests.rs"]
mod tests;
