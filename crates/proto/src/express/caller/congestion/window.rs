//! One congestion window (rule R6). Times are in seconds.
//!
//! **The queue that a caller may keep in the network grows with the wait in its own.** Each answer adds a slot, less its queue's
//! share of that target, as in FAST TCP. Callers behind one bottleneck see the same queue, so it serves the oldest backlog first.
//!
//! The target is longer than ordinary jitter, until an overflow shows that the buffer is not. The window then also turns to
//! AIMD, and back as time passes or calls fall further behind.

use std::time::Duration;

use super::Sample;
use super::estimate::Estimate;
use super::loss::{Loss, LossDetector};
use super::overload::Overload;
use crate::units::Time;

/// The limit at first, which holds several of the widest steps. Beyond it a window grows only while it is full, and
/// shrinks by so much an answer while it is less than half used (RFC 7661).
const INITIAL_LIMIT: f32 = 1_024.0;
const UNUSED_CUT: f32 = 0.125;
/// The target is this long, and one part in so many of the wait. Jitter of 50 ms each way stays under it.
const LONG_TARGET: f32 = 0.11;
const WAIT_PARTS: f32 = 14.0;
/// The target after an overflow, as a polynomial in the wait. Callers that are far behind can still claim a deep buffer.
const TIGHT_TARGET: [f32; 3] = [0.002, 0.025, 0.015];
/// It lasts this long after an overflow, or after a wait of over so many seconds.
const TIGHT_FOR: Duration = Duration::from_secs(3);
const TIGHT_WAIT: f32 = 0.15;
/// Behind a queue of less than this, the tight target costs little, so suspicious loss is enough. Otherwise the first callers to
/// see an overflow would end it, and bear all of the wait.
const SHORT_QUEUE: f32 = 0.01;
/// No delay holds a window below so many times what its usual rate needs, and one slot more. After an overflow it is three fewer.
const USUAL_TIMES: f32 = 1.4;
const SPARE_SLOTS: [f32; 2] = [1.0, -3.0];
/// The most that an answer takes off for its delay, which halves the window in a round trip.
const DELAY_CUT: f32 = 0.5;
/// What AIMD adds in a round trip, and more for each second of waiting, and what it takes off for a loss.
const INCREASE: [f32; 2] = [0.5, 2.0];
const LOSS_CUT: f32 = 3.0;
/// AIMD has faded out after this long, or once the wait has grown by this much.
const AIMD_TIME: f32 = 2.0;
const AIMD_WAIT: f32 = 0.4;
/// A window of so many slots tries whether a delay is its own, by shrinking to one part in so many.
const TRIAL_SLOTS: f32 = 32.0;
const TRIAL_PARTS: f32 = 4.0;
/// A call that loses a packet takes about so many round trips.
const TRIPS_NEEDED: u32 = 3;

/// How the shared window and a peer's own differ.
#[derive(Clone, Copy)]
pub(super) struct Role {
    /// The usual queue is averaged over so many answers at least.
    usual_answers: f32,
    /// The share of loss that is tolerated in addition, for each second in which backing off has been in vain.
    patience: f32,
}

/// Its callers may be many and quiet, and what they lose may already have used another bottleneck.
pub(super) const SHARED: Role = Role { usual_answers: 1_000.0, patience: 0.0 };
pub(super) const OWN: Role = Role { usual_answers: 16.0, patience: 0.3 };

/// A first cut for delay, which shows whether the delay depends on what is sent.
#[derive(Clone, Copy)]
struct Trial {
    limit: f32,
    peak_queue: f32,
}

pub(super) struct Window {
    pub used: u32,
    pub estimate: Estimate,
    pub overload: Overload,
    limit: f32,
    loss: LossDetector,
    /// When a buffer last overflowed, and what the wait was then.
    overflow: Option<(Time, f32)>,
    tight_until: Time,
    /// Until then, a cut for delay belongs to the same spell of congestion as the last.
    cut_until: Time,
    trial: Option<Trial>,
    /// For how long calls have lately waited with the window at its floor.
    in_vain: f32,
    lossy_at: Time, clean: f32, boost: f32, run: f32, pub calls: f32, credit: f32, full_rtt: f32, jit: f32, last_q: f32,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            used: 0,
            estimate: Estimate::default(),
            overload: Overload::default(),
            limit: INITIAL_LIMIT,
            loss: LossDetector::default(),
            overflow: None,
            tight_until: Time(0),
            cut_until: Time(0),
            trial: None,
            in_vain: 0.0, lossy_at: Time(0), clean: 0.0, boost: 0.0, run: 0.0, calls: 0.0, credit: 0.0, full_rtt: 0.0, jit: 0.0, last_q: 0.0,
        }
    }
}

impl Window {
    pub fn has_room(&self) -> bool {
        self.used < self.limit as u32
    }

    pub fn has_room_to_retry(&self) -> bool {
        self.used < crate::k!(RR, 2) as u32 * (self.limit as u32 + 1)
    }

    pub fn is_congested(&self, now: Time) -> bool {
        now < self.tight_until.max(self.cut_until)
    }

    /// Whether an overflow or a long queue has lately lowered the limit. Suspicious loss alone has not.
    pub fn has_been_cut(&self, now: Time) -> bool {
        now < self.cut_until || self.overflow.is_some_and(|(at, _)| now < at + TIGHT_FOR)
    }

    /// A step leaves time for a repair too, and more of it after an overflow. The rest of an admitted step needs one round trip.
    pub fn time_needed(&self, now: Time, timeout: Duration, is_admitted: bool) -> Duration {
        let [rtt, held] = [self.estimate.rtt, self.estimate.held].map(Duration::from_secs_f32);
        let trip = rtt.max(held);
        let most = timeout / if now < self.tight_until { TRIPS_NEEDED } else { 2 * TRIPS_NEEDED };
        if is_admitted {
            trip.min(most)
        } else {
            (crate::k!(TRIPS, 3) as u32 * trip).min(most).max((rtt + rtt / 4).min(timeout / 2))
        }
    }

    /// Undoes the cuts, whose signals have turned out to be spurious, as in RFC 4015.
    pub fn reopen(&mut self) {
        (self.limit, self.overflow, self.tight_until) = (self.limit.max(INITIAL_LIMIT), None, Time(0));
    }

    /// Takes an answer whose delay and losses are not this window's concern. Its queue's front has had such a `wait`.
    pub fn on_progress(&mut self, now: Time, sample: Sample, wait: Option<Duration>) {
        self.note_calm(now, sample, wait, OWN);
        self.grow(sample, 1.0, self.aimd_share(now, seconds(wait)), seconds(wait));
    }

    /// Takes an answer that speaks for this window's bottleneck.
    pub fn on_signal(&mut self, now: Time, sample: Sample, wait: Option<Duration>, role: Role) {
        self.note_calm(now, sample, wait, role);
        let (waits, wait) = (wait.is_some(), seconds(wait));
        let spare = [1.0, crate::k!(SPARE, -3)][usize::from(now < self.tight_until)];
        let floor = crate::k!(USUAL_TIMES).min(crate::k!(U0, 9) + wait) * self.estimate.usual_slots() + spare;
        self.in_vain = match waits && self.limit < floor.max(0.0) + 2.0 {
            true => (self.in_vain + self.estimate.gap).min(1.0),
            false => self.in_vain / (1.0 + self.estimate.gap / AIMD_TIME),
        };
        self.note_losses(now, sample, wait, role.patience * crate::k!(PATIENCE, 1) * self.in_vain.min(wait), role);
        let headroom = self.note_delay(now, sample, wait, floor, role);
        let aimd_share = self.aimd_share(now, wait);
        self.grow(sample, headroom, aimd_share, wait);
        if role.patience == 0.0 { for (n, v) in [("=lim", self.limit), ("=used", self.used as f32), ("=wait", wait * 1e3), ("=q", self.estimate.queue * 1e3), ("=least", floor), ("=tight", f32::from(now < self.tight_until)), ("lost", sample.lost.into())] { crate::tally(now, n, v); } } else { for (n, v) in [("=Plim", self.limit), ("=Pused", self.used as f32), ("=Pwait", wait * 1e3), ("=Pq", self.estimate.queue * 1e3), ("Plost", sample.lost.into())] { crate::tally(now, n, v); } } // T
        let sample = Sample { lost: if self.estimate.has_queue() { sample.lost } else { sample.lost.min(crate::k!(CCUT, 9) as u16) }, ..sample };
        let tol = (if role.patience > 0.0 { crate::k!(CRED, 0) } else { crate::k!(SCRED, 0) } * wait).min(crate::k!(TOLMAX, 0.08));
        let lost = f32::from(sample.lost.min(2));
        let credit = self.credit + tol * f32::from(sample.packets) - lost;
        self.credit = credit.clamp(0.0, 2.0);
        self.limit = (self.limit - aimd_share * crate::k!(LOSS_CUT) / (1.0 + wait * crate::k!(CUTW, 0)) * (-credit).max(0.0)).max(1.0);
    }

    fn note_calm(&mut self, now: Time, sample: Sample, wait: Option<Duration>, role: Role) {
        if wait.is_none() {
            self.overload.on_empty_queue(now);
            if self.estimate.queue.max(self.estimate.queue_in(sample)) < LONG_TARGET + self.estimate.path {
                self.estimate.on_calm(sample.is_progress, 1.0 / role.usual_answers.min(crate::k!(UA, 1000)));
            }
        }
    }

    fn note_losses(&mut self, now: Time, sample: Sample, wait: f32, more_tolerance: f32, role: Role) {
        let Estimate { queue, path, .. } = self.estimate;
        let tightens = match self.loss.on_sample(sample, self.estimate.has_queue(), more_tolerance, if role.patience > 0.0 { self.used / crate::k!(PSL, 1) as u32 } else { self.used })
        {
            Loss::Tolerable => false,
            Loss::Suspicious => { if sample.lost > 0 && crate::k!(LAPSE_S, 1) > 0.0 { self.lossy_at = now; } (4.0 * path..if role.patience > 0.0 { 0.01 } else { crate::k!(SHORT_QUEUE) }).contains(&queue) }
            Loss::Overflow => {
                crate::tally(now, "ovf", 1.0); // T
                self.trial = None;
                self.lossy_at = now;
                self.full_rtt = self.estimate.rtt;
                (self.overflow, self.limit) = (Some((now, wait)), self.limit.min(self.used as f32));
                true
            }
        };
        self.clean = if self.lossy_at == now { 0.0 } else { self.clean + 1.0 };
        let q = self.estimate.queue_in(sample);
        if !self.estimate.is_quick(sample.rtt.as_secs_f32()) { self.jit += ((self.last_q - q).max(0.0) - self.jit) / 16.0; self.last_q = q; }
        if tightens || now < self.tight_until && wait > crate::k!(TIGHT_WAIT) {
            self.tight_until = now + Duration::from_secs_f32(crate::k!(TF, 3));
        }
    }

    /// Returns the most that this answer may add to the limit, which is negative if the queue is too long.
    fn note_delay(&mut self, now: Time, sample: Sample, wait: f32, floor: f32, role: Role) -> f32 {
        let Estimate { queue: mean_queue, held, path, .. } = self.estimate;
        let (queue, ambient) = (self.estimate.queue_in(sample), self.estimate.ambient());
        let claim = wait.max(self.overload.claim(now).as_secs_f32());
        let lift = if self.trial.is_some() { 0.0 } else { claim / crate::k!(WAIT_PARTS) + crate::k!(L2, 0) * wait * wait };
        let long = (path + LONG_TARGET + lift).max(ambient);
        let tight = crate::k!(T0, 0.002).max(ambient - crate::k!(TSUB, 0.002)).max(crate::k!(JIT, 0) * self.jit).max(crate::k!(BETA, 0) * (self.full_rtt - path))
            + wait * (crate::k!(T1, 0.025) + wait * crate::k!(T2, 0.015)) + crate::k!(LAPSE, 0) * (now - self.lossy_at).as_secs_f32().min(wait * crate::k!(LAPSE_W, 1));
        let tight = tight + self.overflow.map_or(0.0, |(at, then)| crate::k!(FADE, 0) * LONG_TARGET * ((now - at).as_secs_f32() / crate::k!(FT, 4) + (wait - then).max(0.0) / crate::k!(FW, 0.8)).min(1.0).powi(3));
        let tight = if self.calls >= crate::k!(LOWC, 0) { tight.max(crate::k!(LOW2, 0) * self.estimate.lowest_queue() + crate::k!(LOWADD, 0) * wait * (0.025 + wait * 0.015)) } else { tight };
        self.run = if sample.lost > 0 { 0.0 } else { self.run + 1.0 };
        if self.overflow.is_some_and(|it| it.0 == now) { self.boost = 0.0; }
        if (role.patience == 0.0 || crate::k!(PSC, 0) > 0.0) && self.estimate.rtt < crate::k!(SRTT, 9) && wait > self.estimate.rtt && self.limit < 2.0 && self.calls >= crate::k!(SC, 1e9) && self.run >= crate::k!(SRUN, 4) && !self.overload.is_on() {
            if crate::k!(SACC, 0) > 0.0 { self.estimate.accept_queue(); } else { self.boost = mean_queue * crate::k!(SK, 1.3); }
        }
        let tight = tight + self.boost;
        let target = if now < self.tight_until && (now - self.lossy_at).as_secs_f32() < crate::k!(QUIET, 99) && self.clean < crate::k!(CLEAN, 1e9) { tight.min(long) } else { long };
        if self.limit < floor {
            self.trial = None;
            return 1.0;
        }
        if queue.min(mean_queue) > target {
            self.limit = self.limit.min(floor.max(self.used as f32));
            if !self.is_congested(now) && self.limit >= crate::k!(TRIAL_SLOTS) {
                self.trial = Some(Trial { limit: self.limit, peak_queue: mean_queue });
            }
            if wait > 0.0 || self.trial.is_some() {
                self.cut_until = now + TIGHT_FOR / 6;
            }
        }
        if self.is_on_trial(target) {
            return -DELAY_CUT;
        }
        // Repairs that fall behind show in the time for which a peer's slots are held, whatever has hidden the losses.
        let repairs = if role.patience * crate::k!(REPAIRS, 1) > 0.0 { (held - path) / long } else { 0.0 };
        (1.0 - (queue / target).max(repairs)).max(-DELAY_CUT)
    }

    /// Ends a trial once the queue has fallen, or the window has and the queue has not. That cut was in vain, and is undone.
    fn is_on_trial(&mut self, target: f32) -> bool {
        let Some(Trial { limit, peak_queue }) = self.trial.take() else { return false };
        let queue = self.estimate.queue;
        if queue < target.max(peak_queue * (1.0 - 1.0 / TRIAL_PARTS)) {
            return false;
        }
        if self.limit * TRIAL_PARTS < limit {
            self.limit = limit;
            self.estimate.accept_queue();
        } else {
            self.trial = Some(Trial { limit, peak_queue: peak_queue.max(queue) });
        }
        self.trial.is_some()
    }

    /// How far the window follows AIMD, from 0 to 1. That fades as a cube, as CUBIC leaves its plateau.
    fn aimd_share(&self, now: Time, wait: f32) -> f32 {
        let Some((at, wait_then)) = self.overflow else { return 0.0 };
        let faded = (now - at).as_secs_f32() / crate::k!(AIMD_TIME) + (wait - wait_then).max(0.0) / crate::k!(AIMD_WAIT);
        1.0 - faded.min(1.0).powi(3)
    }

    fn grow(&mut self, sample: Sample, headroom: f32, aimd_share: f32, wait: f32) {
        let gain = match self.used as f32 {
            used if self.limit < INITIAL_LIMIT.max(used + 1.0) => {
                1.0 - aimd_share + (crate::k!(TOLW, 0) * wait).min(crate::k!(TOLMAX, 0.08)) * crate::k!(LOSS_CUT) * f32::from(sample.packets.min(8)) + (crate::k!(I0, 0.5) + crate::k!(I1, 2) * wait) / self.limit.max(1.0)
            }
            used if self.limit > 2.0 * used => -UNUSED_CUT,
            _ => 0.0,
        };
        if sample.is_progress {
            self.limit += gain.min(headroom);
        }
    }
}

fn seconds(wait: Option<Duration>) -> f32 {
    wait.map_or(0.0, |wait| wait.as_secs_f32())
}
