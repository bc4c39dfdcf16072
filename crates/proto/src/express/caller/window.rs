//! Policy: how many of a session's calls may be on their way at once (rule R8). A call counts from when it
//! leaves until its server shows that it has it. Further calls wait at the caller.
//!
//! When callers together offer more than a link carries, their calls should wait at the callers. In the
//! link's port they would crowd out each other's calls, and the probes for those. So the window shrinks after
//! a loss, and also for a standing queue, before that overflows.
//!
//! If all callers backed off alike, the unluckiest would be left with the whole backlog. So the longer a
//! session's calls have waited to leave, the longer a queue it bears, and the others give way first.

use std::time::Duration;

use crate::rtt::MAX_RTT;
use crate::units::{Rate, Seq};

/// The largest window, which is too little to overrun the server's socket.
const MAX_BYTES: usize = 256 << 10;
/// On a slow link the largest window is what the link carries in this time and two round trips. More would
/// only wait in this host's own queue.
const MAX_TIME: Duration = Duration::from_millis(10);
/// A queue shrinks the window as far as this. A 1 MB port holds over a hundred such windows.
const MIN_BYTES: usize = 8 << 10;
/// A loss may come from a bad link, which a smaller window would not mend. So losses shrink the window only
/// to this size, or to what gives this rate if that is more.
const LOSS_FLOOR_BYTES: usize = 16 << 10;
const LOSS_FLOOR_GBPS: f64 = 0.1;
/// The window grows by about this much each time that a whole window of calls has reached the server.
const STEP_BYTES: usize = 2 << 10;
/// If that takes longer than this, it grows by a step for each such time.
const STEP_TIME: Duration = Duration::from_millis(10);
/// What a call is charged beyond the length of its head.
const CALL_OVERHEAD_BYTES: usize = 256;
/// A call is also charged the length of the latest response, up to this, since responses can fill a port too.
const MAX_RESPONSE_CHARGE_BYTES: usize = 2_048;

/// The tolerance is the queueing delay that a session bears without shrinking its window, while none of its
/// calls has to wait. This is its usual value.
const TOLERANCE: Duration = Duration::from_millis(2);
/// A link that empties a port of this size within `TOLERANCE` cannot have so long a queue. Such delays then
/// come from busy hosts, and are not heeded unless there is loss too.
const PORT_BYTES: usize = 1_000_000;
/// A loss suggests that the port overflows before the delay reaches the tolerance. So losses lower the
/// tolerance, as far as this.
const MIN_TOLERANCE: Duration = Duration::from_micros(500);
/// Each call that reaches the server raises the tolerance again, by one part in this many.
const TOLERANCE_RETURNS: u32 = 1_024;
/// A session whose calls wait this long to leave bears twice its tolerance, and more in proportion.
const WAIT_PER_TOLERANCE: Duration = Duration::from_millis(40);
/// Whatever calls wait beyond this, they may as well wait in the queue. A delay that is not the session's own
/// doing, as on a busy host, would otherwise keep them back for twenty times its length.
const LONG_WAIT: Duration = Duration::from_millis(100);

pub(super) struct Window {
    bytes: usize,
    max_bytes: usize,
    step_bytes: usize,
    /// Charged for calls that the server has not shown it has.
    unread_bytes: usize,
    /// The length of the latest response.
    pub response_bytes: usize,
    /// The first call to leave since the window last shrank.
    first_since_shrink: Seq,
    /// The next call to leave.
    next: Seq,
    /// How long the latest call to leave had waited.
    waited: Duration,
    tolerance: Duration,
    max_tolerance: Duration,
}

impl Window {
    pub fn new(link: Option<Rate>, round_trip: Duration) -> Self {
        let max_bytes = link.map_or(MAX_BYTES, |link| {
            link.bytes_in(MAX_TIME + round_trip * 2).clamp(LOSS_FLOOR_BYTES, MAX_BYTES)
        });
        let is_slow = link.is_some_and(|link| link.time_for(PORT_BYTES) > TOLERANCE);
        let max_tolerance = if is_slow { TOLERANCE } else { MAX_RTT };
        Self {
            bytes: max_bytes,
            max_bytes,
            step_bytes: STEP_BYTES,
            unread_bytes: 0,
            response_bytes: 0,
            first_since_shrink: Seq(0),
            next: Seq(0),
            waited: Duration::ZERO,
            tolerance: max_tolerance,
            max_tolerance,
        }
    }

    pub fn has_room(&self) -> bool {
        self.unread_bytes < self.bytes
    }

    /// Takes room for call `seq`, which has `waited` to leave. Returns the bytes to refund later.
    pub fn charge(&mut self, seq: Seq, head_bytes: usize, waited: Duration) -> usize {
        let bytes = head_bytes + CALL_OVERHEAD_BYTES + self.response_bytes.min(MAX_RESPONSE_CHARGE_BYTES);
        self.unread_bytes += bytes;
        (self.next, self.waited) = (seq.next(), waited);
        bytes
    }

    /// The server has shown that it has a call, or the call no longer matters.
    pub fn refund(&mut self, bytes: usize) {
        self.unread_bytes -= bytes;
        if self.bytes < self.max_bytes {
            self.bytes = self.max_bytes.min(self.bytes + self.step_bytes * bytes / self.bytes);
        }
        if self.tolerance < self.max_tolerance {
            self.tolerance = self.max_tolerance.min(self.tolerance + self.tolerance / TOLERANCE_RETURNS);
        }
    }

    /// Something of call `seq` had to be sent again. `least` is the path's least round trip.
    pub fn on_loss(&mut self, seq: Seq, least: Duration) {
        if self.shrink(seq, Rate::from_gbps(LOSS_FLOOR_GBPS).bytes_in(least).max(LOSS_FLOOR_BYTES)) {
            self.tolerance = (self.tolerance * 2 / 3).clamp(MIN_TOLERANCE, TOLERANCE);
        }
    }

    /// Call `seq` has been answered. `round_trip` is the smaller of its own and the session's smoothed round
    /// trip, so that one slow call does not pass for a standing queue.
    pub fn on_round_trip(&mut self, seq: Seq, round_trip: Duration, least: Duration) {
        self.step_bytes = (STEP_BYTES as f32 * round_trip.div_duration_f32(STEP_TIME).max(1.0)) as usize;
        // A session with only a few calls out has no part in a queue.
        if self.unread_bytes > MIN_BYTES && round_trip > self.tolerance {
            let borne = self.tolerance.mul_f32(1.0 + self.waited.div_duration_f32(WAIT_PER_TOLERANCE))
                + self.waited.saturating_sub(LONG_WAIT);
            if round_trip > least * 2 + borne {
                self.shrink(seq, MIN_BYTES);
            }
        }
    }

    /// Takes a third off, but only once for calls that were under way together. Returns whether `seq`
    /// counted.
    fn shrink(&mut self, seq: Seq, floor_bytes: usize) -> bool {
        let counts = seq >= self.first_since_shrink;
        if counts {
            self.first_since_shrink = self.next;
            self.bytes = floor_bytes.clamp(self.bytes - self.bytes / 3, self.bytes);
        }
        counts
    }
}

#[cfg(test)]
#[path = "window_tests.rs"]
mod tests;
