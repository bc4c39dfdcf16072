//! Several transports on one scenario. Each stands for itself with its median run, and its worst beside that.

use std::fmt;

use super::Report;
use crate::Workload;
use crate::figures::{Group, Latency, Time};

/// What the runs of several transports showed. It prints as a table, and draws a [chart](Self::chart).
#[derive(Clone, Debug)]
pub struct Comparison {
    pub(super) title: String,
    pub(super) link_gbps: f64,
    pub(super) standings: Vec<Standing>,
}

/// One transport's figures: for steps if the scenario has any, or else for its slowest kind of short call.
#[derive(Clone, Debug)]
pub(super) struct Standing {
    transport: String,
    pub lone_median: Option<Time>,
    pub quiet_p99: Option<Time>,
    pub loaded_p99: Option<Time>,
    /// The loaded P99 of the worst run.
    pub worst_p99: Option<Time>,
    pub goodput_gbps: Option<f64>,
    /// Over all runs.
    errors: usize,
    /// Whether any run said that the machine was too small, or fell behind.
    pub warned: bool,
}

impl Comparison {
    /// Compares the runs of each transport, in the order given.
    pub fn new(workload: &Workload, runs_by_transport: &[Vec<Report>]) -> Self {
        let has_steps = workload.trace.iter().any(|row| row.step.is_some());
        let timed =
            if has_steps { "steps, from their issue" } else { "short calls of the slowest size and rack" };
        let (name, link_gbps) = (workload.built_in.unwrap_or("trace"), workload.topology.link_gbps);
        let runs = runs_by_transport.first().map_or(0, Vec::len);
        let runs = if runs == 1 { "one run".into() } else { format!("median of {runs} runs") };
        Self {
            title: format!("{name} at {link_gbps} Gbit/s: {timed} ({runs})"),
            link_gbps,
            standings: runs_by_transport.iter().filter_map(|runs| Standing::new(runs)).collect(),
        }
    }
}

impl Standing {
    fn new(runs: &[Report]) -> Option<Self> {
        let mut by_p99 = Vec::from_iter(runs);
        by_p99.sort_by(|a, b| loaded_us(timed(a)).total_cmp(&loaded_us(timed(b))));
        let (median, worst) = (*by_p99.get(runs.len() / 2)?, *by_p99.last()?);
        let group = timed(median);
        let errors = |run: &Report| {
            let outcomes = run.figures.outcomes.iter();
            outcomes
                .filter(|(name, _)| !["ok", "caller_down"].contains(name))
                .map(|(_, count)| count)
                .sum::<usize>()
        };
        Some(Self {
            transport: median.facts.setup.transport.clone(),
            lone_median: group.lone.as_ref().map(|lone| lone.p50_us),
            quiet_p99: group.quiet.as_ref().map(|quiet| quiet.p99_us),
            loaded_p99: loaded(group).map(|loaded| loaded.p99_us),
            worst_p99: loaded(timed(worst)).map(|loaded| loaded.p99_us),
            goodput_gbps: median.figures.goodput_gbps,
            errors: runs.iter().map(errors).sum(),
            warned: runs.iter().any(|run| !run.facts.setup.warnings.is_empty()),
        })
    }

    pub fn name(&self) -> String {
        format!("{}{}", self.transport, if self.warned { " *" } else { "" })
    }
}

fn timed(report: &Report) -> &Group {
    let figures = &report.figures;
    let slowest =
        figures.short_calls_by_size_and_rack.iter().max_by(|a, b| loaded_us(a).total_cmp(&loaded_us(b)));
    figures.steps.as_ref().map(|steps| &steps.from_issue).or(slowest).unwrap_or(&figures.short_calls)
}

fn loaded(group: &Group) -> Option<&Latency> {
    group.loads().last().map(|(_, latency)| latency)
}

fn loaded_us(group: &Group) -> f64 {
    loaded(group).map_or(0.0, |latency| latency.p99_us.0)
}

/// A Markdown table.
impl fmt::Display for Comparison {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}\n", self.title)?;
        let mut line =
            |cells: [String; 7]| writeln!(f, "|{}", cells.map(|cell| format!(" {cell:>11} |")).concat());
        line(
            ["transport", "lone median", "quiet P99", "flood P99", "worst run", "Gbit/s", "errors"]
                .map(String::from),
        )?;
        line(["----------:"; 7].map(String::from))?;
        self.standings.iter().try_for_each(|it| {
            let [lone, quiet, loaded, worst] = [it.lone_median, it.quiet_p99, it.loaded_p99, it.worst_p99]
                .map(|time| time.map(|time| time.to_string()).unwrap_or_default());
            let goodput = it.goodput_gbps.map(|gbps| format!("{gbps:.2}")).unwrap_or_default();
            line([it.name(), lone, quiet, loaded, worst, goodput, it.errors.to_string()])
        })
    }
}
