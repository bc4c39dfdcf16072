//! What a caller knows of one server's clock, so that it can state deadlines on it (rule D4).
//!
//! A reading is taken before it leaves the server, so the server's clock shows at least that when it is read here. A deadline that is
//! worked out from it is thus never late, and is early by the time that the reading took to come.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::time::Duration;

use crate::units::Time;

/// A reading older than this makes way for any new one, since the server's clock may have stood still meanwhile.
const KEPT_FOR: Duration = Duration::from_secs(1);
/// A recent one makes way only for one that is better by so many nanoseconds, so that shards do not contend for it.
const WORTHWHILE_NS: i64 = 50_000;
/// The server's clock is taken to lose one part in so many, which is twice what NTP's slewing can do.
const DRIFT_PARTS: u64 = 1_000;

/// The recent reading that came soonest, to any shard.
pub struct ServerClock {
    /// How far that was ahead of our own [slowed] time, in nanoseconds.
    lead: AtomicI64,
    read_at: AtomicU64,
    began_by: AtomicU64,
}

impl ServerClock {
    pub fn new(now: Time, reading: Time) -> Self {
        Self { lead: lead(now, reading).into(), read_at: now.0.into(), began_by: start(now, reading).into() }
    }

    /// Takes a reading that reached this host at `arrived_at`. The kernel's word on that is believed only as far as the reading
    /// before bears it out, since its clock may have been set meanwhile.
    #[inline]
    pub fn on_reading(&self, (now, arrived_at): (Time, Time), reading: Time) {
        let kept = self.lead.load(Relaxed);
        let lead = lead(now, reading).max(kept.min(lead(arrived_at, reading)));
        if lead > kept.saturating_add(WORTHWHILE_NS) || now >= Time(self.read_at.load(Relaxed)) + KEPT_FOR {
            self.lead.store(lead, Relaxed);
            self.read_at.store(now.0, Relaxed);
            self.began_by.fetch_min(start(now, reading), Relaxed);
        }
    }

    /// The latest time of ours at which the server can have begun.
    #[inline]
    pub fn began_by(&self) -> Time {
        Time(self.began_by.load(Relaxed))
    }

    /// The least that the server's clock shows at this time of ours, which is not before the reading.
    #[inline]
    pub fn at(&self, time: Time) -> Time {
        Time(slowed(time).saturating_add_signed(self.lead.load(Relaxed)))
    }
}

/// A server's clock begins with the server.
fn start(now: Time, reading: Time) -> u64 {
    now.0.saturating_sub(reading.0)
}

fn slowed(time: Time) -> u64 {
    time.0 - time.0 / DRIFT_PARTS
}

fn lead(now: Time, reading: Time) -> i64 {
    reading.0.checked_signed_diff(slowed(now)).unwrap_or(i64::MAX)
}
