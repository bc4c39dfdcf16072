//! A page at its receiver: which of its bytes have been asked for, and which have come.
//!
//! What must stay true: a page is whole only when every byte below its length has been written.

use std::ops::Range;

use bytes::Bytes;

use crate::memory::{Buffer, Memory, ahead_of};
use crate::ranges::Ranges;
use crate::units::Time;
use crate::wire::Dropped;
use crate::wire::bundle::Place;

/// A page that is repaired more often than this, or has more holes, is on a path for the bulk lane.
const MAX_REPAIRS: u8 = 2;
const MAX_HOLES: usize = 32;

pub struct Arriving {
    length: usize,
    /// `None` until the first byte, unless the application has lent one.
    buffer: Option<Box<dyn Buffer>>,
    arrived: Ranges,
    arrived_bytes: usize,
    granted: usize,
    granted_at: Time,
    repairs: u8,
    /// The bulk lane is to bring all of it instead.
    is_given_up: bool,
}

/// What to do about a page whose sender has sent all that it had been asked for.
pub enum Repair {
    Needless,
    /// Ask for these bytes again.
    Holes(Vec<Range<usize>>),
    GiveUp,
}

impl Arriving {
    /// A page whose first bytes were `granted` at that time.
    pub fn new(length: usize, buffer: Option<Box<dyn Buffer>>, (granted, granted_at): (usize, Time)) -> Self {
        let (arrived, arrived_bytes, repairs, is_given_up) = Default::default();
        let granted = granted.min(length);
        Self { length, buffer, arrived, arrived_bytes, granted, granted_at, repairs, is_given_up }
    }

    /// Writes a chunk to its place.
    #[inline]
    pub fn add(&mut self, place: Place, data: &[u8], memory: &mut dyn Memory) -> Result<(), Dropped> {
        let range = place.offset..place.offset + data.len();
        if place.length != self.length || range.end > self.granted {
            return Err(Dropped::Malformed);
        }
        if data.is_empty() || self.is_given_up || self.arrived.pieces() > 4 * MAX_HOLES {
            return Ok(());
        }
        let buffer = self.buffer.get_or_insert_with(|| memory.allocate(self.length));
        buffer.prefetch(ahead_of(&range, self.length));
        buffer.write(range.start, data);
        let is_in_order = self.arrived.last().is_none_or(|last| last.end <= range.start as u64);
        self.arrived.insert(range.start as u64..range.end as u64);
        self.arrived_bytes = match is_in_order {
            true => self.arrived_bytes + data.len(),
            false => self.arrived.iter().map(|run| (run.end - run.start) as usize).sum(),
        };
        Ok(())
    }

    /// Every byte below this has been asked for.
    #[inline]
    pub fn granted(&self) -> usize {
        self.granted
    }

    /// When bytes were last asked for.
    pub fn granted_at(&self) -> Time {
        self.granted_at
    }

    pub fn length(&self) -> usize {
        self.length
    }

    #[inline]
    pub fn is_whole(&self) -> bool {
        self.arrived_bytes == self.length
    }

    /// The message, once it [is whole](Self::is_whole).
    pub fn finish(self) -> Bytes {
        self.buffer.expect("a whole page has had a byte").finish(self.length)
    }

    /// Its buffer, for the bulk lane to fill anew.
    pub fn into_buffer(self) -> Option<Box<dyn Buffer>> {
        self.buffer
    }

    /// The bytes that have been asked for, and have not come.
    #[inline]
    pub fn owed(&self) -> usize {
        if self.is_given_up { 0 } else { self.granted - self.arrived_bytes }
    }

    /// The bytes that have not been asked for.
    #[inline]
    pub fn wanted(&self) -> usize {
        if self.is_given_up { 0 } else { self.length - self.granted }
    }

    /// Asks for up to so many further `bytes`, and returns which they are.
    pub fn grant(&mut self, now: Time, bytes: usize) -> Range<usize> {
        let from = self.granted;
        (self.granted, self.granted_at) = (from + bytes.min(self.wanted()), now);
        from..self.granted
    }

    pub fn is_given_up(&self) -> bool {
        self.is_given_up
    }

    pub fn give_up(&mut self) {
        self.is_given_up = true;
    }

    /// Learns that its sender has sent all that had been asked for by `asked_at`, and that this should have come by now.
    pub fn repair(&mut self, now: Time, asked_at: Time) -> Repair {
        if !self.is_given_up && (self.owed() == 0 || asked_at <= self.granted_at) {
            return Repair::Needless;
        }
        self.is_given_up |= self.repairs == MAX_REPAIRS || self.arrived.pieces() > MAX_HOLES;
        if self.is_given_up {
            return Repair::GiveUp;
        }
        (self.repairs, self.granted_at) = (self.repairs + 1, now);
        let runs = self.arrived.iter().map(|run| run.start as usize..run.end as usize);
        let mut from = 0;
        let holes = runs
            .chain(std::iter::once(self.granted..self.granted))
            .map(|run| std::mem::replace(&mut from, run.end)..run.start);
        Repair::Holes(holes.filter(|hole| !hole.is_empty()).collect())
    }
}
