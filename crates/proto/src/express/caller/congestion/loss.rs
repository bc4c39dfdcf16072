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
/// A buffer has overflowed when the sum passes this, and one more for each so many slots in use.
const OVERFLOW_SUM: f32 = 2.0;
const SLOTS_PER_LOSS: f32 = 10.0;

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
}

impl LossDetector {
    /// Takes an answer's counts. A share of `more` is tolerated beyond the usual.
    pub fn on_sample(&mut self, sample: Sample, has_queue: bool, more: f32, used: u32) -> Loss {
        let most = (crate::k!(REPAIR_TIME) / sample.rtt.as_secs_f32()).max(QUEUED_TOLERANCE);
        let tolerance = (more + if has_queue { crate::k!(QUEUED_TOLERANCE) } else { crate::k!(CALM_TOLERANCE) }).min(most);
        // One burst, as from an outage, shows little however long it is.
        self.sum = (self.sum + f32::from(sample.lost).min(if has_queue { crate::k!(BURST, 3) } else { crate::k!(CBURST, 3) })
            - tolerance * f32::from(sample.packets))
        .max(0.0);
        if self.sum > crate::k!(OVERFLOW_SUM) + used as f32 / crate::k!(SLOTS_PER_LOSS) {
            self.sum = 0.0;
            Loss::Overflow
        } else if has_queue && self.sum > OVERFLOW_SUM / 2.0 {
            Loss::Suspicious
        } else {
            Loss::Tolerable
        }
    }
}
