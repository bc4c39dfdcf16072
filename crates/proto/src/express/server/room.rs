//! How much of its endpoint's memory a channel may hold (rule O7): a fixed part of what is free, so some is always left for another.
//!
//! All serving shards share one limit, so a caller has the same room whichever shards its channels reach.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use derive_more::{AddAssign, SubAssign};

use super::long::IN_BULK_BYTES;
use crate::express::MAX_BUNDLES;

/// A channel may hold up to one part in so many of what is free.
const PARTS_OF_FREE: usize = 3;
/// Its new calls are refused sooner, which leaves room for urgent calls, for verdicts and for the answers of those that run.
const PARTS_OF_FREE_FOR_CALLS: usize = 4;
/// Long requests are refused sooner still, so that a burst of them leaves room for short ones.
const PARTS_OF_FREE_FOR_LONG_CALLS: usize = 5;
/// Long requests leave a quarter of the bundles that a caller opens to short ones.
const MAX_PUSH_WINDOW: usize = MAX_BUNDLES / 2 * 3 / 4;
/// Room for an answer of this length is set aside for each call that is accepted. Room for the longest would let in only a few
/// thousand slow calls.
pub const SMALL_ANSWER_BYTES: usize = 256;
/// A shard claims up to so much more than it holds, so that it seldom writes the count that the shards share. It claims less when
/// that would be more than one part in so many of what is free.
const MAX_SLACK_BYTES: usize = 256 << 10;
const PARTS_OF_FREE_FOR_SLACK: usize = 64;

/// A sum over some bundles.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, AddAssign, SubAssign)]
pub struct Tally {
    pub bytes: usize,
    /// The calls that have been accepted, are still wanted, and are not finished.
    pub unfinished: usize,
    /// The bundles with an accepted call whose end the caller has yet to acknowledge.
    pub unacknowledged: usize,
    /// The bytes of pages that have been asked for, and have not come.
    pub owed_bytes: usize,
}

impl Tally {
    /// Takes the change in one of its parts.
    #[inline]
    pub fn replace(&mut self, old: Self, new: Self) {
        *self += new;
        *self -= old;
    }

    /// What is held, and what is set aside for small answers.
    fn committed(self) -> usize {
        self.bytes + self.unfinished * SMALL_ANSWER_BYTES
    }
}

/// What an endpoint's serving shards may hold between them, and what they have claimed.
pub struct Memory {
    limit: usize,
    claimed: AtomicUsize,
}

impl Memory {
    pub fn new(limit: usize) -> Arc<Self> {
        Arc::new(Self { limit, claimed: 0.into() })
    }
}

/// One shard's part of the [`Memory`].
pub struct Account {
    memory: Arc<Memory>,
    tally: Tally,
    /// No less than it has committed.
    claimed: usize,
}

impl Account {
    pub fn new(memory: Arc<Memory>) -> Self {
        Self { memory, tally: Tally::default(), claimed: 0 }
    }

    pub fn tally(&self) -> Tally {
        self.tally
    }

    /// What all others leave to the channel with this `tally`.
    #[inline]
    pub fn room_for(&self, tally: Tally) -> Room {
        let other_shards = self.memory.claimed.load(Relaxed) - self.claimed;
        Room(self.memory.limit.saturating_sub(other_shards + self.tally.committed() - tally.committed()))
    }

    /// Takes the change in a channel's tally.
    #[inline]
    pub fn recount(&mut self, old: Tally, new: Tally) {
        self.tally.replace(old, new);
        let committed = self.tally.committed();
        if !(committed..=committed + 2 * MAX_SLACK_BYTES).contains(&self.claimed) {
            let Memory { limit, claimed } = &*self.memory;
            let slack =
                MAX_SLACK_BYTES.min(limit.saturating_sub(claimed.load(Relaxed)) / PARTS_OF_FREE_FOR_SLACK);
            claimed.fetch_add((committed + slack).wrapping_sub(self.claimed), Relaxed);
            self.claimed = committed + slack;
        }
    }
}

/// What all other channels leave to one.
#[derive(Clone, Copy)]
pub struct Room(usize);

impl Room {
    /// Whether a channel that has this `tally` may keep a further bundle or block of answers.
    #[inline]
    pub fn may_keep(self, tally: Tally) -> bool {
        tally.committed() * (PARTS_OF_FREE + 1) < self.0
    }

    /// Whether it may take further calls that are not urgent.
    #[inline]
    pub fn may_accept(self, tally: Tally) -> bool {
        tally.committed() * (PARTS_OF_FREE_FOR_CALLS + 1) < self.0
    }

    /// How many long requests it has room for, with some to spare for their entries and answers.
    pub fn push_window(self) -> usize {
        (self.0 / (PARTS_OF_FREE_FOR_LONG_CALLS + 1) / (IN_BULK_BYTES * 3 / 2)).min(MAX_PUSH_WINDOW)
    }

    /// Whether it may take a further long request.
    pub fn may_accept_long(self, tally: Tally) -> bool {
        tally.committed() * (PARTS_OF_FREE_FOR_LONG_CALLS + 1) < self.0
    }
}
