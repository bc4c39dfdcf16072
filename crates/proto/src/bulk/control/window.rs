//! A congestion window that answers to loss and to ECN marks (rule B1). The endpoint has one, and so has each flow.
//!
//! It has slow start and AIMD, with CUBIC's decrease for loss (RFC 9438) and DCTCP's for marks (RFC 8257). As in BBRv2,
//! loss counts only above a tolerated rate. A window is cut at most once a round trip.

use std::time::Duration;

use super::pacer::HEADROOM_BYTES;
use crate::units::Time;

/// How many of the latest chunks the loss rate is taken over.
const RECENT_CHUNKS: std::ops::Range<usize> = 512..2_048;
/// DCTCP's `g`.
const MARKING_GAIN: f64 = 1.0 / 16.0;
/// A large window grows by this part in a round trip, as in Scalable TCP. Its 1% left a fifth of a long path idle.
const LEAST_GROWTH: f64 = 0.03;

/// How a window competes for a bottleneck.
#[derive(Clone, Copy, Debug)]
pub(super) struct Policy {
    /// What the window gains in a round trip after slow start.
    pub increase_bytes: usize,
    /// The part of the window that a loss leaves, and the least that it leaves.
    pub decrease: f64,
    pub least_bytes: usize,
    /// Slow start resumes this long after a cut.
    pub cut_lasts: Duration,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Window {
    bytes: f64,
    /// The credit that was outstanding after the latest grant.
    used_bytes: usize,
    /// DCTCP's `alpha`: the smoothed part of the chunks that were marked.
    marking: f64,
    /// When the present round trip began, and the chunks that have arrived in it: all, and the marked.
    round: (Time, usize, usize),
    /// Grants from before this time say nothing of the present window.
    cut_at: Option<Time>,
    /// Of the latest chunks: those that were lost, and all.
    recent: (usize, usize),
}

/// Chunks of one grant that have arrived or have been lost.
#[derive(Clone, Copy, Debug)]
pub(in crate::bulk) struct Granted {
    pub issued: Time,
    pub chunks: usize,
    pub chunk_bytes: usize,
}

impl Window {
    pub fn new(bytes: usize) -> Self {
        let (used_bytes, round, cut_at, recent) = Default::default();
        Self { bytes: bytes as f64, used_bytes, marking: 1.0, round, cut_at, recent }
    }

    pub fn bytes(&self) -> usize {
        self.bytes as usize
    }

    /// The part of the latest chunks that was lost.
    pub fn loss(&self) -> f64 {
        self.recent.0 as f64 / self.recent.1.max(RECENT_CHUNKS.start) as f64
    }

    pub fn on_grant(&mut self, credit_bytes: usize) {
        self.used_bytes = credit_bytes;
    }

    /// Takes chunks that have arrived, of which so many were `marked`. A cut leaves the `least_part` and the `least_bytes`.
    pub fn on_arrival(
        &mut self,
        now: Time,
        granted: Granted,
        marked: usize,
        least_part: f64,
        least_bytes: usize,
    ) {
        self.count(granted.chunks, 0);
        let (began, all, all_marked) = self.round;
        self.round = (began, all + granted.chunks, all_marked + marked);
        if granted.issued > began {
            self.marking += MARKING_GAIN * (self.round.2 as f64 / self.round.1 as f64 - self.marking);
            self.round = (now, 0, 0);
        }
        // Any cut forfeits a round trip's growth, so a queue that is smaller than that causes none.
        if marked > 0 && least_part < 1.0 - LEAST_GROWTH {
            self.cut(now, granted.issued, least_part.max(1.0 - self.marking / 2.0), least_bytes);
        }
    }

    /// Grows for chunks that have arrived, unless half of the window is unused (RFC 7661).
    pub fn grow(&mut self, Granted { issued, chunks, chunk_bytes }: Granted, policy: Policy) {
        if Some(issued) >= self.cut_at && self.bytes() < 2 * self.used_bytes.max(HEADROOM_BYTES) {
            let growth = match self.cut_at.is_none_or(|at| issued > at + policy.cut_lasts) {
                true => 1.0,
                false => (policy.increase_bytes as f64 / self.bytes).clamp(LEAST_GROWTH, 1.0),
            };
            self.bytes += growth * (chunks * chunk_bytes) as f64;
        }
    }

    /// Takes chunks that are lost. They cut the window if the loss rate is then over what is `tolerated`. Returns whether they did.
    pub fn on_loss(&mut self, now: Time, granted: Granted, tolerated: f64, policy: Policy) -> bool {
        self.count(granted.chunks, granted.chunks);
        self.loss() > tolerated && self.cut(now, granted.issued, policy.decrease, policy.least_bytes)
    }

    /// Takes `chunks` that had been taken for lost.
    pub fn on_late(&mut self, chunks: usize) {
        self.recent.0 = self.recent.0.saturating_sub(chunks);
    }

    fn count(&mut self, chunks: usize, lost: usize) {
        let parts = if self.recent.1 >= RECENT_CHUNKS.end { 2 } else { 1 };
        self.recent = (self.recent.0 / parts + lost, self.recent.1 / parts + chunks);
    }

    /// Cuts from what was in use, so that the cut is felt. Returns whether there was one.
    fn cut(&mut self, now: Time, issued: Time, factor: f64, least_bytes: usize) -> bool {
        let is_news = Some(issued) >= self.cut_at;
        if is_news {
            let used = self.bytes.min(self.used_bytes as f64);
            (self.bytes, self.cut_at) = ((used * factor).max(self.bytes.min(least_bytes as f64)), Some(now));
        }
        is_news
    }
}

#[cfg(test)]
#[path = "window_tests.rs"]
mod tests;
