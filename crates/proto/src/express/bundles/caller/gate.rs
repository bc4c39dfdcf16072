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

pub struct Knobs {
    pub host: f32,
    pub net: f32,
    pub loss: f32,
    pub senior: f32,
    pub persist: f32,
    pub packets: f32,
    pub lapse: f32,
    pub patience: f32,
    pub calm: f32,
    pub brief: f32,
    pub queue: f32,
    pub busy: f32,
    pub x: [f32; 10],
}
pub static K: std::sync::LazyLock<Knobs> = std::sync::LazyLock::new(|| {
    let get = |name: &str, default: f32| {
        std::env::var(format!("LB_{name}")).ok().and_then(|it| it.parse().ok()).unwrap_or(default)
    };
    Knobs {
        host: get("HOST", 0.05),
        net: get("NET", 0.1),
        loss: get("LOSS", 0.1),
        senior: get("SENIOR", 0.5),
        persist: get("PERSIST", 0.05),
        packets: get("PACKETS", 64.0),
        lapse: get("LAPSE", 1.5),
        patience: get("PATIENCE", 0.7),
        calm: get("CALM", 0.5),
        brief: get("BRIEF", 0.2),
        queue: get("QUEUE", 0.5),
        busy: get("BUSY", 6.0),
        x: std::array::from_fn(|i| get(&format!("X{i}"), 0.0)),
    }
});
pub fn secs(seconds: f32) -> Duration {
    Duration::from_secs_f32(seconds)
}

/// What an echo shows of one bundle. Times are in seconds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sample {
    pub calls: u32,
    /// How many calls were open through the gate when the bundle was made.
    pub ahead: u32,
    /// From the bundle's departure until now.
    pub took: f32,
    /// The parts of that time for which it waited for a processor, and in the network's queues.
    pub in_hosts: f32,
    pub in_network: f32,
    pub losses: Losses,
}

#[derive(Debug, Default)]
pub struct Gate {
    pub open: u32,
    /// By how many calls those under pressure outnumber the others, and since when they have.
    votes: u32,
    pressed_since: Time,
    /// The share of recent packets that were lost.
    loss: f32,
    limit: Option<Box<Limit>>,
}

#[derive(Debug)]
struct Limit {
    calls: f32,
    /// The least time from one step to the next, in seconds. It is zero unless one step at a time is too much.
    gap: f32,
    started_at: Time,
    /// When an answer last showed pressure.
    pressed_at: Time,
    /// The latest wait for a processor, in seconds.
    in_hosts: f32,
    heard_at: Time,
}

impl Gate {
    /// Takes an echo, while the oldest step at this gate has `waited` so long.
    #[inline]
    pub fn on_sample(&mut self, now: Time, sample: &Sample, waited: impl FnOnce() -> Duration) {
        let Losses { packets, lost } = sample.losses;
        // An outage is reported all at once, and must count as little as one lost bundle.
        let weight = f32::from(packets.min(8)) / K.packets;
        self.loss += weight * (f32::from(lost) / f32::from(packets.max(lost).max(1)) - self.loss);
        if self.limit.is_none() && sample.delay_pressure() <= 1.0 && self.loss <= K.loss {
            self.votes = self.votes.saturating_sub(sample.calls);
        } else {
            self.on_pressure(now, sample, waited());
        }
    }

    #[cold]
    fn on_pressure(&mut self, now: Time, sample: &Sample, waited: Duration) {
        self.limit.take_if(|limit| now >= limit.lapses_at());
        let (calls, was_open) = (sample.calls as f32, (sample.ahead + sample.calls) as f32);
        let window = match &self.limit {
            Some(limit) if limit.gap > 0.0 => (calls * sample.took / limit.gap).min(1.0),
            Some(limit) => limit.calls,
            None => was_open,
        };
        // The second term lets a light caller bear more than a heavy one.
        let tolerance = 1.0 + window.sqrt().recip().min(4.0) + waited.as_secs_f32() / K.senior;
        let ratio = sample.ratio(tolerance).min((tolerance * K.loss / self.loss).max(0.5)).min(2.0);
        if self.votes == 0 {
            self.pressed_since = now;
        }
        self.votes = if ratio < 1.0 {
            self.votes.saturating_add(sample.calls)
        } else {
            self.votes.saturating_sub(sample.calls)
        };
        let Some(limit) = &mut self.limit else {
            if ratio < 1.0 && now - self.pressed_since >= secs(K.persist) {
                let calls = (was_open * ratio).max(1.0);
                self.limit = Some(Box::new(Limit {
                    calls,
                    gap: 0.0,
                    started_at: Time(0),
                    pressed_at: now,
                    in_hosts: sample.in_hosts,
                    heard_at: now,
                }));
            }
            return;
        };
        (limit.in_hosts, limit.heard_at) = (sample.in_hosts, now);
        if ratio < 1.0 {
            (limit.pressed_at, self.votes) = (now, 0);
        }
        if sample.ahead == 0 && (limit.gap > 0.0 || ratio < 1.0 && limit.calls <= calls) {
            let gap = if limit.gap > 0.0 { limit.gap } else { sample.took } / ratio.sqrt();
            (limit.calls, limit.gap) = (
                1.0,
                if ratio > 1.0 && gap < sample.took { 0.0 } else { gap.min(MAX_TIMEOUT.as_secs_f32()) },
            );
        } else if limit.gap == 0.0 && (ratio < 1.0) == (was_open * ratio < limit.calls) {
            limit.calls =
                (limit.calls + (was_open * ratio - limit.calls) * (calls / limit.calls).min(0.5)).max(1.0);
        }
    }

    /// A step has passed.
    pub fn on_step(&mut self, now: Time) {
        if let Some(limit) = &mut self.limit {
            limit.started_at = now;
        }
    }

    /// When a step may pass, unless an answer comes first.
    pub fn opens_at(&self) -> Time {
        match &self.limit {
            None => Time(0),
            Some(limit) if self.open as f32 >= limit.calls => limit.lapses_at(),
            Some(limit) => limit.started_at + secs(limit.gap),
        }
    }

    /// Until when it has a limit, unless an answer renews that.
    #[inline]
    pub fn limited_until(&self) -> Time {
        self.limit.as_ref().map_or(Time(0), |limit| limit.lapses_at())
    }

    /// Keeps the limit as if an answer had shown pressure.
    pub fn keep_limit(&mut self, now: Time) {
        if let Some(limit) = &mut self.limit {
            limit.pressed_at = limit.pressed_at.max(now.min(limit.heard_at));
        }
    }

    /// How many calls may be open.
    pub fn window(&self) -> f32 {
        self.limit.as_ref().map_or(f32::INFINITY, |limit| limit.calls)
    }

    /// For how long it has owed an answer and had none.
    pub fn silence(&self, now: Time) -> Duration {
        self.limit
            .as_ref()
            .filter(|_| self.open > 0)
            .map_or(Duration::ZERO, |limit| now - limit.heard_at.max(limit.started_at))
    }

    /// How long calls have lately waited for a processor, if that has lasted.
    #[inline]
    pub fn stated_wait(&self, now: Time) -> Duration {
        self.limit
            .as_ref()
            .filter(|limit| now < limit.lapses_at())
            .map_or(Duration::ZERO, |limit| secs(limit.in_hosts))
    }
}

impl Limit {
    fn lapses_at(&self) -> Time {
        self.pressed_at + secs(K.lapse + 2.0 * self.gap)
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
