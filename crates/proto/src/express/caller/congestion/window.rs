//! One congestion window (rule R6). Times are in seconds.
//!
//! **The queue that a caller may keep in the network grows with the wait in its own.** Each answer adds a slot, less its queue's
//! share of that target, as in FAST TCP. Callers behind one bottleneck see the same queue, so it serves the oldest backlog first.
//!
//! The target is longer than ordinary jitter, until an overflow shows that the buffer is not. The window then also turns to
//! AIMD, and back as time passes or calls fall further behind.

use std::time::Duration;

use super::deep_buffer::{Advice, DeepBuffer, TRIAL_PARTS, TRIAL_SLOTS};
use super::estimate::{AMBIENT_TIMES, Estimate};
use super::loss::{Loss, LossDetector};
use super::overload::Overload;
use super::{Demand, Sample};
use crate::units::Time;

/// The limit at first, which holds several of the widest steps. Beyond it a window grows only while it is full, and
/// shrinks by so much an answer while it is less than half used (RFC 7661).
const INITIAL_LIMIT: f32 = 1_024.0;
const UNUSED_CUT: f32 = 0.125;
/// The target is this long, and one part in so many of the wait. Jitter of 50 ms each way stays under it.
pub(super) const LONG_TARGET: f32 = 0.11;
const WAIT_PARTS: f32 = 14.0;
/// The target after an overflow, as a polynomial in the wait. Callers that are far behind can still claim a deep buffer.
const TIGHT_TARGET: [f32; 3] = [0.002, 0.025, 0.015];
/// It lasts this long after an overflow.
const TIGHT_FOR: Duration = Duration::from_secs(3);
/// It rises above a queue that has kept many calls behind one slot, through so many answers without a loss.
const STARVED_ANSWERS: u8 = 4;
/// A shared window that holds many calls behind fewer slots than this takes jitter for its usual queue.
const NEARLY_SHUT: f32 = 4.0;
/// No delay holds a window below so many times what its usual rate needs, and one slot more. After an overflow the shared window has three fewer.
const USUAL_TIMES: f32 = 1.4;
const SPARE_SLOTS: [f32; 2] = [1.0, -3.0];
/// A buffer no longer overflows once so many answers have shown no loss.
const LOSING_ANSWERS: u8 = 64;
/// The most that an answer takes off for its delay, which halves the window in a round trip.
const DELAY_CUT: f32 = 0.5;
/// A trial that the floor stops above this share of its limit can show nothing.
const TELLING_CUT: f32 = 0.6;
/// What AIMD adds in a round trip, and more for each second of waiting, and what it takes off for a loss.
const INCREASE: [f32; 2] = [0.5, 2.0];
const LOSS_CUT: f32 = 3.0;
/// AIMD has faded out after this long, or once the wait has grown by this much.
const AIMD_TIME: f32 = 2.0;
const AIMD_WAIT: f32 = 0.4;
/// A full window takes so many batches of steps in the time of its queue, and one at least this often.
const BATCHES_PER_QUEUE: f32 = 8.0;
const MAX_BATCH_GAP: f32 = 0.05;
/// A call that loses a packet takes about so many round trips.
const TRIPS_NEEDED: u32 = 3;

/// How the shared window and a peer's own differ.
#[derive(Clone, Copy)]
pub(super) struct Role {
    /// The usual queue is averaged over so many answers at least.
    usual_answers: f32,
    /// The share of loss that AIMD forgives, for each second of waiting.
    patience: f32,
    /// Behind a shorter queue, suspicious loss is enough for the tight target. Otherwise the first of a peer's callers to see an
    /// overflow would end it, and bear all of the wait.
    short_queue: f32,
    /// So many calls behind one slot are starved. One peer's queue is never taken for harmless, since its latecomers cannot see all of it.
    starved_calls: usize,
    /// The tight target ends halfway through AIMD if the queue is by then so many times as long as at the loss, and no overload is proven.
    /// Otherwise one burst of loss could shut the window for good.
    disproving_queue: f32,
    /// What a caller adds to the target before it sheds. A slow peer's other callers may keep such a queue, by their usual rates.
    extra_target: f32,
    /// Whether the usual rate is kept through an overflow. It did not cause that, and other traffic may fill the port whatever we send.
    keeps_usual_rate: bool,
    /// Only such a peer's window gives up that rate before an overload is proven. Where several did, more steps were shed in part.
    has_most_calls: bool,
}

/// The shared window's callers may be many and quiet, and what they lose may already have used another bottleneck.
pub(super) const SHARED: Role = Role {
    usual_answers: 1_000.0,
    patience: 0.08,
    short_queue: 0.0,
    starved_calls: 64,
    disproving_queue: f32::INFINITY,
    keeps_usual_rate: false,
    has_most_calls: false,
    extra_target: 0.0,
};
pub(super) const OWN: Role = Role {
    usual_answers: 16.0,
    patience: 0.4,
    short_queue: 0.01,
    starved_calls: usize::MAX,
    disproving_queue: AMBIENT_TIMES,
    keeps_usual_rate: true,
    has_most_calls: true,
    extra_target: 0.0,
};
/// The window of a peer with under half of the caller's calls.
pub(super) const ONE_OF_FEW: Role = Role { has_most_calls: false, ..OWN };
/// The window of one peer of many, with under half of the caller's calls. The steps that wait for it hold up many calls to others.
pub(super) const ONE_OF_MANY: Role = Role { disproving_queue: 0.0, extra_target: 0.3, ..ONE_OF_FEW };

/// When losses were seen, and what the wait and the queue were then.
#[derive(Clone, Copy, Default)]
struct LossEvent {
    at: Time,
    wait: f32,
    queue: f32,
}

impl LossEvent {
    /// Grows from 0, and has reached 1 when the event no longer counts.
    fn faded(self, now: Time, wait: f32) -> f32 {
        (now - self.at).as_secs_f32() / AIMD_TIME + (wait - self.wait).max(0.0) / AIMD_WAIT
    }
}

/// A first cut for delay, which shows whether the delay depends on what is sent.
#[derive(Clone, Copy)]
struct Trial {
    limit: f32,
    peak_queue: f32,
    /// When the cut reached the floor.
    ended_at: Time,
}

pub struct Window {
    pub used: u32,
    pub reserved: u32,
    pub estimate: Estimate,
    pub overload: Overload,
    limit: f32,
    /// Until then it takes no further step, and so many slots count as used.
    batch: (Time, u32),
    loss: LossDetector,
    /// The latest overflow, and the latest loss that called for the tight target.
    overflow: Option<LossEvent>,
    tightened: LossEvent,
    tight_until: Time,
    /// Until then, a cut for delay belongs to the same spell of congestion as the last.
    cut_until: Time,
    trial: Option<Trial>,
    deep_buffer: DeepBuffer,
    /// The answers since the last loss.
    clean_answers: u8,
    /// A queue that has lasted without loss since the last overflow, and so is no measure of that buffer.
    harmless_queue: f32,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            used: 0,
            reserved: 0,
            estimate: Estimate::default(),
            overload: Overload::default(),
            limit: INITIAL_LIMIT,
            batch: (Time(0), 0),
            loss: LossDetector::default(),
            overflow: None,
            tight_until: Time(0),
            tightened: LossEvent::default(),
            cut_until: Time(0),
            trial: None,
            deep_buffer: DeepBuffer::default(),
            clean_answers: 0,
            harmless_queue: 0.0,
        }
    }
}

impl Window {
 pub fn show(&self, now: Time) -> String { format!("used {}+{} lim {:.0} tight {} ovl {} q {:.0} usual {:.0}", self.used, self.reserved, self.limit, u8::from(now < self.tight_until), u8::from(self.overload.is_on()), self.estimate.queue * 1e3, self.estimate.usual_slots()) } //TMP
    pub fn has_room(&self) -> bool {
        self.used < self.limit as u32
    }

    #[inline]
    pub fn has_room_for_step(&self) -> bool {
        self.used + self.reserved < self.limit as u32
    }

    #[inline]
    pub(super) fn count(&mut self, are_reserved: bool) -> &mut u32 {
        if are_reserved { &mut self.reserved } else { &mut self.used }
    }

    /// Forgets all but its round trip.
    pub fn restart(&mut self) {
        let rtt = std::mem::take(self).estimate.rtt;
        self.estimate.rtt = rtt;
    }

    /// Whether its answers are too few for an overload to explain its queue.
    pub fn is_impaired(&self, now: Time) -> bool {
        !self.overload.is_on() && self.estimate.is_impaired(now)
    }

    /// Takes a step that has been shed from its queue.
    pub fn on_shed(&mut self, now: Time, waited: Duration, timeout: Duration) {
        if !self.is_impaired(now) || self.estimate.is_draining_a_queue(now, waited) {
            self.overload.on_shed(now, waited, timeout);
        }
    }

    pub fn has_room_to_retry(&self) -> bool {
        self.used < 2 * (self.limit as u32 + 1)
    }

    /// Has the next steps wait for company, if the window is full behind a queue, as in Nagle's algorithm. They then share packets.
    pub fn close_if_full(&mut self, now: Time) {
        if !self.has_room_for_step() && now >= self.batch.0 && !self.overflows(now) {
            let gap = (self.estimate.queue / BATCHES_PER_QUEUE).min(MAX_BATCH_GAP);
            self.batch = (now + Duration::from_secs_f32(gap), self.used + self.reserved);
        }
    }

    /// When it next takes steps, if it has room.
    pub fn opens_at(&self) -> Time {
        self.batch.0
    }

    /// The slots that are used, or will be by the next batch.
    fn in_use(&self, now: Time) -> f32 {
        self.used.max(if now <= self.batch.0 { self.batch.1 } else { 0 }) as f32
    }

    /// Whether a buffer has lately overflowed.
    #[inline]
    pub fn overflows(&self, now: Time) -> bool {
        now < self.tight_until
    }

    pub fn is_congested(&self, now: Time) -> bool {
        now < self.tight_until.max(self.cut_until)
    }

    /// How long before its deadline a step must pass, to be likely to be answered. It leaves time for a repair too, and more of it
    /// after an overflow.
    pub fn time_needed(&self, now: Time, timeout: Duration) -> Duration {
        let [rtt, held] = [self.estimate.rtt, self.estimate.held].map(Duration::from_secs_f32);
        let most = timeout / if now < self.tight_until { TRIPS_NEEDED } else { 2 * TRIPS_NEEDED };
        // A round trip that no answer has lately borne out may be that of one held packet.
        let trip = if self.estimate.is_fresh(now) { rtt + rtt / 4 } else { Duration::ZERO };
        (TRIPS_NEEDED * rtt.max(held)).min(most).max(trip.min(timeout / 2))
    }

    /// Undoes the cuts, whose signals have turned out to be spurious, as in RFC 4015.
    pub fn reopen(&mut self) {
        (self.limit, self.overflow, self.tight_until) = (self.limit.max(INITIAL_LIMIT), None, Time(0));
        self.deep_buffer = DeepBuffer::default();
    }

    /// Undoes the cut for losses that have turned up. Behind a long queue, the cuts for delay stay.
    pub fn forget_overflow(&mut self) {
        match self.estimate.queue > LONG_TARGET {
            true => (self.overflow, self.tight_until) = (None, Time(0)),
            false => self.reopen(),
        }
    }

    /// Takes an answer whose delay and losses are not this window's concern.
    pub fn on_progress(&mut self, now: Time, sample: Sample, demand: Demand) {
        self.note_calm(now, sample, demand, OWN);
        self.grow(sample, 1.0, self.aimd_share(now, demand.seconds()), demand.seconds());
    }

    /// Takes an answer that speaks for this window's bottleneck.
    pub(super) fn on_signal(&mut self, now: Time, sample: Sample, demand: Demand, role: Role) {
        self.note_calm(now, sample, demand, role);
        let slots = self.limit.min(self.in_use(now));
        match self.deep_buffer.on_answer(now, sample, &mut self.estimate, slots, demand.wait.is_some()) {
            Advice::Hold(limit) => {
                (self.limit, self.trial) = (limit, None);
                return;
            }
            Advice::Restore(limit) => self.limit = limit.max(USUAL_TIMES * self.estimate.lossless_slots()),
            Advice::GoOn => {}
        }
        let yields = now < self.tight_until && !role.keeps_usual_rate;
        let (wait, spare) = (demand.seconds(), SPARE_SLOTS[usize::from(yields)]);
        // A small window itself makes answers fall short. So a buffer must still be full, which no jitter explains.
        let overflows = now < self.tight_until && self.clean_answers < LOSING_ANSWERS;
        // Or else the queue must be too short to keep the window shut.
        let is_proven = self.overload.is_on() && (overflows || self.estimate.queue < LONG_TARGET);
        let is_overloaded = is_proven || overflows && wait > AIMD_WAIT && role.has_most_calls;
        let is_too_much =
            role.keeps_usual_rate && is_overloaded || self.deep_buffer.is_usual_rate_too_much(now);
        let is_usual_rate_lost = is_too_much && self.estimate.falls_short(now);
        let usual_times = if is_usual_rate_lost { 0.0 } else { USUAL_TIMES };
        let floor = usual_times * self.estimate.usual_slots() + spare;
        let is_nearly_shut = yields && self.limit < NEARLY_SHUT && demand.calls >= role.starved_calls;
        if is_nearly_shut && !self.overload.is_on() && self.estimate.is_jitter() {
            self.estimate.accept_queue();
        }
        self.note_losses(now, sample, demand, role);
        let headroom = self.note_delay(now, sample, wait, floor, role);
        let aimd_share = self.aimd_share(now, wait);
        self.grow(sample, headroom, aimd_share, wait);
        let excess = self.loss.excess(sample, role.patience * wait);
        let least = if role.keeps_usual_rate { usual_times * self.estimate.lossless_slots() } else { 0.0 };
        self.limit = (self.limit - aimd_share * LOSS_CUT * excess).max(least.min(self.limit)).max(1.0);
    }

    fn note_calm(&mut self, now: Time, sample: Sample, demand: Demand, role: Role) {
        if demand.wait.is_none() {
            self.overload.on_empty_queue(now);
            let queue = self.estimate.queue.max(self.estimate.queue_in(sample));
            if queue < LONG_TARGET + self.estimate.path {
                self.estimate.on_calm(sample, 1.0 / role.usual_answers);
            }
        }
    }

    fn note_losses(&mut self, now: Time, sample: Sample, demand: Demand, role: Role) {
        let loss = self.loss.on_sample(sample, self.estimate.has_queue(), self.used);
        let is_short = (4.0 * self.estimate.path..role.short_queue).contains(&self.estimate.queue);
        let event = LossEvent { at: now, wait: demand.seconds(), queue: self.estimate.queue };
        if loss == Loss::Overflow {
            (self.trial, self.harmless_queue) = (None, 0.0);
            (self.overflow, self.limit) = (Some(event), self.limit.min(self.used as f32));
        }
        let is_disproved = self.tightened.faded(now, event.wait) >= 0.5
            && event.queue >= role.disproving_queue * self.tightened.queue
            && !self.overload.is_on();
        if loss == Loss::Overflow || loss == Loss::Suspicious && is_short {
            (self.tightened, self.tight_until) = (event, now + TIGHT_FOR);
        } else if is_disproved {
            self.tight_until = self.tight_until.min(now);
        }
        self.clean_answers =
            if sample.lost > 0 { 0 } else { self.clean_answers.saturating_add(sample.calls as u8) };
        let is_starved =
            self.limit < 2.0 && demand.calls >= role.starved_calls && demand.seconds() > self.estimate.rtt;
        if is_starved && !self.overload.is_on() && self.clean_answers >= STARVED_ANSWERS {
            self.harmless_queue = AMBIENT_TIMES * self.estimate.queue;
        }
    }

    /// Returns the most that this answer may add to the limit, which is negative if the queue is too long.
    fn note_delay(&mut self, now: Time, sample: Sample, wait: f32, floor: f32, role: Role) -> f32 {
        let Estimate { queue: mean_queue, path, .. } = self.estimate;
        let (queue, ambient) = (self.estimate.queue_in(sample), self.estimate.ambient());
        let tries_more = wait > 0.0 && !self.overload.is_on();
        let extra = if tries_more { role.extra_target } else { 0.0 };
        let lift = if self.trial.is_some() { 0.0 } else { wait / WAIT_PARTS + extra };
        let long = (path + LONG_TARGET + lift).max(ambient);
        let tight = TIGHT_TARGET[0].max(ambient - TIGHT_TARGET[0])
            + wait * (TIGHT_TARGET[1] + wait * TIGHT_TARGET[2])
            + self.harmless_queue;
        let target = if now < self.tight_until { tight.min(long) } else { long };
        if self.limit < floor {
            self.trial.take_if(|trial| floor > TELLING_CUT * trial.limit);
            if let Some(trial) = &mut self.trial {
                trial.ended_at = trial.ended_at.min(now);
            }
            return 1.0;
        }
        if queue.min(mean_queue) > target {
            self.limit = self.limit.min(floor.max(self.in_use(now)));
            if !self.is_congested(now) && self.limit >= TRIAL_SLOTS {
                self.trial = Some(Trial { limit: self.limit, peak_queue: mean_queue, ended_at: Time::NEVER });
            }
            if wait > 0.0 || self.trial.is_some() {
                self.cut_until = now + TIGHT_FOR / 6;
            }
        }
        if self.is_on_trial(now - sample.rtt, target) {
            return -DELAY_CUT;
        }
        (1.0 - queue / target).max(-DELAY_CUT)
    }

    /// Ends a trial once the queue has fallen, or the window has, to a quarter or to its floor, and the queue has not. That cut was in vain, and is undone.
    fn is_on_trial(&mut self, left_at: Time, target: f32) -> bool {
        let Some(Trial { limit, peak_queue, ended_at }) = self.trial.take() else { return false };
        let queue = self.estimate.queue;
        if queue < target.max(peak_queue * (1.0 - 1.0 / TRIAL_PARTS)) {
            return false;
        }
        if self.limit * TRIAL_PARTS < limit || left_at > ended_at {
            self.limit = limit;
            self.estimate.accept_queue();
        } else {
            self.trial = Some(Trial { limit, peak_queue: peak_queue.max(queue), ended_at });
        }
        self.trial.is_some()
    }

    /// How far the window follows AIMD, from 0 to 1. That fades as a cube, as CUBIC leaves its plateau.
    fn aimd_share(&self, now: Time, wait: f32) -> f32 {
        self.overflow.map_or(0.0, |overflow| 1.0 - overflow.faded(now, wait).min(1.0).powi(3))
    }

    fn grow(&mut self, sample: Sample, headroom: f32, aimd_share: f32, wait: f32) {
        let gain = match self.used as f32 {
            used if self.limit < INITIAL_LIMIT.max(if wait > 0.0 { 2.0 * used } else { used + 1.0 }) => {
                1.0 - aimd_share
                    + (INCREASE[0] + INCREASE[1] * wait) / (self.limit.max(1.0) + (sample.calls - 1.0) / 2.0)
            }
            used if self.limit > 2.0 * used => -UNUSED_CUT,
            _ => 0.0,
        };
        let change = sample.progress() * gain.min(headroom);
        self.limit += change.max(-DELAY_CUT * self.limit.max(1.0));
    }
}
