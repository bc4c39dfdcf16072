//! Gives requests their tasks no faster than their runtime starts them.
//!
//! Tokio's queues are FIFO, so a task that is woken would wait behind a whole burst of requests. They wait here instead,
//! in one queue for all the handlers on a runtime. A few get their tasks at once, and each task that begins spawns the
//! next two. What must stay true: a request waits here only while some task has not begun, and each of those goes on
//! with the queue, or drops it with its runtime.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use tokio::runtime::Handle;

use super::task::Pending;

/// A request gets its task at once while a worker has fewer unstarted. Each may go to the global queue, which a busy
/// worker visits seldom. It is more than one, since a worker can keep one where no other can take it.
const AT_ONCE_PER_WORKER: usize = 2;
/// Half as many tasks as a worker runs between two looks at its timers.
const MAX_UNSTARTED_PER_WORKER: usize = 30;

pub(super) struct Spawner {
    pub runtime: Handle,
    workers: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    queue: VecDeque<Pending>,
    unstarted: usize,
}

/// Held by a task until its first poll.
struct Permit(Option<Arc<Spawner>>);

impl Spawner {
    /// That of the current runtime.
    pub fn current() -> Arc<Self> {
        static ALL: Mutex<Vec<Weak<Spawner>>> = Mutex::new(Vec::new());
        let runtime = Handle::current();
        let mut all = ALL.lock().unwrap_or_else(PoisonError::into_inner);
        all.retain(|spawner| spawner.strong_count() > 0);
        let known = all.iter().filter_map(Weak::upgrade).find(|spawner| spawner.runtime.id() == runtime.id());
        known.unwrap_or_else(|| {
            let workers = runtime.metrics().num_workers();
            let spawner = Arc::new(Self { runtime, workers, state: Mutex::default() });
            all.push(Arc::downgrade(&spawner));
            spawner
        })
    }

    pub fn spawn(self: Arc<Self>, request: Pending) {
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
            permit.pass_on();
            request.run().await;
        });
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Permit {
    fn pass_on(mut self) {
        let Some(spawner) = self.0.take() else { return };
        let mut state = spawner.state();
        let may_grow = state.unstarted < MAX_UNSTARTED_PER_WORKER * spawner.workers;
        let next = [state.queue.pop_front(), may_grow.then(|| state.queue.pop_front()).flatten()];
        state.unstarted = state.unstarted - 1 + next.iter().flatten().count();
        drop(state);
        next.into_iter().flatten().for_each(|request| spawner.clone().spawn_with_permit(request));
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
