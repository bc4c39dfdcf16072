//! Finds out whether a deferred message lies behind the same bottleneck as those that are served (rule B6).
//!
//! The pacer and the plan take all senders to share one. If the served ones fill a slow link of their own, a message
//! that could come by another is deferred at that link's rate. So one deferred flow at a time is the **probing flow**. It has
//! credit of its own, which grows while its chunks wait far less than the others'. Behind the same bottleneck they wait
//! as long, and it ends after one chunk.
//!
//! The probing flow is not among the candidates and is hidden from the pacer, which goes on following the others' bottleneck.

use std::time::Duration;

use super::Scheduler;
use super::inbound::Inbound;
use crate::MAX_BATCH_BYTES;
use crate::bulk::control::{FlowKey, RoundTrip};
use crate::bulk::fairness::FAIRNESS_AFTER;
use crate::bulk::plan::Class;
use crate::units::Time;
use crate::wire::Transmit;
use crate::wire::bulk::BARE_BYTES;

/// The probing flow may meet one part in so many of the others' delay. Theirs may be jitter of their own, before a bottleneck
/// that it does share. Its queue there then stays well within the pacer's margin.
const DELAY_PARTS: u32 = 16;
const LEAST_DELAY: Duration = Duration::from_micros(100);
/// The others' queue may be as long as their slow link's buffer, which says nothing of the probing flow's port.
const MOST_DELAY: Duration = Duration::from_micros(500);
/// A probing flow whose message is still deferred after this long only takes what others need.
const FUTILE_AFTER: Duration = FAIRNESS_AFTER;
/// After a futile probing flow, no flow probes for this long.
const REST: Duration = FUTILE_AFTER.saturating_mul(6);

#[derive(Debug, Default)]
pub(super) struct ProbingFlow {
    flow: Option<FlowKey>,
    /// The most credit that it may hold.
    limit_bytes: usize,
    /// Whether its latest chunk did not wait where the others' do.
    is_apart: bool,
    /// How long the other flows' chunks have waited lately: anywhere, and in the network.
    others_waited: Duration,
    others_queued: Duration,
    rests_until: Time,
}

impl ProbingFlow {
    pub fn is(&self, key: FlowKey) -> bool {
        self.flow == Some(key)
    }

    /// Takes any flow's round trip. Time in hosts counts, since a sender keeps its grants while its own link is full,
    /// and since a receiver that is short of cores is a bottleneck that all share.
    pub fn on_round_trip(&mut self, key: FlowKey, trip: RoundTrip) {
        let waited = trip.whole.saturating_sub(trip.base);
        if self.is(key) {
            self.is_apart = 2 * waited < self.others_waited
                && trip.queued < (self.others_queued / DELAY_PARTS).clamp(LEAST_DELAY, MOST_DELAY);
        } else {
            self.others_waited = (7 * self.others_waited + waited) / 8;
            self.others_queued = (7 * self.others_queued + trip.queued) / 8;
        }
    }

    /// Takes `bytes` of the probing flow's credit. In a round trip its limit doubles, as far as it is used, or else halves.
    pub fn on_arrival(&mut self, bytes: usize, credit_bytes: usize, chunk_bytes: usize) {
        self.limit_bytes = match self.is_apart {
            true => (2 * credit_bytes).clamp(self.limit_bytes, self.limit_bytes + bytes),
            false => self.limit_bytes.saturating_sub(bytes / 2),
        };
        if self.limit_bytes < chunk_bytes {
            self.flow = None;
        }
    }
}

impl Scheduler {
    /// After a plan. A probing flow stays while it and others want credit. The next is the deferred flow that was one longest ago.
    pub(super) fn choose_probing_flow(&mut self, now: Time, is_laxity_low: bool) {
        if let Some(message) = self.probing_flow_message().filter(|_| !self.candidates.is_empty()) {
            if message.class != Class::Deferred
                || now < self.flows[&message.flow].probing_since + FUTILE_AFTER
            {
                return;
            }
            self.probing_flow.rests_until = now + REST;
        }
        let last = self.probing_flow.flow.take();
        last.into_iter().for_each(|key| self.relist_flow(key));
        if !is_laxity_low || now < self.probing_flow.rests_until || self.has_fixed_cap {
            return;
        }
        // The best of all is served whatever its class.
        let deferred = self.candidates.iter().skip(1).filter(|best| best.class() == Class::Deferred);
        let next = deferred
            .map(|best| &*self.messages[&best.tag])
            .filter(|message| self.can_spare_memory(message))
            .min_by_key(|message| self.flows[&message.flow].probing_since);
        let Some((key, limit_bytes)) = next.map(|message| (message.flow, message.chunk_bytes())) else {
            return;
        };
        self.probing_flow =
            ProbingFlow { flow: Some(key), limit_bytes, is_apart: false, ..self.probing_flow };
        self.flows.entry(key).and_modify(|flow| flow.probing_since = now);
        self.relist_flow(key);
    }

    /// Most probing flows find nothing, and their buffers must not keep out the messages that are on time.
    fn can_spare_memory(&self, message: &Inbound) -> bool {
        message.staged().is_none_or(|allowance| self.buffers.can_spare(&message.identity, allowance))
    }

    fn probing_flow_message(&self) -> Option<&Inbound> {
        let best = self.flows.get(&self.probing_flow.flow?)?.queue.first()?;
        Some(&*self.messages[&best.tag]).filter(|message| !message.probing.is_silent)
    }

    pub(super) fn probing_flow_credit_bytes(&self) -> usize {
        self.probing_flow.flow.and_then(|key| self.flows.get(&key)).map_or(0, |flow| flow.credit_bytes)
    }

    pub(super) fn write_probing_flow_grant(&mut self, now: Time, buffer: &mut [u8]) -> Option<Transmit> {
        let message = self.probing_flow_message().filter(|_| !self.may_be_shut_out)?;
        let (tag, chunk_bytes) = (message.identity.tag, message.chunk_bytes());
        let limit_bytes = self
            .probing_flow
            .limit_bytes
            .min(self.controller.window_bytes(message.flow, message.board.stripes()));
        let batch = MAX_BATCH_BYTES.min(limit_bytes / 2) / (chunk_bytes + BARE_BYTES);
        let (count, credit_bytes) =
            (batch.clamp(1, message.board.wanted()), self.probing_flow_credit_bytes());
        let has_room = credit_bytes == 0 || credit_bytes + count * chunk_bytes <= limit_bytes;
        (has_room && self.find_memory(tag)).then(|| self.write_scheduled_grant(now, tag, count, buffer))?
    }
}
