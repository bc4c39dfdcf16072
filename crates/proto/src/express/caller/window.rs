//! Policy: how many calls a session may have on their way, that its server has not shown it has (rule R8).
//!
//! Callers that together fill a link should wait at home. In its port they would crowd out each other's calls, and
//! the probes for those. So the window shrinks for loss, and for a queue before that overflows.
//!
//! Callers that all backed off alike would leave the whole backlog with the unluckiest. So the longer a session's
//! calls have waited at home, the longer a queue it bears, and the others give way first.

use std::time::Duration;

use crate::rtt::MAX_RTT;
use crate::units::{Rate, Seq};

/// So much cannot overrun the server's socket.
const MAX_BYTES: usize = 256 << 10;
/// On a slow link it is only what that carries in this time and two round trips. More would wait in the host's queue.
const MAX_TIME: Duration = Duration::from_millis(10);
/// A queue shrinks it down to this, of which a port holds a hundred.
const MIN_BYTES: usize = 8 << 10;
/// A loss may be a bad link, which a smaller window would not mend. So it leaves this, and this rate on a long path.
const LOSS_FLOOR_BYTES: usize = 16 << 10;
const LOSS_FLOOR_GBPS: f64 = 0.1;
/// It grows by about this much each time that all of it has been read.
const STEP_BYTES: usize = 2 << 10;
/// What a call costs beyond its head.
const CALL_OVERHEAD_BYTES: usize = 256;
/// It also costs as much as the latest response, up to this, since responses can fill a port too.
const MAX_RESPONSE_CHARGE_BYTES: usize = 2_048;

/// The queue that is borne while no call waits at home.
const TOLERANCE: Duration = Duration::from_millis(2);
/// A link that clears a port of this size sooner has no such queue. Its delays are those of busy hosts, and are not
/// heeded unless there is loss too.
const PORT_BYTES: usize = 1_000_000;
/// Losses show a shallower port, and lower the tolerance as far as this.
const MIN_TOLERANCE: Duration = Duration::from_micros(500);
/// Each call that is answered raises it again by one part in so many.
const TOLERANCE_RETURNS: u32 = 1_024;
/// The queue that is borne rises by one tolerance for each such wait at home.
const WAIT_PER_TOLERANCE: Duration = Duration::from_millis(40);

pub(super) struct Window {
    bytes: usize,
    max_bytes: usize,
    /// Charged for calls that the server has not shown it has.
    unread_bytes: usize,
    /// The length of the latest response.
    pub response_bytes: usize,
    /// The first call to leave since it last shrank, and the next to leave.
    shrunk_at: Seq,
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
            unread_bytes: 0,
            response_bytes: 0,
            shrunk_at: Seq(0),
            next: Seq(0),
            waited: Duration::ZERO,
            tolerance: max_tolerance,
            max_tolerance,
        }
    }

    pub fn has_room(&self) -> bool {
        self.unread_bytes < self.bytes
    }

    /// Takes room for call `seq`, which has so long a head and has `waited` to leave. Returns how much.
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
            self.bytes = self.max_bytes.min(self.bytes + STEP_BYTES * bytes / self.bytes);
        }
        if self.tolerance < self.max_tolerance {
            self.tolerance = self.max_tolerance.min(self.tolerance + self.tolerance / TOLERANCE_RETURNS);
        }
    }

    /// Something of call `seq` had to be sent again, on a path whose round trip is at `least` so long.
    pub fn on_loss(&mut self, seq: Seq, least: Duration) {
        if self.shrink(seq, Rate::from_gbps(LOSS_FLOOR_GBPS).bytes_in(least).max(LOSS_FLOOR_BYTES)) {
            self.tolerance = (self.tolerance * 2 / 3).clamp(MIN_TOLERANCE, TOLERANCE);
        }
    }

    /// Call `seq` has taken `round_trip`, and others of late no less.
    pub fn on_round_trip(&mut self, seq: Seq, round_trip: Duration, least: Duration) {
        // A session with only a few calls out has no part in a queue.
        if self.unread_bytes > MIN_BYTES && round_trip > self.tolerance {
            let borne = self.tolerance.mul_f32(1.0 + self.waited.div_duration_f32(WAIT_PER_TOLERANCE));
            if round_trip > least * 2 + borne {
                self.shrink(seq, MIN_BYTES);
            }
        }
    }

    /// Takes a third off, but only once for calls that were under way together. Returns whether `seq` counted.
    fn shrink(&mut self, seq: Seq, floor_bytes: usize) -> bool {
        let counts = seq >= self.shrunk_at;
        if counts {
            self.shrunk_at = self.next;
            self.bytes = floor_bytes.clamp(self.bytes - self.bytes / 3, self.bytes);
        }
        counts
    }
}

#[cfg(test)]
#[path = "window_tests.rs"]
mod tests;
