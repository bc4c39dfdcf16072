//! Which endpoint a lane's thread belongs to, and which others it waits for.
//!
//! A close waits for the endpoint's threads. Those run the application's code, which may close any endpoint. What must
//! stay true: no thread waits for a group that waits for its own, directly or through others.

use std::cell::Cell;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::base::per_process::PerProcess;

/// The threads of one endpoint's two lanes.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct ThreadGroup(u64);

thread_local!(static OURS: Cell<Option<ThreadGroup>> = const { Cell::new(None) });

/// A thread of the first waits for the second to end.
type Wait = (ThreadGroup, ThreadGroup);

impl ThreadGroup {
    pub fn new() -> Self {
        static MADE: AtomicU64 = AtomicU64::new(0);
        Self(MADE.fetch_add(1, Relaxed))
    }

    pub fn enlist_this_thread(self) {
        OURS.set(Some(self));
    }

    /// Calls `join`, which waits for this group to end, unless that could never return. Returns whether it did.
    pub fn try_join(self, join: impl FnOnce()) -> bool {
        let Some(ours) = OURS.get() else {
            join();
            return true;
        };
        let mut known = waits();
        if self.needs(ours, &known) {
            return false;
        }
        known.push((ours, self));
        drop(known);
        join();
        // No other thread of ours has to wait for them any more either.
        waits().retain(|&wait| wait != (ours, self));
        true
    }

    /// Whether this group cannot end before a thread of `other` has gone on.
    fn needs(self, other: Self, waits: &[Wait]) -> bool {
        self == other || waits.iter().any(|&(waiter, awaited)| waiter == self && awaited.needs(other, waits))
    }
}

fn waits() -> MutexGuard<'static, Vec<Wait>> {
    static WAITS: PerProcess<Mutex<Vec<Wait>>> = PerProcess::new();
    WAITS.get().lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
#[path = "thread_group_tests.rs"]
mod tests;
