//! A serving shard. It brings each packet, answer and timer to its channel.
//!
//! What must stay true: no call is handed out before its channel's watermark has been stored above it (rule S8).

mod acceptor;
mod inbound;
mod long;
mod room;
mod served;
mod unpacking;
mod work;

use std::collections::hash_map::Entry;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use zerocopy::IntoBytes;

pub use self::acceptor::Acceptor;
use self::inbound::{Context, Inbound};
use self::room::Room;
pub use self::unpacking::Unpacking;
use self::work::Requests;
pub use self::work::{Accepted, Announced, BundleId, Work};
pub use super::block::Answer;
use super::outbox::{Channels, Outbox};
use crate::MAX_TIMEOUT;
use crate::counters::Counters;
use crate::express::channel::Channel;
use crate::express::server::addresses::open_from_caller;
use crate::express::{Pool, Read, Sends};
use crate::handoff::{Report, ToBulk, ToExpress};
use crate::path::Path;
use crate::timers::{TIMERS_PER_PASS, Timers};
use crate::units::{Priority, SessionId, Time};
use crate::wire::bundle::{Frame, Says};
use crate::wire::handshake::Reset;
use crate::wire::{Dropped, Sealed, SessionHeader, Transmit, kind};

/// A channel's sweeps are at least this far apart, so a handler is told of its deadline up to so late (P14).
const MIN_SWEEP_GAP: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    Sweep(SessionId),
    /// A session that this shard welcomed may have expired.
    Session(SessionId),
}

/// One serving shard of an endpoint.
pub struct Server {
    acceptor: Arc<Acceptor>,
    /// It is told that our callers are alive.
    pub(super) monitor: Arc<super::Monitor>,
    index: usize,
    /// Boxed, so that little is moved when the table grows.
    channels: FxHashMap<SessionId, Box<Inbound>>,
    /// What they may hold between them, and what they do.
    may_hold: usize,
    holds: usize,
    /// When each session that this shard welcomed is next reviewed.
    sessions: FxHashMap<SessionId, Time>,
    timers: Timers<Timer>,
    outbox: Outbox,
    pool: Pool,
    work: Work,
    counters: Counters,
    /// Where a packet's frames are decrypted.
    scratch: Box<[u8]>,
}

impl Server {
    /// The shard with this `index` among those that share `acceptor`.
    pub fn new(acceptor: Arc<Acceptor>, index: usize) -> Self {
        let scratch = vec![0; acceptor.config().max_mtu()].into();
        let (channels, sessions, timers, outbox, pool, work, counters) = Default::default();
        let may_hold = acceptor.config().held_bytes(acceptor.config().partitions);
        Self {
            acceptor,
            monitor: Arc::default(),
            index,
            channels,
            may_hold,
            holds: 0,
            sessions,
            timers,
            outbox,
            pool,
            work,
            counters,
            scratch,
        }
    }

    /// Takes a UDP payload with these source and destination `addresses`, which has `waited` in the socket.
    pub fn handle_packet(
        &mut self,
        now: Time,
        waited: Duration,
        addresses: (SocketAddr, SocketAddr),
        packet: &[u8],
    ) {
        self.counters.packets_received += 1;
        let handled = match packet.first().copied() {
            Some(kind::FROM_CALLER) => self.handle_frames((now, waited), addresses, packet),
            Some(kind::HELLO) => self.handle_hello(now, addresses, packet),
            _ => Err(Dropped::Malformed),
        };
        if let Err(dropped) = handled {
            dropped.count(&mut self.counters);
        }
    }

    fn handle_hello(
        &mut self,
        now: Time,
        addresses: (SocketAddr, SocketAddr),
        packet: &[u8],
    ) -> Result<(), Dropped> {
        if let Some(session) = self.acceptor.welcome(now, addresses, packet, &mut self.outbox)? {
            self.counters.sessions_opened += 1;
            self.review_session(now, session.name);
        }
        Ok(())
    }

    fn handle_frames(
        &mut self,
        (now, waited): (Time, Duration),
        addresses: (SocketAddr, SocketAddr),
        bytes: &[u8],
    ) -> Result<(), Dropped> {
        let Self {
            acceptor,
            index,
            channels,
            may_hold,
            holds,
            timers,
            outbox,
            pool,
            work,
            counters,
            scratch,
            ..
        } = self;
        let packet = Sealed::<SessionHeader>::parse(bytes)?;
        let name = SessionId(packet.header.session.get());
        let challenge = |reply, challenge: &[u8]| _ = outbox.send_handshake(reply, &[challenge]);
        let open = |channel: &mut Channel| {
            open_from_caller(channel, (now, waited), addresses, (&packet, bytes.len()), scratch, challenge)
        };
        let opened = match channels.entry(name) {
            Entry::Occupied(inbound) => {
                let inbound = inbound.into_mut();
                Some((open(&mut inbound.channel)?, inbound))
            }
            Entry::Vacant(place) => match acceptor.prepare(name) {
                Some((session, mut channel)) => {
                    let (body, slot) = (open(&mut channel)?, acceptor.open(now, name, *index)?);
                    Some((body, place.insert(Box::new(Inbound::new(channel, session, slot)))))
                }
                None => None,
            },
        };
        let Some((mut body, inbound)) = opened else {
            return reset(addresses, packet.header, bytes.len(), outbox);
        };
        timers.advance(Timer::Sweep(name), &mut inbound.due, now + MAX_TIMEOUT);
        if !inbound.session.touch(now) {
            return reset(addresses, packet.header, bytes.len(), outbox);
        }
        self.monitor.on_packet(addresses.0);
        let others_hold = *holds - inbound.holds();
        let mut cx = Context {
            now,
            config: acceptor.config(),
            room: Room(may_hold.saturating_sub(others_hold)),
            outbox,
            pool,
            work,
        };
        while let Some((frame, data)) = Frame::read(&mut body)? {
            match frame.says {
                Says::Inherit { channel, check } => {
                    let says = Says::Watermark { channel, watermark: acceptor.inherited(channel, check) };
                    cx.outbox.say(name, Priority::TOP, Frame::apart(says));
                    continue;
                }
                Says::Requests(this_try, _) => {
                    let deadline = now + this_try.time_left.saturating_sub(waited).max(MIN_SWEEP_GAP);
                    timers.advance(Timer::Sweep(name), &mut inbound.due, deadline);
                }
                _ => {}
            }
            if let Err(dropped) = inbound.handle_frame(frame, (data, waited), &mut cx) {
                dropped.count(counters);
            }
            *holds = others_hold + inbound.holds();
        }
        Ok(())
    }

    /// Answers calls of a bundle whose handlers had to wait so long to start. Each answer comes with its call's index, and those that
    /// are given together in the order of their indexes share a block. A call that has been answered or given up is ignored.
    /// Large responses are taken out of `answers`, so that whoever drops those frees nothing large.
    pub fn answer(&mut self, now: Time, bundle: BundleId, queued: Duration, answers: &mut [(usize, Answer)]) {
        self.with_inbound(now, bundle.channel, |inbound, cx| {
            inbound.answer((bundle.first, queued), answers, cx)
        });
        for (_, answer) in answers {
            if let Answer::Response(unwanted) = answer
                && unwanted.len() > crate::MAX_BATCH_BYTES
            {
                self.work.orders.discard(std::mem::take(unwanted));
            }
        }
    }

    /// Takes a report from the bulk lane.
    pub fn handle_report(&mut self, now: Time, ToExpress { id, report, .. }: ToExpress) {
        self.counters.packets_relayed += u64::from(matches!(report, Report::Relay(_)));
        let mut unused = Some(report);
        self.with_inbound(now, id.session, |inbound, cx| {
            unused = unused.take().and_then(|report| inbound.handle_report(id.seq, report, cx));
        });
        if let Some(Report::Received(request)) = unused {
            self.work.orders.discard(request);
        }
    }

    /// Takes out what the bulk lane is to do. It must get that in this sequence, and before the packets of the pass leave.
    pub fn orders(&mut self) -> impl ExactSizeIterator<Item = ToBulk> {
        self.work.orders.drain()
    }

    #[inline]
    fn with_inbound(&mut self, now: Time, name: SessionId, act: impl FnOnce(&mut Inbound, &mut Context<'_>)) {
        let Self { acceptor, channels, outbox, pool, work, .. } = self;
        if let Some(inbound) = channels.get_mut(&name) {
            let others_hold = self.holds - inbound.holds();
            let room = Room(self.may_hold.saturating_sub(others_hold));
            act(inbound, &mut Context { now, config: acceptor.config(), room, outbox, pool, work });
            self.holds = others_hold + inbound.holds();
        }
    }

    /// [Settles](Self::settle), and then [seals](Self::seal).
    pub fn finish_pass(&mut self, now: Time, read: Read, work: &mut Work, sends: &mut Sends) -> bool {
        self.settle(now, read, work);
        self.seal(sends)
    }

    /// Fires the timers that are due, and adds to `work`.
    pub fn settle(&mut self, now: Time, read: Read, work: &mut Work) {
        if !matches!(read, Read::Skipped) {
            self.handle_timeout(now);
        }
        for accepted in self.work.accepted.drain(..) {
            // A channel that has gone has taken its watermark along, so its calls must not run.
            if let Some(inbound) = self.channels.get_mut(&accepted.id.channel) {
                inbound.store_watermark();
                self.counters.requests_dispatched += accepted.calls.len() as u64;
                work.accepted.push(accepted);
            } else if let Requests::Long { body, .. } = accepted.requests {
                self.work.orders.discard(body);
            }
        }
        work.announced.append(&mut self.work.announced);
        work.stopped.append(&mut self.work.stopped);
    }

    /// Adds up to a pass's worth of packets to `sends`. Returns whether more may be waiting to be sealed.
    pub fn seal(&mut self, sends: &mut Sends) -> bool {
        let (packets, has_more) = self.outbox.seal(&mut self.channels, sends);
        self.counters.packets_sent += packets as u64;
        has_more
    }

    fn handle_timeout(&mut self, now: Time) {
        for _ in 0..TIMERS_PER_PASS {
            match self.timers.pop(now, due_of(&self.channels, &self.sessions)) {
                Some(Timer::Sweep(name)) => self.sweep(now, name),
                Some(Timer::Session(name)) => self.review_session(now, name),
                None => return,
            }
        }
    }

    fn sweep(&mut self, now: Time, name: SessionId) {
        let Entry::Occupied(mut inbound) = self.channels.entry(name) else { return };
        self.holds -= inbound.get().holds();
        let Some(expires_at) = inbound.get().session.expires_at() else {
            return inbound.remove().close(&mut self.work);
        };
        let at = inbound.get_mut().sweep(now, &mut self.work).unwrap_or(expires_at);
        self.holds += inbound.get().holds();
        self.timers.set(Timer::Sweep(name), &mut inbound.get_mut().due, at.max(now + MIN_SWEEP_GAP));
    }

    fn review_session(&mut self, now: Time, name: SessionId) {
        match self.acceptor.review(now, name) {
            Some(at) => self.timers.set(Timer::Session(name), self.sessions.entry(name).or_default(), at),
            None => {
                self.sessions.remove(&name);
                self.counters.sessions_forgotten += 1;
            }
        }
    }

    /// When something will next be due.
    pub fn poll_timeout(&mut self) -> Time {
        self.timers.next(due_of(&self.channels, &self.sessions))
    }

    /// Totals so far.
    pub fn counters(&self) -> &Counters {
        &self.counters
    }

    /// How many channels it has.
    pub fn channels(&self) -> usize {
        self.channels.len()
    }

    /// The bytes that it holds for its callers, which rule O7 bounds.
    pub fn holds(&self) -> usize {
        self.holds
    }

    /// Whether nothing at all is remembered, as after a minute of silence.
    pub fn is_empty(&self) -> bool {
        self.channels.is_empty() && self.sessions.is_empty() && self.holds == 0
    }
}

fn due_of<'a>(
    channels: &'a FxHashMap<SessionId, Box<Inbound>>,
    sessions: &'a FxHashMap<SessionId, Time>,
) -> impl Fn(Timer) -> Option<Time> + 'a {
    |timer| match timer {
        Timer::Sweep(name) => Some(channels.get(&name)?.due),
        Timer::Session(name) => sessions.get(&name).copied(),
    }
}

/// Answers a packet of an unknown session, if that has so many `bytes` that the answer is no longer (rule K7).
fn reset(
    addresses: (SocketAddr, SocketAddr),
    header: &SessionHeader,
    bytes: usize,
    outbox: &mut Outbox,
) -> Result<(), Dropped> {
    if bytes >= size_of::<Reset>() {
        let reply = Transmit::reply(addresses, Path::unpack(header.number.get()).0, header.terms);
        outbox.send_handshake(reply, &[Reset::new(header.session).as_bytes()])?;
    }
    Err(Dropped::Stray)
}

impl Channels for FxHashMap<SessionId, Box<Inbound>> {
    fn channel(&mut self, name: SessionId) -> Option<&mut Channel> {
        Some(&mut self.get_mut(&name)?.channel)
    }
}
