//! Keeps calls from starting while the key file has gone unread for too long, as it has after a pause of the process.
//!
//! The thread that would start one waits for the next reading, which is overdue. A file that is slow to read holds up nothing.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use lanebreak_proto::Time;

use crate::base::clock::Clock;

/// No call of a removed key starts later than this after the file has changed.
const FRESH_FOR: Duration = Duration::from_secs(1);
/// Time for a changed file to settle. After that the old keys count.
const MAX_WAIT: Duration = Duration::from_millis(450);

#[derive(derive_more::Debug)]
#[debug("Freshness(..)")]
pub(crate) struct Freshness {
    clock: Clock,
    until: AtomicU64,
    /// The next confirmation is sure to come, so [`MAX_WAIT`] does not apply.
    is_held: Mutex<bool>,
    renewed: Condvar,
}

impl Freshness {
    /// That of keys which come from no file.
    pub fn new(clock: Clock) -> Self {
        Self { clock, until: Time::NEVER.0.into(), is_held: Mutex::default(), renewed: Condvar::new() }
    }

    /// No key is in use that had left the file by `read_at`.
    pub fn confirm(&self, read_at: Time) {
        let mut is_held = self.is_held();
        *is_held = false;
        self.until.store((read_at + FRESH_FOR).0, Release);
        self.renewed.notify_all();
    }

    /// Has calls that find the keys stale wait for the next [`Self::confirm`], however late that is.
    #[cfg(feature = "tls")]
    pub fn hold(&self) {
        *self.is_held() = true;
        // A call may have given up on it already.
        _ = self.until.compare_exchange(Time::NEVER.0, 0, Release, Acquire);
    }

    /// The file has been slow for so long, which does not count.
    pub fn extend(&self, time: Duration) {
        _ = self.until.fetch_update(Release, Acquire, |until| until.checked_add(time.as_nanos() as u64));
    }

    /// Like [`Self::wait`], for a caller that knows the time. Returns the time afterwards.
    #[inline]
    pub fn wait_from(&self, now: Time) -> Time {
        if now < Time(self.until.load(Acquire)) {
            return now;
        }
        self.wait();
        self.clock.now()
    }

    pub fn wait(&self) {
        let is_stale = || {
            let until = Time(self.until.load(Acquire));
            until != Time::NEVER && self.clock.now() >= until
        };
        if !is_stale() {
            return;
        }
        let mut is_held = self.is_held();
        while is_stale() {
            (is_held, _) = self
                .renewed
                .wait_timeout_while(is_held, MAX_WAIT, |_| is_stale())
                .unwrap_or_else(PoisonError::into_inner);
            if is_stale() && !*is_held {
                self.until.store(Time::NEVER.0, Release);
            }
        }
    }

    fn is_held(&self) -> MutexGuard<'_, bool> {
        self.is_held.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(all(test, feature = "tls"))]
#[path = "freshness_tests.rs"]
mod tests;
