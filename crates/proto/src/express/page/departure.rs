//! A page at its sender.
//!
//! What must stay true: no byte leaves unless its receiver has asked for it, or has leased it.

use std::ops::Range;

use crate::counters::Counters;
use crate::express::channel::Channel;
use crate::express::outbox::Outbox;
use crate::payload::Payload;
use crate::units::Seq;
use crate::wire::bundle::Echo;

/// However it is asked for, a page leaves at most so many times over.
const MOST_COPIES: usize = 3;

pub struct Leaving {
    pub message: Payload,
    /// How many more bytes may leave.
    budget: usize,
    has_sent_end: bool,
}

impl Leaving {
    /// Gives back a `message` that cannot be a page. Each of its pieces takes a frame, so they must not be tiny.
    pub fn new(message: Payload) -> Result<Self, Payload> {
        let length = message.len();
        match length <= super::MAX_PAGE_BYTES && message.pieces().len() <= 8 + length / 1_024 {
            true => Ok(Self { message, budget: MOST_COPIES * length, has_sent_end: false }),
            false => Err(message),
        }
    }

    /// Queues these `bytes` of it, as the page of the call at `index` in a bundle.
    pub(in crate::express) fn send(
        &mut self,
        (channel, first, index): (&Channel, Seq, usize),
        (bytes, echo): (Range<usize>, Option<Echo>),
        (outbox, counters): (&mut Outbox, &mut Counters),
    ) {
        let end = bytes.end.min(self.message.len());
        let bytes = bytes.start.min(end)..end;
        if let Some(budget) = self.budget.checked_sub(bytes.len()) {
            (self.budget, self.has_sent_end) = (budget, self.has_sent_end || end == self.message.len());
            counters.page_bytes_sent += bytes.len() as u64;
            outbox.send_chunks(channel, (first, index), (&self.message, bytes), echo);
        }
    }

    /// Whether its last byte has left. Until then no receiver can have all of it.
    pub fn has_sent_end(&self) -> bool {
        self.has_sent_end
    }
}
