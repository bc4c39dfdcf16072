//! Promise 2: every call ends within two seconds of being issued, unless its caller was paused or killed.

use super::Verdict;
use crate::figures::Time;
use crate::history::Outages;
use crate::{Action, CallRecord, DEADLINE_NS, History, MS, Outcome, Row, Workload};

/// A host that has started again may take this long to reach its rows, as seen from another process.
const RESTART_SLACK_NS: u64 = 100 * MS;

pub(super) fn check(workload: &Workload, history: &History, outages: &Outages) -> Verdict {
    let calls = workload.trace.iter().zip(&history.calls).enumerate();
    let breaches = calls.filter_map(|(number, (row, call))| {
        breach(row, call, outages).map(|why| format!("row {number} {why}"))
    });
    let slowest_ns =
        history.calls.iter().filter_map(|call| call.ended_ns?.checked_sub(call.issued_ns?)).max();
    let evidence = format!("the slowest call ended after {}", Time::from_ns(slowest_ns.unwrap_or(0)));
    Verdict::from_breaches("Ends", breaches, evidence)
}

fn breach(row: &Row, call: &CallRecord, outages: &Outages) -> Option<String> {
    let suffered = |action, span| outages.during(row.src, span).any(|event| event.action == action);
    match (call.outcome, call.issued_ns, call.ended_ns) {
        (Outcome::Hung, ..) => Some("hung".into()),
        (Outcome::CallerDown, ..) => {
            let killed = suffered(Action::Kill, row.start_ns.saturating_sub(RESTART_SLACK_NS)..u64::MAX);
            (!killed).then(|| "lost its caller, which no fault killed".into())
        }
        (_, Some(issued_ns), Some(ended_ns)) if issued_ns <= ended_ns => {
            let late = ended_ns - issued_ns > DEADLINE_NS && !suffered(Action::Pause, issued_ns..ended_ns);
            late.then(|| format!("ended after {}", Time::from_ns(ended_ns - issued_ns)))
        }
        _ => Some("has an outcome, but no end after its issue".into()),
    }
}
