//! How short calls come back from outages and overloads: the cases, and one judge for the simulator and the lab.

mod cases;

use std::fmt;

use self::cases::Figure;
pub use self::cases::{Case, build, names};
use crate::promises::Status;
use crate::{History, MS, Outcome, Report, Row, SECOND, Workload};

const SLOT_NS: u64 = 100 * MS;
/// With a P99 above this before the trouble, there was no service to come back to.
const HEALTHY_P99_US: u64 = 50_000;
const NEVER: u64 = u64::MAX;

/// A row of the trace, and how long its call took if it succeeded.
type Timed<'a> = (&'a Row, u64);

fn timed<'a>(workload: &'a Workload, history: &History) -> Vec<Timed<'a>> {
    let calls = workload.trace.iter().zip(&history.calls);
    let calls = calls.filter(|(_, call)| call.outcome != Outcome::CallerDown);
    Vec::from_iter(calls.map(|(row, call)| {
        (row, call.ended_ns.filter(|_| call.outcome == Outcome::Ok).map_or(NEVER, |ns| ns - row.start_ns))
    }))
}

/// How a case went.
pub struct Judgement {
    /// The figures, and any rule that was broken.
    pub line: String,
    /// Whether one was.
    pub breaks_a_rule: bool,
}

/// Has `run` carry the case's workload, and says how that went.
pub fn judge<E>(case: &Case, run: impl Fn(&Workload) -> Result<History, E>) -> Result<Judgement, E> {
    let history = run(&case.workload)?;
    let (calls, counters) = (timed(&case.workload, &history), &history.counters);
    let figure = match case.figure {
        Figure::Back { over_ns } => back(&calls, over_ns).to_string(),
        Figure::Overload { capacity_per_s, crosses } => {
            let (percent, others) = whole_steps(&calls, capacity_per_s, crosses);
            format!("{}, {percent:.0}% to whole steps, {others} others fail", back(&calls, 7 * SECOND))
        }
        Figure::Healthy { from_ns, is_healthy } => {
            let healthy = Vec::from_iter(calls.iter().copied().filter(|(row, _)| is_healthy(row)));
            let (before, after) = (between(&healthy, SLOT_NS, from_ns), between(&healthy, from_ns, NEVER));
            let failed = healthy.iter().filter(|call| call.1 == NEVER).count();
            let [before, median, after] = [(before, 99), (after, 50), (after, 99)].map(percentile_us);
            format!("healthy: {failed} fail, P99 {before} then {after} us, median {median}")
        }
        Figure::Last { from_ns } => {
            let last_us = percentile_us((between(&calls, from_ns, NEVER), 100));
            let mut endless = case.workload.clone();
            let topology = &mut endless.topology;
            [topology.port_buffer_bytes, topology.uplink_buffer_bytes, topology.socket_buffer_bytes] =
                [1 << 30; 3];
            let needed_us = percentile_us((between(&timed(&endless, &run(&endless)?), from_ns, NEVER), 100));
            format!("last {last_us} us, with endless buffers {needed_us}")
        }
    };
    let count =
        |wanted: fn(Outcome) -> bool| history.calls.iter().filter(|call| wanted(call.outcome)).count();
    let verdicts = Report::new(&case.workload, &history).verdicts;
    let broken = verdicts.iter().filter(|verdict| verdict.status == Status::Broken);
    let breaks_a_rule = broken.clone().next().is_some();
    let line = format!(
        "{:>7} fail {:>5} unknown {:.3} packets {:>6} drops, stall {:>4.0} ms, {figure}{}",
        count(Outcome::is_error),
        count(|outcome| outcome == Outcome::Unknown),
        counters.details["packets_sent"] as f64 / history.calls.len() as f64,
        counters.switch_drops + counters.kernel_drops,
        counters.longest_stall_ms.unwrap_or_default(),
        String::from_iter(broken.map(|verdict| format!(", BROKE {}", verdict.promise))),
    );
    Ok(Judgement { line, breaks_a_rule })
}

/// How long after `over_ns` service was back, between machines whose usual P99 is too noisy to judge by: when five slots in
/// a row have no failed call, and a P90 within twice that of the trace's second second.
pub fn back_on_machines_ns(workload: &Workload, history: &History, over_ns: u64) -> Option<u64> {
    let calls = timed(workload, history);
    let usual_us = percentile_us((between(&calls, SECOND, 2 * SECOND), 90));
    let is_calm = |from_ns| {
        let slot = between(&calls, from_ns, from_ns + SLOT_NS);
        percentile_us((slot, 90)) <= 2 * usual_us && slot.iter().all(|call| call.1 != NEVER)
    };
    let slots = Vec::from_iter((over_ns..workload.span_ns()).step_by(SLOT_NS as usize).map(is_calm));
    first_calm_stretch(&slots).map(|slot| slot as u64 * SLOT_NS)
}

fn first_calm_stretch(is_calm: &[bool]) -> Option<usize> {
    is_calm.windows(5).position(|five| !five.contains(&false))
}

fn between<'a>(calls: &'a [Timed<'a>], from_ns: u64, to_ns: u64) -> &'a [Timed<'a>] {
    let [from, to] = [from_ns, to_ns].map(|ns| calls.partition_point(|(row, _)| row.start_ns < ns));
    &calls[from..to]
}

fn percentile_us((calls, percent): (&[Timed], usize)) -> u64 {
    let mut times_ns = Vec::from_iter(calls.iter().map(|call| call.1));
    times_ns.sort_unstable();
    times_ns.get(times_ns.len().saturating_sub(1) * percent / 100).map_or(0, |ns| (ns / 1_000).min(9_999_999))
}

/// When service was back after a trouble.
struct Return {
    usual_us: u64,
    /// The slots until it was, and the bad ones that came later.
    slots: Option<(usize, usize)>,
}

/// Service is back when five slots in a row have a P99 within twice the usual. That is the P99 of the second before
/// the trouble or, if the start is the trouble, of the last second.
fn back(calls: &[Timed], over_ns: u64) -> Return {
    let slots = calls.last().map_or(0, |(row, _)| row.start_ns / SLOT_NS + 1);
    let p99_us = |slot, count| percentile_us((between(calls, slot * SLOT_NS, (slot + count) * SLOT_NS), 99));
    let usual_us = p99_us(if over_ns == 0 { slots - 10 } else { 10 }, 10);
    let is_calm = Vec::from_iter((over_ns / SLOT_NS..slots).map(|slot| p99_us(slot, 1) <= 2 * usual_us));
    let first = first_calm_stretch(&is_calm).filter(|_| usual_us <= HEALTHY_P99_US);
    Return {
        usual_us,
        slots: first.map(|first| (first, is_calm[first..].iter().filter(|&&is_calm| !is_calm).count())),
    }
}

impl fmt::Display for Return {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "usual P99 {} us, ", self.usual_us)?;
        match self.slots {
            Some((first, later)) => {
                write!(out, "back in {:.1} s, {later} bad slots later", first as f64 / 10.0)
            }
            None if self.usual_us > HEALTHY_P99_US => write!(out, "never healthy"),
            None => write!(out, "never back"),
        }
    }
}

/// What became of the steps during an overload from 2 to 7 s: the percentage of the bottleneck that went to those which
/// succeeded, and how many failed that do not cross it.
fn whole_steps(calls: &[Timed], capacity_per_s: f64, crosses: fn(&Row) -> bool) -> (f64, usize) {
    let (mut carried, mut others_failed) = (0, 0);
    for step in calls.chunk_by(|a, b| a.0.step == b.0.step) {
        let ended_ns = step.iter().map(|(row, ns)| row.start_ns.saturating_add(*ns)).max().unwrap_or(NEVER);
        let crossing = step.iter().filter(|(row, _)| crosses(row)).count();
        carried += if (2 * SECOND..7 * SECOND).contains(&ended_ns) { crossing } else { 0 };
        others_failed += usize::from(crossing == 0 && ended_ns == NEVER);
    }
    (20.0 * carried as f64 / capacity_per_s, others_failed)
}

impl Case {
    /// For an overload: the seconds until service was back after it, which are infinite if it never was, and the
    /// percentage of the bottleneck that went to whole steps during it.
    pub fn overload_figures(&self, history: &History) -> Option<[f64; 2]> {
        let Figure::Overload { capacity_per_s, crosses } = self.figure else { return None };
        let calls = timed(&self.workload, history);
        let back_in_s =
            back(&calls, 7 * SECOND).slots.map_or(f64::INFINITY, |(first, _)| first as f64 / 10.0);
        Some([back_in_s, whole_steps(&calls, capacity_per_s, crosses).0])
    }
}

#[cfg(test)]
mod tests;
