//! Handing out credit: to the best message whose sender has room, within the budget (rules G3 and G4).

use std::time::Duration;

use super::clog::Clog;
use super::inbound::{Ask, Inbound, SHARD_BYTES};
use super::{InboundKey, Receiver};
use crate::bulk::Shared;
use crate::bulk::plan::Urgency;
use crate::units::{Priority, Time};

/// The most by which shorter messages may exceed the budget, while longer ones hold it.
const MAX_OVERDRAFT_BYTES: usize = 96_000;
/// This many senders of shards are a crowd.
const CROWD: usize = 8;

impl Receiver {
    /// Sends the nudges that are due, and then as many grants as the budget allows.
    pub fn grant(&mut self, now: Time, shared: &mut Shared) {
        self.settle_all();
        self.paced_until = Time::NEVER;
        if self.messages.is_empty() {
            self.gate.open();
            self.clog = Clog::Clear;
            return self.admission.spoil_sample();
        }
        if let Some(&(rank, key)) = self.candidates.first()
            && self.leader().is_none_or(|leader| rank < leader.rank())
        {
            self.leader = Some(key);
        }
        self.clog.advance(now);
        self.budget.set_share(self.demand().share(shared.siblings.inbound));
        self.send_nudges(now, shared);
        while let Some(&(_, key)) = self.candidates.first()
            && self.passes_gate(now)
            && self.grant_to(now, key, shared)
        {}
        if self.wanting == 0 || self.gate.is_shut() {
            self.admission.spoil_sample();
        }
    }

    /// While the scheduled levels are shut, a grant has to wait for the next try.
    fn passes_gate(&mut self, now: Time) -> bool {
        let passes = !self.gate.is_shut() || now >= self.gate.next_try();
        if !passes {
            self.paced_until = self.paced_until.min(self.gate.next_try());
        }
        passes
    }

    /// Gives the best candidate one grant, or takes it off the list. Returns whether another could have one now.
    fn grant_to(&mut self, now: Time, key: InboundKey, shared: &mut Shared) -> bool {
        let budget_bytes =
            (self.budget.bytes() as f64 * self.demand().deference(shared.siblings.inbound)) as usize;
        let sender_bytes = self.sender_bytes(key);
        let message = &self.messages[key];
        let Some(path) = self.paths.get_mut(&message.identity.peer) else { return false };
        let chunk_bytes = message.identity.layout.chunk_bytes;
        // Credit that was taken back may yet be spent. Until a sender has shown that its packets get through,
        // it gets one chunk, so that many can be tried at once and a pause in the network piles up little.
        let is_doubted =
            path.heard_at < self.doubt_at || self.gate.is_shut() || self.clog.strands(message.priority());
        // Marks cut both the budget and the path's part of it. Together they could leave one chunk a round trip,
        // which would be a trickle.
        let window = if is_doubted { 0 } else { path.window(sender_bytes).max(2 * chunk_bytes) };
        let count = (self.budget.grant_bytes().min(window).min(budget_bytes) / chunk_bytes)
            .clamp(1, message.ledger.ungranted());
        let bytes = count * chunk_bytes;

        let is_full = path.credit_bytes > 0 && path.credit_bytes + bytes > window;
        if is_full || message.ledger.is_overdue() {
            // It is listed again when some of its credit is spent or taken back.
            path.listed.take().map(|entry| self.candidates.remove(&entry));
            self.budget.on_limited();
            return true;
        }
        if self.would_overdraw(message.priority(), bytes, budget_bytes) {
            self.budget.on_limited();
            return false;
        }
        let pace = self.budget.pace();
        if let Some(at) = pace.map(|(_, burst)| self.grant_pacer.ready_at(burst)).filter(|&at| at > now) {
            self.paced_until = self.paced_until.min(at);
            self.budget.on_limited();
            return false;
        }
        if message.storage.is_staged() && !is_doubted && !self.reserve_buffer(key, shared) {
            return true;
        }
        let ask =
            Ask { count, priority: self.level_for(key, shared), nudge: false, patience: self.patience(key) };
        let granted = self.messages[key].grant(now, ask, shared);
        if self.gate.is_shut() {
            self.gate.on_try(now);
        }
        if let Some((rate, _)) = pace {
            self.grant_pacer.charge(now, granted, rate);
        }
        self.settle(key);
        true
    }

    /// Whether `bytes` more of credit at `level` would be too much (rule B1). Credit at lower levels may wait in the
    /// port for a long time, so some of it does not count. A level with no credit at or above it may always have some.
    fn would_overdraw(&self, level: Priority, bytes: usize, budget_bytes: usize) -> bool {
        let ahead: usize = self.credit_by_level[level.level()..].iter().sum();
        let excused = (self.total.credit_bytes - ahead).min(budget_bytes / 2).min(MAX_OVERDRAFT_BYTES);
        ahead > 0 && self.total.credit_bytes - excused + bytes > budget_bytes
    }

    /// The level for a message's next grant (rule G4). A leader that is short of time is not raised above the rest.
    /// Instead those that rank behind it are lowered to its level, which has the same effect in our own port and
    /// takes nothing from other receivers.
    fn level_for(&self, key: InboundKey, shared: &Shared) -> Priority {
        let message = &self.messages[key];
        let rank = message.rank();
        let ceilings = [
            self.clog.ceiling(),
            self.pressed_leader().filter(|leader| leader.rank() < rank).map(Inbound::priority),
            shared.siblings.ceiling.filter(|_| !rank.is_ahead_of_pressed()),
        ];
        ceilings.into_iter().flatten().fold(message.priority(), Priority::min)
    }

    /// The highest level that the other lanes' longer messages may ride, since they share our port.
    pub fn ceiling(&self) -> Option<Priority> {
        // A lane that has lost its last message may sleep before it next grants, and would leave this standing.
        let draining = self.clog.ceiling().filter(|_| !self.messages.is_empty());
        self.pressed_leader().map(Inbound::priority).into_iter().chain(draining).min()
    }

    fn pressed_leader(&self) -> Option<&Inbound> {
        self.leader().filter(|leader| leader.urgency >= Urgency::Pressed)
    }

    /// The most credit for a message's sender, if its path is clear. One shard among many like it, from as many
    /// senders, gets less (rule B3).
    fn sender_bytes(&self, key: InboundKey) -> usize {
        let length = self.messages[key].identity.layout.length;
        let is_one_of_a_crowd = length >= SHARD_BYTES
            && self.candidates.len() >= CROWD
            && self.total.remaining_bytes >= CROWD * length;
        if is_one_of_a_crowd { self.budget.crowd_member_bytes() } else { self.budget.sender_bytes() }
    }

    /// How long a busy sender may keep a grant before it gives it back (rule G8). That is well short of how long
    /// we would wait for it, so that the credit comes back before it has to be taken.
    pub(super) fn patience(&self, key: InboundKey) -> Duration {
        self.delays.silence(self.base_rtt(&self.messages[key]), 0) / 3
    }
}
