//! How short calls come back from outages and overloads: the cases, and one judge for the simulator and the lab.

mod cases;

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
        Figure::Back { over_ns } => back(&calls, over_ns),
        Figure::Overload { capacity_per_s, crosses } => {
            format!("{}, {}", back(&calls, 7 * SECOND), whole_steps(&calls, capacity_per_s, crosses))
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

fn between<'a>(calls: &'a [Timed<'a>], from_ns: u64, to_ns: u64) -> &'a [Timed<'a>] {
    let [from, to] = [from_ns, to_ns].map(|ns| calls.partition_point(|(row, _)| row.start_ns < ns));
    &calls[from..to]
}

fn percentile_us((calls, percent): (&[Timed], usize)) -> u64 {
    let mut times_ns = Vec::from_iter(calls.iter().map(|call| call.1));
    times_ns.sort_unstable();
    times_ns.get(times_ns.len().saturating_sub(1) * percent / 100).map_or(0, |ns| (ns / 1_000).min(9_999_999))
}

/// Service is back when five slots in a row have a P99 within twice the usual. That is the P99 of the second before
/// the trouble or, if the start is the trouble, of the last second.
fn back(calls: &[Timed], over_ns: u64) -> String {
    let slots = calls.last().map_or(0, |(row, _)| row.start_ns / SLOT_NS + 1);
    let p99_us = |slot, count| percentile_us((between(calls, slot * SLOT_NS, (slot + count) * SLOT_NS), 99));
    let usual_us = p99_us(if over_ns == 0 { slots - 10 } else { 10 }, 10);
    let is_calm = Vec::from_iter((over_ns / SLOT_NS..slots).map(|slot| p99_us(slot, 1) <= 2 * usual_us));
    match is_calm.windows(5).position(|five| !five.contains(&false)) {
        _ if usual_us > HEALTHY_P99_US => format!("usual P99 {usual_us} us, never healthy"),
        None => format!("usual P99 {usual_us} us, never back"),
        Some(first) => {
            let later = is_calm[first..].iter().filter(|&&is_calm| !is_calm).count();
            format!("usual P99 {usual_us} us, back in {:.1} s, {later} bad slots later", first as f64 / 10.0)
        }
    }
}

/// What became of the steps during an overload from 2 to 7 s.
fn whole_steps(calls: &[Timed], capacity_per_s: f64, crosses: fn(&Row) -> bool) -> String {
    let (mut carried, mut others_failed) = (0, 0);
    for step in calls.chunk_by(|a, b| a.0.step == b.0.step) {
        let ended_ns = step.iter().map(|(row, ns)| row.start_ns.saturating_add(*ns)).max().unwrap_or(NEVER);
        let crossing = step.iter().filter(|(row, _)| crosses(row)).count();
        carried += if (2 * SECOND..7 * SECOND).contains(&ended_ns) { crossing } else { 0 };
        others_failed += usize::from(crossing == 0 && ended_ns == NEVER);
    }
    format!("{:.0}% to whole steps, {others_failed} others fail", 20.0 * carried as f64 / capacity_per_s)
}

#[cfg(test)]
mod tests;
