//! The policy of admission: how many calls may be open through one gate.
//!
//! A gate has no limit until most of its answers have shown *pressure* for a while: they have waited for a processor, have queued
//! in the network, or have lost many packets. It then follows FAST TCP. A bundle that left with `w` calls open asks for a limit of
//! `w * (its time with the queue at the target) / (its time)`. Below one step at a time, steps are spaced out, as in Swift.
//!
//! The target grows with the wait of the caller's own steps. So callers share a bottleneck by the age of their work, and delay or
//! loss that no gate can cure, such as heavy jitter, costs a load some waiting and not its rate.

use std::time::Duration;

use crate::MAX_TIMEOUT;
use crate::express::losses::Losses;
use crate::units::Time;

pub struct Knobs {pub few: f32, pub stale: f32, pub lpace: f32,pub batch: f32,pub room: f32,pub own: f32,pub lifo: f32,pub free: f32,pub cut: f32,pub run: f32,pub host: f32,pub net: f32,pub loss: f32,pub senior: f32,pub persist: f32,pub packets: f32,pub lapse: f32,pub patience: f32,pub calm: f32,pub brief: f32,pub queue: f32,pub busy: f32,pub lossw: f32,pub losss: f32,pub losse: f32,pub margin: f32,pub clear: f32,pub small: f32,pub probe: f32,pub a: f32,pub b: f32,pub c: f32,pub d: f32,pub e: f32,pub trace: f32,}
pub static K: std::sync::LazyLock<Knobs> = std::sync::LazyLock::new(|| {
 let get = |name: &str, default: f32| std::env::var(format!("LB_{name}")).ok().and_then(|it| it.parse().ok()).unwrap_or(default);
 Knobs {host: get("HOST", 0.05),net: get("NET", 0.1),loss: get("LOSS", 0.08),senior: get("SENIOR", 0.5),persist: get("PERSIST", 0.05),packets: get("PACKETS", 32.0),lapse: get("LAPSE", 1.5),patience: get("PATIENCE", 0.7),calm: get("CALM", 1.0),brief: get("BRIEF", 0.1),queue: get("QUEUE", 0.5),busy: get("BUSY", 6.0),lossw: get("LOSSW", 0.0),losss: get("LOSSS", 0.0),losse: get("LOSSE", 4.0),margin: get("MARGIN", 3.0),clear: get("CLEAR", 0.0),small: get("SMALL", 1.0),probe: get("PROBE", 2.0),a: get("A", 0.0),b: get("B", 1.0),c: get("C", 3.0),d: get("D", 6.0),e: get("E", 4.0),run: get("RUN", 3.0), cut: get("CUT", 0.5), free: get("FREE", 0.25), lifo: get("LIFO", 1.0), own: get("OWN", 1.0), room: get("ROOM", 1.0), batch: get("BATCH", 0.0), few: get("FEW", 4.0), stale: get("STALE", 0.0), lpace: get("LPACE", 0.0), trace: get("TRACE", 0.0),}});
pub fn secs(seconds: f32) -> Duration {
    Duration::from_secs_f32(seconds)
}

/// What an echo shows of one bundle. Times are in seconds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sample {
    pub calls: u32,
    /// How many calls were open through the gate when the bundle was made.
    pub ahead: u32,
    pub is_alone: bool, pub is_last: bool,
    /// From the bundle's departure until now.
    pub took: f32,
    /// The parts of that time for which it waited for a processor, and in the network's queues.
    pub in_hosts: f32,
    pub in_network: f32,
    pub in_handler: f32,
    pub losses: Losses,
    pub losses_since: Time,
    pub is_clean: bool,
}

#[derive(Debug, Default)]
pub struct Gate {
    pub open: u32,
    /// By how many calls those under pressure outnumber the others, and since when they have.
    votes: u32,
    pressed_since: Time,
    /// The share of recent packets that were lost.
    loss: f32,
    /// The mean of recent samples' delays, as a share of their targets.
    delay: f32,
    packets: f32, clean: u8, sampled_at: Time, excess: f32,
    limit: Option<Box<Limit>>,
}

#[derive(Debug)]
struct Limit {
    calls: f32,
    /// The least time from one step to the next, in seconds. It is zero unless one step at a time is too much.
    gap: f32,
    /// Only a bundle that left after this can show whether the gap is right.
    gap_set_at: Time,
    started_at: Time,
    /// When an answer last showed that the limit was needed.
    needed_at: Time,
    heard_at: Time,
    /// How long recent bundles took, without their handlers, in seconds.
    transit: f32, batch: f32,
    began: Time,
}

impl Gate {
    /// Takes an echo, while the oldest step at this gate has `waited` so long.
    #[inline]
    pub fn on_sample(&mut self, now: Time, sample: &Sample, waited: impl FnOnce() -> Option<Duration>) {
        let Losses { packets, lost } = sample.losses;
        self.packets += (f32::from(packets.min(64)) - self.packets) / 16.0;
        // An outage is reported all at once, and must count for little.
        self.excess = (self.excess + f32::from(lost).min(K.run) - K.loss * f32::from(packets)).clamp(0.0, 2.0 * K.d);
        let lost = (f32::from(lost) / self.packets.max(2.0)).min(K.c);
        self.loss += (lost - self.loss) / K.packets;
        self.delay += (sample.delay_pressure() - self.delay) / 8.0;
        self.clean = if lost > 0.0 || !sample.is_clean { 0 } else { self.clean.saturating_add(1) };
        self.sampled_at = now;
        if self.limit.is_none() && sample.delay_pressure() <= 1.0 && self.excess <= K.d {
            self.votes = self.votes.saturating_sub(sample.calls);
        } else {
            self.on_pressure(now, (sample, lost), waited());
        }
    }

    #[cold]
    fn on_pressure(&mut self, now: Time, (sample, lost): (&Sample, f32), waited: Option<Duration>) {
        self.limit.take_if(|limit| now >= limit.lapses_at());
        let (calls, was_open) = (sample.calls as f32, (sample.ahead + sample.calls) as f32);
        let window = match &self.limit {
            Some(limit) if limit.gap > 0.0 => (was_open * sample.took / limit.gap).min(1.0),
            Some(limit) => limit.calls,
            None => was_open,
        };
        // This lets a light caller bear more than a heavy one.
        let (lightness, wait) = (window.sqrt().recip().min(4.0), waited.unwrap_or_default().as_secs_f32());
        let tolerance = 1.0 + K.small * lightness + wait / K.senior;
        let bearable_loss = K.loss + K.lossw * lightness + K.losss * wait;
        let ratio = sample.ratio(tolerance);
        if self.votes == 0 {
            self.pressed_since = now;
        }
        self.votes = if ratio < 1.0 { self.votes.saturating_add(sample.calls) } else { self.votes.saturating_sub(sample.calls) };
        let Some(limit) = &mut self.limit else {
            if ratio < 1.0 && now - self.pressed_since >= secs(K.persist) || self.excess > K.d {
                let calls = if ratio < 1.0 { (if K.a > 0.0 { was_open.max(self.open as f32) } else { was_open }) * ratio } else { self.open as f32 * K.cut }.max(1.0);
                self.limit = Some(Box::new(Limit { calls, gap: 0.0, gap_set_at: now, started_at: Time(0), needed_at: now, heard_at: now, transit: 0.0, batch: 0.0, began: now }));
            }
            return;
        };
        let lost = if sample.losses_since < limit.began && K.stale > 0.0 { 0.0 } else { lost };
 let by_delay = ratio;
        let ratio = if lost == 0.0 && self.loss < bearable_loss * K.free { ratio } else { ratio.min(1.0 + K.losse * (bearable_loss - lost)) };
        (limit.heard_at, self.votes) = (now, 0);
        if now - secs(sample.took) >= limit.began {
 limit.transit += (sample.took - sample.in_handler - limit.transit) / 8.0;
}
        if ratio < 1.0 || waited.is_some() {
            limit.needed_at = now;
        }
        if limit.gap > 0.0 || sample.is_alone && sample.is_last && (if K.lpace > 0.0 { ratio } else { by_delay }) < 1.0 && limit.calls <= was_open {
            let ratio = if K.lpace > 0.0 { ratio } else { by_delay };
            if now - secs(sample.took) >= limit.gap_set_at && sample.is_last && (sample.is_alone || ratio > 1.0) {
                let gap = if limit.gap > 0.0 { limit.gap } else { sample.took } / ratio.max(0.5);
                let is_needless = ratio > 1.0 && gap < sample.took * ratio;
                (limit.calls, limit.gap_set_at) = (1.0, now);
                limit.gap = if is_needless { 0.0 } else { gap.min(MAX_TIMEOUT.as_secs_f32()) };
            }
        } else if ratio < 1.0 || was_open * ratio.min(2.0) > limit.calls {
            limit.calls = (limit.calls + (was_open * ratio.min(2.0) - limit.calls) * (calls / limit.calls).min(0.5)).max(limit.calls / 2.0).max(1.0);
        }
    }

    pub fn describe(&self, now: Time) -> String {
        format!("o{} loss {:.2} {}", self.open, self.loss, self.limit.as_ref().filter(|it| now < it.lapses_at()).map_or(String::new(), |it| format!("L{:.1} gap {:.3}", it.calls, it.gap)))
    }

    /// Whether this peer has much less trouble than the `shared` gate's others, and so is not behind their bottleneck.
    pub fn is_clear(&self, now: Time) -> bool {
        K.clear > 0.0 && f32::from(self.clean) >= K.e && (self.open == 0 || now - self.sampled_at < secs(K.host * K.clear))
    }

    pub fn is_clean(&self, sample: &Sample) -> bool {
        sample.delay_pressure() < K.clear * self.delay.clamp(K.b, 1.0)
    }

    /// A step has passed.
    pub fn on_end(&mut self, calls: u32) {
        self.open -= calls;
    }

    pub fn on_step(&mut self, now: Time, batch: f32) {
        if let Some(limit) = &mut self.limit {
            limit.batch = if self.open as f32 >= limit.calls { batch } else { 0.0 };
            limit.started_at = now;
        }
    }

    /// When a step may pass, unless an answer comes first.
    pub fn opens_at(&self) -> Time {
        match &self.limit {
            None => Time(0),
            Some(limit) if self.open as f32 >= limit.calls * (1.0 - limit.batch) => limit.lapses_at(),
            Some(limit) => limit.started_at + secs(limit.gap),
        }
    }

    /// Until when it has a limit, unless an answer renews that.
    #[inline]
    pub fn limited_until(&self) -> Time {
        self.limit.as_ref().map_or(Time(0), |limit| limit.lapses_at())
    }

    /// How many calls may be open.
    pub fn window(&self) -> f32 {
        self.limit.as_ref().map_or(f32::INFINITY, |limit| limit.calls)
    }

    pub fn transit(&self) -> Duration {
        self.limit.as_ref().map_or(Duration::ZERO, |limit| secs(limit.transit.max(0.0)))
    }

    /// For how long it has owed an answer and had none.
    pub fn silence(&self, now: Time) -> Duration {
        self.limit.as_ref().filter(|_| self.open > 0).map_or(Duration::ZERO, |limit| now - limit.heard_at.max(limit.started_at))
    }
}

impl Limit {
    fn lapses_at(&self) -> Time {
        self.needed_at + secs(K.lapse + self.gap)
    }
}

impl Sample {
    /// Its delays as a share of their targets.
    #[inline]
    fn delay_pressure(&self) -> f32 {
        self.in_hosts / K.host + self.in_network / K.net
    }

    /// The time that it would have taken with its delays at so many times their targets, over the time that it took.
    fn ratio(&self, tolerance: f32) -> f32 {
        let delay = self.in_hosts + self.in_network;
        if delay == 0.0 {
            return f32::INFINITY;
        }
        let took = self.took.max(delay);
        (took - delay + delay * tolerance / self.delay_pressure()) / took
    }
}
