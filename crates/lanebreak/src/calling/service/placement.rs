//! The order of the members for each key: rendezvous hashing, over slots. `docs/services.md` specifies it, and every
//! caller of every version must work it out alike.
//!
//! A member's rank in a slot does not depend on the other members, so only the keys of one that comes or goes move.
//! Its ranks are a permutation of the slots. So a table of each slot's first two members can be filled by visiting the
//! ranks in rising order, which takes as long for thousands of members as for twenty.

use xxhash_rust::xxh3::xxh3_64;

/// A prime, which gives each of 2,400 members about 218 slots.
const SLOTS: u64 = (1 << 19) - 1;
/// Up to this many members, ranking them all is as quick as reading a table of 2 MiB.
const MAX_WITHOUT_TABLE: usize = 16;
const NOBODY: u16 = u16::MAX;

/// Keys with the same slot have the same order of members.
#[derive(Clone, Copy, Debug)]
pub(super) struct KeySlot(u64);

pub(super) fn slot_of(key: &[u8]) -> KeySlot {
    KeySlot(xxh3_64(key) % SLOTS)
}

/// One member's permutation of the slots.
struct Ranks {
    factor: u64,
    offset: u64,
}

impl Ranks {
    fn of(name: &str) -> Self {
        let hash = xxh3_64(name.as_bytes());
        Self { factor: (hash >> 32) % (SLOTS - 1) + 1, offset: (hash & 0xffff_ffff) % SLOTS }
    }

    fn at(&self, slot: KeySlot) -> u64 {
        (self.factor * slot.0 + self.offset) % SLOTS
    }

    /// The slot of rank 0, and the distance to the slot of each next rank.
    fn walk(&self) -> (u64, u64) {
        // The inverse of `factor` is its power of `SLOTS - 2`, by Fermat's little theorem.
        let stride = (0..=SLOTS.ilog2()).rev().fold(1, |power, bit| {
            power * power * if (SLOTS - 2) >> bit & 1 == 1 { self.factor } else { 1 } % SLOTS
        });
        ((SLOTS - self.offset) * stride % SLOTS, stride)
    }
}

/// Members are known by their places in the sorted list of names, which also break ties.
#[derive(Default)]
pub(super) struct Placement {
    ranks: Vec<Ranks>,
    /// By slot. Empty for a few members.
    first_two: Vec<[u16; 2]>,
}

impl Placement {
    pub fn new(names: &[String]) -> Self {
        let ranks = Vec::from_iter(names.iter().map(|name| Ranks::of(name)));
        Self { first_two: if ranks.len() > MAX_WITHOUT_TABLE { table(&ranks) } else { Vec::new() }, ranks }
    }

    pub fn prefetch(&self, slot: KeySlot) {
        if !self.first_two.is_empty() {
            prefetch_index::prefetch_index(&self.first_two, slot.0 as usize);
        }
    }

    /// All the members, best first. Only the first two are quick to find.
    pub fn order(&self, slot: KeySlot) -> impl Iterator<Item = usize> {
        let mut last = None;
        (0..self.ranks.len()).map_while(move |nth| {
            last = match self.first_two.get(slot.0 as usize).and_then(|two| two.get(nth)) {
                Some(&member) => Some(member.into()),
                None => {
                    let floor = last.map(|last| self.standing(slot, last));
                    self.best(slot, |member| floor.is_none_or(|floor| self.standing(slot, member) > floor))
                }
            };
            last
        })
    }

    /// The first in [`Self::order`] that `qualifies`.
    pub fn best(&self, slot: KeySlot, qualifies: impl Fn(usize) -> bool) -> Option<usize> {
        let members = (0..self.ranks.len()).filter(|&member| qualifies(member));
        members.map(|member| self.standing(slot, member)).min().map(|standing| usize::from(standing as u16))
    }

    fn standing(&self, slot: KeySlot, member: usize) -> u64 {
        self.ranks[member].at(slot) << u16::BITS | member as u64
    }
}

fn table(ranks: &[Ranks]) -> Vec<[u16; 2]> {
    let (mut table, mut vacancies) = (vec![[NOBODY; 2]; SLOTS as usize], 2 * SLOTS);
    let mut walks = Vec::from_iter(ranks.iter().map(Ranks::walk));
    while vacancies > 0 {
        for (member, (slot, stride)) in walks.iter_mut().enumerate() {
            let places = &mut table[*slot as usize];
            if places[1] == NOBODY {
                places[usize::from(places[0] != NOBODY)] = member as u16;
                vacancies -= 1;
            }
            *slot = (*slot + *stride) % SLOTS;
        }
    }
    table
}

#[cfg(test)]
#[path = "placement_tests.rs"]
mod tests;
