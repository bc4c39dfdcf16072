//! Who works off a calling partition that is behind its timers, as when a network heals and thousands of calls go on.
//!
//! Every turn of such a partition is a long one, and a runtime whose workers take those turns sees the end of no call
//! meanwhile. So the endpoint's own thread takes them, and the application leaves its calls as mail. What must stay true:
//! the application holds back only for a [`LEASE`] after that thread's last read, since that thread may have stopped.
//! The [watchdog](super::watchdog) then recalls it to what it has left.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use lanebreak_proto::Time;
use lanebreak_proto::driver::LOOK_EVERY;

use super::Partition;
use super::own_thread::LEASE;
use super::presence::{ATTENDED, VISITED, WANTED};

impl Partition {
    /// Whether timers that may end calls are overdue, whoever was to fire them.
    pub(super) fn is_behind(&self, now: Time) -> bool {
        !self.serves() && self.shared().due() + LOOK_EVERY <= now
    }

    /// For the endpoint's own thread. It reads while the partition is behind, since a read fires only a few timers.
    /// After a look's worth, the other partitions have their turn.
    pub(super) fn catch_up(&self, began: Time) {
        let (shared, mut now) = (self.shared(), began);
        while self.is_behind(began) && now < began + LOOK_EVERY {
            shared.catches_up_until.store((now + LEASE).0, Relaxed);
            let before = shared.busy_ns.load(Relaxed);
            self.read();
            if shared.busy_ns.load(Relaxed) == before {
                // Somebody has stopped with the lock.
                break;
            }
            now = self.lanes().clock.now();
        }
    }

    /// Whether the application should leave this partition's turns to the endpoint's own thread for now.
    pub(super) fn is_catching_up(&self) -> bool {
        let now = self.lanes().clock.now();
        self.was_behind_lately(now) && self.is_behind(now)
    }

    fn was_behind_lately(&self, now: Time) -> bool {
        now < self.lease_end()
    }

    fn lease_end(&self) -> Time {
        Time(self.shared().catches_up_until.load(Relaxed))
    }

    /// Like [`Self::attend`], for a thread that may have other tasks. Returns whether it has nothing more to read.
    pub(super) fn attend_briefly(&self) -> bool {
        if !self.was_behind_lately(self.lanes().clock.now()) {
            return self.attend();
        }
        let is_left = self.is_catching_up();
        self.leave_signs(ATTENDED | VISITED | if is_left { WANTED } else { 0 });
        if is_left {
            self.hold_back();
        }
        is_left || self.read().1
    }

    /// Mail or packets have just been left to the endpoint's own thread.
    pub(super) fn hold_back(&self) {
        self.shared().has_held_back.store(true, SeqCst);
        self.lanes().express.threads.watchdog.on_deadline(self.lease_end());
    }

    /// For the watchdog. Recalls the readers if they have held back for a lease. Returns when to come again.
    pub(super) fn end_holding_back(&self, now: Time) -> Time {
        let (shared, lease_end) = (self.shared(), self.lease_end());
        if now < lease_end && shared.has_held_back.load(SeqCst) {
            return lease_end;
        }
        if now >= lease_end && shared.has_held_back.swap(false, SeqCst) {
            #[cfg(feature = "tokio")]
            shared.readers.runtime.expect_mail();
            shared.readers.recall();
        }
        Time::NEVER
    }
}
