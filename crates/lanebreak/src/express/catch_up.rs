//! Who works off a calling partition that is behind its timers, as when a network heals and thousands of calls go on.
//!
//! Every turn of such a partition is a long one, and a runtime whose workers take those turns sees the end of no call
//! meanwhile. So the endpoint's own thread takes them, and the application leaves its calls as mail. What must stay true:
//! the application holds back only for a [`LEASE`] after that thread's last read, since that thread may have stopped.

use std::sync::atomic::Ordering::Relaxed;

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
        now.0 < self.shared().catches_up_until.load(Relaxed)
    }

    /// Like [`Self::attend`], for a thread that may have other tasks. Returns whether it has nothing more to read.
    pub(super) fn attend_briefly(&self) -> bool {
        if !self.was_behind_lately(self.lanes().clock.now()) {
            return self.attend();
        }
        let is_left = self.is_catching_up();
        self.leave_signs(ATTENDED | VISITED | if is_left { WANTED } else { 0 });
        is_left || self.read().1
    }
}
