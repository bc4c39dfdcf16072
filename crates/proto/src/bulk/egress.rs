//! The host's own link, which all partitions and the express lane send through (rule G8).
//!
//! A short call waits in the NIC behind whatever bulk is already there. So where the link's rate is known, bulk is
//! paced just under it, leaves room for what others send, and goes in small bursts while the express lane is active.
//! Threads share its clocks without a lock. A race between them costs at most one burst too many in the NIC.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use super::fairness::{FAIRNESS_BURST, fairness_gap, presumed_rate, shortest_gap};
use super::identity::Identity;
use super::ledger::Ledger;
use super::plan::{PLAN_EVERY, SharedPlans};
use super::reassembler::SharedMessage;
use super::registry::Registry;
use super::source::Source;
use crate::config::Config;
use crate::units::{Rate, Time};
use crate::wire::Transmit;

/// Bulk is paced at this part of the link's rate, so that any queue in front of the link drains.
const PACE: f64 = 0.995;
/// The link's time that a burst takes: a full batch at 10 Gbit/s, and a third of that beside short calls.
const BURST: Duration = Duration::from_micros(55);
const SMALL_BURST: Duration = Duration::from_micros(18);
/// Small bursts cost every hop more work, so they end this long after the express lane last sent.
const SMALL_FOR: Duration = Duration::from_millis(5);
/// However much others send, they delay bulk by at most this many bursts' time.
const MAX_YIELD_BURSTS: u32 = 6;
/// The next burst is made at least this long before the link needs it, and earlier by as much as threads wake late.
const LEAD: Duration = Duration::from_micros(3);
const MAX_LEAD: Duration = Duration::from_micros(100);
/// On a slow link that is less than a packet's time, so a thread that is later still may make up for this many bytes.
const CATCH_UP_BYTES: usize = 24 << 10;

/// The state of the link that an endpoint sends through.
#[derive(Debug)]
pub struct Egress {
    pace: Option<Rate>,
    max_yield: Duration,
    /// When the link will have sent all that it was given.
    idle_at: AtomicU64,
    /// The same, as it was just after the latest burst of bulk.
    burst_ends_at: AtomicU64,
    small_until: AtomicU64,
    /// How late threads have been for their bursts. With a figure each, the one that began earliest would take every turn.
    lateness_ns: AtomicU64,
    /// When the next chunk may leave at a priority that its receiver chose.
    fairness_at: AtomicU64,
    /// How many messages all partitions are sending. Their fairness grants share that clock.
    messages: AtomicUsize,
    meter: Meter,
    /// The sends of the express lane that have carried a head, since the scheduler last asked.
    heads: AtomicUsize,
    pub(super) plans: SharedPlans,
    pub(super) leaving: Registry<(Identity, Arc<Source>)>,
    pub(super) arriving: Registry<SharedMessage>,
    /// What became of the messages that took the link, either way.
    pub ledger: Arc<Ledger>,
}

/// The most that the link has carried in a plan's time, since it last had no messages.
#[derive(Debug, Default)]
struct Meter {
    began: AtomicU64,
    bytes: AtomicUsize,
    most_bytes: AtomicUsize,
}

impl Meter {
    fn add(&self, now: Time, bytes: usize) {
        if now >= Time(self.began.load(Relaxed)) + PLAN_EVERY {
            self.began.store(now.0, Relaxed);
            self.most_bytes.fetch_max(self.bytes.swap(0, Relaxed), Relaxed);
        }
        self.bytes.fetch_add(bytes, Relaxed);
    }

    fn rate(&self) -> Rate {
        Rate::of(self.most_bytes.load(Relaxed), PLAN_EVERY)
    }
}

impl Egress {
    /// An idle link.
    pub fn new(config: &Config) -> Self {
        let pace = config.link.map(|link| link.times(PACE));
        let max_yield = MAX_YIELD_BURSTS * pace.map_or(BURST, |pace| BURST.max(pace.time_for(config.mtu)));
        let (idle_at, burst_ends_at, small_until, lateness_ns, fairness_at, messages, meter, plans) =
            Default::default();
        Self {
            pace,
            max_yield,
            idle_at,
            burst_ends_at,
            small_until,
            lateness_ns,
            fairness_at,
            messages,
            meter,
            heads: AtomicUsize::new(0),
            plans,
            leaving: Registry::new(),
            arriving: Registry::new(),
            ledger: Arc::default(),
        }
    }

    /// Learns that the express lane has just put `wire_bytes` on the link.
    pub fn handle_express_traffic(&self, now: Time, wire_bytes: usize) {
        self.small_until.store((now + SMALL_FOR).0, Relaxed);
        self.handle_control_traffic(now, wire_bytes);
    }

    /// Takes any send of the express lane.
    pub fn count_heads(&self, transmit: &Transmit) {
        self.heads.fetch_add(transmit.has_head.into(), Relaxed);
    }

    pub(super) fn take_heads(&self) -> usize {
        self.heads.swap(0, Relaxed)
    }

    /// Learns that grants have taken `wire_bytes` of the link.
    pub fn handle_control_traffic(&self, now: Time, wire_bytes: usize) {
        let limit = Time(self.burst_ends_at.load(Relaxed)) + self.max_yield;
        if now < limit {
            self.charge(now, wire_bytes, limit);
        }
    }

    pub(super) fn on_message_began(&self) {
        if self.messages.fetch_add(1, Relaxed) == 0 {
            self.meter.bytes.store(0, Relaxed);
            self.meter.most_bytes.store(0, Relaxed);
        }
    }

    /// How many messages all partitions are sending.
    pub(super) fn messages(&self) -> usize {
        self.messages.load(Relaxed)
    }

    pub(super) fn on_message_ended(&self) {
        self.messages.fetch_sub(1, Relaxed);
    }

    pub(super) fn on_burst(&self, now: Time, wire_bytes: usize) {
        if self.pace.is_none() {
            self.meter.add(now, wire_bytes);
        }
        self.burst_ends_at.store(self.charge(now, wire_bytes, Time::NEVER).0, Relaxed);
    }

    fn charge(&self, now: Time, wire_bytes: usize, limit: Time) -> Time {
        let Some(pace) = self.pace else { return Time(0) };
        let after =
            |idle_at: u64| (Time(idle_at).max(now) + pace.time_for(wire_bytes)).min(limit).0.max(idle_at);
        let (Ok(before) | Err(before)) = self.idle_at.fetch_update(Relaxed, Relaxed, |at| Some(after(at)));
        Time(after(before))
    }

    /// Learns that a `run` of fairness chunks has left, and whether they were overdue.
    pub(super) fn on_fairness_chunks(&self, now: Time, run: &Transmit, is_overdue: bool) {
        let link = self.pace.unwrap_or_else(|| presumed_rate(None, Some(self.meter.rate())));
        let bytes = run.wire_bytes() / run.packets();
        let gap = match is_overdue {
            true => shortest_gap(link, bytes),
            false => fairness_gap(link, bytes, self.messages()),
        };
        self.fairness_at.fetch_max((now - FAIRNESS_BURST).0, Relaxed);
        self.fairness_at.fetch_add(gap.as_nanos() as u64 * run.packets() as u64, Relaxed);
    }

    pub(super) fn fairness_at(&self) -> Time {
        Time(self.fairness_at.load(Relaxed))
    }

    pub(super) fn next_burst_at(&self) -> Time {
        Time(self.idle_at.load(Relaxed)) - self.lead()
    }

    /// Learns that a thread came for its burst so `late`. Returns how much of that it may make up for.
    pub(super) fn on_waking(&self, late: Duration) -> Duration {
        let late_ns = late.min(MAX_LEAD).as_nanos() as u64;
        self.lateness_ns.store((7 * self.lateness_ns.load(Relaxed) + late_ns) / 8, Relaxed);
        let catch_up = self.pace.map_or(Duration::ZERO, |pace| pace.time_for(CATCH_UP_BYTES));
        late.min(catch_up).saturating_sub(2 * MAX_LEAD)
    }

    fn lead(&self) -> Duration {
        MAX_LEAD.min(LEAD + 2 * Duration::from_nanos(self.lateness_ns.load(Relaxed)))
    }

    /// Whether the express lane has sent lately.
    pub(super) fn has_short_calls(&self, now: Time) -> bool {
        now.0 < self.small_until.load(Relaxed)
    }

    /// About how long the next burst may be, if its thread's queue limit `allows` so many bytes.
    pub(super) fn burst_bytes(&self, now: Time, allows: usize) -> usize {
        let burst = if self.has_short_calls(now) { SMALL_BURST } else { BURST };
        match self.pace {
            // A burst lasts until a thread can have woken for the one after.
            Some(pace) => allows.min(pace.bytes_in(burst.max(self.lead()))),
            // Threads that share a full link each have a low limit. Bursts of 5 KB would keep all of their cores busy.
            None => allows.max(self.meter.rate().bytes_in(BURST / 2)),
        }
    }
}
