//! Policy: what a link can carry, judged from what it has carried while there was more to do.
//!
//! Reordering messages is harmless, so it may go by the recent rate. Refusing one is not, so it goes by the best
//! rate seen, and only after the overload has lasted long enough for a better one to show. No link is sure to keep
//! its rate up, so what was let through is looked at once more, by a rate that leaves it room to slow down.

use std::collections::VecDeque;

use crate::units::{Rate, Time};

/// A rate that the link no longer gives, or never gave, must be forgotten while a refusal is still early.
const SAMPLES: usize = 80;
const RECENT_SAMPLES: usize = 10;
/// Until that many samples say otherwise, the link is believed to give this much of its stated rate.
const STATED_PART: f64 = 0.9;
const DEPENDABLE_SAMPLES: usize = 40;
/// What is left of a rate that a core sets, once that core has to be shared.
const LEAST_DEPENDABLE_PART: f64 = 0.5;

#[derive(Debug, Default)]
pub(super) struct Capacity {
    /// The time and the byte count at which the present sample began. `None` if it is spoiled.
    began: Option<(Time, u64)>,
    samples: VecDeque<(usize, std::time::Duration)>,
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

    pub fn recent(&self) -> Option<Rate> {
        let recent = self.samples.iter().rev().take(RECENT_SAMPLES).copied();
        recent.reduce(|sum, next| (sum.0 + next.0, sum.1 + next.1)).map(|(bytes, span)| Rate::of(bytes, span))
    }

    /// A rate that the link is unlikely to fall below. A wire keeps its rate. A link that gives less than its wire
    /// could is held back by something shared, and may lose as large a part again. One with no stated rate may too.
    pub fn dependable(&self, stated: Option<Rate>) -> Option<Rate> {
        let latest = self.samples.iter().rev().take(DEPENDABLE_SAMPLES);
        let mut rates: Vec<_> = latest.map(|&(bytes, span)| Rate::of(bytes, span)).collect();
        rates.sort_unstable_by(|one, other| one.gbps().total_cmp(&other.gbps()));
        // The median, since a hiccup that is over has already been paid for in time.
        let usual = *rates.get(rates.len() / 2)?;
        let part_of_stated = stated.map_or(0.0, |stated| usual.gbps() / stated.gbps());
        Some(usual.times(part_of_stated.clamp(LEAST_DEPENDABLE_PART, 1.0)))
    }

    pub fn best(&self, stated: Option<Rate>) -> Option<Rate> {
        let stated = stated.filter(|_| self.samples.len() < SAMPLES).map(|rate| rate.times(STATED_PART));
        self.samples.iter().map(|&(bytes, span)| Rate::of(bytes, span)).chain(stated).reduce(Rate::max)
    }
}

#[cfg(test)]
#[path = "capacity_tests.rs"]
mod tests;
