//! Which call numbers of a session may never run again. All of "at most once" is here (rules O2 and O3).
//!
//! A record is never taken back: it is only absorbed by a rising floor, below which every number counts as
//! recorded.

use std::ops::Range;

use crate::ranges::Ranges;
use crate::units::Seq;
use crate::wire::Dropped;

/// Gaps come from loss, and fill within round trips. Only a hostile caller leaves this many.
const MAX_GAPS: usize = 4_096;

#[derive(Debug, Default)]
pub(super) struct DuplicateTable {
    floor: Seq,
    recorded: Ranges,
}

impl DuplicateTable {
    pub fn floor(&self) -> Seq {
        self.floor
    }

    pub fn is_recorded(&self, seq: Seq) -> bool {
        self.recorded.contains(seq.0)
    }

    /// Records some numbers. If there is no room to, nothing may be said or done about them.
    pub fn record(&mut self, numbers: Range<Seq>) -> Result<(), Dropped> {
        // Numbers that extend a recorded range make no new gap, so there is always room for them.
        let touches_a_record = numbers.start == Seq(0) || self.is_recorded(Seq(numbers.start.0 - 1));
        if self.recorded.pieces() > MAX_GAPS && !touches_a_record {
            return Err(Dropped::NoRoom);
        }
        self.recorded.insert(numbers.start.0..numbers.end.0);
        Ok(())
    }

    pub fn raise_floor(&mut self, floor: Seq) {
        self.floor = self.floor.max(floor);
        self.recorded.insert(0..self.floor.0);
    }
}

#[cfg(test)]
#[path = "duplicates_tests.rs"]
mod tests;
