//! When a lane that polls briefly should poll, and when it should sleep.
//!
//! Polling saves the next packet the tens of microseconds that waking takes. But a lane yields between polls,
//! and a thread that it yields to may keep the core for milliseconds, whereas a sleeper is given the core
//! when it wakes. So a lane polls only while more work is likely, and only while its core seems to be free.

use std::time::Duration;

use lanebreak_proto::Time;

/// How long a lane polls for work that it expects: a few round trips, or the gaps in steady traffic.
const POLL_FOR: Duration = Duration::from_micros(150);
/// A yield that takes this long gave a whole time slice to another thread.
const CROWDED_YIELD: Duration = Duration::from_micros(500);
/// After such a yield, a lane does without polling for this long.
const CROWDED_FOR: Duration = Duration::from_millis(100);

pub(super) struct Wakefulness {
    worked_at: Time,
    /// More work is likely until this time.
    polls_until: Time,
    /// Until this time the core is taken to be shared with a busy thread.
    crowded_until: Time,
}

impl Wakefulness {
    pub fn new() -> Self {
        Self { worked_at: Time(0), polls_until: Time(0), crowded_until: Time(0) }
    }

    /// The lane has had work. If that came soon after the last, traffic is dense and more is expected.
    pub fn worked(&mut self, now: Time) {
        if now < std::mem::replace(&mut self.worked_at, now) + POLL_FOR {
            self.expect_work_at(now);
        }
    }

    /// The lane is not to sleep until a little after `at`.
    pub fn expect_work_at(&mut self, at: Time) {
        self.polls_until = self.polls_until.max(at + POLL_FOR);
    }

    /// The lane yielded its core `at` this time, and `took` so long to get it back.
    pub fn yielded(&mut self, at: Time, took: Duration) {
        if took > CROWDED_YIELD {
            self.crowded_until = at + CROWDED_FOR;
        }
    }

    /// When the lane will sleep, unless more work comes.
    pub fn sleeps_at(&self) -> Time {
        if self.worked_at < self.crowded_until { self.worked_at } else { self.polls_until }
    }

    pub fn should_poll(&self, now: Time) -> bool {
        now >= self.crowded_until && now < self.polls_until
    }
}
