//! Policy: how often a caller may test its paths because calls are stuck, over all its peers (rule T3).
//!
//! Congestion holds calls up too, at many peers at once, and tests would add to it. So tests that find nothing become rarer,
//! and one that finds something frees the rest, since other paths are then likely to have the same fault.

use std::time::Duration;

use crate::units::Time;

/// The gap between two tests doubles from `FIRST_GAP` to `MAX_GAP`, at which a call still has time for four.
const FIRST_GAP: Duration = Duration::from_millis(25);
const MAX_GAP: Duration = Duration::from_millis(400);
/// Congestion explains a wait of up to this long.
pub(in crate::express) const MAX_EXPLAINED: Duration = MAX_GAP.saturating_mul(2);
/// A test that finds a fault lifts the limit for this long. As long without a test restores `FIRST_GAP`.
const MEMORY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(in crate::express) struct Doubts {
    next_at: Time,
    next_ahead_at: Time,
    gap: Duration,
    free_until: Time,
    /// Some path has been shown to drop marked packets.
    pub has_lost_marks: bool,
    /// When any server was last heard from.
    pub heard_at: Time,
    /// The window's latest sign of congestion, which explains a short wait.
    congested_at: Option<Time>,
}

impl Doubts {
    /// Whether a call or hello that has `waited` so long may start a test now. If so, the test is counted.
    pub fn try_take(&mut self, now: Time, waited: Duration) -> bool {
        let is_explained = waited < MAX_EXPLAINED && self.is_congested(now);
        if super::x(41) && self.is_congested(now) { self.free_until = Time(0); } //TMP
        if now < self.free_until || now < self.next_at || is_explained {
            return now < self.free_until;
        }
        self.gap =
            if now > self.next_at + MEMORY { FIRST_GAP } else { (2 * self.gap).clamp(FIRST_GAP, MAX_GAP) };
        self.next_at = now + self.gap;
        true
    }

    /// The same for a call whose server answers. Silent peers always want a test, and would take most turns. So their
    /// tests widen the gap, but this one waits only for the last of its own kind.
    pub fn try_take_ahead(&mut self, now: Time, waited: Duration) -> bool {
        let next_at = self.next_at;
        self.next_at = self.next_ahead_at.max(next_at.min(now));
        let may_test = self.try_take(now, waited);
        if may_test {
            self.next_ahead_at = self.next_at;
        }
        self.next_at = self.next_at.max(next_at);
        may_test
    }

    /// Whether no server has been heard from while a hello has `waited`, nor lately if that is long.
    pub fn are_all_silent(&self, now: Time, waited: Duration) -> bool {
        now >= self.heard_at + if waited < MAX_EXPLAINED { waited } else { MAX_GAP / 4 }
    }

    /// Takes whether an answer shows congestion. Answers that have shown none for a while end it sooner than silence does.
    pub fn on_answer(&mut self, now: Time, is_congested: bool) {
        self.congested_at =
            is_congested.then_some(now).or(self.congested_at.filter(|&at| now < at + MAX_GAP / 2));
    }

    pub fn is_congested(&self, now: Time) -> bool {
        self.congested_at.is_some_and(|at| now < at + MAX_GAP)
    }

    pub fn on_finding(&mut self, now: Time) {
        if super::x(40) && self.is_congested(now) || super::x(42) { return; } //TMP
        self.free_until = now + MEMORY;
    }
}
