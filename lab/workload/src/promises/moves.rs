//! Promise 5: without faults, no message stalls for half a second.

use super::{Status, Verdict};
use crate::{History, Workload};

const PROMISE: &str = "Moves";
const LIMIT_MS: f64 = 500.0;
/// These make no such promise, and `tcp-careful` makes messages wait on purpose. They can miss it, but not break it.
const RIVALS: [&str; 5] = ["tcp", "tcp-dscp", "tcp-careful", "grpc", "quic"];

pub(super) fn check(workload: &Workload, history: &History) -> Verdict {
    let Some(stall_ms) = history.counters.longest_stall_ms else {
        return Verdict::not_measured(PROMISE, "the run recorded no stalls");
    };
    let is_binding = workload.faults.is_empty() && !RIVALS.contains(&history.setup.transport.as_str());
    let status = match (stall_ms < LIMIT_MS, is_binding) {
        (true, _) => Status::Kept,
        (false, true) => Status::Broken,
        (false, false) => Status::Missed,
    };
    Verdict { promise: PROMISE, status, detail: format!("the longest stall was {stall_ms:.1} ms") }
}
