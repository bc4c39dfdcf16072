//! The express thread: commands and packets in, handlers run, packets out. A turn is bounded, and never blocks.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use lanebreak_proto::{
    Answer, CallHandle, Event, Express, Failure, Key, Keys, Method, NewCall, RequestId, Time, ToExpress,
};
use lanebreak_udp::{Inbox, Socket};
use rustc_hash::FxHashMap;

use super::hellos::Hellos;
use super::staleness::Staleness;
use super::warmth::warm;
use super::wire::Wire;
use super::{ExpressShard, Lanes};
use crate::loans::Bundle;
use crate::metrics::Meter;
use crate::serve::{Dispatcher, Routes};
use crate::slot::{Ending, Slot};
use crate::{Handler, Lane, Polling, Stats};

const COMMANDS_PER_TURN: usize = 128;
const BATCHES_PER_TURN: usize = 16;
/// Timers wait while the socket has more, since the answer may be in it. But not for longer than this.
const MAX_TIMER_DELAY: Duration = Duration::from_millis(2);
/// A drained server stays this long after its last call, in case that call's response was lost.
const LINGER: Duration = Duration::from_millis(50);

/// What other threads ask of an express thread.
pub(crate) enum Command {
    Call(NewCall, Ending),
    Connect(SocketAddr, Ending),
    /// Calls that were made together.
    Step(Bundle),
    Cancel(Arc<Slot>),
    Answer(RequestId, Answer),
    FromBulk(ToExpress),
    Route(Method, Handler),
    SetKeys(Box<Keys>),
    Drain(Ending),
}

pub(super) struct ExpressLane {
    lanes: Arc<Lanes>,
    index: usize,
    express: Express<Ending>,
    /// Our calls, by the keys of their slots. Kept here so that starting a call touches nothing that its caller does.
    handles: FxHashMap<usize, CallHandle>,
    dispatcher: Dispatcher,
    meter: Meter,
    wire: Wire,
    wire_bytes: u64,
    has_more_to_send: bool,
    staleness: Staleness,
    turn_began: Time,
    /// The time spent in turns that did something.
    busy: Duration,
    /// Those who wait for the drain to end, and when it will if no call is left by then.
    draining: Vec<Ending>,
    drained_at: Time,
}

impl ExpressLane {
    pub fn new(
        lanes: Arc<Lanes>,
        index: usize,
        (socket, hellos): (Socket, Socket),
        keys: Keys,
        routes: Routes,
    ) -> Self {
        let settings = &lanes.settings;
        Self {
            express: Express::new(settings.config.clone(), keys, Key::generate().into()),
            dispatcher: Dispatcher::new(routes, lanes.clone(), lanes.express[index].mailbox.clone()),
            meter: Meter::new(lanes.express[index].latencies.clone(), lanes.clock),
            wire: Wire::new(socket, Some(Hellos::new(hellos)), settings.dscp, settings.express_polling),
            staleness: Staleness::new(lanes.clock.now()),
            lanes,
            index,
            handles: FxHashMap::default(),
            wire_bytes: 0,
            has_more_to_send: false,
            turn_began: Time(0),
            busy: Duration::ZERO,
            draining: Vec::new(),
            drained_at: Time(0),
        }
    }

    pub fn run(mut self) {
        let lanes = self.lanes.clone();
        let (clock, shard) = (lanes.clock, &lanes.express[self.index]);
        let mut inbox = Inbox::new(BATCHES_PER_TURN);
        let _warmth = warm(lanes.settings.express_polling, &mut inbox);
        if lanes.settings.express_polling == Polling::Briefly {
            // Not for a lane that never sleeps: threads with unlike slices do not take even turns when they yield.
            lanebreak_udp::shorten_time_slice();
        }
        let mut due = None;
        while !shard.mailbox.is_closed() {
            self.turn_began = self.listen(shard, &mut inbox, due);
            let worked = self.turn(shard, &mut inbox);
            due = if worked { Some(self.turn_began) } else { self.next_timer() };
        }
        self.express.close(clock.now());
        self.flush(shard);
        while self.has_more_to_send {
            self.flush(shard);
        }
    }

    /// Reads the socket until there are packets or mail, or it is time. All that a lane does while idle is here,
    /// since a thread that shares its core pays again for each page that it touches.
    ///
    /// Returns the time just before the last read, so that being descheduled here makes nothing look overdue.
    fn listen(&mut self, shard: &ExpressShard, inbox: &mut Inbox, due: Option<Time>) -> Time {
        loop {
            self.lanes.settings.on_poll.iter().for_each(|hook| hook(()));
            let now = self.lanes.clock.now();
            let is_idle = self.wire.socket.receive(inbox).unwrap_or(0) == 0;
            if self.wire.hellos.as_mut().is_some_and(|hellos| hellos.look(now, is_idle)) || !is_idle {
                return now;
            }
            self.staleness.emptied(now);
            if due.is_some_and(|at| now >= at) || shard.mailbox.wants_attention() {
                return now;
            }
            self.wire.rest(now, &shard.mailbox, false, || due);
        }
    }

    /// Returns whether there was anything to do but timers.
    fn turn(&mut self, shard: &ExpressShard, inbox: &mut Inbox) -> bool {
        let now = self.turn_began;
        // Mail first: a route or a drain that was asked for before these packets were sent must apply to them.
        let mut worked = self.take_commands(shard) | self.take_packets(inbox) | self.has_more_to_send;
        if worked {
            self.flush(shard);
        }
        if self.wire.hellos.as_mut().is_some_and(|hellos| hellos.answer(now, &mut self.express)) {
            self.flush(shard);
            worked = true;
        }
        let grace = if inbox.emptied_socket() { Duration::ZERO } else { MAX_TIMER_DELAY };
        let timed_out = self.express.poll_timeout().is_some_and(|at| now >= at + grace);
        if timed_out {
            self.express.handle_timeout(now);
            self.flush(shard);
            self.wire.changed(now);
        }
        if worked || timed_out {
            self.busy += self.lanes.clock.now() - now;
        }
        self.check_drained(now);
        self.wire.publish(now, &shard.stats, || Stats { express_busy: self.busy, ..stats(&self.express) });
        worked |= self.has_more_to_send;
        if worked {
            self.wire.worked(now);
            if !self.handles.is_empty() || self.express.unfinished_requests() > 0 {
                self.wire.wakefulness.expect_work_at(now);
            }
        }
        worked
    }

    fn next_timer(&mut self) -> Option<Time> {
        let drained_at = (!self.draining.is_empty()).then_some(self.drained_at);
        [self.express.poll_timeout(), drained_at, self.wire.publish_at].into_iter().flatten().min()
    }

    /// Returns whether there were any.
    fn take_packets(&mut self, inbox: &mut Inbox) -> bool {
        if inbox.is_empty() {
            return false;
        }
        let now = self.lanes.clock.now();
        let wait_of = self.staleness.waits(now);
        for batch in inbox.iter_mut() {
            self.lanes.settings.watch.see(Lane::Express, &self.wire.socket, &batch);
            let waited = wait_of(batch.arrived);
            for packet in batch.bytes.chunks(batch.segment_bytes) {
                self.express.handle_stale_packet(now, waited, batch.from, packet);
            }
        }
        if inbox.emptied_socket() {
            self.staleness.emptied(self.turn_began);
        }
        true
    }

    /// Returns whether there were any.
    fn take_commands(&mut self, shard: &ExpressShard) -> bool {
        let mut commands = std::iter::from_fn(|| shard.mailbox.take()).take(COMMANDS_PER_TURN).peekable();
        let Some(now) = commands.peek().map(|_| self.lanes.clock.now()) else { return false };
        commands.for_each(|command| self.obey(now, command));
        true
    }

    fn obey(&mut self, now: Time, command: Command) {
        match command {
            Command::Call(call, ending) => {
                self.meter.call_began(&call, &ending);
                self.start(ending, |express, ending| express.call(now, call, ending))
            }
            Command::Connect(peer, ending) => {
                self.start(ending, |express, ending| express.connect(now, peer, ending))
            }
            Command::Step(bundle) => {
                let mut calls = bundle.commands();
                read_ahead(&calls);
                calls.drain(..).for_each(|call| self.obey(now, call));
            }
            Command::Cancel(slot) => {
                if let Some(&call) = self.handles.get(&slot.key()) {
                    self.express.cancel(now, call);
                }
            }
            Command::Answer(id, answer) => {
                self.dispatcher.answered(id);
                self.answer(now, id, answer);
            }
            Command::FromBulk(handoff) => self.express.handle_handoff(now, handoff),
            Command::Route(method, handler) => self.dispatcher.routes.insert(Some(method), handler),
            Command::SetKeys(keys) => self.express.set_keys(*keys),
            Command::Drain(ending) => {
                self.express.drain();
                self.draining.push(ending);
                self.drained_at = now + LINGER;
            }
        }
    }

    fn start(&mut self, ending: Ending, begin: impl FnOnce(&mut Express<Ending>, Ending) -> CallHandle) {
        let key = ending.slot().key();
        self.handles.insert(key, begin(&mut self.express, ending.started()));
    }

    /// Acts on all that the protocol has to say, and sends a turn's worth. Then the socket is read again, so that
    /// others' calls do not wait for the whole of a wide step of ours.
    fn flush(&mut self, shard: &ExpressShard) {
        let mut dispatched = false;
        loop {
            while let Some(event) = self.express.poll_event() {
                dispatched |= self.act_on(event);
            }
            // A deferred handler may have answered already.
            if !(std::mem::take(&mut dispatched) && self.take_commands(shard)) {
                break;
            }
        }
        while let Some(handoff) = self.express.poll_handoff() {
            self.lanes.bulk[self.index % self.lanes.bulk.len()].mailbox.post(handoff);
        }
        self.has_more_to_send = true;
        for _ in 0..BATCHES_PER_TURN {
            let Some(transmit) = self.express.poll_transmit(&mut self.wire.buffer) else {
                return self.has_more_to_send = false;
            };
            // With megabytes already waiting to leave, dropping is what the next hop would do.
            self.wire.send(&transmit);
            self.wire_bytes += transmit.wire_bytes() as u64;
            shard.wire_bytes.store(self.wire_bytes, Relaxed);
            if self.express.should_read(self.turn_began) {
                return;
            }
        }
    }

    /// Returns whether a request has gone to a handler that will answer through the mailbox.
    fn act_on(&mut self, event: Event<Ending>) -> bool {
        let (id, answer) = match event {
            Event::Ended(ending, result) => {
                self.end(ending, result);
                return false;
            }
            Event::Cancelled(id) => {
                self.dispatcher.cancel(id);
                return false;
            }
            Event::Stall(stall) => {
                (self.lanes.settings.on_stall)(stall);
                return false;
            }
            Event::Announced { id, method, bytes } => {
                (id, self.dispatcher.screen(method, bytes).map(|()| None))
            }
            Event::Request(request) => {
                self.meter.request_began(&request);
                (request.id, self.dispatcher.dispatch(request))
            }
        };
        let Some(answer) = answer.unwrap_or_else(|verdict| Some(Answer::Verdict(verdict))) else {
            return true;
        };
        self.answer(self.lanes.clock.now(), id, answer);
        false
    }

    fn end(&mut self, ending: Ending, result: Result<Bytes, Failure>) {
        self.handles.remove(&ending.slot().key());
        self.meter.call_ended(&ending, &result);
        ending.end(result);
    }

    fn answer(&mut self, now: Time, id: RequestId, answer: Answer) {
        self.meter.request_answered(now, id, &answer);
        self.express.answer(now, id, answer);
    }

    fn check_drained(&mut self, now: Time) {
        if self.draining.is_empty() {
            return;
        }
        if self.express.unfinished_requests() > 0 {
            self.drained_at = now + LINGER;
        } else if now >= self.drained_at {
            self.draining.drain(..).for_each(|ending| ending.end(Ok(Bytes::new())));
        }
    }
}

/// Reads the short requests of a step once. Their cache misses then overlap, instead of stalling each seal in turn.
fn read_ahead(calls: &[Command]) {
    const LINE_BYTES: usize = 64;
    const MOST_BYTES: usize = 2_048;
    let bodies = calls
        .iter()
        .filter_map(|call| if let Command::Call(call, _) = call { Some(&call.body) } else { None });
    let lines =
        bodies.take(COMMANDS_PER_TURN).flat_map(|body| body.iter().take(MOST_BYTES).step_by(LINE_BYTES));
    std::hint::black_box(lines.fold(0, |all, byte| all ^ byte));
}

fn stats(express: &Express<Ending>) -> Stats {
    Stats {
        counters: express.counters().clone(),
        sessions: express.sessions(),
        unfinished_calls: express.unfinished_calls(),
        held_bytes: express.held_bytes(),
        ..Stats::default()
    }
}
