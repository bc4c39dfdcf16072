//! How much one partition may have waiting in its host's NIC, whatever that link's rate (rule G8).
//!
//! As with Linux's Byte Queue Limits, the limit starts low, and seeks the least that keeps the link busy while the thread
//! wakes up. It grows when the link is found to have run dry, and otherwise shrinks while short calls wait behind it.

use crate::MAX_BATCH_BYTES;

/// The limit holds so many bursts. The thread is woken when half of it has left.
const BURSTS: usize = 3;
const USUAL_BYTES: usize = BURSTS * MAX_BATCH_BYTES;
const LEAST_BYTES: usize = USUAL_BYTES / 12;
const MOST_BYTES: usize = USUAL_BYTES * 4;
/// The limit grows by a quarter and shrinks by a thirty-sixth, so about one waking in nine is too late.
const GROW_PARTS: usize = 4;
const SHRINK_PARTS: usize = 36;
/// It also grows after so many times its bytes have been sent without reaching it. With 4, `shuffle` had twice the P99.
const UNUSED_LIMITS: usize = 8;

#[derive(Debug)]
pub(super) struct QueueLimit {
    bytes: usize,
    is_reached: bool,
    /// Since the limit was last reached or raised.
    sent_bytes: usize,
}

impl QueueLimit {
    pub fn new() -> Self {
        Self { bytes: LEAST_BYTES, is_reached: false, sent_bytes: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn burst_bytes(&self) -> usize {
        self.bytes / BURSTS
    }

    pub fn is_reached(&self) -> bool {
        self.is_reached
    }

    /// A limit that is never reached keeps no queue short, and its small bursts cost work.
    pub fn on_sent(&mut self, bytes: usize) {
        self.sent_bytes = self.sent_bytes.saturating_add(bytes);
        if self.bytes < USUAL_BYTES && self.sent_bytes > UNUSED_LIMITS * self.bytes {
            (self.bytes, self.sent_bytes) = (USUAL_BYTES.min(self.bytes + self.bytes / GROW_PARTS), 0);
        }
    }

    pub fn on_full(&mut self) {
        (self.is_reached, self.sent_bytes) = (true, 0);
    }

    pub fn on_room(&mut self, ran_dry: bool, has_short_calls: bool) {
        self.is_reached = false;
        if ran_dry {
            self.bytes = MOST_BYTES.min(self.bytes + self.bytes / GROW_PARTS);
        } else if has_short_calls {
            self.bytes = LEAST_BYTES.max(self.bytes - self.bytes / SHRINK_PARTS);
        }
    }
}
