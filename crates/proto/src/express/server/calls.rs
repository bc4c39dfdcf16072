//! The entries of one session's calls, by number and by deadline.
//!
//! The caller chooses the numbers, the deadlines and their order. So no operation costs more than a logarithm for each
//! entry that it adds or removes, and the memory follows the number of entries.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Index, IndexMut, Range};

use super::served::Served;
use crate::units::{Seq, Time};

/// What a node of the standard library's B-trees holds. All but the root hold five at least.
const NODE_ENTRIES: usize = 11;
const BARE_ENTRY_BYTES: usize = size_of::<(Seq, Served)>() + size_of::<(Time, Seq)>();
/// What an entry takes of the trees, at their emptiest.
pub(super) const ENTRY_BYTES: usize = BARE_ENTRY_BYTES * 9 / 4;
/// How many finished calls to look past, in search of an unfinished one.
const LOOKAHEAD: usize = 256;

/// An idle session has no trees. Those that have been emptied keep their roots, so that the next call allocates nothing.
#[derive(Default)]
pub(super) struct Calls(Option<Box<Trees>>);

#[derive(Default)]
struct Trees {
    by_seq: BTreeMap<Seq, Served>,
    by_deadline: BTreeSet<(Time, Seq)>,
}

impl Calls {
    pub fn get(&self, seq: Seq) -> Option<&Served> {
        self.0.as_ref()?.by_seq.get(&seq)
    }

    /// The deadline must stay as it is.
    pub fn get_mut(&mut self, seq: Seq) -> Option<&mut Served> {
        self.0.as_mut()?.by_seq.get_mut(&seq)
    }

    pub fn insert(&mut self, call: Served) {
        let trees = self.0.get_or_insert_default();
        trees.by_deadline.insert((call.deadline, call.seq));
        trees.by_seq.insert(call.seq, call);
    }

    /// Removes the lowest of these numbers.
    pub fn pop_within(&mut self, numbers: Range<Seq>) -> Option<Served> {
        self.remove(*self.0.as_ref()?.by_seq.range(numbers).next()?.0)
    }

    /// Removes a call whose deadline is not after `time`.
    pub fn pop_expired(&mut self, time: Time) -> Option<Served> {
        self.remove(self.0.as_ref()?.by_deadline.first().filter(|&&(deadline, _)| deadline <= time)?.1)
    }

    /// The first deadline of an unfinished call, or `horizon` if that is sooner. Behind more than [`LOOKAHEAD`] finished
    /// calls it is an earlier time, by which those will have expired.
    pub fn first_unfinished_deadline(&self, horizon: Time) -> Time {
        let mut due =
            self.0.iter().flat_map(|trees| trees.by_deadline.range(..(horizon, Seq(0)))).enumerate();
        let first = due.find(|&(nth, &(_, seq))| nth == LOOKAHEAD || self[seq].stage.tally().unfinished > 0);
        first.map_or(horizon, |(_, &(deadline, _))| deadline)
    }

    /// The memory that it holds beside [`ENTRY_BYTES`] for each entry.
    pub fn root_bytes(&self) -> usize {
        usize::from(self.0.is_some()) * NODE_ENTRIES * BARE_ENTRY_BYTES
    }

    /// Frees the roots, if they are empty.
    pub fn shrink(&mut self) {
        self.0.take_if(|trees| trees.by_seq.is_empty());
    }

    fn remove(&mut self, seq: Seq) -> Option<Served> {
        let trees = self.0.as_mut()?;
        trees.by_seq.remove(&seq).inspect(|call| _ = trees.by_deadline.remove(&(call.deadline, seq)))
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
