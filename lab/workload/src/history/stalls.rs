//! Stalls as seen from outside a transport: from when calls were issued, ran and ended, and from when the network
//! delivered bulk.
//!
//! A request is under way from its issue until its handler starts, and a response from its handler's end until its
//! call ends. A short message stalls for all of that time. A long one stalls whenever no bulk passes from its sender to
//! its receiver. So time that a message spends inside a host counts against it, but a long message is not seen to stall
//! while another between the same hosts moves, or while its own bytes arrive twice. A hedged call moves if
//! either of its legs does.

use std::collections::BTreeMap;
use std::ops::Range;

use super::{History, Outcome, Stall, longest_stall_ms};
use crate::{Host, MS, Row, Workload};

/// A moment at which a packet of bulk reached a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Delivery {
    /// Who sent it.
    pub from: Host,
    /// Whom it reached.
    pub to: Host,
    /// When.
    pub at_ns: u64,
}

/// The longest waits of a run.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Waits {
    /// See [`longest_stall_ms`].
    pub longest_stall_ms: f64,
    /// The longest that a step or lone short call may have been held back by its caller: none of its handlers had
    /// started, and an earlier short call of that caller was still open. Such a step stalls only between the answers
    /// that its caller gets.
    pub longest_held_back_ms: f64,
}

/// A call that was issued, with the times that matter here.
struct Call<'a> {
    row: &'a Row,
    issued_ns: u64,
    /// When its handler started, if that was before it ended.
    ran_ns: Option<u64>,
    /// `None` if it hung or its caller was killed.
    ended_ns: Option<u64>,
    is_answered: bool,
}

impl Call<'_> {
    /// When its request was whole, or was given up.
    fn request_over_ns(&self) -> u64 {
        self.ran_ns.or(self.ended_ns).unwrap_or(self.issued_ns)
    }

    fn response_ready_ns(&self) -> Option<u64> {
        Some(self.ran_ns? + self.row.service_ns)
    }
}

struct Observer {
    /// For each sender and receiver, in order.
    deliveries: BTreeMap<(Host, Host), Vec<u64>>,
    stalls: Vec<Stall>,
    longest_held_back_ns: u64,
}

impl Waits {
    /// Measures a history whose times are all on one clock.
    pub fn observe(workload: &Workload, history: &History, deliveries: &[Delivery]) -> Self {
        let mut observer =
            Observer { deliveries: BTreeMap::new(), stalls: Vec::new(), longest_held_back_ns: 0 };
        for &Delivery { from, to, at_ns } in deliveries {
            observer.deliveries.entry((from, to)).or_default().push(at_ns);
        }
        observer.deliveries.values_mut().for_each(|times| times.sort_unstable());
        let mut calls = calls(workload, history);
        calls.sort_by_key(|call| (call.row.src, call.issued_ns));
        calls.chunk_by(|a, b| a.row.src == b.row.src).for_each(|calls| observer.watch_caller(calls));
        Self {
            longest_stall_ms: longest_stall_ms(&workload.topology, &history.events, observer.stalls),
            longest_held_back_ms: observer.longest_held_back_ns as f64 / MS as f64,
        }
    }
}

fn calls<'a>(workload: &'a Workload, history: &History) -> Vec<Call<'a>> {
    let mut ran_ns = vec![None; workload.trace.len()];
    for execution in &history.executions {
        let first_ns: &mut Option<u64> = &mut ran_ns[execution.row];
        *first_ns = Some(first_ns.map_or(execution.at_ns, |at_ns| at_ns.min(execution.at_ns)));
    }
    let calls = workload.trace.iter().zip(&history.calls).zip(ran_ns).filter_map(|((row, call), ran_ns)| {
        Some(Call {
            row,
            issued_ns: call.issued_ns?,
            ran_ns: ran_ns.filter(|&ran_ns| call.ended_ns.is_none_or(|ended_ns| ran_ns <= ended_ns)),
            ended_ns: call.ended_ns,
            is_answered: matches!(call.outcome, Outcome::Ok | Outcome::Executed),
        })
    });
    calls.collect()
}

impl Observer {
    /// `calls` are one host's, in the order of their issue.
    fn watch_caller(&mut self, calls: &[Call]) {
        let answered = calls.iter().filter(|call| call.is_answered && call.row.is_short());
        let mut answers = Vec::from_iter(answered.filter_map(|call| call.ended_ns));
        answers.sort_unstable();
        let mut earlier_open_until_ns = 0;
        let together = |a: &Call, b: &Call| {
            a.row.step.is_some() && (a.row.step, a.issued_ns) == (b.row.step, b.issued_ns)
        };
        for step in calls.chunk_by(together) {
            let short = || step.iter().filter(|call| call.row.is_short());
            let issued_ns = step[0].issued_ns;
            let left_ns = short().map(Call::request_over_ns).min().unwrap_or(issued_ns);
            let held_back = issued_ns..left_ns.min(earlier_open_until_ns).max(issued_ns);
            self.longest_held_back_ns = self.longest_held_back_ns.max(held_back.end - held_back.start);
            earlier_open_until_ns =
                short().filter_map(|call| call.ended_ns).fold(earlier_open_until_ns, u64::max);

            for call in step {
                let (&Row { src, dst, request_bytes, .. }, mut sent_ns) = (call.row, issued_ns);
                if call.row.is_short() {
                    note_gaps(&mut self.stalls, (src, dst), held_back.clone(), &answers);
                    sent_ns = held_back.end;
                }
                self.watch_message(
                    call.row,
                    |server| (src, server),
                    request_bytes,
                    sent_ns..call.request_over_ns(),
                );
            }
            // Calls that were awaited together end together, and only the last response to be ready tells anything.
            for ended_together in step.chunk_by(|a, b| a.ended_ns == b.ended_ns) {
                let last =
                    ended_together.iter().max_by_key(|call| call.response_ready_ns().unwrap_or(u64::MAX));
                if let Some(call) = last
                    && let Some((ready_ns, ended_ns)) = call.response_ready_ns().zip(call.ended_ns)
                {
                    self.watch_message(
                        call.row,
                        |server| (server, call.row.src),
                        call.row.response_bytes,
                        ready_ns..ended_ns,
                    );
                }
            }
        }
    }

    /// `pair_with` gives the message's sender and receiver, for either of the row's servers.
    fn watch_message(
        &mut self,
        row: &Row,
        pair_with: impl Fn(Host) -> (Host, Host),
        bytes: u32,
        under_way: Range<u64>,
    ) {
        let servers = row.servers().filter(|_| bytes > Row::SHORT_BYTES);
        let mut moves = Vec::new();
        for times in servers.filter_map(|server| self.deliveries.get(&pair_with(server))) {
            let [from, to] =
                [under_way.start, under_way.end].map(|ns| times.partition_point(|&at_ns| at_ns < ns));
            moves.extend(&times[from..to.max(from)]);
        }
        moves.sort_unstable();
        note_gaps(&mut self.stalls, pair_with(row.dst), under_way, &moves);
    }
}

/// Each stretch of `span` without any of `moments`, which are in order, is a stall.
fn note_gaps(stalls: &mut Vec<Stall>, (from, to): (Host, Host), span: Range<u64>, moments: &[u64]) {
    /// Shorter stalls are left out once there is one: a run has millions.
    const WORTH_KEEPING_NS: u64 = 10 * MS;
    if span.is_empty() {
        return;
    }
    let within = moments[moments.partition_point(|&at_ns| at_ns <= span.start)..].iter().copied();
    let mut last_ns = span.start;
    for ended_ns in within.take_while(|&at_ns| at_ns < span.end).chain([span.end]) {
        let length_ns = ended_ns - std::mem::replace(&mut last_ns, ended_ns);
        if length_ns >= WORTH_KEEPING_NS || stalls.last().is_none_or(|last| length_ns > last.length_ns) {
            stalls.push(Stall { host: to, peer: from, ended_ns, length_ns });
        }
    }
}

#[cfg(test)]
#[path = "stalls_tests.rs"]
mod tests;
