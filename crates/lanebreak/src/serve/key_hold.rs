//! Holds requests back while the key file has gone unread for too long, as it has after a pause of the process.
//!
//! What must stay true: a request is given to its handler only within [`CONFIRMED_FOR`] of a reading, unless the file hangs.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use lanebreak_proto::Time;

use super::Accepted;
use crate::express::Lanes;

/// No call of a removed key starts later than this after the file has changed.
const CONFIRMED_FOR: Duration = Duration::from_secs(1);
/// Time for a changed file to settle. A file that takes longer to read counts as unusable, and the keys are kept.
const MAX_HOLD: Duration = Duration::from_millis(450);

pub(crate) struct KeyHold {
    confirmed_until: AtomicU64,
    held: Mutex<Vec<Accepted>>,
    confirmed: Condvar,
}

impl KeyHold {
    pub fn new() -> Self {
        Self { confirmed_until: Time::NEVER.0.into(), held: Mutex::default(), confirmed: Condvar::new() }
    }

    /// No key is in use that had left the file by `read_at`.
    pub fn confirm(&self, read_at: Time) {
        let _held = self.held();
        self.confirmed_until.store((read_at + CONFIRMED_FOR).0, Release);
        self.confirmed.notify_all();
    }

    #[inline]
    pub fn is_stale(&self, now: Time) -> bool {
        now.0 >= self.confirmed_until.load(Acquire)
    }

    /// The first request starts a thread, since blocking handlers may have all of the workers.
    #[cold]
    pub(super) fn hold(lanes: Arc<Lanes>, request: Accepted) {
        let mut held = lanes.key_hold.held();
        held.push(request);
        let is_first = held.len() == 1;
        drop(held);
        let release = move || lanes.key_hold.release(&lanes);
        if is_first && std::thread::Builder::new().name("lb-keys".into()).spawn(release.clone()).is_err() {
            release();
        }
    }

    fn release(&self, lanes: &Lanes) {
        let (mut held, waited) = self
            .confirmed
            .wait_timeout_while(self.held(), MAX_HOLD, |_| self.is_stale(lanes.clock.now()))
            .unwrap_or_else(PoisonError::into_inner);
        if waited.timed_out() {
            self.confirmed_until.store(Time::NEVER.0, Release);
        }
        let requests = std::mem::take(&mut *held);
        drop(held);
        requests.into_iter().for_each(|request| _ = request.dispatch(lanes, lanes.clock.now()));
    }

    fn held(&self) -> MutexGuard<'_, Vec<Accepted>> {
        self.held.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
