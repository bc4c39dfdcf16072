//! What many generated workloads came to: how many had no error, what the others' errors were, and how their steps compare.
//!
//! Seeds that are reserved for reporting are counted, and never named.

use std::collections::BTreeMap;
use std::fmt;

use crate::promises::Status;
use crate::scenarios::RESERVED_SEEDS;
use crate::{Fit, History, Report, Row, Workload};

/// The aim for stalls, and the rule.
const STALLS_MS: [f64; 2] = [100.0, 500.0];
const SEEDS_SHOWN: usize = 8;

/// What one seed came to.
#[derive(Clone, Debug)]
pub struct Finding {
    seed: u64,
    /// The faults that the workload has, in words.
    conditions: String,
    /// Each kind of thing that went wrong, with how many calls it hit.
    troubles: BTreeMap<String, usize>,
    has_errors: bool,
    has_stalled: bool,
    breaks_a_rule: bool,
    /// From their issue: ours, and the yardstick's.
    step_p99_us: [f64; 2],
    /// `None` unless TCP was asked.
    did_fit: Option<bool>,
}

/// The run that a seed's steps are compared with.
#[derive(Clone, Copy, Debug)]
pub enum Yardstick<'a> {
    /// Our own run of [`Workload::without_bulk`], whose errors and stalls count too.
    WithoutBulk(&'a Workload, &'a History),
    /// TCP's run of the same workload, which also tells whether that fits.
    Tcp(&'a History),
}

/// The findings of many seeds. Its `Display` is the report.
#[derive(Clone, Debug, Default)]
pub struct Survey(pub Vec<Finding>);

impl Workload {
    /// The same workload with only its short calls.
    pub fn without_bulk(&self) -> Self {
        Self {
            trace: self.trace.iter().copied().filter(Row::is_short).collect(),
            folder: None,
            ..self.clone()
        }
    }
}

impl Finding {
    /// Takes our run of a seed's workload.
    pub fn new(seed: u64, workload: &Workload, history: &History, yardstick: Yardstick) -> Self {
        let (other, did_fit) = match yardstick {
            Yardstick::WithoutBulk(workload, history) => ((workload, history), None),
            Yardstick::Tcp(history) => ((workload, history), Some(Fit::of(workload, history).holds())),
        };
        let runs = [(workload, history), other].map(|run| (run.0, run.1, Report::new(run.0, run.1)));
        let ours = if did_fit.is_some() { &runs[..1] } else { &runs[..] };
        let mut troubles = BTreeMap::new();
        for ((workload, history, report), prefix) in ours.iter().zip(["", "without bulk: "]) {
            let found = troubles_of(workload, history, report);
            troubles.extend(found.into_iter().map(|(kind, calls)| (format!("{prefix}{kind}"), calls)));
        }
        let mut conditions = Vec::from_iter(workload.faults.iter().map(|fault| fault.action.name()));
        conditions.sort_unstable();
        let step_p99_us =
            |report: &Report| Some(report.figures.steps.as_ref()?.from_issue.flood.as_ref()?.p99_us.0);
        let histories = || ours.iter().map(|run| run.1);
        Self {
            seed,
            conditions: if conditions.is_empty() { "no fault".into() } else { conditions.join(" + ") },
            troubles,
            has_errors: histories().flat_map(|history| &history.calls).any(|call| call.outcome.is_error()),
            has_stalled: histories().any(|history| history.counters.longest_stall_ms >= Some(STALLS_MS[1])),
            breaks_a_rule: ours.iter().any(|run| run.2.exit_code() != 0),
            step_p99_us: runs.each_ref().map(|run| step_p99_us(&run.2).unwrap_or(f64::INFINITY)),
            did_fit,
        }
    }

    /// Whether a rule was broken, or a call failed or a message stalled in a load that fits.
    pub fn has_failed(&self) -> bool {
        self.breaks_a_rule || (self.has_errors || self.has_stalled) && self.did_fit != Some(false)
    }

    /// Infinite if more than one step in a hundred failed.
    fn step_ratio(&self) -> f64 {
        let [ours, yardstick] = self.step_p99_us;
        if ours.is_finite() { ours / yardstick } else { ours }
    }
}

fn troubles_of(workload: &Workload, history: &History, report: &Report) -> BTreeMap<String, usize> {
    let mut troubles = BTreeMap::new();
    for (row, call) in workload.trace.iter().zip(&history.calls).filter(|(_, call)| call.outcome.is_error()) {
        let kind = match row {
            _ if row.is_short() => "short calls",
            _ if row.receiver() == row.dst => "pushes",
            _ => "pulls",
        };
        *troubles.entry(format!("{kind} ended {}", call.outcome.name())).or_default() += 1;
    }
    let stall_ms = history.counters.longest_stall_ms.unwrap_or(0.0);
    let passed = STALLS_MS.into_iter().rfind(|&limit_ms| stall_ms >= limit_ms);
    troubles.extend(passed.map(|limit_ms| (format!("a stall of {limit_ms} ms or more"), 0)));
    let broken = report.verdicts.iter().filter(|verdict| verdict.status == Status::Broken);
    troubles.extend(broken.map(|verdict| (format!("the rule \"{}\" was broken", verdict.promise), 0)));
    troubles
}

impl Survey {
    /// The seeds whose loads count: all but those that TCP could not carry either.
    fn fitting(&self) -> impl Iterator<Item = &Finding> {
        self.0.iter().filter(|finding| finding.did_fit != Some(false))
    }

    fn is_beside_tcp(&self) -> bool {
        self.0.iter().any(|finding| finding.did_fit.is_some())
    }

    fn write_shares(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let mut by_conditions = BTreeMap::from([("", Vec::from_iter(self.fitting()))]);
        self.fitting()
            .for_each(|finding| by_conditions.entry(&finding.conditions).or_default().push(finding));
        let yardstick = if self.is_beside_tcp() { "TCP's" } else { "that without bulk" };
        writeln!(
            f,
            "| Conditions | Seeds | With no error | Step P99 over {yardstick}: median | P90 | worst |"
        )?;
        writeln!(f, "|---|---|---|---|---|---|")?;
        for (conditions, findings) in by_conditions.iter().filter(|(_, findings)| !findings.is_empty()) {
            let (seeds, clean) =
                (findings.len(), findings.iter().filter(|finding| !finding.has_errors).count());
            let mut ratios = Vec::from_iter(findings.iter().map(|finding| finding.step_ratio()));
            ratios.sort_by(f64::total_cmp);
            let [median, p90, worst] =
                [50, 90, 100].map(|percent| ratios[(seeds * percent).div_ceil(100) - 1]);
            let (name, share) =
                (if conditions.is_empty() { "**all**" } else { conditions }, 100 * clean / seeds);
            writeln!(f, "| {name} | {seeds} | {clean} ({share}%) | {median:.2} | {p90:.2} | {worst:.2} |")?;
        }
        Ok(())
    }

    fn write_troubles(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let mut by_kind = BTreeMap::<_, (Vec<u64>, usize)>::new();
        for finding in self.0.iter().filter(|finding| finding.has_failed() || finding.did_fit != Some(false))
        {
            for (kind, calls) in &finding.troubles {
                let (seeds, total) = by_kind.entry((kind, &finding.conditions)).or_default();
                seeds.push(finding.seed);
                *total += calls;
            }
        }
        if !by_kind.is_empty() {
            writeln!(
                f,
                "\n| What went wrong | Conditions | Seeds | Calls | Such as |\n|---|---|---|---|---|"
            )?;
        }
        by_kind.into_iter().try_for_each(|((kind, conditions), (seeds, calls))| {
            let calls = if calls > 0 { calls.to_string() } else { String::new() };
            writeln!(f, "| {kind} | {conditions} | {} | {calls} | {} |", seeds.len(), name(seeds))
        })
    }
}

/// The first few of these seeds that may be named.
fn name(seeds: impl IntoIterator<Item = u64>) -> String {
    let open = seeds.into_iter().filter(|seed| !RESERVED_SEEDS.contains(seed));
    Vec::from_iter(open.take(SEEDS_SHOWN).map(|seed| seed.to_string())).join(" ")
}

impl fmt::Display for Survey {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.write_shares(f)?;
        self.write_troubles(f)?;
        let count = |wanted: fn(&&Finding) -> bool| self.fitting().filter(wanted).count();
        let (seeds, troubled) = (count(|_| true), count(|it| it.has_errors || it.has_stalled));
        writeln!(f, "\nWith an error or a stall of {} ms: {troubled} of {seeds} seeds", STALLS_MS[1])?;
        let mut by_ratio = Vec::from_iter(self.fitting());
        by_ratio.sort_by(|a, b| b.step_ratio().total_cmp(&a.step_ratio()));
        let slowest = name(by_ratio.iter().map(|finding| finding.seed));
        if !slowest.is_empty() {
            writeln!(f, "\nSteps compare worst in seeds {slowest}")?;
        }
        if self.is_beside_tcp() {
            writeln!(
                f,
                "\nStep P99 no worse than TCP's: {} of {seeds} seeds",
                count(|it| it.step_ratio() <= 1.0)
            )?;
            let unfit = Vec::from_iter(self.0.iter().filter(|finding| finding.did_fit == Some(false)));
            let seeds = name(unfit.iter().map(|finding| finding.seed));
            writeln!(
                f,
                "\nLeft out, since TCP did not end every call in 1.2 s: {} seeds. {seeds}",
                unfit.len()
            )?;
        }
        Ok(())
    }
}

#[cfg(test)]
#[path = "survey_tests.rs"]
mod tests;
