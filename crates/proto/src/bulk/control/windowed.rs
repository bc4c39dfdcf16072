//! One window, and a timetable that spreads its grants.

use std::time::Duration;

use super::{Controller, Estimate, RoundTrip, knob, us};
use crate::MAX_BATCH_BYTES;
use crate::config::Config;
use crate::units::{Rate, Time};

const QUANTUM: Duration = Duration::from_micros(55);
const INITIAL_BYTES: usize = 64 << 10;

#[derive(Debug, Default)]
pub(super) struct Windowed {
    packet_bytes: usize,
    fixed_cap_bytes: Option<usize>,
    known: Option<Rate>,
    window: f64,
    rate: Option<Rate>,
    round_trip: Option<Duration>,
    step: f64,
    tolerated: Duration,
    usual_loss: f64,
    streak: Option<(u32, f64, Duration, Time)>,
    cut_at: Time,
    has_cut: bool,
    base: Duration,
    queue: Duration,
    lateness: Duration,
    round: Round,
    booked_until: Time,
    is_time_short: bool,
}

#[derive(Debug, Default)]
struct Round {
    since: Time,
    first_at: Option<Time>,
    began: Option<Time>,
    bytes: usize,
    all_bytes: usize,
    lost: usize,
    was_full: bool,
    trips: u32,
    marked: u32,
    base: Duration,
    delay: Duration,
    whole: Duration,
    wait: Duration,
    standing: Option<Duration>,
    least_wait: Option<Duration>,
    least_in_hosts: Option<Duration>,
    absence: Duration,
}

fn lower(least: &mut Option<Duration>, latest: Duration) {
    *least = Some(least.map_or(latest, |least| least.min(latest)));
}

impl Windowed {
    pub fn new(config: &Config) -> Self {
        let (known, fixed_cap_bytes) = (config.goodput(), config.tuning.fixed_cap_bytes);
        Self {
            packet_bytes: config.mtu,
            fixed_cap_bytes,
            known,
            window: INITIAL_BYTES as f64,
            step: knob!(MOST_STEP, 1.5),
            ..Self::default()
        }
    }

    fn slack(&self) -> Duration {
        us(knob!(SLACK, 50)) + self.base.mul_f64(knob!(PATH_SLACK, 0.125))
    }

    fn pace(&self) -> Option<Rate> {
        let own = self.round_trip.map(|time| Rate::of(self.window as usize, time).times(knob!(PACE, 1.25)));
        own.into_iter().chain(self.known).reduce(Rate::min)
    }

    fn end_round(&mut self, now: Time, at: Time) {
        let round =
            std::mem::replace(&mut self.round, Round { since: now, first_at: Some(at), ..Round::default() });
        let weight = (now - round.since).div_duration_f64(us(knob!(LATE_TAU, 16000))).min(0.5);
        self.lateness = self.lateness.mul_f64(1.0 - weight) + round.absence.min(us(8000.0)).mul_f64(weight);
        self.base = round.base / round.trips;
        let (delay, standing) = (round.delay / round.trips, round.standing.unwrap_or_default());
        let (whole, wait) = (round.whole / round.trips, round.wait / round.trips);
        let (least_wait, in_hosts) =
            (round.least_wait.unwrap_or_default(), round.least_in_hosts.unwrap_or_default());
        self.round_trip =
            Some(self.round_trip.map_or(whole, |mean| {
                whole.min(mean + (whole - whole.min(mean)).mul_f64(knob!(RTT_UP, 0.25)))
            }));
        self.queue = (7 * self.queue + delay) / 8;
        let delivered = Rate::of(round.bytes, at - round.first_at.unwrap_or(at));
        self.rate = Some(self.rate.map_or(delivered, |rate| {
            if round.was_full { rate.toward(delivered, 0.25) } else { rate }.max(delivered)
        }));

        let packets = (round.all_bytes / self.packet_bytes + round.lost) as f64;
        let loss = round.lost as f64 / packets.max(1.0);
        let overflowed =
            round.lost as f64 > knob!(LOSS_GAIN, 2) * self.usual_loss * packets + knob!(STRAY, 1);
        if self.has_cut {
            self.usual_loss += (loss.min(knob!(MOST_LOSS, 0.1)) - self.usual_loss) * knob!(LOSS_UP, 0.25);
        } else if loss < self.usual_loss {
            self.usual_loss += (loss - self.usual_loss) / knob!(LOSS_DOWN, 16);
        }
        self.tolerated = self
            .tolerated
            .min(delay.mul_f64(knob!(SHARE, 3)).max(self.tolerated.mul_f64(knob!(TOL_DOWN, 0.75))));
        let is_marked = round.marked == round.trips && self.tolerated.is_zero();
        let is_queued = standing > self.tolerated + self.slack() || is_marked;
        let before = self.window;
        let excess = standing.saturating_sub(self.tolerated + self.slack() / 2)
            + least_wait.saturating_sub(us(knob!(WAIT_OK, 50)))
            + in_hosts.saturating_sub(us(knob!(HOSTS_OK, 1000)));
        let drained = (1.0 - knob!(BETA, 0.8) * excess.div_duration_f64(whole + wait)).max(0.5);
        self.has_cut = is_queued || overflowed;
        if self.has_cut {
            (self.step, self.cut_at) = (knob!(LEAST_STEP, 0.02), now);
        }
        if is_queued {
            let (cuts, resume, first, began) = self.streak.unwrap_or((0, self.window, delay, now));
            if cuts >= knob!(PROOF, 4) as u32 && 2 * delay > first && now - began >= us(knob!(PROOF_US, 0)) {
                (self.tolerated, self.streak, self.step) =
                    (delay.mul_f64(knob!(SHARE, 3)), None, knob!(RESUME_STEP, 1));
                self.window = resume;
            } else {
                self.streak = Some((cuts + 1, resume, first, began));
                let kept = if cuts == 0 {
                    knob!(KEPT0, 1)
                } else if cuts == 1 {
                    knob!(KEPT1, 0.8)
                } else {
                    knob!(KEPT2, 0.5)
                };
                self.window *= drained.min(kept).min(if overflowed { knob!(LOSS_KEPT, 0.8) } else { 1.0 });
            }
        } else {
            self.streak = None;
            if overflowed {
                self.window *= knob!(LOSS_KEPT, 0.8);
            } else if excess > self.slack() / 2 {
                self.window = self.window * drained + self.packet_bytes as f64;
                self.step = self.step.min(knob!(WAIT_STEP, 0.125));
            } else if round.was_full {
                self.window +=
                    self.window * self.step + (knob!(ADD, 1) * self.packet_bytes as f64).min(self.window);
                let pays = (delay + wait.mul_f64(knob!(PAYS_WAIT, 0)))
                    .saturating_sub(self.tolerated.mul_f64(knob!(PAYS_TOL, 0.67)))
                    < whole.mul_f64(knob!(PAYS, 0.25));
                self.step =
                    if pays { self.step * knob!(STEP_GAIN, 2) } else { self.step / knob!(STEP_FALL, 2) }
                        .clamp(knob!(LEAST_STEP, 0.02), knob!(MOST_STEP, 1.5));
            }
        }
        self.window = self.window.max(self.packet_bytes as f64 * knob!(LEAST_PACKETS, 0.25));
        if knob!(TRACE, 0) > 0.0 {
            let u = |time: Duration| time.as_micros();
            eprintln!(
                "T {:x} {:.2} n={} W={:.0} D={:.3} s={} m={} rtt={} wait={}/{} host={} tol={} slack={} lost={}/{packets} usual={:.3} late={} step={:.2} {}{}{}",
                (self as *const Self as usize >> 4) & 0xffff,
                now.0 as f64 / 1e6,
                round.trips,
                before / 1e3,
                delivered.gbps(),
                u(standing),
                u(delay),
                u(whole),
                u(least_wait),
                u(wait),
                u(in_hosts),
                u(self.tolerated),
                u(self.slack()),
                round.lost,
                self.usual_loss,
                u(self.lateness),
                self.step,
                if round.was_full { "" } else { "idle " },
                if overflowed { "LOSS " } else { "" },
                if is_queued { "QUEUE" } else { "" }
            );
        }
    }
}

impl Controller for Windowed {
    fn estimate(&self) -> Estimate {
        Estimate {
            rate: self.rate.or(self.known),
            path: self.base + self.tolerated / 3,
            horizon: self.lateness.mul_f64(1.25),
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
        ((self.window * knob!(QUANTA, 0.25)) as usize).min(MAX_BATCH_BYTES)
    }

    fn cap_bytes(&self) -> usize {
        self.fixed_cap_bytes.unwrap_or(self.window as usize)
    }

    fn due(&self) -> Time {
        self.booked_until - us(knob!(MAX_WAIT, 8000))
    }

    fn book(&mut self, now: Time, bytes: usize, most: Duration) -> Duration {
        let Some(pace) = self.pace().filter(|_| self.fixed_cap_bytes.is_none()) else {
            return Duration::ZERO;
        };
        let slot = self.booked_until.max(now - us(knob!(CATCH_UP, 55)));
        self.booked_until = slot + pace.time_for(bytes).min(most);
        (slot - (now + QUANTUM)).min(us(16000.0))
    }

    fn on_full(&mut self, _now: Time) {
        self.round.was_full = true;
    }

    fn on_pause(&mut self) {
        self.round = Round::default();
    }

    fn on_plan(&mut self, is_time_short: bool) {
        self.is_time_short = is_time_short;
    }

    fn on_loss(&mut self, _now: Time, issued: Time, packets: usize, _bytes: usize) {
        if issued >= self.cut_at {
            self.round.lost += packets;
        }
    }

    fn on_round_trip(&mut self, now: Time, trip: RoundTrip) {
        let round = &mut self.round;
        if round.since == Time(0) {
            round.since = trip.issued;
        }
        if trip.issued < round.since {
            return;
        }
        if round.began.is_none() && self.has_cut {
            round.all_bytes = 0;
        }
        let (began, whole) = (
            *round.began.get_or_insert(now),
            (now - trip.issued).saturating_sub(trip.wait).max(trip.base + trip.queued),
        );
        (round.trips, round.base, round.delay) =
            (round.trips + 1, round.base + trip.base, round.delay + trip.queued);
        (round.whole, round.wait) = (round.whole + whole, round.wait + trip.wait);
        round.marked += u32::from(trip.is_marked);
        lower(&mut round.standing, trip.queued);
        lower(&mut round.least_wait, trip.wait);
        lower(&mut round.least_in_hosts, whole - trip.base - trip.queued);
        if round.trips >= knob!(TRIPS, 4) as u32
            && now - began
                >= us(knob!(ROUND, 250)).max((round.whole / round.trips).mul_f64(knob!(ROUND_PATH, 0.5)))
        {
            self.end_round(now, trip.at);
        }
    }

    fn on_arrival(&mut self, at: Time, absence: Duration, bytes: usize, _marked_bytes: usize) {
        self.round.absence = self.round.absence.max(absence);
        self.round.all_bytes += bytes;
        self.round.bytes += bytes;
        self.round.first_at = Some(self.round.first_at.map_or(at, |first| first.min(at)));
    }
}
