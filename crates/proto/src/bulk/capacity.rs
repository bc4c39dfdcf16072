//! Policy: what a link can carry, judged from what it has carried while there was more to do.
//!
//! Reordering messages is harmless, so it may go by the recent rate. Refusing one is not, so it goes by the best
//! rate seen, and only after the overload has lasted long enough for a better one to show. An unsteady link does not
//! keep its best rate up, so what was let through is looked at once more, by a rate that can be depended on.

use std::cmp::Ordering;
use std::collections::VecDeque;

use crate::units::{Rate, Time};

/// About a second of them.
const SAMPLES: usize = 100;
const RECENT_SAMPLES: usize = 10;
const DEPENDABLE_SAMPLES: usize = 60;
/// Until that many samples say otherwise, the link is believed to give this much of its stated rate.
const STATED_PART: f64 = 0.9;

#[derive(Debug, Default)]
pub(super) struct Capacity {
    /// The time and the byte count at which the present sample began. `None` if it is spoiled.
    began: Option<(Time, u64)>,
    samples: VecDeque<(usize, std::time::Duration)>,
    /// How many have been taken since memory last held the link back.
    warm_samples: usize,
}

impl Capacity {
    /// The link has had less to carry than it could, so the present sample says nothing about it.
    pub fn spoil(&mut self) {
        self.began = None;
    }

    /// Page faults have slowed the samples so far, and will pass once buffers are used again.
    pub fn on_cold_memory(&mut self) {
        self.warm_samples = 0;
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
        self.warm_samples += 1;
        self.samples.push_back(((total_bytes - bytes) as usize, now - at));
        true
    }

    pub fn recent(&self) -> Option<Rate> {
        let recent = self.samples.iter().rev().take(RECENT_SAMPLES).copied();
        recent.reduce(|sum, next| (sum.0 + next.0, sum.1 + next.1)).map(|(bytes, span)| Rate::of(bytes, span))
    }

    /// A rate that the link has beaten three times in four of late. On a steady link that is its rate.
    pub fn dependable(&self) -> Option<Rate> {
        let latest = self.samples.iter().rev().take(DEPENDABLE_SAMPLES.min(self.warm_samples));
        let mut rates: Vec<_> = latest.map(|&(bytes, span)| Rate::of(bytes, span)).collect();
        rates.sort_unstable_by(|one, other| one.partial_cmp(other).unwrap_or(Ordering::Equal));
        (rates.len() >= DEPENDABLE_SAMPLES / 2).then(|| rates[rates.len() / 4])
    }

    pub fn best(&self, stated: Option<Rate>) -> Option<Rate> {
        let stated = stated.filter(|_| self.samples.len() < SAMPLES).map(|rate| rate.times(STATED_PART));
        self.samples.iter().map(|&(bytes, span)| Rate::of(bytes, span)).chain(stated).reduce(Rate::max)
    }
}

#[cfg(test)]
#[path = "capacity_tests.rs"]
mod tests;
