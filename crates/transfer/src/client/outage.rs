//! For how long a transfer's peer has been away, over all the runs that have failed for that.
//!
//! Only a sign of life ends an outage. How long a run has taken says nothing, since it may have spent that time at its own disk.

use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use crate::client::attempts::Attempts;
use crate::common::error::TransferError;
use crate::lock;

#[derive(Default)]
pub(crate) struct Outage {
    /// In this run.
    was_served: AtomicBool,
    /// Whether a ping has been answered in this run, or refused.
    pub was_heard: Arc<AtomicBool>,
    has_ever_been_there: AtomicBool,
    /// The outages that have ended.
    returns: Mutex<Attempts>,
    /// From the end of the first run of the present outage to the end of the last.
    span: Mutex<Option<Range<Instant>>>,
}

impl Outage {
    /// Learns that the transfer has had an answer or a piece.
    pub fn on_served(&self) {
        self.was_served.store(true, SeqCst);
    }

    /// Gives the run's result. A peer that has often come back in vain is no longer just away.
    pub fn on_end_of_run<T>(
        &self,
        result: Result<T, TransferError>,
        done_bytes: u64,
    ) -> Result<T, TransferError> {
        // A peer that stays drained is heard for ever.
        let was_heard =
            self.was_heard.swap(false, SeqCst) && matches!(result, Err(TransferError::Silent { .. }));
        let was_there = self.was_served.swap(false, SeqCst) || was_heard;
        self.has_ever_been_there.fetch_or(was_there, SeqCst);
        let result = result.map_err(|error| match error {
            TransferError::Silent { peer } if was_there && self.is_in_vain(done_bytes) => {
                TransferError::Restarting { peer }
            }
            error => error,
        });
        let (mut span, now) = (lock(&self.span), Instant::now());
        let began = span.take().filter(|_| !was_there).map_or(now, |span| span.start);
        let is_away = |error: &TransferError| {
            error.is_an_outage() || error.is_untrusted() && self.has_ever_been_there()
        };
        *span = result.as_ref().is_err_and(is_away).then_some(began..now);
        result
    }

    fn is_in_vain(&self, done_bytes: u64) -> bool {
        let mut returns = lock(&self.returns);
        returns.on_failure(done_bytes);
        // A pull whose object has been replaced counts up from zero again.
        returns.furthest_bytes = done_bytes;
        let are_spent = returns.are_spent();
        if are_spent {
            *returns = Attempts::default();
        }
        are_spent
    }

    pub fn length(&self) -> Option<Duration> {
        lock(&self.span).as_ref().map(|span| span.end - span.start)
    }

    pub fn has_ever_been_there(&self) -> bool {
        self.has_ever_been_there.load(SeqCst)
    }
}

#[cfg(test)]
#[path = "outage_tests.rs"]
mod tests;
