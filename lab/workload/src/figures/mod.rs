//! The figures of a run, for any trace. A latency runs from its row's start, not from when the call was sent;
//! an error is infinitely slow; and a call whose caller was dead is left out.

mod calls;
mod latency;
mod loads;
mod steps;
#[cfg(test)]
mod tests;
mod waves;

use std::collections::BTreeMap;

pub use latency::{Group, Latency, Time};
pub(crate) use latency::{Samples, latency_ns};
use loads::Loads;
use serde::Serialize;
pub use steps::StepFigures;
pub(crate) use waves::deliveries;
pub use waves::{Wave, long_goodput_gbps};

use crate::{History, Row, Workload};

/// Everything that is measured from a history's calls.
#[derive(Clone, Debug, Serialize)]
pub struct Figures {
    /// How many calls had each outcome that occurred.
    pub outcomes: BTreeMap<&'static str, usize>,
    /// How long calls took to reach each outcome, errors too: the time to a refusal, for one.
    pub time_to_outcome: BTreeMap<&'static str, Latency>,
    /// How long after their start calls were handed to the transport. It is part of their latency.
    pub issue_delay: Option<Latency>,
    /// All short calls together.
    pub short_calls: Group,
    /// The same, timed from when they were issued. See [`StepFigures::from_issue`].
    pub short_calls_from_issue: Group,
    /// Short calls by size, within a rack and across racks.
    pub short_calls_by_size_and_rack: Vec<Group>,
    /// Short calls from or to the receiver of a wave. Their flood is that wave.
    pub short_calls_at_wave_receivers: Group,
    /// All other calls together.
    pub long_calls: Group,
    /// All calls, by the power of two of their longer message.
    pub calls_by_doubling: Vec<Group>,
    /// The steps, if the trace has any.
    pub steps: Option<StepFigures>,
    /// Each wave.
    pub waves: Vec<Wave>,
    /// All payload delivered to the waves' receivers during their waves, over the waves' time.
    pub goodput_gbps: Option<f64>,
}

/// A run, and the load under which each of its rows started.
struct Run<'a> {
    workload: &'a Workload,
    history: &'a History,
    loads: Loads<'a>,
}

impl Figures {
    /// Measures a history.
    pub fn new(workload: &Workload, history: &History) -> Self {
        let waves = waves::find(workload, history);
        let run = Run { workload, history, loads: Loads::new(&workload.phases, &waves) };
        Self {
            outcomes: calls::outcomes(history),
            time_to_outcome: calls::time_to_outcome(&run),
            issue_delay: calls::issue_delay(&run),
            short_calls: calls::together(&run, "all short calls", Row::is_short),
            short_calls_from_issue: calls::short_from_issue(&run),
            long_calls: calls::together(&run, "all longer calls", |row| !row.is_short()),
            short_calls_by_size_and_rack: calls::short_by_size_and_rack(&run),
            short_calls_at_wave_receivers: calls::short_at_wave_receivers(&run),
            calls_by_doubling: calls::by_doubling(&run),
            steps: steps::measure(&run),
            goodput_gbps: waves::goodput_gbps(&waves),
            waves,
        }
    }

    /// The size and rack of short calls whose loaded P99 is furthest above its lone median, and how far.
    pub fn worst_short_calls(&self) -> Option<(&Group, f64)> {
        let groups = self.short_calls_by_size_and_rack.iter();
        groups
            .filter_map(|group| Some((group, group.p99_over_lone_median?)))
            .max_by(|a, b| a.1.total_cmp(&b.1))
    }
}
