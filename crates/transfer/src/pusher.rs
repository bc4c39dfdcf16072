//! Whose drafts a push may take over. The hashes that it may ask of a draft give away every byte, so a role that may not pull
//! gets only the drafts of that role.
//!
//! The pusher goes with the thread, so that it reaches a folder through any stores that are wrapped around it.

use std::cell::Cell;

use lanebreak::Request;

use crate::service::PULL;

thread_local!(static OPENING: Cell<Pusher> = const { Cell::new(Pusher(None)) });

/// A hash of its role, unless that may pull.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Pusher(Option<u32>);

impl Pusher {
    pub fn of(request: &Request) -> Self {
        let hash =
            || (xxhash_rust::xxh3::xxh3_64(request.role().unwrap_or_default().as_bytes()) >> 40) as u32;
        Self((!request.access().allows(PULL)).then(hash))
    }

    /// That for which this thread is [opening](Self::open) a draft.
    pub fn current() -> Self {
        OPENING.get()
    }

    pub fn open<T>(self, open: impl FnOnce() -> T) -> T {
        let (outer, draft) = (OPENING.replace(self), open());
        OPENING.set(outer);
        draft
    }

    /// The digits with which the random part of its [drafts' names](crate::draft_id) begins. It may read any that begin so.
    pub fn digits(self) -> String {
        self.0.map(|hash| format!("{hash:06x}")).unwrap_or_default()
    }
}
