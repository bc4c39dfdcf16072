//! Policy: what a link can carry, judged from what it has carried while there was more to do (rules A2 and A3).
//!
//! Each plan takes one sample. The samples give three rates, for decisions that cost more or less when wrong:
//!
//! - Reordering messages is harmless, so it goes by the [recent](Capacity::recent) rate.
//! - Refusing a message that would have fitted is not, so refusals go by the [best](Capacity::best) rate.
//! - Keeping a message that then fails late is bad too, so those that an overload has spared get a last look by a
//!   [dependable](Capacity::dependable) rate, which leaves the link room to slow down.

use std::collections::VecDeque;
use std::time::Duration;

use crate::units::{Rate, Time};

/// How many samples are kept. A rate that the link no longer gives must be forgotten while a refusal is still early.
const SAMPLES: usize = 80;
const RECENT_SAMPLES: usize = 10;
const DEPENDABLE_SAMPLES: usize = 40;
/// For how many plans a congestion mark is remembered.
const MARKED_PLANS: usize = 20;
/// Until there is a full set of samples, the link is believed to be able to give this part of its stated rate.
const STATED_PART: f64 = 0.9;
/// Marks on a link that is short of its stated rate suggest a queue shared with other receivers. Each of them that
/// finishes leaves more for the rest, so the link is believed to be able to give this many times what it has given.
const SHARED_GROWTH: f64 = 2.0;
/// A link whose rate is set by a core keeps this part of it when another thread comes to share that core.
const LEAST_DEPENDABLE_PART: f64 = 0.5;

#[derive(Debug, Default)]
pub(super) struct Capacity {
    /// The time and the byte count at which the present sample began. `None` if it is spoiled.
    began: Option<(Time, u64)>,
    /// The bytes and the duration of each, oldest first.
    samples: VecDeque<(usize, Duration)>,
    /// How many chunks had been marked by the latest plan, and for how many more plans the link counts as marked.
    marks: u64,
    marked_for: usize,
}

impl Capacity {
    /// The link has had less to carry than it could, so the present sample says nothing about it.
    pub fn spoil(&mut self) {
        self.began = None;
    }

    /// Ends a sample and begins the next. Returns whether the one that ended counts.
    pub fn sample(&mut self, now: Time, total_bytes: u64) -> bool {
        let Some((at, bytes)) =
            self.began.replace((now, total_bytes)).filter(|&(_, bytes)| bytes < total_bytes)
        else {
            return false;
        };
        if self.samples.len() == SAMPLES {
            self.samples.pop_front();
        }
        self.samples.push_back(((total_bytes - bytes) as usize, now - at));
        true
    }

    /// Takes how many chunks have arrived with a congestion mark so far. Comes with each plan.
    pub fn count_marks(&mut self, marks: u64) {
        let is_marked = std::mem::replace(&mut self.marks, marks) < marks;
        self.marked_for = if is_marked { MARKED_PLANS } else { self.marked_for.saturating_sub(1) };
    }

    /// The mean rate of the latest samples.
    pub fn recent(&self) -> Option<Rate> {
        let recent = self.samples.iter().rev().take(RECENT_SAMPLES).copied();
        recent.reduce(|sum, next| (sum.0 + next.0, sum.1 + next.1)).map(|(bytes, span)| Rate::of(bytes, span))
    }

    /// The rate of the best sample. While there are few, or the link seems shared, it is nearer the `stated` rate.
    pub fn best(&self, stated: Option<Rate>) -> Option<Rate> {
        let seen = self.rates().reduce(Rate::max);
        let believed = stated.map(|rate| rate.times(STATED_PART)).and_then(|stated| match seen {
            _ if self.samples.len() < SAMPLES => Some(stated),
            Some(seen) if self.marked_for > 0 => Some(stated.min(seen.times(SHARED_GROWTH))),
            _ => None,
        });
        seen.into_iter().chain(believed).reduce(Rate::max)
    }

    /// A rate that the link is unlikely to fall below.
    ///
    /// A link that reaches its `stated` rate is held back by its wire, which does not change. One that reaches only
    /// a part of it is held back by something shared, and may fall by as large a part again. With no stated rate
    /// there is no telling which it is, so the worst is assumed.
    pub fn dependable(&self, stated: Option<Rate>) -> Option<Rate> {
        let mut rates: Vec<_> = self.rates().rev().take(DEPENDABLE_SAMPLES).collect();
        rates.sort_unstable_by(|one, other| one.gbps().total_cmp(&other.gbps()));
        // A mean would count a past hiccup twice: in the time that it has cost, and again as a lower rate.
        let median = *rates.get(rates.len() / 2)?;
        let part_of_stated = stated.map_or(0.0, |stated| median.gbps() / stated.gbps());
        Some(median.times(part_of_stated.clamp(LEAST_DEPENDABLE_PART, 1.0)))
    }

    fn rates(&self) -> impl DoubleEndedIterator<Item = Rate> {
        self.samples.iter().map(|&(bytes, span)| Rate::of(bytes, span))
    }
}

#[cfg(test)]
#[path = "capacity_tests.rs"]
mod tests;
