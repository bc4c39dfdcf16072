//! The delay that is there however little this endpoint grants (rule B3).

use std::time::Duration;

use super::{knob, us};
use crate::units::Time;

#[derive(Debug, Default)]
pub(super) struct Ambient {
    pub tolerated: Duration,
    /// How long the delay has kept the window down.
    spell: Duration,
    drained_at: Time,
    expires: Time,
    drain: Option<Drain>,
}

#[derive(Debug)]
struct Drain {
    began: Time,
    may_be_large: bool,
    samples: u32,
    sum: Duration,
    most: Duration,
}

impl Ambient {
    pub fn is_draining(&self) -> bool {
        self.drain.is_some()
    }

    /// Returns whether a drain begins.
    pub fn on_round(
        &mut self,
        now: Time,
        length: Duration,
        delay: Duration,
        target: Duration,
        was_cut: bool,
        is_starved: bool,
    ) -> bool {
        let has_dipped = delay < self.tolerated / 2 + target.mul_f64(knob!(DIP_PART, 0.33));
        self.spell = if has_dipped {
            self.spell.saturating_sub(length.mul_f64(knob!(DIP, 2)))
        } else {
            (self.spell + length).min(us(2.0 * knob!(PROOF_US, 8000)))
        };
        let is_due = now >= self.expires;
        let begins = was_cut && self.spell >= us(knob!(PROOF_US, 8000)) && (is_due || is_starved)
            || is_due && !self.tolerated.is_zero() && !has_dipped;
        if is_due && has_dipped {
            self.tolerated = self.tolerated.min(delay.mul_f64(knob!(DUE_DIP, 2)));
        }
        if begins {
            self.begin(now, is_starved);
        }
        begins
    }

    pub fn begin(&mut self, now: Time, is_starved: bool) {
        let may_be_large = is_starved || self.tolerated > us(knob!(MILD, 300));
        self.drain =
            Some(Drain { began: now, may_be_large, samples: 0, sum: Duration::ZERO, most: Duration::ZERO });
    }

    pub fn may_join(&self, now: Time) -> bool {
        self.drain.is_none() && now >= self.drained_at + us(knob!(JOIN_GAP, 30000))
    }

    /// Returns whether the drain ends.
    pub fn on_delay(&mut self, now: Time, issued: Time, delay: Duration, target: Duration) -> bool {
        let Some(drain) = &mut self.drain else { return false };
        if issued < drain.began + us(knob!(SETTLE, 1000)).max(self.tolerated.mul_f64(knob!(SETTLE_PART, 0.5)))
        {
            return false;
        }
        (drain.samples, drain.sum, drain.most) =
            (drain.samples + 1, drain.sum + delay, drain.most.max(delay));
        if drain.samples < knob!(SAMPLES, 8) as u32 {
            return false;
        }
        let (mean, mild) = (drain.sum / drain.samples, us(knob!(MILD, 300)));
        let is_large = mean
            > (mild + target).mul_f64(if drain.may_be_large { knob!(LARGE, 0.8) } else { knob!(SURE, 20) });
        self.tolerated = if is_large {
            mean.mul_f64(knob!(SHARE, 2)).max(drain.most.mul_f64(knob!(SHARE_MOST, 2)))
        } else {
            mean.mul_f64(knob!(SHARE_MILD, 2)).min(mild)
        };
        (self.drained_at, self.spell) = (now, Duration::ZERO);
        self.expires = now + (now - drain.began).mul_f64(knob!(LIFE, 40)).max(us(knob!(LIFE_US, 150000)));
        self.drain = None;
        true
    }
}
