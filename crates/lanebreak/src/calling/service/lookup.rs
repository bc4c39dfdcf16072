//! What the lookups of one name have come to, whether it is a member's or a `dns:` service's.

use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use super::members::Miss;
use crate::calling::names::Arrival;

/// A lookup that has taken this long counts as failed, so that a call which has waited for it has time to move on.
const GIVE_UP_AFTER: Duration = Duration::from_secs(1);

pub(super) struct Lookup {
    /// When the one began that is running.
    pub running_since: Option<Instant>,
    pub ended_at: Option<Instant>,
    /// The addresses speak for any process that had one of them by this time.
    pub as_of: Instant,
    /// What has come of the last lookup instead, and when that began.
    miss: Option<(Miss, Instant)>,
    /// A held call needs another lookup.
    pub is_needed: bool,
    /// A call has waited for the member since the last lookup.
    pub is_awaited: AtomicBool,
    /// A backup has answered in the member's place since the last lookup.
    pub is_doubted: AtomicBool,
}

impl Lookup {
    pub fn new() -> Self {
        let (running_since, ended_at, miss, is_needed, is_awaited, is_doubted) = Default::default();
        Self { as_of: Instant::now(), running_since, ended_at, miss, is_needed, is_awaited, is_doubted }
    }

    pub fn begin(&mut self) {
        (self.running_since, self.is_needed) = (Some(Instant::now()), false);
    }

    pub fn end(&mut self, miss: Option<&Miss>) {
        let began_at = self.running_since.take().unwrap_or(self.as_of);
        if miss.is_none() {
            self.as_of = began_at;
        }
        (self.ended_at, self.miss) = (Some(Instant::now()), miss.map(|miss| (miss.clone(), began_at)));
        (self.is_awaited, self.is_doubted) = Default::default();
    }

    pub fn has_missed(&self) -> bool {
        self.miss.is_some()
    }

    /// Whether the addresses speak for a process that has one of them. `None` until a lookup that began after its `arrival`
    /// has ended, or one hangs, or the call `hurries`.
    pub fn speaks_for(&mut self, arrival: Arrival, hurries: bool) -> Option<Result<(), Miss>> {
        if arrival.since <= self.as_of {
            return Some(Ok(()));
        }
        if let Some((miss, _)) = self.miss.as_ref().filter(|(_, began_at)| arrival.since <= *began_at) {
            return Some(Err(miss.clone()));
        }
        self.is_needed |= self.running_since.is_none_or(|began_at| began_at < arrival.since);
        let hangs = self.running_since.is_some_and(|began_at| began_at.elapsed() >= GIVE_UP_AFTER);
        (hurries || hangs).then(|| Err(Miss::Failed("the lookup took too long".into())))
    }
}
