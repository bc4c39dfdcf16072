//! What a seed's history is held to: the lab's checkers, and then more than they can know.
//!
//! An error breaks no promise by itself, so a protocol that failed every call would pass them. Here a call has to
//! succeed unless there is a reason why it might not.

use lanebreak_workload::promises::{self, Status};
use lanebreak_workload::{Action, CallRecord, Fault, History, MS, Outcome, Row, SECOND, Target};

use super::paths::ENOUGH_PATHS;
use super::universe::Universe;
use crate::script::Quirk;

/// A call is owed success if the links need less than this for the whole storm, its handler takes less than
/// this, and its ends are silenced for less than this in all.
const EASY_NS: u64 = 200 * MS;
/// And if its ends' faults lose or damage at most this many packets in a hundred, added up.
const EASY_PERCENT: f64 = 10.0;
/// A restart may cost the calls that begin within this time after it.
const RECOVERY_NS: u64 = SECOND;

pub(super) fn breaches(universe: &Universe, history: &History) -> Vec<String> {
    let verdicts = promises::rules(&universe.workload, history).into_iter();
    let is_light = is_light(universe);
    // The checker knows nothing of one-way cuts, and some links here are so slow that a queue is itself a stall.
    let binds = |promise| promise != "Moves" || universe.one_way_cuts.is_empty() && is_light;
    let broken = verdicts.filter(|verdict| verdict.status == Status::Broken && binds(verdict.promise));
    let mut breaches =
        Vec::from_iter(broken.map(|verdict| format!("{}: {}", verdict.promise, verdict.detail)));

    let calls = universe.workload.trace.iter().zip(&history.calls).enumerate();
    let mut wrong = calls.filter(|&(number, (row, call))| {
        !is_possible(universe.quirks.get(&number), call, || is_owed(number, row, universe, is_light))
    });
    breaches.extend(wrong.next().map(|(number, (row, call))| {
        let took_ms = call.ended_ns.unwrap_or(0).saturating_sub(row.start_ns) / MS;
        format!("row {number} may not be {} (after {took_ms} ms)", call.outcome.name())
    }));
    breaches
}

/// The row that took longest of those that had to succeed, and how long. It shows how near a seed came to failing.
pub(super) fn slowest_owed(universe: &Universe, history: &History) -> Option<(u64, usize)> {
    let is_light = is_light(universe);
    let calls = universe.workload.trace.iter().zip(&history.calls).enumerate();
    let owed = calls.filter(|&(number, (row, _))| {
        !universe.quirks.contains_key(&number) && is_owed(number, row, universe, is_light)
    });
    owed.filter_map(|(number, (row, call))| Some((call.ended_ns?.saturating_sub(row.start_ns), number))).max()
}

fn is_owed(number: usize, row: &Row, universe: &Universe, is_light: bool) -> bool {
    let is_easy_at = |dst| is_easy(&Row { dst, ..*row }, universe);
    // Whatever ends a hedged call without a response has to hear from both of its servers.
    let has_server = match universe.quirks.contains_key(&number) {
        true => row.servers().all(is_easy_at),
        false => is_easy_at(row.dst) || row.servers().any(is_easy_at) && is_dead_throughout(row, universe),
    };
    number >= universe.first_fresh_row || is_light && has_server
}

/// Whether a row's first server is dead for the call's first second, so that its hedge needs no budget.
fn is_dead_throughout(row: &Row, universe: &Universe) -> bool {
    universe.workload.faults.iter().any(|fault| {
        (fault.action, fault.target) == (Action::Kill, Target::One(row.dst.0))
            && fault.at_ns <= row.start_ns
            && row.start_ns + SECOND <= fault.end_ns()
    })
}

fn is_possible(quirk: Option<&Quirk>, call: &CallRecord, is_owed: impl Fn() -> bool) -> bool {
    match (quirk, call.outcome) {
        (None, Outcome::Ok) | (Some(Quirk::HandlerFails), Outcome::Executed) => true,
        (Some(Quirk::NoHandler), Outcome::NotExecuted) => true,
        (Some(Quirk::HandlerFails | Quirk::NoHandler), Outcome::Ok) => false,
        (Some(Quirk::Timeout(_)), _) => true,
        // Cancelling is no excuse for not knowing what happened.
        (Some(Quirk::CancelledAfter { .. }), outcome) if outcome != Outcome::Unknown => true,
        _ => !is_owed(),
    }
}

/// Whether the slowest link, lane and switch could take the whole storm with time to spare.
fn is_light(universe: &Universe) -> bool {
    let topology = &universe.workload.topology;
    let rows = &universe.workload.trace[..universe.first_fresh_row];
    let bytes: u64 = rows
        .iter()
        .flat_map(|row| row.servers().map(|_| u64::from(row.request_bytes + row.response_bytes) + 500))
        .sum();
    let link_ns = 8.0 * bytes as f64 / topology.link_gbps.min(topology.uplink_gbps);
    let switch_ns = topology.switch_packets_per_s.map_or(0.0, |limit| SECOND as f64 / limit);
    let packet_ns = topology.packet_cost_ns.max(switch_ns as u64);
    (link_ns as u64).max(bytes / 500 * packet_ns) < EASY_NS
}

fn is_easy(row: &Row, universe: &Universe) -> bool {
    let topology = &universe.workload.topology;
    let is_near = |from_ns, to_ns| from_ns < row.start_ns + 2 * SECOND && row.start_ns < to_ns + RECOVERY_NS;
    let hits = |fault: &&Fault| {
        fault.target.hosts(fault.action, topology).any(|host| host == row.src || host == row.dst)
    };
    let faults =
        universe.workload.faults.iter().filter(|fault| is_near(fault.at_ns, fault.end_ns())).filter(hits);
    let cuts = universe.one_way_cuts.iter().filter(|cut| is_near(cut.span_ns.start, cut.span_ns.end));
    let cuts = cuts.filter(|cut| [(row.src, row.dst), (row.dst, row.src)].contains(&(cut.from, cut.to)));

    let (mut silent_ns, mut harmed_percent) =
        (cuts.map(|cut| cut.span_ns.end - cut.span_ns.start).sum::<u64>(), 0.0);
    for fault in faults {
        match fault.action {
            Action::Kill => return false,
            Action::Pause | Action::Isolate | Action::KillSwitch => silent_ns += fault.duration_ns,
            Action::PathLoss if topology.paths >= ENOUGH_PATHS => {}
            Action::Loss | Action::Corrupt | Action::PathLoss => harmed_percent += fault.value,
            // Its streams keep the port's buffer full, and the port then drops packets of any priority.
            Action::Neighbour => silent_ns += fault.duration_ns,
            Action::Duplicate | Action::Reorder | Action::Busy | Action::Quota | Action::Jitter => {}
        }
    }
    row.service_ns < EASY_NS && silent_ns < EASY_NS && harmed_percent <= EASY_PERCENT
}
