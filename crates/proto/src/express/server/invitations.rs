//! Policy: when to tell a caller that its request is missing (rule R7).
//!
//! Thousands of calls that overflowed a port together ask after themselves together. Told at once, they would
//! all come again at once and overflow it again. So `Missing` is an invitation, and works like a grant: only
//! so many are open, and each request that comes again makes room for the next. That needs no rate and no
//! round trip.

use std::collections::VecDeque;
use std::time::Duration;

use crate::express::RequestId;
use crate::units::{Round, Time};

/// This many requests of 2 KB fill less than a quarter of a 1 MB port.
const MAX_OPEN: usize = 96;
/// If no request has come again for this long, the open invitations are taken for lost.
const LOST_AFTER: Duration = Duration::from_micros(500);
/// While this many calls wait to be invited, further probes are ignored. Their callers will ask again.
const MAX_WAITING: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Invitations {
    waiting: VecDeque<(RequestId, Round)>,
    open: usize,
    /// When an invitation was last sent or answered.
    active_at: Time,
}

impl Invitations {
    /// Queues a call whose probe has shown that its request is missing.
    pub fn wait(&mut self, id: RequestId, round: Round) {
        if self.waiting.len() < MAX_WAITING {
            self.waiting.push_back((id, round));
        }
    }

    /// A request that was sent again has come, or an invitation has turned out not to be needed.
    pub fn close_one(&mut self, now: Time) {
        (self.open, self.active_at) = (self.open.saturating_sub(1), now);
    }

    /// The next call to invite, if there is room.
    pub fn open_one(&mut self, now: Time) -> Option<(RequestId, Round)> {
        let next = (now >= self.due()).then(|| self.waiting.pop_front())??;
        let still_open = if now < self.active_at + LOST_AFTER { self.open } else { 0 };
        (self.open, self.active_at) = (still_open + 1, now);
        Some(next)
    }

    /// When there will be one to send, unless an answer makes room sooner.
    pub fn due(&self) -> Time {
        match self.waiting.front() {
            None => Time::NEVER,
            Some(_) if self.open < MAX_OPEN => self.active_at,
            Some(_) => self.active_at + LOST_AFTER,
        }
    }
}

#[cfg(test)]
#[path = "invitations_tests.rs"]
mod tests;
