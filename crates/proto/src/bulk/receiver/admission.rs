//! Admission by deadline: finish what fits, and refuse the rest early (rules A1 to A3).
//!
//! Every message is let in, since only trying tells what the link can do. The refusals come a tenth of a second
//! later, if the overload is still there.

use super::Receiver;
use crate::bulk::Shared;
use crate::bulk::capacity::Capacity;
use crate::bulk::load::Demand;
use crate::bulk::plan::{Claim, PLAN_EVERY, Plan};
use crate::handoff::Report;
use crate::units::Time;

/// How many plans in a row, each after a full sample of the link, must show an overload.
const OVERLOADED_PLANS: u32 = 10;

#[derive(Default)]
pub(super) struct Admission {
    due: Option<Time>,
    capacity: Capacity,
    overloaded_plans: u32,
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
}

impl Receiver {
    pub(super) fn plan(&mut self, now: Time, shared: &mut Shared) {
        // A message whose sender is silent or busy is no load on the link, and not ours to refuse.
        let claims = self.messages.iter().filter(|(_, message)| message.strikes < 2 && !message.parked);
        let plan = Plan::new(
            now,
            claims.map(|(key, message)| Claim {
                key,
                bytes: message.remaining_bytes(),
                began: message.identity.began,
                deadline: message.identity.deadline,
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

        let misfits = best.map(|rate| plan.misfits(rate)).unwrap_or_default();
        admission.overloaded_plans =
            if misfits.is_empty() { 0 } else { admission.overloaded_plans + u32::from(sampled) };
        if let Some(rate) = best.filter(|_| admission.overloaded_plans >= OVERLOADED_PLANS) {
            admission.overloaded_plans = 0;
            let retry_after = plan.retry_after(rate);
            for message in
                misfits.into_iter().filter_map(|key| self.remove(now, key, shared)).collect::<Vec<_>>()
            {
                shared.counters.messages_shed += 1;
                shared.report(message.identity.id, Report::Refused { retry_after });
            }
        }
        for (key, urgency) in recent.into_iter().flat_map(|rate| plan.urgencies(rate)) {
            if let Some(message) = self.messages.get_mut(key).filter(|message| message.urgency != urgency) {
                message.urgency = urgency;
                self.settle(key);
            }
        }
        self.offer_memory();
    }
}
