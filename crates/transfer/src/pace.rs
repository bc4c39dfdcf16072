//! Policy: how large a piece to send.
//!
//! Large pieces cost least, but each is a call and must end within its deadline however many transfers share
//! the link. So pieces shrink when they are slow, which also bounds what waits at a receiver to about half a
//! second of its link. Receivers serve the shortest first, so a transfer with smaller pieces than its rivals'
//! is quick and grows to match.

use std::time::Duration;

use crate::message::MAX_PIECE_BYTES;

/// Still long enough to be granted, so that no number of transfers can crowd the short calls' queue.
const MIN_PIECE_BYTES: u64 = 16 << 10;
const FIRST_PIECE_BYTES: u64 = 128 << 10;
const QUICK: Duration = Duration::from_millis(150);
const SLOW: Duration = Duration::from_millis(600);

pub(crate) struct Pace {
    pub piece_bytes: u64,
}

impl Pace {
    pub fn new() -> Self {
        Self { piece_bytes: FIRST_PIECE_BYTES }
    }

    /// Goes by the size of the piece itself, so that several from one window do not compound.
    pub fn moved(&mut self, bytes: u64, took: Duration) {
        if took < QUICK {
            self.piece_bytes = self.piece_bytes.max(2 * bytes).min(MAX_PIECE_BYTES);
        } else if took > SLOW {
            self.limit(bytes / 2);
        }
    }

    pub fn failed(&mut self, bytes: u64) {
        self.limit(bytes / 4);
    }

    fn limit(&mut self, bytes: u64) {
        self.piece_bytes = self.piece_bytes.min(bytes).max(MIN_PIECE_BYTES);
    }
}
