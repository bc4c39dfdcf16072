//! Admission by deadline: finish what fits, and refuse the rest early (rules A1 to A3).
//!
//! Every message is let in, since only trying tells what the link can do. The refusals come a tenth of a second
//! later, if the overload is still there. What they spare gets a last look before half its time is gone.

use std::time::Duration;

use super::Receiver;
use super::leeway::Leeway;
use super::storage::Storage;
use crate::bulk::Shared;
use crate::bulk::capacity::Capacity;
use crate::bulk::load::Demand;
use crate::bulk::plan::{Claim, PLAN_EVERY, Plan, Urgency};
use crate::handoff::Report;
use crate::units::Time;

/// For how long the link must be seen full, and still too slow, before anything is refused.
const OVERLOADED_FOR: Duration = Duration::from_millis(100);
/// Or for this many round trips if that is longer, since until then it may be the budget that is slow. Up to a limit.
const OVERLOADED_ROUNDS: u32 = 250;
const MAX_OVERLOADED_FOR: Duration = Duration::from_millis(500);
/// And for this many of the round trips that grants really take, which a queue of our own sending may lengthen.
const OVERLOADED_ANSWERS: u32 = 64;
/// An overload that comes back within this time of a refusal has never ended, and needs no new proof.
const OVERLOAD_LINGERS: Duration = Duration::from_millis(100);

/// In a lasting overload every message would finish at its last moment, and its call just too late. So each then has
/// to be in this much earlier.
const OVERLOAD_MARGIN: Duration = Duration::from_millis(25);
/// A message whose sender has been silent for this long gives up its buffer to one that waits for memory.
const ABANDONED_AFTER: Duration = Duration::from_millis(500);
/// Or for this long once it is twice that old, or a packet now and then would keep the buffer to the end.
const OLD_ABANDONED_AFTER: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Admission {
    due: Option<Time>,
    capacity: Capacity,
    pub leeway: Leeway,
    planned_at: Time,
    overloaded_for: Duration,
    refusing_until: Time,
}

impl Admission {
    pub fn begin(&mut self, now: Time) {
        self.due.get_or_insert(now + PLAN_EVERY);
    }

    pub fn due(&self) -> Time {
        self.due.unwrap_or(Time::NEVER)
    }

    pub fn spoil_sample(&mut self) {
        self.capacity.spoil();
    }

    /// Takes what a plan has found, after a full sample of the link or not. Returns whether to refuse what does not fit.
    fn judge(&mut self, now: Time, overloaded: bool, sampled: bool, learning: Duration) -> bool {
        let since_last = now - std::mem::replace(&mut self.planned_at, now);
        self.overloaded_for = match (overloaded, sampled) {
            (false, _) => Duration::ZERO,
            (true, false) => self.overloaded_for,
            // A plan that came late saw a pause, not a link.
            (true, true) => self.overloaded_for + since_last.min(OVERLOADED_FOR / 4),
        };
        let proof = learning.clamp(OVERLOADED_FOR, MAX_OVERLOADED_FOR);
        let refuse = overloaded && (self.overloaded_for >= proof || now < self.refusing_until);
        if refuse {
            (self.overloaded_for, self.refusing_until) = (Duration::ZERO, now + OVERLOAD_LINGERS);
        }
        refuse
    }
}

impl Receiver {
    pub(super) fn plan(&mut self, now: Time, shared: &mut Shared) {
        // A message whose sender is silent or busy is no load on the link, and not ours to refuse.
        let claims = self.messages.iter().filter(|(_, message)| message.strikes < 2 && !message.parked);
        let margin = if now < self.admission.refusing_until { OVERLOAD_MARGIN } else { Duration::ZERO };
        let plan = Plan::new(
            now,
            claims.map(|(key, message)| Claim {
                key,
                bytes: message.remaining_bytes(),
                began: message.identity.began,
                deadline: message.identity.deadline
                    - margin.min((message.identity.deadline - message.identity.began) / 64),
            }),
        );
        let admission = &mut self.admission;
        admission.due = (!self.messages.is_empty()).then(|| now + plan.good_for());
        let sampled = admission
            .capacity
            .sample(now, shared.counters.bulk_bytes_received + shared.siblings.received_bytes);
        if self
            .messages
            .values()
            .any(|message| message.storage.is_cold() && now < message.progress_at + PLAN_EVERY)
        {
            admission.capacity.on_cold_memory();
        }
        let stated = shared.config.goodput();
        self.pressure = admission.capacity.best(stated).map_or(0, |rate| plan.pressure(rate));
        let share =
            Demand::new(self.total.remaining_bytes, self.pressure).expected_share(shared.siblings.inbound);
        let recent =
            admission.capacity.recent().or(stated).map(|rate| rate.times(share)).or(self.budget.rate());
        let best = admission.capacity.best(stated).map(|rate| rate.times(share));

        let misfits = best.map(|rate| plan.misfits(rate)).unwrap_or_default();
        let base_rtt = self.budget.base_rtt().unwrap_or_default();
        let learning = (base_rtt * OVERLOADED_ROUNDS).max(self.delays.queueing() * OVERLOADED_ANSWERS);
        let refuse = admission.judge(now, !misfits.is_empty(), sampled, learning);
        let dependable = || Some(admission.capacity.dependable()?.times(share));
        let misfits = if refuse {
            misfits
        } else {
            plan.last_misfits(admission.refusing_until - OVERLOAD_LINGERS, dependable)
        };
        if let Some(rate) = best.filter(|_| !misfits.is_empty()) {
            let retry_after = plan.retry_after(rate);
            for message in
                misfits.into_iter().filter_map(|key| self.remove(now, key, shared)).collect::<Vec<_>>()
            {
                shared.counters.messages_shed += 1;
                shared.report(&message.identity, Report::Refused { retry_after });
            }
        }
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
        self.evict_abandoned(now, shared);
        self.admission.leeway.on_plan(greatest, shared.counters.bulk_bytes_received);
        self.offer_memory();
    }

    /// A dead sender's buffer must not keep a live one's message waiting for memory until both are late (rule A5).
    fn evict_abandoned(&mut self, now: Time, shared: &mut Shared) {
        if self.short_of_memory.is_empty() {
            return;
        }
        let abandoned = self.messages.iter().find(|(_, message)| {
            let holds_memory = matches!(message.storage, Storage::Reserved(..));
            let is_old = now >= message.identity.began + ABANDONED_AFTER * 2;
            let silence = if is_old { OLD_ABANDONED_AFTER } else { ABANDONED_AFTER };
            holds_memory && message.strikes > 0 && now >= message.progress_at + silence
        });
        if let Some(message) = abandoned.map(|(key, _)| key).and_then(|key| self.remove(now, key, shared)) {
            shared.counters.messages_shed += 1;
            shared.report(&message.identity, Report::Refused { retry_after: PLAN_EVERY });
        }
    }
}
