//! The policy of admission: how many calls may be open through one gate.

use std::time::Duration;

use crate::MAX_TIMEOUT;
use crate::express::losses::Losses;
use crate::units::Time;

pub struct Knobs {pub credits: f32, pub shared: f32,pub clip: f32, pub rtc: f32, pub nudge: f32, pub stick: f32, pub free: f32,pub rise2: f32, pub eps: f32,pub pl: f32, pub sl: f32, pub fast: f32, pub slow: f32, pub rise: f32, pub slope: f32,pub timed: f32, pub share: f32, pub most: f32,pub floor: f32,pub host: f32,pub net: f32,pub loss: f32,pub calmloss: f32,pub veno: f32,pub cap: f32,pub senior: f32,pub persist: f32,pub lapse: f32,pub patience: f32,pub calm: f32,pub brief: f32,pub queue: f32,pub batch: f32,pub busy: f32,pub few: f32,pub losss: f32,pub losse: f32,pub clear: f32,pub e: f32,pub small: f32,pub probe: f32,pub d: f32,pub run: f32,pub cut: f32,pub c: f32,pub duty: f32,pub lifo: f32,pub room: f32,pub predict: f32,pub late: f32,pub a: f32,pub b: f32,pub trace: f32,}
pub static K: std::sync::LazyLock<Knobs> = std::sync::LazyLock::new(|| {
 let get = |name: &str, default: f32| std::env::var(format!("LB_{name}")).ok().and_then(|it| it.parse().ok()).unwrap_or(default);
 Knobs {host: get("HOST", 0.05),net: get("NET", 0.1),loss: get("LOSS", 0.08),calmloss: get("CALMLOSS", 0.35),veno: get("VENO", 0.04),cap: get("CAP", 0.3),senior: get("SENIOR", 1.0),persist: get("PERSIST", 0.05),lapse: get("LAPSE", 1.5),patience: get("PATIENCE", 0.65),calm: get("CALM", 1.0),brief: get("BRIEF", 0.1),queue: get("QUEUE", 1.0),batch: get("BATCH", 0.5),busy: get("BUSY", 6.0),few: get("FEW", 4.0),losss: get("LOSSS", 0.15),losse: get("LOSSE", 4.0),clear: get("CLEAR", 0.33),e: get("E", 4.0),small: get("SMALL", 1.0),probe: get("PROBE", 2.0),d: get("D", 3.0),run: get("RUN", 3.0),cut: get("CUT", 0.7),c: get("C", 3.0),duty: get("DUTY", 4.0),lifo: get("LIFO", 1.0),room: get("ROOM", 1.0),predict: get("PREDICT", 0.0),late: get("LATE", 1.0),a: get("A", 0.0),b: get("B", 0.0),floor: get("FLOOR", 1.25), timed: get("TIMED", 0.0), share: get("SHARE", 1.0), most: get("MOST", 0.3), pl: get("PL", 1.0), sl: get("SL", 2.0), fast: get("FAST", 0.25), slow: get("SLOW", 2.0), rise: get("RISE", 2.0), slope: get("SLOPE", 0.0), rise2: get("RISE2", 1.5), eps: get("EPS", 0.01), clip: get("CLIP", 0.2), rtc: get("RTC", 1.0), nudge: get("NUDGE", 4.0), stick: get("STICK", 100.0), free: get("FREE", 0.0), credits: get("CREDITS", 0.0), shared: get("SHARED", 1.0), trace: get("TRACE", 0.0),}});
pub fn secs(seconds: f32) -> Duration { Duration::from_secs_f32(seconds) }

/// What an echo shows of some calls of one bundle. Times are in seconds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sample {
    pub calls: u32,
    /// How many calls were open through the gate when these left, with these, but no more than its limit then.
    pub window: f32,
    /// No earlier bundle of ours was open at their peer, so their wait is not their own step's doing.
    pub is_first: bool,
    /// From their departure until now.
    pub took: f32,
    pub repairs: f32,
    /// The parts of that time for which they waited for a processor, and in the network's queues.
    pub in_hosts: f32,
    pub in_network: f32,
    /// In their channel, since its last sample.
    pub losses: Losses,
}

#[derive(Debug, Default)]
pub struct Gate {
    pub open: u32,
    /// By how many calls the delayed ones outnumber the others, and since when they have.
    votes: u32,
    delayed_since: Time,
    /// Page's cumulative sum of the losses beyond the bearable share.
    excess_loss: f32,
    /// The means of recent samples' pressure and packets.
    pressure: f32,
    packets: f32,
    limit: Option<Box<Limit>>,
}

#[derive(Debug)]
struct Limit {
    calls: f32,
    /// How long calls take with their delay at its target, in seconds.
    round_trip: f32,
    /// When the latest step started, and how many calls it had here.
    started_at: Time,
    step_calls: f32,
    /// The share of `calls` below which the gate opens again.
    opens_below: f32,
    /// When an answer last came, and when one last showed that the limit was needed.
    heard_at: Time,
    needed_at: Time,
}

impl Gate {
    /// Takes an echo. `waited` gives the wait of the oldest step at this gate, if it has a queue.
    #[inline]
    pub fn on_sample(&mut self, now: Time, sample: &Sample, waited: impl FnOnce() -> Option<Duration>) {
        let (pressure, packets) = (sample.pressure(), f32::from(sample.losses.packets));
        self.pressure += (pressure.min(K.clip) - self.pressure) / 8.0;
        self.packets += (packets.min(64.0) - self.packets) / 16.0;
        // An outage is reported all at once, and must count for little.
        let excess = f32::from(sample.losses.lost).min(K.run) - self.bearable_loss() * packets;
        self.excess_loss = (self.excess_loss + excess).clamp(0.0, 2.0 * K.d);
        if self.limit.is_none() && pressure <= 1.0 && self.excess_loss <= K.d {
            self.votes = self.votes.saturating_sub(sample.calls);
        } else {
            self.limit.take_if(|limit| now >= limit.lapses_at());
            match self.limit {
                None => self.consider_limit(now, sample),
                Some(_) => self.adjust_limit(now, sample, waited()),
            }
        }
    }

    fn bearable_loss(&self) -> f32 {
        K.loss + (K.calmloss - K.loss) * (1.0 - self.pressure / K.veno).max(0.0)
    }

    #[cold]
    fn consider_limit(&mut self, now: Time, sample: &Sample) {
        let ratio = sample.ratio(0.0);
        if self.votes == 0 {
            self.delayed_since = now;
        }
        self.votes = self.votes.saturating_add_signed(sample.calls.cast_signed() * if ratio < 1.0 { 1 } else { -1 });
        let calls = match ratio < 1.0 && now - self.delayed_since >= secs(K.persist) {
            true => sample.window.max(if K.a > 0.0 { self.open as f32 } else { 0.0 }) * ratio,
            false if self.excess_loss > K.d => self.open as f32 * K.cut,
            false => return,
        };
        let (round_trip, started_at) = ((sample.took * ratio.min(1.0) - sample.repairs).max(0.0), Time(0));
        let limit = Limit { calls: calls.max(1.0), round_trip, started_at, step_calls: 0.0, opens_below: 1.0, heard_at: now, needed_at: now };
        (self.limit, self.votes) = (Some(Box::new(limit)), 0);
    }

    #[cold]
    fn adjust_limit(&mut self, now: Time, sample: &Sample, waited: Option<Duration>) {
        let wait = waited.unwrap_or_default().as_secs_f32();
        let lost = (f32::from(sample.losses.lost) / self.packets.max(2.0)).min(K.c);
        let by_loss = if self.excess_loss > 0.0 { 1.0 + K.losse * (self.bearable_loss() + K.losss * wait - lost) } else { 2.0 };
        let by_delay = sample.ratio((wait * K.senior).min(K.cap + K.slope * wait));
        let Some(limit) = &mut self.limit else { return };
        let one_step = limit.calls.min(limit.step_calls);
        let mut wanted = sample.window * by_delay.min(2.0);
        if !sample.is_first {
            wanted = wanted.max(one_step);
        }
        let (wanted, ratio) = (wanted.min(sample.window * by_loss), by_delay.min(by_loss));
        let gain = (sample.calls as f32 / limit.calls.max(limit.step_calls)).min(0.5);
        let gain = if by_loss < 1.0 { gain.max(K.timed * (now - limit.heard_at).as_secs_f32() / limit.round_trip.max(1e-3)).min(0.5) } else { gain };
        limit.round_trip += gain * ((sample.took * by_delay.min(1.0) - sample.repairs).clamp(0.0, if K.rtc > 0.0 { 3.0 * limit.round_trip + 1e-3 } else { 9.0 }) - limit.round_trip);
        if ratio < 1.0 || wanted > limit.calls {
            let least = if by_delay < 1.0 { limit.step_calls.max(1.0) * (limit.round_trip / MAX_TIMEOUT.as_secs_f32()).clamp(1e-3, 1.0) } else { limit.calls.min(limit.step_calls.max(1.0) / K.duty) };
            limit.calls = (limit.calls + gain * (wanted - limit.calls)).max(limit.calls / 2.0).max(least);
        }
        limit.heard_at = now;
        if ratio < 1.0 || waited.is_some() {
            limit.needed_at = now;
        }
    }

    /// TRIAL: the server's word replaces the law.
    pub fn on_credit(&mut self, now: Time, calls: f32, round_trip: f32) {
        let limit = self.limit.get_or_insert_with(|| Box::new(Limit { calls, round_trip, started_at: Time(0), step_calls: 0.0, opens_below: 1.0, heard_at: now, needed_at: now }));
        (limit.calls, limit.round_trip, limit.heard_at, limit.needed_at) = (calls.max(0.01), round_trip.min(K.credits), now, now);
    }

    pub fn describe(&self, now: Time) -> String {
        format!("o{} x{:.1} {}", self.open, self.excess_loss, self.limit.as_ref().filter(|it| now < it.lapses_at()).map_or(String::new(), |it| format!("L{:.1} rt {:.3} gap {:.3}", it.calls, it.round_trip, it.gap().as_secs_f32())))
    }

    /// A call starts, with others of its step if it is not the first.
    pub fn on_call(&mut self, now: Time, is_first: bool, batch: f32) {
        if let Some(limit) = &mut self.limit {
            (limit.started_at, limit.step_calls) = (now, if is_first { 1.0 } else { limit.step_calls + 1.0 });
            limit.opens_below = if self.open as f32 >= limit.calls { 1.0 - batch } else { 1.0 };
        }
    }

    /// When a step may pass, unless an answer comes first.
    pub fn opens_at(&self) -> Time {
        match &self.limit {
            None => Time(0),
            Some(limit) if self.open as f32 >= limit.calls * limit.opens_below => limit.lapses_at().min(limit.heard_at.max(limit.started_at) + secs(K.nudge * (limit.round_trip + 0.005)).max(limit.gap())),
            Some(limit) => limit.started_at + limit.gap(),
        }
    }

    /// Until when it has a limit, unless an answer renews that.
    #[inline]
    pub fn limited_until(&self) -> Time {
        self.limit.as_ref().map_or(Time(0), |limit| limit.lapses_at())
    }

    pub fn step_calls(&self) -> f32 {
        self.limit.as_ref().map_or(0.0, |limit| limit.step_calls)
    }

    pub fn round_trip(&self) -> f32 {
        self.limit.as_ref().map_or(0.0, |limit| (limit.round_trip * K.floor.max(K.share * self.open as f32 / limit.calls.max(1.0))).min(K.most))
    }

    /// How many calls may be open.
    #[inline]
    pub fn window(&self) -> f32 {
        self.limit.as_ref().map_or(f32::INFINITY, |limit| limit.calls)
    }

    /// For how long it has owed an answer and had none.
    pub fn silence(&self, now: Time) -> Duration {
        self.limit.as_ref().filter(|_| self.open > 0).map_or(Duration::ZERO, |limit| now - limit.heard_at.max(limit.started_at))
    }
}

impl Limit {
    /// The least time from the latest step to the next.
    fn gap(&self) -> Duration {
        if self.step_calls <= self.calls { Duration::ZERO } else { secs(self.round_trip * self.step_calls / self.calls).min(MAX_TIMEOUT) }
    }

    fn lapses_at(&self) -> Time {
        self.needed_at + secs(K.lapse) + self.gap()
    }
}

impl Sample {
    /// Its delays as a share of their targets.
    #[inline]
    pub fn pressure(&self) -> f32 {
        self.in_hosts / K.host + self.in_network / K.net
    }

    /// The time that it would have taken with its delay so many seconds above the target, over the time that it took.
    fn ratio(&self, allowance: f32) -> f32 {
        let delay = self.in_hosts + self.in_network;
        if delay == 0.0 {
            return f32::INFINITY;
        }
        // The second term lets a light caller bear more than a heavy one.
        let target = delay / self.pressure() * (1.0 + K.small * self.window.sqrt().recip().min(4.0)) + allowance;
        let took = self.took.max(delay);
        (took - delay + target) / took
    }
}
