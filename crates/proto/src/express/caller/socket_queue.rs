//! The queue in one server's socket, as its latest answer showed it (rules R5 and R6).
//!
//! The timeout and the retry budget are for all peers together, so neither sees one slow server, and every caller
//! would spend its whole budget there. But a queue keeps order. While a server is still reading older tries, a newer
//! one is waiting its turn, and a retry would only wait behind it. So each such answer restarts the wait for a retry,
//! as in RFC 6298 (5.3). An answer to a newer try ends it, as in RACK.

use std::time::Duration;

use super::rto::{MAX_RTO, MIN_RTO};
use crate::units::{Span, Time};
use crate::wire::frame::Echo;

/// A wait that begins this long shows a pause. One that grows by this much shows an overload.
const PAUSE: Duration = Duration::from_millis(200);

/// The newest try that the server is known to have read.
#[derive(Default)]
pub(super) struct SocketQueue {
    sent_at: Time,
    read_at: Time,
    waited: Span,
}

impl SocketQueue {
    /// Takes an echo that reached our host at this time. Its call may have ended.
    pub fn on_echo(&mut self, arrived_at: Time, echo: Echo) {
        let (sent_at, read_at) = (echo.stamp.before(arrived_at), arrived_at - echo.held);
        if sent_at >= self.sent_at {
            *self = Self { sent_at, read_at, waited: echo.waited.into() };
        }
    }

    /// Whether that try lay in the socket for longer than a thread is now and then late.
    pub fn is_behind(&self) -> bool {
        self.waited.get() >= MIN_RTO
    }

    /// Until when this queue explains that a try which left at `sent_at` has had no answer.
    pub fn holds_until(&self, sent_at: Time) -> Time {
        if sent_at < self.sent_at {
            return sent_at;
        }
        (sent_at.max(self.read_at) + MAX_RTO).min(self.read_at + 2 * self.waited.get())
    }
}

/// The part of a wait in sockets that a pause has left. That backlog drains by itself, so a window could only change who waits.
#[derive(Default)]
pub(super) struct PauseBacklog(Option<Span>);

impl PauseBacklog {
    /// Takes an answer's `wait` in both sockets, beyond what a late thread explains.
    pub fn on_wait(&mut self, wait: Duration) {
        self.0 = match self.0.map(Span::get) {
            _ if wait.is_zero() => None,
            None if wait >= PAUSE => Some(wait.into()),
            Some(least) if wait <= least + PAUSE => Some(least.min(wait).into()),
            // Another pause has come before the last one's backlog had quite drained.
            Some(least) if !least.is_zero() && least < PAUSE => Some(wait.into()),
            _ => Some(Duration::ZERO.into()),
        };
    }

    pub fn get(&self) -> Duration {
        self.0.map_or(Duration::ZERO, Span::get)
    }
}

#[cfg(test)]
#[path = "socket_queue_tests.rs"]
mod tests;
