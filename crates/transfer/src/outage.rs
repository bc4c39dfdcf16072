//! For how long a transfer's peer has been away, over all the runs that have failed for that.
//!
//! Only a sign of life ends an outage. How long a run has taken says nothing, since it may have spent that time at its own disk.

use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use crate::{TransferError, lock};

#[derive(Default)]
pub(crate) struct Outage {
    /// In this run.
    was_served: AtomicBool,
    /// Whether a ping has been answered in this run, or refused.
    pub was_heard: Arc<AtomicBool>,
    has_ever_been_there: AtomicBool,
    /// From the end of the first run of the present outage to the end of the last.
    span: Mutex<Option<Range<Instant>>>,
}

impl Outage {
    /// Learns that the transfer has had an answer or a piece.
    pub fn on_served(&self) {
        self.was_served.store(true, SeqCst);
    }

    pub fn on_end_of_run(&self, error: Option<&TransferError>) {
        // A peer that stays drained is heard for ever.
        let was_heard =
            self.was_heard.swap(false, SeqCst) && matches!(error, Some(TransferError::Silent { .. }));
        let was_there = self.was_served.swap(false, SeqCst) || was_heard;
        self.has_ever_been_there.fetch_or(was_there, SeqCst);
        let (mut span, now) = (lock(&self.span), Instant::now());
        let began = span.take().filter(|_| !was_there).map_or(now, |span| span.start);
        *span = error.is_some_and(TransferError::is_an_outage).then_some(began..now);
    }

    pub fn length(&self) -> Option<Duration> {
        lock(&self.span).as_ref().map(|span| span.end - span.start)
    }

    pub fn has_ever_been_there(&self) -> bool {
        self.has_ever_been_there.load(SeqCst)
    }
}
