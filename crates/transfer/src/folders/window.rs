//! Policy: how much of a folder a slow or crowded link carries at once. Calls that share such a link all miss their deadline, and
//! their bytes are lost. So after a call has run out of time, pieces go one by one, and in slices that are each a call.

use std::time::{Duration, Instant};

use lanebreak::{Failure, Fault, MAX_TIMEOUT, Refusal};

use super::manifest::BLOCK_BYTES;

/// Twice as much would still arrive in good time.
const QUICK: Duration = MAX_TIMEOUT.checked_div(5).unwrap();
const SLOW: Duration = MAX_TIMEOUT.checked_div(2).unwrap();
const MIN_SLICE_BYTES: usize = 32 << 10;

pub struct Window {
    pieces: usize,
    most_pieces: usize,
    slice_bytes: usize,
    /// Less than a piece if one end has too little memory for that.
    most_slice_bytes: usize,
    /// When it last shrank, or a call was quick. A call that had begun by then tells nothing new of the link.
    judged_at: Option<Instant>,
}

impl Window {
    pub fn new(most_pieces: usize) -> Self {
        let whole = BLOCK_BYTES as usize;
        Self {
            pieces: most_pieces,
            most_pieces,
            slice_bytes: whole,
            most_slice_bytes: whole,
            judged_at: None,
        }
    }

    /// It is one for as long as pieces are sliced.
    pub fn pieces(&self) -> usize {
        self.pieces
    }

    pub fn slice_bytes(&self) -> usize {
        self.slice_bytes
    }

    pub fn on_slice(&mut self, began: Instant, now: Instant) {
        if now - began >= QUICK {
            return self.shrink_if_slow(2, began, now);
        }
        self.pieces =
            self.most_pieces.min(self.pieces + usize::from(self.slice_bytes == BLOCK_BYTES as usize));
        (self.slice_bytes, self.judged_at) = (self.most_slice_bytes.min(2 * self.slice_bytes), Some(now));
    }

    pub fn on_failure(&mut self, failure: &Failure, began: Instant, now: Instant) {
        if matches!(
            failure,
            Failure::NotExecuted(Refusal::TooLarge) | Failure::Executed(Fault::ResponseTooLarge)
        ) {
            // Every endpoint has room for this.
            self.most_slice_bytes = BLOCK_BYTES as usize / 4;
            (self.pieces, self.slice_bytes) = (1, self.slice_bytes.min(self.most_slice_bytes));
        }
        // A lane refuses at once what it could not carry in time.
        let is_shed = matches!(
            failure,
            Failure::NotExecuted(Refusal::Overloaded { .. }) | Failure::Executed(Fault::ResponseRefused)
        );
        if is_shed && self.judged_at.is_none_or(|at| now - at > SLOW) {
            self.shrink(4, now);
        }
        self.shrink_if_slow(4, began, now);
    }

    fn shrink_if_slow(&mut self, times: usize, began: Instant, now: Instant) {
        if now - began > SLOW && self.judged_at.is_none_or(|at| at <= began) {
            self.shrink(times, now);
        }
    }

    fn shrink(&mut self, times: usize, now: Instant) {
        (self.pieces, self.judged_at) = (1, Some(now));
        self.slice_bytes = MIN_SLICE_BYTES.max(self.slice_bytes / times);
    }
}
