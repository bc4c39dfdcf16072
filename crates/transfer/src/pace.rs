//! Policy: how large a piece to send.
//!
//! Large pieces cost least, but each is a call and must end within its deadline however many transfers share
//! the link. So pieces shrink when they are slow, which also bounds what waits at a receiver to about half a
//! second of its link. Receivers serve the shortest first, so a transfer with smaller pieces than its rivals'
//! is quick and grows to match.
//!
//! A transfer whose smallest pieces are too much sends one at a time. If those go on failing, it sends one that is smaller
//! than any rival's, and so goes first. So no transfer is starved for as long as [it would take to give up](crate::waiting).

use std::time::Duration;

use crate::message::MAX_PIECE_BYTES;

/// Still long enough to be granted, so that no number of transfers can crowd the short calls' queue.
const MIN_PIECE_BYTES: u64 = 16 << 10;
/// Long too, and more than one packet, so that it gets through only where the others could.
const STARVED_PIECE_BYTES: u64 = 12 << 10;
/// A window of the smallest pieces, and as many again one by one: some ten seconds, if they all run out of time.
const STARVED_AFTER_FAILURES: usize = 2 * PIECES_AT_ONCE;
/// Enough for one piece to be on the link while others are at each end's disk.
const PIECES_AT_ONCE: usize = 4;
const FIRST_PIECE_BYTES: u64 = 128 << 10;
const QUICK: Duration = Duration::from_millis(150);
const SLOW: Duration = Duration::from_millis(600);

pub(crate) struct Pace {
    piece_bytes: u64,
    pub pieces_at_once: usize,
    /// Of the smallest pieces, since the last success.
    failures: usize,
}

impl Pace {
    pub fn new() -> Self {
        Self { piece_bytes: FIRST_PIECE_BYTES, pieces_at_once: PIECES_AT_ONCE, failures: 0 }
    }

    pub fn piece_bytes(&self) -> u64 {
        if self.failures < STARVED_AFTER_FAILURES { self.piece_bytes } else { STARVED_PIECE_BYTES }
    }

    /// Goes by the size of the piece itself, so that several from one window do not compound.
    pub fn moved(&mut self, bytes: u64, took: Duration) {
        self.failures = 0;
        if took < QUICK {
            self.pieces_at_once = PIECES_AT_ONCE;
            self.piece_bytes = self.piece_bytes.max(2 * bytes).min(MAX_PIECE_BYTES);
        } else if took > SLOW {
            self.limit(bytes / 2);
        }
    }

    pub fn failed(&mut self, bytes: u64) {
        self.limit(bytes / 4);
        if bytes <= MIN_PIECE_BYTES {
            (self.pieces_at_once, self.failures) = (1, self.failures + 1);
        }
    }

    fn limit(&mut self, bytes: u64) {
        self.piece_bytes = self.piece_bytes.min(bytes).max(MIN_PIECE_BYTES);
    }
}

#[cfg(test)]
#[path = "pace_tests.rs"]
mod tests;
