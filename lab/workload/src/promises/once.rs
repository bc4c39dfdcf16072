//! Promise 3: no call runs twice, and every outcome tells the truth about whether it ran.
//! A hedged row is two calls, so it may run once on each of its two hosts.

use super::Verdict;
use crate::{History, Outcome, Workload};

pub(super) fn check(workload: &Workload, history: &History) -> Verdict {
    let mut runs = vec![[0_u32; 2]; history.calls.len()];
    for execution in &history.executions {
        let is_at_backup = workload.trace[execution.row].servers().nth(1) == Some(execution.host);
        runs[execution.row][usize::from(is_at_backup)] += 1;
    }
    let breaches = history.calls.iter().zip(runs).enumerate().filter_map(|(row, (call, [first, second]))| {
        let allowed = match call.outcome {
            Outcome::Ok | Outcome::Executed => 1..=1,
            Outcome::NotExecuted => 0..=0,
            Outcome::Unknown | Outcome::Corrupt | Outcome::Hung | Outcome::CallerDown => 0..=1,
        };
        (!allowed.contains(&first.max(second)))
            .then(|| format!("row {row} is {} with {} executions", call.outcome.name(), first + second))
    });
    let evidence = format!("{} executions, each as its outcome says", history.executions.len());
    Verdict::from_breaches("Once", breaches, evidence)
}
