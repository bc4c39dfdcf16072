//! Where a bulk thread leaves its partition while it sleeps or gives way, so that another thread can carry out its orders.
//!
//! A caller that has lent memory waits until the lane has let go of it, and on a busy host a bulk thread may wait long
//! for a core. So whoever ends the call carries out the order to stop. It never waits for the lock.

use std::ops::{Deref, DerefMut};
use std::sync::{Mutex, PoisonError};

use lanebreak_proto::Partition;

/// Empty while its thread is working.
#[derive(Default)]
pub(super) struct Parking(Mutex<Option<Box<Partition>>>);

/// A thread's partition, which it has to itself except within [`Self::parked_in`].
pub(super) struct Owned(Option<Box<Partition>>);

impl Parking {
    /// Runs `work` if the partition is here, and nobody else has it. Returns whether it did.
    pub fn try_borrow(&self, work: impl FnOnce(&mut Partition)) -> bool {
        self.0.try_lock().is_ok_and(|mut parked| parked.as_deref_mut().map(work).is_some())
    }

    fn swap(&self, partition: &mut Option<Box<Partition>>) {
        std::mem::swap(&mut *self.0.lock().unwrap_or_else(PoisonError::into_inner), partition);
    }
}

impl Owned {
    pub fn new(partition: Partition) -> Self {
        Self(Some(partition.into()))
    }

    pub fn parked_in<T>(&mut self, parking: &Parking, pause: impl FnOnce() -> T) -> T {
        parking.swap(&mut self.0);
        let result = pause();
        parking.swap(&mut self.0);
        result
    }
}

impl Deref for Owned {
    type Target = Partition;

    fn deref(&self) -> &Partition {
        self.0.as_deref().expect("a pause has no access to it")
    }
}

impl DerefMut for Owned {
    fn deref_mut(&mut self) -> &mut Partition {
        self.0.as_deref_mut().expect("a pause has no access to it")
    }
}
