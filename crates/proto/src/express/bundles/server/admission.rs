//! Which new calls a serving shard takes, and why it refuses the others (rules O7, S3 and S9).

use std::time::Duration;

use crate::failure::Verdict;
use crate::units::Method;

/// What a caller is told when its channel has no room.
const OVERLOADED: Verdict = Verdict::Overloaded { retry_after: Duration::from_millis(100) };

#[derive(Default)]
pub struct Admission {
    phase: Phase,
    /// The methods, beside pings, whose short requests pass a channel's limit for new calls. A backlog must not make a live peer
    /// seem dead.
    pub urgent: Vec<Method>,
}

/// A server only ever moves down this list.
#[derive(Default, PartialEq)]
enum Phase {
    #[default]
    Open,
    /// It still takes short requests for these methods.
    Draining(Vec<Method>),
    Closed,
}

impl Admission {
    pub fn drain_except(&mut self, methods: Vec<Method>) {
        if self.phase == Phase::Open || self.awaits_acks() && methods.is_empty() {
            self.phase = Phase::Draining(methods);
        }
    }

    pub fn close(&mut self) {
        self.phase = Phase::Closed;
    }

    #[inline]
    pub fn awaits_acks(&self) -> bool {
        matches!(self.phase, Phase::Draining(_))
    }

    #[inline]
    pub fn has_closed(&self) -> bool {
        matches!(self.phase, Phase::Closed)
    }

    /// Whether every new call is taken. Otherwise only those are that [pass](Self::passes).
    #[inline]
    pub fn takes_all(&self, has_room: bool) -> bool {
        has_room && matches!(self.phase, Phase::Open)
    }

    /// Whether a short request for `method` is taken.
    pub fn passes(&self, method: Method, has_room: bool) -> bool {
        let has_room = has_room || method == Method::PING || self.urgent.contains(&method);
        match &self.phase {
            Phase::Open => has_room,
            Phase::Draining(exempt) => has_room && exempt.contains(&method),
            Phase::Closed => false,
        }
    }

    /// Why a call is not taken.
    pub fn refusal(&self) -> Verdict {
        if self.phase == Phase::Open { OVERLOADED } else { Verdict::Draining }
    }
}
