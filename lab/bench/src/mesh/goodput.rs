//! The figures of a load that may be too much: what still succeeds in time, and how soon all is well again.
//!
//! A call is *good* if it succeeded, and its step ended within two seconds of being due. Good calls count by when they
//! ended, so that a backlog which drains after the measurement adds nothing.

use std::ops::{Add, Range};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use super::Report;
use crate::tally::Tally;

pub const LATE_AFTER: Duration = Duration::from_secs(2);
/// A mesh has not recovered from a burst while a step takes longer than this.
const SLOW_AFTER: Duration = Duration::from_millis(100);

/// A step that has ended.
pub struct Step {
    pub due: Instant,
    pub ended: Instant,
    pub calls: u64,
    pub answered: u64,
    /// Its calls that failed, and whose handlers may have run.
    pub unknown: u64,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Goodput {
    /// All calls of the run, measured or not.
    made: u64,
    /// Those of `made` whose outcome is unknown.
    unknown: u64,
    pub good: u64,
    /// The good calls in steps that had no other.
    whole: u64,
    /// The time of each step with a good call, from when it was due.
    times: Tally,
    /// How far into the measurement the last slow or failed step was due.
    recovery: Duration,
}

impl Goodput {
    pub fn count(&mut self, step: &Step, measured: &Range<Instant>) {
        let (took, is_whole) = (step.ended - step.due, step.answered == step.calls);
        self.made += step.calls;
        self.unknown += step.unknown;
        if measured.contains(&step.ended) && took <= LATE_AFTER && step.answered > 0 {
            self.good += step.answered;
            self.whole += if is_whole { step.answered } else { 0 };
            self.times.add(took, 0);
        }
        if measured.contains(&step.due) && (took > SLOW_AFTER || !is_whole) {
            self.recovery = self.recovery.max(step.due - measured.start);
        }
    }
}

impl Add for Goodput {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            made: self.made + other.made,
            unknown: self.unknown + other.unknown,
            good: self.good + other.good,
            whole: self.whole + other.whole,
            times: [self.times, other.times].into_iter().sum(),
            recovery: self.recovery.max(other.recovery),
        }
    }
}

impl Report {
    /// The headings of [`Self::goodput_row`].
    pub(super) const GOODPUT_HEADINGS: &str = "  calls/s    good/s   whole/s   failed  unknown     late  good P99 ms  light caller lost  recovery s";

    /// `light` is the report of a light caller, which is not part of this one.
    pub(super) fn goodput_row(
        &mut self,
        light: Option<&Self>,
        follows_burst: bool,
    ) -> anyhow::Result<String> {
        light.into_iter().chain([&*self]).try_for_each(Self::check_answers)?;
        let lost = light.map(|light| format!("{}/{}", light.steps.errors + light.late, light.goodput.made));
        let recovery = follows_burst.then(|| format!("{:.2}", self.goodput.recovery.as_secs_f64()));
        let [lost, recovery] = [lost, recovery].map(|cell| cell.unwrap_or_else(|| "-".into()));
        let [calls, good, whole] =
            [self.calls, self.goodput.good, self.goodput.whole].map(|it| self.per_second(it));
        let p99 = self.goodput.times.percentile_us(99) / 1e3;
        let (failed, unknown, late) = (self.steps.errors, self.goodput.unknown, self.late);
        Ok(format!(
            "{calls:9.0} {good:9.0} {whole:9.0} {failed:8} {unknown:8} {late:8} {p99:12.1} {lost:>18} {recovery:>11}"
        ))
    }
}

#[cfg(test)]
#[path = "goodput_tests.rs"]
mod tests;
