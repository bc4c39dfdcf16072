//! The entries of one session's calls, by number and by deadline.
//!
//! Calls nearly always come and go in the order of their numbers, so the highest are in a ring, where a number gives
//! its place. But the caller chooses the numbers, the deadlines and their order. So the ring is short, and older entries
//! move to trees, where each costs a logarithm. The memory follows the number of entries.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Index, IndexMut, Range};

use super::served::Served;
use crate::express::pop_and_rewind;
use crate::units::{Seq, Time};

/// The most that the ring holds, which bounds a search of it by deadline, and an insertion in its middle.
const RING_ENTRIES: usize = 64;
/// What a node of the standard library's B-trees holds. All but the root hold five at least.
const NODE_ENTRIES: usize = 11;
const BARE_ENTRY_BYTES: usize = size_of::<(Seq, Served)>() + size_of::<(Time, Seq)>();
/// What an entry takes of the trees, at their emptiest.
pub(super) const ENTRY_BYTES: usize = BARE_ENTRY_BYTES * 9 / 4;
/// How many finished calls in the trees to look past, in search of an unfinished one.
const LOOKAHEAD: usize = 256;

/// An idle session has no tables. Those that have been emptied are kept, so that the next call allocates nothing.
#[derive(Default)]
pub(super) struct Calls(Option<Box<Tables>>);

#[derive(Default)]
struct Tables {
    /// In the order of their numbers, which are all above those in the trees.
    ring: VecDeque<Served>,
    by_seq: BTreeMap<Seq, Served>,
    by_deadline: BTreeSet<(Time, Seq)>,
    /// A tree keeps its root once it has had an entry.
    has_roots: bool,
}

impl Calls {
    pub fn get(&self, seq: Seq) -> Option<&Served> {
        let tables = self.0.as_ref()?;
        match tables.search_ring(seq) {
            Ok(place) => tables.ring.get(place),
            Err(_) => tables.by_seq.get(&seq),
        }
    }

    /// The deadline must stay as it is.
    pub fn get_mut(&mut self, seq: Seq) -> Option<&mut Served> {
        let tables = self.0.as_mut()?;
        match tables.search_ring(seq) {
            Ok(place) => tables.ring.get_mut(place),
            Err(_) => tables.by_seq.get_mut(&seq),
        }
    }

    /// The call's number must have no entry.
    pub fn insert(&mut self, call: Served) {
        let tables = self.0.get_or_insert_default();
        if tables.ring.len() == RING_ENTRIES * crate::knob!("RG", 1)
            && let Some(oldest) = tables.ring.pop_front()
        {
            tables.insert_in_trees(oldest);
        }
        match tables.search_ring(call.seq) {
            Err(0) if tables.by_seq.last_key_value().is_some_and(|(&last, _)| call.seq < last) => {
                tables.insert_in_trees(call)
            }
            Err(place) if place == tables.ring.len() => tables.ring.push_back(call),
            Ok(place) | Err(place) => tables.ring.insert(place, call),
        }
    }

    /// The lowest number that has an entry.
    pub fn lowest(&self) -> Option<Seq> {
        let tables = self.0.as_ref()?;
        tables.by_seq.keys().next().copied().or_else(|| Some(tables.ring.front()?.seq))
    }

    /// Removes the lowest of these numbers.
    pub fn pop_within(&mut self, numbers: Range<Seq>) -> Option<Served> {
        let tables = self.0.as_mut()?;
        if !tables.by_seq.is_empty()
            && let Some((&seq, _)) = tables.by_seq.range(numbers.clone()).next()
        {
            return tables.remove_from_trees(seq);
        }
        match tables.ring.iter().enumerate().find(|(_, call)| call.seq >= numbers.start)? {
            (_, call) if call.seq >= numbers.end => None,
            (0, _) => pop_and_rewind(&mut tables.ring),
            (place, _) => tables.ring.remove(place),
        }
    }

    /// Removes a call whose deadline is not after `time`.
    pub fn pop_expired(&mut self, time: Time) -> Option<Served> {
        let tables = self.0.as_mut()?;
        match tables.by_deadline.first() {
            Some(&(deadline, seq)) if deadline <= time => tables.remove_from_trees(seq),
            _ => tables.ring.remove(tables.ring.iter().position(|call| call.deadline <= time)?),
        }
    }

    /// The first deadline of an unfinished call, or `horizon` if that is sooner. Behind more than [`LOOKAHEAD`] finished
    /// calls it is an earlier time, by which those will have expired.
    pub fn first_unfinished_deadline(&self, horizon: Time) -> Time {
        let Some(tables) = &self.0 else { return horizon };
        let is_unfinished = |call: &Served| call.stage.tally().unfinished > 0;
        let mut due = tables.by_deadline.range(..(horizon, Seq(0))).enumerate();
        let in_trees = due.find(|&(nth, &(_, seq))| nth == LOOKAHEAD || is_unfinished(&self[seq]));
        let in_ring = tables.ring.iter().filter(|call| is_unfinished(call)).map(|call| call.deadline);
        in_ring.fold(in_trees.map_or(horizon, |(_, &(deadline, _))| deadline), Time::min)
    }

    /// The memory that it holds beside [`ENTRY_BYTES`] for each entry.
    pub fn root_bytes(&self) -> usize {
        self.0.as_ref().map_or(0, |tables| {
            size_of::<Tables>()
                + tables.ring.capacity() * size_of::<Served>()
                + usize::from(tables.has_roots) * NODE_ENTRIES * BARE_ENTRY_BYTES
        })
    }

    /// Frees the tables, if they are empty.
    pub fn shrink(&mut self) {
        self.0.take_if(|tables| tables.ring.is_empty() && tables.by_seq.is_empty());
    }
}

impl Tables {
    /// The place of this number in the ring, or else the place that it would take.
    fn search_ring(&self, seq: Seq) -> Result<usize, usize> {
        let Some(behind) = self.ring.back().and_then(|last| last.seq.0.checked_sub(seq.0)) else {
            return Err(self.ring.len());
        };
        let place_without_gaps = (self.ring.len() as u64 - 1).saturating_sub(behind) as usize;
        if self.ring[place_without_gaps].seq == seq {
            return Ok(place_without_gaps);
        }
        self.ring.binary_search_by_key(&seq, |call| call.seq)
    }

    fn insert_in_trees(&mut self, call: Served) {
        self.has_roots = true;
        self.by_deadline.insert((call.deadline, call.seq));
        self.by_seq.insert(call.seq, call);
    }

    fn remove_from_trees(&mut self, seq: Seq) -> Option<Served> {
        self.by_seq.remove(&seq).inspect(|call| _ = self.by_deadline.remove(&(call.deadline, seq)))
    }
}

impl Index<Seq> for Calls {
    type Output = Served;

    fn index(&self, seq: Seq) -> &Served {
        self.get(seq).expect("the call has an entry")
    }
}

impl IndexMut<Seq> for Calls {
    fn index_mut(&mut self, seq: Seq) -> &mut Served {
        self.get_mut(seq).expect("the call has an entry")
    }
}

#[cfg(test)]
#[path = "calls_tests.rs"]
mod tests;
