//! One checker for each promise. They read the input and the history alone, never the transport.

mod ends;
mod errors;
mod fast;
mod moves;
mod once;
#[cfg(test)]
mod tests;
mod whole;

use serde::Serialize;

pub(crate) use fast::check as fast;

use crate::history::Outages;
use crate::{History, Workload};

/// How many breaches a verdict spells out.
const EXAMPLES: usize = 5;

/// Whether a promise held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    /// It held.
    Kept,
    /// It did not, and the run fails.
    Broken,
    /// A timing was missed, which does not fail the run.
    Missed,
    /// This run cannot tell.
    NotMeasured,
}

impl Status {
    /// How it is said.
    pub fn words(self) -> &'static str {
        match self {
            Self::Kept => "kept",
            Self::Broken => "BROKEN",
            Self::Missed => "missed",
            Self::NotMeasured => "not measured",
        }
    }
}

/// What a checker found.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Verdict {
    /// The promise's name.
    pub promise: &'static str,
    /// Whether it held.
    pub status: Status,
    /// The evidence, or the first few breaches.
    pub detail: String,
}

impl Verdict {
    /// Kept, with `evidence`, unless there are `breaches`.
    fn from_breaches(
        promise: &'static str,
        mut breaches: impl Iterator<Item = String>,
        evidence: String,
    ) -> Self {
        let examples: Vec<_> = breaches.by_ref().take(EXAMPLES).collect();
        let (status, detail) = match (examples.len(), breaches.count()) {
            (0, _) => (Status::Kept, evidence),
            (_, 0) => (Status::Broken, examples.join("; ")),
            (_, more) => (Status::Broken, format!("{}; and {more} more", examples.join("; "))),
        };
        Self { promise, status, detail }
    }

    fn not_measured(promise: &'static str, why: &str) -> Self {
        Self { promise, status: Status::NotMeasured, detail: why.to_owned() }
    }
}

/// Checks Whole and Once, which need no times, and so hold for streams and other calls that have no deadline.
pub fn safety(workload: &Workload, history: &History) -> [Verdict; 2] {
    [whole::check(workload, history), once::check(workload, history)]
}

/// Checks every rule whose breach fails a run: all but the timing promise, Fast.
pub fn rules(workload: &Workload, history: &History) -> Vec<Verdict> {
    assert_eq!(workload.trace.len(), history.calls.len(), "a history has one record for each row");
    let outages = Outages::new(&workload.topology, &history.events);
    let [whole, once] = safety(workload, history);
    vec![
        whole,
        ends::check(workload, history, &outages),
        once,
        moves::check(workload, history),
        errors::check(workload, history, &outages),
    ]
}
