//! The pace of grants, and the cap on all that is granted (rules B2 to B4).
//!
//! The bottleneck's rate is estimated from delivery rates, as in BBR. Only a queue that stood in the network for a whole
//! interval shows that the network was the limit, so any other sample can only raise the estimate. Delay trims the
//! pace, and only for so long: if the queue stands all the same, the windows alone decide until the next try, as in
//! Copa's competitive mode. So neither jitter nor another's traffic can starve us.

use std::time::Duration;

use crate::MAX_BATCH_BYTES;
use crate::bulk::shaper::Shaper;
use crate::config::Config;
use crate::units::{Rate, Time};

/// An interval lasts at least a round trip, this long, and until so many packets have come.
const INTERVAL: Duration = Duration::from_millis(2);
const INTERVAL_PACKETS: usize = 16;
/// For each target by which the delay is off, the pace moves by this part of the estimate, between 1.25 and 0.5 of it.
const TRIM: f64 = 0.25;
/// A sample that is this many times the one before shows a pipe that is still filling. If it is that many times the
/// estimate, the pace is doubled for two intervals, since what that brings shows an interval later.
const GROWTH: f64 = 1.15;
const STARTUP_GAIN: f64 = 2.0;
const STARTUP_INTERVALS: u32 = 2;
/// Trimming is given up after the first of these intervals in vain, and tried again after the second.
const TRIMMED_INTERVALS: u32 = 4;
const CYCLE_INTERVALS: u32 = 96;
/// It is tried again at once if a long queue has grown to this many times what it left: a deep buffer drops nothing.
const BLOAT: u32 = 3;
/// Marks are given up after so many intervals in which every chunk had one.
const SATURATED_INTERVALS: u32 = 12;
/// The link's time that one grant asks for: a full batch at 10 Gbit/s.
const QUANTUM: Duration = Duration::from_micros(55);
/// The network delay that is aimed at. It keeps the link busy while a thread is that late.
const TARGET_DELAY: Duration = Duration::from_micros(45);
/// As in Swift, the target also has a packet's time for each hop, and a part that is longer for a slower receiver, which
/// makes those behind one port share it. That part is the time of so many packets, up to a limit.
const HOPS: usize = 4;
const SHARE_PACKETS: u32 = 8;
const MAX_SHARE_DELAY: Duration = Duration::from_micros(150);
/// A thread that wakes late may make up for this much of the pace, or on a slow link for this many bytes.
const CATCH_UP: Duration = Duration::from_micros(200);
const CATCH_UP_BYTES: usize = 10 << 10;
/// The estimate goes no lower. On a slower link the windows decide.
const LEAST_GBPS: f64 = 0.01;
/// What may be granted beyond what the last interval had in flight. Eight endpoints may so begin behind a port of 1 MB.
const HEADROOM_BYTES: usize = 64 << 10;

#[derive(Debug)]
pub(super) struct Pacer {
    known: Option<Rate>,
    packet_bytes: usize,
    fixed_cap_bytes: Option<usize>,
    estimate: Option<Rate>,
    /// The highest that it has been.
    fastest: Option<Rate>,
    interval: Option<Interval>,
    /// The last interval's delivery rate, unless there has been a pause since.
    sample: Option<Rate>,
    /// Its mean round trip.
    round_trip: RoundTrip,
    /// The latest two network delays. The lesser counts.
    delays: [Duration; 2],
    /// For how many intervals in a row a queue has stood, and every chunk has been marked.
    standing: u32,
    saturated: u32,
    /// The delay that trimming last left.
    foreign_queue: Duration,
    /// For how many more the pace is doubled.
    starting: u32,
    /// Some message is running out of time.
    pub is_pressed: bool,
    shaper: Shaper,
}

/// From a grant to the reading of its first chunk.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct RoundTrip {
    pub whole: Duration,
    /// The part that an empty network takes, and the part that was spent in its queues. The rest was spent in hosts.
    pub base: Duration,
    pub queued: Duration,
}

#[derive(Debug)]
struct Interval {
    began: Time,
    bytes: usize,
    /// The sum of so many.
    round_trips: (RoundTrip, u32),
    /// How many of them queued for longer than the target.
    queued: u32,
    /// Whether there was ever nothing to grant.
    was_idle: bool,
    is_saturated: bool,
    is_congested: bool,
}

impl Pacer {
    pub fn new(config: &Config) -> Self {
        Self {
            known: config.goodput(),
            packet_bytes: config.mtu,
            fixed_cap_bytes: config.tuning.fixed_budget_bytes,
            estimate: config.goodput(),
            fastest: config.goodput(),
            interval: None,
            sample: None,
            round_trip: RoundTrip::default(),
            delays: Default::default(),
            standing: 0,
            saturated: 0,
            foreign_queue: Duration::ZERO,
            starting: 0,
            is_pressed: false,
            shaper: Shaper::default(),
        }
    }

    /// The bottleneck's rate, if anything is known of it.
    pub fn estimate(&self) -> Option<Rate> {
        self.estimate
    }

    /// What grants and the cap are sized for. Late hosts lower the estimate, and small grants would make them later.
    fn sizing_rate(&self) -> Option<Rate> {
        if self.is_pressed { self.fastest } else { self.estimate }
    }

    /// The most that one grant should ask for.
    pub fn quantum_bytes(&self) -> usize {
        self.sizing_rate().map_or(MAX_BATCH_BYTES, |rate| rate.bytes_in(QUANTUM).min(MAX_BATCH_BYTES))
    }

    /// The most that may be granted and not have arrived: twice what an empty path and its hosts hold, what was in the
    /// network's queues, and the headroom.
    pub fn cap_bytes(&self) -> usize {
        let RoundTrip { whole, queued, .. } = self.round_trip;
        let in_path = self.sizing_rate().map_or(0, |rate| {
            rate.bytes_in(if whole.is_zero() { whole } else { 2 * (whole - queued + self.target_delay()) })
        });
        let in_queues = self
            .sample
            .filter(|_| self.starting > 0 || self.is_competing())
            .map_or(0, |rate| rate.bytes_in(if self.starting > 0 { 2 * queued } else { queued }));
        self.fixed_cap_bytes.unwrap_or(in_path + in_queues + HEADROOM_BYTES)
    }

    /// Whether marks say anything about our own load. They do not once every chunk has been marked for long:
    /// the queue is then of traffic that heeds none. RFC 9000 gives up ECN on the same sign.
    pub fn heeds_marks(&self) -> bool {
        self.saturated < SATURATED_INTERVALS
    }

    /// Whether the latest grants queued for long, and the rate has stopped growing: the link is full beyond doubt.
    pub fn is_swamped(&self) -> bool {
        self.starting == 0 && self.delays[0].min(self.delays[1]) > INTERVAL.max(self.target_delay())
    }

    /// When the next grant is due.
    pub fn due(&self) -> Time {
        self.shaper.empty_at()
    }

    /// A thread that is awake anyway grants a little early, which spares it a timer.
    pub fn is_ready(&self, now: Time) -> bool {
        now + QUANTUM >= self.due()
    }

    pub fn on_grant(&mut self, now: Time, bytes: usize) {
        if let Some(pace) = self.pace().filter(|_| self.fixed_cap_bytes.is_none()) {
            let catch_up = if self.is_pressed { 2 * INTERVAL } else { CATCH_UP };
            let on_slow_link = self.known.map_or(Duration::ZERO, |known| known.time_for(CATCH_UP_BYTES));
            self.shaper.charge(now, pace.time_for(bytes), catch_up.max(on_slow_link));
        }
    }

    fn pace(&self) -> Option<Rate> {
        let excess = self.delays[0].min(self.delays[1]).div_duration_f64(self.target_delay()) - 1.0;
        let gain = if self.starting > 0 { STARTUP_GAIN } else { 1.0 - TRIM * excess.min(2.0) };
        let trimmed = self.estimate.filter(|_| !self.is_competing()).map(|estimate| estimate.times(gain));
        trimmed.into_iter().chain(self.known).reduce(Rate::min)
    }

    /// Whether the windows alone decide: trimming has been in vain, or time is too short to risk an idle link for the sake
    /// of any but a very long queue.
    fn is_competing(&self) -> bool {
        let is_deep = self.standing > 0 && self.round_trip.queued > INTERVAL;
        self.is_pressed && !is_deep || self.standing % CYCLE_INTERVALS >= TRIMMED_INTERVALS
    }

    fn target_delay(&self) -> Duration {
        let packet = self.estimate.map_or(Duration::ZERO, |rate| rate.time_for(self.packet_bytes));
        let for_share = MAX_SHARE_DELAY.min(SHARE_PACKETS * packet);
        let for_hops = self.fastest.map_or(Duration::ZERO, |rate| rate.time_for(HOPS * self.packet_bytes));
        (TARGET_DELAY + for_share + for_hops).max(self.round_trip.base / 8)
    }

    /// There is nothing to grant, so the present interval cannot show the network's limit.
    pub fn on_idle(&mut self) {
        if let Some(interval) = &mut self.interval {
            interval.was_idle = true;
        }
    }

    /// A window has been cut, so the pipe is full.
    pub fn on_congestion(&mut self) {
        self.starting = 0;
        self.interval.iter_mut().for_each(|interval| interval.is_congested = true);
    }

    pub fn on_round_trip(&mut self, latest: RoundTrip) {
        self.delays = [self.delays[1], latest.queued];
        if self.delays[0].min(latest.queued) > 2 * self.round_trip.queued.max(self.target_delay()) {
            self.starting = 0;
        }
        let is_queued = latest.queued > self.target_delay();
        if let Some(Interval { round_trips: (sum, count), queued, .. }) = &mut self.interval {
            (sum.whole, sum.base, sum.queued) =
                (sum.whole + latest.whole, sum.base + latest.base, sum.queued + latest.queued);
            *count += 1;
            *queued += u32::from(is_queued);
        }
    }

    /// Takes `bytes` that reached this host `at` some time. What lay in a socket since an earlier interval counts for
    /// none, or a thread that catches up would pass for a faster link.
    pub fn on_arrival(&mut self, now: Time, at: Time, bytes: usize, has_unmarked: bool) {
        let Some(interval) = &mut self.interval else { return self.interval = Some(Interval::new(now)) };
        interval.bytes += if at >= interval.began { bytes } else { 0 };
        interval.is_saturated &= !has_unmarked;
        if let Some(round_trip) = interval.mean_round_trip()
            && now - interval.began >= INTERVAL.max(round_trip.whole)
            && interval.bytes >= INTERVAL_PACKETS * self.packet_bytes
        {
            let ended = std::mem::replace(interval, Interval::new(now));
            self.end_interval(Rate::of(ended.bytes, now - ended.began), round_trip, &ended);
        }
    }

    /// No message is left, so the time until the next belongs to no interval.
    pub fn pause(&mut self) {
        (self.interval, self.sample, self.delays) = Default::default();
        self.estimate = self.known.or(self.estimate);
    }

    fn end_interval(&mut self, sample: Rate, round_trip: RoundTrip, interval: &Interval) {
        let (queued, before) =
            (round_trip.queued, std::mem::replace(&mut self.round_trip, round_trip).queued);
        let is_long = interval.is_congested || queued > self.target_delay() + 2 * TARGET_DELAY;
        let is_standing = is_long && 4 * interval.queued >= 3 * interval.round_trips.1;
        let was_trimmed = self.standing % CYCLE_INTERVALS < TRIMMED_INTERVALS;
        if was_trimmed {
            self.foreign_queue = queued;
        } else if queued > INTERVAL.max(BLOAT * self.foreign_queue) {
            self.standing = 0;
        }
        // An interval that lacked work says nothing of whose queue it is.
        if !interval.was_idle {
            let is_draining = queued.mul_f64(GROWTH) < before;
            let is_in_vain =
                !was_trimmed || self.starting == 0 && !is_draining && (queued > INTERVAL || !self.is_pressed);
            self.standing = if is_standing { self.standing.wrapping_add(is_in_vain.into()) } else { 0 };
            // Our own trimming lets some chunks through unmarked, so marks stay given up while the queue stands.
            let is_saturated = interval.is_saturated || is_standing && !self.heeds_marks();
            self.saturated =
                if is_saturated { self.saturated.saturating_add((!is_draining).into()) } else { 0 };
        }
        // More has come through without more queueing.
        let has_room = !is_standing || queued < before.mul_f64(GROWTH) && !interval.is_congested;
        let is_filling = |from: Rate| has_room && sample >= from.times(GROWTH);
        self.starting = if self.estimate.is_none_or(is_filling) {
            STARTUP_INTERVALS
        } else {
            self.starting.saturating_sub(1)
        };
        let is_full = is_standing && !interval.was_idle && !self.sample.is_some_and(is_filling);
        let estimate = self.estimate.filter(|_| !is_full).map_or(sample, |estimate| estimate.max(sample));
        self.estimate = Some(estimate.max(Rate::from_gbps(LEAST_GBPS)));
        self.fastest = Some(self.fastest.map_or(sample, |fastest| fastest.max(sample)));
        self.sample = Some(sample);
    }
}

impl Interval {
    fn new(began: Time) -> Self {
        Self {
            began,
            bytes: 0,
            round_trips: Default::default(),
            queued: 0,
            was_idle: false,
            is_saturated: true,
            is_congested: false,
        }
    }

    fn mean_round_trip(&self) -> Option<RoundTrip> {
        let (RoundTrip { whole, base, queued }, count) = self.round_trips;
        (count > 0).then(|| RoundTrip { whole: whole / count, base: base / count, queued: queued / count })
    }
}
