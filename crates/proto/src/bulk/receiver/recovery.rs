//! Taking credit back: for chunks that later ones have overtaken, and from senders that have gone silent.
//!
//! Either way the chunks return to the ledger, and are granted again like any others (rules G6 and G7).

use std::time::Duration;

use super::delays::MAX_SILENCE;
use super::inbound::Inbound;
use super::{InboundKey, Receiver};
use crate::bulk::Shared;
use crate::timers::TIMERS_PER_TURN;
use crate::units::{Priority, Time};

/// A lower level counts as clogged once nothing has arrived on it for this long. After less it may just have a long
/// queue, which is no reason for shorter messages to give up their levels.
const CLOGGED_AFTER: Duration = Duration::from_millis(5);
/// The line for nudges can take a quarter of a second. So a message whose nudge brought nothing goes to the front
/// again, up to this many times.
const PROMPT_RETRIES: u32 = 12;
/// It gets fewer such tries if its sender has not been heard from since, and so may be dead.
const UNHEARD_RETRIES: u32 = 2;

impl Receiver {
    pub fn handle_timeout(&mut self, now: Time, shared: &mut Shared) {
        self.settle_all();
        for _ in 0..TIMERS_PER_TURN {
            let Some(key) = self.timers.pop(now, |key| Some(self.messages.get(key)?.due)) else { break };
            self.messages[key].due = Time::NEVER;
            self.check(now, key, shared);
        }
        if now >= self.admission.due() {
            self.plan(now, shared);
        }
    }

    /// When [`Self::check`] may next find something to do.
    pub(super) fn next_check(&self, message: &Inbound) -> Time {
        let at = match self.silence(message) {
            Some((since, wait)) => (since + wait).min(message.ledger.overtaken_at() + self.delays.reorder()),
            None => message.nudge_at,
        };
        at.min(message.identity.deadline)
    }

    /// Since when a message's open grants have had no answer, and how long that may last.
    fn silence(&self, message: &Inbound) -> Option<(Time, Duration)> {
        let since = message.ledger.oldest()?.issued.max(message.progress_at);
        Some((since, self.delays.silence(self.base_rtt(message), message.strikes)))
    }

    /// Does what is due for a message whose timer has fired.
    fn check(&mut self, now: Time, key: InboundKey, shared: &mut Shared) {
        if now >= self.messages[key].identity.deadline {
            self.remove(now, key, shared);
            return;
        }
        self.lose_overtaken(now, key, shared);
        if let Some((since, wait)) =
            self.silence(&self.messages[key]).filter(|&(since, wait)| now >= since + wait)
        {
            let message = &mut self.messages[key];
            let priority = message.ledger.oldest().map_or(Priority::TOP, |grant| grant.priority);
            let is_starved = now < since + MAX_SILENCE && self.delays.is_starved(now, priority, wait);
            // What a sibling lane receives is not seen here, and may ride any level.
            let may_be_passed = shared.siblings.inbound.bytes > 0 && priority < Priority::TOP_SCHEDULED;
            if is_starved || (may_be_passed && now < since + CLOGGED_AFTER) {
                // Its chunks are most likely in the port, behind higher levels, so it waits as long again.
                // `settle` would set the timer back to the wait that is already over.
                let booking = message.booking();
                self.timers.set(key, &mut message.due, (now + wait).min(message.identity.deadline));
                return self.book(key, booking);
            }
            let was_passed = may_be_passed || self.delays.was_passed(priority, since);
            let is_unserved = now >= self.delays.served_at(priority) + CLOGGED_AFTER;
            if was_passed && is_unserved {
                self.clog.on_starved(now, priority);
            }
            self.reclaim(now, key, since, shared);
        }
        self.queue_nudge_if_due(now, key);
        self.settle(key);
    }

    /// Gives up the chunks that later ones overtook, if they have had their time to arrive out of order (rule G6).
    fn lose_overtaken(&mut self, now: Time, key: InboundKey, shared: &mut Shared) {
        let message = &mut self.messages[key];
        let lost = message.ledger.lose_overtaken(now, self.delays.reorder());
        if lost > 0 {
            shared.counters.chunks_lost += lost as u64;
            self.budget.on_loss(lost * message.identity.layout.chunk_bytes, self.delays.reorder());
            self.delays.on_loss();
        }
    }

    fn queue_nudge_if_due(&mut self, now: Time, key: InboundKey) {
        let message = &self.messages[key];
        if message.ledger.oldest().is_none() && now >= message.nudge_at {
            let path = self.paths.get(&message.identity.peer);
            let sender_lives = path.is_some_and(|path| path.answered_at > message.progress_at);
            let tries = if sender_lives { PROMPT_RETRIES } else { UNHEARD_RETRIES };
            self.queue_nudge(now, key, message.tries_scheduled || (1..=tries).contains(&message.misses));
        }
    }

    /// Gives up all the open grants of a message whose sender is silent (rule G7).
    fn reclaim(&mut self, now: Time, key: InboundKey, silent_since: Time, shared: &mut Shared) {
        let message = &mut self.messages[key];
        if message.ledger.credit() > 1 {
            self.doubt_at = now;
        }
        let level = message.ledger.oldest().map_or(Priority::TOP, |grant| grant.priority);
        if message.ledger.credit() > 0 && self.delays.served_at(level) <= silent_since {
            self.budget.on_silence();
            if level < Priority::TOP && self.delays.served_at(Priority::TOP_SCHEDULED) <= silent_since {
                self.gate.on_silence(silent_since);
            }
        }
        shared.counters.credit_reclaimed += u64::from(message.ledger.credit() > 0);
        message.ledger.take_back();
        message.strikes += 1;
        message.misses += 1;
        message.nudge_at = now;
    }
}
