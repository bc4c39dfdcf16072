//! Policy: how long the parts of one direction are, and when to give it up.
//!
//! A call has under two seconds, so a part should take about half of one. Its length doubles after a quick call, halves
//! after a slow or refused one, and falls to an eighth after one that was lost. The shortest fits in one packet of the
//! express lane, so a stream moves wherever short calls do.

use std::time::Duration;

use lanebreak::{Doubt, Failure, Fault, Refusal};
use tokio::time::Instant;

use crate::timing::{HOLD, IDLE_HOLD};
use crate::wire::{CHUNK_BYTES, WHOLE_FIRST_BYTES};

const SHORTEST_BYTES: usize = 1 << 10;
/// Longer than the server holds a call that has nothing to carry.
const QUICK: Duration = HOLD.saturating_add(Duration::from_millis(100));
const SLOW: Duration = QUICK.saturating_mul(2);
/// A length that was lost is not tried again for this many times as long as the loss took. So where long calls never get
/// through, a stream spends a fifth of its time in finding that out.
const RETRY_AFTER_LOSSES: u32 = 4;
/// A direction ends once it has spent this long on calls that got no answer, with none between that did. Pings do not
/// renew that. Nor does a refusal, but it costs nothing: an overload is waited out.
pub const STALL_LIMIT: Duration = Duration::from_secs(60);

pub struct Pace {
    part_bytes: usize,
    /// The most that `part_bytes` may grow to, and until when.
    ceiling: Option<(usize, Instant)>,
    stalled_for: Duration,
    stall_limit: Duration,
    /// The last `Pull` brought nothing.
    is_idle: bool,
}

impl Pace {
    pub fn new(stall_limit: Duration) -> Self {
        Self {
            part_bytes: WHOLE_FIRST_BYTES,
            ceiling: None,
            stalled_for: Duration::ZERO,
            stall_limit,
            is_idle: false,
        }
    }

    pub fn part_bytes(&self) -> usize {
        self.part_bytes
    }

    /// A call has carried `bytes`.
    pub fn handle_answer(&mut self, bytes: usize, took: Duration, now: Instant) {
        self.stalled_for = Duration::ZERO;
        let ceiling = self.ceiling.filter(|&(_, until)| now < until).map_or(usize::MAX, |(bytes, _)| bytes);
        if took > SLOW {
            self.resize(self.part_bytes / 2);
        } else if took < QUICK && bytes >= self.part_bytes / 2 {
            self.resize(ceiling.min(2 * self.part_bytes));
        }
    }

    /// The same for a `Pull`, whose [`IDLE_HOLD`] says nothing of the path.
    pub fn handle_pulled(&mut self, bytes: usize, took: Duration, now: Instant) {
        let was_idle = std::mem::replace(&mut self.is_idle, bytes == 0);
        self.handle_answer(
            bytes,
            if was_idle && took <= IDLE_HOLD + HOLD { took.min(SLOW) } else { took },
            now,
        );
    }

    /// A call has failed to carry up to `bytes`. An error ends the stream.
    pub fn handle_failure(
        &mut self,
        failure: &Failure,
        bytes: usize,
        took: Duration,
        now: Instant,
    ) -> Result<(), Failure> {
        let is_refusal = matches!(
            failure,
            Failure::NotExecuted(Refusal::Overloaded { .. } | Refusal::Blocked { .. })
                | Failure::Executed(Fault::ResponseRefused | Fault::ResponseBlocked { .. })
        );
        if matches!(
            failure,
            Failure::NotExecuted(Refusal::TooLarge) | Failure::Executed(Fault::ResponseTooLarge)
        ) {
            // One end has less memory than that.
            self.ceiling = Some((bytes / 2, now + STALL_LIMIT));
            self.resize(bytes / 2);
        } else if took > SLOW {
            self.ceiling = Some((bytes / 2, now + RETRY_AFTER_LOSSES * took));
            self.resize(bytes / 8);
        } else if is_refusal {
            self.resize(self.part_bytes / 2);
        }
        if !is_refusal {
            self.stalled_for += took;
        }
        if self.stalled_for < self.stall_limit { Ok(()) } else { Err(Failure::Unknown(Doubt::Stalled)) }
    }

    fn resize(&mut self, bytes: usize) {
        self.part_bytes = bytes.clamp(SHORTEST_BYTES, CHUNK_BYTES);
    }
}

#[cfg(test)]
#[path = "pace_tests.rs"]
mod tests;
