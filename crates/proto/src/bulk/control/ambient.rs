//! Ambient delay: what is there however little this endpoint grants, such as jitter or TCP's queue (rule B3).
//!
//! A receiver cannot tell that from the queue of receivers like itself, except that those yield too. So it holds its
//! credit at a few packets for a while, as in BBR's ProbeRTT. Only a delay that outlasts such a *drain* is tolerated.

use std::time::Duration;

use super::k;
use crate::units::Time;

/// A drain judges the mean of so many delays at a time.
const SAMPLES: u32 = 8;
/// It lasts this long unless the delay falls, which is more than late threads hold their credit back.
const DRAIN_TIME: Duration = Duration::from_millis(10);
/// So many times the ambient delay is tolerated. Our own queue may then be as long as TCP's.
const TOLERANCE: f64 = 2.0;
/// That holds for so many times the drain's length, so that drains cost a twentieth of the time.
const LIFETIME: u32 = 20;

#[derive(Debug, Default)]
pub(super) struct Ambient {
    tolerated: Duration,
    /// When the latest drain ended, and until when its result holds.
    drained_at: Time,
    holds_until: Time,
    drain: Option<Drain>,
}

#[derive(Debug, Default)]
struct Drain {
    began: Time,
    samples: u32,
    sum: Duration,
    most: Duration,
}

impl Ambient {
    /// What is added to the target delay.
    pub fn tolerated(&self) -> Duration {
        self.tolerated
    }

    pub fn is_draining(&self) -> bool {
        self.drain.is_some()
    }

    /// Whether the latest drain is too old to go by. Our own queue may have taken the place of what it found.
    pub fn is_stale(&self, now: Time) -> bool {
        now >= self.holds_until
    }

    /// Whether to join another endpoint's drain. One that asks for drains without end must not stop this one.
    pub fn may_join(&self, now: Time) -> bool {
        now >= self.drained_at + DRAIN_TIME / 2
    }

    pub fn begin_drain(&mut self, now: Time) {
        self.drain.get_or_insert(Drain { began: now, ..Drain::default() });
    }

    /// Takes the `delay` of a grant whose slot began at `slot`. A mean of under `low` ends the drain at once.
    pub fn on_delay(&mut self, now: Time, slot: Time, delay: Duration, low: Duration) {
        let Some(drain) = self.drain.as_mut().filter(|drain| slot >= drain.began) else { return };
        (drain.samples, drain.sum, drain.most) = (drain.samples + 1, drain.sum + delay, drain.most.max(delay));
        if drain.samples < k!(SAMPLES) {
            return;
        }
        let (mean, length) = (drain.sum / drain.samples, now - drain.began);
        if mean > low && length < k!(DRAIN_TIME).max(2 * mean) {
            *drain = Drain { began: drain.began, ..Drain::default() };
            return;
        }
        self.tolerated = if mean > low { drain.most.mul_f64(k!(TOLERANCE)) } else { Duration::ZERO };
        // A drain needs about four round trips. Any more of its length was time with nothing to grant.
        let cost = length.min(4 * (now - slot)).max(k!(DRAIN_TIME));
        (self.drained_at, self.holds_until, self.drain) = (now, now + k!(LIFETIME) * cost, None);
    }
}
