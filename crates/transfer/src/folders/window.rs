//! Policy: how much of a folder a slow or crowded link carries at once. Calls that share such a link all miss their deadline, and
//! their bytes are lost. So after a call has run out of time, pieces go one by one, and in slices that are each a call.

use std::time::{Duration, Instant};

use lanebreak::{Failure, Fault, MAX_TIMEOUT, Refusal};

use super::manifest::BLOCK_BYTES;
use crate::client::pace::MIN_PIECE_BYTES;

/// Twice as much would still arrive in good time.
const QUICK: Duration = MAX_TIMEOUT.checked_div(5).unwrap();
const SLOW: Duration = MAX_TIMEOUT.checked_div(2).unwrap();
const MIN_SLICE_BYTES: usize = MIN_PIECE_BYTES as usize;
const SHRINKS_BY: usize = 4;
/// On a long path no call is quick, however small. So this many that succeed also win back a step.
const STEADY_CALLS: usize = 8;

pub struct Window {
    pieces: usize,
    most_pieces: usize,
    slice_bytes: usize,
    /// Less than a piece if one end has too little memory for that.
    most_slice_bytes: usize,
    /// When it last shrank, or a call was quick. A call that had begun by then tells nothing new of the link.
    judged_at: Option<Instant>,
    /// Calls that have succeeded since it last changed.
    steady: usize,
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
            steady: 0,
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
        self.steady += 1;
        if now - began < QUICK {
            self.judged_at = Some(now);
        } else if self.steady < STEADY_CALLS {
            return;
        }
        let is_whole = self.slice_bytes == BLOCK_BYTES as usize;
        self.pieces = self.most_pieces.min(self.pieces + usize::from(is_whole));
        (self.slice_bytes, self.steady) = (self.most_slice_bytes.min(2 * self.slice_bytes), 0);
    }

    pub fn on_failure(&mut self, failure: &Failure, began: Instant, now: Instant) {
        let is_too_much = match failure {
            Failure::NotExecuted(Refusal::TooLarge) | Failure::Executed(Fault::ResponseTooLarge) => {
                // Every endpoint has room for this.
                self.most_slice_bytes = BLOCK_BYTES as usize / SHRINKS_BY;
                self.slice_bytes > self.most_slice_bytes
            }
            _ if now - began > SLOW => self.judged_at.is_none_or(|at| at <= began),
            // A lane refuses at once what it could not carry in time.
            Failure::NotExecuted(Refusal::Overloaded { .. }) | Failure::Executed(Fault::ResponseRefused) => {
                self.judged_at.is_none_or(|at| now - at > SLOW)
            }
            // The link has carried it. Whatever the other end has against a slice, it may take a whole piece.
            Failure::Executed(Fault::Handler(_)) if self.slice_bytes < self.most_slice_bytes => {
                return self.on_slice(began, now);
            }
            _ => false,
        };
        if is_too_much {
            (self.pieces, self.steady, self.judged_at) = (1, 0, Some(now));
            self.slice_bytes = MIN_SLICE_BYTES.max(self.slice_bytes / SHRINKS_BY);
        }
    }
}

#[cfg(test)]
#[path = "window_tests.rs"]
mod tests;
