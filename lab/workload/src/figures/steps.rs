//! Steps. A step runs from the start of its first row to the end of its last call, and fails if any call does.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use super::latency::{Tally, ratio};
use super::loads::Stage;
use super::{Group, Latency, Run, latency_ns};
use crate::{Event, Host};

/// A trace with more fan-outs than this gets no figures for each.
const MAX_FAN_OUTS: usize = 8;

/// The latencies of steps.
#[derive(Clone, Debug, Serialize)]
pub struct StepFigures {
    /// All of them.
    pub all: Group,
    /// By their number of calls.
    pub by_fan_out: Vec<Group>,
    /// Those issued by the receiver of a wave. Their flood is that wave.
    pub at_wave_receivers: Group,
    /// Those again, by their number of calls.
    pub at_wave_receivers_by_fan_out: Vec<Group>,
    /// The steps' single calls, by the number of calls in their step.
    pub calls_by_fan_out: Vec<Group>,
    /// Flood steps that involve no host that ever has an outage, and start while some host has one.
    pub bystanders_during_outages: Option<Latency>,
    /// The same, while no host has one.
    pub bystanders_otherwise: Option<Latency>,
    /// The first P99 over the second.
    pub bystander_p99_rise: Option<f64>,
}

type ByFanOut = BTreeMap<usize, Tally>;

struct Step {
    start_ns: u64,
    src: Host,
    fan_out: usize,
    /// `None` once a caller was dead.
    latency_ns: Option<u64>,
    touches_victim: bool,
}

pub(super) fn measure(run: &Run) -> Option<StepFigures> {
    let outages: Vec<_> = run.history.events.iter().filter(|event| event.action.is_outage()).collect();
    let (mut all, mut at_wave_receivers) = (Tally::default(), Tally::default());
    let [mut by_fan_out, mut at_receivers_by_fan_out, mut calls_by_fan_out] = <[ByFanOut; 3]>::default();
    let (mut during, mut otherwise) = (Vec::new(), Vec::new());

    let steps = gather(run, &outages);
    for (row, call) in run.calls() {
        if let Some((step, latency_ns)) = row.step.zip(latency_ns(row, call)) {
            calls_by_fan_out
                .entry(steps[&step].fan_out)
                .or_default()
                .add(run.loads.at(row.start_ns), latency_ns);
        }
    }
    for step in steps.into_values() {
        let Some(latency_ns) = step.latency_ns else { continue };
        let stage = run.loads.at(step.start_ns);
        all.add(stage, latency_ns);
        by_fan_out.entry(step.fan_out).or_default().add(stage, latency_ns);
        if let Some(stage) = run.loads.at_wave_receiver(step.start_ns, &[step.src]) {
            at_wave_receivers.add(stage, latency_ns);
            at_receivers_by_fan_out.entry(step.fan_out).or_default().add(stage, latency_ns);
        }
        if stage == Stage::Flood && !step.touches_victim && !outages.is_empty() {
            let in_outage =
                outages.iter().any(|event| (event.began_ns..event.ended_ns).contains(&step.start_ns));
            if in_outage { &mut during } else { &mut otherwise }.push(latency_ns);
        }
    }

    let (during, otherwise) = (Latency::of(during), Latency::of(otherwise));
    let fan_outs = by_fan_out.len();
    let groups = |tallies: ByFanOut, label: fn(usize) -> String| {
        let tallies = tallies.into_iter().filter(|_| (2..=MAX_FAN_OUTS).contains(&fan_outs));
        tallies.map(|(calls, tally)| tally.into_group(label(calls))).collect()
    };
    (fan_outs > 0).then(|| StepFigures {
        all: all.into_group("all steps"),
        by_fan_out: groups(by_fan_out, |calls| format!("of {calls} calls")),
        at_wave_receivers_by_fan_out: groups(at_receivers_by_fan_out, |calls| {
            format!("of {calls} calls, at the waves' receivers")
        }),
        calls_by_fan_out: groups(calls_by_fan_out, |calls| format!("in steps of {calls}")),
        at_wave_receivers: at_wave_receivers.into_group("at the waves' receivers"),
        bystander_p99_rise: during.as_ref().zip(otherwise.as_ref()).map(|(a, b)| ratio(a.p99_us, b.p99_us)),
        bystanders_during_outages: during,
        bystanders_otherwise: otherwise,
    })
}

fn gather(run: &Run, outages: &[&Event]) -> BTreeMap<i64, Step> {
    let topology = &run.workload.topology;
    let victims: BTreeSet<_> =
        outages.iter().flat_map(|event| event.target.hosts(event.action, topology)).collect();
    let mut steps = BTreeMap::new();
    for (row, call) in run.calls() {
        let Some(number) = row.step else { continue };
        let first = Step {
            start_ns: row.start_ns,
            src: row.src,
            fan_out: 0,
            latency_ns: Some(0),
            touches_victim: false,
        };
        let step = steps.entry(number).or_insert(first);
        let since_step_ns = latency_ns(row, call).map(|ns| ns.saturating_add(row.start_ns - step.start_ns));
        step.latency_ns = step.latency_ns.zip(since_step_ns).map(|(so_far, this)| so_far.max(this));
        step.fan_out += 1;
        step.touches_victim |= victims.contains(&row.src) || victims.contains(&row.dst);
    }
    steps
}
