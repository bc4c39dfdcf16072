//! The policy for processors: how many calls may be open through one gate (rule R9).
//!
//! A gate has no limit until most of its answers have waited for a processor for a while. It then follows FAST TCP:
//! calls that left with `window` open ask for a limit of `window * (their time with the wait at its target) / (their time)`.
//! A limit of less than one step spaces the steps out, as in Swift.
//!
//! The target grows with the wait of the caller's own steps. So callers share a server by the age of their work. And a wait
//! that no gate can cure, or a queue that makes a busy host's batches larger, costs a load some waiting and not its rate.
//!
//! Times are in seconds here. `journal/decisions/gates.md` has the experiments that chose the constants.

use std::time::Duration;

use crate::MAX_TIMEOUT;
use crate::units::Time;

/// The target for the wait for processors, which both ends measure. A delay must also last so long to begin a limit, as in CoDel.
pub const HOST_TARGET: f32 = 0.05;
/// A target grows with the steps' wait, up to this.
const HOST_ALLOWANCE: f32 = 0.3;
/// A limit begins from at least so many calls, as in RFC 6928. A light caller may by chance have hardly any open.
const INITIAL_WINDOW: f32 = 10.0;
/// A full gate that hears nothing for so many round trips lets one more step go. Calls to dead peers may be all that it holds.
const SILENT_ROUND_TRIPS: f32 = 4.0;
/// A longer silence is an outage, and no overload.
const OUTAGE: Duration = Duration::from_millis(250);
/// A delay that begins this long comes of a pause, unless it grows by as much again. That allowance shrinks by so many seconds
/// a second, so a queue that stands is soon found out.
const PAUSE: f32 = 0.2;
const LEAST_DRAIN: f32 = 0.1;
/// A caller with no more open calls than this adds little to such a backlog.
const LIGHT_CALLS: f32 = 2.0 * INITIAL_WINDOW;
/// A limit lapses once no answer has needed it for so long, beyond twice the time that the last such answer took.
const LAPSE: Duration = Duration::from_millis(500);

/// What an echo shows of some calls of one bundle.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sample {
    pub calls: u32,
    /// How many calls were open through the gate when these left, with these, and what its limit was.
    pub position: f32,
    pub limit: f32,
    /// No earlier bundle was open at their peer, so their wait is not their own step's doing.
    pub is_first: bool,
    /// How long they waited to leave, which may have been at another gate.
    pub before_leaving: f32,
    /// From their departure until now.
    pub took: f32,
    /// The parts of that time for which they waited for processors, and for repairs.
    pub in_hosts: f32,
    pub in_repairs: f32,
}

#[derive(Debug, Default)]
pub struct Gate {
    pub open: u32,
    /// By how many calls the delayed ones outnumber the others, and since when they have.
    votes: u32,
    delayed_since: Time,
    /// The delay with which that began.
    first_delay: f32,
    limit: Option<Box<Limit>>,
}

#[derive(Debug, Default)]
struct Limit {
    calls: f32,
    /// How long calls take if their delay is within its target and nothing is lost.
    round_trip: f32,
    /// How many were open when the limit began.
    first_open: f32,
    /// Of the latest step: its number, when it started, its calls through this gate, and how many were then open.
    step: u64,
    started_at: Time,
    step_calls: f32,
    peak: f32,
    /// When an answer last came, until when the limit is needed, and when one last ended an outage.
    heard_at: Time,
    needed_until: Time,
    moving_since: Time,
}

impl Gate {
    /// Takes an echo. `waited` gives the wait of the oldest step at this gate, if it has a queue.
    #[inline]
    pub fn on_sample(&mut self, now: Time, sample: &Sample, waited: impl FnOnce() -> Option<Duration>) {
        if self.limit.is_none() && sample.in_hosts <= HOST_TARGET {
            self.votes = self.votes.saturating_sub(sample.calls);
        } else if now < self.limited_until() {
            self.adjust_limit(now, sample, waited());
        } else {
            self.consider_limit(now, sample);
        }
    }

    /// A call of the step with this number has started, and is counted in `open`.
    pub fn on_call(&mut self, now: Time, step: u64) {
        if let Some(limit) = &mut self.limit {
            let earlier =
                if std::mem::replace(&mut limit.step, step) == step { limit.step_calls } else { 0.0 };
            (limit.started_at, limit.step_calls, limit.peak) = (now, earlier + 1.0, self.open as f32);
        }
    }

    /// When a step may pass, unless an answer comes first. A gate that has filled opens again below this `share` of its limit.
    pub fn opens_at(&self, share: f32) -> Time {
        let Some(limit) = &self.limit else { return Time(0) };
        let spaced = limit.started_at + limit.gap();
        if (self.open as f32) < limit.calls * if limit.peak >= limit.calls { share } else { 1.0 } {
            return spaced;
        }
        let patience = seconds(SILENT_ROUND_TRIPS * limit.round_trip).max(seconds(HOST_TARGET));
        (limit.active_at() + patience).max(spaced).min(limit.lapses_at())
    }

    /// Until when it has a limit, unless an answer renews that.
    #[inline]
    pub fn limited_until(&self) -> Time {
        self.limit.as_ref().map_or(Time(0), |limit| limit.lapses_at())
    }

    /// How many calls may be open.
    #[inline]
    pub fn limit(&self) -> f32 {
        self.limit.as_ref().map_or(f32::INFINITY, |limit| limit.calls)
    }

    /// Whether answers have kept coming `since` then. Only such a gate's queue shows an overload.
    pub fn has_moved(&self, now: Time, since: Time) -> bool {
        self.limit
            .as_ref()
            .is_some_and(|limit| limit.moving_since <= since && !limit.is_silent(now, self.open))
    }

    /// Begins a limit if the trouble has lasted. A pause does not last: the answers that it has delayed all come at once,
    /// or leave a backlog that drains by itself. A light caller's limit could then only change who waits.
    #[cold]
    fn consider_limit(&mut self, now: Time, sample: &Sample) {
        let ratio = sample.ratio(sample.position, 0.0);
        if self.votes == 0 {
            (self.delayed_since, self.first_delay) = (now, sample.in_hosts);
        }
        self.votes =
            self.votes.saturating_add_signed(sample.calls.cast_signed() * if ratio < 1.0 { 1 } else { -1 });
        let lasted = (now - self.delayed_since).as_secs_f32();
        let drains = sample.position <= LIGHT_CALLS
            && self.first_delay >= PAUSE
            && sample.in_hosts < self.first_delay + PAUSE - lasted * LEAST_DRAIN;
        let is_delayed = ratio < 1.0 && lasted >= HOST_TARGET && !drains;
        self.limit = is_delayed.then(|| {
            self.votes = 0;
            let open = sample.position.max(self.open as f32).max(INITIAL_WINDOW);
            Box::new(Limit {
                calls: (open * ratio).max(1.0),
                round_trip: sample.round_trip(ratio),
                heard_at: now,
                first_open: open,
                needed_until: sample.needed_until(now),
                ..Limit::default()
            })
        });
    }

    #[cold]
    fn adjust_limit(&mut self, now: Time, sample: &Sample, waited: Option<Duration>) {
        let wait = waited.unwrap_or_default().as_secs_f32().max(sample.before_leaving);
        let Some(limit) = &mut self.limit else { return };
        // The first calls of a batch wait as long as the last, if they go to different hosts.
        let window = if sample.limit.is_finite() {
            sample.position.max(limit.peak).min(sample.limit)
        } else {
            // A delay that has come all at once has held up many more calls than were ahead of its first ones.
            sample.position.max(limit.first_open)
        };
        let ratio = sample.ratio(window, wait.min(super::v("ALLOW", HOST_ALLOWANCE))).min(2.0);

        // A window's answers move the limit all the way. So does a round trip's time, if the rate has fallen and few come.
        let step_calls = limit.step_calls.max(1.0);
        let elapsed = if ratio < 1.0 { (now - limit.heard_at).as_secs_f32() } else { 0.0 };
        let gain = (sample.calls as f32 / limit.calls.max(step_calls))
            .max(elapsed / limit.round_trip.max(HOST_TARGET))
            .min(0.5);
        // Spacing does not cure a step's wait for itself.
        let least = match ratio < 1.0 && sample.is_first {
            true => step_calls * (limit.round_trip / MAX_TIMEOUT.as_secs_f32()).clamp(1e-3, 1.0),
            false => step_calls,
        };
        if ratio < 1.0 || window * ratio > limit.calls {
            let calls = limit.calls + gain * (window * ratio - limit.calls);
            limit.calls = calls.max(limit.calls / 2.0).max(least.min(limit.calls));
        }
        limit.round_trip +=
            gain * (sample.round_trip(ratio).min(3.0 * limit.round_trip + 1e-3) - limit.round_trip);
        if limit.is_silent(now, self.open) {
            limit.moving_since = now;
        }
        limit.heard_at = now;
        if ratio < 1.0 || waited.is_some() {
            limit.needed_until = sample.needed_until(now);
        }
    }
}

impl Limit {
    /// The least time from the latest step to the next.
    fn gap(&self) -> Duration {
        let windows = self.step_calls / self.calls;
        if windows > 1.0 { seconds(self.round_trip * windows).min(MAX_TIMEOUT) } else { Duration::ZERO }
    }

    fn lapses_at(&self) -> Time {
        self.needed_until + self.gap()
    }

    fn active_at(&self) -> Time {
        self.heard_at.max(self.started_at)
    }

    /// Steps that a silent gate lets go do not end its silence, but one that is spaced out owes no answer before it has left.
    fn is_silent(&self, now: Time, open: u32) -> bool {
        let since = if self.peak > self.step_calls { self.heard_at } else { self.active_at() };
        open > 0 && now - since > OUTAGE + seconds(self.round_trip)
    }
}

impl Sample {
    /// The time that it would have taken with its delay an `allowance` above the target, over the time that it took.
    fn ratio(&self, window: f32, allowance: f32) -> f32 {
        let delay = self.in_hosts;
        if delay == 0.0 {
            return f32::INFINITY;
        }
        // A small window has a higher target, as in Swift. So a light caller loses nothing beside heavy ones.
        let lightness = window.sqrt().recip();
        let target = super::v("TARGET", HOST_TARGET) * (1.0 + lightness.min(4.0)) + allowance * (1.0 + lightness.min(0.5));
        let took = self.took.max(delay);
        (took - delay + target) / took
    }

    fn needed_until(&self, now: Time) -> Time {
        now + LAPSE + seconds(2.0 * self.round_trip(1.0))
    }

    fn round_trip(&self, ratio: f32) -> f32 {
        (self.took * ratio.min(1.0) - self.in_repairs).clamp(0.0, MAX_TIMEOUT.as_secs_f32())
    }
}

pub fn seconds(seconds: f32) -> Duration {
    Duration::from_nanos((seconds * 1e9) as u64)
}

#[cfg(test)]
#[path = "gate_tests.rs"]
mod tests;
