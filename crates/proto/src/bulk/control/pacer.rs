//! The pace of grants, and the cap on all that is granted (rules B3 and B4).
//!
//! Arrivals are summed over intervals, from which the [`Bottleneck`] learns. Its pace is then trimmed grant by grant.

use std::time::Duration;

use super::bottleneck::{Bottleneck, STARTUP_GAIN, Sample};
use super::host_link::HostLink;
use crate::MAX_BATCH_BYTES;
use crate::bulk::fairness::{FAIRNESS_AFTER, RUN_CHUNKS};
use crate::bulk::shaper::Shaper;
use crate::units::{Rate, Time};

/// An interval lasts at least a round trip, this long, and until so many grants are answered. Startup cannot wait for
/// that, and takes so many packets.
const INTERVAL: Duration = Duration::from_millis(2);
const INTERVAL_GRANTS: u32 = 16;
/// Messages of one batch take no time at all. An interval that so many grants have not filled is given up.
const MOST_GRANTS: u32 = 1_024;
/// Means over intervals go back about so many, as TCP's smoothed round trip does. So long, too, marks are heeded
/// although every chunk has one.
const MEMORY_INTERVALS: u32 = 8;
/// Jitter is a mean over about so many grants, formed as in RFC 3550.
const JITTER_GRANTS: u32 = 64;
/// The link's time that one run of grants asks for on a quiet path: a full batch at 10 Gbit/s. A sender may be this
/// early for its slot, which spares it a timer.
const QUANTUM: Duration = Duration::from_micros(55);
/// No more queue than this stands by for late threads. Twice this doubled a step's P90 on VMs.
pub(super) const MAX_CUSHION: Duration = Duration::from_micros(500);
/// A host that is later than that cushion makes up for, with more messages than this, only falls further behind.
const CROWD_MESSAGES: usize = 500;
/// Credit covers at most a scheduler's slice at each end. Any longer time in hosts is a queue that more credit lengthens.
const MAX_IN_HOSTS: Duration = Duration::from_millis(8);
/// A thread that wakes late may make up for this much of the pace, within these bytes. The most is a quarter of a
/// usual port. A run of several batches lasts no longer either.
const BURST: Duration = Duration::from_micros(200);
const BURST_BYTES: [usize; 2] = [10 << 10, 256 << 10];
/// What may be granted beyond what the path holds. Eight endpoints may so begin behind a port of 1 MB.
pub(super) const HEADROOM_BYTES: usize = 64 << 10;

#[derive(Debug)]
pub(super) struct Pacer {
    packet_bytes: usize,
    pub bottleneck: Bottleneck,
    interval: Option<Interval>,
    /// The last interval's mean round trip, less its time in the network's queues.
    unqueued: Option<Duration>,
    /// The part of that which an empty network takes.
    base: Duration,
    /// The latest two network delays. The lesser counts.
    delays: [Duration; 2],
    /// Their mean difference. A standing queue adds nothing to it.
    jitter: Duration,
    /// The mean of each interval's longest absence. Unlike the time that chunks wait in hosts, credit does not add to it.
    pub lateness: Duration,
    /// The best rate at which this host has lately read. Chunks arrive faster while its sockets fill.
    read_rate: Rate,
    marked_intervals: u32,
    /// Some message is running out of time.
    pub is_laxity_low: bool,
    /// The host has been found behind, and has been short of time or crowded ever since (rule B5).
    pub is_cpu_limited: bool,
    /// No message is short of time, and short calls or the host's other endpoints would wait in any queue.
    spares_queue: bool,
    timetable: Shaper,
}

/// From a grant to the reading of its first chunk.
#[derive(Clone, Copy, Debug, Default)]
pub(in crate::bulk) struct RoundTrip {
    pub whole: Duration,
    /// The part that an empty network takes, and the part that was spent in its queues. The rest was spent in hosts.
    pub base: Duration,
    pub queued: Duration,
}

/// Chunks that a thread has read together.
#[derive(Clone, Copy, Debug)]
pub(in crate::bulk) struct Reading {
    pub bytes: usize,
    /// When they reached this host.
    pub at: Time,
    /// How long they then waited while their thread read nothing.
    pub absence: Duration,
    pub has_unmarked: bool,
}

/// Intervals go by the times of arrival, or a thread that is away would pass for a slow link, and then for a fast one.
#[derive(Debug, Default)]
struct Interval {
    began: Time,
    /// When its first chunks were read.
    read_from: Time,
    /// When its latest arrived, and whether there has been a time with no message since.
    latest: Time,
    is_paused: bool,
    follows_another: bool,
    bytes: usize,
    marked_bytes: usize,
    /// The sum of so many.
    round_trips: (RoundTrip, u32),
    was_idle: bool,
    longest_absence: Duration,
}

impl Pacer {
    /// `known` is the most that the host's own link carries.
    pub fn new(known: Option<Rate>, packet_bytes: usize) -> Self {
        Self {
            packet_bytes,
            bottleneck: Bottleneck::new(known, packet_bytes),
            interval: None,
            unqueued: None,
            base: Duration::ZERO,
            delays: Default::default(),
            jitter: Duration::ZERO,
            lateness: Duration::ZERO,
            read_rate: Rate::from_gbps(0.0),
            marked_intervals: 0,
            is_laxity_low: false,
            is_cpu_limited: false,
            spares_queue: false,
            timetable: Shaper::default(),
        }
    }

    /// A pacer for the same link that has learned nothing.
    pub fn sibling(&self) -> Self {
        Self::new(self.bottleneck.known(), self.packet_bytes)
    }

    /// Takes what a plan for so many `messages` has found. A host stays CPU-limited although it is then less late.
    pub fn on_plan(&mut self, is_laxity_low: bool, messages: usize, has_short_calls: bool) {
        let is_behind = self.is_cpu_limited || self.lateness > MAX_CUSHION;
        self.is_laxity_low = is_laxity_low;
        self.is_cpu_limited = is_behind && (is_laxity_low || messages > CROWD_MESSAGES);
        self.spares_queue =
            (has_short_calls || self.bottleneck.is_shared()) && !is_laxity_low && !self.is_cpu_limited;
    }

    /// The lateness that grants make up for. Grants that late hosts serve together arrive in a clump, so all of it
    /// gains about a tenth of the rate, for several times the queue.
    fn covered_lateness(&self) -> Duration {
        self.lateness.min(if self.spares_queue { BURST.max(self.base) } else { 3 * MAX_IN_HOSTS })
    }

    /// The bottleneck's rate, if anything is known of it.
    pub fn estimate(&self) -> Option<Rate> {
        self.bottleneck.rate()
    }

    /// The most that one run of grants should ask for. Where grants are long under way, small runs would only cost work.
    pub fn quantum_bytes(&self) -> usize {
        self.estimate().map_or(MAX_BATCH_BYTES, |rate| {
            let most_bytes = rate.bytes_in(BURST).clamp(MAX_BATCH_BYTES, RUN_CHUNKS * MAX_BATCH_BYTES);
            rate.bytes_in(QUANTUM.max(self.round_trip() / 4)).min(most_bytes)
        })
    }

    /// Whether the pace is so high that a full batch is no more than a burst.
    pub fn bears_batches(&self) -> bool {
        self.bottleneck.pace(Duration::ZERO).is_some_and(|pace| pace.bytes_in(BURST) >= MAX_BATCH_BYTES)
    }

    /// The most that may be granted and not have arrived: what the path and its hosts hold at the target, with room to
    /// grow. What hosts and queues hold goes by the rate of reading. Otherwise a host that is behind would fill its own
    /// sockets, and a fast link's known rate would multiply the delay of a slow bottleneck.
    pub fn cap_bytes(&self) -> usize {
        let Some((rate, unqueued)) = self.estimate().zip(self.unqueued) else { return HEADROOM_BYTES };
        let in_network = rate.bytes_in(self.base);
        let read_rate = rate.min(self.read_rate.times(STARTUP_GAIN));
        let waiting = read_rate.bytes_in(unqueued.saturating_sub(self.base) + self.target());
        HEADROOM_BYTES + (self.bottleneck.most_gain() * (in_network + waiting) as f64) as usize
    }

    /// What the network holds at the target.
    pub fn path_bytes(&self) -> usize {
        self.estimate().map_or(0, |rate| rate.bytes_in(self.base + self.target()))
    }

    /// The most that may be on its way to this host's sockets. Twice what the network holds leaves room to grow. But a host that
    /// is behind reads no faster for that, and on a long path the excess is several times its sockets.
    pub fn on_the_way_bytes(&self) -> usize {
        let as_read = || self.read_rate.bytes_in(self.base + self.target()) + HEADROOM_BYTES;
        (2 * self.path_bytes()).min(if self.is_cpu_limited { as_read() } else { usize::MAX })
    }

    pub fn ambient(&self) -> Duration {
        self.bottleneck.ambient()
    }

    /// The network delay that is aimed at.
    pub fn target(&self) -> Duration {
        self.ambient() + self.bottleneck.margin()
    }

    /// Whether the latest chunks have met over half of the queue that is aimed at.
    pub fn has_queue(&self) -> bool {
        self.delay() > self.ambient() + self.bottleneck.margin() / 2
    }

    /// The delay that shows no standing queue. Jitter may be our own bursts, so it counts only while time is short.
    pub fn noise(&self) -> Duration {
        self.bottleneck.least_queue() + if self.is_laxity_low { 3 * self.jitter } else { Duration::ZERO }
    }

    /// Whether late threads make chunks come in clumps, although the link has room on average.
    pub fn gets_clumps(&self) -> bool {
        self.covered_lateness() > MAX_CUSHION
            && self.ambient() < MAX_CUSHION
            && !self.bottleneck.is_over_target()
    }

    /// Whether marks say anything about our own load. They do not once every chunk has been marked for long:
    /// the queue is then of traffic that heeds none. RFC 9000 gives up ECN on the same sign.
    pub fn heeds_marks(&self) -> bool {
        self.marked_intervals < MEMORY_INTERVALS
    }

    /// When the next grant is due. The link is booked ahead for as long as this host's threads tend to be away.
    pub fn due(&self) -> Time {
        self.timetable.empty_at() - self.covered_lateness()
    }

    /// A thread that is awake anyway grants a little early, which spares it a timer.
    pub fn is_ready(&self, now: Time) -> bool {
        now + QUANTUM >= self.due()
    }

    /// Books a slot for `bytes`, and returns how long their sender is to wait for it.
    pub fn book(&mut self, now: Time, bytes: usize) -> Duration {
        let Some(pace) = self.bottleneck.pace(self.delay()) else { return Duration::ZERO };
        let [least, most] = BURST_BYTES.map(|bytes| pace.time_for(bytes));
        let wait = self.timetable.empty_at() - (now + QUANTUM);
        self.timetable.charge(now, pace.time_for(bytes), BURST.clamp(least, most));
        wait
    }

    /// What a grant takes with no queue of ours.
    pub fn round_trip(&self) -> Duration {
        self.unqueued.unwrap_or_default() + self.ambient()
    }

    /// The queue that stands by for late threads. It is a chunk's mean wait for a thread that is away once an interval,
    /// as in a queue whose server takes vacations. That is too little for brief absences, which get up to half a grant.
    fn cushion(&self) -> Duration {
        let mean_wait = self.lateness.mul_f64(self.lateness.div_duration_f64(INTERVAL) / 2.0);
        mean_wait.clamp(self.lateness.min(QUANTUM) / 2, MAX_CUSHION)
    }

    fn delay(&self) -> Duration {
        self.delays[0].min(self.delays[1])
    }

    /// There is nothing to grant, so the present interval cannot show the network's limit.
    pub fn on_idle(&mut self) {
        self.interval.iter_mut().for_each(|interval| interval.was_idle = true);
    }

    pub fn on_round_trip(&mut self, latest: RoundTrip) {
        self.jitter =
            (self.jitter * (JITTER_GRANTS - 1) + self.delays[1].abs_diff(latest.queued)) / JITTER_GRANTS;
        self.delays = [self.delays[1], latest.queued];
        let queued = self.delay();
        if let Some(Interval { round_trips: (sum, count), .. }) = &mut self.interval {
            (sum.whole, sum.base, sum.queued) =
                (sum.whole + latest.whole, sum.base + latest.base, sum.queued + queued);
            *count += 1;
        }
    }

    pub fn on_read(&mut self, now: Time, reading: Reading, link: &mut HostLink) {
        let next = Interval { began: reading.at, read_from: now, latest: reading.at, ..Interval::default() };
        let Some(interval) = &mut self.interval else { return self.interval = Some(next) };
        let gap = reading.at - interval.latest;
        interval.latest = interval.latest + gap;
        if std::mem::take(&mut interval.is_paused) {
            return (interval.began, interval.read_from) = (interval.began + gap, interval.read_from + gap);
        }
        interval.began = interval.began.min(reading.at);
        interval.longest_absence = interval.longest_absence.max(reading.absence);
        interval.bytes += reading.bytes;
        interval.marked_bytes += if reading.has_unmarked { 0 } else { reading.bytes };
        let (length, (sum, count)) = (reading.at - interval.began, interval.round_trips);
        let has_enough = match self.bottleneck.is_starting() || self.unqueued.is_none() {
            true => count > 0 && interval.bytes >= INTERVAL_GRANTS as usize * self.packet_bytes,
            false => count >= INTERVAL_GRANTS,
        };
        // A backlog in the sockets is no part of the round trip here, or it would put off the cap that ends it.
        let round_trip =
            || (sum.whole / count).min((sum.base + sum.queued) / count + MAX_IN_HOSTS + self.lateness);
        if has_enough && length >= INTERVAL && length >= round_trip() {
            let ended = std::mem::replace(interval, Interval { follows_another: true, ..next });
            self.learn(now, &ended, length, link);
        }
    }

    fn learn(&mut self, now: Time, interval: &Interval, length: Duration, link: &mut HostLink) {
        let &Interval { bytes, marked_bytes, round_trips: (sum, count), was_idle, .. } = interval;
        let (rate, base, delay) = (Rate::of(bytes, length), sum.base / count, sum.queued / count);
        self.lateness =
            ((MEMORY_INTERVALS - 1) * self.lateness + interval.longest_absence) / MEMORY_INTERVALS;
        let faded = self.read_rate.times(1.0 - 1.0 / f64::from(MEMORY_INTERVALS));
        self.read_rate = faded.max(Rate::of(bytes, length.max(now - interval.read_from)));
        (self.base, self.unqueued) =
            (base, Some((sum.whole / count - delay).clamp(base, base + MAX_IN_HOSTS)));
        // The host's other endpoints keep the link busy while this one is late.
        let others = link.measure();
        // A margin within the jitter would swing the pace between its limits. But our own queue adds to the jitter, so
        // that counts only up to half of what the path or late hosts explain.
        let slowness = base.max(self.covered_lateness());
        let for_jitter =
            if slowness > MAX_CUSHION { (2 * self.jitter).min(slowness / 2) } else { Duration::ZERO };
        let cushion = (self.cushion().max(for_jitter) / (1 + others.endpoints as u32)).max(base / 4);
        let (is_laxity_low, is_cpu_limited) = (self.is_laxity_low, self.is_cpu_limited);
        if interval.longest_absence > 3 * MAX_IN_HOSTS {
            self.bottleneck.on_host_paused();
        }
        self.bottleneck.on_sample(Sample {
            rate,
            others,
            cushion,
            is_laxity_low,
            is_cpu_limited,
            delay,
            was_idle,
        });
        // Our own cuts let some chunks through unmarked, so marks stay given up while most have one.
        if marked_bytes == bytes {
            // Marks that hold the window at one chunk make intervals long, so a long one counts for more.
            let count = 1 + length.div_duration_f64(FAIRNESS_AFTER) as u32;
            self.marked_intervals = self.marked_intervals.saturating_add(count);
        } else if self.heeds_marks() || 2 * marked_bytes < bytes {
            self.marked_intervals = 0;
        }
    }

    /// Until an interval has been measured, the cap is again that of a new endpoint.
    pub fn restart(&mut self) {
        (self.unqueued, self.interval) = (None, None);
        self.bottleneck.forget_delay();
    }

    /// No message is left, so the time until the next belongs to no interval. One that has seen nothing but brief
    /// messages goes on afterwards. Otherwise only those that outlasted an interval would be measured, which are the slowest.
    pub fn pause(&mut self) {
        let goes_on = |it: &Interval| !it.follows_another && it.round_trips.1 < MOST_GRANTS;
        self.interval = self.interval.take().filter(goes_on).map(|it| Interval { is_paused: true, ..it });
        self.delays = Default::default();
        self.bottleneck.pause();
    }
}
