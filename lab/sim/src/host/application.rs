//! The program on top of the library: it issues its host's rows, serves those of others, and awaits its calls.
//!
//! This is what the program does, and when. Its [workers](super::express) do it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use lanebreak_proto::{
    Answer, CallHandle, Express, Failure, MAX_TIMEOUT, Method, NewCall, Request, RequestId, Time,
};
use lanebreak_workload::{Host, Row};

use super::Context;
use crate::network::address_of;
use crate::script::Quirk;

/// A deadline travels in whole microseconds, to which each end rounds its own clock.
const ROUNDING_NS: u64 = 2_000;

/// A call's row, or `None` if it only opens a session.
pub(super) type Token = Option<usize>;

/// Something that the application means to do.
pub(crate) enum Task {
    Connect(Host),
    /// Start these rows as one step.
    Issue(Vec<usize>),
    Cancel {
        partition: usize,
        call: CallHandle,
    },
    Serve {
        read_at: Time,
        partition: usize,
        request: Request,
    },
    Answer {
        queued: Duration,
        partition: usize,
        row: usize,
        id: RequestId,
    },
    /// Resume whatever awaits a call.
    End(Token, Result<Bytes, Failure>),
}

#[derive(Default)]
pub(super) struct Application {
    /// By when each is due, and then in the order they were added.
    tasks: BTreeMap<(u64, u64), Task>,
    added: u64,
    /// The ends of calls, which are due when they are added. As in the library, they pass a backlog of other tasks.
    ends: VecDeque<(u64, Task)>,
}

impl Application {
    pub fn add(&mut self, due_ns: u64, task: Task) {
        if let Task::End(..) = task {
            return self.ends.push_back((due_ns, task));
        }
        self.tasks.insert((due_ns, self.added), task);
        self.added += 1;
    }

    pub fn next_due_ns(&self) -> Option<u64> {
        let first_end_ns = self.ends.front().map(|&(due_ns, _)| due_ns);
        self.tasks.keys().next().map(|&(due_ns, _)| due_ns).into_iter().chain(first_end_ns).min()
    }

    /// If any task is due: the one to run, and since when it has been due.
    pub fn take(&mut self, now_ns: u64) -> Option<(u64, Task)> {
        self.next_due_ns().filter(|&due_ns| due_ns <= now_ns)?;
        self.take_end().or_else(|| self.tasks.pop_first().map(|((due_ns, _), task)| (due_ns, task)))
    }

    pub fn take_end(&mut self) -> Option<(u64, Task)> {
        self.ends.pop_front()
    }

    /// The calls of a step that has been due since `due_ns`.
    pub fn calls(rows: Vec<usize>, due_ns: u64, context: &mut Context) -> Vec<(NewCall, Token)> {
        let Context { script, clock, running_since_ns, .. } = *context;
        let issued_ns = due_ns.max(running_since_ns);
        let calls = rows.into_iter().map(|row| {
            let call = NewCall {
                peer: address_of(script.workload.trace[row].dst),
                method: Method(Row::method(row, script.workload.trace[row].is_short())),
                body: context.recorder.issue(issued_ns, row).into(),
                issued: clock.read(issued_ns),
                timeout: if let Some(Quirk::Timeout(timeout)) = script.quirk(row) {
                    timeout
                } else {
                    MAX_TIMEOUT
                },
                one_way: false,
                backup: script.workload.trace[row].backup.map(address_of),
                fail_fast: script.options.fail_fast,
                movable: false,
                has_standby: false,
                doubts_backup: false,
                needs_member_now: false,
                held_ms: 0,
                idempotent: false,
                urgent: false,
                inner: false,
                into: None,
            };
            if script.checks_deadlines {
                let deadline = call.issued + call.timeout.min(MAX_TIMEOUT);
                context.recorder.deadlines_ns.insert(row, clock.when(deadline));
            }
            (call, Some(row))
        });
        calls.collect()
    }

    /// Starts those calls.
    pub fn issue(
        &mut self,
        calls: Vec<(NewCall, Token)>,
        due_ns: u64,
        (partition, protocol): (usize, &mut Express<Token>),
        context: &Context,
    ) {
        let (script, issued_ns) = (context.script, due_ns.max(context.running_since_ns));
        protocol.step(context.now, calls, |row, call| {
            if let Some(Quirk::CancelledAfter { ns }) = row.and_then(|row| script.quirk(row)) {
                self.add(issued_ns + ns, Task::Cancel { partition, call });
            }
        });
    }

    /// Gives a handler its first poll. Returns its answer if it is done at once. A row's number is the call's method.
    pub fn serve(
        &mut self,
        partition: usize,
        (request, queued): (&Request, Duration),
        context: &mut Context,
    ) -> Option<Answer> {
        let row = Row::called_by(request.method.0);
        if let Some(deadline_ns) = context.recorder.deadlines_ns.get(&row) {
            assert!(
                context.clock.when(request.start_by) <= deadline_ns + ROUNDING_NS,
                "row {row} may start late"
            );
        }
        context.recorder.execute(context.now_ns, (context.host, context.incarnation), row, &request.body);
        match context.script.workload.trace[row].service_ns {
            0 => return Some(answer(row, context)),
            service_ns => {
                self.add(context.now_ns + service_ns, Task::Answer { partition, row, id: request.id, queued })
            }
        }
        None
    }
}

pub(super) fn has_handler(method: Method, context: &Context) -> bool {
    context.script.quirk(Row::called_by(method.0)) != Some(Quirk::NoHandler)
}

pub(super) fn answer(row: usize, context: &Context) -> Answer {
    match context.script.quirk(row) {
        Some(Quirk::HandlerFails) => Answer::Error(format!("row {row} is meant to fail").as_str().into()),
        _ => Answer::Response(context.recorder.response(row).into()),
    }
}

pub(super) fn end(token: Token, result: Result<Bytes, Failure>, context: &mut Context) {
    match token {
        Some(row) => context.recorder.end(context.now_ns, row, result),
        None => context.recorder.connecting -= 1,
    }
}

#[cfg(test)]
#[path = "application_tests.rs"]
mod tests;
