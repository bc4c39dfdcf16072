//! Promise 5: without faults, no message stalls for half a second.

use super::{Status, Verdict};
use crate::{History, Workload};

const PROMISE: &str = "Moves";
const LIMIT_MS: f64 = 500.0;

pub(super) fn check(workload: &Workload, history: &History) -> Verdict {
    let Some(stall_ms) = history.counters.longest_stall_ms else {
        return Verdict::not_measured(PROMISE, "the run recorded no stalls");
    };
    let status = match (stall_ms < LIMIT_MS, workload.faults.is_empty()) {
        (true, _) => Status::Kept,
        (false, true) => Status::Broken,
        (false, false) => Status::Missed,
    };
    Verdict { promise: PROMISE, status, detail: format!("the longest stall was {stall_ms:.1} ms") }
}
