//! Policy: when messages that seem late prove that the link is overloaded (rule A3).
//!
//! A link is slow for a moment whenever a thread is late, or a budget is still growing. So a plan has to stay late
//! for a while, with the link full, before anything is refused. Once something has been, more need no new proof.

use std::time::Duration;

use crate::units::Time;

/// For how long the link must be seen full, and still too slow, before anything is refused.
const MIN_PROOF: Duration = Duration::from_millis(100);
/// Where round trips are long, the proof takes longer, since until then it may be the budget that is slow. It takes
/// this many base round trips,
const PROOF_ROUND_TRIPS: u32 = 250;
/// and this many times the delay that queues add to a grant, which our own sending may have lengthened,
const PROOF_QUEUEING_DELAYS: u32 = 64;
/// but never more than this.
const MAX_PROOF: Duration = Duration::from_millis(500);
/// One plan adds at most this to the proof. A longer gap before it was a pause of this thread, not a slow link.
const MAX_PROOF_A_PLAN: Duration = Duration::from_millis(25);
/// For this long after a refusal the overload is taken to go on.
const LINGERS: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub(super) struct Overload {
    planned_at: Time,
    /// For how long the link has been full since a plan last fitted, or something was refused.
    late_for: Duration,
    refusing_until: Time,
    contested_until: Time,
}

impl Overload {
    /// Takes whether a new plan is late at the recent rate, and whether the link has been full since the last one.
    pub fn on_plan(&mut self, now: Time, is_late: bool, link_was_full: bool) {
        let since_last = now - std::mem::replace(&mut self.planned_at, now);
        if !is_late {
            self.late_for = Duration::ZERO;
        } else if link_was_full {
            self.late_for += since_last.min(MAX_PROOF_A_PLAN);
        }
    }

    /// Whether plans have been late for so long that a better rate would have shown by now, on paths with this
    /// base round trip to which queues add `queueing`.
    pub fn is_proved(&self, base_rtt: Duration, queueing: Duration) -> bool {
        let learning = (base_rtt * PROOF_ROUND_TRIPS).max(queueing * PROOF_QUEUEING_DELAYS);
        self.late_for >= learning.clamp(MIN_PROOF, MAX_PROOF)
    }

    /// Whether plans have been late for as long as any proof takes.
    pub fn is_beyond_doubt(&self) -> bool {
        self.late_for >= MAX_PROOF
    }

    /// Messages have been refused, or left to their last look, of which the last was due at `deadline`.
    pub fn on_refusals(&mut self, now: Time, deadline: Time) {
        (self.late_for, self.refusing_until) = (Duration::ZERO, now + LINGERS);
        self.contested_until = self.contested_until.max(deadline + LINGERS);
    }

    /// Whether something was refused so recently that further refusals need no proof.
    pub fn is_refusing(&self, now: Time) -> bool {
        now < self.refusing_until
    }

    /// A message that is due by this time is contested: another that was due about as late, or later, was refused.
    pub fn contested_until(&self) -> Time {
        self.contested_until
    }
}
