//! Policy: when a reader polls in place of sleeping, under [`Polling::Busy`](crate::Polling::Busy).
//!
//! It polls while there is traffic, and offers its core to other threads between polls. If they keep taking it for whole time
//! slices, the cores are contended. The reader then sleeps again, since a thread that wakes gets a busy core sooner than one that yields.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::base::clock::Clock;
use crate::base::yield_budget::YieldBudget;

/// Polling goes on for this long after the last read that brought a packet.
const LINGER: Duration = Duration::from_millis(100);
/// On contended cores, one part in this many of the time is lost to finding out that they still are.
const CONTENDED_PARTS: u32 = 128;

#[derive(Default)]
pub(super) struct Spinner {
    until: AtomicU64,
    yields: YieldBudget<CONTENDED_PARTS>,
}

impl Spinner {
    pub fn on_traffic(&self, clock: Clock) {
        self.until.store((clock.now() + LINGER).0, Relaxed);
    }

    /// Yields, and returns whether to poll once more.
    pub fn spin(&self, clock: Clock) -> bool {
        let until = self.until.load(Relaxed);
        until > 0 && clock.now().0 < until && self.yields.try_yield(clock)
    }
}
