//! The keys whose values are on their way.
//!
//! A ticket is good once. Tickets count up from a random 64-bit start, so one from before a restart names nothing,
//! and its value cannot be stored under somebody else's key.

use std::collections::VecDeque;

use lanebreak::Method;

/// A ticket that this many others have followed is void.
pub(super) const MAX_TICKETS: usize = 65_536;

pub(super) struct Tickets {
    /// The number of the first of `keys`.
    oldest: u64,
    /// `None` once redeemed.
    keys: VecDeque<Option<Box<[u8]>>>,
}

impl Default for Tickets {
    fn default() -> Self {
        Self { oldest: fastrand::u64(..), keys: VecDeque::new() }
    }
}

impl Tickets {
    pub fn issue(&mut self, key: &[u8]) -> Method {
        if self.keys.len() == MAX_TICKETS {
            self.keys.pop_front();
            self.oldest = self.oldest.wrapping_add(1);
        }
        let ticket = Method(self.oldest.wrapping_add(self.keys.len() as u64));
        self.keys.push_back(Some(key.into()));
        ticket
    }

    pub fn redeem(&mut self, ticket: Method) -> Option<Box<[u8]>> {
        self.keys.get_mut(usize::try_from(ticket.0.wrapping_sub(self.oldest)).ok()?)?.take()
    }
}
