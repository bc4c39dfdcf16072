//! Which new calls a serving shard takes, and why it refuses the others (rules O7, S3 and S9).

use std::time::Duration;

use crate::failure::Verdict;
use crate::units::Method;

/// What a caller is told when its channel has no room.
const OVERLOADED: Verdict = Verdict::Overloaded { retry_after: Duration::from_millis(100) };

/// A server only ever moves down this list.
#[derive(Default, PartialEq)]
pub enum Admission {
    #[default]
    Open,
    /// It still takes short requests for these methods.
    Draining(Vec<Method>),
    Closed,
}

impl Admission {
    pub fn drain_except(&mut self, methods: Vec<Method>) {
        if *self == Self::Open || self.awaits_acks() && methods.is_empty() {
            *self = Self::Draining(methods);
        }
    }

    pub fn close(&mut self) {
        *self = Self::Closed;
    }

    #[inline]
    pub fn awaits_acks(&self) -> bool {
        matches!(self, Self::Draining(_))
    }

    #[inline]
    pub fn has_closed(&self) -> bool {
        matches!(self, Self::Closed)
    }

    /// Whether every new call is taken. Otherwise only those are that [pass](Self::passes).
    #[inline]
    pub fn takes_all(&self, has_room: bool) -> bool {
        has_room && matches!(self, Self::Open)
    }

    /// Whether a short request for `method` is taken.
    pub fn passes(&self, method: Method, has_room: bool) -> bool {
        match self {
            Self::Open => has_room,
            Self::Draining(exempt) => has_room && exempt.contains(&method),
            Self::Closed => false,
        }
    }

    /// Why a call is not taken.
    pub fn refusal(&self) -> Verdict {
        if *self == Self::Open { OVERLOADED } else { Verdict::Draining }
    }
}
