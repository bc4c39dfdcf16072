//! Finds out whether a deferred message lies behind the same bottleneck as those that are served (rule B6).
//!
//! The pacer and the plan take all senders to share one. If the served ones fill a slow link of their own, a message
//! that could come by another is deferred at that link's rate. So one deferred flow at a time is the **probing flow**. It has
//! credit of its own, which grows while its chunks wait far less than the others'. Behind the same bottleneck they wait
//! as long, and it ends after one chunk.
//!
//! The probing flow is not among the candidates and is hidden from the pacer, which goes on following the others' bottleneck.
//! It stays hidden until all of its credit has arrived, or the pacer would take its rate for the slow link's.
//!
//! Jitter and late threads delay a chunk too, so single chunks steer badly. Once the probing flow brings more than the
//! others' bottleneck carries, it has proved to lie behind another, and gets a controller of its own.

use std::time::Duration;

use super::Scheduler;
use super::inbound::Inbound;
use crate::MAX_BATCH_BYTES;
use crate::bulk::control::{Controller, FlowKey, RoundTrip};
use crate::bulk::fairness::FAIRNESS_AFTER;
use crate::bulk::plan::Class;
use crate::units::{Rate, Time};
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
/// A flow that brings so many times the rate of the others' bottleneck does not cross it.
const PROOF: f64 = 1.5;
/// Such a flow may still be gaining speed, so it is not futile if so many times its rate would be enough.
const HOPE: f64 = 8.0;

#[derive(Default)]
pub(super) struct ProbingFlow {
    flow: Option<FlowKey>,
    /// Its own controller, once it has proved to need one.
    controller: Option<Box<Controller>>,
    /// It gets no more grants.
    is_ending: bool,
    /// When the latest plan was, and the bytes that it has brought since.
    period: (Time, usize),
    /// The highest rate of the others' bottleneck since it began.
    others_rate: Option<Rate>,
    /// When it began, or was last fast enough to be worth going on with.
    useful_at: Time,
    /// The most credit that it may hold without a controller.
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

    /// The controller that paces a flow, if any does. For most, that is the `common` one.
    pub fn pacer_of<'a>(
        &'a mut self,
        key: FlowKey,
        common: &'a mut Controller,
    ) -> Option<&'a mut Controller> {
        if self.is(key) { self.controller.as_deref_mut() } else { Some(common) }
    }

    /// The controller whose windows a flow's losses cut.
    pub fn windows_of<'a>(&'a mut self, key: FlowKey, common: &'a mut Controller) -> &'a mut Controller {
        if self.is(key) { self.controller.as_deref_mut().unwrap_or(common) } else { common }
    }

    /// Ends a period, and returns its rate if that is more than the `common` controller's bottleneck can have carried.
    fn prove(&mut self, now: Time, common: &Controller) -> Option<Rate> {
        let (began, bytes) = std::mem::replace(&mut self.period, (now, 0));
        let rate = Rate::of(bytes, now - began);
        self.others_rate = self.others_rate.into_iter().chain(common.estimate().rate).reduce(Rate::max);
        (rate > self.others_rate?.times(PROOF)).then(|| {
            self.controller.get_or_insert_with(|| common.sibling().into());
            rate
        })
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
        self.period.1 += bytes;
        if self.controller.is_some() {
            return;
        }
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
        self.probing_flow.is_ending = !self.review_probing_flow(now);
        if !self.probing_flow.is_ending || self.probing_flow_credit_bytes() > 0 {
            return;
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
        self.probing_flow = ProbingFlow {
            flow: Some(key),
            controller: None,
            is_ending: false,
            period: (now, 0),
            others_rate: self.controller.estimate().rate,
            useful_at: now,
            limit_bytes,
            is_apart: false,
            ..self.probing_flow
        };
        self.flows.entry(key).and_modify(|flow| flow.probing_since = now);
        self.relist_flow(key);
    }

    /// Whether the probing flow is to get more grants.
    fn review_probing_flow(&mut self, now: Time) -> bool {
        let Some(message) = self.probing_flow_message().filter(|_| !self.candidates.is_empty()) else {
            return false;
        };
        let (is_deferred, bytes, time_left) =
            (message.class == Class::Deferred, message.remaining_bytes(), message.identity.deadline - now);
        let probing = &mut self.probing_flow;
        if probing
            .prove(now, &self.controller)
            .is_some_and(|rate| rate.times(HOPE).bytes_in(time_left) > bytes)
        {
            probing.useful_at = now;
        }
        if now < probing.useful_at + FUTILE_AFTER {
            return true;
        }
        if is_deferred {
            probing.rests_until = now + REST;
        }
        !is_deferred && probing.controller.is_none()
    }

    /// Credit that the probing flow's own controller has given is no part of the common one's.
    pub(super) fn tell_windows_of_grant(&mut self, key: FlowKey) {
        let apart_bytes = self.probing_flow.controller.as_ref().map(|_| self.probing_flow_credit_bytes());
        let all_bytes = match apart_bytes {
            Some(bytes) if self.probing_flow.is(key) => bytes,
            _ => self.credit_bytes - apart_bytes.unwrap_or(0),
        };
        let controller = self.probing_flow.windows_of(key, &mut self.controller);
        controller.on_grant(key, self.flows[&key].credit_bytes, all_bytes);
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
        let message =
            self.probing_flow_message().filter(|_| !self.may_be_shut_out && !self.probing_flow.is_ending)?;
        let (tag, chunk_bytes) = (message.identity.tag, message.chunk_bytes());
        let (controller, cap_bytes, quantum_bytes) = match self.probing_flow.controller.as_deref() {
            Some(own) => (own, own.cap_bytes(), own.quantum_bytes().min(MAX_BATCH_BYTES)),
            None => (&self.controller, self.probing_flow.limit_bytes, MAX_BATCH_BYTES),
        };
        let limit_bytes = cap_bytes.min(controller.window_bytes(message.flow, message.board.stripes()));
        let batch = quantum_bytes.min(limit_bytes / 2) / (chunk_bytes + BARE_BYTES);
        let (count, credit_bytes) =
            (batch.clamp(1, message.board.wanted()), self.probing_flow_credit_bytes());
        let has_room = credit_bytes == 0 || credit_bytes + count * chunk_bytes <= limit_bytes;
        (has_room && self.find_memory(tag)).then(|| self.write_scheduled_grant(now, tag, count, buffer))?
    }
}
