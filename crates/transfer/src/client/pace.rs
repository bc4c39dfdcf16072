//! Policy: how large a piece to send.
//!
//! Large pieces cost least, but each is a call and must end within its deadline however many transfers share
//! the link. So pieces shrink when they are slow, which also bounds what waits at a receiver to about half a
//! second of its link. Receivers serve the shortest first, so a transfer with smaller pieces than its rivals'
//! is quick and grows to match.
//!
//! On a long path, or behind a slow sync, no piece is quick however small it is. So a run of pieces that are not slow
//! wins back a step of what failures have taken, as far as the pace at which every transfer starts.
//!
//! A transfer whose smallest pieces are too much sends one at a time. If those go on failing, it sends one that is smaller
//! than any rival's, and so goes first. So no transfer is starved for as long as [it would take to give up](crate::client::waiting).
//!
//! Enough transfers can overflow a link with one smallest piece each, and then hardly any piece arrives whole. So a transfer
//! backs off by the time that it has lost. It rests only after a piece has got through slowly, so those that get nothing
//! through have the link to themselves, and give up no later.

use std::time::Duration;

use crate::common::message::MAX_PIECE_BYTES;
pub(crate) use crate::common::message::MIN_PIECE_BYTES;

/// A starved transfer's piece is a long message of several packets too, so it gets through only where others could.
const STARVED_PIECE_BYTES: u64 = 12 << 10;
/// A transfer is starved after a window of the smallest pieces has failed, and as many again one by one. That takes some ten
/// seconds if they all run out of time.
const STARVED_AFTER_FAILURES: usize = 2 * PIECES_AT_ONCE;
/// Enough for one piece to be on the link while others are at each end's disk.
const PIECES_AT_ONCE: usize = 4;
const FIRST_PIECE_BYTES: u64 = 128 << 10;
const QUICK: Duration = Duration::from_millis(150);
const SLOW: Duration = Duration::from_millis(600);
/// The longest backoff, which is well within the time after which a server forgets a push.
const MAX_BACKOFF: Duration = Duration::from_secs(8);
/// Less than this is no call that ran out of time, or has worn off.
const MIN_BACKOFF: Duration = Duration::from_secs(1);

pub(crate) struct Pace {
    piece_bytes: u64,
    pub pieces_at_once: usize,
    /// Of the smallest pieces, since the last success.
    failures: usize,
    /// Pieces in a row that were neither quick nor slow, since the last step back up.
    steady: usize,
    backoff: Backoff,
}

/// The time that the smallest pieces, or a folder's smallest slices, have lately spent in vain.
#[derive(Default)]
pub(crate) struct Backoff(Duration);

impl Backoff {
    /// A refusal that comes at once has cost the link nothing.
    pub fn on_failure(&mut self, bytes: u64, took: Duration) {
        if bytes <= MIN_PIECE_BYTES && took > SLOW {
            self.0 = MAX_BACKOFF.min(self.0 + took);
        }
    }

    /// How long to rest, unless it has worn off.
    pub fn on_success(&mut self, took: Duration) -> Option<Duration> {
        let backoff = self.0;
        self.0 = backoff * 3 / 4;
        (backoff >= MIN_BACKOFF).then_some(if took > SLOW { backoff } else { Duration::ZERO })
    }
}

impl Pace {
    pub fn new() -> Self {
        Self {
            piece_bytes: FIRST_PIECE_BYTES,
            pieces_at_once: PIECES_AT_ONCE,
            failures: 0,
            steady: 0,
            backoff: Backoff::default(),
        }
    }

    pub fn piece_bytes(&self) -> u64 {
        if self.failures < STARVED_AFTER_FAILURES { self.piece_bytes } else { STARVED_PIECE_BYTES }
    }

    /// Goes by the size of the piece itself, so that several from one window do not compound. Returns how long to rest.
    pub fn moved(&mut self, bytes: u64, took: Duration) -> Duration {
        self.failures = 0;
        if let Some(rest) = self.backoff.on_success(took) {
            return rest;
        }
        let steady = std::mem::take(&mut self.steady) + 1;
        if took < QUICK {
            self.pieces_at_once = PIECES_AT_ONCE;
            self.piece_bytes = self.piece_bytes.max(2 * bytes).min(MAX_PIECE_BYTES);
        } else if took > SLOW {
            self.limit(bytes / 2);
        } else if steady < PIECES_AT_ONCE {
            self.steady = steady;
        } else if self.pieces_at_once < PIECES_AT_ONCE {
            self.pieces_at_once += 1;
        } else {
            self.piece_bytes = self.piece_bytes.max(FIRST_PIECE_BYTES.min(2 * bytes));
        }
        Duration::ZERO
    }

    pub fn failed(&mut self, bytes: u64) {
        self.steady = 0;
        self.limit(bytes / 4);
        if bytes <= MIN_PIECE_BYTES {
            (self.pieces_at_once, self.failures) = (1, self.failures + 1);
        }
    }

    /// Learns how long a piece that [failed](Self::failed) had taken. A refusal that comes at once has cost the link nothing.
    pub fn back_off(&mut self, bytes: u64, took: Duration) {
        self.backoff.on_failure(bytes, took);
    }

    fn limit(&mut self, bytes: u64) {
        self.piece_bytes = self.piece_bytes.min(bytes).max(MIN_PIECE_BYTES);
    }
}

#[cfg(test)]
#[path = "pace_tests.rs"]
mod tests;
