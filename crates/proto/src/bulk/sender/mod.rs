//! The sending half of the bulk lane (rules G8 and G9).
//!
//! It serves whole grants, best message first, in bursts so small and so spaced that the host's own short calls
//! find the link free. It has no timers for loss: a receiver that wants something again asks for it. Credit that it
//! cannot use soon goes back, so that the receiver can give it to someone who can.

mod outbound;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;
use slotmap::SlotMap;

use self::outbound::{Booked, Held, Outbound};
use super::capacity::Capacity;
use super::load::Demand;
use super::pacer::Pacer;
use super::plan::{Claim, PLAN_EVERY, Plan, Rank, relist};
use super::{Identity, Shared};
use crate::MAX_BATCH_BYTES;
use crate::handoff::{PeersMessage, Report};
use crate::parts::Parts;
use crate::units::{Rate, Tag, Time};
use crate::wire::bulk::Packet;
use crate::wire::{Dropped, Transmit, kind};

/// The link's time that a small burst takes: the most that a short call of ours then waits behind our own bulk.
const BURST: Duration = Duration::from_micros(18);
/// Small bursts cost every hop several times the work of full ones. So they are used only for this long after the
/// express lane has had to share the link with bulk.
const CONSIDERATE_FOR: Duration = Duration::from_millis(1);
/// Or that long for each so many of its bytes, up to a limit. Steps are many bytes at once with long gaps between.
const CONSIDERATE_BYTES: usize = 2_048;
const MAX_CONSIDERATE_FOR: Duration = Duration::from_millis(20);
/// Otherwise a burst is a full batch, unless the link is so slow that it would take longer than this.
const LONG_BURST: Duration = Duration::from_micros(55);
/// The next burst is made this long before the link needs it.
const LEAD: Duration = Duration::from_micros(3);
/// Just under the link's rate, so that any queue in front of it drains.
const PACE_PART: f64 = 0.995;
/// However much the express lane sends, it delays a burst by at most this many bursts' time.
const MAX_YIELD_BURSTS: u32 = 16;
/// A receiver that has not been heard for this long is taken to want nothing.
const RECEIVER_SILENT_AFTER: Duration = Duration::from_millis(300);
/// All receivers wait out the gap that one of them asks for, so it has a limit.
const MAX_READY_GAP: Duration = Duration::from_millis(5);
/// How many plans in a row must show an overload. More than a receiver takes, so that both do not refuse at once.
const OVERLOADED_PLANS: u32 = 15;
/// How many of the worst messages are looked at in a turn, for credit to give back.
const RETURNS_PER_TURN: usize = 8;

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
    nudges: VecDeque<(OutboundKey, Held)>,
    remaining_bytes: usize,
    /// As of the latest plan.
    pressure: usize,
    pacer: Pacer,
    /// When the latest burst left.
    served_at: Time,
    considerate_until: Time,
    /// When the next parked message may be called back, and how long to give its receiver to answer.
    next_ready_at: Time,
    ready_gap: Duration,
    plan_at: Option<Time>,
    overloaded_plans: u32,
    capacity: Capacity,
    sent_bytes: u64,
}

impl Sender {
    pub fn start(&mut self, now: Time, identity: Identity, data: Parts) {
        let (id, tag) = ((identity.peer, identity.id), identity.tag);
        let key = self.messages.insert(Outbound::new(identity, data));
        self.by_tag.insert(tag, key);
        self.by_id.insert(id, key);
        self.plan_at.get_or_insert(now + PLAN_EVERY);
        self.settle(key);
    }

    pub fn stop(&mut self, id: PeersMessage, shared: &mut Shared) {
        if let Some(&key) = self.by_id.get(&id) {
            self.remove(key, None, shared);
        }
    }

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

    /// Tells receivers that we are too busy for their credit, or ready for it again.
    pub fn signal(&mut self, now: Time, shared: &mut Shared) {
        while let Some(key) = self.overdue(now) {
            let message = &mut self.messages[key];
            if let Some(first) = message.grants.drain(..).map(|held| held.grant.number).min() {
                shared.send_bare(&message.identity, kind::BUSY, first);
                message.parked = true;
            }
            self.settle(key);
        }
        if let Some(key) = self.worth_calling_back().filter(|_| now >= self.next_ready_at) {
            let message = &mut self.messages[key];
            message.parked = false;
            shared.send_bare(&message.identity, kind::READY, message.latest_grant());
            self.next_ready_at = now + self.ready_gap;
            self.settle(key);
        }
    }

    /// A message that has been passed over for longer than its receiver is patient.
    fn overdue(&mut self, now: Time) -> Option<OutboundKey> {
        let worst = self.ready.iter().rev().take(self.ready.len().saturating_sub(1).min(RETURNS_PER_TURN));
        worst.map(|&(_, key)| key).find(|&key| {
            let message = &mut self.messages[key];
            let since = *message.passed_over_at.get_or_insert(now);
            message.grants.front().is_some_and(|held| now >= since + held.grant.patience)
        })
    }

    /// The best parked message, if nothing better is waiting to be sent.
    fn worth_calling_back(&self) -> Option<OutboundKey> {
        self.parked.first().filter(|&&(rank, _)| !self.has_better_than(rank)).map(|&(_, key)| key)
    }

    fn has_better_than(&self, rank: Rank) -> bool {
        self.ready.first().is_some_and(|&(best, _)| best < rank)
    }

    pub fn write_data(&mut self, now: Time, buffer: &mut [u8], shared: &Shared) -> Option<Transmit> {
        let pace = self.pace(shared);
        let transmit =
            self.answer_nudges(now, buffer).or_else(|| self.serve(now, shared.config.link, buffer))?;
        if let Some(rate) = pace {
            self.pacer.charge(now, transmit.wire_bytes(), rate);
        }
        self.sent_bytes += transmit.bytes as u64;
        Some(transmit)
    }

    /// Answers the next nudge, and those behind it that can go in the same send.
    fn answer_nudges(&mut self, now: Time, buffer: &mut [u8]) -> Option<Transmit> {
        let mut batch: Option<Transmit> = None;
        while let Some((key, mut held)) = self.nudges.pop_front() {
            // A sender that wakes from a pause finds many nudges for each message, and only the last still stands.
            let message = self.messages.get(key).filter(|message| !message.is_void(held.grant.number));
            let Some(message) = message else { continue };
            if batch.is_some_and(|batch| !message.can_join(&batch, &held.grant)) {
                self.nudges.push_front((key, held));
                break;
            }
            // To park a message for a nudge would only cost a `READY` later.
            let busy = message.parked && self.has_better_than(message.rank());
            let message = &mut self.messages[key];
            message.parked = busy;
            let answer =
                message.write(now, &mut held, busy, 0, &mut buffer[batch.map_or(0, |batch| batch.bytes)..]);
            batch =
                Some(batch.map_or(answer, |batch| Transmit { bytes: batch.bytes + answer.bytes, ..batch }));
            self.settle(key);
        }
        batch
    }

    fn serve(&mut self, now: Time, link: Option<Rate>, buffer: &mut [u8]) -> Option<Transmit> {
        if self.pacer.ready_at(LEAD) > now {
            return None;
        }
        let (key, mut held) = self.serving.take().or_else(|| {
            let &(_, key) = self.ready.first()?;
            Some((key, self.messages[key].grants.pop_front()?))
        })?;
        let message = &mut self.messages[key];
        (message.passed_over_at, self.served_at) = (None, now);
        let burst = if now < self.considerate_until { BURST } else { LONG_BURST };
        let limit_bytes = link.map_or(MAX_BATCH_BYTES, |rate| rate.bytes_in(burst));
        let transmit = message.write(now, &mut held, false, limit_bytes, buffer);
        self.serving = (!held.grant.chunks.is_empty()).then_some((key, held));
        self.settle(key);
        Some(transmit)
    }

    /// Leaves the link to what the express lane has sent, but never starves for it.
    pub fn yield_link(&mut self, now: Time, wire_bytes: usize, shared: &Shared) {
        let is_sending = self.has_work() || now < self.served_at + LONG_BURST * 4;
        if let Some(rate) = self.pace(shared).filter(|_| wire_bytes > 0 && is_sending) {
            let earned = CONSIDERATE_FOR.mul_f64(wire_bytes as f64 / CONSIDERATE_BYTES as f64);
            self.considerate_until = (self.considerate_until.max(now) + earned)
                .clamp(now + CONSIDERATE_FOR, now + MAX_CONSIDERATE_FOR);
            let burst = BURST.max(rate.time_for(shared.config.mtu));
            self.pacer.charge(now, wire_bytes, rate);
            self.pacer.forgive_beyond(self.served_at + burst * MAX_YIELD_BURSTS);
        }
    }

    fn pace(&self, shared: &Shared) -> Option<Rate> {
        Some(shared.config.link?.times(PACE_PART * self.demand().share(shared.siblings.outbound)))
    }

    fn has_work(&self) -> bool {
        self.serving.is_some() || !self.ready.is_empty()
    }

    pub fn handle_timeout(&mut self, now: Time, shared: &mut Shared) {
        if self.plan_at.is_some_and(|at| now >= at) {
            self.plan(now, shared);
        }
    }

    pub fn next_timeout(&self) -> Time {
        let burst = self.has_work().then(|| self.pacer.ready_at(LEAD));
        let call_back = self.worth_calling_back().map(|_| self.next_ready_at);
        [burst, call_back, self.plan_at].into_iter().flatten().min().unwrap_or(Time::NEVER)
    }

    /// Drops what has expired, and plans the rest as a receiver would (rule A4).
    fn plan(&mut self, now: Time, shared: &mut Shared) {
        let expired = self.messages.iter().filter(|(_, message)| now >= message.identity.deadline);
        for key in expired.map(|(key, _)| key).collect::<Vec<_>>() {
            self.remove(key, Some(Report::Sent), shared);
        }
        let wanted =
            |message: &Outbound| message.granted_at.is_some_and(|at| now < at + RECEIVER_SILENT_AFTER);
        let claims = self.messages.iter().filter(|(_, message)| wanted(message)).map(|(key, message)| {
            let Identity { began, deadline, .. } = message.identity;
            Claim { key, bytes: message.remaining_bytes(), began, deadline }
        });
        let plan = Plan::new(now, claims);
        self.plan_at = (!self.messages.is_empty()).then(|| now + plan.good_for());
        self.capacity.sample(now, self.sent_bytes);

        // What we have sent shows what receivers asked for, not what we could do. Only the stated rate is a limit.
        self.pressure = shared.config.goodput().map_or(0, |rate| plan.pressure(rate));
        let share = self.demand().expected_share(shared.siblings.outbound);
        let stated = shared.config.goodput().map(|rate| rate.times(share));
        let overloaded = stated.is_some_and(|rate| !plan.fits(rate));
        self.overloaded_plans = if overloaded { self.overloaded_plans + 1 } else { 0 };
        if let Some(rate) = stated.filter(|_| self.overloaded_plans >= OVERLOADED_PLANS) {
            self.overloaded_plans = 0;
            let retry_after = plan.retry_after(rate);
            for key in plan.misfits(rate) {
                shared.counters.messages_shed += 1;
                self.remove(key, Some(Report::Withdrawn { retry_after }), shared);
            }
        }
        for (key, urgency) in
            stated.or(self.capacity.best(None)).into_iter().flat_map(|rate| plan.urgencies(rate))
        {
            if let Some(message) = self.messages.get_mut(key).filter(|message| message.urgency != urgency) {
                message.urgency = urgency;
                self.settle(key);
            }
        }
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
