//! Policy: when a silent sender is worth another copy of a chunk (rule G7).
//!
//! Chunks that were asked for in vain may be lost, or in a long queue that copies would lengthen. So after a few the
//! receiver only knocks, which costs a few bytes each way, until the sender answers a knock that left after them.

use crate::units::GrantNumber;

/// How many nudges may go unanswered before knocks take over: one at a scheduled level, and one at the top.
const NUDGES_IN_VAIN: u8 = 2;

#[derive(Debug, Default)]
pub(super) struct Knocks {
    unanswered_nudges: u8,
    /// The first knock since the last of those nudges.
    first: Option<GrantNumber>,
}

impl Knocks {
    /// Takes note of a nudge. Returns whether it is to be a knock.
    pub fn on_nudge(&mut self, number: GrantNumber) -> bool {
        if self.unanswered_nudges < NUDGES_IN_VAIN {
            self.unanswered_nudges += 1;
        } else {
            self.first.get_or_insert(number);
        }
        self.is_knocking()
    }

    /// Whether the latest nudge has brought nothing.
    pub fn is_in_vain(&self) -> bool {
        self.unanswered_nudges > 0
    }

    pub fn is_knocking(&self) -> bool {
        self.first.is_some()
    }

    pub fn on_data(&mut self) {
        *self = Self::default();
    }

    /// The sender has had grant `number`. Returns whether that makes it worth one more copy.
    pub fn on_ready(&mut self, number: GrantNumber) -> bool {
        let is_fresh = self.first.take_if(|first| *first <= number).is_some();
        self.unanswered_nudges -= u8::from(is_fresh);
        is_fresh
    }
}
