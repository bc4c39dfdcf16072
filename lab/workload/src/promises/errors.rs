//! An instant error "ends" too, so: a load that the links can carry in time gets no errors.
//! Only a built-in scenario is known to be such a load.

use super::Verdict;
use crate::history::Outages;
use crate::{CallRecord, History, Row, SECOND, Tolerance, Workload};

const PROMISE: &str = "No errors";
/// A call that begins this long after an outage must not suffer from it.
const RECOVERY_NS: u64 = SECOND;

pub(super) fn check(workload: &Workload, history: &History, outages: &Outages) -> Verdict {
    let calls = workload.trace.iter().zip(&history.calls).enumerate();
    let errors: Vec<_> = calls.filter(|(_, (_, call))| call.outcome.is_error()).collect();
    let tolerance = workload.tolerance();
    let evidence = match (errors.len(), tolerance) {
        (0, _) => "no call failed".into(),
        (count, Tolerance::AnyErrors) => {
            return Verdict::not_measured(
                PROMISE,
                &format!("{count} calls failed, which this workload allows"),
            );
        }
        (count, _) => format!("{count} calls failed, each during or just after an outage at one of its ends"),
    };
    let breaches = errors
        .into_iter()
        .filter(|(_, (row, call))| tolerance == Tolerance::NoErrors || !is_near_outage(row, call, outages))
        .map(|(number, (_, call))| format!("row {number} is {}", call.outcome.name()));
    Verdict::from_breaches(PROMISE, breaches, evidence)
}

fn is_near_outage(row: &Row, call: &CallRecord, outages: &Outages) -> bool {
    let span = row.start_ns.saturating_sub(RECOVERY_NS)..call.ended_ns.unwrap_or(u64::MAX);
    [row.src, row.dst].into_iter().any(|host| outages.during(host, span.clone()).next().is_some())
}
