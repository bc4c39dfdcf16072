//! A timetable, filled at one pace.

use std::time::Duration;

use super::{Controller, Estimate, RoundTrip, knob, us};
use crate::MAX_BATCH_BYTES;
use crate::config::Config;
use crate::units::{Rate, Time};

const QUANTUM: Duration = Duration::from_micros(55);
const HEADROOM_BYTES: usize = 64 << 10;

#[derive(Debug, Default)]
pub(super) struct Paced {
    packet_bytes: usize,
    fixed_cap_bytes: Option<usize>,
    known: Option<Rate>,
    pace: Option<Rate>,
    step: f64,
    tolerated: Duration,
    usual_loss: f64,
    /// The cuts in a row, and the pace and the delay before the first.
    streak: Option<(u32, Rate, Duration, Time)>,
    cut_at: Time,
    base: Duration,
    queue: Duration,
    lateness: Duration,
    senders_lateness: Duration,
    round: Round,
    booked_until: Time,
    is_time_short: bool,
}

#[derive(Debug, Default)]
struct Round {
    since: Time,
    began: Option<Time>,
    bytes: usize,
    lost_bytes: usize,
    all_bytes: usize,
    lost: usize,
    was_idle: bool,
    trips: u32,
    marked: u32,
    base: Duration,
    delay: Duration,
    standing: Option<Duration>,
    absence: Duration,
    senders_absence: Duration,
}

impl Paced {
    pub fn new(config: &Config) -> Self {
        let (known, fixed_cap_bytes) = (config.goodput(), config.tuning.fixed_cap_bytes);
        Self {
            packet_bytes: config.mtu,
            fixed_cap_bytes,
            known,
            pace: known,
            step: knob!(MOST_STEP, 1.5),
            ..Self::default()
        }
    }

    fn horizon(&self) -> Duration {
        self.lateness.mul_f64(knob!(HORIZON, 1.25)).min(us(knob!(MAX_HORIZON, 8000)))
    }

    fn slack(&self) -> Duration {
        let hops = self
            .known
            .or(self.pace)
            .map_or(Duration::ZERO, |rate| rate.time_for(knob!(HOPS, 3) as usize * self.packet_bytes));
        us(knob!(SLACK, 40))
            + hops
            + self.base.mul_f64(knob!(PATH_SLACK, 0.125))
            + self.lateness.mul_f64(knob!(LATE_SLACK, 0))
    }

    fn end_round(&mut self, now: Time, length: Duration) {
        let round = std::mem::replace(&mut self.round, Round { since: now, ..Round::default() });
        let weight = (now - round.since).div_duration_f64(us(knob!(LATE_TAU, 16000))).min(0.5);
        let follow = |mean: Duration, latest: Duration| {
            mean.mul_f64(1.0 - weight) + latest.min(us(8000.0)).mul_f64(weight)
        };
        self.lateness = follow(self.lateness, round.absence);
        self.senders_lateness = follow(self.senders_lateness, round.senders_absence);
        self.base = round.base / round.trips;
        let (delay, standing) = (round.delay / round.trips, round.standing.unwrap_or_default());
        self.queue = (7 * self.queue + delay) / 8;
        let delivered = Rate::of(round.bytes, length);
        let pace = self.pace.unwrap_or(Rate::of(HEADROOM_BYTES, self.base + delay).min(delivered.times(2.0)));
        let delivered = delivered.min(pace);

        let packets = (round.all_bytes / self.packet_bytes + round.lost) as f64;
        let loss = round.lost as f64 / packets.max(1.0);
        let overflowed =
            round.lost as f64 > knob!(LOSS_GAIN, 2) * self.usual_loss * packets + knob!(STRAY, 2);
        if self.streak.is_some() {
            self.usual_loss += (loss.min(knob!(MOST_LOSS, 0.1)) - self.usual_loss) * knob!(LOSS_UP, 0.25);
        } else if loss < self.usual_loss {
            self.usual_loss += (loss - self.usual_loss) / knob!(LOSS_DOWN, 16);
        }
        self.tolerated = self.tolerated.min(delay.mul_f64(knob!(SHARE, 3)));
        let is_marked = round.marked == round.trips && self.tolerated.is_zero();
        let is_queued = standing > self.tolerated + self.slack() || is_marked;
        let (before, mut gap) = (pace, Duration::ZERO);
        let pace = if is_queued || overflowed {
            let (cuts, resume, first, began) = self.streak.unwrap_or((0, pace, delay, now));
            self.step = knob!(LEAST_STEP, 0.03);
            if is_queued
                && cuts >= knob!(PROOF, 3) as u32
                && 2 * delay > first
                && now - began >= us(knob!(PROOF_US, 0))
            {
                (self.tolerated, self.streak, self.step) =
                    (delay.mul_f64(knob!(SHARE, 3)), None, knob!(RESUME_STEP, 1));
                resume
            } else {
                gap = if overflowed { delay } else { standing - standing.min(self.slack() / 2) }
                    .mul_f64(knob!(GAP, 1));
                self.streak = Some((cuts + 1, resume, first, began));
                self.cut_at = now;
                let kept = if cuts == 0 {
                    if overflowed { knob!(LOSS_KEPT, 0.9) } else { knob!(KEPT0, 0.98) }
                } else if cuts == 1 {
                    knob!(KEPT1, 0.75)
                } else {
                    knob!(KEPT2, 0.5)
                };
                let from = if round.was_idle { delivered.max(pace.times(0.75)) } else { delivered };
                from.times(if is_queued || cuts == 0 { kept } else { knob!(LOSS_KEPT, 0.9) })
            }
        } else {
            self.streak = None;
            let offered = Rate::of(round.bytes + round.lost_bytes, length).min(pace);
            let grown = offered
                .times(1.0 + self.step)
                .plus(Rate::of((knob!(ADD, 1) * self.packet_bytes as f64) as usize, now - round.since));
            let most = if offered > pace.times(knob!(PAID, 0.8)) {
                knob!(MOST_STEP, 1.5)
            } else {
                knob!(IDLE_STEP, 0.5)
            };
            self.step = (self.step * knob!(STEP_GAIN, 2)).min(most);
            pace.max(grown)
        };
        let pace = pace.max(Rate::from_gbps(knob!(LEAST_GBPS, 0.005)));
        self.pace = Some(self.known.map_or(pace, |known| known.min(pace)));
        if !gap.is_zero() {
            self.booked_until = self.booked_until.max(now) + gap;
        }
        if knob!(TRACE, 0) > 0.0 {
            eprintln!(
                "T {:x} {:.2} len={:?} n={} P={:.3} D={:.3} s={standing:?} m={delay:?} tol={:?} slack={:?} lost={}/{packets} usual={:.3} late={:?}/{:?} cap={} idle={} {}",
                (self as *const Self as usize >> 4) & 0xffff,
                now.0 as f64 / 1e6,
                length,
                round.trips,
                before.gbps(),
                delivered.gbps(),
                self.tolerated,
                self.slack(),
                round.lost,
                self.usual_loss,
                self.lateness,
                self.senders_lateness,
                self.cap_bytes() / 1000,
                round.was_idle,
                if overflowed {
                    "LOSS"
                } else if is_queued {
                    "QUEUE"
                } else {
                    ""
                }
            );
        }
    }
}

impl Controller for Paced {
    fn estimate(&self) -> Estimate {
        Estimate {
            rate: self.pace,
            path: self.base + self.tolerated / 3,
            horizon: self.horizon(),
            loss: self.usual_loss,
        }
    }

    fn is_queue(&self, delay: Duration) -> bool {
        delay > self.tolerated + 4 * self.slack()
    }

    fn is_apart(&self, delay: Duration) -> bool {
        4 * delay < self.queue.min(us(2000.0)) && 4 * self.queue > self.slack()
    }

    fn quantum_bytes(&self) -> usize {
        let time = QUANTUM.max(
            (self.base + self.tolerated / 2 + self.horizon() + self.senders_lateness)
                .mul_f64(knob!(QUANTA, 0.125)),
        );
        self.pace.map_or(HEADROOM_BYTES / 4, |rate| rate.bytes_in(time).min(MAX_BATCH_BYTES))
    }

    fn cap_bytes(&self) -> usize {
        let in_hosts =
            self.horizon() + (self.lateness + self.senders_lateness).mul_f64(knob!(IN_HOSTS, 0.75));
        let time = (self.base + self.tolerated + self.slack()).mul_f64(1.25) + in_hosts;
        let held = self.pace.filter(|_| !self.base.is_zero()).map_or(0, |rate| rate.bytes_in(time));
        self.fixed_cap_bytes.unwrap_or(held + HEADROOM_BYTES)
    }

    fn due(&self) -> Time {
        self.booked_until - self.horizon()
    }

    fn book(&mut self, now: Time, bytes: usize, most: Duration) -> Duration {
        let Some(pace) = self.pace.filter(|_| self.fixed_cap_bytes.is_none()) else { return Duration::ZERO };
        let slot = self.booked_until.max(now - us(knob!(CATCH_UP, 55)));
        self.booked_until = slot + pace.time_for(bytes).min(most);
        (slot - (now + QUANTUM)).min(us(16000.0))
    }

    fn on_idle(&mut self) {
        self.round.was_idle = true;
    }

    fn on_pause(&mut self) {
        self.round = Round::default();
    }

    fn on_plan(&mut self, is_time_short: bool) {
        self.is_time_short = is_time_short;
    }

    fn on_loss(&mut self, _now: Time, issued: Time, packets: usize, bytes: usize) {
        if issued >= self.cut_at {
            self.round.lost += packets;
            self.round.lost_bytes += self.round.began.map_or(0, |_| bytes);
        }
    }

    fn on_round_trip(&mut self, now: Time, trip: RoundTrip) {
        let (horizon, round) = (self.horizon(), &mut self.round);
        round.senders_absence = round.senders_absence.max(trip.absence);
        if round.since == Time(0) {
            round.since = trip.issued;
        }
        if trip.issued < round.since {
            return;
        }
        if round.began.is_none() && self.streak.is_some() {
            round.all_bytes = 0;
        }
        let began = round.began.map_or(trip.at, |began| began.min(trip.at));
        round.began = Some(began);
        (round.trips, round.base, round.delay) =
            (round.trips + 1, round.base + trip.base, round.delay + trip.queued);
        round.marked += u32::from(trip.is_marked);
        round.standing = Some(round.standing.map_or(trip.queued, |least| least.min(trip.queued)));
        let (length, path) = (trip.at - began, (round.base + round.delay) / round.trips);
        if round.trips > knob!(TRIPS, 8) as u32
            && length
                >= us(knob!(ROUND, 500))
                    .max(path.mul_f64(knob!(ROUND_PATH, 0.5)) + horizon.mul_f64(knob!(ROUND_HORIZON, 1)))
        {
            self.end_round(now, length);
        }
    }

    fn on_arrival(&mut self, _at: Time, absence: Duration, bytes: usize, _marked_bytes: usize) {
        self.round.absence = self.round.absence.max(absence);
        self.round.all_bytes += bytes;
        self.round.bytes += self.round.began.map_or(0, |_| bytes);
    }
}
