//! Finds out whether a window's usual rate is what fills a very deep buffer (rule R6). Times are in seconds.
//!
//! Such a buffer holds calls beyond their deadlines before it overflows. But other traffic may have filled it, and to yield would
//! then shed calls in vain. So the window is cut for one round trip, and the first call that leaves after the cut shows whose queue it is.

use std::time::Duration;

use super::Sample;
use super::estimate::Estimate;
use crate::MAX_TIMEOUT;
use crate::units::Time;

/// A queue that has filled this far is tried. Behind a shorter one a call has time for a repair, which the trial would use up.
const DEEP_QUEUE: f32 = 0.42;
/// A window of so many slots tries whether a delay is its own, by shrinking to one part in so many.
pub(super) const TRIAL_SLOTS: f32 = 32.0;
pub(super) const TRIAL_PARTS: f32 = 4.0;
/// The usual rate stays too much for this long after calls last waited for a window that kept the queue short.
const TOO_MUCH_FOR: Duration = Duration::from_secs(3);

/// What the window is to do with an answer.
pub(super) enum Advice {
    /// Have this limit, whatever the answer shows.
    Hold(f32),
    /// The queue is others', so have this limit again.
    Restore(f32),
    GoOn,
}

struct Cut {
    at: Time,
    limit: f32,
    peak_queue: f32,
}

#[derive(Default)]
pub(super) struct DeepBuffer {
    cut: Option<Cut>,
    too_much_until: Time,
    /// Until then, calls that a trial would fail may be using the window.
    hasty_until: Time,
}

impl DeepBuffer {
    pub fn is_usual_rate_too_much(&self, now: Time) -> bool {
        now < self.too_much_until
    }

    /// Takes an answer to a window that has so many `slots` in use, and for which calls may be waiting.
    pub fn on_answer(
        &mut self,
        now: Time,
        sample: Sample,
        estimate: &mut Estimate,
        slots: f32,
        has_waiting: bool,
    ) -> Advice {
        if sample.is_hasty {
            self.hasty_until = now + MAX_TIMEOUT;
        }
        if let Some(mut cut) = self.cut.take() {
            cut.peak_queue = cut.peak_queue.max(estimate.queue);
            if !sample.is_progress || now - sample.held <= cut.at {
                return Advice::Hold(self.cut.insert(cut).limit / TRIAL_PARTS);
            }
            estimate.filled = 0.0;
            if 2.0 * estimate.queue_in(sample) >= cut.peak_queue {
                return Advice::Restore(cut.limit);
            }
            self.too_much_until = now + TOO_MUCH_FOR;
        } else if self.is_usual_rate_too_much(now) {
            if has_waiting && estimate.queue < DEEP_QUEUE && slots >= TRIAL_SLOTS {
                self.too_much_until = now + TOO_MUCH_FOR;
            }
        } else if now >= self.hasty_until
            && estimate.filled > DEEP_QUEUE
            && slots >= TRIAL_SLOTS
            && estimate.falls_short(now)
        {
            self.cut = Some(Cut { at: now, limit: slots, peak_queue: estimate.queue });
            return Advice::Hold(slots / TRIAL_PARTS);
        }
        Advice::GoOn
    }
}
