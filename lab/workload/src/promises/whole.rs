//! Promise 1: a message is delivered whole and byte-exact, to the host it was meant for, or not at all.

use super::Verdict;
use crate::{History, Outcome, Workload};

pub(super) fn check(workload: &Workload, history: &History) -> Verdict {
    let requests = history.executions.iter().filter_map(|execution| {
        let (row, host) = (execution.row, execution.host);
        if !workload.trace[row].servers().any(|server| server == host) {
            return Some(format!("row {row} reached host {host}, which it was not sent to"));
        }
        (!execution.intact).then(|| format!("the request of row {row} had wrong bytes"))
    });
    let corrupt = history.calls.iter().enumerate().filter(|(_, call)| call.outcome == Outcome::Corrupt);
    let responses = corrupt.map(|(row, _)| format!("the response of row {row} had wrong bytes"));
    Verdict::from_breaches("Whole", requests.chain(responses), "no message had a wrong byte".into())
}
