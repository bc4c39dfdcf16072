//! Promise 4: under load, the P99 of short calls stays under ten times their unloaded median, for every size
//! and rack. It is a timing, so a miss does not fail the run.

use super::{Status, Verdict};
use crate::figures::Figures;

const PROMISE: &str = "Fast";
const LIMIT: f64 = 10.0;

pub(crate) fn check(figures: &Figures) -> Verdict {
    let Some((group, slowdown)) = figures.worst_short_calls() else {
        return Verdict::not_measured(PROMISE, "it takes short calls both in a lone phase and under load");
    };
    let status = if slowdown < LIMIT { Status::Kept } else { Status::Missed };
    Verdict { promise: PROMISE, status, detail: format!("at worst ({}) {}", group.label, group.in_words()) }
}
