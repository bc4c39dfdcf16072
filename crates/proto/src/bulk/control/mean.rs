//! One window that follows a round's mean delay, and a timetable that spreads its grants.

use std::time::Duration;

use super::{Controller, Estimate, RoundTrip, knob, us};
use crate::MAX_BATCH_BYTES;
use crate::config::Config;
use crate::units::{Rate, Time};

macro_rules! trace { ($($all:tt)*) => { eprint!("{}", format!($($all)*) + "\n") } }
const QUANTUM: Duration = Duration::from_micros(55);
const INITIAL_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(super) struct Mean {
    link: Option<super::link::Link>,
    packet_bytes: usize,
    fixed_cap_bytes: Option<usize>,
    known: Option<Rate>,
    window: f64,
    rate: Option<Rate>,
    best: Option<Rate>,
    /// Without the network's queue.
    unqueued: Duration,
    round_trip: Option<Duration>,
    calm: f64,
    ambient: super::ambient::Ambient,
    loss: f64,
    cut_at: Time,
    full_at: Time,
    queued_at: Time,
    base: Duration,
    queue: Duration,
    latest: Duration,
    lateness: Duration,
    round: Round,
    booked_until: Time,
    is_time_short: bool,
    may_grow: bool,
}

#[derive(Debug, Default)]
struct Round {
    began: Option<Time>,
    window: f64,
    bytes: usize,
    lost: usize,
    fresh_lost: usize,
    was_full: bool,
    trips: u32,
    marked: u32,
    base: Duration,
    delay: Duration,
    whole: Duration,
    wait: Duration,
    least_wait: Option<Duration>,
    least_in_hosts: Option<Duration>,
    absence: Duration,
    peak: Duration,
}

fn lower(least: &mut Option<Duration>, latest: Duration) {
    *least = Some(least.map_or(latest, |least| least.min(latest)));
}

impl Mean {
    pub fn new(config: &Config) -> Self {
        let (known, fixed_cap_bytes) = (config.goodput(), config.tuning.fixed_cap_bytes);
        Self {
            packet_bytes: config.mtu,
            fixed_cap_bytes,
            known,
            window: INITIAL_BYTES as f64,
            calm: 100.0,
            may_grow: true,
            ..Self::default()
        }
    }

    fn own_target(&self) -> Duration {
        let bytes = self
            .known
            .or(self.best)
            .map_or(Duration::MAX, |rate| rate.time_for(knob!(TARGET_KB, 128) as usize * 1000));
        bytes.min(us(knob!(TARGET, 150)))
            + self.base.mul_f64(knob!(PATH_SLACK, 0.0625))
            + self.lateness.mul_f64(knob!(LATE_SLACK, 0.0625))
    }

    fn target(&self) -> Duration {
        self.own_target().mul_f64(1.0 + knob!(SCALING, 1.5) / (self.window / self.packet_bytes as f64).sqrt())
            + self.ambient.tolerated
    }

    fn pace(&self) -> Option<Rate> {
        let own = self.round_trip.map(|time| {
            Rate::of(
                self.window.max(if self.ambient.is_draining() {
                    knob!(DRAIN_LEAST, 4) * self.packet_bytes as f64
                } else {
                    0.0
                }) as usize,
                time,
            )
            .times(knob!(PACE, 1.25))
        });
        own.into_iter().chain(self.known).reduce(Rate::min)
    }

    fn end_round(&mut self, now: Time, length: Duration) {
        let round = std::mem::replace(&mut self.round, Round { began: Some(now), ..Round::default() });
        let weight = length.div_duration_f64(us(knob!(LATE_TAU, 16000))).min(0.5);
        self.lateness = self.lateness.mul_f64(1.0 - weight) + round.absence.min(us(8000.0)).mul_f64(weight);
        self.base = round.base / round.trips;
        let (delay, whole, wait) =
            (round.delay / round.trips, round.whole / round.trips, round.wait / round.trips);
        let (least_wait, in_hosts) =
            (round.least_wait.unwrap_or_default(), round.least_in_hosts.unwrap_or_default());
        self.round_trip =
            Some(self.round_trip.map_or(whole, |mean| {
                whole.min(mean + (whole - whole.min(mean)).mul_f64(knob!(RTT_UP, 0.25)))
            }));
        self.unqueued = whole - delay;
        self.queue = (7 * self.queue + delay) / 8;
        let delivered = Rate::of(round.bytes, length.max(whole));
        let rate = self.rate.map_or(delivered, |rate| {
            if round.was_full || delivered > rate {
                rate.toward(delivered, if delivered > rate { knob!(RATE_UP, 0.5) } else { 0.25 })
            } else {
                rate
            }
        });
        (self.rate, self.best) = (
            Some(rate),
            Some(self.best.unwrap_or(rate).max(
                self.link.as_ref().map_or(rate, |link| rate.plus(link.others().times(knob!(OTHERS, 1)))),
            )),
        );

        let all = (round.bytes + round.lost) as f64;
        self.loss += (round.lost as f64 / all - self.loss)
            * (all / (knob!(LOSS_PACKETS, 512) * self.packet_bytes as f64)).min(1.0);
        let is_lax = self.is_time_short || now - self.queued_at > 4 * length.max(whole);
        let overflowed = round.fresh_lost > 0
            && self.loss > if is_lax { knob!(LAX_LOSS, 0.15) } else { knob!(STRICT_LOSS, 0.01) };

        let (target, before) = (self.target(), self.window);
        let is_queued = delay > target;
        let time = length.min(2 * (whole + wait));
        let idle = least_wait
            .saturating_sub(us(knob!(WAIT_OK, 100)) + self.lateness.mul_f64(knob!(WAIT_LATE, 1)))
            + in_hosts
                .saturating_sub(us(knob!(HOSTS_OK, 1000)) + self.lateness.mul_f64(knob!(HOSTS_LATE, 1)));
        self.may_grow = idle.is_zero() && !is_queued;
        let is_late =
            self.lateness > us(knob!(LATE_MEAN, 500)) && (self.is_time_short || knob!(LATE_ALWAYS, 0) > 0.0);
        let peak = if is_late || knob!(PEAK, 1) == 0.0 { delay } else { round.peak };
        let mut kept = (1.0
            - knob!(BETA, 0.8)
                * (peak.saturating_sub(target).div_duration_f64(
                    self.base + peak + (self.unqueued - self.base).mul_f64(knob!(CUT_HOSTS, 0)),
                ) + idle.div_duration_f64(whole + wait)))
        .max(0.5);
        if overflowed {
            (kept, self.cut_at) = (kept.min(knob!(LOSS_KEPT, 0.7)), now);
        }
        self.window *= kept;
        self.calm = if peak > target || overflowed {
            0.0
        } else if !idle.is_zero() {
            self.calm.min(knob!(IDLE_CALM, 2))
        } else if round.was_full && delay < target.mul_f64(knob!(CALM_UNDER, 0.75)) {
            self.calm + 1.0
        } else {
            self.calm
        };
        let is_starved = self.is_time_short || self.window < knob!(STARVED, 8) * self.packet_bytes as f64;
        if self.ambient.on_round(now, time, delay, self.own_target(), peak > target, is_starved) {
            self.link.iter_mut().for_each(|link| link.announce_drain());
        }
        self.window = self.window.max(self.packet_bytes as f64 * knob!(LEAST_PACKETS, 0.25));
        self.round.window = self.window;
        if knob!(TRACE, 0) > 0.0 {
            let u = |time: Duration| time.as_micros();
            trace!(
                "T {:x} {:.2} n={} W={:.0} D={:.3} m={} peak={} rtt={} wait={}/{} host={} target={} spell={} lost={} loss={:.3} late={} calm={} {}{}{}{}",
                (self as *const Self as usize >> 4) & 0xffff,
                now.0 as f64 / 1e6,
                round.trips,
                before / 1e3,
                delivered.gbps(),
                u(delay),
                u(round.peak),
                u(whole),
                u(least_wait),
                u(wait),
                u(in_hosts),
                u(target),
                0,
                round.lost / 1400,
                self.loss,
                u(self.lateness),
                self.calm,
                if self.is_time_short { "short " } else { "" },
                if round.was_full { "" } else { "idle " },
                if overflowed { "LOSS " } else { "" },
                if is_queued { "QUEUE" } else { "" }
            );
        }
    }
}

impl Controller for Mean {
    fn estimate(&self) -> Estimate {
        Estimate {
            rate: self.rate.or(self.known),
            path: self.base + self.ambient.tolerated / 2,
            horizon: self.lateness.mul_f64(1.25),
            loss: self.loss,
        }
    }

    fn is_queue(&self, delay: Duration) -> bool {
        delay > self.target().mul_f64(knob!(IS_QUEUE, 1))
    }

    fn is_apart(&self, delay: Duration) -> bool {
        4 * delay < self.queue.min(us(2000.0)) && 4 * self.queue > self.own_target()
    }

    fn quantum_bytes(&self) -> usize {
        if self.ambient.is_draining() {
            0
        } else {
            ((self.window * knob!(QUANTA, 0.25)) as usize).min(MAX_BATCH_BYTES)
        }
    }

    fn cap_bytes(&self) -> usize {
        self.fixed_cap_bytes.unwrap_or(
            if self.ambient.is_draining() {
                knob!(DRAIN_PACKETS, 8) as usize * self.packet_bytes
            } else {
                usize::MAX
            }
            .min(self.window.max(if self.ambient.is_draining() {
                knob!(DRAIN_LEAST, 4) * self.packet_bytes as f64
            } else {
                0.0
            }) as usize),
        )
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

    fn on_link(&mut self, now: Time, counter: Option<std::sync::Arc<dyn super::LinkCounter>>) {
        self.link =
            counter.filter(|_| knob!(LINK, 1) > 0.0).map(|counter| super::link::Link::new(now, counter));
    }

    fn book_link(&mut self, now: Time, bytes: usize, wait: Duration) -> Duration {
        let (own, known) = (self.pace().unwrap_or(Rate::from_gbps(1e3)), self.known);
        let own = own.max(self.best.map_or(own, |best| best.times(knob!(LINK_BEST, 1))));
        let Some(link) = &mut self.link else { return wait };
        let start = if wait.is_zero() { now - us(knob!(LINK_CATCH_UP, 100)) } else { now + wait + QUANTUM };
        wait.max(link.book(now, start, bytes, own, known) - (now + QUANTUM))
    }

    fn on_full(&mut self, now: Time) {
        (self.round.was_full, self.full_at) = (true, now);
    }

    fn on_pause(&mut self) {
        self.round = Round { window: self.window, ..Round::default() };
    }

    fn on_plan(&mut self, is_time_short: bool) {
        self.is_time_short = is_time_short;
    }

    fn on_loss(&mut self, _now: Time, issued: Time, _packets: usize, bytes: usize) {
        self.round.lost += bytes;
        if issued >= self.cut_at {
            self.round.fresh_lost += bytes;
        }
    }

    fn on_round_trip(&mut self, now: Time, trip: RoundTrip) {
        if self.link.as_mut().is_some_and(|link| link.take_drain()) && self.ambient.may_join(now) {
            self.ambient
                .begin(now, self.is_time_short || self.window < knob!(STARVED, 8) * self.packet_bytes as f64);
        }
        if self.ambient.is_draining() {
            let before = self.ambient.tolerated;
            if self.ambient.on_delay(now, trip.issued + trip.wait, trip.queued, self.own_target()) {
                if self.ambient.tolerated > before + self.own_target() {
                    (self.window, self.calm) =
                        (self.window.max(INITIAL_BYTES as f64), knob!(RESUME_CALM, 100));
                }
                self.round = Round { began: Some(now), window: self.window, ..Round::default() };
                self.may_grow = true;
                if knob!(TRACE, 0) > 0.0 {
                    trace!(
                        "T {:x} {:.2} DRAINED {:?}",
                        (self as *const Self as usize >> 4) & 0xffff,
                        now.0 as f64 / 1e6,
                        self.ambient.tolerated
                    );
                }
            }
            return;
        }
        if trip.queued > self.own_target().mul_f64(knob!(NO_QUEUE, 0.5)) {
            self.queued_at = now;
        }
        let round = &mut self.round;
        let (began, whole) = (
            *round.began.get_or_insert(trip.issued),
            (now - trip.issued)
                .saturating_sub(trip.wait)
                .clamp(trip.base + trip.queued, trip.base + trip.queued + us(knob!(MAX_HOSTS, 8000))),
        );
        (round.trips, round.base, round.delay) =
            (round.trips + 1, round.base + trip.base, round.delay + trip.queued.min(self.latest));
        (round.whole, round.wait) = (round.whole + whole, round.wait + trip.wait);
        round.peak = round.peak.max(trip.queued.min(self.latest));
        self.latest = trip.queued;
        round.marked += u32::from(trip.is_marked);
        lower(&mut round.least_wait, trip.wait);
        lower(&mut round.least_in_hosts, whole - trip.base - trip.queued);
        if trip.issued >= began && (round.bytes + round.lost) as f64 >= round.window * knob!(ROUND_PART, 0.5)
        {
            self.end_round(now, now - began);
        }
    }

    fn on_arrival(&mut self, at: Time, absence: Duration, bytes: usize, _marked_bytes: usize) {
        self.round.absence = self.round.absence.max(absence);
        self.round.bytes += bytes;
        if self.may_grow
            && !self.ambient.is_draining()
            && self.latest <= self.target()
            && at - self.full_at <= 2 * self.round_trip.unwrap_or(us(1e6))
        {
            let added = (knob!(ADD, 8) * self.packet_bytes as f64)
                .min(self.window * knob!(ADD_PART, 1) + knob!(ADD_LEAST, 0) * self.packet_bytes as f64);
            let in_hosts = if self.is_time_short || knob!(HOSTS_ALWAYS, 0) > 0.0 {
                self.lateness.mul_f64(knob!(NEED_LATE, 1))
            } else {
                Duration::ZERO
            };
            let need = self.rate.map_or(0, |rate| rate.bytes_in(self.base + self.target() + in_hosts)) as f64
                * knob!(NEED, 3)
                + 2.0 * INITIAL_BYTES as f64;
            let step = if self.window < need {
                (self.calm / knob!(CALM, 12)).powf(knob!(CALM_POWER, 2)).min(1.0)
            } else {
                0.0
            };
            self.window += (bytes as f64).min(self.window) * (step + added / self.window);
        }
    }
}
