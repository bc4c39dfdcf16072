//! Steps. A step runs from the start of its first row to the end of its last call, and fails if any call does.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use super::latency::{Tally, from_issue_ns, issue_delay_ns, ratio};
use super::loads::Stage;
use super::{Group, Latency, Run, Time, latency_ns};
use crate::{Event, Host, SECOND};

/// A trace with more fan-outs than this gets no figures for each.
const MAX_FAN_OUTS: usize = 8;

/// The latencies of steps.
#[derive(Clone, Debug, Serialize)]
pub struct StepFigures {
    /// All of them.
    pub all: Group,
    /// All of them, timed from when they were issued. Transports are compared by these, since the lab's own
    /// lateness would pull every ratio toward 1.
    pub from_issue: Group,
    /// That lateness: how long after its start each step was issued.
    pub issue_delay: Group,
    /// The processor time of all hosts in quiet phases, over the steps that started in them.
    pub cpu_a_quiet_step_us: Option<Time>,
    /// By their number of calls.
    pub by_fan_out: Vec<Group>,
    /// Those issued by the receiver of a wave. Their flood is that wave.
    pub at_wave_receivers: Group,
    /// Those again, by their number of calls.
    pub at_wave_receivers_by_fan_out: Vec<Group>,
    /// The steps' single calls, by the number of calls in their step.
    pub calls_by_fan_out: Vec<Group>,
    /// All flood steps that start before the first outage, if there is one.
    pub before_outages: Option<Latency>,
    /// All flood steps that start while some host has one.
    pub during_outages: Option<Latency>,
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
    issue_delay_ns: u64,
    src: Host,
    fan_out: usize,
    /// `None` once a caller was dead.
    latency_ns: Option<u64>,
    touches_victim: bool,
}

pub(super) fn measure(run: &Run) -> Option<StepFigures> {
    let outages: Vec<_> = run.history.events.iter().filter(|event| event.action.is_outage()).collect();
    let [mut all, mut from_issue, mut issue_delay, mut at_wave_receivers] = <[Tally; 4]>::default();
    let [mut by_fan_out, mut at_receivers_by_fan_out, mut calls_by_fan_out] = <[ByFanOut; 3]>::default();
    let [mut during, mut otherwise, mut all_before, mut all_during] = <[Vec<u64>; 4]>::default();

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
        from_issue.add(stage, from_issue_ns(latency_ns, step.issue_delay_ns));
        issue_delay.add(stage, step.issue_delay_ns);
        by_fan_out.entry(step.fan_out).or_default().add(stage, latency_ns);
        if let Some(stage) = run.loads.at_wave_receiver(step.start_ns, &[step.src]) {
            at_wave_receivers.add(stage, latency_ns);
            at_receivers_by_fan_out.entry(step.fan_out).or_default().add(stage, latency_ns);
        }
        if stage == Stage::Flood && !outages.is_empty() {
            let in_outage =
                outages.iter().any(|event| (event.began_ns..event.ended_ns).contains(&step.start_ns));
            if in_outage {
                all_during.push(latency_ns);
            } else if outages.iter().all(|event| step.start_ns < event.began_ns) {
                all_before.push(latency_ns);
            }
            if !step.touches_victim {
                if in_outage { &mut during } else { &mut otherwise }.push(latency_ns);
            }
        }
    }

    let (during, otherwise) = (Latency::of(during), Latency::of(otherwise));
    let fan_outs = by_fan_out.len();
    let groups = |tallies: ByFanOut, label: fn(usize) -> String| {
        let tallies = tallies.into_iter().filter(|_| (2..=MAX_FAN_OUTS).contains(&fan_outs));
        tallies.map(|(calls, tally)| tally.into_group(label(calls))).collect()
    };
    let all = all.into_group("all steps");
    let quiet_cpu = run.history.counters.quiet_host_cpu_s.zip(all.quiet.as_ref().map(|quiet| quiet.count));
    (fan_outs > 0).then(|| StepFigures {
        cpu_a_quiet_step_us: quiet_cpu
            .map(|(cpu_s, steps)| Time::from_ns((cpu_s * SECOND as f64) as u64 / steps as u64)),
        all,
        from_issue: from_issue.into_group("all steps, from their issue"),
        issue_delay: issue_delay.into_group("the lab's lateness in issuing them"),
        by_fan_out: groups(by_fan_out, |calls| format!("of {calls} calls")),
        at_wave_receivers_by_fan_out: groups(at_receivers_by_fan_out, |calls| {
            format!("of {calls} calls, at the waves' receivers")
        }),
        calls_by_fan_out: groups(calls_by_fan_out, |calls| format!("in steps of {calls}")),
        at_wave_receivers: at_wave_receivers.into_group("at the waves' receivers"),
        bystander_p99_rise: during.as_ref().zip(otherwise.as_ref()).map(|(a, b)| ratio(a.p99_us, b.p99_us)),
        before_outages: Latency::of(all_before),
        during_outages: Latency::of(all_during),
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
            issue_delay_ns: issue_delay_ns(row, call),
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
