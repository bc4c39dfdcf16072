//! Whether a calling partition expects pages, as of its latest pass. It is a copy, for threads that do not hold the partition's lock.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use crossbeam_utils::atomic::AtomicCell;
use lanebreak_proto::Paging;

#[derive(Default)]
pub(super) struct Pages {
    paging: AtomicCell<Paging>,
    /// About how many calls are open or on their way here. Zero until a call for a page comes.
    pub open_calls: AtomicUsize,
}

impl Pages {
    /// Stores the state at the end of a pass. Returns whether the window has just stopped being [full](Self::are_full). Calls that
    /// were queued while it was full have relied on a next pass, so the driver must then make one.
    #[inline]
    pub fn publish(&self, paging: Paging, open_calls: impl FnOnce() -> usize) -> bool {
        if self.open_calls.load(Relaxed) > 0 || paging != Paging::Idle {
            self.open_calls.store(open_calls(), Relaxed);
        }
        let has_opened = paging != self.paging.load() && self.paging.swap(paging) == Paging::Full;
        if has_opened {
            std::sync::atomic::fence(SeqCst);
        }
        has_opened
    }

    /// Whether pages have been asked for.
    #[inline]
    pub fn are_due(&self) -> bool {
        self.paging.load() >= Paging::Due
    }

    /// Whether further calls for pages would only wait. A pass is then sure to come soon.
    #[inline]
    pub fn are_full(&self) -> bool {
        self.paging.load() == Paging::Full
    }
}
