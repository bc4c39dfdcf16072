//! Times a step whose results reach the application some time after they have left the step, or one by one.

use std::fmt;
use std::time::Duration;

use crate::Call;
use crate::lanes::express::Partition;
use crate::lanes::slot::Slot;
use crate::lanes::slow_steps::{TimedCall, unread_for};

/// Notes when the application [takes](Self::took) a step's results. Dropping this counts the step, and reports a slow one.
#[derive(Default)]
pub struct Stopwatch {
    /// `None` for a step that has no calls, or that another stopwatch times.
    partition: Option<Partition>,
    /// With how long each result lay unread.
    slots: Vec<(Slot, Duration)>,
}

impl Stopwatch {
    pub(crate) fn new(partition: Option<&Partition>, slots: impl Iterator<Item = Slot>) -> Self {
        Self { partition: partition.cloned(), slots: slots.map(|slot| (slot, Duration::ZERO)).collect() }
    }

    /// Counts one more call as the step's last.
    pub fn include<T>(&mut self, call: &Call<T>) {
        self.partition.get_or_insert_with(|| call.partition().clone());
        self.slots.push((call.slot.clone(), Duration::ZERO));
    }

    /// The application has all the results now.
    pub fn took_all(mut self) {
        self.took(0..self.slots.len());
    }

    /// The application has the results of these calls now, and waited for all of them together.
    pub fn took(&mut self, indices: impl Iterator<Item = usize> + Clone) {
        let Some(partition) = &self.partition else { return };
        let calls = indices.clone().map(|index| &self.slots[index].0);
        let unread = unread_for(partition.lanes().clock.now(), calls);
        indices.for_each(|index| self.slots[index].1 = unread);
    }
}

impl Drop for Stopwatch {
    fn drop(&mut self) {
        let calls = self.slots.iter().map(|(slot, unread)| TimedCall { slot, unread: *unread });
        self.partition.as_ref().inspect(|partition| partition.observe_step(calls));
    }
}

impl fmt::Debug for Stopwatch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Stopwatch").finish_non_exhaustive()
    }
}
