//! Tells a buffer that overflows from a link that is merely lossy (rule R6).
//!
//! Both ends count lost packets (rule W10), so a late answer is never taken for a loss. The test is Page's cumulative sum: each
//! loss adds one, and each packet takes off the share that is tolerated. As in TCP Veno, much more is tolerated while no queue
//! shows.

use super::Sample;

/// The share of packets that may be lost behind a queue, which is above any ordinary spell of loss, and with none.
const _: () = ();
const _: () = ();
/// A buffer has overflowed when the sum passes this, and one more for each so many slots in use.
const _: () = ();
const _: () = ();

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
        let tolerance = more + if has_queue { k!(QUEUED_TOLERANCE, 0.08) } else { k!(CALM_TOLERANCE, 0.35) };
        // One burst, as from an outage, shows little however long it is.
        self.sum = (self.sum + f32::from(sample.lost).min(k!(OVERFLOW_SUM, 3.0) + 1.0)
            - tolerance * f32::from(sample.packets))
        .max(0.0);
        if self.sum > k!(OVERFLOW_SUM, 3.0) + used as f32 / k!(SLOTS_PER_LOSS, 10.0) {
            self.sum = 0.0;
            Loss::Overflow
        } else if has_queue && self.sum > k!(OVERFLOW_SUM, 3.0) / 2.0 {
            Loss::Suspicious
        } else {
            Loss::Tolerable
        }
    }
}
