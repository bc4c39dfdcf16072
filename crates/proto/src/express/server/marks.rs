//! Which call numbers of a session may never run again. All of "at most once" is here (rules O2 and O3).
//!
//! A mark is never taken back: it is only absorbed by a rising floor, below which every number counts as
//! marked.

use std::ops::Range;

use crate::ranges::Ranges;
use crate::units::Seq;
use crate::wire::Dropped;

/// Gaps come from loss, and fill within round trips. Only a hostile caller leaves this many.
const MAX_GAPS: usize = 4_096;

#[derive(Debug, Default)]
pub(super) struct Marks {
    floor: Seq,
    marked: Ranges,
}

impl Marks {
    pub fn floor(&self) -> Seq {
        self.floor
    }

    pub fn is_marked(&self, seq: Seq) -> bool {
        self.marked.contains(seq.0)
    }

    /// Marks some numbers. If there is no room to, nothing may be said or done about them.
    pub fn mark(&mut self, numbers: Range<Seq>) -> Result<(), Dropped> {
        // Numbers that extend a marked range make no new gap, so there is always room for them.
        let touches_a_mark = numbers.start == Seq(0) || self.is_marked(Seq(numbers.start.0 - 1));
        if self.marked.pieces() > MAX_GAPS && !touches_a_mark {
            return Err(Dropped::NoRoom);
        }
        self.marked.insert(numbers.start.0..numbers.end.0);
        Ok(())
    }

    pub fn raise_floor(&mut self, floor: Seq) {
        self.floor = self.floor.max(floor);
        self.marked.insert(0..self.floor.0);
    }
}

#[cfg(test)]
#[path = "marks_tests.rs"]
mod tests;
