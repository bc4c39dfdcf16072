//! The endpoint's one congestion controller (rules B1 to B4): a timetable of the bottleneck, filled at one pace.
//!
//! Every grant books the next **slot**, and tells its sender how long to wait for it. So a thread that is often away
//! books far ahead, and neither leaves the link idle nor fills the port. The pace is the rate that was delivered,
//! trimmed by delay. A queue that stands for a whole round is **drained**, by all receivers that share it. Delay that
//! outlasts a drain is no queue of theirs, and becomes **ambient**.

use std::time::Duration;

use super::{Controller, Estimate, RoundTrip};
use crate::MAX_BATCH_BYTES;
use crate::config::Config;
use crate::units::{Rate, Time};

/// The link's time that one grant asks for on a quiet path: a full batch at 10 Gbit/s. A sender may be this early.
const QUANTUM: Duration = Duration::from_micros(55);
/// A round lasts at least a round trip, this long, and until so many grants are answered.
const ROUND: Duration = Duration::from_micros(1_000);
const ROUND_GRANTS: u32 = 8;
/// Slots are booked so many of a thread's absences ahead, but at most two of a scheduler's slices.
const HORIZON_GAIN: f64 = 1.25;
const MAX_HORIZON: Duration = Duration::from_micros(8_000);
/// What may be granted beyond what the path holds, and before anything is known of it.
const HEADROOM_BYTES: usize = 64 << 10;
/// A queue cannot be told from none if it is shorter than this, so many packets, and these parts of the path and of an absence.
const LEAST_SLACK: Duration = Duration::from_micros(20);
const HOPS: usize = 3;
const PATH_SLACK: f64 = 0.125;
const LATE_SLACK: f64 = 0.33;
/// While time is short this is the part of the path, since a receiver beside TCP gets only the share that it queues.
const HURRIED_SLACK: f64 = 0.5;
/// The target lies so many packets beyond that. It is longer for a slower receiver, as in Swift, so that they share a port.
const SHARE_PACKETS: usize = 4;
/// What counts as a change in a rate or a delay, and how far the pace usually exceeds the rate.
const STEP: f64 = 1.25;
/// That excess is the first of these after an overflow, and grows by the second in each calm round, up to the third.
const LEAST_DARING: f64 = 0.02;
const DARING_GAIN: f64 = 1.7;
const MOST_DARING: f64 = 1.5;
/// The pace is at most the first part of the rate in a drain, and never under the second.
const DRAIN_GAIN: f64 = 0.75;
const LEAST_GAIN: f64 = 0.33;
/// A drain is in vain once it has lasted this long, and only this part of the rate is left.
const VAIN_AFTER: Duration = Duration::from_micros(10_000);
const VAIN_PART: f64 = 0.6;
/// The part of the way that the ambient delay falls to a round's lesser one.
const AMBIENT_GAIN: f64 = 0.5;
/// A round has overflowed a port if it lost so many times the usual part, and this part and so many packets more.
const LOSS_GAIN: f64 = 1.5;
const STRAY_LOSS: f64 = 0.01;
const STRAY_PACKETS: usize = 3;
/// No more than this part is ever usual.
const MOST_LOSS: f64 = 0.2;
/// A mark counts as this much of a loss.
const MARK_WEIGHT: f64 = 0.0625;
/// Only delay cuts a rate that is under the first of these, and nothing takes it under the second.
const LOSSLESS_GBPS: f64 = 0.02;
const LEAST_GBPS: f64 = 0.005;

#[derive(Debug, Default)]
pub(super) struct Pacer {
    packet_bytes: usize,
    fixed_cap_bytes: Option<usize>,
    known: Option<Rate>,
    /// What the bottleneck is taken to deliver, and the part by which the pace exceeds that while there is no queue.
    rate: Option<Rate>,
    daring: f64,
    ambient: Duration,
    /// How long the drain has lasted, and the rate to resume if it proves in vain.
    drain: Option<(Duration, Rate)>,
    /// The latest two network delays.
    delays: [Duration; 2],
    /// The last round's means.
    base: Duration,
    delay: Duration,
    /// Running means: of the delay beyond the ambient, of the part that is lost, and of each round's longest absence of
    /// a thread, here and at the senders.
    queue: Duration,
    pub loss: f64,
    lateness: Duration,
    senders_lateness: Duration,
    round: Option<Round>,
    /// Some message is running out of time.
    pub is_time_short: bool,
    /// The end of the last slot.
    booked_until: Time,
}

#[derive(Debug, Default)]
struct Round {
    began: Time,
    bytes: usize,
    lost_bytes: f64,
    was_idle: bool,
    /// Sums over so many round trips.
    trips: u32,
    base: Duration,
    delay: Duration,
    /// The least delay that two in a row had.
    standing: Option<Duration>,
    absence: Duration,
    senders_absence: Duration,
}

impl Pacer {
    pub fn new(config: &Config) -> Self {
        let (known, fixed_cap_bytes) = (config.goodput(), config.tuning.fixed_cap_bytes);
        let (packet_bytes, daring) = (config.mtu, MOST_DARING);
        Self { packet_bytes, fixed_cap_bytes, known, rate: known, daring, ..Self::default() }
    }

    /// How far ahead slots are booked, so that they last while this host's threads are away.
    pub fn horizon(&self) -> Duration {
        MAX_HORIZON.min(self.lateness.mul_f64(HORIZON_GAIN))
    }

    /// The time that a grant spends in the network, with no queue of ours.
    pub fn in_path(&self) -> Duration {
        self.base + self.ambient
    }

    fn in_hosts(&self) -> Duration {
        self.horizon() + (self.lateness + self.senders_lateness) / 2
    }

    /// A delay within this of the ambient shows an empty queue. Receivers behind one port must about agree on it.
    fn slack(&self) -> Duration {
        let part = if self.is_time_short { HURRIED_SLACK } else { PATH_SLACK };
        let hops =
            self.known.or(self.rate).map_or(Duration::ZERO, |link| link.time_for(HOPS * self.packet_bytes));
        LEAST_SLACK + hops + self.in_path().mul_f64(part) + self.lateness.mul_f64(LATE_SLACK)
    }

    /// The queue that is aimed at.
    fn margin(&self) -> Duration {
        self.slack()
            + self.rate.map_or(Duration::ZERO, |rate| rate.time_for(SHARE_PACKETS * self.packet_bytes))
    }

    /// Whether a chunk with this `delay` has met more of a queue than its own receiver keeps.
    pub fn is_queue(&self, delay: Duration) -> bool {
        delay > self.ambient + 4 * self.slack()
    }

    /// Whether a chunk with this `delay` has missed a queue that the others meet.
    pub fn is_apart(&self, delay: Duration) -> bool {
        4 * delay < self.queue.min(2 * ROUND) && 4 * self.queue > self.slack()
    }

    fn pace(&self) -> Option<Rate> {
        let margins =
            self.delays[0].min(self.delays[1]).saturating_sub(self.ambient).div_duration_f64(self.margin());
        let gain = LEAST_GAIN.max((1.0 + self.daring) / (1.0 + margins * self.daring.max(STEP - 1.0)));
        let pace = self.rate?.times(if self.drain.is_some() { gain.min(DRAIN_GAIN) } else { gain });
        self.fixed_cap_bytes.is_none().then(|| self.known.map_or(pace, |known| known.min(pace)))
    }

    /// The most that one grant should ask for. Where a grant is long under way, small ones would only cost work.
    pub fn quantum_bytes(&self) -> usize {
        let time = QUANTUM.max((self.in_path() + self.in_hosts()) / ROUND_GRANTS);
        self.rate.map_or(MAX_BATCH_BYTES, |rate| rate.bytes_in(time).min(MAX_BATCH_BYTES))
    }

    /// The most that may be granted and not have arrived.
    pub fn cap_bytes(&self) -> usize {
        let time =
            (self.in_path() + self.margin()).mul_f64(1.0 + self.daring) + self.in_hosts().mul_f64(STEP);
        let held = self.rate.filter(|_| !self.base.is_zero()).map_or(0, |rate| rate.bytes_in(time));
        self.fixed_cap_bytes.unwrap_or(held + HEADROOM_BYTES)
    }

    /// When the next slot may be booked.
    pub fn due(&self) -> Time {
        self.booked_until - self.horizon()
    }

    /// Books a slot for `bytes`, of at `most` that length, and returns how long their sender is to wait for it.
    pub fn book(&mut self, now: Time, bytes: usize, most: Duration) -> Duration {
        let slot = self.booked_until.max(now - QUANTUM);
        self.booked_until = slot + self.pace().map_or(Duration::ZERO, |pace| pace.time_for(bytes).min(most));
        (slot - (now + QUANTUM)).min(2 * MAX_HORIZON)
    }

    /// There is nothing to grant, so the present round cannot show the network's limit.
    pub fn on_idle(&mut self) {
        self.round.iter_mut().for_each(|round| round.was_idle = true);
    }

    /// No message is left, so the time until the next belongs to no round.
    pub fn pause(&mut self) {
        (self.round, self.delays, self.drain) = Default::default();
        self.rate = self.known.or(self.rate);
    }

    pub fn on_loss(&mut self, bytes: usize) {
        self.round.iter_mut().for_each(|round| round.lost_bytes += bytes as f64);
    }

    pub fn on_round_trip(&mut self, trip: RoundTrip) {
        self.delays = [self.delays[1], trip.queued];
        let (lesser, greater) = (self.delays[0].min(trip.queued), self.delays[0].max(trip.queued));
        // A drain goes on below the ambient delay until its round ends, in case that is partly a queue after all.
        self.drain = self.drain.filter(|_| greater > self.slack());
        let Some(round) = &mut self.round else { return };
        (round.trips, round.base, round.delay) =
            (round.trips + 1, round.base + trip.base, round.delay + lesser);
        round.standing = Some(round.standing.map_or(greater, |least| least.min(greater)));
        round.senders_absence = round.senders_absence.max(trip.absence);
    }

    /// Takes `bytes` that reached this host `at` some time, and then waited for an `absence` of their thread. Rounds go by
    /// those times, or a thread that is away would pass for a slow link, and then for a fast one.
    pub fn on_arrival(&mut self, at: Time, absence: Duration, bytes: usize, marked_bytes: usize) {
        let next = Round { began: at, ..Round::default() };
        let in_hosts = self.in_hosts().min(MAX_HORIZON);
        let Some(round) = &mut self.round else { return self.round = Some(next) };
        (round.began, round.absence) = (round.began.min(at), round.absence.max(absence));
        round.bytes += bytes;
        round.lost_bytes += MARK_WEIGHT * marked_bytes as f64;
        let length = at - round.began;
        if round.trips >= ROUND_GRANTS
            && length >= ROUND.max((round.base + round.delay) / round.trips + in_hosts)
        {
            let round = std::mem::replace(round, next);
            self.lateness = (7 * self.lateness + round.absence.min(MAX_HORIZON)) / 8;
            self.senders_lateness = (7 * self.senders_lateness + round.senders_absence.min(MAX_HORIZON)) / 8;
            let delivered = Rate::of(round.bytes, length).max(Rate::from_gbps(LEAST_GBPS));
            self.follow_delay(&round, length, delivered);
            self.follow_loss(&round, delivered);
        }
    }

    fn follow_delay(&mut self, round: &Round, length: Duration, delivered: Rate) {
        let (delay, standing) = (round.delay / round.trips, round.standing.unwrap_or_default());
        self.base = round.base / round.trips;
        // The first round may have waited for its senders, so it is taken at what its credit could have carried.
        let first = delivered.max(Rate::of(HEADROOM_BYTES, self.base + delay + QUANTUM));
        let (before, earlier) = (self.rate.unwrap_or(first), std::mem::replace(&mut self.delay, delay));
        let has_grown = delivered > before.times(STEP);
        if has_grown && 1.0 + self.daring >= STEP {
            // The link had room, so the delay that the round began with was no queue of ours.
            self.ambient = self.ambient.max(earlier.min(standing));
        }
        self.ambient -= self.ambient.saturating_sub(delay).mul_f64(AMBIENT_GAIN);
        self.queue = (7 * self.queue + delay.saturating_sub(self.ambient)) / 8;

        let (empty, drain) = (self.ambient + self.slack(), self.drain.take());
        let is_calm = has_grown || delay <= empty;
        // On a short path rounds are many, and small steps will do.
        let most = STEP - 1.0 + if is_calm { self.in_path().div_duration_f64(ROUND) } else { 0.0 };
        self.daring = (self.daring * DARING_GAIN).min(most).min(MOST_DARING);
        if has_grown || standing <= empty {
            return self.rate = Some(before.max(delivered));
        }
        let rate =
            before.min(if round.was_idle { delivered.max(before.times(DRAIN_GAIN)) } else { delivered });
        let (lasted, resume) = drain.unwrap_or((Duration::ZERO, before.min(rate.times(2.0))));
        let is_steady = delay.max(earlier) < delay.min(earlier).mul_f64(STEP);
        if lasted > VAIN_AFTER && delivered < resume.times(VAIN_PART) && is_steady {
            (self.rate, self.ambient) = (Some(resume), delay.max(standing));
        } else {
            (self.rate, self.drain) = (Some(rate), Some((lasted + length, resume)));
        }
    }

    fn follow_loss(&mut self, round: &Round, delivered: Rate) {
        let tolerated = round.bytes as f64 * (STRAY_LOSS + LOSS_GAIN * self.loss);
        self.loss += (MOST_LOSS.min(round.lost_bytes / round.bytes as f64) - self.loss) / 8.0;
        // The round after a cut still loses what was granted before it.
        let may_cut = self.daring > LEAST_DARING * DARING_GAIN && delivered.gbps() > LOSSLESS_GBPS;
        if round.lost_bytes > tolerated + (STRAY_PACKETS * self.packet_bytes) as f64 && may_cut {
            let cut = |rate: Rate| delivered.max(rate.min(delivered.times(2.0)).times(DRAIN_GAIN)).min(rate);
            (self.rate, self.daring) = (self.rate.map(cut), LEAST_DARING);
        }
    }
}

impl Controller for Pacer {
    fn estimate(&self) -> Estimate {
        Estimate { rate: self.rate, path: self.in_path(), horizon: self.horizon(), loss: self.loss }
    }
    fn is_queue(&self, delay: Duration) -> bool {
        self.is_queue(delay)
    }
    fn is_apart(&self, delay: Duration) -> bool {
        self.is_apart(delay)
    }
    fn quantum_bytes(&self) -> usize {
        self.quantum_bytes()
    }
    fn cap_bytes(&self) -> usize {
        self.cap_bytes()
    }
    fn due(&self) -> Time {
        self.due()
    }
    fn book(&mut self, now: Time, bytes: usize, most: Duration) -> Duration {
        self.book(now, bytes, most)
    }
    fn on_idle(&mut self) {
        self.on_idle()
    }
    fn on_pause(&mut self) {
        self.pause()
    }
    fn on_plan(&mut self, is_time_short: bool) {
        self.is_time_short = is_time_short
    }
    fn on_loss(&mut self, _: Time, _: Time, packets: usize, _: usize) {
        self.on_loss(packets * self.packet_bytes)
    }
    fn on_round_trip(&mut self, _: Time, trip: RoundTrip) {
        self.on_round_trip(trip)
    }
    fn on_arrival(&mut self, at: Time, absence: Duration, bytes: usize, marked_bytes: usize) {
        self.on_arrival(at, absence, bytes, marked_bytes)
    }
}
