//! Policy: among many connections only a sample is probed in each interval, until a probe goes unanswered.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

const PROBES_IN_AN_INTERVAL: usize = 1_024;

static CONNECTIONS: AtomicUsize = AtomicUsize::new(0);
static SILENT_CONNECTIONS: AtomicUsize = AtomicUsize::new(0);

/// One connection's part in the sample.
pub struct Member {
    skipped: usize,
    is_silent: bool,
}

impl Member {
    pub fn new() -> Self {
        CONNECTIONS.fetch_add(1, Relaxed);
        Self { skipped: 0, is_silent: false }
    }

    /// Whether it goes without a probe in this interval.
    pub fn skips(&mut self) -> bool {
        self.skipped = (self.skipped + 1) % CONNECTIONS.load(Relaxed).div_ceil(PROBES_IN_AN_INTERVAL);
        self.skipped > 0 && SILENT_CONNECTIONS.load(Relaxed) == 0
    }

    pub fn set_silent(&mut self, is_silent: bool) {
        SILENT_CONNECTIONS.fetch_add(is_silent.into(), Relaxed);
        SILENT_CONNECTIONS.fetch_sub(std::mem::replace(&mut self.is_silent, is_silent).into(), Relaxed);
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        self.set_silent(false);
        CONNECTIONS.fetch_sub(1, Relaxed);
    }
}
