//! Policy: which long requests an inline handler may take on the thread that reads.
//!
//! Passing a request to a worker and back costs more than a quick handler does. But short calls wait for whatever that thread
//! runs. So a handler must first have been quick on a worker, with requests of about the same length, and one slow run sends it back.

use std::sync::atomic::AtomicU16;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use lanebreak_proto::driver::BATCH_TIME;

/// A handler cannot read much more within [`BATCH_TIME`], and for a longer request the worker's cost hardly counts.
const MAX_BYTES: usize = 256 << 10;

/// One handler's record. For each power of two up to [`MAX_BYTES`], it has a bit for each of the last 16 runs, set if that was quick.
#[derive(Debug, Default)]
pub struct Quickness([AtomicU16; MAX_BYTES.ilog2() as usize + 1]);

impl Quickness {
    /// Whether a request of this length may run on the thread that reads.
    pub fn is_quick(&self, bytes: usize) -> bool {
        self.runs(bytes).is_some_and(|runs| runs.load(Relaxed) == u16::MAX)
    }

    /// Notes one run, wherever it was.
    pub fn record(&self, bytes: usize, took: Duration) {
        let add = |runs: u16| Some(runs << 1 | u16::from(took < BATCH_TIME)).filter(|&new| new != runs);
        self.runs(bytes).inspect(|runs| _ = runs.fetch_update(Relaxed, Relaxed, add));
    }

    fn runs(&self, bytes: usize) -> Option<&AtomicU16> {
        self.0.get(bytes.next_power_of_two().ilog2() as usize)
    }
}

#[cfg(test)]
#[path = "quickness_tests.rs"]
mod tests;
