//! The sending half of the bulk lane (rules G8 and G9).
//!
//! It has no timers for loss: a receiver that wants something again asks for it. This file owns the state, adds and
//! removes messages, and takes their grants. [`serving`] turns grants into packets, as [`bursts`] allows.
//! [`signals`] gives back credit that cannot be used soon, and [`planning`] orders the messages by deadline.
//!
//! Whatever changes a message ends by calling [`Sender::settle`], which brings the lists and the total up to date.

mod bursts;
mod outbound;
mod planning;
mod serving;
mod signals;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;
use slotmap::SlotMap;

use self::bursts::Bursts;
use self::outbound::{Booked, Held, Outbound};
use self::planning::Planning;
use super::load::Demand;
use super::plan::{Rank, relist};
use super::{Identity, Shared};
use crate::handoff::{PeersMessage, Report};
use crate::parts::Parts;
use crate::units::{Tag, Time};
use crate::wire::bulk::Packet;
use crate::wire::{Dropped, kind};

/// The gap between two `READY`s is set by the latest grant, but delays every receiver. So it has a limit.
const MAX_READY_GAP: Duration = Duration::from_millis(5);

slotmap::new_key_type! {
    struct OutboundKey;
}

#[derive(Default)]
pub(super) struct Sender {
    messages: SlotMap<OutboundKey, Outbound>,
    by_tag: FxHashMap<Tag, OutboundKey>,
    by_id: FxHashMap<PeersMessage, OutboundKey>,
    /// Messages with grants, best first.
    ready: BTreeSet<(Rank, OutboundKey)>,
    /// Messages whose receivers wait to hear that we are ready, best first.
    parked: BTreeSet<(Rank, OutboundKey)>,
    /// The grant that has been begun. It is finished before any other.
    serving: Option<(OutboundKey, Held)>,
    /// Nudges are answered ahead of all grants, in order of arrival.
    nudges: VecDeque<(OutboundKey, Held)>,
    remaining_bytes: usize,
    /// What the latest plan gave as its [pressure](super::plan::Plan::pressure).
    pressure: usize,
    /// The next `READY` waits until then, so that the receiver of the last one has time to answer with a grant.
    next_ready_at: Time,
    ready_gap: Duration,
    bursts: Bursts,
    planning: Planning,
}

impl Sender {
    pub fn start(&mut self, now: Time, identity: Identity, data: Parts) {
        let (id, tag) = ((identity.peer, identity.id), identity.tag);
        let key = self.messages.insert(Outbound::new(identity, data));
        self.by_tag.insert(tag, key);
        self.by_id.insert(id, key);
        self.planning.begin(now);
        self.settle(key);
    }

    pub fn stop(&mut self, id: PeersMessage, shared: &mut Shared) {
        if let Some(&key) = self.by_id.get(&id) {
            self.remove(key, None, shared);
        }
    }

    /// Takes a grant that reached this host at `now`.
    pub fn handle_grant(
        &mut self,
        now: Time,
        packet: &Packet<'_>,
        shared: &mut Shared,
    ) -> Result<(), Dropped> {
        let key = *self.by_tag.get(&packet.header.tag()).ok_or(Dropped::Stray)?;
        let message = &mut self.messages[key];
        let held = message.accept(now, packet)?;
        self.ready_gap = (held.grant.patience / 2).min(MAX_READY_GAP);
        if message.has_answered(&held.grant) {
            message.parked = false;
            shared.send_bare(&message.identity, kind::READY, message.latest_grant());
        } else if held.grant.nudge {
            self.nudges.push_back((key, held));
        } else if !message.parked {
            message.grants.push_back(held);
        }
        self.settle(key);
        Ok(())
    }

    pub fn handle_done(&mut self, packet: &Packet<'_>, shared: &mut Shared) -> Result<(), Dropped> {
        let key = *self.by_tag.get(&packet.header.tag()).ok_or(Dropped::Stray)?;
        packet.open(&self.messages[key].identity.grants, &mut [])?;
        self.remove(key, Some(Report::Sent), shared);
        Ok(())
    }

    pub fn next_timeout(&self) -> Time {
        let burst = self.has_work().then(|| self.bursts.next_at());
        let call_back = self.worth_calling_back().map(|_| self.next_ready_at);
        [burst, call_back, self.planning.due()].into_iter().flatten().min().unwrap_or(Time::NEVER)
    }

    /// Brings the lists and the total up to date with a message.
    fn settle(&mut self, key: OutboundKey) {
        self.book(key, self.messages[key].booking());
    }

    fn book(&mut self, key: OutboundKey, new: Booked) {
        let message = &mut self.messages[key];
        let old = std::mem::replace(&mut message.booked, new);
        message.passed_over_at.take_if(|_| new.ready.is_none());
        let entry = |rank: Option<Rank>| rank.map(|rank| (rank, key));
        relist(&mut self.ready, entry(old.ready), entry(new.ready));
        relist(&mut self.parked, entry(old.parked), entry(new.parked));
        self.remaining_bytes = self.remaining_bytes + new.remaining_bytes - old.remaining_bytes;
    }

    fn remove(&mut self, key: OutboundKey, report: Option<Report>, shared: &mut Shared) {
        self.book(key, Booked::default());
        self.serving.take_if(|(serving, _)| *serving == key);
        let Some(Outbound { identity, data, .. }) = self.messages.remove(key) else { return };
        self.by_tag.remove(&identity.tag);
        self.by_id.remove(&(identity.peer, identity.id));
        shared.memory.release(data.body);
        if let Some(report) = report {
            shared.report(&identity, report);
        }
    }

    pub fn demand(&self) -> Demand {
        Demand::new(self.remaining_bytes, self.pressure)
    }

    pub fn is_empty(&self) -> bool {
        let listed = self.by_tag.len() + self.by_id.len() + self.ready.len() + self.parked.len();
        self.messages.is_empty() && listed + self.remaining_bytes == 0
    }
}
