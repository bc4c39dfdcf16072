//! Policy: when the next burst of data may leave, and how long it may be (rule G9).
//!
//! A short call of ours waits in the NIC behind whatever bulk is already there. So bursts are paced just under the
//! link's rate, leave room for what the express lane sends, and are small while that lane is active.

use std::time::Duration;

use crate::MAX_BATCH_BYTES;
use crate::bulk::pacer::Pacer;
use crate::units::{Rate, Time};

/// Bursts are paced at this part of the link's rate, so that any queue in front of the link drains.
pub(super) const PACE_PART: f64 = 0.995;
/// The link's time that a small burst takes: the most that a short call of ours then waits behind our own bulk.
const SMALL_BURST: Duration = Duration::from_micros(18);
/// Otherwise a burst is a full batch, unless the link is so slow that it would take longer than this.
const LONG_BURST: Duration = Duration::from_micros(55);
/// Small bursts cost every hop several times the work of full ones. So they are used only for a while after the
/// express lane has had to share the link with bulk. That is this long at least,
const SMALL_FOR: Duration = Duration::from_millis(1);
/// and as long again for every this many bytes that it sent, since steps are many bytes with long gaps between,
const SMALL_FOR_BYTES: usize = 2_048;
/// but no longer than this.
const MAX_SMALL_FOR: Duration = Duration::from_millis(20);
/// The next burst is made this long before the link needs it.
const LEAD: Duration = Duration::from_micros(3);
/// However much the express lane sends, it delays a burst by at most this many small bursts' time.
const MAX_YIELD_BURSTS: u32 = 16;

#[derive(Debug, Default)]
pub(super) struct Bursts {
    pacer: Pacer,
    /// When the latest burst left.
    began_at: Time,
    small_until: Time,
}

impl Bursts {
    /// When the next burst may leave.
    pub fn next_at(&self) -> Time {
        self.pacer.ready_at(LEAD)
    }

    /// Begins a burst, and returns about how many bytes it may have on a `link` of this rate.
    pub fn begin(&mut self, now: Time, link: Option<Rate>) -> usize {
        self.began_at = now;
        let burst = if now < self.small_until { SMALL_BURST } else { LONG_BURST };
        link.map_or(MAX_BATCH_BYTES, |rate| rate.bytes_in(burst))
    }

    /// Whether the latest burst is so recent that the next grant is probably just about to come.
    pub fn are_flowing(&self, now: Time) -> bool {
        now < self.began_at + LONG_BURST * 4
    }

    /// Bulk has put `wire_bytes` on the link.
    pub fn on_sent(&mut self, now: Time, wire_bytes: usize, pace: Rate) {
        self.pacer.charge(now, wire_bytes, pace);
    }

    /// The express lane has. Bulk leaves it that much of the link, but never starves for it.
    pub fn on_express_traffic(&mut self, now: Time, wire_bytes: usize, pace: Rate, mtu: usize) {
        let earned = SMALL_FOR.mul_f64(wire_bytes as f64 / SMALL_FOR_BYTES as f64);
        self.small_until = (self.small_until.max(now) + earned).clamp(now + SMALL_FOR, now + MAX_SMALL_FOR);
        let burst = SMALL_BURST.max(pace.time_for(mtu));
        // What bulk itself owes, for nudges that did not wait, is in the link's queue and cannot be forgiven.
        let owed_until = self.pacer.ready_at(Duration::ZERO);
        self.pacer.charge(now, wire_bytes, pace);
        self.pacer.forgive_beyond(owed_until.max(self.began_at + burst * MAX_YIELD_BURSTS));
    }
}
