//! What a trunk has yet to tell its server of its streams. A chore is told again until a call that had it is answered.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use crate::wire::{CHORES_IN_A_TELL, Chore, StreamId};

/// How long a chore that is in no hurry waits for others.
const GATHER: Duration = Duration::from_millis(100);

pub type Told = Vec<(Chore, StreamId)>;

#[derive(Default)]
pub struct Chores {
    unconfirmed: BTreeMap<StreamId, Chore>,
    /// Those that have not been told at all, and by when they should be.
    fresh: Told,
    pub due_at: Option<Instant>,
}

impl Chores {
    pub fn is_empty(&self) -> bool {
        self.unconfirmed.is_empty()
    }

    /// It takes the place of any earlier chore for that stream.
    pub fn add(&mut self, chore: Chore, id: StreamId, can_wait: bool, now: Instant) {
        self.unconfirmed.insert(id, chore);
        self.fresh.push((chore, id));
        let due_at = if can_wait && self.fresh.len() < CHORES_IN_A_TELL { now + GATHER } else { now };
        self.due_at = Some(self.due_at.map_or(due_at, |known| known.min(due_at)));
    }

    pub fn of(&self, id: StreamId) -> Option<Chore> {
        self.unconfirmed.get(&id).copied()
    }

    pub fn take_fresh(&mut self) -> Told {
        self.due_at = None;
        std::mem::take(&mut self.fresh)
    }

    pub fn take_all(&mut self) -> Told {
        self.take_fresh();
        self.unconfirmed.iter().map(|(&id, &chore)| (chore, id)).collect()
    }

    pub fn confirm(&mut self, chore: Chore, id: StreamId) {
        if self.of(id) == Some(chore) {
            self.unconfirmed.remove(&id);
        }
    }
}
