//! What a receiver believes about the network before it: the rate, and the delay that is not its own doing (rule B2).
//!
//! Delay over a target lowers the rate, as in Swift. But a receiver cannot see whether delay is its own queue, or jitter,
//! or TCP's queue, so it goes by what its own changes of rate do. Delay that remains when the rate has been cut, or that
//! does not keep the rate from growing, is *ambient*, and the target lies above it. So ambient delay does not starve us,
//! and a deep buffer is not filled on its account.

use std::time::Duration;

use super::host_link::Others;
use crate::MAX_BATCH_BYTES;
use crate::units::Rate;

/// The pace lies between these parts of the rate. The upper is also what counts as a change in a rate or a delay.
const MIN_GAIN: f64 = 0.5;
const MAX_GAIN: f64 = 1.25;
/// BBR's startup: the pace is doubled until the rate has not grown for so many intervals.
pub(super) const STARTUP_GAIN: f64 = 2.0;
const STARTUP_INTERVALS: u32 = 3;
/// While messages are short of time, startup is repeated after so many.
const RESTART_INTERVALS: u32 = 16;
/// A CPU-limited host's own absences look like delay and a slow link. So at least this much of its rate outlasts an interval.
const CPU_LIMITED_DECAY: f64 = 15.0 / 16.0;
/// A queue of our own falls to this part by the time that the rate does.
const QUEUE_FALL: f64 = 0.5;
/// While time is short and each cut leaves more than this part, cuts to it must do. Halving the rate by such cuts took 0.9 s.
const HURRIED_QUEUE_FALL: f64 = 0.75;
/// Ambient delay is forgotten after so many intervals, since our own queue may have taken its place.
const AMBIENT_INTERVALS: u32 = 128;
/// The queue that is aimed at where hosts are never late.
const LEAST_QUEUE: Duration = Duration::from_micros(20);
/// As in Swift, the target also has a packet's time for each hop, and a part that is longer for a slower receiver, which
/// makes those behind one port share it. That part is how much longer so many packets take than at the
/// best rate seen, up to a limit.
const HOPS: usize = 4;
const SHARE_PACKETS: usize = 8;
const MAX_SHARE_PACKETS: usize = 128;
/// Under this part of a fair share of its host's link, an endpoint does not take delay for the host's own queue.
const LEAST_SHARE: f64 = 1.0 / 8.0;
/// The rate goes no lower. On a slower link the windows decide.
pub(super) const LEAST_GBPS: f64 = 0.01;

/// What one interval showed.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sample {
    pub rate: Rate,
    pub others: Others,
    /// How much more queue it takes to keep the link busy, on this path and with these hosts.
    pub cushion: Duration,
    /// Some message is running out of time.
    pub is_laxity_low: bool,
    /// The host is behind with a backlog, so neither the rate nor the bursts' delay says much of the network.
    pub is_cpu_limited: bool,
    /// The mean time that grants and their chunks queued.
    pub delay: Duration,
    /// There was at times nothing to grant, so the rate is not the network's limit (BBR's "application-limited").
    pub was_idle: bool,
}

impl Sample {
    /// What all of the host's endpoints received.
    fn host_rate(&self) -> Rate {
        if self.others.endpoints == 0 { self.rate } else { self.rate.plus(self.others.rate) }
    }

    /// A fair share of `rate` among the host's active endpoints.
    fn share_of(&self, rate: Rate) -> Rate {
        rate.times(1.0 / (1 + self.others.endpoints) as f64)
    }

    /// Whether the host's other endpoints alone bring half of its `earlier` rate, and this one's `own` is not starved.
    /// Any delay is then the host's own queue.
    fn is_hosts_queue(&self, earlier: Rate, own: Rate) -> bool {
        self.others.rate > earlier.times(QUEUE_FALL)
            && own > self.share_of(self.host_rate()).times(LEAST_SHARE)
    }
}

#[derive(Clone, Copy, Debug)]
enum Phase {
    /// `rate` and `delay` are of the interval in which the rate last grew.
    Startup {
        rate: Option<Rate>,
        delay: Duration,
        flat_intervals: u32,
    },
    Steady,
    /// `rate` and `delay` are of when the delay went over the target. Our own cuts have left the part `kept` of it.
    Draining {
        rate: Rate,
        host_rate: Rate,
        delay: Duration,
        kept: f64,
    },
}

#[derive(Debug)]
pub(super) struct Bottleneck {
    known: Option<Rate>,
    packet_bytes: usize,
    rate: Option<Rate>,
    fastest: Option<Rate>,
    ambient: Duration,
    margin: Duration,
    phase: Phase,
    last: Option<Sample>,
    /// In intervals.
    since_startup: u32,
    ambient_age: u32,
}

impl Bottleneck {
    /// `known` is the most that the host's own link carries.
    pub fn new(known: Option<Rate>, packet_bytes: usize) -> Self {
        let (ambient, last, since_startup, ambient_age) = Default::default();
        let phase = known.map_or(Phase::startup(None, ambient), |_| Phase::Steady);
        let first = Self {
            known,
            margin: Duration::ZERO,
            packet_bytes,
            rate: known,
            fastest: known,
            ambient,
            phase,
            last,
            since_startup,
            ambient_age,
        };
        Self { margin: first.margin_with(Duration::ZERO), ..first }
    }

    pub fn known(&self) -> Option<Rate> {
        self.known
    }

    pub fn rate(&self) -> Option<Rate> {
        self.rate
    }

    /// The delay that we put up with as not our own. Startup takes all that it began with for such.
    pub fn ambient(&self) -> Duration {
        match self.phase {
            Phase::Startup { delay, .. } => self.ambient.max(delay),
            _ => self.ambient,
        }
    }

    /// How far the target lies above the ambient delay. On a long or noisy path a short queue cannot be seen.
    pub fn margin(&self) -> Duration {
        self.margin
    }

    /// Whether the last interval's delay was over the target, whatever startup puts up with for the moment.
    pub fn is_over_target(&self) -> bool {
        self.last.is_some_and(|last| self.gain(last.delay) < 1.0)
    }

    /// Whether that interval also brought nearly the best rate seen, so that its queue was our own.
    pub fn is_full(&self) -> bool {
        self.is_over_target() && self.last.map(|last| last.host_rate().times(MAX_GAIN)) > self.fastest
    }

    /// Whether other endpoints of this host received anything in the last interval.
    pub fn is_shared(&self) -> bool {
        self.last.is_some_and(|last| last.others.endpoints > 0)
    }

    /// A chunk waits for half a batch even on a link that has room.
    pub fn least_queue(&self) -> Duration {
        (LEAST_QUEUE + self.fastest.map_or(Duration::ZERO, |rate| rate.time_for(MAX_BATCH_BYTES))) / 2
    }

    fn margin_with(&self, cushion: Duration) -> Duration {
        let time_for = |packets, rate: Option<Rate>| {
            rate.map_or(Duration::ZERO, |rate| rate.time_for(packets * self.packet_bytes))
        };
        let share = time_for(SHARE_PACKETS, self.rate).min(time_for(MAX_SHARE_PACKETS, self.fastest));
        let queue = LEAST_QUEUE
            + cushion
            + time_for(HOPS, self.fastest)
            + share.saturating_sub(time_for(SHARE_PACKETS, self.fastest));
        queue.max(self.ambient / 4)
    }

    pub fn is_starting(&self) -> bool {
        matches!(self.phase, Phase::Startup { .. })
    }

    /// The most by which the pace may exceed the rate.
    pub fn most_gain(&self) -> f64 {
        if self.is_starting() { STARTUP_GAIN } else { MAX_GAIN }
    }

    /// How fast to grant while chunks meet this `delay`, if there is anything to go by.
    pub fn pace(&self, delay: Duration) -> Option<Rate> {
        let gain = if self.is_starting() { STARTUP_GAIN } else { self.gain(delay) };
        self.rate.map(|rate| rate.times(gain)).into_iter().chain(self.known).reduce(Rate::min)
    }

    /// The most at the ambient delay, and 1 at the target.
    fn gain(&self, delay: Duration) -> f64 {
        let margins = delay.saturating_sub(self.ambient).div_duration_f64(self.margin());
        MIN_GAIN.max(MAX_GAIN - (MAX_GAIN - 1.0) * margins)
    }

    /// No message is left. What shared the link with the last ones says little of the next.
    pub fn pause(&mut self) {
        self.rate = self.known.or(self.rate);
        self.margin = self.margin_with(self.last.map_or(Duration::ZERO, |last| last.cushion));
        if !self.is_starting() {
            self.phase = Phase::Steady;
        }
    }

    /// Any delay from now on counts as our own queue, until cuts have shown otherwise.
    pub fn forget_delay(&mut self) {
        self.last = None;
        self.set_ambient(Duration::ZERO);
        self.margin = self.margin_with(Duration::ZERO);
    }

    /// Losses show that the link is full, and end startup as in BBRv2.
    pub fn end_startup(&mut self) {
        if self.is_starting() && self.rate.is_some() {
            self.phase = Phase::Steady;
        }
    }

    /// This host has not run for a while, as under a CPU quota. That hides the rate's growth and lengthens the intervals, so
    /// startup may be repeated at once.
    pub fn on_host_paused(&mut self) {
        self.since_startup = RESTART_INTERVALS;
    }

    pub fn on_sample(&mut self, sample: Sample) {
        let earlier = self.last.replace(sample).map(|last| last.delay);
        self.margin = self.margin_with(sample.cushion);
        let mut rate = if self.is_starting() {
            self.start_up(sample, earlier.unwrap_or_default())
        } else {
            let least = self.rate.filter(|_| sample.is_cpu_limited).map(|rate| rate.times(CPU_LIMITED_DECAY));
            least.into_iter().fold(self.follow(sample, earlier.unwrap_or(sample.delay)), Rate::max)
        };
        // Each of the host's endpoints begins with all of a known rate.
        if let Some(known) = self.known.filter(|_| sample.others.endpoints > 0 && self.is_over_target()) {
            rate = rate.min(sample.rate.max(sample.share_of(known)));
        }
        self.rate = Some(rate.max(Rate::from_gbps(LEAST_GBPS)));
        self.fastest = Some(self.fastest.map_or(sample.rate, |fastest| fastest.max(sample.rate)));

        self.since_startup = if self.is_starting() { 0 } else { self.since_startup.saturating_add(1) };
        let may_be_faster = self.known.is_none_or(|known| rate.times(MAX_GAIN) < known);
        if sample.is_laxity_low && may_be_faster && self.since_startup >= RESTART_INTERVALS {
            self.phase = Phase::startup(self.rate, sample.delay);
        }
        self.ambient_age += 1;
        if self.ambient_age > AMBIENT_INTERVALS {
            self.set_ambient(Duration::ZERO);
        }
        self.margin = self.margin_with(sample.cushion);
    }

    fn start_up(&mut self, sample: Sample, earlier_delay: Duration) -> Rate {
        let highest = self.rate.map_or(sample.rate, |rate| rate.max(sample.rate));
        // The link is full, and the host's other endpoints have a good part of it.
        if !sample.is_laxity_low
            && self.is_over_target()
            && sample.others.rate > sample.rate.times(QUEUE_FALL)
        {
            self.phase = Phase::Steady;
            return sample.rate;
        }
        if let Phase::Startup { rate, flat_intervals, .. } = &mut self.phase {
            if rate.is_none_or(|rate| sample.host_rate() >= rate.times(MAX_GAIN)) {
                // The link had room, so the delay before was no queue of ours.
                self.set_ambient(self.ambient.max(sample.delay.min(earlier_delay)));
                self.phase = Phase::startup(Some(highest.max(sample.host_rate())), sample.delay);
            } else {
                *flat_intervals += u32::from(!sample.was_idle);
                if *flat_intervals == STARTUP_INTERVALS {
                    self.phase = Phase::Steady;
                }
            }
        }
        highest
    }

    fn follow(&mut self, sample: Sample, earlier_delay: Duration) -> Rate {
        let (gain, before) = (self.gain(sample.delay), self.rate.unwrap_or(sample.rate));
        let after = if gain >= 1.0 {
            self.ambient -= self.ambient.saturating_sub(sample.delay) / 8;
            before.max(sample.rate)
        } else if gain > MIN_GAIN || sample.was_idle {
            before.min(sample.rate.max(before.times(gain)))
        } else if self.gain(earlier_delay) > MIN_GAIN {
            // One stall on the way looks just like a link that has slowed down. The next interval tells them apart.
            return before;
        } else {
            before.min(sample.rate)
        };
        let Phase::Draining { rate, host_rate, delay, kept } = self.phase else {
            if gain < 1.0 {
                self.phase = Phase::Draining {
                    rate: before,
                    host_rate: sample.host_rate(),
                    delay: sample.delay,
                    kept: 1.0,
                };
            }
            return after;
        };
        // A fall beyond the gain was the network's doing, and proves nothing about the delay.
        let kept = kept * gain.min(1.0).max(after.gbps() / before.gbps());
        let host_rate = host_rate.max(sample.host_rate());
        self.phase = Phase::Draining { rate, host_rate, delay, kept };
        if sample.delay > delay.mul_f64(MAX_GAIN) {
            // The queue is still growing, so the cuts have yet to begin to tell.
            self.phase = Phase::Draining { rate, host_rate, delay: sample.delay, kept: 1.0 };
        } else if gain >= 1.0 && (kept >= 1.0 || sample.delay < delay.mul_f64(QUEUE_FALL)) {
            self.phase = Phase::Steady;
        } else if kept
            <= if sample.is_laxity_low && gain > HURRIED_QUEUE_FALL { HURRIED_QUEUE_FALL } else { QUEUE_FALL }
            && sample.delay.mul_f64(MAX_GAIN) >= earlier_delay
            && !sample.is_hosts_queue(host_rate, before)
        {
            // The cuts were in vain, and are undone.
            self.set_ambient(sample.delay);
            self.phase = Phase::Steady;
            return rate.max(after);
        }
        after
    }

    fn set_ambient(&mut self, delay: Duration) {
        (self.ambient, self.ambient_age) = (delay, 0);
    }
}

impl Phase {
    fn startup(rate: Option<Rate>, delay: Duration) -> Self {
        Self::Startup { rate, delay, flat_intervals: 0 }
    }
}

#[cfg(test)]
#[path = "bottleneck_tests.rs"]
mod tests;
