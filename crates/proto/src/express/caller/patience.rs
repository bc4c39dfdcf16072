//! Policy: how long a caller waits before it asks after a call.
//!
//! A round trip's estimate is not enough. On a busy host the tail of the delay is far from its mean, and a
//! needless probe adds work just where the step is slowest. So there is a floor, which follows the evidence: it
//! rises with each probe that proves needless, and falls fast with each that finds a real loss.

use std::time::Duration;

use super::MAX_BACKOFF;
use crate::rtt::{MAX_RTT, Rtt};
use crate::units::{Grid, SessionId, Time};

const MIN_FLOOR_NS: u64 = 100_000;
const MAX_FLOOR_NS: u64 = 2_000_000;
const FIRST_FLOOR_NS: u64 = 500_000;

/// What a call that has been answered shows about the probing of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lesson {
    NoProbe,
    NeedlessProbe,
    Loss,
}

pub(super) struct Patience {
    fixed: Option<Duration>,
    floor_ns: u64,
    jitter: u64,
}

impl Patience {
    pub fn new(fixed: Option<Duration>, seed: u64) -> Self {
        Self { fixed, floor_ns: FIRST_FLOOR_NS, jitter: seed | 1 }
    }

    /// The wait before the next probe, after `probes` that have not brought the answer.
    pub fn before_probe(&mut self, rtt: Rtt, probes: u32) -> Duration {
        // Where loss is rare, a probe that goes unanswered too is most likely in a queue, which more would lengthen.
        let later_floor_ns = (self.floor_ns * self.floor_ns / MIN_FLOOR_NS).min(MAX_FLOOR_NS);
        let floor = Duration::from_nanos(if probes == 0 { self.floor_ns } else { later_floor_ns });
        // On a host that is far behind, the estimate can reach 150 ms. Uncapped, a few losses in a row would
        // then stall a call for half a second.
        let first = rtt.upper().max(rtt.smoothed() * 2).clamp(floor, MAX_RTT);
        self.back_off(self.fixed.unwrap_or(first), probes)
    }

    /// The wait before the next probe of a call that the server has, and has had for `waited`.
    /// The server tells us when its answer leaves, so this only guards against a second loss or a crash.
    pub fn while_working(&self, rtt: Rtt, waited: Duration) -> Duration {
        (waited * 2).max(rtt.upper() * 2).clamp(MAX_BACKOFF / 8, MAX_BACKOFF * 2)
    }

    /// When to probe a call whose message is in the bulk lane. This only guards against a crash or a lost refusal,
    /// and thousands may be waiting, so those of one session go together, and seldom.
    pub fn while_in_bulk(now: Time, session: SessionId) -> Time {
        Grid::new(MAX_BACKOFF, session.0).at_or_before(now + MAX_BACKOFF * 2)
    }

    /// `first` twice, then doubling. Later waits are spread, so that callers that lost together do not retry together.
    pub fn back_off(&mut self, first: Duration, tries: u32) -> Duration {
        if tries == 0 {
            return first;
        }
        self.jitter ^= self.jitter << 13;
        self.jitter ^= self.jitter >> 7;
        self.jitter ^= self.jitter << 17;
        // Asking more often than the path is known to answer would only lengthen its queue.
        let wait = (first * (1 << (tries - 1).min(10))).min(MAX_BACKOFF.max(first));
        wait + wait * (self.jitter % 64) as u32 / 256
    }

    /// Settles where about one call in 500 is probed needlessly, or lower if as many are really lost.
    pub fn learn(&mut self, lesson: Lesson) {
        let floor = self.floor_ns;
        self.floor_ns = match lesson {
            Lesson::NoProbe => floor - floor / 16_384,
            Lesson::NeedlessProbe => floor + floor / 32,
            Lesson::Loss => floor - floor / 4,
        }
        .clamp(MIN_FLOOR_NS, MAX_FLOOR_NS);
    }
}

/// Starts `rtt` again from the time that an answer to a probe `took`, if it is so much longer than that as to keep
/// probes needlessly far apart.
///
/// Such an estimate dates from a pause. A copy times no round trip, so while everything has to be sent again,
/// nothing else would correct it.
pub(super) fn restart_if_stale(rtt: &mut Rtt, took: Duration) {
    if rtt.upper() > MAX_BACKOFF.max(took * 2) {
        *rtt = Rtt::new(took);
    }
}

#[cfg(test)]
#[path = "patience_tests.rs"]
mod tests;
