//! What the lookups of one name have come to, whether it is a member's or a `dns:` service's.

use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use super::members::Miss;

/// A lookup that has taken this long counts as failed, so that the last known members outlive their resolver. That leaves a
/// call which has waited for it about half of its time.
const GIVE_UP_AFTER: Duration = Duration::from_secs(1);

pub(super) struct Lookup {
    pub made_at: Instant,
    /// When the one began that is running.
    pub running_since: Option<Instant>,
    pub ended_at: Option<Instant>,
    /// The addresses speak for any process that had one of them by this time.
    pub as_of: Instant,
    /// What the resolver has said instead since then, and as of when.
    denial: Option<(Miss, Instant)>,
    pub has_missed: bool,
    /// A held call needs another lookup.
    pub is_needed: bool,
    /// A call has waited for the member since the last lookup.
    pub is_awaited: AtomicBool,
    /// A backup has answered in the member's place since the last lookup.
    pub is_doubted: AtomicBool,
}

impl Lookup {
    pub fn new() -> Self {
        let (running_since, ended_at, denial, has_missed, is_needed, is_awaited, is_doubted) =
            Default::default();
        Self {
            made_at: Instant::now(),
            as_of: Instant::now(),
            running_since,
            ended_at,
            denial,
            has_missed,
            is_needed,
            is_awaited,
            is_doubted,
        }
    }

    pub fn begin(&mut self) {
        (self.running_since, self.is_needed) = (Some(Instant::now()), false);
    }

    pub fn end(&mut self, miss: Option<&Miss>) {
        let now = Instant::now();
        let began_at = self.running_since.take().unwrap_or(self.as_of);
        match miss {
            None => (self.as_of, self.denial) = (began_at, None),
            Some(Miss::Failed(_)) => self.keep_last_answer(now),
            Some(denial) => self.denial = Some((denial.clone(), began_at)),
        }
        (self.ended_at, self.has_missed) = (Some(now), miss.is_some());
        (self.is_awaited, self.is_doubted) = Default::default();
    }

    /// Whether the addresses speak for a process that has had one of them `since` then. `None` until a lookup has shown that,
    /// or hangs, or the call `hurries`.
    pub fn speaks_for(&mut self, since: Instant, hurries: bool) -> Option<Result<(), Miss>> {
        let now = Instant::now();
        if since <= self.as_of {
            return Some(Ok(()));
        }
        let hangs = hurries || self.running_since.is_some_and(|began_at| now >= began_at + GIVE_UP_AFTER);
        match &self.denial {
            Some((denial, as_of)) if hangs || since <= *as_of => Some(Err(denial.clone())),
            None if hangs => Some(Ok(())),
            _ => {
                self.is_needed |= self.running_since.is_none_or(|began_at| began_at < since);
                None
            }
        }
    }

    fn keep_last_answer(&mut self, now: Instant) {
        *self.denial.as_mut().map_or(&mut self.as_of, |(_, as_of)| as_of) = now;
    }
}
