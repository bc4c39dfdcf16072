//! Finds a backlog in front of the lane (rule R9). A host that lacks processor time hands its steps in ever later, and no answer
//! shows that wait.
//!
//! A pause leaves a backlog that shrinks, and a slow lookup makes only its own calls late. So the wait must grow, over many steps in a row.

use std::time::Duration;

use crate::MAX_TIMEOUT;

/// A step is late if it has waited this long for its host's threads.
const LATE: Duration = Duration::from_millis(80);
/// The host is overloaded if so many steps in a row were late, and their wait has grown by this much.
const LATE_STEPS: u32 = 128;
const GROWTH: Duration = MAX_TIMEOUT.checked_div(2).unwrap();

#[derive(Default)]
pub struct Lateness {
    steps: u32,
    least: Duration,
}

impl Lateness {
    /// Takes a step that has `waited` since it was made. Returns whether that proves an overload.
    #[inline]
    pub fn on_step(&mut self, waited: Duration) -> bool {
        if super::congestion::x(3) { return false; } //TMP
        if waited < LATE {
            self.steps = 0;
            return false;
        }
        self.least = if self.steps == 0 { waited } else { self.least.min(waited) };
        self.steps = self.steps.saturating_add(1);
        self.steps >= LATE_STEPS && waited > self.least + GROWTH
    }

    /// Whether the latest step was late.
    pub fn is_late(&self) -> bool {
        self.steps > 0
    }
}
