//! One run: its regions, how their clocks are kept in step, and the history that they add up to.
//!
//! A small world is one region. In a large one each rack is a region, and they run side by side on every core, one
//! cable's delay at a time: nothing that a rack sends in that time can reach another before it is over. So the
//! history does not depend on the number of cores.

use std::collections::BTreeSet;

use lanebreak_workload::{
    self as workload, Action, CallRecord, Counters, DEADLINE_NS, History, Outcome, Payloads, SECOND, Waits,
    Workload, longest_stall_ms,
};
use rayon::prelude::*;

use crate::host::Machine;
use crate::network::SLOT_NS;
use crate::recorder::Recorder;
use crate::region::Region;
use crate::script::Script;

/// How many steps pass between two reports of progress.
const STEPS_PER_REPORT: usize = 1 << 8;
/// Fewer take less time than waking the other cores does.
const EVENTS_WORTH_SHARING: usize = 1_000;

pub(crate) struct World<'a> {
    script: &'a Script<'a>,
    regions: Vec<Region<'a>>,
    /// How many the last step held, as a guess at the next.
    latest_events: usize,
}

impl<'a> World<'a> {
    pub fn new(script: &'a Script<'a>) -> Self {
        Self::with_payloads(script, Payloads::generate(&script.workload.trace, script.options.seed))
    }

    pub fn with_payloads(script: &'a Script<'a>, payloads: Payloads) -> Self {
        let Workload { topology, trace, .. } = script.workload;
        let racks = if script.is_split() { 1 } else { topology.racks };
        let mut rows = vec![Vec::new(); (topology.racks / racks) as usize];
        for (number, row) in trace.iter().enumerate() {
            rows[(topology.rack_of(row.src) / racks) as usize].push(number);
        }
        let region = |(first, rows)| Region::new(script, first..first + racks, rows, payloads.clone());
        Self { script, regions: (0..).zip(rows).map(region).collect(), latest_events: 0 }
    }

    /// Runs the trace and its faults, until every call has succeeded or has had more than its time.
    pub fn play(&mut self, mut progress: impl FnMut(usize)) {
        let workload = self.script.workload;
        let limit_ns = self.begin() + workload.span_ns() + DEADLINE_NS + SECOND;
        for steps in 0.. {
            if self.total(|recorder| recorder.succeeded) == workload.trace.len() || !self.step(limit_ns) {
                break;
            }
            if steps % STEPS_PER_REPORT == 0 {
                progress(self.total(|recorder| recorder.ended.len()));
            }
        }
    }

    /// Runs the trace and all that follows from it. Returns whether the world fell silent within `most_steps`.
    pub fn play_until_silent(&mut self, most_steps: usize) -> bool {
        self.begin();
        (0..most_steps).any(|_| !self.step(u64::MAX))
    }

    /// Warms up if asked to, and starts the trace. Returns the time of its zero.
    fn begin(&mut self) -> u64 {
        if self.script.options.warm {
            self.regions.iter_mut().for_each(Region::begin_warming);
            while self.total(|recorder| recorder.connecting) > 0 && self.step(u64::MAX) {}
        }
        let zero_ns = self.regions.iter().map(|region| region.surroundings.agenda.now_ns()).fold(0, u64::max);
        self.regions.iter_mut().for_each(|region| region.begin_trace(zero_ns));
        zero_ns
    }

    fn total(&self, count: impl Fn(&Recorder) -> usize) -> usize {
        self.regions.iter().map(|region| count(&region.surroundings.recorder)).sum()
    }

    /// Lets the next event happen, or in a split world the next cable's delay of them. Returns false if there is
    /// none by `limit_ns`.
    fn step(&mut self, limit_ns: u64) -> bool {
        if let [region] = &mut self.regions[..] {
            return region.step(limit_ns);
        }
        let next_ns = |region: &Region| region.surroundings.agenda.next_ns();
        let Some(from_ns) = self.regions.iter().filter_map(next_ns).min().filter(|&ns| ns <= limit_ns) else {
            return false;
        };
        let to_ns = from_ns + self.script.delay_ns() - 1;
        let busy = self.regions.iter_mut().filter(|region| next_ns(region).is_some_and(|ns| ns <= to_ns));
        let run = |region: &mut Region| {
            let events = std::iter::from_fn(|| region.step(to_ns).then_some(())).count();
            (events, std::mem::take(&mut region.surroundings.network.outbound))
        };
        let (events, outbound): (Vec<_>, Vec<_>) = match self.latest_events >= EVENTS_WORTH_SHARING {
            true => Vec::from_iter(busy).into_par_iter().map(run).unzip(),
            false => busy.map(run).unzip(),
        };
        self.latest_events = events.into_iter().sum();
        for (at_ns, packet) in outbound.into_iter().flatten() {
            let rack = self.script.workload.topology.rack_of(packet.cargo.to);
            let surroundings = &mut self.regions[rack as usize].surroundings;
            surroundings.network.expect(at_ns, packet, &mut surroundings.agenda);
        }
        true
    }

    /// What happened, and the hosts as it left them.
    pub fn into_history(self) -> (History, Vec<Machine>) {
        let workload = self.script.workload;
        let events = Vec::from_iter(workload.faults.iter().map(|fault| workload::Event {
            action: fault.action,
            target: fault.target,
            began_ns: fault.at_ns,
            ended_ns: fault.end_ns(),
        }));
        let unissued = CallRecord { issued_ns: None, ended_ns: None, outcome: Outcome::CallerDown };
        let mut calls = vec![unissued; workload.trace.len()];
        let (mut executions, mut stalls, mut ports, mut machines) = (vec![], vec![], vec![], vec![]);
        let (mut counters, mut neighbour_bytes, mut deliveries) = (Counters::default(), vec![], vec![]);
        for Region { machines: own, surroundings, .. } in self.regions {
            let recorder = surroundings.recorder;
            for (row, issued_ns) in recorder.open {
                let outcome =
                    if was_caller_killed(workload, row) { Outcome::CallerDown } else { Outcome::Hung };
                calls[row] = CallRecord { issued_ns: Some(issued_ns), ended_ns: None, outcome };
            }
            recorder.ended.into_iter().for_each(|(row, call)| calls[row] = call);
            executions.extend(recorder.executions);
            stalls.extend(recorder.stalls);
            *counters.details.entry("simulated_events".into()).or_default() += surroundings.agenda.events();
            deliveries.extend_from_slice(&surroundings.network.deliveries);
            neighbour_bytes.extend(surroundings.network.neighbour_bytes().clone());
            ports.extend(surroundings.network.into_samples(&mut counters));
            own.iter().for_each(|machine| machine.add_to(&mut counters));
            machines.extend(own);
        }
        executions.sort_by_key(|execution| execution.at_ns);
        counters.neighbour_gbps = neighbour_gbps(workload, &calls, &neighbour_bytes);
        let mut history = History { setup: self.script.setup(), calls, executions, events, counters, ports };
        let waits = Waits::observe(workload, &history, &deliveries);
        // Only the protocol sees a long message stall beside another between the same hosts, so its word counts too.
        let reported_ms = longest_stall_ms(&workload.topology, &history.events, stalls);
        history.counters.longest_stall_ms = Some(waits.longest_stall_ms.max(reported_ms));
        history.counters.longest_held_back_ms = Some(waits.longest_held_back_ms);
        (history, machines)
    }
}

/// What the neighbours' streams got while long calls were under way, from their bytes in each slot.
fn neighbour_gbps(workload: &Workload, calls: &[CallRecord], bytes: &[(u64, u64)]) -> Option<f64> {
    let faults = workload.faults.iter().filter(|fault| fault.action == Action::Neighbour);
    let streaming =
        BTreeSet::from_iter(faults.flat_map(|fault| fault.at_ns / SLOT_NS..fault.end_ns().div_ceil(SLOT_NS)));
    let long = workload.trace.iter().zip(calls).filter(|(row, _)| !row.is_short());
    let spans = long.filter_map(|(_, call)| Some(call.issued_ns? / SLOT_NS..=call.ended_ns? / SLOT_NS));
    let slots = BTreeSet::from_iter(spans.flat_map(|span| streaming.range(span)));
    let bytes: u64 = bytes.iter().filter(|(slot, _)| slots.contains(slot)).map(|(_, bytes)| bytes).sum();
    (!slots.is_empty()).then(|| 8.0 * bytes as f64 / (slots.len() as u64 * SLOT_NS) as f64)
}

/// Whether the host that issued a row was killed at any time from its start on.
fn was_caller_killed(workload: &Workload, row: usize) -> bool {
    let row = &workload.trace[row];
    let kills =
        workload.faults.iter().filter(|fault| fault.action == Action::Kill && fault.at_ns >= row.start_ns);
    kills.flat_map(|kill| kill.target.hosts(kill.action, &workload.topology)).any(|host| host == row.src)
}
