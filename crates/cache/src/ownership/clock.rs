//! A hybrid logical clock, which dates values and facts.
//!
//! Each clock runs at its host's pace, and jumps to any later time of which it hears. So whatever follows an event by way of
//! messages has a later date, however the hosts' clocks are set. A jump is not time that has passed, so a server counts its jumps.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A date, in nanoseconds. A value has that of its offer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp(pub u64);

impl Stamp {
    pub const ZERO: Self = Self(0);
    pub const MAX: Self = Self(u64::MAX);

    pub fn plus(self, time: Duration) -> Self {
        Self(self.0.saturating_add(time.as_nanos().try_into().unwrap_or(u64::MAX)))
    }

    /// The same moment by a clock that is ahead by `lag`. Zero stands for never.
    pub fn later_by(self, lag: Duration) -> Self {
        if self == Self::ZERO { self } else { self.plus(lag) }
    }

    pub fn minus(self, time: Duration) -> Self {
        Self(self.0.saturating_sub(time.as_nanos().try_into().unwrap_or(u64::MAX)))
    }

    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

/// Its methods take the time `now` by the process's monotonic clock.
#[derive(Clone, Default)]
pub(super) struct Clock {
    last: Stamp,
    read_at: Duration,
}

impl Clock {
    /// A date later than any that it has given or heard.
    pub fn tick(&mut self, now: Duration) -> Stamp {
        let elapsed = now.saturating_sub(self.read_at).as_nanos() as u64;
        (self.last, self.read_at) = (Stamp(self.last.0 + elapsed.max(1)), now.max(self.read_at));
        self.last
    }

    /// Returns the time that it skips.
    pub fn hear(&mut self, date: Stamp, now: Duration) -> Duration {
        let own = self.tick(now);
        // The limit leaves centuries to count in, whatever a peer says.
        self.last = own.max(date.min(Stamp(u64::MAX / 2)));
        self.last.since(own)
    }
}
