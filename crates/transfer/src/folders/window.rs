//! Policy: how many pieces a slow link carries at once. Each is a call, and those that share such a link all miss their deadline.

use std::time::Duration;

use lanebreak::MAX_TIMEOUT;

/// Twice as many would still arrive in time.
const QUICK: Duration = MAX_TIMEOUT.checked_div(3).unwrap();
/// A failure that comes sooner is a refusal, which has cost the link nothing.
const OUT_OF_TIME: Duration = MAX_TIMEOUT.checked_div(2).unwrap();

pub struct Window {
    pieces: usize,
    most: usize,
}

impl Window {
    pub fn new(most: usize) -> Self {
        Self { pieces: most, most }
    }

    pub fn pieces(&self) -> usize {
        self.pieces
    }

    pub fn on_piece(&mut self, took: Duration) {
        self.pieces = self.most.min(self.pieces + usize::from(took < QUICK));
    }

    pub fn on_failure(&mut self, took: Duration) {
        if took > OUT_OF_TIME {
            self.pieces = 1;
        }
    }
}
