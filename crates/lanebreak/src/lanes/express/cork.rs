//! Autocorking, as in Linux's TCP: a Tokio worker that is [behind](super::lag), or spends much of its time sending, lets its other
//! tasks run first.
//!
//! It queues its calls and answers, and the runtime's reading task takes them in one pass when the worker next looks for I/O. So
//! what is for one peer leaves in one send, and the further a runtime falls behind, the less a call costs it. A runtime with an
//! idle worker corks only if it is far behind, and a corked command never waits for a timer.
//!
//! Tasks that one pass has woken together also cork, whatever the load, since each of the others is about to make a step too.
//! So does a hot host's step while other calls are open: the reading task is about to make a pass for their answers anyway.
//!
//! Streams have no steps, and each has tasks of its own. So their calls and answers are also corked just after any send.

use std::cell::Cell;
use std::time::{Duration, Instant};

/// Sends may take one part in this many of a thread's time before it corks. The kernel, or a tunnel, does several
/// times as much for each packet afterwards.
const SEND_PARTS: u32 = 8;
/// So much time can be saved up, which lets a few wide steps leave at once, and twice as much more can be owed.
const SAVINGS: Duration = Duration::from_millis(6);
/// Streams cork for so long after a send: about what a dozen of their calls take. A quarter of it gained half as much.
const BURST: Duration = Duration::from_micros(200);
/// Corked calls wait at most this long for the steps that replies set going. Half of it gained as much, less surely.
#[cfg(feature = "tokio")]
pub(super) const GATHER_FOR: Duration = Duration::from_micros(400);

thread_local!(static SENT_AT: Cell<Option<Instant>> = const { Cell::new(None) });
thread_local!(static BUDGET: Cell<SendBudget> = const { Cell::new(SendBudget { paid_at: None }) });

/// One thread's time for sends, as a token bucket.
#[derive(Clone, Copy, Default)]
struct SendBudget {
    /// When the sends so far will have been paid for.
    paid_at: Option<Instant>,
}

impl SendBudget {
    fn spend(self, began: Instant, took: Duration) -> Self {
        let paid_at = self.paid_at.unwrap_or(began).max(began) + took * SEND_PARTS;
        Self { paid_at: Some(paid_at.min(began + 3 * SAVINGS)) }
    }

    fn is_spent(self, now: Instant) -> bool {
        self.paid_at > Some(now + SAVINGS)
    }
}

/// Counts the sends of one of this thread's passes.
pub(super) fn on_send(began: Instant, took: Duration) {
    BUDGET.set(BUDGET.get().spend(began, took));
    SENT_AT.set(Some(began));
}

pub(super) fn this_thread_has_just_sent(now: Instant) -> bool {
    SENT_AT.get().is_some_and(|at| now < at + BURST)
}

pub(super) fn this_thread_sends_much(now: Instant) -> bool {
    BUDGET.get().is_spent(now)
}

/// While a worker is idle, sends are done sooner side by side than all in one pass.
#[cfg(feature = "tokio")]
pub(super) fn has_idle_worker(runtime: &tokio::runtime::Handle) -> bool {
    let metrics = runtime.metrics();
    (0..metrics.num_workers()).any(|worker| metrics.worker_park_unpark_count(worker) % 2 == 1)
}

/// Has an idle worker run `task`, and not this one.
#[cfg(feature = "tokio")]
pub(super) fn spawn_elsewhere(
    runtime: &tokio::runtime::Handle,
    task: impl Future<Output = ()> + Send + 'static,
) {
    runtime.spawn(task);
    // Tokio keeps the newest task for this worker.
    runtime.spawn(async {});
}

#[cfg(test)]
#[path = "cork_tests.rs"]
mod tests;
