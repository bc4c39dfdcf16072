//! The express thread: commands and packets in, handlers run, packets out. A turn is bounded, and never
//! blocks.
//!
//! This file has the loop. `commands` carries out what other threads ask, and `events` what the protocol
//! asks.

mod commands;
mod drain;
mod events;

use std::sync::Arc;
use std::time::Duration;

use lanebreak_proto::{CallHandle, Express, Key, Keys, Time};
use lanebreak_udp::{Inbox, Socket};
use rustc_hash::FxHashMap;

pub(crate) use self::commands::Command;
use self::drain::Drain;
use super::hellos::Hellos;
use super::staleness::Staleness;
use super::station::{Station, timer_delay};
use super::warmth::warm;
use super::{ExpressShard, Lanes};
use crate::metrics::Meter;
use crate::serve::{Dispatcher, Routes};
use crate::slot::Ending;
use crate::{Lane, Polling, Stats};

/// The most batches that one read takes from the socket, and that one flush sends.
const BATCHES_PER_TURN: usize = 16;

pub(super) struct ExpressLane {
    lanes: Arc<Lanes>,
    index: usize,
    express: Express<Ending>,
    /// Our calls, by the keys of their slots, for cancelling them. A handle is not kept in its slot, since
    /// writing there would take a cache line from the thread that waits for the call.
    handles: FxHashMap<usize, CallHandle>,
    dispatcher: Dispatcher,
    meter: Meter,
    station: Station,
    has_more_to_send: bool,
    staleness: Staleness,
    turn_began: Time,
    /// The time spent in turns that did something.
    busy: Duration,
    drain: Drain,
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
            station: Station::new(socket, Some(Hellos::new(hellos)), settings.dscp, settings.express_polling),
            staleness: Staleness::new(lanes.clock.now()),
            lanes,
            index,
            handles: FxHashMap::default(),
            has_more_to_send: false,
            turn_began: Time(0),
            busy: Duration::ZERO,
            drain: Drain::default(),
        }
    }

    pub fn run(mut self) {
        let lanes = self.lanes.clone();
        let (clock, shard) = (lanes.clock, &lanes.express[self.index]);
        let mut inbox = Inbox::new(BATCHES_PER_TURN);
        let _warmth = warm(lanes.settings.express_polling, &mut inbox);
        if lanes.settings.express_polling == Polling::Briefly {
            // A short time slice gets a thread its core sooner when it wakes. A lane that never sleeps keeps
            // the usual one, because threads with different slices do not take even turns when they yield.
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

    /// Reads the socket until there are packets or mail, or until `due`.
    ///
    /// All that a lane does while it is idle is in this small loop. A thread that shares its core finds its
    /// caches cold each time it runs, and so pays again for every page that it touches.
    ///
    /// Returns the time just before the last read. If the thread lost its core after that, a later time would
    /// make timers look overdue while their answers lay unread in the socket.
    fn listen(&mut self, shard: &ExpressShard, inbox: &mut Inbox, due: Option<Time>) -> Time {
        loop {
            self.lanes.settings.on_poll.iter().for_each(|hook| hook(()));
            let now = self.lanes.clock.now();
            let is_idle = self.station.socket.receive(inbox).unwrap_or(0) == 0;
            if self.station.hellos.as_mut().is_some_and(|hellos| hellos.look(now, is_idle)) || !is_idle {
                return now;
            }
            self.staleness.emptied(now);
            if due.is_some_and(|at| now >= at) || shard.mailbox.wants_attention() {
                return now;
            }
            self.station.rest(now, &shard.mailbox, false, || due);
        }
    }

    /// Does all that is to be done after one read. Returns whether there was any work apart from timers.
    fn turn(&mut self, shard: &ExpressShard, inbox: &mut Inbox) -> bool {
        let now = self.turn_began;
        // Mail first: a route or a drain that was asked for before these packets were sent must apply to
        // them.
        let mut worked = self.take_commands(shard) | self.take_packets(inbox) | self.has_more_to_send;
        if worked {
            self.flush(shard);
        }
        if self.station.hellos.as_mut().is_some_and(|hellos| hellos.answer(now, &mut self.express)) {
            self.flush(shard);
            worked = true;
        }
        let timed_out = self.express.poll_timeout().is_some_and(|at| now >= at + timer_delay(inbox));
        if timed_out {
            self.express.handle_timeout(now);
            self.flush(shard);
            self.station.changed(now);
        }
        if worked || timed_out {
            self.busy += self.lanes.clock.now() - now;
        }
        self.drain.check(now, self.express.unfinished_requests());
        self.station.publish(now, &shard.stats, || Stats { express_busy: self.busy, ..stats(&self.express) });
        worked |= self.has_more_to_send;
        if worked {
            self.station.worked(now);
            if !self.handles.is_empty() || self.express.unfinished_requests() > 0 {
                // A response or a handler's answer is likely to come soon.
                self.station.wakefulness.expect_work_at(now);
            }
        }
        worked
    }

    fn next_timer(&mut self) -> Option<Time> {
        [self.express.poll_timeout(), self.drain.due(), self.station.publish_at()].into_iter().flatten().min()
    }

    /// Gives the packets that have been read to the protocol. Returns whether there were any.
    fn take_packets(&mut self, inbox: &mut Inbox) -> bool {
        if inbox.is_empty() {
            return false;
        }
        let now = self.lanes.clock.now();
        let wait_of = self.staleness.waits(now);
        for batch in inbox.iter_mut() {
            self.lanes.settings.watch.see(Lane::Express, &self.station.socket, &batch);
            let (waited, to) = (wait_of(batch.arrived), self.station.socket.destination_of(&batch));
            for packet in batch.bytes.chunks(batch.segment_bytes) {
                self.express.handle_stale_packet(now, waited, batch.from, to, packet);
            }
        }
        self.staleness.on_read(self.turn_began, inbox);
        true
    }

    /// Acts on all that the protocol has to say, and sends a turn's worth of packets.
    fn flush(&mut self, shard: &ExpressShard) {
        self.take_events(shard);
        while let Some(handoff) = self.express.poll_handoff() {
            self.lanes.bulk.post(handoff);
        }
        self.has_more_to_send = self.send();
    }

    /// Returns `true` if it stopped early, so that the socket is read again and others' calls do not wait for
    /// the whole of a wide step of ours.
    fn send(&mut self) -> bool {
        for _ in 0..BATCHES_PER_TURN {
            let Some(transmit) = self.express.poll_transmit(&mut self.station.buffer) else { return false };
            // If the socket is full the packets are lost. Megabytes are then waiting to leave, and the next
            // hop would drop them too.
            self.station.send(&transmit);
            self.lanes.bulk.count_express_sent(transmit.wire_bytes());
            if self.express.should_read(self.turn_began) {
                break;
            }
        }
        true
    }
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
