//! Has a server forget the pushes that it no longer hears of. An idle server gets no request that could.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex, Weak};
use std::thread;
use std::time::{Duration, Instant};

use crate::lock;

/// A push that has not been heard from for this long is forgotten. A draft on disk stays there.
pub(crate) const FORGET_AFTER: Duration = Duration::from_secs(30);
pub(crate) const SWEEP_EVERY: Duration = Duration::from_secs(1);

/// A table of pushes.
pub(crate) trait Swept: Send + Sized + 'static {
    type Push;

    /// Takes out those to forget. Freeing a draft takes a while, so the caller does that without the lock.
    fn sweep(&mut self, now: Instant) -> Vec<Self::Push>;
    fn is_empty(&self) -> bool;
    fn has_sweeper(&mut self) -> &mut bool;

    /// Has a thread sweep this, which is in `shared`, until it is empty or has gone.
    fn keep_swept(&mut self, shared: &Arc<Mutex<Self>>) {
        if !*self.has_sweeper() {
            let (table, sweeper) = (Arc::downgrade(shared), thread::Builder::new().name("lb-drafts".into()));
            *self.has_sweeper() = sweeper.spawn(move || sweep_until_empty(&table)).is_ok();
        }
    }
}

fn sweep_until_empty(table: &Weak<Mutex<impl Swept>>) {
    loop {
        thread::sleep(SWEEP_EVERY);
        let Some(table) = table.upgrade() else { return };
        let mut locked = lock(&table);
        let forgotten = locked.sweep(Instant::now());
        let is_empty = locked.is_empty();
        *locked.has_sweeper() = !is_empty;
        drop(locked);
        drop(table);
        // A store's draft may panic as it is dropped.
        let _ = catch_unwind(AssertUnwindSafe(|| drop(forgotten)));
        if is_empty {
            return;
        }
    }
}
