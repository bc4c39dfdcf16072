//! Giving credit back with `BUSY`, and asking for it again with `READY` (rule G8).
//!
//! Credit that waits here behind better messages could fill its receiver's link from another sender. A message whose
//! credit has gone back is *parked*: only its nudges are served, until nothing better is waiting.

use super::{OutboundKey, Sender};
use crate::bulk::Shared;
use crate::bulk::plan::Rank;
use crate::units::Time;
use crate::wire::kind;

/// How many of the worst messages are looked at in a turn, for credit to give back.
const RETURNS_PER_TURN: usize = 8;

impl Sender {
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

    /// A message that has been passed over for longer than its receiver is patient. The best one never is.
    fn overdue(&mut self, now: Time) -> Option<OutboundKey> {
        let worst = self.ready.iter().rev().take(self.ready.len().saturating_sub(1).min(RETURNS_PER_TURN));
        worst.map(|&(_, key)| key).find(|&key| {
            let message = &mut self.messages[key];
            let since = *message.passed_over_at.get_or_insert(now);
            message.grants.front().is_some_and(|held| now >= since + held.grant.patience)
        })
    }

    /// The best parked message, if nothing better is waiting to be sent.
    pub(super) fn worth_calling_back(&self) -> Option<OutboundKey> {
        self.parked.first().filter(|&&(rank, _)| !self.has_better_than(rank)).map(|&(_, key)| key)
    }

    /// Whether a message that ranks ahead of `rank` has grants to serve.
    pub(super) fn has_better_than(&self, rank: Rank) -> bool {
        self.ready.first().is_some_and(|&(best, _)| best < rank)
    }
}
