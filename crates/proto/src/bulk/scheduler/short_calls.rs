//! Whether the endpoint makes or serves short calls, which a queue of chunks would delay (rule B3).
//!
//! A long message that arrives explains one head that the express lane sends: its request, or its response. Any further
//! heads are taken for short calls.

use std::sync::Arc;

use crate::bulk::Egress;
use crate::bulk::fairness::FAIRNESS_AFTER;
use crate::units::Time;

#[derive(Default)]
pub(super) struct ShortCalls {
    pub egress: Option<Arc<Egress>>,
    /// The long messages that have begun or ended before the last plan, and since. A head may follow its message late.
    explained: [usize; 2],
    until: Time,
}

impl ShortCalls {
    /// Learns that an arriving message has begun or ended.
    pub fn on_long_message(&mut self) {
        self.explained[1] += 1;
    }

    /// Returns whether there have lately been short calls.
    pub fn on_plan(&mut self, now: Time) -> bool {
        if self.egress.as_ref().is_some_and(|egress| egress.take_heads() > self.explained.iter().sum()) {
            self.until = now + FAIRNESS_AFTER;
        }
        self.explained = [self.explained[1], 0];
        now < self.until
    }
}

#[cfg(test)]
#[path = "short_calls_tests.rs"]
mod tests;
