//! The question that the lane puts to whoever gave a held call its address (rule S10).

use lanebreak_proto::Held;

use super::Partition;
use crate::lanes::slot::Slot;

/// Answers a check, now or later.
pub(crate) type Checker = Box<dyn FnOnce(Check) + Send>;

/// A held call's question: does its name still lead there?
pub(crate) struct Check {
    pub partition: Partition,
    pub slot: Slot,
    pub is_backup: bool,
    pub held: Held,
}

impl Check {
    /// Puts it to whoever gave the call its address.
    pub fn ask(self) {
        if let Some(checker) = self.slot.take_checker(self.is_backup) {
            checker(self);
        }
    }
}
