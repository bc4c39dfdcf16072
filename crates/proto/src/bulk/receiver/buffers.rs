//! Which messages get a buffer from the lane's memory, and which wait for one (rule A5).
//!
//! A message that waits gets no credit, only nudges. It tries again whenever a buffer is freed, and at every plan.

use std::time::Duration;

use super::inbound::Inbound;
use super::{InboundKey, Receiver};
use crate::bulk::Shared;
use crate::bulk::plan::PLAN_EVERY;
use crate::units::Time;

/// A message whose sender has been silent for this long gives up its buffer to one that waits for memory.
const ABANDONED_AFTER: Duration = Duration::from_millis(500);
/// An old message does so sooner. Otherwise a packet now and then would keep its buffer until its deadline.
const OLD_AFTER: Duration = Duration::from_secs(1);
const OLD_ABANDONED_AFTER: Duration = Duration::from_millis(100);

impl Receiver {
    /// Gives a staged message its buffer, or has it wait for memory. Returns whether it has the buffer.
    pub(super) fn reserve_buffer(&mut self, key: InboundKey, shared: &mut Shared) -> bool {
        let fits = self.has_memory_for(&self.messages[key], shared.config.memory_bytes);
        let message = &mut self.messages[key];
        if fits {
            message.storage.reserve(message.identity.layout.length, &mut *shared.memory);
        } else {
            message.short_of_memory = true;
            self.short_of_memory.push(key);
            shared.counters.memory_waits += 1;
            self.settle(key);
        }
        fits
    }

    /// All messages together may hold `limit_bytes`, and those of one sender half of that. The first buffer always
    /// fits, so that what other messages have staged cannot keep a message out for good.
    fn has_memory_for(&self, message: &Inbound, limit_bytes: usize) -> bool {
        let fits = |held_bytes: usize, buffers: usize, limit_bytes: usize| {
            buffers == 0
                || held_bytes - message.booked.held_bytes + message.identity.layout.length <= limit_bytes
        };
        let path = self.paths.get(&message.identity.peer);
        fits(self.total.held_bytes, self.total.buffers, limit_bytes)
            && path.is_some_and(|path| fits(path.held_bytes, path.buffers, limit_bytes / 2))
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

    /// Refuses one message whose sender seems dead, if its buffer is wanted. Otherwise a live sender's message would
    /// wait for that buffer until both were late.
    pub(super) fn evict_abandoned(&mut self, now: Time, shared: &mut Shared) {
        if !self.short_of_memory.is_empty()
            && let Some((key, _)) = self.messages.iter().find(|(_, message)| is_abandoned(now, message))
        {
            self.refuse(now, key, PLAN_EVERY, shared);
        }
    }
}

fn is_abandoned(now: Time, message: &Inbound) -> bool {
    let is_old = now >= message.identity.began + OLD_AFTER;
    let silence = if is_old { OLD_ABANDONED_AFTER } else { ABANDONED_AFTER };
    message.storage.is_reserved() && message.strikes > 0 && now >= message.progress_at + silence
}
