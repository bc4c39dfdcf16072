//! The last guard of a call's deadline, which needs no lock of its partition.
//!
//! The protocol ends every call in time, but only if it gets a turn. A thread that loses its core while it holds the
//! partition could put that off for as long as the scheduler likes. So the endpoint's own thread also knows of every
//! call that somebody sleeps on, and ends it "unknown" if the protocol is late. So does the
//! [watchdog](super::watchdog).

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::time::Duration;

use crossbeam_queue::SegQueue;
use lanebreak_proto::{MAX_TIMEOUT, Time};

use crate::callbacks::Deferral;
use crate::slot::Slot;

/// A call that the protocol has not ended this long after its deadline is ended without it. That leaves the
/// waiter as long again to wake within the promised 100 ms.
const GRACE: Duration = Duration::from_millis(50);
/// Where that has lately been needed the cores are crowded, and waiters were seen to take up to 70 ms to get one.
const SHORT_GRACE: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Deadlines {
    /// Since the last sweep. Most have ended by the next.
    new: SegQueue<Weak<Slot>>,
    /// By deadline. Only the endpoint's own threads and the watchdog lock this.
    old: Mutex<BTreeMap<(Time, usize), Weak<Slot>>>,
    /// Calls whose deadlines are before this get the [`SHORT_GRACE`].
    behind_until: AtomicU64,
}

impl Deadlines {
    pub fn watch(&self, slot: Weak<Slot>) {
        self.new.push(slot);
    }

    pub fn overdue_at(&self, slot: &Slot) -> Time {
        slot.deadline + if slot.deadline.0 < self.behind_until.load(Relaxed) { SHORT_GRACE } else { GRACE }
    }

    /// Ends the calls that are overdue, and forgets those that have ended. Returns when to sweep again at the latest.
    pub fn sweep(&self, now: Time, before_waking: &dyn Fn()) -> Time {
        loop {
            // Ending a call wakes the application, which must not hold up another sweep.
            match self.pop_overdue(now) {
                Ok(slot) => {
                    self.behind_until.fetch_max((now + MAX_TIMEOUT).0, Relaxed);
                    before_waking();
                    slot.end_as_overdue();
                }
                Err(next) => return next,
            }
        }
    }

    /// A call that is overdue, or else when the next will be.
    fn pop_overdue(&self, now: Time) -> Result<Arc<Slot>, Time> {
        // The last reference to a slot may be dropped here, with its waker.
        let (_deferral, mut old) =
            (Deferral::begin(), self.old.lock().unwrap_or_else(PoisonError::into_inner));
        let still_open = |slot: &Weak<Slot>| slot.upgrade().filter(|slot| !slot.has_ended());
        let new = std::iter::from_fn(|| self.new.pop()).take(self.new.len());
        old.extend(new.filter_map(|weak| still_open(&weak).map(|slot| ((slot.deadline, slot.key()), weak))));
        while let Some(first) = old.first_entry() {
            let slot = still_open(first.get());
            if let Some(slot) = slot.as_ref().filter(|slot| now < self.overdue_at(slot)) {
                return Err(self.overdue_at(slot));
            }
            first.remove();
            if let Some(slot) = slot {
                return Ok(slot);
            }
        }
        Err(Time::NEVER)
    }
}

#[cfg(test)]
#[path = "deadlines_tests.rs"]
mod tests;
