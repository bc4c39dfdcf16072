//! Whose drafts a push may take over. The hashes that it may ask of a draft give away every byte, so a role that may not pull
//! gets only the drafts of that role.
//!
//! The pusher goes with the thread, so that it reaches a folder through any stores that are wrapped around it.

use std::cell::Cell;

use lanebreak::Request;

use crate::common::message::PULL;
use crate::disk::rights::mode::SourceMode;

thread_local!(static OPENING: Cell<Pusher> = const { Cell::new(Pusher { role: None, mode: SourceMode::OF_MEMORY }) });

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Pusher {
    /// A hash of its role or identity, unless that may pull.
    role: Option<u32>,
    /// Of the file that it sends.
    pub mode: SourceMode,
}

impl Pusher {
    pub fn of(request: &Request, mode: SourceMode) -> Self {
        let identity = request.identity();
        let (name, seed) = (identity.or(request.role()).unwrap_or_default(), identity.is_some().into());
        let hash = || (xxhash_rust::xxh3::xxh3_64_with_seed(name.as_bytes(), seed) >> 40) as u32;
        Self { role: (!request.access().allows(PULL)).then(hash), mode }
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

    /// The digits with which the random part of its [drafts' names](crate::disk::draft_id) begins. It may read any that begin so.
    pub fn digits(self) -> String {
        self.role.map(|hash| format!("{hash:06x}")).unwrap_or_default()
    }
}
