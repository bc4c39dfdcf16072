//! Handing out credit: to the best message whose sender has room, within the budget (rules G3 and G4).

use std::time::Duration;

use super::inbound::{Ask, Inbound, SHARD_BYTES};
use super::{InboundKey, Receiver};
use crate::bulk::Shared;

use crate::bulk::plan::Urgency;
use crate::units::{Priority, Time};

/// The most by which shorter messages may exceed the budget, while longer ones hold it.
const MAX_OVERDRAFT_BYTES: usize = 96_000;
/// So many senders are a crowd, if their messages are shards.
const CROWD: usize = 8;

impl Receiver {
    pub fn grant(&mut self, now: Time, shared: &mut Shared) {
        self.settle_all();
        self.paced_until = Time::NEVER;
        if self.messages.is_empty() {
            return self.admission.spoil_sample();
        }
        if let Some(&(rank, key)) = self.candidates.first()
            && self.leader().is_none_or(|leader| rank < leader.rank())
        {
            self.leader = Some(key);
        }
        self.budget.set_share(self.demand().share(shared.siblings.inbound));
        self.send_nudges(now, shared);
        while let Some(&(_, key)) = self.candidates.first()
            && self.grant_to(now, key, shared)
        {}
        if self.wanting == 0 {
            self.admission.spoil_sample();
        }
    }

    /// Gives the best candidate one grant, or takes it off the list. Returns whether another could have one now.
    fn grant_to(&mut self, now: Time, key: InboundKey, shared: &mut Shared) -> bool {
        let (patience, priority) = (self.patience(key), self.level_for(key));
        let budget_bytes =
            (self.budget.bytes() as f64 * self.demand().deference(shared.siblings.inbound)) as usize;
        let sender_bytes = if self.is_one_of_a_crowd(key) {
            self.budget.crowd_member_bytes()
        } else {
            self.budget.sender_bytes()
        };
        let message = &mut self.messages[key];
        let Some(path) = self.paths.get_mut(&message.identity.peer) else { return false };
        let chunk_bytes = message.identity.layout.chunk_bytes;
        // Marks cut the budget and the path's part of it both, and one chunk a round trip would be a trickle.
        let full_window = path.window(sender_bytes).max(2 * chunk_bytes);
        // Credit that was taken back may yet be spent. Until a sender has shown that its packets get through,
        // it gets one chunk, so that many can be tried at once and a pause in the network piles up little.
        let window = if path.heard_at < self.doubt_at { 0 } else { full_window };

        let count = (self.budget.grant_bytes().min(window).min(budget_bytes) / chunk_bytes)
            .clamp(1, message.ledger.ungranted());
        let bytes = count * chunk_bytes;

        if path.credit_bytes > 0 && path.credit_bytes + bytes > window {
            // It is listed again when some of its credit is spent or taken back.
            path.listed.take().map(|entry| self.candidates.remove(&entry));
            self.budget.on_limited();
            return true;
        }
        // Credit that longer messages hold may wait in the port for a long time, so some of it does not count.
        let ahead: usize = self.credit_by_level[message.priority().level()..].iter().sum();
        let excused = (self.total.credit_bytes - ahead).min(budget_bytes / 2).min(MAX_OVERDRAFT_BYTES);
        if ahead > 0 && self.total.credit_bytes - excused + bytes > budget_bytes {
            self.budget.on_limited();
            return false;
        }
        let pace = self.budget.pace();
        if let Some(at) = pace.map(|(_, burst)| self.grant_pacer.ready_at(burst)).filter(|&at| at > now) {
            self.paced_until = self.paced_until.min(at);
            self.budget.on_limited();
            return false;
        }
        if message.storage.is_staged() && window > 0 {
            let (length, limit) = (message.identity.layout.length, shared.config.memory_bytes);
            let [all, own] =
                [self.total.held_bytes, path.held_bytes].map(|held| held - message.booked.held_bytes);
            // What is only staged must not keep a message out for good, so the first always fits.
            if (all + length > limit && self.total.buffers > 0)
                || (own + length > limit / 2 && path.buffers > 0)
            {
                message.short_of_memory = true;
                self.short_of_memory.push(key);
                shared.counters.memory_waits += 1;
                self.settle(key);
                return true;
            }
            message.storage.reserve(length, &mut *shared.memory);
        }
        let granted = message.grant(now, Ask { count, priority, nudge: false, patience }, shared);
        if let Some((rate, _)) = pace {
            self.grant_pacer.charge(now, granted, rate);
        }
        self.settle(key);
        true
    }

    /// The level for a message's next grant (rule G4). One that is short of time is not raised above the rest.
    /// Those that rank behind it are lowered, which has the same effect here and none on other receivers.
    fn level_for(&self, key: InboundKey) -> Priority {
        if self.lower_levels_clogged {
            return Priority::TOP_SCHEDULED;
        }
        let message = &self.messages[key];
        let pressed = self
            .leader()
            .filter(|leader| leader.urgency >= Urgency::Pressed && leader.rank() < message.rank());
        pressed.map_or(Priority::TOP, Inbound::priority).min(message.priority())
    }

    /// Whether a message is a shard among many like it, from as many senders (rule B3).
    fn is_one_of_a_crowd(&self, key: InboundKey) -> bool {
        let length = self.messages[key].identity.layout.length;
        length >= SHARD_BYTES
            && self.candidates.len() >= CROWD
            && self.total.remaining_bytes >= CROWD * length
    }

    /// Lets the messages that were waiting for memory try again.
    pub(super) fn offer_memory(&mut self) {
        for key in std::mem::take(&mut self.short_of_memory) {
            if let Some(message) = self.messages.get_mut(key) {
                message.short_of_memory = false;
                self.settle(key);
            }
        }
    }

    /// Well short of what we would wait, so that credit comes back before it has to be taken.
    pub(super) fn patience(&self, key: InboundKey) -> Duration {
        self.delays.silence(self.base_rtt(&self.messages[key]), 0) / 3
    }
}
