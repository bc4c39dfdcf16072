//! Works out how long a call was at its server, from the echoes that the server sends anyway. No rule depends on this.
//!
//! An echo's stamp, plus the times that the server adds to it, is when the server sent that frame, less the path's delay one way.
//! The time at which the request left is when it arrived, less that same delay. So their difference needs no common clock.

use std::time::Duration;

use crate::express::Timing;
use crate::units::Time;
use crate::wire::frame::Echo;

pub(super) struct Stopwatch {
    /// When the last of the request left, or [`Time::NEVER`] while a long one is on its way.
    pub request_sent_at: Time,
    /// The server had no answer before this.
    busy_until: Time,
    round_trip: Duration,
    /// When the response's latest frame reached this host.
    pub answered_at: Option<Time>,
}

impl Stopwatch {
    pub fn start(now: Time, is_long: bool) -> Self {
        let request_sent_at = if is_long { Time::NEVER } else { now };
        Self { request_sent_at, busy_until: now, round_trip: Duration::ZERO, answered_at: None }
    }

    /// Takes a frame that left the server no later than its answer did. It echoes ours of `sent_at`.
    pub fn on_echo(&mut self, sent_at: Time, echo: Echo, arrived_at: Time) {
        let at = sent_at + echo.waited + echo.held;
        self.busy_until = self.busy_until.max(at.min(arrived_at));
        self.round_trip = arrived_at - at;
    }

    /// Takes the server's word that it has all of a long request.
    pub fn on_request_done(&mut self, now: Time) {
        self.request_sent_at = now - self.round_trip;
    }

    pub fn read(&self) -> Timing {
        let served = self.busy_until - self.request_sent_at;
        Timing { served, answered_at: self.answered_at, ..Timing::default() }
    }
}
