//! What a window's answers have shown of its path: now, and while nothing had to wait (rule R6). Times are in seconds.
//!
//! What was usual before any trouble began is not its cause. So the usual queue is no sign of congestion, and no delay
//! holds a window below the usual rate, for as long as the path delivers that.

use std::time::Duration;

use super::Sample;
use crate::units::Time;

/// The present is an average over about so many answers, or over this long if answers are rare.
const RECENT_ANSWERS: f32 = 16.0;
const RECENT_TIME: f32 = 0.25;
/// What is usual is an average over about this long.
const USUAL_TIME: f32 = 0.5;
/// A shorter delay is never a queue. Nor is one part in this many of the path.
const NOISE: f32 = 0.000_25;
const PATH_PARTS: f32 = 8.0;
/// Delay is ambient up to so many times the usual queue.
pub(super) const AMBIENT_TIMES: f32 = 1.3;
/// A round trip of under one part in this many of the recent ones has not crossed their bottleneck.
const QUICK_PARTS: f32 = 4.0;
/// A path holds many packets if one answer in so many has been overtaken.
const HELD_PARTS: f32 = 4.0;
/// Chance seldom takes the recent rate below this share of the usual one.
const SHORT_SHARE: f32 = 0.75;
/// Answers that are no further apart keep coming.
const STEADY_GAP: f32 = 0.05;
/// A buffer that fills makes each round trip a little longer than the last. Jitter and pauses add more than this at once.
const SMOOTH_RISE: f32 = 0.02;
/// An answer is delayed if it takes this much longer than twice the usual queue explains.
const DELAYED: f32 = 0.005;

/// Recent events a second.
#[derive(Default)]
struct EventRate {
    per_s: f32,
    at: Time,
}

impl EventRate {
    fn add(&mut self, now: Time, events: f32) {
        *self = Self { per_s: self.get(now) + events / RECENT_TIME, at: now };
    }

    fn get(&self, now: Time) -> f32 {
        self.per_s / (1.0 + (now - self.at).as_secs_f32() / RECENT_TIME)
    }
}

#[derive(Default)]
pub struct Estimate {
    /// The time between the last two answers, up to [`RECENT_TIME`].
    gap: f32,
    /// The recent round trip, the part of it that is not the path's, and the time for which a slot is held.
    pub rtt: f32,
    pub queue: f32,
    pub held: f32,
    /// The latest sample's least round trip.
    pub path: f32,
    nearest: Option<f32>,
    samples: f32,
    usual_queue: f32,
    /// Answers a second, lately.
    rate: EventRate,
    /// The same while nothing waited, and while nothing was delayed either.
    calm_rate: f32,
    undelayed_rate: f32,
    overtaken: EventRate,
    /// For how long the usual queue has been averaged.
    usual_span: f32,
    /// The part of the latest round trip that has built up smoothly.
    pub filled: f32,
    latest_rtt: f32,
    /// The lesser of the latest two round trips. One held packet can be all of the recent mean, if answers are rare.
    pub steady_rtt: f32,
    /// When answers last began again, after none for [`RECENT_TIME`].
    resumed_at: Time,
}

impl Estimate {
    /// Takes any answer, whose try has `held` its slot for so long.
    pub fn on_release(&mut self, now: Time, held: Duration, sample: Sample) {
        self.gap = self.silence(now).min(RECENT_TIME);
        if self.gap >= RECENT_TIME {
            self.resumed_at = now;
        }
        self.rate.add(now, sample.progress());
        if sample.is_progress {
            self.held += (held.as_secs_f32() - self.held) * self.weight(sample);
        }
    }

    /// Takes an answer that has crossed this window's path.
    pub fn on_sample(&mut self, sample: Sample) {
        let (rtt, least_rtt, weight) =
            (sample.rtt.as_secs_f32(), sample.least_rtt.as_secs_f32(), self.weight(sample));
        let nearest = *self.nearest.insert(self.nearest.map_or(least_rtt, |it| it.min(least_rtt)));
        self.path = if sample.is_new { nearest } else { least_rtt };
        self.samples += sample.calls;
        self.steady_rtt = rtt.min(self.latest_rtt);
        let rise = rtt - std::mem::replace(&mut self.latest_rtt, rtt);
        if rise < SMOOTH_RISE {
            self.filled = (self.filled + rise).max(0.0);
        }
        self.rtt += (rtt - self.rtt) * weight;
        self.queue += (self.queue_in(sample) - self.queue) * weight;
        self.usual_queue = self.usual_queue.min(2.0 * self.queue);
    }

    /// Takes an answer that came while nothing waited. The usual queue moves by `most_weight` at most.
    pub fn on_calm(&mut self, sample: Sample, most_weight: f32) {
        self.usual_span =
            (self.usual_span + self.gap * f32::from(self.samples > sample.calls)).min(2.0 * USUAL_TIME);
        self.usual_queue += (self.queue - self.usual_queue)
            * (self.gap / (self.usual_span + NOISE)).min(most_weight * sample.calls).min(1.0);
        self.calm_rate = (self.calm_rate * USUAL_TIME + sample.progress()) / (USUAL_TIME + self.gap);
        // Answers are few while a delay rises, whatever is sent.
        let is_delayed =
            sample.held.as_secs_f32().max(self.rtt) - self.path > 2.0 * self.usual_queue + DELAYED;
        if !is_delayed {
            self.undelayed_rate = self.calm_rate;
        }
    }

    fn usual_rate(&self) -> f32 {
        self.calm_rate.max(self.undelayed_rate)
    }

    /// The present delay has turned out not to depend on what is sent.
    pub fn accept_queue(&mut self) {
        self.usual_queue = self.queue;
    }

    pub fn queue_in(&self, sample: Sample) -> f32 {
        (sample.rtt.as_secs_f32() - self.path).max(0.0)
    }

    /// The longest queue that says nothing of congestion.
    pub fn ambient(&self) -> f32 {
        AMBIENT_TIMES * self.usual_queue + self.path / PATH_PARTS
    }

    pub fn has_queue(&self) -> bool {
        self.queue > self.ambient() + NOISE
    }

    /// Whether the queue is longer than chance makes it amid jitter, even when answers are few.
    pub fn has_long_queue(&self) -> bool {
        self.queue > 2.0 * self.ambient() + NOISE
    }

    pub fn is_quick(&self, rtt: f32) -> bool {
        QUICK_PARTS * rtt < self.rtt
    }

    /// The slots that the usual rate needs now, by Little's law.
    pub fn usual_slots(&self) -> f32 {
        self.usual_rate() * self.held
    }

    /// The same without the time for repairs, which grows with the loss.
    pub fn lossless_slots(&self) -> f32 {
        self.usual_rate() * self.held.min(self.rtt)
    }

    /// Counts an answer that the path has held while later ones passed. Returns whether it holds so many that they explain the losses.
    pub fn on_overtaken(&mut self, now: Time, calls: f32) -> bool {
        self.overtaken.add(now, calls);
        HELD_PARTS * self.overtaken.get(now) > self.rate.get(now)
    }

    /// Whether answers have ceased, or come at under half their usual rate. That is an outage, and no overload.
    pub fn is_impaired(&self, now: Time) -> bool {
        self.silence(now) > self.rtt + RECENT_TIME || self.rate.get(now) < self.usual_rate() / 2.0
    }

    /// Whether the path delivers well under its usual rate.
    pub fn falls_short(&self, now: Time) -> bool {
        self.rate.get(now) < SHORT_SHARE * self.usual_rate()
    }

    /// Whether answers have kept coming from behind a queue, while a step `waited`. However few, they show an overload and no outage.
    pub fn is_draining_a_queue(&self, now: Time, waited: Duration) -> bool {
        now - waited > self.resumed_at && self.silence(now) < STEADY_GAP && self.has_queue()
    }

    /// How many answers would have come in so many `seconds`, at the rate before the latest.
    pub fn expected_in(&self, seconds: f32) -> f32 {
        self.rate.per_s.max(self.usual_rate()) * seconds
    }

    pub fn show(&self, now: Time) -> String { format!("rtt {:.1} q {:.1} uq {:.1} held {:.0} rate {:.0}/{:.0}", self.rtt*1e3, self.queue*1e3, self.usual_queue*1e3, self.held*1e3, self.rate.get(now), self.usual_rate()) } //TMP
    /// When the last answer came.
    pub fn heard_at(&self) -> Time {
        self.rate.at
    }

    /// How long ago the last answer came.
    pub fn silence(&self, now: Time) -> f32 {
        (now - self.rate.at).as_secs_f32()
    }

    fn weight(&self, Sample { calls, .. }: Sample) -> f32 {
        (calls / (self.samples.min(RECENT_ANSWERS - 1.0) + calls)).max(self.gap / RECENT_TIME)
    }
}
