//! What a server keeps for one channel's calls, by number and by deadline.
//!
//! Calls nearly always come and go in the order of their numbers, so the highest are in a ring, where a number gives
//! its place. But the caller chooses the numbers, the deadlines and their order. So the ring is short, and older entries
//! move to trees, where each costs a logarithm. The memory follows the number of entries.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Index, IndexMut, Range};

use crate::express::pop_and_rewind;
use crate::units::{Seq, Time};

/// The most that the ring holds, which bounds a search of it by deadline, and an insertion in its middle.
const RING_ENTRIES: usize = 64;
/// What a node of the standard library's B-trees holds. All but the root hold five at least.
const NODE_ENTRIES: usize = 11;
/// How many finished calls in the trees to look past, in search of an unfinished one.
const LOOKAHEAD: usize = 256;

/// What is kept for a call or a bundle. Its number and its deadline stay as they are while it is in a table.
pub(in crate::express) trait Entry {
    fn seq(&self) -> Seq;
    fn deadline(&self) -> Time;
    /// Whether something still works for it, and so must be stopped at its deadline.
    fn is_unfinished(&self) -> bool;
}

/// An idle channel has no tables. Those that have been emptied are kept, so that the next call allocates nothing.
pub(in crate::express) struct Entries<E>(Option<Box<Tables<E>>>);

impl<E> Default for Entries<E> {
    fn default() -> Self {
        Self(None)
    }
}

struct Tables<E> {
    /// In the order of their numbers, which are all above those in the trees.
    ring: VecDeque<E>,
    by_seq: BTreeMap<Seq, E>,
    by_deadline: BTreeSet<(Time, Seq)>,
    /// A tree keeps its root once it has had an entry.
    has_roots: bool,
}

impl<E: Entry> Entries<E> {
    const BARE_ENTRY_BYTES: usize = size_of::<(Seq, E)>() + size_of::<(Time, Seq)>();
    /// What an entry takes of the trees, at their emptiest.
    pub const ENTRY_BYTES: usize = Self::BARE_ENTRY_BYTES * 9 / 4;

    pub fn len(&self) -> usize {
        self.0.as_ref().map_or(0, |tables| tables.ring.len() + tables.by_seq.len())
    }

    pub fn get(&self, seq: Seq) -> Option<&E> {
        let tables = self.0.as_ref()?;
        match tables.search_ring(seq) {
            Ok(place) => tables.ring.get(place),
            Err(_) => tables.by_seq.get(&seq),
        }
    }

    pub fn get_mut(&mut self, seq: Seq) -> Option<&mut E> {
        let tables = self.0.as_mut()?;
        match tables.search_ring(seq) {
            Ok(place) => tables.ring.get_mut(place),
            Err(_) => tables.by_seq.get_mut(&seq),
        }
    }

    /// The call's number must have no entry.
    pub fn insert(&mut self, call: E) {
        let tables = self.0.get_or_insert_with(|| {
            // Most callers in a large fleet never have two.
            let (ring, (by_seq, by_deadline, has_roots)) = (VecDeque::with_capacity(1), Default::default());
            Box::new(Tables { ring, by_seq, by_deadline, has_roots })
        });
        if tables.ring.len() == RING_ENTRIES
            && let Some(oldest) = tables.ring.pop_front()
        {
            tables.insert_in_trees(oldest);
        }
        match tables.search_ring(call.seq()) {
            Err(0) if tables.by_seq.last_key_value().is_some_and(|(&last, _)| call.seq() < last) => {
                tables.insert_in_trees(call)
            }
            Err(place) if place == tables.ring.len() => tables.ring.push_back(call),
            Ok(place) | Err(place) => tables.ring.insert(place, call),
        }
    }

    /// Removes the lowest of these numbers.
    pub fn pop_within(&mut self, numbers: Range<Seq>) -> Option<E> {
        let tables = self.0.as_mut()?;
        if !tables.by_seq.is_empty()
            && let Some((&seq, _)) = tables.by_seq.range(numbers.clone()).next()
        {
            return tables.remove_from_trees(seq);
        }
        match tables.ring.iter().enumerate().find(|(_, call)| call.seq() >= numbers.start)? {
            (_, call) if call.seq() >= numbers.end => None,
            (0, _) => pop_and_rewind(&mut tables.ring),
            (place, _) => tables.ring.remove(place),
        }
    }

    /// Removes a call whose deadline is not after `time`.
    pub fn pop_expired(&mut self, time: Time) -> Option<E> {
        let tables = self.0.as_mut()?;
        match tables.by_deadline.first() {
            Some(&(deadline, seq)) if deadline <= time => tables.remove_from_trees(seq),
            _ => tables.ring.remove(tables.ring.iter().position(|call| call.deadline() <= time)?),
        }
    }

    /// The first deadline of an unfinished call, or `horizon` if that is sooner. Behind more than [`LOOKAHEAD`] finished
    /// calls it is an earlier time, by which those will have expired.
    pub fn first_unfinished_deadline(&self, horizon: Time) -> Time {
        let Some(tables) = &self.0 else { return horizon };
        let mut due = tables.by_deadline.range(..(horizon, Seq(0))).enumerate();
        let in_trees = due.find(|&(nth, &(_, seq))| nth == LOOKAHEAD || self[seq].is_unfinished());
        let in_ring = tables.ring.iter().filter(|call| call.is_unfinished()).map(|call| call.deadline());
        in_ring.fold(in_trees.map_or(horizon, |(_, &(deadline, _))| deadline), Time::min)
    }

    /// The memory that it holds beside [`Self::ENTRY_BYTES`] for each entry.
    pub fn root_bytes(&self) -> usize {
        self.0.as_ref().map_or(0, |tables| {
            size_of::<Tables<E>>()
                + tables.ring.capacity() * size_of::<E>()
                + usize::from(tables.has_roots) * NODE_ENTRIES * Self::BARE_ENTRY_BYTES
        })
    }

    /// Frees the tables, if they are empty.
    pub fn shrink(&mut self) {
        self.0.take_if(|tables| tables.ring.is_empty() && tables.by_seq.is_empty());
    }
}

impl<E: Entry> Tables<E> {
    /// The place of this number in the ring, or else the place that it would take.
    fn search_ring(&self, seq: Seq) -> Result<usize, usize> {
        let Some(behind) = self.ring.back().and_then(|last| last.seq().0.checked_sub(seq.0)) else {
            return Err(self.ring.len());
        };
        let place_without_gaps = (self.ring.len() as u64 - 1).saturating_sub(behind) as usize;
        if self.ring[place_without_gaps].seq() == seq {
            return Ok(place_without_gaps);
        }
        self.ring.binary_search_by_key(&seq, |call| call.seq())
    }

    fn insert_in_trees(&mut self, call: E) {
        self.has_roots = true;
        self.by_deadline.insert((call.deadline(), call.seq()));
        self.by_seq.insert(call.seq(), call);
    }

    fn remove_from_trees(&mut self, seq: Seq) -> Option<E> {
        self.by_seq.remove(&seq).inspect(|call| _ = self.by_deadline.remove(&(call.deadline(), seq)))
    }
}

impl<E: Entry> Index<Seq> for Entries<E> {
    type Output = E;

    fn index(&self, seq: Seq) -> &E {
        self.get(seq).expect("the call has an entry")
    }
}

impl<E: Entry> IndexMut<Seq> for Entries<E> {
    fn index_mut(&mut self, seq: Seq) -> &mut E {
        self.get_mut(seq).expect("the call has an entry")
    }
}

#[cfg(test)]
#[path = "entries_tests.rs"]
mod tests;
