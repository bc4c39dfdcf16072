//! A calling shard and a serving one, as a driver sees them.

mod calling;
mod hedges;
mod serving;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use self::calling::Hooks;
use self::hedges::{Hedges, Owner};
use super::caller::{Caller, Directory, Ended, Monitor};
use super::server::{Acceptor, Answer as Reply, Server, Work};
use crate::MAX_BATCH_BYTES;
use crate::config::Config;
use crate::counters::Counters;
use crate::crypto::{Keys, expand};
use crate::express::{Event, NewCall, Paging, Read, RequestId, Sends, Sink, Watermarks};
use crate::handoff::{ToBulk, ToExpress};
use crate::route::Destination;
use crate::units::Time;
use crate::wire::Transmit;

/// What the shards of one endpoint share.
#[derive(Clone)]
pub struct Hub {
    directory: Arc<Directory>,
    acceptor: Arc<Acceptor>,
}

impl Hub {
    /// `seed` must be random, secret and never used again. `watermarks` has a place for each serving shard, and then any that a
    /// predecessor has left.
    pub fn new(config: &Config, keys: &Keys, seed: [u8; 32], watermarks: &[Option<Arc<Watermarks>>]) -> Self {
        // The first shard's file has the sessions too.
        let watermarks = watermarks.first().into_iter().chain(watermarks).cloned().collect();
        Self {
            directory: Directory::new(expand(&seed, &[b"directory"])),
            acceptor: Acceptor::new(config.clone(), keys.clone(), expand(&seed, &[b"acceptor"]), watermarks),
        }
    }

    /// Which calls are likely to move pages.
    pub fn forecast(&self, config: &Config) -> Forecast {
        Forecast {
            directory: self.directory.clone(),
            page_bytes: config.tuning.short_bytes + 1..config.max_page_bytes() + 1,
        }
    }

    /// Which peers are silent.
    pub fn monitor(&self) -> Arc<Monitor> {
        self.directory.monitor.clone()
    }
}

/// Tells a driver which calls are likely to move pages.
pub struct Forecast {
    directory: Arc<Directory>,
    page_bytes: Range<usize>,
}

impl Forecast {
    /// Whether `call` is one. It is then best made apart from short calls, and its buffer must be [plain](crate::borrow_runs).
    #[inline]
    pub fn expects_page(&self, call: &NewCall) -> bool {
        let expected = self.directory.expectations.of(call, self.page_bytes.start - 1, false);
        expected.is_some_and(|it| self.page_bytes.contains(&(it.bytes as usize)))
    }
}

/// What a partition does.
#[derive(Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Half {
    Calling,
    Serving,
}

/// One partition of an endpoint's express lane. `T` is the token by which the driver knows a call.
pub struct Express<T> {
    /// The other half has no work, and a pass leaves it out of the processor's cache.
    only: Option<Half>,
    caller: Caller<Owner<T>>,
    hedges: Hedges<T>,
    server: Server,
    hooks: Hooks<T>,
    /// What it was made from, until it has joined a [`Hub`].
    origin: Option<(Config, Keys, [u8; 32])>,
    /// The latest time that it has been told.
    now: Time,
    /// The answers that have been given since the last pass.
    answers: Vec<(RequestId, Duration, Reply)>,
    /// Kept for their memory.
    ended: Vec<Ended<Owner<T>>>,
    work: Work,
    /// For a driver that polls, and makes no passes.
    events: VecDeque<Event<T>>,
    orders: VecDeque<ToBulk>,
    transmits: VecDeque<(Transmit, Vec<u8>)>,
}

impl<T> Express<T> {
    /// A new incarnation. `seed` must be random, secret and never used again: all of at-most-once rests on that.
    /// `config` must be [valid](Config::validate).
    pub fn new(config: Config, keys: Keys, seed: [u8; 32]) -> Self {
        Self::alone((config, keys, seed), &[])
    }

    fn alone(origin: (Config, Keys, [u8; 32]), watermarks: &[Option<Arc<Watermarks>>]) -> Self {
        let hub = Hub::new(&origin.0, &origin.1, origin.2, watermarks);
        Self { origin: Some(origin.clone()), ..Self::within(&hub, origin.0, origin.1, origin.2) }
    }

    /// The same, as one of the partitions that share `hub`.
    pub fn within(hub: &Hub, config: Config, keys: Keys, seed: [u8; 32]) -> Self {
        let (hedges, hooks, origin, now, answers, ended, work, events, orders, transmits) =
            Default::default();
        let mut server = Server::new(hub.acceptor.clone(), config.partition.into());
        (server.monitor, server.intake) = (hub.directory.monitor.clone(), hub.directory.intake.clone());
        let caller = Caller::new(config, keys, seed, hub.directory.clone());
        Self {
            only: None,
            caller,
            hedges,
            server,
            hooks,
            origin,
            now,
            answers,
            ended,
            work,
            events,
            orders,
            transmits,
        }
    }

    /// Has pages that have no buffer of their own arrive in `memory`, and tells how many bytes of them its socket holds.
    pub fn receive_pages_in(&mut self, memory: Box<dyn crate::Memory>, socket_bytes: usize) {
        self.caller.receive_pages_in(memory, socket_bytes);
    }

    /// What it expects of pages.
    #[inline]
    pub fn paging(&self) -> Paging {
        if self.does(Half::Calling) { self.caller.paging() } else { Paging::Idle }
    }

    /// From now on it is given the work of only this `half`, so a pass need not look at the other.
    pub fn keep_to(&mut self, half: Half) {
        self.only = Some(half);
    }

    /// Has a lane that is [alone](Self::new) keep its watermarks for a successor, until it closes. This comes before any packet.
    pub fn keep_watermarks(&mut self, watermarks: &Arc<Watermarks>) {
        if let Some(origin) = self.origin.take() {
            *self = Self::alone(origin, &[Some(watermarks.clone())]);
        }
    }

    /// Replaces the keys. Calls under way finish on their old sessions, if their servers still accept that
    /// key.
    pub fn set_keys(&mut self, keys: Keys) {
        self.caller.set_keys(keys.clone());
        self.server.set_keys(keys);
    }

    /// Ends every call of our own at once, and tells our callers that we are going.
    pub fn close(&mut self, now: Time) {
        self.now = now;
        self.close_calls();
        self.give_answers();
        self.server.close(now);
    }

    /// Takes a UDP payload that reached the host at `arrived_at`. That may be after `now`, if the driver was held up in its
    /// pass. The packet must not seem to have come sooner than it did, or a request would lose time (rule D1), a server's clock
    /// would seem ahead (rule D4), and a round trip would seem too short.
    pub fn handle_arrival(
        &mut self,
        now: Time,
        arrived_at: Time,
        from: SocketAddr,
        to: SocketAddr,
        packet: &[u8],
    ) {
        self.now = now.max(arrived_at);
        match Destination::of(packet) {
            Destination::Caller(_) => self.caller.handle_packet((self.now, arrived_at), to, packet),
            Destination::Server(_) => {
                // A probe must not be told that a call is running when its answer has been given.
                self.give_answers();
                self.server.handle_packet(self.now, now - arrived_at, (from, to), packet);
            }
        }
    }

    /// Takes a UDP payload that has `waited` in the socket. Its requests have that much less time (rule D1).
    pub fn handle_stale_packet(
        &mut self,
        now: Time,
        waited: Duration,
        from: SocketAddr,
        to: SocketAddr,
        packet: &[u8],
    ) {
        self.handle_arrival(now, now - waited, from, to, packet);
    }

    /// Takes one UDP payload that has just arrived. `to` is the address that the socket is bound to or, on a
    /// wildcard, the packet's destination.
    pub fn handle_packet(&mut self, now: Time, from: SocketAddr, to: SocketAddr, packet: &[u8]) {
        self.handle_arrival(now, now, from, to, packet);
    }

    /// Takes a report from the bulk lane.
    pub fn handle_handoff(&mut self, now: Time, handoff: ToExpress) {
        self.now = now;
        match handoff.destination() {
            Destination::Caller(_) => self.caller.handle_report(now, handoff),
            Destination::Server(_) => {
                // A request that has been refused must not be accepted.
                self.give_answers();
                self.server.handle_report(now, handoff);
            }
        }
    }

    /// Fires the timers that are due, empties the queues into `sink`, and seals a pass's worth of packets into
    /// `sends`, which is empty. Returns whether more may be waiting to be sealed.
    pub fn finish_pass(&mut self, now: Time, read: Read, sink: &mut impl Sink<T>, sends: &mut Sends) -> bool {
        self.settle(now, read, sink);
        self.seal(sends)
    }

    /// Does all of a pass but the sealing.
    fn settle(&mut self, now: Time, read: Read, sink: &mut impl Sink<T>) {
        self.now = now;
        // Orders go before anything is sent, or a grant might reach the bulk lane ahead of the order that it is for.
        if self.does(Half::Calling) {
            self.settle_calls(read, sink);
            self.caller.orders().for_each(|order| sink.order(order));
        }
        if self.does(Half::Serving) {
            self.settle_requests(read, sink);
            self.server.orders().for_each(|order| sink.order(order));
        }
    }

    #[inline]
    fn does(&self, half: Half) -> bool {
        self.only.is_none_or(|only| only == half)
    }

    fn seal(&mut self, sends: &mut Sends) -> bool {
        (self.does(Half::Calling) && self.caller.seal(sends))
            | (self.does(Half::Serving) && self.server.seal(self.now, sends))
    }

    /// When something will next be due.
    pub fn poll_timeout(&mut self) -> Option<Time> {
        let of_calls =
            self.does(Half::Calling).then(|| self.caller.poll_timeout().min(self.hedges.poll_timeout()));
        let of_requests = self.does(Half::Serving).then(|| self.server.poll_timeout());
        of_calls.into_iter().chain(of_requests).min().filter(|&at| at != Time::NEVER)
    }

    /// Does a bounded amount of what is due.
    pub fn handle_timeout(&mut self, now: Time) {
        self.settle_into_queues(now, Read::Emptied(now));
    }

    /// The next thing for the application.
    pub fn poll_event(&mut self) -> Option<Event<T>> {
        self.settle_into_queues(self.now, Read::Skipped);
        self.events.pop_front()
    }

    /// The next thing for the bulk lane. Pass these on before sending, or a grant may get there first.
    pub fn poll_handoff(&mut self) -> Option<ToBulk> {
        self.settle_into_queues(self.now, Read::Skipped);
        self.orders.pop_front()
    }

    /// Writes the next thing to send, most urgent first.
    pub fn poll_transmit(&mut self, now: Time, buffer: &mut [u8; MAX_BATCH_BYTES]) -> Option<Transmit> {
        thread_local!(static SENDS: std::cell::RefCell<Sends> = Default::default());
        if self.transmits.is_empty() {
            self.settle_into_queues(now, Read::Skipped);
            SENDS.with_borrow_mut(|sends| {
                self.seal(sends);
                self.transmits.extend(sends.drain().map(|(transmit, bytes)| (transmit, bytes.to_vec())));
            });
        }
        let (transmit, bytes) = self.transmits.pop_front()?;
        buffer[..bytes.len()].copy_from_slice(&bytes);
        Some(transmit)
    }

    fn settle_into_queues(&mut self, now: Time, read: Read) {
        let mut queues = Queues(std::mem::take(&mut self.events), std::mem::take(&mut self.orders));
        self.settle(now, read, &mut queues);
        Queues(self.events, self.orders) = queues;
    }

    /// Totals so far.
    pub fn counters(&self) -> Counters {
        let mut sum = Counters::default();
        self.write_counters(&mut sum);
        sum
    }

    /// The same, for a driver that publishes them after each pass.
    pub fn write_counters(&self, sum: &mut Counters) {
        if !self.does(Half::Calling) {
            return sum.clone_from(self.server.counters());
        }
        sum.clone_from(self.caller.counters());
        if self.does(Half::Serving) {
            *sum += self.server.counters();
        }
        sum.hedges_sent = self.hedges.sent;
    }

    /// How many channels are open, as caller and as server.
    pub fn sessions(&self) -> usize {
        self.caller.channels() + self.server.channels()
    }

    /// How many calls have begun and not ended, as caller and as server.
    pub fn unfinished_calls(&self) -> usize {
        self.caller.open_calls() + self.unfinished_requests()
    }

    /// Whether nothing at all is remembered, as after a minute of silence.
    pub fn is_empty(&self) -> bool {
        self.caller.is_empty() && self.hedges.is_empty() && self.server.is_empty()
    }
}

struct Queues<T>(VecDeque<Event<T>>, VecDeque<ToBulk>);

impl<T> Sink<T> for Queues<T> {
    fn event(&mut self, event: Event<T>) -> Option<(RequestId, crate::Answer)> {
        self.0.push_back(event);
        None
    }

    fn order(&mut self, order: ToBulk) {
        self.1.push_back(order);
    }
}
