//! The receiving half of the bulk lane: the messages that are on their way to us, and their senders.
//!
//! This file owns the state, and adds and removes messages. The work on it is divided among others:
//!
//! - [`grants`] hands out credit, and [`buffers`] finds a message its memory when its turn comes.
//! - [`arrivals`] takes what senders send.
//! - [`recovery`] takes back credit that has gone unanswered, and [`nudges`] keeps messages without any moving.
//! - [`gate`] holds credit back while short calls leave no room for it, and [`clog`] lowers it to let stranded
//!   chunks out.
//! - [`admission`] plans by deadline, and refuses what cannot fit.
//!
//! Whatever changes a message ends by calling [`Receiver::settle`] in [`books`], which brings the totals, the lists
//! and the timer up to date.

mod admission;
mod arrivals;
mod books;
mod budget;
mod buffers;
mod clog;
mod delays;
mod delivery;
mod gate;
mod grants;
mod inbound;
mod knocks;
mod ledger;
mod leeway;
mod nudges;
mod overload;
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
use self::books::Booked;
use self::budget::Budget;
use self::clog::Clog;
use self::delays::Delays;
use self::gate::Gate;
use self::inbound::{Inbound, NUDGE_AFTER};
use self::path::Path;
use self::storage::Storage;
use super::load::Demand;
use super::pacer::Pacer;
use super::plan::Rank;
use super::{Buffer, Identity, Shared};
use crate::Stall;
use crate::config::Config;
use crate::handoff::{PeersMessage, Report};
use crate::timers::Timers;
use crate::units::{Priority, Tag, Time};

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
    /// The message that is being served first. Unlike the best candidate, it keeps its place while its sender has
    /// no room for more credit.
    leader: Option<InboundKey>,
    /// The messages that are waiting for a buffer.
    short_of_memory: Vec<InboundKey>,
    /// Sums over all messages.
    total: Booked,
    /// The credit of the messages whose lengths put them at each level.
    credit_by_level: [usize; Priority::COUNT],
    /// How many messages want credit, whether or not their senders have room.
    wanting: usize,
    /// When credit was last taken back. A sender that has not been heard from since may be silent for the same reason.
    doubt_at: Time,
    gate: Gate,
    /// Some message would have tried the scheduled levels, but had to wait for the result of another's try.
    some_await_a_try: bool,
    clog: Clog,
    /// What the latest plan gave as its [pressure](super::plan::Plan::pressure).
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
            gate: Gate::default(),
            some_await_a_try: false,
            clog: Clog::default(),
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

    /// Takes on a message whose `head` the express lane has. It goes `into` the caller's buffer, if there is one.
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
        let (id, tag) = ((identity.peer, identity.id), identity.tag);
        let lead = self.nudge_lead(shared.config.mtu);
        let path = self.paths.entry(identity.peer).or_insert_with(|| Path::new(now, tag.0));
        path.messages += 1;
        (path.heard_at, path.answered_at) = (now, now);
        let key = self.messages.insert(Inbound::new(
            now,
            identity,
            Storage::new(head, into),
            path.next_nudge(now + NUDGE_AFTER - lead),
        ));
        self.by_tag.insert(tag, key);
        self.by_id.insert(id, key);
        self.admit(now, key);
        self.settle(key);
    }

    pub fn stop(&mut self, now: Time, id: PeersMessage, shared: &mut Shared) {
        if let Some(&key) = self.by_id.get(&id) {
            self.remove(now, key, shared);
        }
    }

    fn remove(&mut self, now: Time, key: InboundKey, shared: &mut Shared) -> Option<Inbound> {
        if !self.messages.contains_key(key) {
            return None;
        }
        self.book(key, Booked::default());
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

    /// The leader, unless it is gone or its sender is silent or busy.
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
