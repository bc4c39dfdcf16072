//! Policy: how many calls may be open while the caller's own host is short of processor time (rule R9).
//!
//! A window spares the network, but a call that waits for one has cost its host nearly as much as one that succeeds. So a host
//! that cannot keep up would spend its time on calls that it must shed. It refuses them as they are made instead, beyond a limit
//! that follows Little's law. Times are in seconds.

use std::time::Duration;

use crate::MAX_TIMEOUT;
use crate::units::Time;

/// Answers are averaged over this long, in which a CPU quota comes round twice.
const PERIOD: Duration = Duration::from_millis(200);
/// The delay that a limit aims at.
const TARGET: f32 = 0.4;
/// A load that fits ends its calls within this time.
const FITS: f32 = 1.2;
/// A limit begins once the backlog has grown for so many periods in a row. That of a pause shrinks from the second on.
const GROWING_PERIODS: u8 = 2;
/// A host whose answers wait so long for it, which is four ticks of the scheduler, is short of time.
const LATENESS: f32 = 0.016;
/// No limit is lower.
const MIN_LIMIT: f32 = 128.0;

#[derive(Default)]
struct Period {
    began: Time,
    answers: f32,
    /// Sums over the answers.
    delay: f32,
    lateness: f32,
    /// Some call was prompt, so the host is not what holds up the others.
    has_prompt: bool,
}

#[derive(Default)]
pub(super) struct Saturation {
    period: Period,
    /// The calls that were open when the last period ended.
    open: f32,
    growing_periods: u8,
    limit: Option<f32>,
    /// A limit ends a call's lifetime after the earlier of these.
    needed_at: Time,
    late_at: Time,
    /// How long the latest call waited for a thread to start it.
    start_wait: Duration,
}

impl Saturation {
    /// How many calls may be open, unless any number may.
    pub fn limit(&self, now: Time) -> Option<usize> {
        self.limit.filter(|_| now < self.needed_at.min(self.late_at) + MAX_TIMEOUT).map(|it| it as usize)
    }

    pub fn on_start(&mut self, waited: Duration) {
        self.start_wait = waited;
    }

    pub fn on_refusal(&mut self, now: Time) {
        self.needed_at = now;
    }

    /// Takes a short call that has been answered, and leaves so many `open`. Its `delay` is all of its time but for its path's and
    /// its handler's. Its answer has `waited` in our socket.
    pub fn on_answer(&mut self, now: Time, delay: Duration, waited: Duration, open: usize) {
        if now >= self.period.began + PERIOD {
            self.end_period(now, open as f32);
        }
        self.period.answers += 1.0;
        self.period.has_prompt |= delay < PERIOD / 2;
        self.period.delay += delay.as_secs_f32();
        self.period.lateness += (waited + self.start_wait).as_secs_f32();
    }

    fn end_period(&mut self, now: Time, open: f32) {
        let target = crate::x!("target").map_or(TARGET, |it| it as f32); // XX
        let limit = self.limit.filter(|_| self.limit(now).is_some());
        let Period { began, answers, delay, lateness, has_prompt } =
            std::mem::replace(&mut self.period, Period { began: now, ..Period::default() });
        let [delay, lateness] = [delay, lateness].map(|sum| sum / answers.max(1.0));
        let rate = answers / (now - began).as_secs_f32();
        let is_late = lateness > LATENESS;
        if is_late {
            self.late_at = now;
        }
        let grows = open > std::mem::replace(&mut self.open, open) && is_late;
        self.growing_periods = if grows { self.growing_periods.saturating_add(1) } else { 0 };
        let begins = self.growing_periods >= GROWING_PERIODS && !has_prompt && delay > target && open > rate * FITS;
        let begins = begins && crate::x!("nodoor").is_none(); // XX
        if begins {
            self.needed_at = now;
        }
        // Only the excess is taken off, so the calls that wait for slow handlers or dead peers keep their places.
        self.limit = limit.or(begins.then_some(open)).map(|limit| {
            let used = if delay > target { limit.min(open) } else { limit };
            (used + rate * (target - delay) / 2.0).max(rate * target).max(MIN_LIMIT)
        });
        crate::x::note(now, "LIMIT", self.limit.unwrap_or(0.0) as f64); // XX
    }
}
