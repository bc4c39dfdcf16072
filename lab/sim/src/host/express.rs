//! The express lane, and the application's calls and answers as they reach it.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use lanebreak_proto::{
    Answer, CallHandle, Event, Express, MAX_BATCH_BYTES, MAX_TIMEOUT, Method, NewCall, Request, RequestId,
    Time, ToBulk, ToExpress, Transmit, Verdict,
};
use lanebreak_workload::Host;

use super::Context;
use super::application::{Task, start_handler};
use super::thread::Lane;
use crate::network::{LaneKind, Packet, address_of};
use crate::script::Quirk;

/// Something that the application means to do.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Chore {
    Connect(Host),
    /// A step is named by its first row.
    Issue {
        step: usize,
        row: usize,
    },
    Cancel(CallHandle),
    Answer {
        row: usize,
        id: RequestId,
    },
}

pub(super) struct ExpressLane {
    /// A call's token is its row, or `None` if it only opens a session.
    pub protocol: Express<Option<usize>>,
    pub from_bulk: VecDeque<ToExpress>,
    pub to_bulk: VecDeque<ToBulk>,
    pub to_application: Vec<Task>,
    /// Each with its true time.
    pub chores: BTreeSet<(u64, Chore)>,
}

impl ExpressLane {
    pub fn new(protocol: Express<Option<usize>>) -> Self {
        Self {
            protocol,
            from_bulk: VecDeque::new(),
            to_bulk: VecDeque::new(),
            to_application: Vec::new(),
            chores: BTreeSet::new(),
        }
    }

    /// Starts `first` and the rest of its step, which the chores that follow it name.
    fn issue(&mut self, step: usize, first: usize, due_ns: u64, context: &mut Context) {
        let mut rows = vec![first];
        while let Some(&(_, Chore::Issue { step: of, row })) = self.chores.first()
            && of == step
        {
            self.chores.pop_first();
            rows.push(row);
        }
        let Context { script, clock, now, running_since_ns, .. } = *context;
        let issued_ns = due_ns.max(running_since_ns);
        let calls = rows.into_iter().map(|row| {
            let call = NewCall {
                peer: address_of(script.workload.trace[row].dst),
                method: Method(row as u64),
                preface: Box::default(),
                body: context.recorder.issue(issued_ns, row),
                issued: clock.read(issued_ns),
                timeout: if let Some(Quirk::Timeout(timeout)) = script.quirk(row) {
                    timeout
                } else {
                    MAX_TIMEOUT
                },
                one_way: false,
                backup: script.workload.trace[row].backup.map(address_of),
                fail_fast: script.options.fail_fast,
                into: None,
            };
            (call, Some(row))
        });
        self.protocol.step(now, calls, |row, handle| {
            if let Some(Quirk::CancelledAfter { ns }) = row.and_then(|row| script.quirk(row)) {
                self.chores.insert((issued_ns + ns, Chore::Cancel(handle)));
            }
        });
    }

    fn serve(&mut self, request: Request, context: &mut Context) {
        let (row, id) = (request.method.0 as usize, request.id);
        if self.refuse_unknown(row, id, context) {
            return;
        }
        if context.is_plain() {
            return self.to_application.push(Task::Serve(request));
        }
        match start_handler(&request, context) {
            (0, _) => self.answer(row, id, context),
            (service_ns, answer) => _ = self.chores.insert((context.now_ns + service_ns, answer)),
        }
    }

    fn refuse_unknown(&mut self, row: usize, id: RequestId, context: &Context) -> bool {
        let is_unknown = context.script.quirk(row) == Some(Quirk::NoHandler);
        if is_unknown {
            self.protocol.answer(context.now, id, Answer::Verdict(Verdict::UnknownMethod));
        }
        is_unknown
    }

    fn answer(&mut self, row: usize, id: RequestId, context: &Context) {
        let answer = match context.script.quirk(row) {
            Some(Quirk::HandlerFails) => Answer::Error(format!("row {row} is meant to fail")),
            _ => Answer::Response(context.recorder.response(row)),
        };
        self.protocol.answer(context.now, id, answer);
    }
}

impl Lane for ExpressLane {
    const KIND: LaneKind = LaneKind::Express;
    const PLAIN_BATCHES_PER_TURN: usize = 16;

    fn take_orders(&mut self, context: &mut Context) {
        self.from_bulk.drain(..).for_each(|handoff| self.protocol.handle_handoff(context.now, handoff));
        while let Some(&(due_ns, chore)) =
            self.chores.first().filter(|&&(due_ns, _)| due_ns <= context.now_ns)
        {
            self.chores.pop_first();
            match chore {
                Chore::Connect(peer) => _ = self.protocol.connect(context.now, address_of(peer), None),
                Chore::Issue { step, row } => self.issue(step, row, due_ns, context),
                Chore::Cancel(handle) => self.protocol.cancel(context.now, handle),
                Chore::Answer { row, id } => self.answer(row, id, context),
            }
        }
    }

    fn handle_packet(&mut self, context: &mut Context, waited: Duration, packet: &Packet) {
        let (from, to) = (packet.cargo.source(), address_of(packet.cargo.to));
        self.protocol.handle_stale_packet(context.now, waited, from, to, packet.cargo.bytes());
    }

    fn poll_timeout(&mut self) -> Option<Time> {
        self.protocol.poll_timeout()
    }

    fn handle_timeout(&mut self, now: Time) {
        self.protocol.handle_timeout(now);
    }

    fn act(&mut self, context: &mut Context) {
        while let Some(event) = self.protocol.poll_event() {
            match event {
                Event::Ended(Some(row), result) if context.is_plain() => {
                    self.to_application.push(Task::End(row, result))
                }
                Event::Ended(Some(row), result) => context.recorder.end(context.now_ns, row, result),
                Event::Ended(None, _) => context.recorder.connecting -= 1,
                Event::Announced { id, method, .. } => {
                    _ = self.refuse_unknown(method.0 as usize, id, context)
                }
                Event::Request(request) => self.serve(request, context),
                // A handler that has started runs to its end.
                Event::Cancelled(_) => {}
            }
        }
        self.to_bulk.extend(std::iter::from_fn(|| self.protocol.poll_handoff()));
    }

    fn poll_transmit(&mut self, _: &mut Context, buffer: &mut [u8; MAX_BATCH_BYTES]) -> Option<Transmit> {
        self.protocol.poll_transmit(buffer)
    }

    fn should_read(&self, now: Time) -> bool {
        self.protocol.should_read(now)
    }

    fn next_due_ns(&mut self, context: &Context) -> Option<u64> {
        let timer = self.protocol.poll_timeout().map(|time| context.clock.when(time));
        let chore = self.chores.first().map(|&(due_ns, _)| due_ns);
        [timer, chore, self.from_bulk.front().map(|_| context.now_ns)].into_iter().flatten().min()
    }
}
