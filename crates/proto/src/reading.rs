//! Who reads a partition's socket, as a state with a pure transition.
//!
//! The application reads whenever it can, and each read renews a lease. The background thread sleeps through a lease. It takes
//! over only if work has waited for a further grace with no read. What must stay true: in every state the background
//! thread either [watches](Reading::is_watched) the socket or has a [time to check](Reading::check_at).

use std::time::Duration;

use crate::units::Time;

/// The longest lease of a reader that is on time. Packets that are further apart wake the background thread too.
pub const LEASE: Duration = Duration::from_millis(16);
/// The shortest. A busy reader moves the background thread's alarm twice in this time.
const MIN_LEASE: Duration = Duration::from_millis(2);
/// A lease covers so many of the longest recent gaps between reads, so that it seldom ends for lack of traffic.
const GAPS: u32 = 3;
/// The lease of a thread that has read and may never come back.
const PASSING_LEASE: Duration = Duration::from_millis(4);
/// The longest lease, and the longest grace.
const MAX_LEASE: Duration = Duration::from_millis(250);
/// How long a reader that is usually on time may take to wake.
pub const GRACE: Duration = Duration::from_millis(2);
/// A reader is given so many times its usual lag. One that only lacks a core gains nothing by a takeover: the background
/// thread would take that core, and make a task of each request.
const LAGS: u32 = 8;

/// Who reads a partition's socket and fires its timers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reading {
    /// The background thread does.
    Background,
    /// The application's reader does, but has no lease. Work wakes both, so that a blocked reader is noticed.
    Idle,
    /// The application does, and has a lease until this time.
    Leased(Time),
    /// Work waits for the application's reader, which has until this time to come.
    Overdue(Time),
}

/// What can change a [`Reading`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Input {
    /// The application has read, and takes a lease of this length.
    Read(Duration),
    /// The application's reader has dealt with the first work in a long while, which is no reason to expect more.
    LoneRead,
    /// A thread has left new work or an earlier timer, so a lease may last only this much longer.
    Shorten(Duration),
    /// A waiter that cannot read relies on the background thread.
    Requested,
    /// The background thread has checked, and the application has no reader that sleeps on the socket.
    FoundNoReader,
    /// It has found a reader, and no work.
    FoundNoWork,
    /// It has found work that waits for a reader, which gets this grace.
    FoundWork(Duration),
}

impl Reading {
    /// The state after `input`. A lease is changed only by a quarter of its length or more, since a change costs a system call.
    #[must_use]
    pub fn next(self, now: Time, input: Input) -> Self {
        use {Input::*, Reading::*};
        match (self, input) {
            (_, Requested) => Background,
            (_, LoneRead) => Idle,
            (Leased(until), Read(lease)) if (until - now).abs_diff(lease) < lease / 4 => self,
            (_, Read(lease)) => Leased(now + lease),
            (Leased(until), Shorten(lease)) if until - now > lease + lease / 4 => Leased(now + lease),
            (_, Shorten(_)) => self,
            (Leased(until) | Overdue(until), _) if now < until => self,
            (Background, _) | (_, FoundNoReader) | (Overdue(_), FoundWork(_)) => Background,
            (_, FoundNoWork) => Idle,
            (Idle | Leased(_), FoundWork(grace)) => Overdue(now + grace),
        }
    }

    /// Whether a packet or a timer wakes the background thread.
    pub fn is_watched(self) -> bool {
        matches!(self, Self::Background | Self::Idle)
    }

    /// When the background thread must check, though nothing wakes it.
    pub fn check_at(self) -> Time {
        match self {
            Self::Background | Self::Idle => Time::NEVER,
            Self::Leased(until) | Self::Overdue(until) => until,
        }
    }
}

/// How long a lease lasts, which is how long a blocked reader goes unnoticed. `lag` is how long packets usually wait for the
/// application, and `gap` the longest between its recent reads. A calling partition with no call open is `quiet_for` until its next timer.
pub fn lease(has_reader: bool, lag: Duration, gap: Duration, quiet_for: Duration) -> Duration {
    let lease = if has_reader { (GAPS * gap).clamp(MIN_LEASE, LEASE).max(LAGS * lag) } else { PASSING_LEASE };
    lease.max(quiet_for).min(MAX_LEASE)
}

/// How long work may wait for a reader whose lease has ended.
pub fn grace(lag: Duration) -> Duration {
    (LAGS * lag).clamp(GRACE, MAX_LEASE)
}

#[cfg(test)]
#[path = "reading_tests.rs"]
mod tests;
