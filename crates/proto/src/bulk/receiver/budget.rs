//! Policy: how many bytes may be granted and not yet received, over all senders (rules B1 to B3).
//!
//! The ceiling is one bandwidth-delay product plus a fixed headroom, so a receiver that is alone behind its port
//! can never queue more than the headroom there. Below the ceiling the budget is a congestion window, for what a
//! receiver cannot see: a crowded uplink, or neighbours behind the same port. It answers to ECN marks, and where
//! there are none, to a standing delay and to heavy loss.

use std::time::Duration;

use super::delivery::Delivery;
use super::slack::Slack;
use crate::config::Config;
use crate::units::{Rate, Time};

/// The queue that keeps the link full while a thread is late. A quarter of a 1 MB port.
const HEADROOM_BYTES: usize = 256_000;
/// A socket this large does not limit the budget. It has to hold only what queues in it, not all that is in flight.
const AMPLE_SOCKET_BYTES: usize = 2 << 20;
/// The window before anything is known. Lanes that begin together get half each.
const FIRST_BYTES: usize = 96_000;
const MIN_PACKETS: usize = 4;
/// About one batch.
const MAX_GRANT_BYTES: usize = 64_000;

/// The delay that a standing queue may add is one base round trip, but within these bounds. It grows with the path
/// because between virtual machines 1.5 ms apart, an idle path's delay wanders by half a round trip.
const MIN_TARGET_DELAY: Duration = Duration::from_micros(300);
const MAX_TARGET_DELAY: Duration = Duration::from_millis(2);
/// A window that the link clears within the target delay cannot be what causes more delay, so delay does not cut it.
/// That holds up to this size, which a dozen neighbours can have in one port. Without this floor, hosts that wait
/// milliseconds for a core would get a trickle from an idle link.
const MAX_HARMLESS_BYTES: usize = 64_000;
/// A path this long runs through software, where packets are late by milliseconds at a time. It gets twice the
/// headroom.
const UNSTEADY_PATH: Duration = Duration::from_micros(750);
/// On a path this long a cut takes long to win back. So credit goes in lumps too small to be marked in an idle port.
const LONG_PATH: Duration = Duration::from_millis(2);

/// Less loss than this is taken for a bad link, which a smaller budget would not mend.
const TOLERATED_LOSS: f64 = 0.06;
/// What a lossy round leaves of the window, and the least that one round's delay does.
const LOSS_CUT: f64 = 0.7;
const DEEPEST_DELAY_CUT: f64 = 0.5;
/// Marks and loss alone do not slow a lane below this. Otherwise a long path would carry next to nothing if it had
/// a bad link, or a port that marks any two packets in a row.
const FLOOR_GBPS: f64 = 0.1;
/// A smaller part of marked or lost bytes than this is no evidence of a queue.
const NEGLIGIBLE_PART: f64 = 0.01;
/// The weight of each round in the averages of marks and loss.
const GAIN: f64 = 0.125;
/// After this many rounds with no sign of congestion, growth turns from additive to multiplicative.
const CALM_ROUNDS: u32 = 8;

/// After this many rounds under the least budget any queue of ours has drained, so a delay that stays is distance.
const VAIN_ROUNDS: u32 = 32;
/// But not a delay shorter than this, which the neighbours' least budgets can cause in a 1 MB port at 10 Gbit/s.
const FULL_PORT_DELAY: Duration = Duration::from_millis(1);
/// Nor one that calls for a milder cut than this: neighbours that share a queue hold it just over the target.
const VAIN_CUT: f64 = 0.8;

/// What happened from when a grant was made until it was answered. Amounts are in bytes.
#[derive(Debug, Default)]
struct Round {
    began: Time,
    received: usize,
    marked: usize,
    lost: usize,
    /// For how long each lost chunk held its credit after it was overtaken.
    loss_wait: Duration,
    /// The least delay is the queue that stands. The rest is jitter, which calls for more credit, not less.
    least_delay: Option<Duration>,
    /// More would have been granted if the budget had allowed it.
    limited: bool,
}

impl Round {
    fn total(&self) -> f64 {
        (self.received + self.lost).max(1) as f64
    }
}

#[derive(Debug)]
pub(super) struct Budget {
    /// Replaces the window, in experiments.
    fixed: Option<usize>,
    stated_rate: Option<Rate>,
    packet_bytes: usize,
    socket_bytes: usize,
    window: usize,
    /// Below this the window doubles each round. It is `usize::MAX` until the first cut.
    doubling_until: usize,
    /// Rounds of growth since the last cut.
    calm_rounds: u32,
    /// Rounds in a row in which the least budget did not bring the delay down.
    vain_rounds: u32,
    /// Moving averages of the parts of each round's bytes that were marked, and lost.
    marked_part: f64,
    lost_part: f64,
    round: Round,
    /// The round trip of the senders' paths when they are empty, weighted by their traffic.
    base_rtt: Option<Duration>,
    delivery: Delivery,
    slack: Slack,
    /// Whether the latest plan found a message near its deadline, or likely to miss it.
    short_of_time: bool,
    /// This lane's part of the endpoint's link.
    share: f64,
}

impl Budget {
    pub fn new(config: &Config) -> Self {
        let is_ample = config.socket_bytes >= AMPLE_SOCKET_BYTES;
        Self {
            fixed: config.tuning.fixed_budget_bytes,
            stated_rate: config.goodput(),
            packet_bytes: config.mtu,
            socket_bytes: if is_ample { usize::MAX } else { config.socket_bytes },
            window: FIRST_BYTES,
            doubling_until: usize::MAX,
            calm_rounds: 0,
            vain_rounds: 0,
            marked_part: 1.0,
            lost_part: 0.0,
            round: Round::default(),
            base_rtt: None,
            delivery: Delivery::default(),
            slack: Slack::default(),
            short_of_time: false,
            share: 1.0,
        }
    }

    /// The most that may be granted and not yet received.
    pub fn bytes(&self) -> usize {
        let bytes = self.fixed.map_or(self.window, |fixed| self.own_part(fixed));
        bytes.min(self.socket_bytes).max(self.min_bytes())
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
        (self.bytes() / 4).clamp(self.packet_bytes, MAX_GRANT_BYTES)
    }

    pub fn base_rtt(&self) -> Option<Duration> {
        self.base_rtt
    }

    /// The best delivery rate of late.
    pub fn measured_rate(&self) -> Option<Rate> {
        self.delivery.recent()
    }

    /// The measured rate, or this lane's part of the stated one if that is more.
    pub fn rate(&self) -> Option<Rate> {
        let stated = self.stated_rate.map(|rate| rate.times(self.share));
        self.measured_rate().into_iter().chain(stated).reduce(Rate::max)
    }

    /// If the budget is too large for the port to take in one lump: the rate at which to hand it out, and how far
    /// grants may run ahead of that rate.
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
        if self.base_rtt.is_none() {
            self.window = self.window.min(self.own_part(FIRST_BYTES).max(FIRST_BYTES / 2));
        }
    }

    pub fn set_short_of_time(&mut self, short_of_time: bool) {
        self.short_of_time = short_of_time;
    }

    /// More would have been granted if the budget had allowed it.
    pub fn on_limited(&mut self) {
        self.round.limited = true;
        self.slack.on_limited();
    }

    pub fn on_data(&mut self, bytes: usize, marked: bool) {
        self.round.received += bytes;
        self.round.marked += if marked { bytes } else { 0 };
        self.delivery.on_data(bytes);
    }

    /// Chunks were taken for lost, `waited` after later ones had overtaken them.
    pub fn on_loss(&mut self, bytes: usize, waited: Duration) {
        self.round.loss_wait = waited;
        self.round.lost += bytes;
    }

    /// Credit was taken back while nothing arrived from anyone. It may all still come, so only half is replaced.
    pub fn on_silence(&mut self) {
        self.doubling_until = self.doubling_until.max(self.window);
        self.window = (self.window / 2).max(self.min_bytes());
    }

    /// A grant made at `issued` has been answered, `delay` later than on its path's `base` round trip.
    pub fn on_answer(&mut self, now: Time, issued: Time, base: Duration, delay: Duration) {
        // The first answer ends a round, but it left ahead of the queue that the first window makes.
        self.round.limited &= self.base_rtt.is_some();
        let mean_base = self.base_rtt.map_or(base, |old| (old * 7 + base) / 8);
        self.base_rtt = Some(mean_base);
        self.round.least_delay = Some(self.round.least_delay.map_or(delay, |least| least.min(delay)));
        if let Some(rate) = self.delivery.measure(now, base) {
            self.slack.on_rate(rate, self.stated_rate.map(|link| link.times(self.share)));
        }
        if issued >= self.round.began {
            let round = std::mem::replace(&mut self.round, Round { began: now, ..Round::default() });
            self.end_round(&round, mean_base);
        }
    }

    /// Marks, delay and loss each say what part of the window to leave, and the least of these counts. If none
    /// calls for a cut, a window that was the limit grows.
    fn end_round(&mut self, round: &Round, base: Duration) {
        self.marked_part += GAIN * (round.marked as f64 / round.total() - self.marked_part);
        self.lost_part += GAIN * (round.lost as f64 / round.total() - self.lost_part);
        let delay = round.least_delay.unwrap_or_default();
        let target = base.clamp(MIN_TARGET_DELAY, MAX_TARGET_DELAY);

        let by_delay = (base + target).div_duration_f64(base + delay).max(DEEPEST_DELAY_CUT);
        let (floor, owed) = (self.delay_floor(), self.owed_to_deadlines());
        let is_at_floor = self.window <= floor + 2 * self.packet_bytes;
        let is_vain = is_at_floor && by_delay < VAIN_CUT && delay > FULL_PORT_DELAY;
        self.vain_rounds = if is_vain { self.vain_rounds + 1 } else { 0 };
        self.doubling_until = self.doubling_until.max(owed);
        let by_delay = by_delay.max(floor.max(owed) as f64 / self.window as f64);

        let cut = self.cut_for_marks(round, base).min(by_delay).min(self.cut_for_loss(round, base));
        if cut < 1.0 {
            self.window = ((self.window as f64 * cut) as usize).max(self.min_bytes());
            (self.doubling_until, self.calm_rounds) = (0, 0);
        } else if round.limited {
            self.calm_rounds += 1;
            self.window += self.growth(delay < target / 4);
        }
        self.window = self.window.min(self.ceiling(base, delay));
    }

    /// As in DCTCP, the cut is half of the part that is usually marked.
    fn cut_for_marks(&self, round: &Round, base: Duration) -> f64 {
        if round.marked > 0 && self.window > floor_bytes(base) { 1.0 - self.marked_part / 2.0 } else { 1.0 }
    }

    /// Loss counts if it is heavy in this round alone, or has been on average.
    fn cut_for_loss(&self, round: &Round, base: Duration) -> f64 {
        let is_burst =
            round.lost > 2 * self.packet_bytes && round.lost as f64 > TOLERATED_LOSS * round.total();
        let is_lossy = is_burst || (round.lost > 0 && self.lost_part > TOLERATED_LOSS);
        if is_lossy && self.window > floor_bytes(base + round.loss_wait) { LOSS_CUT } else { 1.0 }
    }

    /// The least that delay alone may leave of the window: the best bandwidth-delay product seen, or a harmless
    /// window. A busy machine, or another protocol's queue, adds delay that no cut removes.
    fn delay_floor(&self) -> usize {
        let harmless = self.own_part(self.link_bytes_in(MIN_TARGET_DELAY).min(MAX_HARMLESS_BYTES));
        self.delivery.best_product_bytes().max(harmless).max(self.min_bytes())
    }

    /// A higher floor for delay, while a message is short of time. A call that fails costs more than a queue. So
    /// unless marks or loss confirm the queue, delay does not then keep the window under the headroom.
    fn owed_to_deadlines(&self) -> usize {
        let applies = self.short_of_time && self.marked_part.max(self.lost_part) < NEGLIGIBLE_PART;
        if applies { self.own_part(self.link_bytes_in(MAX_TARGET_DELAY).min(HEADROOM_BYTES)) } else { 0 }
    }

    fn growth(&self, queue_is_short: bool) -> usize {
        // Lanes that are cut alike settle at windows in proportion to their steps, so the step goes by the share.
        let step = self.own_part(2 * self.packet_bytes);
        if self.window < self.doubling_until {
            self.window.min(self.doubling_until - self.window).max(step)
        } else if queue_is_short && self.calm_rounds > CALM_ROUNDS {
            (self.window / 8).max(step)
        } else {
            step
        }
    }

    /// One bandwidth-delay product and the headroom (rule B1).
    fn ceiling(&self, base: Duration, delay: Duration) -> usize {
        let product = self.rate().map_or(0, |rate| rate.bytes_in(base));
        // A measured rate is only what the budget allowed. So with no stated rate, and while no queue shows, the
        // window may try for more: much more before the first cut, and a little after it.
        let may_probe = self.stated_rate.is_none() && delay < base / 16;
        let probe = if self.doubling_until == usize::MAX { 2 * product } else { product / 4 };
        let for_jitter = if base >= UNSTEADY_PATH { HEADROOM_BYTES } else { self.slack.bytes() };
        let headroom = self.own_part(HEADROOM_BYTES + for_jitter);
        (product + headroom + if may_probe { probe } else { 0 }).min(self.socket_bytes)
    }

    /// What the link carries in `span`, at its stated rate or failing that the best that it has shown.
    fn link_bytes_in(&self, span: Duration) -> usize {
        self.stated_rate.or(self.delivery.best()).map_or(0, |rate| rate.bytes_in(span))
    }

    /// This lane's part of an amount that is meant for the whole endpoint.
    fn own_part(&self, bytes: usize) -> usize {
        (bytes as f64 * self.share) as usize
    }

    fn min_bytes(&self) -> usize {
        MIN_PACKETS * self.packet_bytes
    }
}

/// The window below which marks and loss do not cut, if credit comes back in `cycle`.
pub(super) fn floor_bytes(cycle: Duration) -> usize {
    Rate::from_gbps(FLOOR_GBPS).bytes_in(cycle)
}

#[cfg(test)]
#[path = "budget_tests.rs"]
mod tests;
