//! The receiving half of the bulk lane: the messages, and the books that are kept over them.
//!
//! Whatever changes a message ends by calling [`Receiver::settle`], which alone touches the totals, the lists and
//! the timer. `grants` hands out credit, `recovery` takes it back, `nudges` keeps those without any moving, and
//! `admission` plans by deadline.

mod admission;
mod budget;
mod delays;
mod grants;
mod inbound;
mod knocks;
mod ledger;
mod leeway;
mod nudges;
mod path;
mod recovery;
mod slack;
mod storage;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use rustc_hash::FxHashMap;
use slotmap::SlotMap;

use self::admission::Admission;
use self::budget::Budget;
use self::delays::Delays;
use self::inbound::{Booked, Inbound, NUDGE_AFTER};
use self::ledger::Arrival;
use self::path::Path;
use self::storage::Storage;
use super::load::Demand;
use super::memory::fetch_ahead;
use super::pacer::Pacer;
use super::plan::{Rank, relist};
use super::{Buffer, Identity, Shared};
use crate::Stall;
use crate::config::Config;
use crate::handoff::{PeersMessage, Report};
use crate::rtt::MAX_RTT;
use crate::timers::Timers;
use crate::units::{GrantNumber, Priority, Tag, Time};
use crate::wire::bulk::{Header, Packet};
use crate::wire::{Dropped, kind};

/// After so many waits in vain, a chunk of an old grant shows only that the rest are queued behind it. Granting them
/// again would double that queue, so the sender still has to answer a nudge first.
const STALE_STRIKES: u32 = 6;

slotmap::new_key_type! {
    struct InboundKey;
}

pub(super) struct Receiver {
    messages: SlotMap<InboundKey, Inbound>,
    by_tag: FxHashMap<Tag, InboundKey>,
    by_id: FxHashMap<PeersMessage, InboundKey>,
    paths: FxHashMap<SocketAddr, Path>,
    /// The best message of each sender that may have room for a grant.
    candidates: BTreeSet<(Rank, InboundKey)>,
    /// The message that the latest packets were for. It is settled once for the whole batch.
    unsettled: Option<InboundKey>,
    /// The senders that have messages due a nudge, longest due first.
    nudge_turns: BTreeSet<(Time, SocketAddr)>,
    /// The best message that has been a candidate, for as long as it is moving.
    leader: Option<InboundKey>,
    short_of_memory: Vec<InboundKey>,
    /// Sums over all messages.
    total: Booked,
    /// The credit of the messages whose lengths put them at each level.
    credit_by_level: [usize; Priority::COUNT],
    /// How many messages want credit, whether or not their senders have room.
    wanting: usize,
    /// When credit was last taken back. A sender not heard from since may be silent for the same reason.
    doubt_at: Time,
    /// When a nudge last tried the scheduled levels while they seemed shut.
    tried_scheduled_at: Time,
    /// A message whose sender is back has had to leave that try to another.
    some_await_a_try: bool,
    /// Credit was taken back from a lower level that higher ones had starved, so its chunks are still in the port.
    /// More would pile up behind them. Until the backlog has cleared, every grant rides the top scheduled level.
    lower_levels_clogged: bool,
    /// As of the latest plan.
    pressure: usize,
    budget: Budget,
    delays: Delays,
    admission: Admission,
    grant_pacer: Pacer,
    nudge_pacer: Pacer,
    /// When one of those pacers will let more go.
    paced_until: Time,
    timers: Timers<InboundKey>,
}

impl Receiver {
    pub fn new(config: &Config) -> Self {
        Self {
            messages: SlotMap::with_key(),
            by_tag: FxHashMap::default(),
            by_id: FxHashMap::default(),
            paths: FxHashMap::default(),
            candidates: BTreeSet::new(),
            unsettled: None,
            nudge_turns: BTreeSet::new(),
            short_of_memory: Vec::new(),
            total: Booked::default(),
            credit_by_level: [0; Priority::COUNT],
            wanting: 0,
            leader: None,
            doubt_at: Time(0),
            tried_scheduled_at: Time(0),
            some_await_a_try: false,
            lower_levels_clogged: false,
            pressure: 0,
            budget: Budget::new(config),
            delays: Delays::new(config.tuning.fixed_resend),
            admission: Admission::default(),
            grant_pacer: Pacer::default(),
            nudge_pacer: Pacer::default(),
            paced_until: Time::NEVER,
            timers: Timers::default(),
        }
    }

    pub fn start(
        &mut self,
        now: Time,
        identity: Identity,
        head: &[u8],
        into: Option<Box<dyn Buffer>>,
        shared: &mut Shared,
    ) {
        if into.is_none() && identity.layout.length > shared.config.memory_bytes {
            return shared.report(&identity, Report::TooLarge);
        }
        self.lower_levels_clogged &= !self.messages.is_empty() || shared.siblings.inbound.bytes > 0;
        let (id, tag) = ((identity.peer, identity.id), identity.tag);
        let lead = self.nudge_lead(shared.config.mtu);
        let path = self.paths.entry(identity.peer).or_insert_with(|| Path::new(now, tag.0));
        path.messages += 1;
        path.heard_at = now;
        let key = self.messages.insert(Inbound::new(
            now,
            identity,
            Storage::new(head, into),
            path.next_nudge(now + NUDGE_AFTER - lead),
        ));
        self.by_tag.insert(tag, key);
        self.by_id.insert(id, key);
        self.messages[key].let_past = self.admission.leeway.take(self.messages[key].identity.layout.length);
        self.admission.begin(now);
        self.settle(key);
    }

    pub fn stop(&mut self, now: Time, id: PeersMessage, shared: &mut Shared) {
        if let Some(&key) = self.by_id.get(&id) {
            self.remove(now, key, shared);
        }
    }

    pub fn handle_data(
        &mut self,
        now: Time,
        packet: &Packet<'_>,
        (marked, waited): (bool, Duration),
        shared: &mut Shared,
    ) -> Result<(), Dropped> {
        let header = packet.header;
        let key = self.find(header.tag())?;
        let message = &mut self.messages[key];
        if !message.ledger.wants(header.grant(), header.chunk()) {
            return Err(Dropped::Replayed);
        }
        // A forgery scribbles only on a chunk that is still missing, and so will be written again.
        let place = message.storage.window(message.identity.layout.bytes(header.chunk()));
        fetch_ahead(place);
        packet.open(&message.identity.data, place)?;

        let arrival = message.ledger.arrive(now, header.grant(), header.chunk());
        if now != message.progress_at {
            shared.stalls.extend(Stall::worth_telling(message.identity.peer, now - message.progress_at));
            message.progress_at = now;
        }
        shared.counters.bulk_bytes_received += packet.body.len() as u64;
        shared.counters.chunks_marked += u64::from(marked);
        shared.counters.chunks_late += u64::from(matches!(arrival, Arrival::Late(_)));
        self.budget.on_data(packet.body.len(), marked);
        self.learn(now, key, header, arrival, marked, waited);

        if self.messages[key].ledger.missing() == 0
            && let Some(Inbound { identity, ledger, storage, .. }) = self.remove(now, key, shared)
        {
            shared.send_bare(&identity, kind::DONE, ledger.next_number());
            shared.report(&identity, Report::Received(storage.finish(identity.layout.length)));
        }
        Ok(())
    }

    /// Takes from a chunk what it shows about its sender and its path.
    fn learn(
        &mut self,
        now: Time,
        key: InboundKey,
        header: &Header,
        arrival: Arrival,
        marked: bool,
        waited: Duration,
    ) {
        let message = &mut self.messages[key];
        let Some(path) = self.paths.get_mut(&message.identity.peer) else { return };
        path.on_data(marked);
        message.knocks.on_data();
        self.delays.on_data(now, header.priority());
        if arrival == Arrival::Late(None) && message.strikes == 0 && !message.parked {
            self.delays.on_reordering();
        }
        if let Arrival::First(issued) | Arrival::Late(Some(issued)) = arrival {
            let rtt = (now - issued)
                .saturating_sub(header.held() + waited)
                .clamp(Duration::from_micros(1), MAX_RTT);
            let base = match path.base_rtt {
                Some(_) if self.budget.has_cut_in_vain() => rtt,
                Some(base) => base.min(rtt),
                None => self.delays.first_base(rtt, message.identity.round_trip),
            };
            path.base_rtt = Some(base);
            path.on_answer(now, issued);
            // A nudge passes the queues that other grants wait in, so it tells only of the path.
            if !header.is_nudge() {
                self.delays.on_answer(now - issued, rtt, base);
                self.budget.on_answer(now, issued, base, rtt - base);
            }
        }
        match header.sender_is_busy() {
            true => message.park(header.grant()),
            false if header.is_nudge() => message.unpark(header.grant()),
            false => {}
        }
        message.nudge_at = path.next_nudge(now + NUDGE_AFTER);
        let is_stale = message.strikes >= STALE_STRIKES && !header.is_nudge();
        if header.priority() < Priority::TOP && !is_stale {
            (path.heard_at, message.strikes) = (now, 0);
            if self.some_await_a_try {
                self.follow_a_try(now);
            }
        } else if message.strikes > 0 {
            self.try_scheduled_soon(now, key);
        }
        if header.is_nudge() {
            self.on_nudge_answered(now, self.messages[key].identity.peer);
        }
    }

    /// Takes `BUSY` or `READY` (rule G8).
    pub fn handle_signal(
        &mut self,
        now: Time,
        packet: &Packet<'_>,
        shared: &mut Shared,
    ) -> Result<(), Dropped> {
        let key = self.find(packet.header.tag())?;
        let message = &mut self.messages[key];
        packet.open(&message.identity.data, &mut [])?;
        let number = packet.header.grant();
        if packet.header.kind == kind::READY {
            message.unpark(number);
            let Some(path) = self.paths.get_mut(&message.identity.peer) else { return Ok(()) };
            path.heard_at = now;
            if message.knocks.on_ready(number) {
                message.ledger.void_from(GrantNumber(0));
                message.nudge_at = message.nudge_at.min(now);
                self.on_nudge_answered(now, self.messages[key].identity.peer);
            }
        } else if number >= message.ready_below && message.ledger.void_from(number) > 0 {
            message.park(number);
            shared.counters.credit_returned += 1;
        }
        Ok(())
    }

    /// Finds the message that a packet is for, and leaves it to be settled later.
    fn find(&mut self, tag: Tag) -> Result<InboundKey, Dropped> {
        let key = *self.by_tag.get(&tag).ok_or(Dropped::Stray)?;
        if let Some(other) = self.unsettled.replace(key).filter(|&other| other != key) {
            self.settle(other);
        }
        Ok(key)
    }

    fn settle_all(&mut self) {
        if let Some(key) = self.unsettled.take() {
            self.settle(key);
        }
    }

    /// Brings the totals, the lists and the timer up to date with a message.
    fn settle(&mut self, key: InboundKey) {
        let Some(booking) = self.messages.get(key).map(Inbound::booking) else { return };
        self.book(key, booking);
        let at = self.next_check(&self.messages[key]);
        self.timers.advance(key, &mut self.messages[key].due, at);
    }

    fn book(&mut self, key: InboundKey, new: Booked) {
        let message = &mut self.messages[key];
        let old = std::mem::replace(&mut message.booked, new);
        let Some(path) = self.paths.get_mut(&message.identity.peer) else { return };
        let at_level = &mut self.credit_by_level[message.priority().level()];
        for credit_bytes in [&mut self.total.credit_bytes, &mut path.credit_bytes, at_level] {
            *credit_bytes = *credit_bytes + new.credit_bytes - old.credit_bytes;
        }
        for held_bytes in [&mut self.total.held_bytes, &mut path.held_bytes] {
            *held_bytes = *held_bytes + new.held_bytes - old.held_bytes;
        }
        for buffers in [&mut self.total.buffers, &mut path.buffers] {
            *buffers = *buffers + new.buffers - old.buffers;
        }
        self.total.remaining_bytes = self.total.remaining_bytes + new.remaining_bytes - old.remaining_bytes;
        self.wanting = self.wanting + usize::from(new.rank.is_some()) - usize::from(old.rank.is_some());
        relist(&mut path.wanting, old.rank.map(|rank| (rank, key)), new.rank.map(|rank| (rank, key)));
        let best = path.wanting.first().copied();
        relist(&mut self.candidates, std::mem::replace(&mut path.listed, best), best);
    }

    fn remove(&mut self, now: Time, key: InboundKey, shared: &mut Shared) -> Option<Inbound> {
        self.messages.contains_key(key).then(|| self.book(key, Booked::default()))?;
        let message = self.messages.remove(key)?;
        let Identity { id, tag, peer, .. } = message.identity;
        self.by_tag.remove(&tag);
        self.by_id.remove(&(peer, id));
        let path = self.paths.get_mut(&peer)?;
        path.messages -= 1;
        if path.messages == 0 {
            path.nudge_turn.map(|at| self.nudge_turns.remove(&(at, peer)));
            self.paths.remove(&peer);
        }
        shared.stalls.extend(Stall::worth_telling(peer, now - message.progress_at));
        if !message.storage.is_staged() {
            self.offer_memory();
        }
        Some(message)
    }

    /// The base round trip to a message's sender, or failing that a typical one.
    fn base_rtt(&self, message: &Inbound) -> Option<Duration> {
        self.paths.get(&message.identity.peer).and_then(|path| path.base_rtt).or(self.budget.base_rtt())
    }

    pub fn next_timeout(&mut self) -> Time {
        let message = self.timers.next(|key| Some(self.messages.get(key)?.due));
        message.min(self.paced_until).min(self.admission.due())
    }

    pub fn demand(&self) -> Demand {
        Demand::new(self.total.remaining_bytes, self.pressure)
            .led_by(self.leader().map(Inbound::bytes_among_lanes))
    }

    fn leader(&self) -> Option<&Inbound> {
        self.messages.get(self.leader?).filter(|message| message.is_answering())
    }

    pub fn budget_bytes(&self) -> usize {
        self.budget.bytes()
    }

    pub fn held_bytes(&self) -> usize {
        self.total.held_bytes
    }

    pub fn is_empty(&self) -> bool {
        let Booked { credit_bytes, held_bytes, remaining_bytes, .. } = self.total;
        let listed =
            self.by_tag.len() + self.by_id.len() + self.paths.len() + self.candidates.len() + self.wanting;
        self.messages.is_empty() && listed + credit_bytes + held_bytes + remaining_bytes == 0
    }
}
