//! Gives requests their tasks no faster than their runtime starts them.
//!
//! Tokio's queues are FIFO, so a task that is woken would wait behind a whole burst of requests. They wait here instead,
//! in one queue for all the handlers on a runtime. A few get their tasks at once, and each task that begins spawns the
//! next two. What must stay true: a request waits here only while some task has not begun, and each of those goes on
//! with the queue, or drops it with its runtime.
//!
//! The end of a call comes before any request. So while tasks wait for calls, the unstarted tasks are bounded by the time
//! that they will take, and each task that begins first calls the wakers that lie in the runtime's [relays](Relay).
//! A worker may run 240 such tasks before it looks for I/O, which is how a relay is heard otherwise.

use std::cell::Cell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::{Duration, Instant};

use tokio::runtime::{self, Handle};
use tokio::task;

use super::task::Pending;
use crate::base::per_process::PerProcess;
use crate::lanes::relay::Relay;

/// A request gets its task at once while a worker has fewer unstarted. Each may go to the global queue, which a busy
/// worker visits seldom. It is more than one, since a worker can keep one where no other can take it.
const AT_ONCE_PER_WORKER: usize = 2;
/// Half as many tasks as a worker runs between two looks at its timers.
const MAX_UNSTARTED_PER_WORKER: usize = 30;
/// How long a worker's unstarted tasks may take. Tokio runs up to three of its successors with each, so a task that is
/// woken waits four times as long. Requests then get little of a runtime that is full of other work, so this
/// holds only while there is a [`Waiter`].
const MAX_UNSTARTED_TIME: Duration = Duration::from_micros(500);
/// The time of a first poll is averaged over so many, since on a busy core one in dozens loses a time slice.
const AVERAGED_POLLS: u64 = 64;

static ALL: PerProcess<Mutex<Vec<Weak<Spawner>>>> = PerProcess::new();

pub(crate) struct Spawner {
    pub runtime: Handle,
    workers: usize,
    /// A moving average of how long a task's first poll takes, by the clock.
    poll_ns: AtomicU64,
    waiters: AtomicUsize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    queue: VecDeque<Pending>,
    unstarted: usize,
    /// The relays in which wakers may lie.
    relays: Vec<Weak<Relay>>,
}

/// Held by a task until its first poll.
struct Permit(Option<Arc<Spawner>>);

/// Stands for a task from when it goes to sleep on a call until that call ends or is dropped.
pub(crate) struct Waiter(Arc<Spawner>);

impl Spawner {
    /// That of the current runtime.
    pub fn current() -> Arc<Self> {
        let runtime = Handle::current();
        let mut all = ALL.get().lock().unwrap_or_else(PoisonError::into_inner);
        all.retain(|spawner| spawner.strong_count() > 0);
        let known = all.iter().filter_map(Weak::upgrade).find(|spawner| spawner.runtime.id() == runtime.id());
        known.unwrap_or_else(|| {
            let workers = runtime.metrics().num_workers();
            let (poll_ns, waiters, state) = Default::default();
            let spawner = Arc::new(Self { runtime, workers, poll_ns, waiters, state });
            all.push(Arc::downgrade(&spawner));
            spawner
        })
    }

    /// Whether this thread is within its runtime.
    pub fn is_current(&self) -> bool {
        // Asking Tokio counts a reference that all of the runtime's threads share, so a task asks only once.
        thread_local!(static KNOWN: Cell<Option<(task::Id, runtime::Id)>> = const { Cell::new(None) });
        let pair = task::try_id().map(|task| (task, self.runtime.id()));
        let is_current = pair.is_some() && pair == KNOWN.get()
            || Handle::try_current().is_ok_and(|here| here.id() == self.runtime.id());
        KNOWN.set(pair.filter(|_| is_current));
        is_current
    }

    /// One of the runtime's tasks goes to sleep on a call.
    pub fn add_waiter(self: &Arc<Self>) -> Waiter {
        self.waiters.fetch_add(1, Relaxed);
        Waiter(self.clone())
    }

    pub fn has_waiters(&self) -> bool {
        self.waiters.load(Relaxed) > 0
    }

    /// Has the next task that begins flush `relay`.
    pub fn flush_first(&self, relay: Weak<Relay>) {
        let relays = &mut self.state().relays;
        relays.retain(|known| known.strong_count() > 0 && !known.ptr_eq(&relay));
        relays.push(relay);
    }

    pub(super) fn spawn(self: Arc<Self>, request: Pending) {
        let mut state = self.state();
        if state.unstarted >= AT_ONCE_PER_WORKER * self.workers {
            return state.queue.push_back(request);
        }
        state.unstarted += 1;
        drop(state);
        self.spawn_with_permit(request);
    }

    fn spawn_with_permit(self: Arc<Self>, request: Pending) {
        let permit = Permit(Some(self.clone()));
        self.runtime.spawn(async move {
            let (mut first, mut run) = (permit.pass_on().map(|it| (it, Instant::now())), pin!(request.run()));
            poll_fn(|context| {
                let polled = run.as_mut().poll(context);
                first.take().inspect(|(spawner, began)| spawner.on_first_poll(began.elapsed()));
                polled
            })
            .await;
        });
    }

    fn on_first_poll(&self, took: Duration) {
        let sum = (AVERAGED_POLLS - 1) * self.poll_ns.load(Relaxed) + took.as_nanos() as u64;
        self.poll_ns.store(sum / AVERAGED_POLLS, Relaxed);
    }

    fn max_unstarted(&self) -> usize {
        if !self.has_waiters() {
            return MAX_UNSTARTED_PER_WORKER * self.workers;
        }
        let fit = MAX_UNSTARTED_TIME.as_nanos() as u64 / self.poll_ns.load(Relaxed).max(1);
        (fit as usize).clamp(AT_ONCE_PER_WORKER, MAX_UNSTARTED_PER_WORKER) * self.workers
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Waiter {
    fn drop(&mut self) {
        self.0.waiters.fetch_sub(1, Relaxed);
    }
}

impl Permit {
    fn pass_on(mut self) -> Option<Arc<Spawner>> {
        let spawner = self.0.take()?;
        let (most, mut state) = (spawner.max_unstarted(), spawner.state());
        let others = state.unstarted - 1;
        let next = [0, 1].map(|nth| (others + nth < most).then(|| state.queue.pop_front()).flatten());
        state.unstarted = others + next.iter().flatten().count();
        let relays = std::mem::take(&mut state.relays);
        drop(state);
        relays.iter().filter_map(Weak::upgrade).for_each(|relay| relay.flush());
        next.into_iter().flatten().for_each(|request| spawner.clone().spawn_with_permit(request));
        Some(spawner)
    }
}

impl Drop for Permit {
    /// The runtime has shut down, so no request in the queue will start.
    fn drop(&mut self) {
        let Some(spawner) = self.0.take() else { return };
        let mut state = spawner.state();
        let queue = std::mem::take(&mut state.queue);
        state.unstarted -= 1;
        drop(state);
        drop(queue);
    }
}

#[cfg(test)]
#[path = "spawner_tests.rs"]
mod tests;
