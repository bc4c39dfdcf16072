//! Admission by deadline: finish what fits, and refuse the rest early (rules A1 to A3).
//!
//! Every message is let in, since only trying tells what the link can do. The refusals come a tenth of a second
//! later, if the overload is still there. What they spare gets a last look before half its time is gone,
//! and stays only if it would still finish on a slower link.

use std::time::Duration;

use super::Receiver;
use super::leeway::Leeway;
use super::storage::Storage;
use crate::bulk::Shared;
use crate::bulk::capacity::Capacity;
use crate::bulk::load::Demand;
use crate::bulk::plan::{Claim, PLAN_EVERY, Plan, Urgency};
use crate::handoff::Report;
use crate::units::{Rate, Time};

/// For how long the link must be seen full, and still too slow, before anything is refused.
const OVERLOADED_FOR: Duration = Duration::from_millis(100);
/// Or for this many round trips if that is longer, since until then it may be the budget that is slow. Up to a limit.
const OVERLOADED_ROUNDS: u32 = 250;
const MAX_OVERLOADED_FOR: Duration = Duration::from_millis(500);
/// And for this many of the round trips that grants really take, which a queue of our own sending may lengthen.
const OVERLOADED_ANSWERS: u32 = 64;
/// For this long after a refusal the overload is taken to go on, and needs no new proof.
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
    /// Messages that are due by then have met an overload: one that was due about as late, or later, was refused.
    contested_until: Time,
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

    /// Takes whether a plan is late at the recent rate, after a full sample of the link or not.
    /// Returns whether that has lasted long enough for a better rate to have shown.
    fn is_proved(&mut self, now: Time, late: bool, sampled: bool, learning: Duration) -> bool {
        let since_last = now - std::mem::replace(&mut self.planned_at, now);
        self.overloaded_for = match (late, sampled) {
            (false, _) => Duration::ZERO,
            (true, false) => self.overloaded_for,
            // A plan that came late saw a pause, not a link.
            (true, true) => self.overloaded_for + since_last.min(OVERLOADED_FOR / 4),
        };
        self.overloaded_for >= learning.clamp(OVERLOADED_FOR, MAX_OVERLOADED_FOR)
    }

    /// Notes that an overload has cost a message with this deadline.
    fn on_overload(&mut self, now: Time, deadline: Time) {
        (self.overloaded_for, self.refusing_until) = (Duration::ZERO, now + OVERLOAD_LINGERS);
        self.contested_until = self.contested_until.max(deadline + OVERLOAD_LINGERS);
    }
}

impl Receiver {
    pub fn contested_until(&self) -> Time {
        self.admission.contested_until
    }

    pub(super) fn plan(&mut self, now: Time, shared: &mut Shared) {
        // A message whose sender is silent or busy is no load on the link, and not ours to refuse.
        let claims = self.messages.iter().filter(|(_, message)| message.strikes < 2 && !message.parked);
        let refusing = now < self.admission.refusing_until;
        let margin = if refusing { OVERLOAD_MARGIN } else { Duration::ZERO };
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
        let stated = shared.config.goodput();
        self.pressure = admission.capacity.best(stated).map_or(0, |rate| plan.pressure(rate));
        let share =
            Demand::new(self.total.remaining_bytes, self.pressure).expected_share(shared.siblings.inbound);
        let recent =
            admission.capacity.recent().or(stated).map(|rate| rate.times(share)).or(self.budget.rate());
        let best = admission.capacity.best(stated).map(|rate| rate.times(share));

        let base_rtt = self.budget.base_rtt().unwrap_or_default();
        let learning = (base_rtt * OVERLOADED_ROUNDS).max(self.delays.queueing() * OVERLOADED_ANSWERS);
        let proved = admission.is_proved(now, recent.is_some_and(|rate| !plan.fits(rate)), sampled, learning);
        // While it is refusing, a lane must not fill the slack that a sibling's refusals have made.
        let overloaded = |rate: &Rate| refusing || proved && !plan.fits(*rate);
        let mut misfits = best.filter(overloaded).map(|rate| plan.misfits(rate)).unwrap_or_default();
        let contested_until = admission.contested_until.max(shared.siblings.contested_until);
        if let Some(deadline) = misfits.iter().map(|&key| self.messages[key].identity.deadline).max() {
            admission.on_overload(now, deadline);
        } else if now < contested_until
            && let Some(rate) = admission.capacity.dependable(stated)
        {
            misfits = plan.last_misfits(rate.times(share), contested_until);
        }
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
