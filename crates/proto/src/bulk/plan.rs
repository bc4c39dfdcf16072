//! Policy: which long message goes next, and which cannot go at all (rules A1 to A3).
//!
//! Shortest first is best for everyone until it costs somebody a deadline. So from time to time the messages are
//! laid end to end in order of deadline. One with little time to spare then moves up, along with all that are due
//! before it. One that does not fit moves to the back, where it cannot make the others late too.
//! Receivers and senders plan alike.

use std::collections::{BTreeSet, BinaryHeap};
use std::ops::Range;
use std::time::Duration;

use crate::units::{Rate, Time};

/// How often a lane with messages plans.
pub(super) const PLAN_EVERY: Duration = Duration::from_millis(10);
/// A pressed message goes ahead of all that are longer than this. Smaller ones cost it little.
const PRESSED_RANK_BYTES: usize = 64_000;
/// A message that would finish with less than these parts of its allowed time to spare is pressed, or critical.
/// The first is generous because the handler and the response have to fit in as well.
const PRESSED_BELOW: f64 = 0.4;
const CRITICAL_BELOW: f64 = 0.1;
/// A message that is moved to the back will most likely fail. So urgencies go by a rate this much better, and one
/// that only just seems not to fit keeps its chance.
const BENEFIT_OF_DOUBT: f64 = 1.05;

/// Once some messages must be refused, those in the first half of their time have to fit at this part of the rate.
/// That leaves slack, so that the ones that stay do not fail late.
const CAUTION: f64 = 0.88;
/// A message that has met an overload is looked at for the last time while it has used this part of its allowed
/// time. After half of that time, a refusal would no longer be early.
pub(super) const LAST_LOOK: Range<f64> = 0.43..0.48;
/// Until then a lane may leave a refusal to its sibling. What remains of the look is enough for a few plans.
const SPARED_UNTIL: f64 = 0.46;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Urgency {
    /// Does not fit at the present rate.
    Deferred,
    #[default]
    Relaxed,
    /// Has little time to spare, and goes ahead of all but short messages.
    Pressed,
    /// Has almost none, and goes ahead of all.
    Critical,
}

/// A message's place in line: the bytes that it counts for, and a time to break ties. Lower goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank(usize, Time);

impl Rank {
    /// Ahead of every message that is ranked by its urgency.
    pub fn first(began: Time) -> Self {
        Self(0, began)
    }

    /// Whether it is ahead of any long message that is pressed.
    pub fn is_ahead_of_pressed(self) -> bool {
        self.0 < PRESSED_RANK_BYTES
    }

    pub fn bytes(self) -> usize {
        self.0
    }
}

impl Urgency {
    pub fn rank(self, remaining_bytes: usize, deadline: Time) -> Rank {
        let bytes = match self {
            Self::Deferred => usize::MAX / 2 + remaining_bytes,
            Self::Relaxed => remaining_bytes,
            Self::Pressed => remaining_bytes.min(PRESSED_RANK_BYTES),
            Self::Critical => 0,
        };
        Rank(bytes, deadline)
    }
}

/// Moves a message within a list ordered by rank, or onto or off it.
pub(super) fn relist<T: Ord>(list: &mut BTreeSet<T>, old: Option<T>, new: Option<T>) {
    if old != new {
        old.map(|entry| list.remove(&entry));
        list.extend(new);
    }
}

/// What one message needs of the link.
#[derive(Clone, Copy, Debug)]
pub(super) struct Claim<K> {
    pub key: K,
    pub bytes: usize,
    pub began: Time,
    pub deadline: Time,
}

impl<K> Claim<K> {
    fn allowed(&self) -> Duration {
        self.deadline - self.began
    }

    /// The part of its allowed time that has gone.
    fn used(&self, now: Time) -> f64 {
        (now - self.began).div_duration_f64(self.allowed())
    }
}

/// The messages that compete for one link, in order of deadline.
pub(super) struct Plan<K> {
    now: Time,
    claims: Vec<Claim<K>>,
}

impl<K: Copy + Ord> Plan<K> {
    pub fn new(now: Time, claims: impl Iterator<Item = Claim<K>>) -> Self {
        let mut claims: Vec<_> = claims.collect();
        claims.sort_unstable_by_key(|claim| (claim.deadline, claim.key));
        Self { now, claims }
    }

    /// How long to leave before planning again, so that planning stays a small part of the work.
    pub fn good_for(&self) -> Duration {
        PLAN_EVERY.max(Duration::from_micros(2) * self.claims.len() as u32)
    }

    /// How urgent each message is, if the link gives `rate`. One that fits is as urgent as any that is due later.
    pub fn urgencies(&self, rate: Rate) -> impl Iterator<Item = (K, Urgency)> {
        let spare: Vec<_> = self.spare_times(rate.times(BENEFIT_OF_DOUBT), 1.0).collect();
        self.claims.iter().zip(spare).rev().scan(Urgency::Relaxed, |later, (claim, spare)| {
            let own = match spare {
                None => return Some((claim.key, Urgency::Deferred)),
                Some(spare) if spare < claim.allowed().mul_f64(CRITICAL_BELOW) => Urgency::Critical,
                Some(spare) if spare < claim.allowed().mul_f64(PRESSED_BELOW) => Urgency::Pressed,
                Some(_) => Urgency::Relaxed,
            };
            *later = own.max(*later);
            Some((claim.key, *later))
        })
    }

    pub fn is_empty(&self) -> bool {
        self.claims.is_empty()
    }

    pub fn fits(&self, rate: Rate) -> bool {
        self.left_out(rate, 1.0).next().is_none()
    }

    /// The messages to refuse in an overload, if the link can give no more than `rate`.
    pub fn misfits(&self, rate: Rate) -> Vec<K> {
        self.left_out(rate, CAUTION).map(|claim| claim.key).collect()
    }

    /// Whether every message is a misfit.
    pub fn keeps_nothing(&self, rate: Rate) -> bool {
        self.left_out(rate, CAUTION).count() == self.claims.len()
    }

    /// The messages to refuse so that the rest fit at `rate`. They are taken from those that are due by
    /// `contested_until` and have reached their last look. Whenever one would be late, the longest so far makes room,
    /// which keeps as many as can be kept and wastes the least of what has arrived (Moore and Hodgson's rule).
    ///
    /// If each lane rounded its part of an excess up to a whole message, together they would refuse too many. So one
    /// that `has_busier_sibling` spares its shortest misfit for a while, in which that sibling can make the room.
    pub fn misfits_at_last_look(
        &self,
        rate: Rate,
        contested_until: Time,
        has_busier_sibling: bool,
    ) -> Vec<K> {
        let is_due =
            |claim: &Claim<K>| claim.deadline <= contested_until && LAST_LOOK.contains(&claim.used(self.now));
        let (mut kept, mut misfits, mut ahead) = (BinaryHeap::new(), Vec::new(), 0);
        for (place, claim) in self.claims.iter().enumerate() {
            let fits = rate.time_for(ahead + claim.bytes) <= claim.deadline - self.now;
            if is_due(claim) {
                kept.push((claim.bytes, place));
            } else if !fits {
                continue;
            }
            ahead += claim.bytes;
            if !fits && let Some((bytes, place)) = kept.pop() {
                ahead -= bytes;
                misfits.push((bytes, place));
            }
        }
        misfits.sort_unstable();
        let mut misfits = misfits.into_iter().map(|(_, place)| &self.claims[place]).peekable();
        misfits.next_if(|shortest| has_busier_sibling && shortest.used(self.now) < SPARED_UNTIL);
        misfits.map(|claim| claim.key).collect()
    }

    fn left_out(&self, rate: Rate, caution: f64) -> impl Iterator<Item = &Claim<K>> {
        let spare = self.claims.iter().zip(self.spare_times(rate, caution));
        spare.filter_map(|(claim, spare)| spare.is_none().then_some(claim))
    }

    /// How badly this lane needs the link, as a backlog that weighs more the sooner it is due (rule B4).
    ///
    /// For each deadline, the bytes that are due by then are multiplied by the square of its nearness, which is 1
    /// for a call that has all of its time left. The pressure is the greatest of these products. A message that
    /// would be late even with the whole link, at `rate`, counts for nothing.
    pub fn pressure(&self, rate: Rate) -> usize {
        let fitting =
            self.claims.iter().zip(self.spare_times(rate, 1.0)).filter(|(_, spare)| spare.is_some());
        let pressures = fitting.scan(0, |due_bytes, (claim, _)| {
            *due_bytes += claim.bytes;
            let nearness = crate::MAX_TIMEOUT.div_duration_f64(PLAN_EVERY.max(claim.deadline - self.now));
            Some((*due_bytes as f64 * nearness * nearness) as usize)
        });
        pressures.max().unwrap_or(0)
    }

    /// A guess at when a message refused now would find room.
    pub fn retry_after(&self, rate: Rate) -> Duration {
        (rate.time_for(self.claims.iter().map(|claim| claim.bytes).sum()) / 2).min(crate::MAX_TIMEOUT)
    }

    /// For each claim, how long before its deadline it would finish. `None` if it would be late, and then it is
    /// left out and delays no other. A claim in the first half of its time is judged at `caution` times the rate.
    fn spare_times(&self, rate: Rate, caution: f64) -> impl Iterator<Item = Option<Duration>> {
        self.claims.iter().scan(0, move |ahead, claim| {
            let left = claim.deadline - self.now;
            let newcomer = left > claim.allowed() / 2;
            let rate = if newcomer { rate.times(caution) } else { rate };
            let spare = left.checked_sub(rate.time_for(*ahead + claim.bytes));
            *ahead += if spare.is_some() { claim.bytes } else { 0 };
            Some(spare)
        })
    }
}

#[cfg(test)]
#[path = "plan_tests.rs"]
mod tests;
