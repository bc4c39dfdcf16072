use std::time::Duration;

use super::Sample;
use super::overload::Overload;
use crate::units::Time;

const FIRST_LIMIT: f32 = 1_024.0;

pub(super) struct Window {
    pub used: u32,
    limit: f32,
    pub rtt: f32,
 pub was_clear: bool,
 last: f32,
 vain: f32,
 usual: f32,
 span: f32,
 age: f32,
    queue: f32,
    rate: f32,
    answers: f32,
    slow_until: Time,
    excess: f32,
 nearest: f32,
 care_at: Time,
 care_wait: f32,
    answered_at: Time,
    tight_until: Time,
    short_until: Time,
    overload: Overload,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            used: 0,
            limit: FIRST_LIMIT,
rtt: 0.0,
 age: 0.0,
 was_clear: false,
 last: 0.0,
 usual: 0.0,
 span: k!(SPAN0, 0),
 vain: 0.0,
            queue: 0.0,
 rate: 0.0,
            answers: 0.0,
            slow_until: Time(0),
            excess: 0.0,
 nearest: f32::INFINITY,
 care_at: Time(0),
 care_wait: -9.0,
            answered_at: Time(0),
            tight_until: Time(0),
            short_until: Time(0),
            overload: Overload::default(),
        }
    }
}

fn secs(s: f32) -> Duration {
    Duration::from_secs_f32(s)
}

impl Window {
    pub fn has_room(&self) -> bool {
        self.used < self.limit as u32
    }

    pub fn has_room_to_retry(&self) -> bool {
        self.used < k!(RETRY_ROOM, 2) as u32 * (self.limit as u32 + 1)
    }

    pub fn is_quick(&self, rtt: f32) -> bool {
        k!(QUICK, 4) * rtt < self.rtt
    }

    pub fn is_beside(&self, now: Time, shared: &Self) -> bool {
        ((now - self.answered_at).as_secs_f32() < k!(FRESH, 0.75) || self.was_clear) && shared.is_quick(self.rtt)
    }

    pub fn is_congested(&self, now: Time) -> bool {
        now < self.tight_until.max(self.short_until)
    }

    pub fn should_shed(&self, _now: Time, waited: Duration, timeout: Duration, calls: usize) -> bool {
        let trip = self.rtt.max(self.age);
        let tries = if _now < self.tight_until { secs(k!(M_TIGHT, 3) * trip).min(timeout / k!(M_TIGHT_PARTS, 3) as u32) } else { secs(k!(MARGIN, 1.25) * trip) };
        let needed = tries.max(secs(k!(MARGIN, 1.25) * trip)) + secs(k!(M_CALLS, 0) * self.age * (calls as f32 - 1.0) / self.limit).min(timeout / k!(M_CALLS_PARTS, 4) as u32);
        waited + needed + timeout / 32 >= timeout && waited > timeout / 4 || waited + timeout / 32 >= timeout || self.overload.should_shed(waited, timeout)
    }

    pub fn trip(&self) -> Duration { secs(self.rtt.max(self.age)) }

    pub fn on_shed(&mut self, now: Time, waited: Duration, timeout: Duration) {
        if (now - self.answered_at).as_secs_f32() < k!(LULL, 0.25) + self.rtt {
            self.overload.on_shed(now, waited, timeout);
        }
    }

    pub fn on_answer(&mut self, now: Time, sample: Sample, wait: Option<Duration>, is_shared: bool, is_spared: bool) {
        let gap = (now - std::mem::replace(&mut self.answered_at, now)).as_secs_f32();
        let (rtt, least) = (sample.rtt.as_secs_f32(), sample.least_rtt.as_secs_f32());
        let (packets, lost) = (sample.packets as f32, sample.lost as f32);
        self.nearest = self.nearest.min(least);
        let least = if sample.is_new { self.nearest } else { least };
        let queue = (rtt - least).max(0.0);
        let waits = wait.is_some();
        let wait = wait.unwrap_or_default().as_secs_f32();
        if !waits {
            self.overload.on_empty_queue(now);
        }
        let progress = f32::from(sample.is_progress);
        if sample.is_progress {
            let held = if is_shared { rtt } else { sample.age.as_secs_f32() };
            self.age += (held - self.age) * (1.0 / (self.answers + 1.0).min(k!(ANSWERS, 16))).max((gap / k!(STALE, 0.25)).min(1.0));
        }
        if !(is_spared && is_shared) {
            if !self.is_quick(rtt) {
                self.slow_until = now + sample.rtt;
            } else if is_shared && now < self.slow_until && lost == 0.0 && waits {
                return;
            }
            self.answers += 1.0;
            let gain = (1.0 / self.answers.min(k!(ANSWERS, 16))).max((gap / k!(STALE, 0.25)).min(1.0));
            self.rtt += (rtt - self.rtt) * gain;
            self.queue += (queue - self.queue) * gain;
        }
        if !waits && (k!(RATE_CONG, 1) > 0.0 || !self.is_congested(now)) && queue.max(self.queue) < k!(LONG, 0.11) + least {
            self.span = (self.span + gap.min(0.25) * f32::from(self.answers > 1.0)).min(k!(RISE, 1));
            self.usual += (self.queue - self.usual) * (gap.min(0.25) / self.span.max(0.001)).min(1.0 / if is_shared { k!(U_ANS_S, 1000) } else { k!(U_ANS, 16) });
            self.rate = (self.rate + progress / k!(RATE, 0.5)) / (1.0 + gap.min(0.25) / k!(RATE, 0.5));
        }
        if sample.is_progress { self.last += (f32::from(rtt > k!(NOISE, 0.00025)) - self.last) / self.answers.clamp(1.0, k!(MED_N, 32)); }
        let is_spared = is_spared || self.last < k!(MED, 0.6);
        let (queue, lost) = if is_spared { (0.0, 0.0) } else { (queue, lost) };
        let lost = if rtt < k!(NO_Q, 0) { 0.0 } else { lost };
        let is_tight = now < self.tight_until;
        let g = if self.overload.is_proven() { k!(G_OVER, 1.25) } else if is_tight { k!(G_TIGHT, 1.25) + k!(G_TIGHT1, 0) * wait } else { k!(G, 1.25) + k!(G1, 0) * wait };
        let floor = g * self.rate * self.age.min(k!(CAP, 0.8)) + if is_tight { -k!(F_TIGHT, 4) } else { k!(F_LONG, 2) };

        self.vain = if self.limit < k!(SHUT, 2) + (if is_shared { k!(SHUT_FS, 0) } else { k!(SHUT_F, 1) }) * floor.max(0.0) && waits { (self.vain + gap.min(0.25)).min(1.0) } else { self.vain / (1.0 + gap / k!(VAIN_T, 3)) };
 let vain = self.vain.min(wait + k!(VAIN_W, 0));
 if self.limit < 2.0 && waits && self.queue > k!(SHUT_Q, 0.11) { self.usual += (self.queue - self.usual) * (gap / k!(SHUT_T, 0.5)).min(1.0); }
 self.usual = self.usual.min(2.0 * self.queue);
 let has_queue = self.queue.min(k!(HQ_S, 1e9) * (queue + 1e-9)) > self.usual * if is_shared { k!(AMB_S, 1.5) } else { k!(AMB, 1.5) } + least / 8.0 + k!(NOISE, 0.00025);
        let tolerance = if has_queue { k!(TOL, 0.08) } else { k!(TOL_CALM, 0.35) };
        let tolerance = tolerance + (k!(VAIN, 0.4) * vain).min(if is_shared { k!(VAIN_S, 0) } else { k!(VAIN_MAX, 0.3) });
        let tolerance = tolerance.min(k!(TOL, 0.08).max(k!(LOSS_TIME, 0.02) / self.rtt));
        self.excess = (self.excess + lost.min(k!(LOST_MAX, 4)) - tolerance * packets).max(0.0);
        let hold = secs(k!(HOLD, 3));
        let threshold = if is_shared { k!(EXCESS, 3) } else { k!(EXCESS_P, 3) };
        if self.excess > (threshold + k!(EXCESS1, 0.1) * self.used as f32).min(k!(EXCESS_MAX, 12)) {
            self.excess = 0.0;
self.rate *= k!(ERODE, 0.875);
            (self.care_at, self.care_wait) = (now, wait);
            if has_queue || k!(TIGHT_ANY, 1) > 0.0 { self.tight_until = now + hold; }
            self.limit = self.limit.min((self.used as f32).max(k!(CLAMP_FLOOR, 1) * floor));
        }
        if self.excess > k!(EARLY, 1.5) && has_queue && self.queue > k!(EARLY_X, 4) * least && self.queue < k!(EARLY_Q, 0.01) { self.tight_until = now + hold; }
        if wait > k!(STICKY, 0.15) && is_tight {
            self.tight_until = now + hold;
        }
        let long = least * k!(PATH_LONG, 1) + k!(LONG, 0.11) + wait.powf(k!(LONG_POW, 0.5)) * k!(LONG1, 0.11);
        let tight = (k!(T_AMB, 1.5) * self.usual - k!(T_SUB, 0.004)).max(0.0) + least * k!(PATH, 0.125) + k!(TIGHT, 0.002) + wait * (k!(TIGHT1, 0.025) + wait * k!(TIGHT2, 0.04));
        let long = long.max(2.0 * self.usual - k!(LONG, 0.11));
let target = if now < self.tight_until { tight.min(long) } else { long };
        if queue.min(self.queue) > target && self.limit > floor {
            self.limit = self.limit.min(floor.max(self.used as f32));
            if waits || k!(SKIP_ANY, 0) > 0.0 { self.short_until = now + secs(k!(HOLD_S, 0.5)); }
        }
        let headroom = if self.limit < floor { 1.0 } else { (1.0 - (queue / target).max(if is_shared || is_spared || queue < k!(AGE_Q, 0) { 0.0 } else { (self.age - least) / (long * k!(AGE_T, 1)) })).max(-0.5) };
        let faded = (now - self.care_at).as_secs_f32() / k!(CARE, 2) + (wait - self.care_wait).max(0.0) / k!(CARE_WAIT, 0.4);
        let care = 1.0 - faded.min(1.0).powi(k!(CARE_POW, 3) as i32);
        let care = if self.limit < k!(CARE_FLOOR, 1) * floor { 0.0 } else { care };
        let gain = 1.0 - care + (k!(AI, 0.5) + k!(AI1, 2) * wait) / self.limit;
        let may_grow = self.limit < k!(FIRST, 1024).max(2.0 * self.used as f32);
        let change = progress * headroom.min(if may_grow { gain } else { -0.125 });
        self.limit = (self.limit + change - k!(CUT, 3) * care * lost.min(2.0)).max(1.0);
        if k!(TRACE, -1) >= 0.0 && is_shared == (k!(TRACE, -1) > 0.0) && fastrand_(now) % k!(EVERY, 100) as u64 == 0 {
            eprintln!("{:x} t{:.3} lim {:.1} used {} q {:.1} tgt {:.1} floor {:.1} w {:.0} age {:.0} tight {} care {:.2} sp {} over {}", self as *const _ as usize & 0xfffff, now.0 as f64 / 1e9 % 1000.0, self.limit, self.used, self.queue * 1e3, target * 1e3, floor, wait * 1e3, self.age * 1e3, is_tight, care, is_spared, self.overload.is_proven());
        }
    }
}
fn fastrand_(now: Time) -> u64 {
    static N: std::sync::atomic::AtomicU64 = std::sync::atomic::AtomicU64::new(0);
    (N.fetch_add(1, std::sync::atomic::Ordering::Relaxed) ^ now.0).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40
}
