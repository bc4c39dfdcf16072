//! Policy: how many bytes may be granted and not yet received, over all senders (rules B1 to B3).
//!
//! The ceiling is one bandwidth-delay product plus a fixed headroom, so a receiver that is alone behind its port
//! can never queue more than the headroom there. Below the ceiling the budget is a congestion window, for what a
//! receiver cannot see: a crowded uplink, or neighbours behind the same port. It answers to ECN marks, and where
//! there are none, to a standing delay and to heavy loss.

use std::time::Duration;

use super::slack::Slack;
use crate::config::Config;
use crate::units::{Rate, Time};

/// The queue that keeps the link full while a thread is late. A quarter of a 1 MB port.
const HEADROOM_BYTES: usize = 256_000;

/// A socket this large is no limit. It need only hold the queue, not all that is on its way along a long path.
const AMPLE_SOCKET_BYTES: usize = 2 << 20;
const FIRST_BYTES: usize = 96_000;
const MIN_PACKETS: usize = 4;
/// A standing queue may add this much delay, or one round trip if that is more, up to the second. Between virtual
/// machines 1.5 ms apart, an idle path's delay wanders by half a round trip.
const TARGET_DELAY: Duration = Duration::from_micros(300);
const MAX_TARGET_DELAY: Duration = Duration::from_millis(2);
/// Delay does not cut a window that the link clears within the target, up to this size, which a dozen neighbours can
/// have in one port. Between hosts that wait milliseconds for a core, less would be a trickle on an idle link.
const MAX_HARMLESS_BYTES: usize = 64_000;
/// A path this long runs through software, and its packets are late by milliseconds at a time. It gets the headroom
/// twice.
const UNSTEADY_PATH: Duration = Duration::from_micros(750);
/// On a longer path a cut takes long to win back, so credit goes in lumps too small to be marked in an idle port.
const LONG_PATH: Duration = Duration::from_millis(2);
/// Less loss than this is taken for a bad link, which a smaller budget would not mend.
const TOLERATED_LOSS: f64 = 0.06;
/// Marks and loss alone do not slow a lane below this. Else a long path would carry next to nothing if it had a bad
/// link, or a port that marks any two packets in a row.
const FLOOR_GBPS: f64 = 0.1;
/// Fewer marks or losses than this are no evidence of a queue.
const NEGLIGIBLE_PART: f64 = 0.01;
/// The weight of each round in the averages of marks and loss.
const GAIN: f64 = 0.125;
/// After this many rounds with no sign of congestion, growth turns from additive to multiplicative.
const CALM_ROUNDS: u32 = 8;
/// How many rounds under the least budget give any queue of ours the time to drain.
const VAIN_ROUNDS: u32 = 32;
/// A shorter delay may be the neighbours' least budgets, in a 1 MB port at 10 Gbit/s, and is not taken for distance.
const FULL_PORT_DELAY: Duration = Duration::from_millis(1);
/// The shortest time over which a delivery rate is measured.
const RATE_SPAN: Duration = Duration::from_millis(1);

/// What happened from when a grant was made until it was answered.
#[derive(Debug, Default)]
struct Round {
    began: Time,
    received: usize,
    marked: usize,
    lost: usize,
    /// For how long each lost chunk held its credit after it was overtaken.
    loss_wait: Duration,
    /// The least is the queue that stands. The rest is jitter, which calls for more credit, not less.
    least_delay: Option<Duration>,
    /// More would have been granted if it could.
    limited: bool,
}

#[derive(Debug)]
pub(super) struct Budget {
    fixed: Option<usize>,
    stated_rate: Option<Rate>,
    packet_bytes: usize,
    socket_bytes: usize,
    window: usize,
    /// Below this the window doubles each round.
    doubling_until: usize,
    calm_rounds: u32,

    vain_rounds: u32,
    marked_part: f64,
    lost_part: f64,
    round: Round,
    /// Of the senders' paths when empty, weighted by their traffic.
    base_rtt: Option<Duration>,
    /// The latest delivery rates, and the one being measured.
    rates: [Option<Rate>; 8],
    measuring: (Time, usize),
    /// The highest rate and the least base round trip that were ever measured.
    best: (Option<Rate>, Duration),
    slack: Slack,
    /// Whether the latest plan found a message near its deadline, or likely to miss it.
    short_of_time: bool,
    /// This lane's part of the endpoint's link.
    share: f64,
}

impl Budget {
    pub fn new(config: &Config) -> Self {
        Self {
            fixed: config.tuning.fixed_budget_bytes,
            stated_rate: config.goodput(),
            packet_bytes: config.mtu,
            socket_bytes: if config.socket_bytes < AMPLE_SOCKET_BYTES {
                config.socket_bytes
            } else {
                usize::MAX
            },
            window: FIRST_BYTES,
            doubling_until: usize::MAX,
            calm_rounds: 0,

            vain_rounds: 0,
            marked_part: 1.0,
            lost_part: 0.0,
            round: Round::default(),
            base_rtt: None,
            rates: [None; 8],
            measuring: (Time(0), 0),
            best: (None, Duration::MAX),
            slack: Slack::default(),
            short_of_time: false,
            share: 1.0,
        }
    }

    pub fn bytes(&self) -> usize {
        let bytes = self.fixed.map_or(self.window, |fixed| (fixed as f64 * self.share) as usize);
        bytes.min(self.socket_bytes).max(MIN_PACKETS * self.packet_bytes)
    }

    /// The most for one sender. The rest goes to the next, who fills the link if the first is slow.
    pub fn sender_bytes(&self) -> usize {
        self.bytes() - (self.bytes() / 4).min(HEADROOM_BYTES / 3)
    }

    /// The most for one of a crowd of senders with long messages. Which of them is first hardly matters, and with
    /// several at work no one thread, core or path has to keep the link full. A path through software may
    /// take far less from one sender than the link does, so there the credit is spread wider.
    pub fn crowd_member_bytes(&self) -> usize {
        self.bytes() / if self.base_rtt >= Some(UNSTEADY_PATH) { 8 } else { 2 }
    }

    /// The most for one grant: small enough that several are always under way.
    pub fn grant_bytes(&self) -> usize {
        (self.bytes() / 4).clamp(self.packet_bytes, 64_000)
    }

    pub fn base_rtt(&self) -> Option<Duration> {
        self.base_rtt
    }

    /// The best delivery rate of late.
    pub fn measured_rate(&self) -> Option<Rate> {
        self.rates.iter().flatten().copied().reduce(Rate::max)
    }

    /// That, or the stated one if it is more.
    pub fn rate(&self) -> Option<Rate> {
        let stated = self.stated_rate.map(|rate| rate.times(self.share));
        self.measured_rate().into_iter().chain(stated).reduce(Rate::max)
    }

    /// The rate at which to hand out a budget too large for the port to take in one lump.
    pub fn pace(&self) -> Option<(Rate, Duration)> {
        let is_large = self.bytes() > 2 * HEADROOM_BYTES + HEADROOM_BYTES / 3;
        let base = self.base_rtt.filter(|&base| base >= LONG_PATH || is_large)?;
        let rate = Rate::of(self.bytes(), base).times(1.1);
        Some((rate, rate.time_for(if base >= LONG_PATH { HEADROOM_BYTES / 4 } else { HEADROOM_BYTES })))
    }

    /// Whether the delay has stayed high under the least budget. Then it is no queue of ours: the path is longer
    /// than it was thought to be.
    pub fn has_cut_in_vain(&self) -> bool {
        self.vain_rounds >= VAIN_ROUNDS
    }

    pub fn set_share(&mut self, share: f64) {
        self.share = share;
    }

    pub fn set_short_of_time(&mut self, short_of_time: bool) {
        self.short_of_time = short_of_time;
    }

    pub fn on_limited(&mut self) {
        self.round.limited = true;
        self.slack.on_limited();
    }

    pub fn on_data(&mut self, bytes: usize, marked: bool) {
        self.round.received += bytes;
        self.round.marked += if marked { bytes } else { 0 };
        self.measuring.1 += bytes;
    }

    pub fn on_loss(&mut self, bytes: usize, waited: Duration) {
        self.round.loss_wait = waited;
        self.round.lost += bytes;
    }

    /// Credit has run out with nothing arriving from anyone. It may all still come, so do not replace all of it.
    pub fn on_silence(&mut self) {
        self.doubling_until = self.doubling_until.max(self.window);
        self.window = (self.window / 2).max(MIN_PACKETS * self.packet_bytes);
    }

    /// A grant made at `issued` has been answered, `delay` later than on its path's `base` round trip.
    pub fn on_answer(&mut self, now: Time, issued: Time, base: Duration, delay: Duration) {
        self.base_rtt = Some(self.base_rtt.map_or(base, |old| (old * 7 + base) / 8));
        self.round.least_delay = Some(self.round.least_delay.map_or(delay, |least| least.min(delay)));
        if now - self.measuring.0 >= RATE_SPAN.max(base) {
            self.rates.rotate_right(1);
            let rate = Rate::of(self.measuring.1, now - self.measuring.0);
            self.rates[0] = Some(rate);
            self.best = (Some(self.best.0.map_or(rate, |best| best.max(rate))), self.best.1.min(base));
            self.measuring = (now, 0);
            self.slack.on_rate(rate, self.stated_rate.map(|link| link.times(self.share)));
        }
        if issued >= self.round.began {
            let round = std::mem::replace(&mut self.round, Round { began: now, ..Round::default() });
            self.adjust(&round, self.base_rtt.unwrap_or(base));
        }
    }

    fn adjust(&mut self, round: &Round, base: Duration) {
        let total = (round.received + round.lost).max(1) as f64;
        self.marked_part += GAIN * (round.marked as f64 / total - self.marked_part);
        self.lost_part += GAIN * (round.lost as f64 / total - self.lost_part);
        let (delay, target) =
            (round.least_delay.unwrap_or_default(), base.clamp(TARGET_DELAY, MAX_TARGET_DELAY));

        let by_marks = if round.marked > 0 && self.window > floor_bytes(base) {
            1.0 - self.marked_part / 2.0
        } else {
            1.0
        };
        let by_delay = (base + target).div_duration_f64(base + delay).max(0.5);
        let is_burst = round.lost > 2 * self.packet_bytes && round.lost as f64 > TOLERATED_LOSS * total;
        let is_lossy = is_burst || (round.lost > 0 && self.lost_part > TOLERATED_LOSS);
        let by_loss = if is_lossy && self.window > floor_bytes(base + round.loss_wait) { 0.7 } else { 1.0 };
        let floor = self.delay_floor();
        // A delay just over the target is where neighbours that share a queue hold it, and no sign of distance.
        let is_vain =
            by_delay < 0.8 && delay > FULL_PORT_DELAY && self.window <= floor + 2 * self.packet_bytes;
        self.vain_rounds = if is_vain { self.vain_rounds + 1 } else { 0 };
        let owed = self.owed_to_deadlines();
        self.doubling_until = self.doubling_until.max(owed);
        let cut = by_marks.min(by_delay.max(floor.max(owed) as f64 / self.window as f64)).min(by_loss);
        if cut < 1.0 {
            self.window = ((self.window as f64 * cut) as usize).max(MIN_PACKETS * self.packet_bytes);
            (self.doubling_until, self.calm_rounds) = (0, 0);
        } else if round.limited {
            self.calm_rounds += 1;
            self.window += self.growth(delay < target / 4);
        }
        self.window = self.window.min(self.ceiling(base, delay));
    }

    /// The least that delay alone may leave of the window: the best bandwidth-delay product seen. A busy machine, or
    /// another protocol's queue, adds delay that no cut removes.
    fn delay_floor(&self) -> usize {
        let best_product = self.best.0.map_or(0, |rate| rate.bytes_in(self.best.1));
        let harmless = self.stated_rate.or(self.best.0).map_or(0, |rate| rate.bytes_in(TARGET_DELAY));
        let harmless = (harmless.min(MAX_HARMLESS_BYTES) as f64 * self.share) as usize;
        best_product.max(harmless).max(MIN_PACKETS * self.packet_bytes)
    }

    /// A call that fails costs more than a queue. So while one is in danger, and neither marks nor loss bear the
    /// delay out, it does not keep the window under the headroom.
    fn owed_to_deadlines(&self) -> usize {
        let applies = self.short_of_time && self.marked_part.max(self.lost_part) < NEGLIGIBLE_PART;
        let rate = self.stated_rate.or(self.best.0).filter(|_| applies);
        (rate.map_or(0, |rate| rate.bytes_in(MAX_TARGET_DELAY)).min(HEADROOM_BYTES) as f64 * self.share)
            as usize
    }

    fn growth(&self, queue_is_short: bool) -> usize {
        // Lanes that are cut alike settle at windows in proportion to their steps.
        let step = (2.0 * self.share * self.packet_bytes as f64) as usize;
        if self.window < self.doubling_until {
            self.window.min(self.doubling_until - self.window).max(step)
        } else if queue_is_short && self.calm_rounds > CALM_ROUNDS {
            (self.window / 8).max(step)
        } else {
            step
        }
    }

    fn ceiling(&self, base: Duration, delay: Duration) -> usize {
        let product = self.rate().map_or(0, |rate| rate.bytes_in(base));
        // A measured rate is only what the budget allowed. While no queue shows, there may be more to be had.
        let untried = self.stated_rate.is_none() && delay < base / 16;
        let more = if self.doubling_until == usize::MAX { 2 * product } else { product / 4 };
        let for_jitter = if base >= UNSTEADY_PATH { HEADROOM_BYTES } else { self.slack.bytes() };
        let headroom = ((HEADROOM_BYTES + for_jitter) as f64 * self.share) as usize;
        (product + headroom + if untried { more } else { 0 }).min(self.socket_bytes)
    }
}

/// The window that marks and loss leave alone, if credit comes back in `cycle`.
pub(super) fn floor_bytes(cycle: Duration) -> usize {
    Rate::from_gbps(FLOOR_GBPS).bytes_in(cycle)
}

#[cfg(test)]
#[path = "budget_tests.rs"]
mod tests;
