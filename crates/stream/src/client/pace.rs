//! Policy: how long the batches of one kind and direction may be.
//!
//! A call has under two seconds, so a batch should take about half of one. Its length doubles after a quick call, halves
//! after a slow or refused one, and falls to an eighth after one that was lost. The shortest fits in one packet of the
//! express lane, so a stream moves wherever short calls do.

use std::time::Duration;

use lanebreak::{Failure, Fault, Refusal};
use tokio::time::Instant;

use crate::flow::WHOLE_FIRST_BYTES;
use crate::wire::BATCH_WEIGHT;

const SHORTEST_BYTES: usize = 1 << 10;
const QUICK: Duration = Duration::from_millis(400);
const SLOW: Duration = QUICK.saturating_mul(2);
/// A length that was lost is not tried again for this many times as long as the loss took. So where long calls never get
/// through, a stream spends a fifth of its time in finding that out.
const RETRY_AFTER_LOSSES: u32 = 4;
/// For how long a length is not tried again for which one end had too little memory.
const RETRY_TOO_LARGE_AFTER: Duration = Duration::from_secs(60);

pub struct Pace {
    batch_bytes: usize,
    /// The most that `batch_bytes` may grow to, and until when.
    ceiling: Option<(usize, Instant)>,
}

impl Default for Pace {
    fn default() -> Self {
        Self { batch_bytes: WHOLE_FIRST_BYTES, ceiling: None }
    }
}

impl Pace {
    pub fn batch_bytes(&self) -> usize {
        self.batch_bytes
    }

    /// A call has carried `bytes`.
    pub fn handle_answer(&mut self, bytes: usize, took: Duration, now: Instant) {
        let ceiling = self.ceiling.filter(|&(_, until)| now < until).map_or(usize::MAX, |(bytes, _)| bytes);
        if took > SLOW {
            self.resize(self.batch_bytes / 2);
        } else if took < QUICK && bytes >= self.batch_bytes / 2 {
            self.resize(ceiling.min(2 * self.batch_bytes));
        }
    }

    /// A call has failed to carry up to `bytes`.
    pub fn handle_failure(&mut self, failure: &Failure, bytes: usize, took: Duration, now: Instant) {
        if matches!(
            failure,
            Failure::NotExecuted(Refusal::TooLarge) | Failure::Executed(Fault::ResponseTooLarge)
        ) {
            self.ceiling = Some((bytes / 2, now + RETRY_TOO_LARGE_AFTER));
            self.resize(bytes / 2);
        } else if took > SLOW {
            self.ceiling = Some((bytes / 2, now + RETRY_AFTER_LOSSES * took));
            self.resize(bytes / 8);
        } else if is_refusal(failure) {
            self.resize(self.batch_bytes / 2);
        }
    }

    fn resize(&mut self, bytes: usize) {
        self.batch_bytes = bytes.clamp(SHORTEST_BYTES, BATCH_WEIGHT);
    }
}

/// Whether one end has turned the call down, so that it was not lost.
pub fn is_refusal(failure: &Failure) -> bool {
    matches!(
        failure,
        Failure::NotExecuted(Refusal::Overloaded { .. } | Refusal::Blocked { .. })
            | Failure::Executed(Fault::ResponseRefused | Fault::ResponseBlocked { .. })
    )
}

#[cfg(test)]
#[path = "pace_tests.rs"]
mod tests;
