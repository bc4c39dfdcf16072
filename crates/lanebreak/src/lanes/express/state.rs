//! What lies behind a partition's lock: the state machine, and the tables beside it.
//!
//! Nothing here runs the application's code or waits. Results and requests are put aside in an [`Output`], to be
//! delivered once the lock has been released.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lanebreak_proto::Accepted;
use lanebreak_proto::{
    Answer, CallHandle, Event, Express, Failure, Held, Keys, Method, NewCall, Read, Refusal, RequestId,
    Response, Sends, Sink, Time, ToBulk, ToExpress,
};

use lanebreak_proto::{Paging, take_each};

use super::Check;
use super::Partition;
use super::drain::Drain;
use super::port::Arrival;
use crate::lanes::meter::Latencies;
use crate::lanes::serve::{Bundle, Dispatcher};
use crate::lanes::slot::{Cell, Ending, Slot};
use crate::{Handler, Stats};

/// Work for a partition. Whoever has it carries it out, or else queues it for whoever holds the lock.
pub(crate) enum Command {
    Call(NewCall, Ending),
    Step(Vec<(NewCall, Ending)>),
    /// By its latch, a step whose results are taken one by one.
    Split(Slot),
    Connect(SocketAddr, Ending),
    Cancel(Slot),
    /// Where a held call goes.
    Release(CallHandle, Result<SocketAddr, Refusal>),
    /// With how long the request waited for its handler.
    Answer(RequestId, Duration, Answer),
    FromBulk(Vec<ToExpress>),
    Route(Method, Handler),
    /// With the length of a short request.
    TakeOnlyStreams(usize),
    SetKeys(Box<Keys>),
    /// Hellos to this peer may fare better now: TLS with it has ended, or TCP has reached it.
    #[cfg(feature = "tcp")]
    PairKey(SocketAddr),
    Drain(Arc<Ending>),
    /// New sessions are to be dealt among so many serving partitions.
    DealAmong(usize),
}

/// What a pass leaves to be done without the lock.
#[derive(Default)]
pub(super) struct Output {
    pub ended: Vec<(Ending, Result<Bytes, Failure>)>,
    pub cancelled: Vec<(Arc<Bundle>, u8)>,
    /// Those that the protocol has been given. Their destructors may be the application's.
    pub responses: Vec<Response>,
    pub checks: Vec<Check>,
    pub sends: Sends,
    /// Whether any request has been put among the partition's jobs.
    pub has_accepted: bool,
    /// Whether the latest pass has sent pages.
    pub has_sent_pages: bool,
    pub other_paths_seem_closed: bool,
}

pub(super) struct State {
    express: Express<Ending>,
    dispatcher: Dispatcher,
    latencies: Arc<Latencies>,
    drain: Drain,
}

impl State {
    pub fn new(express: Express<Ending>, dispatcher: Dispatcher, latencies: Arc<Latencies>) -> Self {
        Self { express, dispatcher, latencies, drain: Drain::default() }
    }

    pub fn obey(&mut self, now: Time, command: Command) {
        match command {
            Command::Call(call, ending) => self.step(now, [(call, ending)]),
            Command::Step(calls) => self.step(now, calls),
            Command::Split(latch) => latch
                .calls()
                .iter()
                .filter_map(Cell::handle)
                .for_each(|call| self.express.split_step(now, call)),
            Command::Connect(peer, ending) => {
                let slot = ending.slot().clone();
                let handle = self.express.connect_until(now, peer, slot.deadline(), ending);
                self.started(now, &slot, handle);
            }
            Command::Cancel(slot) => {
                if let Some(handle) = slot.handle() {
                    self.express.cancel(now, handle);
                }
            }
            Command::Release(call, address) => self.express.release(now, call, address),
            Command::Answer(id, queued, answer) => self.express.answer_after(now, id, queued, answer),
            Command::FromBulk(reports) => {
                reports.into_iter().for_each(|it| self.express.handle_handoff(now, it))
            }
            Command::Route(method, handler) => {
                Arc::make_mut(&mut self.dispatcher.routes).insert(Some(method), handler)
            }
            Command::TakeOnlyStreams(short_bytes) => {
                Arc::make_mut(&mut self.dispatcher.routes).draining = Some(short_bytes)
            }
            Command::SetKeys(keys) => self.express.set_keys(*keys),
            #[cfg(feature = "tcp")]
            Command::PairKey(peer) => self.express.on_pair_key(now, peer),
            Command::DealAmong(partitions) => self.express.deal_among(partitions),
            Command::Drain(ending) => {
                self.express.drain_except(self.dispatcher.routes.of_withdrawals());
                self.drain.add_waiter(now, ending);
            }
        }
    }

    pub fn respond(&mut self, now: Time, responses: &mut [Response]) {
        if !responses.is_empty() {
            self.express.respond(now, responses);
        }
    }

    fn step(&mut self, now: Time, calls: impl IntoIterator<Item = (NewCall, Ending)>) {
        let is_measured = self.latencies.are_wanted();
        let calls = calls.into_iter().inspect(|(call, ending)| {
            if let Some(backup) = call.backup {
                ending.slot().set_backup(backup);
            }
            if is_measured {
                ending.slot().timeline.measure(call);
            }
        });
        let mut cancelled = Vec::new();
        self.express.step(now, calls, |ending, handle| {
            ending.slot().set_handle(handle);
            cancelled.extend(ending.slot().is_cancelled().then_some(handle));
        });
        cancelled.into_iter().for_each(|handle| self.express.cancel(now, handle));
    }

    /// A call that was cancelled on its way here had no handle to be cancelled by.
    fn started(&mut self, now: Time, slot: &Slot, handle: CallHandle) {
        slot.set_handle(handle);
        if slot.is_cancelled() {
            self.express.cancel(now, handle);
        }
    }

    pub fn receive(&mut self, now: Time, Arrival { from, to, at }: Arrival, packet: &[u8]) {
        self.express.handle_arrival(now, at, from, to, packet);
    }

    /// Ends a pass. Returns whether there is more to send.
    pub fn finish_pass(&mut self, now: Time, read: Read, partition: &Partition, output: &mut Output) -> bool {
        self.dispatcher.tidy(now);
        if self.drain.is_out_of_patience(now) {
            // Or withdrawals could keep it from ending.
            self.dispatcher.routes.retire();
            self.express.drain();
        }
        let Self { express, dispatcher, drain, .. } = self;
        let Output { ended, cancelled, checks, sends, has_accepted, other_paths_seem_closed, .. } = output;
        *other_paths_seem_closed = express.other_paths_seem_closed();
        let (failed_legs, held) = Default::default();
        let mut events =
            Events { now, partition, dispatcher, ended, cancelled, has_accepted, failed_legs, held };
        let more = express.finish_pass(now, read, &mut events, sends);
        take_each(&mut events.failed_legs, |(call, failure)| {
            express.hedged_token(call).into_iter().for_each(|ending| ending.slot().foresee(&failure));
        });
        take_each(&mut events.held, |held| {
            if let Some((ending, is_backup)) = express.held_token(held.call) {
                checks.push(Check {
                    partition: partition.clone(),
                    slot: ending.slot().clone(),
                    is_backup,
                    held,
                });
            }
        });
        drop(events);
        // A call that is always cancelled before it can fail, as the last of a quorum is, must still move its name on.
        for (ending, result) in &*ended {
            if matches!(result, Err(Failure::NotExecuted(Refusal::Cancelled)))
                && ending.slot().peer().is_some_and(|peer| express.is_suspect(peer))
            {
                ending.slot().report_suspect();
            }
        }
        let unfinished =
            express.unfinished_requests() + drain.awaited(now, &partition.lanes().one_way_handlers);
        drain.check(now, unfinished).for_each(|waiter| ended.push((waiter, Ok(Bytes::new()))));
        more
    }

    pub fn next_timer(&mut self) -> Time {
        let timers = [self.express.poll_timeout(), self.drain.due()];
        timers.into_iter().flatten().min().unwrap_or(Time::NEVER)
    }

    pub fn room_for_calls(&mut self, now: Time, has_refused_steps: bool) -> Option<(usize, Time)> {
        if has_refused_steps {
            self.express.on_refused_steps(now);
        }
        self.express.room_for_calls(now)
    }

    pub fn paging(&self) -> Paging {
        self.express.paging()
    }

    pub fn open_calls(&self) -> usize {
        self.express.unfinished_calls()
    }

    pub fn has_open_calls(&self) -> bool {
        self.express.unfinished_calls() > 0
    }

    /// Ends every call of ours, and says goodbye to our callers. Passes must follow until all of that has been sent.
    pub fn close(&mut self, now: Time) {
        self.dispatcher.routes.retire();
        self.express.close(now);
    }

    pub fn lingers_until(&self) -> Option<Time> {
        self.express.lingers_until()
    }

    pub fn write_stats(&self, stats: &mut Stats) {
        self.express.write_counters(&mut stats.counters);
        stats.sessions = self.express.sessions();
        stats.unfinished_calls = self.express.unfinished_calls();
        stats.held_bytes = self.express.held_bytes();
    }
}

struct Events<'a> {
    now: Time,
    partition: &'a Partition,
    dispatcher: &'a mut Dispatcher,
    ended: &'a mut Vec<(Ending, Result<Bytes, Failure>)>,
    cancelled: &'a mut Vec<(Arc<Bundle>, u8)>,
    has_accepted: &'a mut bool,
    failed_legs: Vec<(CallHandle, Failure)>,
    held: Vec<Held>,
}

impl Sink<Ending> for Events<'_> {
    fn event(&mut self, event: Event<Ending>) -> Option<(RequestId, Answer)> {
        let refusal = match event {
            Event::Ended(ending, result, timing) => {
                ending.slot().timeline.on_end(self.now, timing);
                self.ended.push((ending, result));
                None
            }
            Event::LegFailed(call, failure) => {
                self.failed_legs.push((call, failure));
                None
            }
            Event::Held(held) => {
                self.held.push(held);
                None
            }
            Event::Request(_) => unreachable!("`accept` takes requests a bundle at a time"),
            Event::Announced { id, peer, key, method, head, bytes } => self
                .dispatcher
                .screen(self.partition, (peer, key), method, (head, bytes))
                .err()
                .map(|verdict| (id, verdict)),
            Event::Cancelled(id) => {
                self.cancelled.extend(self.dispatcher.cancel(id));
                None
            }
        };
        refusal.map(|(id, verdict)| (id, Answer::Verdict(verdict)))
    }

    #[inline]
    fn accept(&mut self, accepted: Accepted, mut answer: impl FnMut(RequestId, Answer)) {
        *self.has_accepted = true;
        self.dispatcher.accept(accepted, self.partition, |id, verdict| answer(id, Answer::Verdict(verdict)));
    }

    fn order(&mut self, order: ToBulk) {
        self.partition.lanes().bulk.post(order);
    }
}
