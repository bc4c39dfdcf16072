//! Policy: whether short calls have shut the scheduled levels, and how often those are then tried (rule G10).
//!
//! What is granted at a level that is never served stays in the port, long after its credit has been taken back.
//! Were that credit handed on from message to message, it would fill the port, and short calls and nudges would be
//! dropped for want of room. So once the levels are known to be shut, only a chunk now and then is risked there.

use std::time::Duration;

use crate::units::Time;

/// With no scheduled data for this long, short calls may be filling the link.
pub(super) const SHUT_AFTER: Duration = Duration::from_millis(10);
/// The time between two tries is this part of the time that the levels have been shut, within these bounds.
const TRIES_PER_AGE: u32 = 8;
const MIN_TRY_GAP: Duration = Duration::from_millis(16);
const MAX_TRY_GAP: Duration = Duration::from_millis(64);

#[derive(Debug, Default)]
pub(super) struct Gate {
    state: State,
    tried_at: Time,
}

#[derive(Debug, Default)]
enum State {
    #[default]
    Open,
    /// Grants have gone unanswered since then, which their senders or the network may explain.
    Silent(Time),
    /// Then one of those senders answered at the top level, which left no other explanation.
    Shut(Time),
}

impl Gate {
    /// Scheduled data has arrived, or none is expected any longer.
    pub fn open(&mut self) {
        self.state = State::Open;
    }

    /// Credit at a scheduled level has been taken back, and nothing has arrived at any of them `since`.
    pub fn on_silence(&mut self, since: Time) {
        if let State::Open = self.state {
            self.state = State::Silent(since);
        }
    }

    /// A sender that was silent has answered at the top level.
    pub fn on_top_answer(&mut self, now: Time) {
        if matches!(self.state, State::Silent(since) if now > since + SHUT_AFTER) {
            self.state = State::Shut(now);
        }
    }

    pub fn is_shut(&self) -> bool {
        matches!(self.state, State::Shut(_))
    }

    /// When a chunk may next try the scheduled levels, unless they seem open.
    pub fn next_try(&self) -> Time {
        let age = if let State::Shut(since) = self.state { self.tried_at - since } else { Duration::ZERO };
        self.tried_at + (age / TRIES_PER_AGE).clamp(MIN_TRY_GAP, MAX_TRY_GAP)
    }

    pub fn on_try(&mut self, now: Time) {
        self.tried_at = now;
    }
}

#[cfg(test)]
#[path = "gate_tests.rs"]
mod tests;
