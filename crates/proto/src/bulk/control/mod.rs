//! The bulk lane's congestion control (section B): events in, a window and a pace out.
//!
//! The [`Controller`] is Swift (Kumar et al., SIGCOMM 2020), run at the receiver with one window for all senders. It
//! adds a slow start, a tolerance for random loss and for [`ambient`] delay, and a timetable, which the endpoints of one
//! host fill together (see [`link`]). It knows nothing of messages, of their order, or of how a loss is found.

mod ambient;
pub(crate) mod knob;
mod link;
mod round;

use std::sync::Arc;
use std::time::Duration;

use self::ambient::{Ambient, DRAIN_PACKETS};
pub(crate) use self::knob::k;
use self::link::Link;
pub use self::link::{LinkCounter, LinkOf};
pub(super) use self::round::Sample;
use self::round::{Round, Times};
use super::shaper::Shaper;
use crate::MAX_BATCH_BYTES;
use crate::config::Config;
use crate::units::{Rate, Time};

/// One batch. Eight endpoints may so begin together behind a port of 1 MB.
const INITIAL_BYTES: usize = 64 << 10;
/// The queue that is aimed at is two batches, within these bounds. A shorter one cannot be told from a late timer.
const TARGET_BYTES: usize = 2 * INITIAL_BYTES;
const MIN_TARGET: Duration = Duration::from_micros(50);
const MAX_TARGET: Duration = Duration::from_micros(250);
/// The target also has one part in so many of the path's round trip and of this host's lateness.
const TARGET_PARTS: u32 = 16;
/// Swift's flow scaling, `beta`, greatest decrease and least window.
const FLOW_SCALING: f64 = 1.5;
const BETA: f64 = 0.8;
const MAX_DECREASE: f64 = 0.5;
const MIN_PACKETS: f64 = 0.25;
/// The additive increase in a round trip: what eight connections would add.
const INCREASE_PACKETS: f64 = 8.0;
/// The increase also grows with the square of the rounds since the last cut, as in H-TCP. After so many it doubles the window.
const CALM_ROUNDS: f64 = 12.0;
/// That slow start ends at so many times what the network holds, which is about BBR's gain in startup.
const STARTUP_GAIN: f64 = 2.0;
/// What a loss leaves of the window, as in CUBIC.
const LOSS_FACTOR: f64 = 0.7;
/// The rate of loss is a mean over so many packets. It cuts the window above the first of these. Loss with no queue may
/// be random, and so may any loss while time is short: those cut above the second.
const LOSS_PACKETS: usize = 512;
const MAX_LOSS: f64 = 0.01;
const MAX_RANDOM_LOSS: f64 = 0.15;
/// A drain paces its grants at this rate, so that sixty receivers together leave a link of 2 Gbit/s empty.
const DRAIN_GBPS: f64 = 0.02;
/// Grants are paced at this many times the window for each round trip, about as in Linux's TCP.
const PACING_GAIN: f64 = 1.25;
/// A sender may be this early for its slot, which spares it a timer. It is a batch's time at 10 Gbit/s.
const EARLY: Duration = Duration::from_micros(55);
/// No slot is booked further ahead, and no host is taken to be later. It is a scheduler's slice at each end.
const HORIZON: Duration = Duration::from_millis(8);
/// Credit that always waits longer than this in hosts, beyond their lateness, only lengthens a queue there.
const MAX_IN_HOSTS: Duration = Duration::from_millis(1);

/// Says how much an endpoint may have granted, and when each grant is to be served.
pub(super) struct Controller {
    packet_bytes: usize,
    fixed_window_bytes: Option<usize>,
    known_rate: Option<Rate>,
    window_bytes: f64,
    /// Rounds since the last cut in which the window was the limit.
    calm_rounds: f64,
    /// Whether the last round left room for more credit, in the network and in the hosts.
    has_room: bool,
    round: Round,
    ambient: Ambient,
    timetable: Shaper,
    link: Option<Link>,
    estimate: Estimate,
    /// The best rate of all endpoints on the link together.
    best_rate: Option<Rate>,
    /// Without the wait for a slot. It falls at once and rises slowly, so that one late sender does not slow the pace.
    round_trip: Option<Duration>,
    base: Duration,
    latest_delay: Duration,
    /// When the window was last the limit, a chunk last met a queue, and loss last cut the window.
    limited_at: Time,
    queued_at: Time,
    cut_at: Time,
    is_time_short: bool,
}

/// What the controller has learned of the network and of this host. All are running means.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Estimate {
    /// What arrives while the window is the limit.
    pub rate: Option<Rate>,
    /// A round trip in the network, with no queue of ours.
    pub path: Duration,
    /// The time in the network's queues, and how much of that is aimed at.
    pub delay: Duration,
    pub target: Duration,
    /// The longest absence of a thread in a round.
    pub lateness: Duration,
    /// The part of all bytes that is lost.
    pub loss: f64,
}

impl Controller {
    pub fn new(config: &Config) -> Self {
        let known_rate = config.goodput();
        Self {
            packet_bytes: config.mtu,
            fixed_window_bytes: config.tuning.fixed_cap_bytes,
            known_rate,
            window_bytes: INITIAL_BYTES as f64,
            calm_rounds: k!(CALM_ROUNDS),
            has_room: true,
            round: Round::default(),
            ambient: Ambient::default(),
            timetable: Shaper::default(),
            link: None,
            estimate: Estimate { rate: known_rate, target: MAX_TARGET, ..Estimate::default() },
            best_rate: None,
            round_trip: None,
            base: Duration::ZERO,
            latest_delay: Duration::ZERO,
            limited_at: Time(0),
            queued_at: Time(0),
            cut_at: Time(0),
            is_time_short: false,
        }
    }

    pub fn estimate(&self) -> Estimate {
        self.estimate
    }

    /// The most that may be granted and not have arrived.
    pub fn window_bytes(&self) -> usize {
        let learned = if self.ambient.is_draining() { DRAIN_PACKETS * self.packet_bytes } else { self.window_bytes as usize };
        self.fixed_window_bytes.unwrap_or(learned)
    }

    /// The most that one grant should ask for. A round trip needs a few grants to time it.
    pub fn quantum_bytes(&self) -> usize {
        MAX_BATCH_BYTES.min(self.window_bytes() / k!(QUANTA, 4))
    }

    /// When the next slot may be booked.
    pub fn due(&self) -> Time {
        self.timetable.empty_at() - k!(HORIZON)
    }

    /// Books a slot for `bytes`, and returns how long their sender is to wait for it (rules B4 and B5).
    pub fn book(&mut self, now: Time, bytes: usize, is_on_link: bool) -> Duration {
        let Some(pace) = self.pace() else { return Duration::ZERO };
        let mut slot = self.timetable.empty_at().max(now - k!(CATCH_UP, EARLY));
        // One round trip that took a second, as in an outage, must not put the next slot off for as long.
self.timetable.charge(now, pace.time_for(bytes).min(k!(MOST_COST, 2 * HORIZON)), k!(CATCH_UP, EARLY));
        if let Some(link) = self.link.as_mut().filter(|_| is_on_link) {
            let own = self.best_rate.map_or(pace, |best| best.times(k!(LINK_BEST, 1.0)).max(pace));
            slot = link.book(now, slot, bytes, own, self.known_rate);
        }
        slot - (now + EARLY)
    }

    /// Learns that `bytes` have been granted outside the window, which the link has to carry too.
    pub fn on_extra_grant(&mut self, bytes: usize) {
        if let Some(link) = &self.link { link.count(bytes); }
    }

    /// Learns which link the messages come by.
    pub fn on_link(&mut self, now: Time, counter: Arc<dyn LinkCounter>) {
        self.link = Some(Link::new(now, counter)).filter(|_| k!(LINK, 1_u32) > 0);
    }

    /// Learns that the window has held a grant back.
    pub fn on_limited(&mut self, now: Time) {
        (self.round.was_limited, self.limited_at) = (true, now);
    }

    /// Learns that no message is left, so that the time until the next belongs to no round.
    pub fn on_pause(&mut self) {
        self.round = Round::default();
    }

    /// Learns from a plan whether some message is running out of time.
    pub fn on_plan(&mut self, is_time_short: bool) {
        self.is_time_short = is_time_short;
    }

    /// Takes the loss of `bytes`, the latest of which were granted at `issued`.
    pub fn on_loss(&mut self, issued: Time, bytes: usize) {
        self.round.lost_bytes += bytes;
        self.round.has_new_loss |= issued >= self.cut_at;
    }

    /// Takes `bytes` that reached this host `at` some time, and then waited for an `absence` of their thread. Only
    /// scheduled ones have passed through the queue that the window controls.
    pub fn on_arrival(&mut self, at: Time, absence: Duration, bytes: usize, is_scheduled: bool) {
        self.round.absence = self.round.absence.max(absence);
        self.round.arrived_bytes += bytes;
        // A window grows only while it is the limit (RFC 7661).
        let is_limited = self.round_trip.is_none_or(|round_trip| at <= self.limited_at + 2 * round_trip) || k!(ANY_LIMITED, 0_u32) > 0 && self.round.was_limited;
        if is_scheduled && is_limited && self.has_room && !self.ambient.is_draining() && self.latest_delay <= self.target() {
            let most = if self.ambient.tolerated().is_zero() { k!(MOST_ADD, 0.25) } else { k!(MOST_TOL, 0.03) };
let packets = (most * self.window_bytes / self.packet_bytes as f64).clamp(1.0, k!(INCREASE_PACKETS));
let added = (packets * self.packet_bytes as f64 / self.window_bytes).min(1.0);
            self.window_bytes += self.window_bytes.min(bytes as f64) * (added + self.slow_start());
        }
    }

    pub fn on_sample(&mut self, now: Time, sample: Sample) {
        let Sample { issued, wait, base, .. } = sample;
        // A mark stands for a queue that is over the target, however fast the link is.
        let delay = if sample.is_marked { sample.delay.max(self.own_target().mul_f64(k!(MARK, 1.5))) } else { sample.delay };
        if self.ambient.may_join(now) && self.link.as_mut().is_some_and(Link::take_drain) {
            self.ambient.begin_drain(now, true);
        }
        if self.ambient.is_draining() {
            return self.on_drained_delay(now, issued + wait, delay);
        }
        if delay > self.own_target().mul_f64(k!(NO_QUEUE, 0.5)) {
            self.queued_at = now;
        }
        // Of two delays in a row the lesser counts, since a thread may lose its core between its stamp and its send.
        let earlier = std::mem::replace(&mut self.latest_delay, delay);
        let in_hosts = sample.in_hosts.min(k!(MOST_HOSTS, HORIZON)) + sample.delay.saturating_sub(earlier);
        self.round.add(Times { wait, base, delay: delay.min(earlier), in_hosts });
        let began = *self.round.began.get_or_insert(issued);
        if issued >= began && 2 * (self.round.arrived_bytes + self.round.lost_bytes) >= self.window_bytes as usize {
            let round = std::mem::take(&mut self.round);
            self.round.began = Some(now);
            self.measure(&round, now - began);
            self.adjust(now, &round);
        }
    }

    fn on_drained_delay(&mut self, now: Time, slot: Time, delay: Duration) {
        let before = self.ambient.tolerated();
        let low = self.own_target().mul_f64(if self.is_time_short { k!(LOW_SHORT, 0.75) } else { k!(LOW, 2.5) });
        let others = self.link.as_ref().map(Link::others).zip(self.known_rate.or(self.best_rate));
        self.ambient.on_delay(now, slot, delay, low, others.is_none_or(|(others, link)| others < link.times(k!(VETO, 0.25))));
        if self.ambient.take_announcement(now) && let Some(link) = &mut self.link {
link.announce_drain();
}
if self.ambient.is_draining() { return; }
        (self.round, self.has_room, self.timetable) = (Round::default(), true, Shaper::default());
        if self.ambient.tolerated() > 2 * before {
            (self.window_bytes, self.calm_rounds) = (self.window_bytes.max(INITIAL_BYTES as f64), k!(RESUME_CALM, 100.0));
        }
        if k!(TRACE, 0_u32) > 0 && !self.ambient.is_draining() { eprint!("{}", format!("T {:x} {:.2} DRAINED {:?}\n", (self as *const Self as usize >> 4) & 0xffff, now.0 as f64 / 1e6, self.ambient.tolerated())); } // TRACE
    }

    /// Brings the running means up to date with a round of this `length`.
    fn measure(&mut self, round: &Round, length: Duration) {
        let (mean, estimate) = (round.mean(), &mut self.estimate);
        let weight = length.div_duration_f64(2 * HORIZON).min(0.5);
        estimate.lateness = estimate.lateness.mul_f64(1.0 - weight) + round.absence.min(HORIZON).mul_f64(weight);
        estimate.delay = (7 * estimate.delay + mean.delay) / 8;
        let bytes = (round.arrived_bytes + round.lost_bytes).max(1) as f64;
        let weight = (bytes / (k!(LOSS_PACKETS) * self.packet_bytes) as f64).min(1.0);
        estimate.loss += weight * (round.lost_bytes as f64 / bytes - estimate.loss);
        let delivered = Rate::of(round.arrived_bytes, length.max(mean.round_trip()));
        let rate = match estimate.rate.filter(|_| self.round_trip.is_some()) {
            Some(rate) if delivered > rate => rate.toward(delivered, 0.5),
            Some(rate) if round.was_limited => rate.toward(delivered, 0.25),
            rate => rate.unwrap_or(delivered),
        };
        let of_all = self.link.as_ref().map_or(rate, |link| rate.plus(link.others()));
        (estimate.rate, self.best_rate) = (Some(rate), Some(self.best_rate.unwrap_or(of_all).max(of_all)));
        let latest = mean.base + mean.delay + mean.in_hosts.min(k!(PACE_HOSTS, MAX_IN_HOSTS / 4) + 2 * estimate.lateness);
        let risen = self.round_trip.map_or(latest, |before| (3 * before + latest) / 4);
        (self.round_trip, self.base) = (Some(risen.min(latest)), mean.base);
        (self.estimate.path, self.estimate.target) = (mean.base + self.ambient.tolerated() / 2, self.target());
    }

    /// Cuts the window for what a round has met (rules B1 and B2), and begins a drain if one is called for (rule B3).
    fn adjust(&mut self, now: Time, round: &Round) {
        let (mean, least, target, lateness) = (round.mean(), round.least(), self.target(), self.estimate.lateness);
        let delay = mean.delay;
        let over_target = delay.saturating_sub(target).div_duration_f64(mean.base + delay.max(target));
        // Credit that always waits, for its slot or in a host, is of no use.
        let surplus = least.wait.saturating_sub(k!(WAIT_OK, 2 * EARLY) + lateness + self.estimate.path / k!(WAIT_PATH, 4))
            + least.in_hosts.saturating_sub(k!(MAX_IN_HOSTS) + lateness);
        let surplus = if self.window_bytes > k!(LEAST_NEED, INITIAL_BYTES / 2) as f64 { surplus } else { Duration::ZERO };
        let over_need = surplus.div_duration_f64(mean.wait + mean.round_trip().max(EARLY));
        let may_be_random = self.is_time_short || now > self.queued_at + 4 * mean.round_trip();
        let has_overflowed =
            round.has_new_loss && self.estimate.loss > if may_be_random { k!(MAX_RANDOM_LOSS) } else { k!(MAX_LOSS) };

        let kept = (1.0 - k!(BETA) * (over_target + over_need)).clamp(1.0 - MAX_DECREASE, if has_overflowed { k!(LOSS_FACTOR) } else { 1.0 });
        if k!(TRACE, 0_u32) > 0 { let u = |time: Duration| time.as_micros(); eprint!("{}", format!("T {:x} {:.2} W={:.0} D={:.3} m={} peak={} rtt={} wait={}/{} host={} target={} lost={} loss={:.3} late={} calm={} kept={kept:.2} {}{}{}\n", (self as *const Self as usize >> 4) & 0xffff, now.0 as f64 / 1e6, self.window_bytes / 1e3, self.estimate.rate.unwrap().gbps(), u(mean.delay), 0, u(mean.round_trip()), u(least.wait), u(mean.wait), u(least.in_hosts), u(target), round.lost_bytes / 1400, self.estimate.loss, u(lateness), self.calm_rounds, if self.is_time_short { "short " } else { "" }, if round.was_limited { "" } else { "idle " }, if has_overflowed { "LOSS " } else { "" })); } // TRACE
        self.window_bytes = (self.window_bytes * kept).max(k!(MIN_PACKETS) * self.packet_bytes as f64);
        self.has_room = surplus.is_zero() && mean.delay <= target;
        if has_overflowed {
            self.cut_at = now;
        }
        if delay > target || has_overflowed {
            self.calm_rounds = 0.0;
        } else if round.was_limited && self.has_room {
            self.calm_rounds += 1.0;
        }

        let is_starved = self.window_bytes < k!(STARVED, 2.0) * self.packet_bytes as f64;
        let is_worth_a_drain = delay > target && self.is_time_short || !self.ambient.tolerated().is_zero();
        if is_starved && mean.delay > self.own_target().mul_f64(k!(LOW, 2.5)) + self.ambient.tolerated() || is_worth_a_drain && self.ambient.is_stale(now) {
            self.ambient.begin_drain(now, false);
        }
    }

    /// The part by which the window grows in a round trip, beyond its additive increase.
    fn slow_start(&self) -> f64 {
        let in_hosts = self.estimate.lateness;
        let held = self.estimate.rate.map_or(0, |rate| rate.bytes_in(self.estimate.path + self.own_target() + in_hosts));
        let is_small = self.window_bytes < k!(STARTUP_GAIN) * held as f64 + TARGET_BYTES as f64;
        if is_small { (self.calm_rounds / if self.ambient.tolerated().is_zero() { k!(CALM_ROUNDS) } else { k!(CALM_TOL, CALM_ROUNDS) }).powi(2).min(1.0) } else { 0.0 }
    }

    /// The queue that the receivers behind one port keep between them.
    fn own_target(&self) -> Duration {
        let queue = self.known_rate.or(self.best_rate).map_or(MAX_TARGET, |rate| rate.time_for(k!(TARGET_BYTES)));
        let packets = self.best_rate.map_or(Duration::ZERO, |rate| rate.time_for(k!(TARGET_PACKETS, 8) * self.packet_bytes));
        queue.clamp(k!(MIN_TARGET), k!(MAX_TARGET)).max(packets) + (self.base + self.estimate.lateness) / k!(TARGET_PARTS)
    }

    /// A smaller window has a longer target, which makes receivers share a port evenly.
    fn target(&self) -> Duration {
        let scaling = 1.0 + k!(FLOW_SCALING) / (self.window_bytes / self.packet_bytes as f64).sqrt();
        let scaling = if self.is_time_short { scaling.max(k!(SHORT_TARGET, 1.0)) } else { scaling };
        self.own_target().mul_f64(scaling) + self.ambient.tolerated()
    }

    fn pace(&self) -> Option<Rate> {
        let own = match self.ambient.is_draining_deeply() {
            true => Some(Rate::from_gbps(k!(DRAIN_GBPS))),
            false => self.round_trip.map(|time| Rate::of(self.window_bytes(), time).times(k!(PACING_GAIN))),
        };
        own.into_iter().chain(self.known_rate).reduce(Rate::min).filter(|_| self.fixed_window_bytes.is_none())
    }
}
