//! How much of its shard's memory a channel may hold (rule O7): a fixed part of what is free, so some is always left for another.

/// A channel may hold up to one part in so many of what is free.
const PARTS_OF_FREE: usize = 3;
/// Its new calls are refused sooner, which leaves room for their verdicts and for the answers of those that run.
const PARTS_OF_FREE_FOR_CALLS: usize = 4;

/// What a shard's other channels leave to one.
#[derive(Clone, Copy)]
pub struct Room(pub usize);

impl Room {
    /// Whether a channel that `holds` so many bytes may keep a further bundle or block of answers.
    pub fn may_keep(self, holds: usize) -> bool {
        holds * PARTS_OF_FREE < self.0.saturating_sub(holds)
    }

    /// Whether it may take further requests.
    pub fn may_accept(self, holds: usize) -> bool {
        holds * PARTS_OF_FREE_FOR_CALLS < self.0.saturating_sub(holds)
    }
}
