//! Promise 3: no call runs twice, and every outcome tells the truth about whether it ran.

use super::Verdict;
use crate::{History, Outcome};

pub(super) fn check(history: &History) -> Verdict {
    let mut runs = vec![0_u32; history.calls.len()];
    history.executions.iter().for_each(|execution| runs[execution.row] += 1);
    let breaches = history.calls.iter().zip(runs).enumerate().filter_map(|(row, (call, runs))| {
        let allowed = match call.outcome {
            Outcome::Ok | Outcome::Executed => 1..=1,
            Outcome::NotExecuted => 0..=0,
            Outcome::Unknown | Outcome::Corrupt | Outcome::Hung | Outcome::CallerDown => 0..=1,
        };
        (!allowed.contains(&runs))
            .then(|| format!("row {row} is {} with {runs} executions", call.outcome.name()))
    });
    let evidence = format!("{} executions, each as its outcome says", history.executions.len());
    Verdict::from_breaches("Once", breaches, evidence)
}
