//! The streams whose `Close` came before the table had them.
//!
//! A `Close` can overtake an `Open` that is long or was lost. A client never uses a stream's id again.
//! So an id needs no expiry, and only their number is bounded.

use std::collections::HashSet;

use super::table::Key;

/// At least this many are remembered: as many as a server has streams by default. One that is forgotten too soon ends by silence.
const REMEMBERED: usize = super::DEFAULT_MAX_STREAMS as usize;

#[derive(Default)]
pub struct EarlyCloses {
    newer: HashSet<Key>,
    older: HashSet<Key>,
}

impl EarlyCloses {
    pub fn insert(&mut self, key: Key) {
        if self.newer.len() == REMEMBERED {
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.insert(key);
    }

    pub fn contains(&self, key: Key) -> bool {
        self.newer.contains(&key) || self.older.contains(&key)
    }
}
