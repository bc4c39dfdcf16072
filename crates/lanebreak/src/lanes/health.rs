//! Whether an endpoint should be sent calls.
//!
//! A handler is stuck when it has had requests for as long as any caller waits, and has finished none of them in time.
//! A request counts until its handler lets go of it, so a stuck endpoint stays unready after its callers have left.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::{Duration, Instant};

use lanebreak_proto::MAX_TIMEOUT;

/// A handler that is cancelled at the longest deadline has this long more to stop.
const STUCK_AFTER: Duration = MAX_TIMEOUT.saturating_add(Duration::from_millis(250));

/// Why an endpoint should be sent no calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Unready {
    #[error("draining")]
    Draining,
    #[error("the application says that it is not ready")]
    Withheld,
    #[cfg(feature = "tls")]
    #[error("its certificate has expired")]
    CertificateExpired,
    #[error("a handler has {requests} requests, and has finished none for {seconds} s")]
    Stuck { requests: usize, seconds: u64 },
}

#[derive(Default)]
pub(crate) struct Health {
    pub is_draining: AtomicBool,
    pub is_withheld: AtomicBool,
    handlers: Mutex<Vec<Weak<WorkTracker>>>,
}

impl Health {
    pub fn watch(&self, handler: &Arc<WorkTracker>) {
        let mut handlers = self.handlers();
        handlers.retain(|known| known.strong_count() > 0 && known.as_ptr() != Arc::as_ptr(handler));
        handlers.push(Arc::downgrade(handler));
    }

    #[cfg_attr(not(feature = "admin"), expect(dead_code))]
    pub fn readiness(&self) -> Result<(), Unready> {
        if self.is_draining.load(Relaxed) {
            return Err(Unready::Draining);
        }
        if self.is_withheld.load(Relaxed) {
            return Err(Unready::Withheld);
        }
        self.handlers().iter().filter_map(Weak::upgrade).try_for_each(|handler| handler.check())
    }

    fn handlers(&self) -> MutexGuard<'_, Vec<Weak<WorkTracker>>> {
        self.handlers.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Counts one kind of work, which [fails readiness](crate::Endpoint::track_work) while it is stuck. Each handler has one.
#[derive(Debug)]
pub struct WorkTracker {
    epoch: Instant,
    unfinished: AtomicUsize,
    /// When it last finished a request, or ceased to be idle.
    moved_at_ms: AtomicU64,
}

impl WorkTracker {
    pub(crate) fn new() -> Arc<Self> {
        Arc::new(Self { epoch: Instant::now(), unfinished: 0.into(), moved_at_ms: 0.into() })
    }

    /// Counts one more piece of work.
    pub fn begin(self: &Arc<Self>) -> Unfinished {
        if self.unfinished.load(Relaxed) == 0 {
            self.moved();
        }
        self.unfinished.fetch_add(1, Release);
        Unfinished { progress: self.clone(), is_progress: false }
    }

    fn moved(&self) {
        self.moved_at_ms.store(self.epoch.elapsed().as_millis() as u64, Relaxed);
    }

    fn check(&self) -> Result<(), Unready> {
        let (now, requests) = (self.epoch.elapsed(), self.unfinished.load(Acquire));
        let still_for = now.saturating_sub(Duration::from_millis(self.moved_at_ms.load(Relaxed)));
        if requests > 0 && still_for > STUCK_AFTER {
            return Err(Unready::Stuck { requests, seconds: still_for.as_secs() });
        }
        Ok(())
    }
}

/// One piece of work, until this is finished or dropped. To drop it shows no progress.
#[derive(Debug)]
#[must_use]
pub struct Unfinished {
    progress: Arc<WorkTracker>,
    pub(crate) is_progress: bool,
}

impl Unfinished {
    /// Shows that such work still gets done.
    pub fn finish(mut self) {
        self.is_progress = true;
    }
}

impl Drop for Unfinished {
    fn drop(&mut self) {
        if self.is_progress {
            self.progress.moved();
        }
        self.progress.unfinished.fetch_sub(1, Release);
    }
}
