//! A store that keeps nothing. A commit succeeds only if every byte of the object came, and was right.

use std::collections::BTreeMap;
use std::io;

use lanebreak::Bytes;
use lanebreak_transfer::{Draft, Source, Store};

/// What each host will push, under its number.
pub struct Sink(pub Vec<Bytes>);

impl Store for Sink {
    fn source(&self, _: &str) -> io::Result<Source> {
        Err(io::ErrorKind::NotFound.into())
    }

    fn draft(&self, name: &str, _: u64) -> io::Result<Box<dyn Draft>> {
        let expected =
            name.parse().ok().and_then(|host: usize| self.0.get(host)).ok_or(io::ErrorKind::NotFound)?;
        Ok(Box::new(Checker { expected: expected.clone(), pieces: BTreeMap::new() }))
    }
}

struct Checker {
    expected: Bytes,
    /// The end of each piece that was right, by its start.
    pieces: BTreeMap<usize, usize>,
}

impl Draft for Checker {
    fn held(&self) -> u64 {
        0
    }

    fn read_at(&mut self, _: u64, _: &mut [u8]) -> io::Result<()> {
        Err(io::ErrorKind::UnexpectedEof.into())
    }

    fn write_at(&mut self, offset: u64, piece: &[u8]) -> io::Result<()> {
        let (start, end) = (offset as usize, offset as usize + piece.len());
        if self.expected.get(start..end) != Some(piece) {
            return Err(io::Error::other("wrong bytes"));
        }
        self.pieces.entry(start).and_modify(|known| *known = end.max(*known)).or_insert(end);
        Ok(())
    }

    fn commit(self: Box<Self>) -> io::Result<()> {
        let covered = self
            .pieces
            .iter()
            .try_fold(0, |covered, (&start, &end)| (start <= covered).then_some(end.max(covered)));
        if covered == Some(self.expected.len()) { Ok(()) } else { Err(io::Error::other("missing bytes")) }
    }
}
