//! A peer's bundles that wait to leave, and which of them a look at that peer takes up.
//!
//! Bundles mostly wait for the same thing, such as a welcome or room in a window. So a look takes up the oldest until a few have had to
//! stay, and then those that are new. The rest are left to a *sweep*, which the peer's timer or a welcome begins, and which goes on
//! over as many passes as it needs.
//!
//! What must stay true: a look's work does not grow with the backlog, but for one first look at each bundle.

use std::collections::BTreeMap;

use smallvec::SmallVec;

use super::bundle::BundleKey;
use crate::units::Time;

/// A look goes no further than so many bundles that stay. `journal/decisions/a-pass-has-a-budget-of-looks.md` has the experiments.
const FRONT_BUNDLES: usize = 32;

/// A bundle's place among those of its peer that wait. None is given twice, and the default is never given.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Turn(u64);

#[derive(Default)]
pub struct Unsent {
    /// Those that have not been looked at, oldest first. Some may have ended.
    new: SmallVec<[BundleKey; 2]>,
    /// Those that have been looked at and had to stay. None has ended.
    waiting: BTreeMap<Turn, BundleKey>,
    last_turn: Turn,
    /// How far the sweep has come. The default if none is under way.
    swept: Turn,
    /// The earliest deadline of any bundle that has waited since none did.
    earliest_deadline: Time,
}

/// How far one look has come among the bundles that wait.
#[derive(Default)]
pub struct Walk {
    reached: Turn,
    looked: usize,
    stayed: usize,
    sweeps: bool,
    /// It has stopped before the last.
    is_partial: bool,
}

impl Walk {
    /// One that also carries the sweep on.
    pub fn sweeping() -> Self {
        Self { sweeps: true, ..Self::default() }
    }

    pub fn is_partial(&self) -> bool {
        self.is_partial
    }

    /// Whether only its pass's budget has stopped it, so that the next pass should go on.
    pub fn is_cut_short(&self) -> bool {
        self.is_partial && (self.sweeps || self.stayed < FRONT_BUNDLES)
    }
}

impl Unsent {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.new.is_empty() && self.waiting.is_empty()
    }

    #[inline]
    pub fn push(&mut self, bundle: BundleKey) {
        self.new.push(bundle);
    }

    /// Takes back the bundle that has just been pushed.
    pub fn pop(&mut self) {
        self.new.pop();
    }

    /// Whether any bundle has been looked at and had to stay.
    #[inline]
    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Whether a look may leave any bundle out.
    pub fn needs_sweep(&self) -> bool {
        self.waiting.len() > FRONT_BUNDLES
    }

    /// The newest first.
    #[inline]
    pub fn latest(&self) -> impl Iterator<Item = BundleKey> {
        self.new.iter().rev().chain(self.waiting.values().rev()).copied()
    }

    /// The oldest few.
    pub fn front(&self) -> impl Iterator<Item = BundleKey> {
        self.waiting.values().chain(&self.new).take(FRONT_BUNDLES).copied()
    }

    /// No bundle's deadline is much earlier than this.
    pub fn earliest_deadline(&self, deadline_of: impl Fn(BundleKey) -> Option<Time>) -> Time {
        let waiting = (!self.waiting.is_empty()).then_some(self.earliest_deadline);
        self.new.iter().copied().filter_map(deadline_of).chain(waiting).min().unwrap_or(Time::NEVER)
    }

    /// The next of the waiting bundles for a `walk` to take up. If its pass `has_budget` no more, it still has the oldest few.
    pub fn next_waiting(&mut self, walk: &mut Walk, has_budget: bool) -> Option<BundleKey> {
        let is_in_front = walk.stayed < FRONT_BUNDLES;
        if walk.sweeps && !is_in_front {
            walk.reached = walk.reached.max(self.swept);
        }
        let Some((&turn, &bundle)) = self.waiting.range(Turn(walk.reached.0 + 1)..).next() else {
            self.swept = Turn::default();
            return None;
        };
        if walk.looked < FRONT_BUNDLES || has_budget && (is_in_front || walk.sweeps) {
            (walk.reached, walk.looked) = (turn, walk.looked + 1);
            return Some(bundle);
        }
        walk.is_partial = true;
        if walk.sweeps {
            self.swept = self.swept.max(walk.reached);
        }
        None
    }

    /// Takes whether the bundle that the `walk` has just taken up `stays`.
    pub fn on_look(&mut self, walk: &mut Walk, stays: bool) {
        match stays {
            true => walk.stayed += 1,
            false => self.remove(walk.reached),
        }
    }

    /// Takes out the bundles that have not been looked at. Those that stay are to be [kept](Self::keep).
    #[inline]
    pub fn take_new(&mut self) -> SmallVec<[BundleKey; 2]> {
        std::mem::take(&mut self.new)
    }

    /// Has a new bundle wait.
    pub fn keep(&mut self, bundle: BundleKey, deadline: Time) -> Turn {
        self.earliest_deadline =
            if self.waiting.is_empty() { deadline } else { self.earliest_deadline.min(deadline) };
        self.last_turn.0 += 1;
        self.waiting.insert(self.last_turn, bundle);
        self.last_turn
    }

    /// Takes out the bundle that has this `turn`, if it still waits.
    #[inline]
    pub fn remove(&mut self, turn: Turn) {
        if !self.waiting.is_empty() {
            self.waiting.remove(&turn);
        }
    }
}
