//! Tells a buffer that overflows from a link that is merely lossy (rule R6).
//!
//! Both ends count lost packets (rule W10), so a late answer is never taken for a loss. The test is Page's cumulative sum: each
//! loss adds one, and each packet takes off the share that is tolerated. As in TCP Veno, much more is tolerated while no queue
//! shows.

use super::Sample;

/// The share of packets that may be lost behind a queue, which is above any ordinary spell of loss, and with none.
const QUEUED_TOLERANCE: f32 = 0.08;
const CALM_TOLERANCE: f32 = 0.35;
/// A long path leaves time for few repairs. So a greater share, times the round trip, may not pass so many seconds.
const REPAIR_TIME: f32 = 0.012_5;
/// A buffer has overflowed when the sum passes this, and one more for each so many slots in use. Chance grows only as their root, so
/// one part in so many of that is enough for a large window.
const OVERFLOW_SUM: f32 = 2.0;
const SLOTS_PER_LOSS: f32 = 20.0;
const ROOT_PARTS: f32 = 3.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Loss {
    Tolerable,
    /// Half as much as an overflow needs, behind a queue.
    Suspicious,
    Overflow,
}

#[derive(Default)]
pub(super) struct LossDetector {
    sum: f32,
    /// The losses that may yet be forgiven.
    credit: f32,
}

impl LossDetector {
    /// Takes an answer's counts.
    pub fn on_sample(&mut self, sample: Sample, has_queue: bool, used: u32) -> Loss {
        let most = if has_queue { QUEUED_TOLERANCE } else { CALM_TOLERANCE };
        let tolerance = (REPAIR_TIME / sample.rtt.as_secs_f32()).clamp(QUEUED_TOLERANCE, most);
        // One burst, as from an outage, shows little however long it is.
        let lost = f32::from(sample.lost).min(OVERFLOW_SUM + sample.calls);
        self.sum = (self.sum + lost - tolerance * f32::from(sample.packets)).max(0.0);
        if self.sum > OVERFLOW_SUM + (used as f32 / SLOTS_PER_LOSS).min((used as f32).sqrt() / ROOT_PARTS) {
            self.sum = 0.0;
            Loss::Overflow
        } else if has_queue && self.sum > OVERFLOW_SUM / 2.0 {
            Loss::Suspicious
        } else {
            Loss::Tolerable
        }
    }

    /// Takes the same counts, and returns the losses beyond a `forgiven` share of packets.
    pub fn excess(&mut self, sample: Sample, forgiven: f32) -> f32 {
        let credit = self.credit + forgiven * f32::from(sample.packets)
            - f32::from(sample.lost).min(OVERFLOW_SUM - 1.0 + sample.calls);
        self.credit = credit.clamp(0.0, OVERFLOW_SUM);
        (-credit).max(0.0)
    }
}
