//! What is left of a channel while it is idle (P116). Its keys are derived again when its next packet comes.
//!
//! What must stay true: a channel that wakes runs no number and seals no nonce that it could have before.

use std::sync::Arc;

use super::Inbound;
use crate::express::channel::Remains;
use crate::express::server::Acceptor;
use crate::express::server::room::Tally;
use crate::express::server::sessions::Session;
use crate::express::watermarks::Slot;
use crate::units::{Seq, SessionId, Time};

pub struct Dormant {
    pub session: Arc<Session>,
    pub review_at: Time,
    channel: Remains,
    /// Every number below this is recorded, and no other.
    end: Seq,
    slot: Option<Slot>,
}

impl Inbound {
    /// Whether it holds nothing, and no number is missing among those that it has recorded.
    pub fn is_idle(&self) -> bool {
        self.tally() == Tally::default()
            && self.channel.queued_bytes.get() == 0
            && self.seen.end().0.checked_sub(1).is_none_or(|last| self.seen.is_recorded_through(Seq(last)))
    }

    /// For one that [is idle](Self::is_idle).
    pub fn sleep(self) -> Dormant {
        let Self { session, review_at, channel, seen, slot, .. } = self;
        Dormant {
            channel: channel.shrink(session.first_addresses()),
            session,
            review_at,
            end: seen.end(),
            slot,
        }
    }
}

impl Dormant {
    pub fn wake(self, name: SessionId, acceptor: &Acceptor) -> Inbound {
        let Self { session, review_at, channel, end, slot } = self;
        let mut inbound = Inbound::new(acceptor.channel(&session, name).resume(channel), session, slot);
        inbound.seen.raise_floor(end);
        // Its next watermark is above the one that is stored, since it comes of a number that is not recorded.
        (inbound.review_at, inbound.accepted_end) = (review_at, end);
        inbound
    }

    pub fn slot(&self) -> Option<Slot> {
        self.slot
    }
}
