//! The totals, the lists and the timers that are kept over all messages.
//!
//! Each message remembers what has been booked for it. [`Receiver::settle`] compares that with what should be, and
//! books the difference, so the code that changes a message need not know which totals and lists it is in.

use super::{InboundKey, Receiver};
use crate::bulk::plan::{Rank, relist};

/// What one message adds to the totals and the lists, or the sum of that over all messages.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Booked {
    /// Granted within the budget, and not yet received.
    pub credit_bytes: usize,
    /// Taken from the lane's memory.
    pub held_bytes: usize,
    /// How many full buffers that includes.
    pub buffers: usize,
    pub remaining_bytes: usize,
    /// Its place in line, if it wants credit.
    pub rank: Option<Rank>,
}

impl Receiver {
    /// Brings the totals, the lists and the timer up to date with a message.
    pub(super) fn settle(&mut self, key: InboundKey) {
        let Some(booking) = self.messages.get(key).map(|message| message.booking()) else { return };
        self.book(key, booking);
        let at = self.next_check(&self.messages[key]);
        self.timers.advance(key, &mut self.messages[key].due, at);
    }

    /// Puts off settling a message until a packet comes for another one. So a batch is settled once, not once for
    /// each of its packets.
    pub(super) fn settle_later(&mut self, key: InboundKey) {
        if let Some(other) = self.unsettled.replace(key).filter(|&other| other != key) {
            self.settle(other);
        }
    }

    /// Settles what was put off. Whatever reads the lists calls this first.
    pub(super) fn settle_all(&mut self) {
        if let Some(key) = self.unsettled.take() {
            self.settle(key);
        }
    }

    /// Replaces what has been booked for a message, and leaves its timer alone.
    pub(super) fn book(&mut self, key: InboundKey, new: Booked) {
        let message = &mut self.messages[key];
        let old = std::mem::replace(&mut message.booked, new);
        let Some(path) = self.paths.get_mut(&message.identity.peer) else { return };
        let at_level = &mut self.credit_by_level[message.priority().level()];
        for credit_bytes in [&mut self.total.credit_bytes, &mut path.credit_bytes, at_level] {
            *credit_bytes = *credit_bytes + new.credit_bytes - old.credit_bytes;
        }
        for held_bytes in [&mut self.total.held_bytes, &mut path.held_bytes] {
            *held_bytes = *held_bytes + new.held_bytes - old.held_bytes;
        }
        for buffers in [&mut self.total.buffers, &mut path.buffers] {
            *buffers = *buffers + new.buffers - old.buffers;
        }
        self.total.remaining_bytes = self.total.remaining_bytes + new.remaining_bytes - old.remaining_bytes;
        self.wanting = self.wanting + usize::from(new.rank.is_some()) - usize::from(old.rank.is_some());
        relist(&mut path.wanting, old.rank.map(|rank| (rank, key)), new.rank.map(|rank| (rank, key)));
        let best = path.wanting.first().copied();
        relist(&mut self.candidates, std::mem::replace(&mut path.listed, best), best);
    }
}
