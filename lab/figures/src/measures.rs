//! The few numbers that are kept of a run. Latencies are taken from when a call or step was issued, so that the lab's
//! own lateness, which is given beside them, does not pull the transports' ratios toward 1.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use lanebreak_workload::figures::{Latency, long_goodput_gbps};
use lanebreak_workload::{CallRecord, History, MS, Outcome, Report, Row, SECOND, Workload};

/// After an outage, service is back when so many slots in a row have a P99 within so many times that of the second
/// before the outage.
const SLOT_NS: u64 = 100 * MS;
const CALM_SLOTS: u64 = 5;
const CALM_FACTOR: f64 = 2.0;
/// With a P99 above this before the outage, there was no service to come back to.
const HEALTHY_P99_NS: f64 = 50e6;

/// One of those numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Measure {
    LoneP50,
    QuietP50,
    QuietP99,
    FloodP50,
    FloodP99,
    LateP99,
    StepCpu,
    Gbps,
    NeighbourGbps,
    LongP50,
    LongMax,
    BackIn,
    /// The share of an overloaded link that went to steps which succeeded.
    WholeSteps,
    /// The packets that ports dropped, as a share of those and of the full packets that the messages fill.
    Dropped,
    PacketsACall,
    Failed,
    /// The share of all cores' time that the hypervisor took.
    Steal,
    Calls,
    /// 1 if the run broke a promise.
    Broken,
    /// 1 if the run said that the machine was too small or fell behind.
    Warned,
    LinkGbps,
}

impl Measure {
    /// Its name, and its unit if the name does not say.
    pub fn words(self) -> (&'static str, &'static str) {
        match self {
            Self::LoneP50 => ("lone P50", "us"),
            Self::QuietP50 => ("quiet P50", "us"),
            Self::QuietP99 => ("quiet P99", "us"),
            Self::FloodP50 => ("flood P50", "us"),
            Self::FloodP99 => ("flood P99", "us"),
            Self::LateP99 => ("issuing lag P99", "us"),
            Self::StepCpu => ("CPU a step", "us"),
            Self::Gbps => ("goodput", "Gbit/s"),
            Self::NeighbourGbps => ("the neighbours' goodput", "Gbit/s"),
            Self::LongP50 => ("median call", "ms"),
            Self::LongMax => ("slowest call", "ms"),
            Self::BackIn => ("back in", "s"),
            Self::WholeSteps => ("to whole steps", "%"),
            Self::Dropped => ("dropped", "%"),
            Self::PacketsACall => ("packets a call", ""),
            Self::Failed => ("failed", ""),
            Self::Steal => ("steal", "%"),
            Self::Calls => ("calls", ""),
            Self::Broken => ("broke a promise", ""),
            Self::Warned => ("warned", ""),
            Self::LinkGbps => ("link", "Gbit/s"),
        }
    }
}

/// What a run had of each measure, by its name. A time to an error is infinite. As text, it is a line for each.
#[derive(Clone, Debug, Default)]
pub(crate) struct Measures(BTreeMap<String, f64>);

impl Measures {
    pub fn of(workload: &Workload, history: &History, report: &Report, steal_percent: f64) -> Self {
        let (figures, counters) = (&report.figures, &report.facts.counters);
        let steps = figures.steps.as_ref();
        let short = steps.map_or(&figures.short_calls_from_issue, |steps| &steps.from_issue);
        let p50 = |latency: &Option<Latency>| latency.as_ref().map(|it| it.p50_us.0);
        let p99 = |latency: &Option<Latency>| latency.as_ref().map(|it| it.p99_us.0);
        let long_calls = || calls(workload, history).filter(|(row, _)| !row.is_short());
        let long_ms = |share| {
            quantile(long_calls().filter_map(|(_, call)| latency_ns(call)), share).map(|ns| ns / MS as f64)
        };
        let count = history.calls.len() as f64;
        let bytes: u64 =
            workload.trace.iter().map(|row| u64::from(row.request_bytes + row.response_bytes)).sum();
        let drops = counters.switch_drops as f64;
        let all = [
            (
                Measure::Dropped,
                Some(100.0 * drops / (drops + (bytes / workload.topology.mtu) as f64).max(1.0)),
            ),
            (Measure::LoneP50, p50(&short.lone)),
            (Measure::QuietP50, p50(&short.quiet)),
            (Measure::QuietP99, p99(&short.quiet)),
            (Measure::FloodP50, p50(&short.flood)),
            (Measure::FloodP99, p99(&short.flood)),
            (Measure::LateP99, p99(&figures.issue_delay)),
            (Measure::StepCpu, steps.and_then(|steps| steps.cpu_a_quiet_step_us).map(|time| time.0)),
            (Measure::Gbps, figures.goodput_gbps.or_else(|| long_goodput_gbps(workload, history))),
            (Measure::NeighbourGbps, counters.neighbour_gbps),
            (Measure::LongP50, long_ms(0.5)),
            (Measure::LongMax, long_ms(1.0)),
            (Measure::BackIn, back_in_s(workload, history)),
            (
                Measure::PacketsACall,
                counters.details.get("packets_sent").map(|&packets| packets as f64 / count),
            ),
            (
                Measure::Failed,
                Some(history.calls.iter().filter(|call| call.outcome.is_error()).count() as f64),
            ),
            (Measure::Steal, Some(steal_percent)),
            (Measure::Calls, Some(count)),
            (Measure::Broken, Some(report.exit_code().into())),
            (Measure::Warned, Some(u8::from(!report.facts.setup.warnings.is_empty()).into())),
            (Measure::LinkGbps, Some(workload.topology.link_gbps)),
        ];
        all.into_iter().filter_map(|(measure, value)| Some((measure, value?))).collect()
    }

    pub fn set(&mut self, measure: Measure, value: f64) {
        self.0.insert(format!("{measure:?}"), value);
    }

    pub fn get(&self, measure: Measure) -> Option<f64> {
        self.0.get(&format!("{measure:?}")).copied()
    }

    pub fn parse(text: &str) -> Self {
        let lines = text.lines().filter_map(|line| line.split_once(' '));
        Self(lines.filter_map(|(name, value)| Some((name.to_owned(), value.parse().ok()?))).collect())
    }
}

impl FromIterator<(Measure, f64)> for Measures {
    fn from_iter<I: IntoIterator<Item = (Measure, f64)>>(values: I) -> Self {
        Self(values.into_iter().map(|(measure, value)| (format!("{measure:?}"), value)).collect())
    }
}

impl fmt::Display for Measures {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.0.iter().try_for_each(|(name, value)| writeln!(out, "{name} {value}"))
    }
}

fn calls<'a>(
    workload: &'a Workload,
    history: &'a History,
) -> impl Iterator<Item = (&'a Row, &'a CallRecord)> {
    workload.trace.iter().zip(&history.calls)
}

fn latency_ns(call: &CallRecord) -> Option<f64> {
    match call.outcome {
        Outcome::CallerDown => None,
        Outcome::Ok => Some(call.ended_ns?.saturating_sub(call.issued_ns?) as f64),
        _ => Some(f64::INFINITY),
    }
}

/// The least value that `share` of the values do not exceed.
fn quantile(values: impl Iterator<Item = f64>, share: f64) -> Option<f64> {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values.get(((share * values.len() as f64).ceil() as usize).saturating_sub(1)).copied()
}

/// How long after the first outage's end service was back, if there was an outage and service before it.
fn back_in_s(workload: &Workload, history: &History) -> Option<f64> {
    let outage = history.events.iter().find(|event| event.action.is_outage())?;
    let p99_ns = |span: Range<u64>| {
        let [first, end] =
            [span.start, span.end].map(|ns| workload.trace.partition_point(|row| row.start_ns < ns));
        quantile(history.calls[first..end].iter().filter_map(latency_ns), 0.99)
    };
    let usual_ns = p99_ns(outage.began_ns.saturating_sub(SECOND)..outage.began_ns)?;
    let slot = |nth: u64| outage.ended_ns + nth * SLOT_NS..outage.ended_ns + (nth + 1) * SLOT_NS;
    let calm = (0..).map_while(|nth| p99_ns(slot(nth))).map(|p99_ns| p99_ns <= CALM_FACTOR * usual_ns);
    let back = Vec::from_iter(calm).windows(CALM_SLOTS as usize).position(|slots| !slots.contains(&false));
    let back = back.filter(|_| usual_ns <= HEALTHY_P99_NS);
    Some(back.map_or(f64::INFINITY, |slots| (slots as u64 * SLOT_NS) as f64 / SECOND as f64))
}

#[cfg(test)]
#[path = "measures_tests.rs"]
mod tests;
