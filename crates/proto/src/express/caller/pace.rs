//! What one channel's echoes show of how long its answers take (rule R4).
//!
//! The timeout is for all peers together, so it does not see one far or slow server. But a queue keeps order. While a server is
//! still reading older tries, a newer one is waiting its turn, and a retry would only wait behind it. So each such answer restarts
//! the wait for a retry, as in RFC 6298 (5.3). An answer to a newer try ends it, as in RACK.

use std::time::Duration;

use crate::express::caller::rto::{MAX_RTO, Rto};
use crate::units::{SessionId, Time};
use crate::wire::bundle::Echo;

#[derive(Default)]
pub struct Pace {
    /// How long the latest bundle that lost nothing took, with its handlers.
    pub response_time: Duration,
    /// When a packet last showed that another was lost, either way.
    pub lost_at: Time,
    /// Of the newest try that the server is known to have read: when it left, when it was read, how long it had lain in the
    /// socket, and its round trip.
    sent_at: Time,
    read_at: Time,
    waited: Duration,
    pub round_trip: Duration,
}

impl Pace {
    /// Takes the `echo` of a try that left at `sent_at`. Its bundle may have ended.
    #[inline]
    pub fn on_echo(&mut self, (sent_at, arrived_at): (Time, Time), echo: &Echo) {
        if sent_at >= self.sent_at {
            let read_at = arrived_at - echo.held;
            (self.sent_at, self.read_at, self.waited, self.round_trip) =
                (sent_at, read_at, echo.waited, read_at - sent_at);
        }
    }

    /// How long an answer may take in this channel.
    #[inline]
    pub fn timeout(&self, rto: &Rto, channel: SessionId) -> Duration {
        // This peer may lie behind a longer queue than most.
        let queued = self.round_trip.min(2 * rto.timeout().min(MAX_RTO)) * 5 / 4;
        rto.timeout_for(self.response_time).max(queued).max(rto.own_floor(channel))
    }

    /// Until when the queue in the server's socket explains that a try which left at `sent_at` has had no answer.
    #[inline]
    pub fn holds_until(&self, sent_at: Time) -> Time {
        if sent_at < self.sent_at {
            return sent_at;
        }
        (sent_at.max(self.read_at) + MAX_RTO).min(self.read_at + 2 * self.waited)
    }
}
