//! The delay that is there however little we send: jitter, distance, or a queue that TCP keeps (rule R6).
//!
//! As in the bulk lane (rule B2), a cut is a *trial*. If a quarter as many tries are answered in a round trip, and most of
//! the delay is still there, then it is not ours, and holding calls back only adds to it. The cut is undone, and the target
//! lies above that delay from then on.
//!
//! Other callers that keep a queue look the same, and would outbid each other. So there is no such finding once the delay has
//! been seen to halve or to go, and none for a while after one that made the delay rise. But a queue moves smoothly, so what
//! jitter does is no such sign. And where a delay goes up and down and nothing is lost, calls that wait need not wait for the cut.
//! The answers of hosts whose sockets hold queues of different lengths go up and down too, but they say where they waited.
//!
//! Congestion casts doubt on a finding, unless the whole load has been carried under it. Then a queue only comes on top of it.

use std::time::Duration;

use super::baseline::Baseline;
use crate::units::Time;

/// A round is thin with one part in this many of the fullest round's answers.
const THIN_PARTS: u32 = 4;
/// Until the trial is over the window keeps this part, or its few answers would show neither jitter nor anything in time.
const FLOOR_PARTS: f32 = 12.0;
/// The delay is judged by the mean of whole rounds with this many answers.
const SAMPLE_ANSWERS: u32 = 4;
/// So many samples in a row under half of the peak show that the cut has worked. One may be jitter.
const LOW_SAMPLES: u32 = 2;
/// A sample is jitter if the falls from each answer to the next add up to one part in this many of it. A growing queue has none.
const JITTER_PARTS: u32 = 4;
/// So many samples in a row without jitter show that there is none. One may be a single packet.
const SMOOTH_SAMPLES: u32 = 2;
/// A finding needs so many answers in the fullest round, and thin rounds for this long. Amid heavy loss a wrong one costs more.
const EVIDENCE: (u32, Duration) = (8, Duration::from_millis(100));
const EVIDENCE_AMID_LOSS: (u32, Duration) = (32, Duration::from_millis(300));
/// Half of a call's usual time. With less left for the backlog's wait and two round trips, a trial would end too late.
const LAST_WAIT: Duration = Duration::from_secs(1);
/// A finding is proven once the window has not bound for this long, nor much been lost.
const PROVEN_AFTER: Duration = Duration::from_millis(500);
/// A shorter delay that stays is a shallow buffer which many callers keep full, and does little harm.
const LEAST_DELAY: Duration = Duration::from_millis(15);
/// No more is believed, so that a wrong finding leaves a call time for a second try.
const MOST_DELAY: Duration = Duration::from_millis(800);
/// A finding was wrong if the delay then rises by this much, and there is no other for so long.
const REFUTING_RISE: Duration = Duration::from_millis(50);
const REFUTED_FOR: Duration = Duration::from_secs(4);
/// A window of fewer tries is shut. If it stays so for this long, the trial begins again.
const SHUT_TRIES: f32 = 3.0;
const RETRIAL_AFTER: Duration = Duration::from_secs(1);
/// It also begins again after this many samples without a queue in a socket. That queue's end says nothing of the cut.
const CAUGHT_UP_SAMPLES: u32 = 3;
/// The delay is forgotten when answers have had under half of it for this long.
const FORGET_AFTER: Duration = Duration::from_secs(1);

/// How the window stands when an answer comes.
#[derive(Clone, Copy)]
pub(super) struct Standing {
    pub limit: Option<f32>,
    /// Of the backlog.
    pub wait: Duration,
    pub is_shallow: bool,
    pub target: Duration,
    /// The part of a round trip that is known to be distance, and that no cut can lower.
    pub path: Duration,
}

#[derive(Clone, Copy, Default)]
struct Answers {
    count: u32,
    total_rtt: Duration,
    total_fall: Duration,
    total_rise: Duration,
    /// The shortest round trip and the longest.
    range: Option<(Duration, Duration)>,
}

impl Answers {
    fn add(&mut self, more: Self) {
        self.count += more.count;
        self.total_rtt += more.total_rtt;
        self.total_fall += more.total_fall;
        self.total_rise += more.total_rise;
        self.range = self.range.into_iter().chain(more.range).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)));
    }

    /// Whether the delay went up and down more than a queue would that filled and drained.
    fn wavers(&self) -> bool {
        self.range.is_some_and(|(least, most)| 2 * self.total_fall.min(self.total_rise) > 3 * (most - least))
    }
}

/// What the rounds have shown since the window began to bind.
#[derive(Default)]
struct Trial {
    most_answers: u32,
    /// The longest sample, and what that was at the latest finding or has been since by jitter.
    peak: Duration,
    found_peak: Option<Duration>,
    sample: Answers,
    low_samples: u32,
    smooth_samples: u32,
    /// A sample of jitter has wavered, a sample has been under two thirds of the peak, and an answer has shown a loss.
    has_wavered: bool,
    has_dipped: bool,
    has_lost: bool,
    has_met_socket_queue: bool,
    /// How many samples have ended since an answer last waited long in a socket, until the trial begins again for that.
    samples_since_socket_queue: Option<u32>,
    /// The delay has turned out to depend on what is sent.
    is_over: bool,
    thin_since: Option<Time>,
    shut_since: Option<Time>,
}

#[derive(Default)]
pub(super) struct Ambient {
    delay: Duration,
    seen_at: Time,
    /// What congestion leaves of it, and when there last was any.
    proven: Duration,
    troubled_at: Time,
    /// A full buffer loses more than this lets pass.
    baseline: Baseline,
    /// A round lasts until a try that left during it is answered, as in BBR.
    round: Answers,
    round_began: Time,
    last_rtt: Duration,
    trial: Trial,
    refuted_until: Time,
}

impl Ambient {
    pub fn delay(&self) -> Duration {
        self.delay
    }

    /// A round trip that few of the ambient ones exceed. A loss behind no more than this shows no queue of ours.
    pub fn upper(&self) -> Duration {
        self.delay + self.delay / 4
    }

    /// The least window that the trial needs.
    pub fn floor(&self) -> f32 {
        let is_on = !self.trial.is_over && self.trial.peak > LEAST_DELAY && self.baseline.is_trusted();
        if is_on { self.trial.most_answers as f32 / FLOOR_PARTS } else { 0.0 }
    }

    /// Forgets what has not been proven.
    pub fn forget(&mut self) {
        self.delay = self.proven;
    }

    /// A peer has come off probation, so the delay has gone. Without jitter or a finding to explain that, it was a queue.
    pub fn on_peer_clear(&mut self) {
        self.trial.is_over |= self.delay.is_zero() && self.trial.smooth_samples >= SMOOTH_SAMPLES;
    }

    /// A host has fallen behind, as after a pause. That delay does depend on what is sent, however much it wavers.
    pub fn on_socket_queue(&mut self) {
        self.trial.has_met_socket_queue = true;
        self.trial.samples_since_socket_queue = Some(0);
    }

    /// Takes an answer that speaks for the bottleneck. If it shows that the cuts were in vain, returns the window before them.
    pub fn on_answer(&mut self, now: Time, rtt: Duration, shows_loss: bool, window: Standing) -> Option<f32> {
        self.baseline.on_answer(shows_loss);
        if 2 * rtt >= self.delay {
            self.seen_at = now;
        }
        self.trial.has_lost |= shows_loss;
        if window.limit.is_some() || !self.baseline.is_trusted() {
            self.troubled_at = now;
        }
        if now > self.seen_at + FORGET_AFTER {
            (self.delay, self.proven) = Default::default();
        } else if shows_loss && !self.baseline.is_trusted() {
            self.forget();
        } else if now > self.troubled_at + PROVEN_AFTER {
            self.proven = self.delay;
        }
        let mut sample = None;
        if now - rtt >= self.round_began {
            self.round_began = now;
            sample = self.trial.end_round(now, std::mem::take(&mut self.round), window);
        }
        let last_rtt = std::mem::replace(&mut self.last_rtt, rtt);
        let (total_fall, total_rise) = (last_rtt.saturating_sub(rtt), rtt.saturating_sub(last_rtt));
        self.round.add(Answers { count: 1, total_rtt: rtt, total_fall, total_rise, range: Some((rtt, rtt)) });
        self.judge(now, sample?, window)
    }

    fn judge(&mut self, now: Time, sample: Duration, window: Standing) -> Option<f32> {
        let is_smooth = self.trial.smooth_samples >= SMOOTH_SAMPLES;
        if self.trial.found_peak.take_if(|peak| is_smooth && sample > *peak + REFUTING_RISE).is_some() {
            (self.trial.is_over, self.refuted_until) = (true, now + REFUTED_FOR);
            self.forget();
        }
        let trial = &mut self.trial;
        let (answers, time) = if window.is_shallow { EVIDENCE_AMID_LOSS } else { EVIDENCE };
        let was_cut = trial.most_answers >= answers && trial.thin_since.is_some_and(|at| now >= at + time);
        // Jitter that has been proven explains the wavering, but not the rest of the delay.
        let wavers = trial.has_wavered && trial.smooth_samples == 0 && self.proven.is_zero();
        let may_be_queue = trial.has_dipped || trial.has_lost || trial.has_met_socket_queue;
        let is_jitter = wavers && !may_be_queue && !window.is_shallow;
        let cannot_wait = window.wait > (2 * sample).min(LAST_WAIT.saturating_sub(2 * sample));
        let has_evidence = was_cut || is_jitter && cannot_wait;
        let has_stayed = trial.has_stayed(sample, window) && trial.peak > window.target.max(LEAST_DELAY);
        let is_full_buffer =
            window.is_shallow && (!self.baseline.is_trusted() || trial.has_dipped && !trial.has_wavered);
        if !has_evidence || !has_stayed || is_full_buffer || trial.is_over || now < self.refuted_until {
            return None;
        }
        self.delay = trial.peak.min(sample + sample / 4).min(MOST_DELAY);
        self.seen_at = now;
        (trial.found_peak, trial.thin_since) = (Some(trial.peak), None);
        Some(trial.most_answers as f32)
    }
}

impl Trial {
    /// Whether two thirds of the peak are still there, distance aside.
    fn has_stayed(&self, sample: Duration, window: Standing) -> bool {
        3 * sample + window.path >= 2 * self.peak
    }

    /// Returns a sample of the delay, if this round completes one.
    fn end_round(&mut self, now: Time, round: Answers, window: Standing) -> Option<Duration> {
        let is_shut = self.is_over && !window.is_shallow && window.limit.is_some_and(|it| it < SHUT_TRIES);
        self.shut_since = self.shut_since.or(Some(now)).filter(|_| is_shut);
        if window.limit.is_none() {
            *self = Self::default();
        } else if self.shut_since.is_some_and(|at| now > at + RETRIAL_AFTER) {
            *self = Self { most_answers: self.most_answers, ..Self::default() };
        }
        self.most_answers = self.most_answers.max(round.count);
        let is_thin = !window.wait.is_zero() && round.count * THIN_PARTS <= self.most_answers;
        if is_thin && self.thin_since.is_none() {
            // These tries left behind those of a full round, and met their queue.
            (self.thin_since, self.sample) = (Some(now), Answers::default());
            return None;
        }
        self.thin_since = self.thin_since.filter(|_| is_thin);
        self.sample.add(round);
        if self.sample.count < SAMPLE_ANSWERS {
            return None;
        }
        let answers = std::mem::take(&mut self.sample);
        let sample = answers.total_rtt / answers.count;
        self.samples_since_socket_queue = self.samples_since_socket_queue.map(|samples| samples + 1);
        if self.samples_since_socket_queue > Some(CAUGHT_UP_SAMPLES) {
            *self = Self { most_answers: self.most_answers, has_met_socket_queue: true, ..Self::default() };
        }
        self.peak = self.peak.max(sample);
        self.smooth_samples = self.smooth_samples.saturating_add(1);
        if answers.total_fall * JITTER_PARTS > sample {
            self.has_wavered |= answers.wavers();
            (self.smooth_samples, self.found_peak) = (0, self.found_peak.map(|peak| peak.max(sample)));
        }
        self.low_samples = if 2 * sample < self.peak + window.path { self.low_samples + 1 } else { 0 };
        self.has_dipped |= !self.has_stayed(sample, window);
        self.is_over |= self.low_samples >= LOW_SAMPLES;
        Some(sample)
    }
}

#[cfg(test)]
#[path = "ambient_tests.rs"]
mod tests;
