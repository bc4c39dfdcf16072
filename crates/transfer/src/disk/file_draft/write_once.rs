//! On a network file system, only a file whose every byte has had one value may be committed.
//!
//! If a machine is cloned with a draft open, the clone's kernel can send any write or truncation that the original had issued,
//! even after the commit. A repeated write is harmless unless the file has since been given other bytes there.
//! [`WriteOnce`] notices that, and the draft is then copied to a new file before its commit.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

/// A transfer has four pieces in flight, and so leaves far fewer holes.
const MAX_HOLES: usize = 1_024;

pub struct WriteOnce {
    /// The ranges that no write has covered. The last has no end.
    holes: Vec<Range<u64>>,
    pub is_overwritten: bool,
}

impl WriteOnce {
    /// For a file that has been written from its start to `length`.
    pub fn new(length: u64) -> Self {
        Self { holes: Vec::from_iter(Some(length..u64::MAX)), is_overwritten: false }
    }

    /// To be called before `piece` is written to `file`.
    pub fn note(&mut self, file: &File, offset: u64, piece: &[u8]) {
        if self.is_overwritten || piece.is_empty() {
            return;
        }
        let end = offset.saturating_add(piece.len() as u64);
        let Some(nth) = self.holes.iter().position(|hole| hole.start <= offset && end <= hole.end) else {
            let mut found = vec![0; piece.len()];
            let touches_a_hole = self.holes.iter().any(|hole| hole.start < end && offset < hole.end);
            self.is_overwritten =
                touches_a_hole || file.read_exact_at(&mut found, offset).is_err() || found != piece;
            return;
        };
        let hole = self.holes[nth].clone();
        let rest = [hole.start..offset, end..hole.end].into_iter().filter(|rest| !rest.is_empty());
        // The kernel may send a whole page for a part of one, with zeros for a hole in it.
        let page = rustix::param::page_size() as u64;
        let shares_a_page =
            |hole: Range<u64>| hole.end != u64::MAX && !(hole.start | hole.end).is_multiple_of(page);
        self.is_overwritten = rest.clone().any(shares_a_page) || self.holes.len() > MAX_HOLES;
        self.holes.splice(nth..=nth, rest);
    }
}
