//! The few numbers that are kept of one simulated load. In every time, a call that failed counts as its deadline.

use std::collections::BTreeMap;
use std::fmt;

use lanebreak_workload::figures::long_goodput_gbps;
use lanebreak_workload::promises::{self, Status};
use lanebreak_workload::{DEADLINE_NS, History, Outcome, Row};
use serde::{Deserialize, Serialize};

use super::{Load, Name};

/// The promises that hold in all conditions.
const ALWAYS: [&str; 3] = ["Whole", "Ends", "Once"];

/// What one load came to.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Card {
    /// The load's [`Name`].
    pub name: String,
    /// Whether its conditions are rare.
    pub is_rare: bool,
    /// Whether it broke Whole, Ends or Once, or made the simulator panic.
    pub is_broken: bool,
    /// The calls that failed in a load that is meant to fit.
    pub errors: u64,
    /// The calls that failed in a step that met an overload or a dead peer.
    pub shed: u64,
    /// The other calls that failed in such a load.
    pub bystanders: u64,
    /// Those of all three kinds that may or may not have run.
    pub unknown: u64,
    /// The longest that a message got no new byte.
    pub stall_ms: f64,
    /// The packets that did not fit a port or a socket.
    pub drops: u64,
    /// Of long calls while any was under way. With none, of whole steps over the trace's time.
    pub goodput_gbps: f64,
    /// Of the steps and lone short calls that met no overload or dead peer.
    pub step_p99_us: Option<f64>,
    /// The mean time of a long call.
    pub long_mean_ms: Option<f64>,
    /// What TCP streams at the same port got meanwhile.
    pub neighbour_gbps: Option<f64>,
}

/// A step, or a call that is part of none.
#[derive(Default)]
struct Step {
    took_ns: u64,
    bytes: u64,
    failed: u64,
    is_exposed: bool,
    is_long: bool,
}

impl Card {
    /// Simulates a load. A panic is not passed on, so that one load does not end a run of a thousand.
    pub fn play(name: &Name) -> Self {
        let load = name.load();
        match std::panic::catch_unwind(|| load.play()) {
            Ok(Ok(history)) => Self::new(name, &load, &history),
            _ => Self { name: name.to_string(), is_rare: load.is_rare(), is_broken: true, ..Self::default() },
        }
    }

    /// Measures a run of a load.
    pub fn new(name: &Name, load: &Load, history: &History) -> Self {
        let (workload, counters, steps) = (&load.workload, &history.counters, steps(load, history));
        let failed =
            |is_exposed| steps.iter().filter(|it| it.is_exposed == is_exposed).map(|it| it.failed).sum();
        let (errors, bystanders) =
            if load.exposed.contains(&true) { (0, failed(false)) } else { (failed(false), 0) };
        let mut short_ns =
            Vec::from_iter(steps.iter().filter(|it| !it.is_long && !it.is_exposed).map(|it| it.took_ns));
        short_ns.sort_unstable();
        let long_ns = Vec::from_iter(steps.iter().filter(|it| it.is_long).map(|it| it.took_ns as f64));
        let whole_bytes: u64 = steps.iter().filter(|it| it.failed == 0).map(|it| it.bytes).sum();
        let whole_gbps =
            8.0 * whole_bytes as f64 / workload.trace.last().map_or(0, |row| row.start_ns).max(1) as f64;
        let has_bulk = workload.trace.iter().any(|row| row.size() > 4 * Row::SHORT_BYTES);
        let verdicts = promises::rules(workload, history);
        Self {
            name: name.to_string(),
            is_rare: load.is_rare(),
            is_broken: verdicts.iter().any(|it| it.status == Status::Broken && ALWAYS.contains(&it.promise)),
            errors,
            shed: failed(true),
            bystanders,
            unknown: history.calls.iter().filter(|call| call.outcome == Outcome::Unknown).count() as u64,
            stall_ms: counters.longest_stall_ms.unwrap_or(0.0),
            drops: counters.switch_drops + counters.kernel_drops,
            goodput_gbps: long_goodput_gbps(workload, history).filter(|_| has_bulk).unwrap_or(whole_gbps),
            step_p99_us: short_ns
                .get((99 * short_ns.len()).div_ceil(100).saturating_sub(1))
                .map(|&ns| ns as f64 / 1e3),
            long_mean_ms: (!long_ns.is_empty())
                .then(|| long_ns.iter().sum::<f64>() / long_ns.len() as f64 / 1e6),
            neighbour_gbps: counters.neighbour_gbps,
        }
    }

    /// The calls that failed though they were owed an answer.
    pub(super) fn owed(&self) -> u64 {
        self.errors + self.bystanders
    }
}

fn steps(load: &Load, history: &History) -> Vec<Step> {
    let mut steps = BTreeMap::<_, Step>::new();
    for (number, (row, call)) in load.workload.trace.iter().zip(&history.calls).enumerate() {
        let took_ns = match call.outcome {
            Outcome::CallerDown => continue,
            Outcome::Ok => call.ended_ns.map_or(DEADLINE_NS, |ns| ns - row.start_ns),
            _ => DEADLINE_NS,
        };
        let is_apart = load.exposed[number] && !load.sheds_whole_steps;
        let step = steps.entry((row.step.ok_or(number), is_apart)).or_default();
        step.took_ns = step.took_ns.max(took_ns);
        step.bytes += u64::from(row.request_bytes + row.response_bytes);
        step.failed += u64::from(call.outcome.is_error());
        step.is_exposed |= load.exposed[number];
        step.is_long |= row.step.is_none() && !row.is_short();
    }
    steps.into_values().collect()
}

impl fmt::Display for Card {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { errors, shed, bystanders, unknown, stall_ms, drops, goodput_gbps, .. } = self;
        if self.is_broken {
            write!(out, "BROKEN, ")?;
        }
        let counts = [(errors, "errors"), (shed, "shed"), (bystanders, "bystanders"), (unknown, "unknown")];
        counts
            .iter()
            .filter(|(count, _)| **count > 0)
            .try_for_each(|(count, what)| write!(out, "{count} {what}, "))?;
        write!(out, "stall {stall_ms:.0} ms, {drops} drops, {goodput_gbps:.3} Gbit/s")?;
        self.step_p99_us.iter().try_for_each(|us| write!(out, ", step P99 {us:.0} us"))?;
        self.long_mean_ms.iter().try_for_each(|ms| write!(out, ", long mean {ms:.1} ms"))?;
        self.neighbour_gbps.iter().try_for_each(|gbps| write!(out, ", TCP {gbps:.2} Gbit/s"))
    }
}
