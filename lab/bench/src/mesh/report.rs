//! What hosts measured, and its row in a table.

use std::collections::BTreeMap;
use std::iter::Sum;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::goodput::Goodput;
use super::transport::PACKETS_SENT;
use crate::tally::Tally;

/// The figures of one host, or the sum of several hosts'.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub(super) span: Duration,
    pub(super) calls: u64,
    pub(super) goodput: Goodput,
    /// Each step's time, from the spawning of its task, and the calls that failed.
    pub(super) steps: Tally,
    /// Calls that succeeded, but in a step that ended more than two seconds after it was due.
    pub(super) late: u64,
    pub(super) wrong: u64,
    /// The processor time of all threads but the one that keeps the schedule.
    pub(super) cpu_time: Duration,
    pub(super) busiest_cpu_time: Duration,
    pub(super) counts: BTreeMap<String, u64>,
}

impl Report {
    /// The headings of [`Self::row`].
    pub const HEADINGS: &str = "  calls/s   failed     late  step P50 us     P99 us  CPU us/call  packets/call  busiest host's cores";

    /// Its figures, unless a response was wrong.
    pub fn row(&mut self) -> anyhow::Result<String> {
        self.check_answers()?;
        let [p50, p99, cpu] = self.costs_us();
        Ok(format!(
            "{:9.0} {:8} {:8} {p50:12.0} {p99:10.0} {cpu:12.1} {:13.2} {:21.2}",
            self.per_second(self.calls),
            self.steps.errors,
            self.late,
            self.counts.get(PACKETS_SENT).map_or(f64::NAN, |&packets| packets as f64 / self.calls as f64),
            self.busiest_cpu_time.div_duration_f64(self.span),
        ))
    }

    /// A step's P50 and P99, and the processor time of a call at both ends.
    pub(super) fn costs_us(&mut self) -> [f64; 3] {
        let cpu = self.cpu_time.as_secs_f64() * 1e6 / self.calls as f64;
        [self.steps.percentile_us(50), self.steps.percentile_us(99), cpu]
    }

    pub(super) fn check_answers(&self) -> anyhow::Result<()> {
        anyhow::ensure!(self.wrong == 0, "{} responses were wrong", self.wrong);
        Ok(())
    }

    pub(super) fn per_second(&self, count: u64) -> f64 {
        count as f64 / self.span.as_secs_f64()
    }

    pub(super) fn good_per_second(&self) -> f64 {
        self.per_second(self.goodput.good)
    }

    pub(super) fn is_clean(&self) -> bool {
        self.steps.errors + self.late == 0
    }

    /// The transport's counters that moved, each for a thousand calls.
    pub fn counters(&self) -> String {
        let moved = self.counts.iter().filter(|(_, count)| **count > 0);
        moved.map(|(name, &count)| format!(" {name} {:.1}", count as f64 * 1e3 / self.calls as f64)).collect()
    }
}

impl Sum for Report {
    fn sum<I: Iterator<Item = Self>>(reports: I) -> Self {
        reports.fold(Self::default(), |mut sum, report| {
            report.counts.into_iter().for_each(|(name, count)| *sum.counts.entry(name).or_default() += count);
            Self {
                span: sum.span.max(report.span),
                calls: sum.calls + report.calls,
                goodput: sum.goodput + report.goodput,
                steps: [sum.steps, report.steps].into_iter().sum(),
                late: sum.late + report.late,
                wrong: sum.wrong + report.wrong,
                cpu_time: sum.cpu_time + report.cpu_time,
                busiest_cpu_time: sum.busiest_cpu_time.max(report.busiest_cpu_time),
                counts: sum.counts,
            }
        })
    }
}
