//! Admission by deadline: finish what fits, and refuse the rest early (rules A1 to A3).
//!
//! Every message is let in, since only trying tells what the link can do. The refusals come a tenth of a second
//! later, if the [`Overload`] is still there. A message that they spare gets a last look before half of its time is
//! gone, and stays only if it would still finish on a slower link.

use std::time::Duration;

use super::inbound::Inbound;
use super::leeway::Leeway;
use super::overload::Overload;
use super::{InboundKey, Receiver};
use crate::bulk::Shared;
use crate::bulk::capacity::Capacity;
use crate::bulk::plan::{Claim, PLAN_EVERY, Plan, Urgency};
use crate::handoff::Report;
use crate::units::{Rate, Time};

/// In a lasting overload every message would finish at its last moment, and its call would end just too late.
/// So while refusals go on, each message has to be in this much before its deadline,
const OVERLOAD_MARGIN: Duration = Duration::from_millis(25);
/// or one part in this many of its allowed time, if that is less.
const OVERLOAD_MARGIN_PARTS: u32 = 64;
/// With this many strikes a sender counts as silent. One strike may be a single lost packet.
const SILENT_STRIKES: u32 = 2;

#[derive(Default)]
pub(super) struct Admission {
    /// When to plan next. `None` once a plan has found no messages.
    due: Option<Time>,
    capacity: Capacity,
    leeway: Leeway,
    overload: Overload,
}

impl Admission {
    pub fn due(&self) -> Time {
        self.due.unwrap_or(Time::NEVER)
    }

    /// Nothing wants credit, so what arrives now does not show what the link can do.
    pub fn spoil_sample(&mut self) {
        self.capacity.spoil();
    }
}

impl Receiver {
    pub fn contested_until(&self) -> Time {
        self.admission.overload.contested_until()
    }

    /// Lets a new message in, and sees that a plan will look at it.
    pub(super) fn admit(&mut self, now: Time, key: InboundKey) {
        let message = &mut self.messages[key];
        message.let_past = self.admission.leeway.take(message.identity.layout.length);
        self.admission.due.get_or_insert(now + PLAN_EVERY);
    }

    /// Lays the messages out by deadline, refuses those that cannot fit, and reorders the rest.
    pub(super) fn plan(&mut self, now: Time, shared: &mut Shared) {
        let plan = self.lay_out(now);
        self.admission.due = (!self.messages.is_empty()).then(|| now + plan.good_for());

        // The capacity is that of the whole link, of which this lane can expect a share.
        let received_bytes = shared.counters.bulk_bytes_received + shared.siblings.received_bytes;
        let link_was_full = self.admission.capacity.sample(now, received_bytes);
        self.admission.capacity.count_marks(shared.counters.chunks_marked);
        let (capacity, stated) = (&self.admission.capacity, shared.config.goodput());
        let best = capacity.best(stated);
        self.pressure = best.map_or(0, |rate| plan.pressure(rate));
        let share = self.demand().expected_share(shared.siblings.inbound);
        let recent = capacity.recent().or(stated).map(|rate| rate.times(share)).or(self.budget.rate());

        // A plan that leaves every message out says nothing of whether they fit, so the proof stands as it is.
        if !plan.is_empty() || self.messages.is_empty() {
            self.admission.overload.on_plan(now, recent.is_some_and(|rate| !plan.fits(rate)), link_was_full);
        }
        if let Some(best) = best.map(|rate| rate.times(share)) {
            self.refuse_misfits(now, &plan, best, share, shared);
        }
        let greatest = self.set_urgencies(&plan, recent);
        self.evict_abandoned(now, shared);
        self.admission.leeway.on_plan(greatest, shared.counters.bulk_bytes_received);
        self.offer_memory();
    }

    fn lay_out(&self, now: Time) -> Plan<InboundKey> {
        let margin = if self.admission.overload.is_refusing(now) { OVERLOAD_MARGIN } else { Duration::ZERO };
        let claim = |(key, message): (InboundKey, &Inbound)| {
            let (began, deadline) = (message.identity.began, message.identity.deadline);
            let margin = margin.min((deadline - began) / OVERLOAD_MARGIN_PARTS);
            Claim { key, bytes: message.remaining_bytes(), began, deadline: deadline - margin }
        };
        // A message whose sender is silent or busy is no load on the link, and not ours to refuse.
        let moving =
            self.messages.iter().filter(|(_, message)| message.strikes < SILENT_STRIKES && !message.parked);
        Plan::new(now, moving.map(claim))
    }

    /// In an overload, refuses what would not fit even at the `best` rate that this lane can expect. When that is
    /// nothing, the contested messages get their last look, at this lane's `share` of the dependable rate.
    fn refuse_misfits(
        &mut self,
        now: Time,
        plan: &Plan<InboundKey>,
        best: Rate,
        share: f64,
        shared: &mut Shared,
    ) {
        let Admission { overload, capacity, .. } = &mut self.admission;
        // With no stated rate, a sender that is slow for a moment looks like a slow link. If no message would gain
        // by the refusals, waiting to see only makes them later.
        let may_wait =
            || shared.config.link.is_none() && !overload.is_beyond_doubt() && plan.keeps_nothing(best);
        let is_proved = overload
            .is_proved(self.budget.base_rtt().unwrap_or_default(), self.delays.queueing())
            && !may_wait();
        // A lane that is refusing goes on trimming even if its plan fits, or it would grow into the slack that a
        // sibling's refusals have made.
        let is_overloaded = overload.is_refusing(now) || (is_proved && !plan.fits(best));
        let mut misfits = if is_overloaded { plan.misfits(best) } else { Vec::new() };

        if let Some(deadline) = misfits.iter().map(|&key| self.messages[key].identity.deadline).max() {
            overload.on_refusals(now, deadline);
        }
        // Those were picked by deadline and by this lane's share, however little they lack. The last look picks better.
        misfits.retain(|&key| !self.messages[key].is_left_to_last_look(now));

        let contested_until = overload.contested_until().max(shared.siblings.contested_until);
        if misfits.is_empty()
            && now < contested_until
            && let Some(rate) = capacity.dependable(shared.config.goodput())
        {
            let has_busier_sibling = self.demand().is_less_than_one_of(shared.siblings.inbound);
            misfits = plan.misfits_at_last_look(rate.times(share), contested_until, has_busier_sibling);
        }
        if !misfits.is_empty() {
            let retry_after = plan.retry_after(best);
            misfits.into_iter().for_each(|key| self.refuse(now, key, retry_after, shared));
        }
    }

    pub(super) fn refuse(&mut self, now: Time, key: InboundKey, retry_after: Duration, shared: &mut Shared) {
        if let Some(message) = self.remove(now, key, shared) {
            shared.counters.messages_shed += 1;
            shared.report(&message.identity, Report::Refused { retry_after });
        }
    }

    /// Gives each message its urgency at the `recent` rate, if one is known. Returns the greatest of them.
    fn set_urgencies(&mut self, plan: &Plan<InboundKey>, recent: Option<Rate>) -> Urgency {
        let (mut greatest, mut short_of_time) = (Urgency::Relaxed, false);
        for (key, urgency) in recent.into_iter().flat_map(|rate| plan.urgencies(rate)) {
            greatest = greatest.max(urgency);
            short_of_time |= urgency != Urgency::Relaxed;
            if let Some(message) = self.messages.get_mut(key).filter(|message| message.urgency != urgency) {
                message.urgency = urgency;
                self.settle(key);
            }
        }
        self.budget.set_short_of_time(short_of_time);
        greatest
    }
}
