//! Planning by deadline, as a receiver does, but for the link that the messages leave by (rule A4).
//!
//! What a sender has sent shows what its receivers asked for, not what it could have done. So only a stated rate is
//! reason to withdraw a message. Without one, the best rate seen is used to order the messages and for nothing else.

use std::time::Duration;

use super::outbound::Outbound;
use super::{OutboundKey, Sender};
use crate::bulk::capacity::Capacity;
use crate::bulk::plan::{Claim, PLAN_EVERY, Plan};
use crate::bulk::{Identity, Shared};
use crate::handoff::Report;
use crate::units::{Rate, Time};

/// A receiver that has not been heard for this long is taken to want nothing.
const RECEIVER_SILENT_AFTER: Duration = Duration::from_millis(300);
/// How many plans in a row must show an overload. More than a receiver takes, so that both do not refuse at once.
const OVERLOADED_PLANS: u32 = 15;

#[derive(Debug, Default)]
pub(super) struct Planning {
    /// When to plan next. `None` once a plan has found no messages.
    due: Option<Time>,
    overloaded_plans: u32,
    capacity: Capacity,
    sent_bytes: u64,
}

impl Planning {
    /// Sees that a plan will look at a new message.
    pub fn begin(&mut self, now: Time) {
        self.due.get_or_insert(now + PLAN_EVERY);
    }

    pub fn due(&self) -> Option<Time> {
        self.due
    }

    pub fn on_sent(&mut self, bytes: usize) {
        self.sent_bytes += bytes as u64;
    }
}

impl Sender {
    pub fn handle_timeout(&mut self, now: Time, shared: &mut Shared) {
        if self.planning.due.is_some_and(|at| now >= at) {
            self.drop_expired(now, shared);
            self.plan(now, shared);
        }
    }

    fn drop_expired(&mut self, now: Time, shared: &mut Shared) {
        let expired = self.messages.iter().filter(|(_, message)| now >= message.identity.deadline);
        for key in expired.map(|(key, _)| key).collect::<Vec<_>>() {
            self.remove(key, Some(Report::Sent), shared);
        }
    }

    fn plan(&mut self, now: Time, shared: &mut Shared) {
        let plan = self.lay_out(now);
        self.planning.due = (!self.messages.is_empty()).then(|| now + plan.good_for());
        self.planning.capacity.sample(now, self.planning.sent_bytes);

        self.pressure = shared.config.goodput().map_or(0, |rate| plan.pressure(rate));
        let share = self.demand().expected_share(shared.siblings.outbound);
        let stated = shared.config.goodput().map(|rate| rate.times(share));
        if let Some(rate) = stated {
            self.withdraw_misfits(&plan, rate, shared);
        }
        let rate = stated.or(self.planning.capacity.best(None));
        for (key, urgency) in rate.into_iter().flat_map(|rate| plan.urgencies(rate)) {
            if let Some(message) = self.messages.get_mut(key).filter(|message| message.urgency != urgency) {
                message.urgency = urgency;
                self.settle(key);
            }
        }
    }

    fn lay_out(&self, now: Time) -> Plan<OutboundKey> {
        let is_wanted =
            |message: &Outbound| message.granted_at.is_some_and(|at| now < at + RECEIVER_SILENT_AFTER);
        let claims = self.messages.iter().filter(|(_, message)| is_wanted(message)).map(|(key, message)| {
            let Identity { began, deadline, .. } = message.identity;
            Claim { key, bytes: message.remaining_bytes(), began, deadline }
        });
        Plan::new(now, claims)
    }

    /// Gives up the messages that do not fit at `rate`, once enough plans in a row have shown that.
    fn withdraw_misfits(&mut self, plan: &Plan<OutboundKey>, rate: Rate, shared: &mut Shared) {
        let overloaded_plans = &mut self.planning.overloaded_plans;
        *overloaded_plans = if plan.fits(rate) { 0 } else { *overloaded_plans + 1 };
        if *overloaded_plans < OVERLOADED_PLANS {
            return;
        }
        *overloaded_plans = 0;
        let retry_after = plan.retry_after(rate);
        for key in plan.misfits(rate) {
            shared.counters.messages_shed += 1;
            self.remove(key, Some(Report::Withdrawn { retry_after }), shared);
        }
    }
}
