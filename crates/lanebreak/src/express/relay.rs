//! Wakes tasks by way of their runtime's I/O driver, while that runtime has a backlog.
//!
//! A waking from another thread puts a task at the end of Tokio's global queue. One from the driver, as a timer's is,
//! goes to a worker's own queue. So the wakers are left here, and a task that waits only for a pipe calls them.
//! What must stay true: a waker that is left here is called, by that task, by the next [request's](Spawner), by the
//! [watchdog](super::watchdog) after [`MAX_DELAY`], or when the runtime or the endpoint goes.

use std::collections::VecDeque;
use std::io::{self, PipeWriter, Write};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, RwLock, Weak};
use std::task::Waker;
use std::time::Duration;

use lanebreak_proto::Time;
use tokio::net::unix::pipe;
use tokio::runtime::Handle;

use super::Partition;
use crate::callbacks::{self, Guarded};
use crate::lanes::Lanes;
use crate::serve::{Spawner, Waiter};

/// A busy worker looks for I/O about as often as it takes two tasks from the global queue, so a short one is no slower.
const BACKLOG_TASKS: usize = 4;
/// After this long the runtime is blocked, and the waiter may be another executor inside it.
const MAX_DELAY: Duration = Duration::from_millis(80);
/// An endpoint has relays on so many runtimes at once, each with two descriptors.
const MAX_RELAYS: usize = 16;

/// An endpoint's relays: one for each runtime on which a task has slept on a call.
#[derive(Default)]
pub(super) struct Relays(RwLock<Vec<Arc<Relay>>>);

pub(crate) struct Relay {
    runtime: Handle,
    spawner: Arc<Spawner>,
    lanes: Weak<Lanes>,
    /// `None` once the relay has been dismissed.
    pending: Mutex<Option<Pending>>,
}

struct Pending {
    /// Dropping it ends the task.
    bell: PipeWriter,
    wakers: VecDeque<Guarded<Waker>>,
    /// When the first of them has waited too long.
    due: Time,
}

impl Relays {
    /// Calls the wakers that a runtime has left lying. Returns when to do so again at the latest.
    pub fn flush_neglected(&self, now: Time, before_waking: &dyn Fn()) -> Time {
        let relays = self.0.read().unwrap_or_else(PoisonError::into_inner).clone();
        relays.iter().map(|relay| relay.flush_if_due(now, before_waking)).min().unwrap_or(Time::NEVER)
    }

    pub fn dismiss(&self) {
        let relays = std::mem::take(&mut *self.0.write().unwrap_or_else(PoisonError::into_inner));
        relays.iter().for_each(|relay| relay.dismiss());
    }
}

impl Partition {
    /// The relay on `runtime`, which is started if need be.
    pub fn relay_on(&self, runtime: &Handle) -> Option<Arc<Relay>> {
        let (lanes, relays) = (self.lanes(), &self.lanes().express.relays.0);
        let find =
            |relays: &[Arc<Relay>]| relays.iter().find(|relay| relay.runtime.id() == runtime.id()).cloned();
        let known = relays.read().unwrap_or_else(PoisonError::into_inner);
        let (found, is_full) = (find(&known), known.len() >= MAX_RELAYS);
        drop(known);
        if found.is_some() || is_full || !self.can_wait_on(runtime) {
            return found;
        }
        let mut relays = relays.write().unwrap_or_else(PoisonError::into_inner);
        if lanes.is_closed() || find(&relays).is_some() {
            return find(&relays);
        }
        let (relay, task) = Relay::new(lanes, runtime).ok()?;
        relays.push(relay.clone());
        drop(relays);
        runtime.spawn(task.run());
        Some(relay)
    }
}

impl Relay {
    fn new(lanes: &Arc<Lanes>, runtime: &Handle) -> io::Result<(Arc<Self>, RelayTask)> {
        let _entered = runtime.enter();
        let (bell, ear) = pipe::pipe()?;
        let bell = bell.into_nonblocking_fd()?.into();
        let pending = Some(Pending { bell, wakers: VecDeque::new(), due: Time::NEVER }).into();
        let (runtime, spawner) = (runtime.clone(), Spawner::current());
        let relay = Arc::new(Self { runtime, spawner, lanes: Arc::downgrade(lanes), pending });
        Ok((relay.clone(), RelayTask { relay, ear }))
    }

    /// Wakes a task of the relay's runtime.
    pub fn wake(self: &Arc<Self>, waker: Guarded<Waker>) {
        let is_on_it = || Handle::try_current().is_ok_and(|current| current.id() == self.runtime.id());
        let would_wait = !is_on_it() && self.runtime.metrics().global_queue_depth() > BACKLOG_TASKS;
        let Some(lanes) = would_wait.then(|| self.lanes.upgrade()).flatten() else {
            return wake_all([waker]);
        };
        let mut guard = self.pending();
        let Some(pending) = &mut *guard else {
            drop(guard);
            return wake_all([waker]);
        };
        if pending.wakers.is_empty() {
            pending.due = lanes.clock.now() + MAX_DELAY;
            lanes.express.threads.watchdog.on_deadline(pending.due);
            self.spawner.flush_first(Arc::downgrade(self));
            // If the pipe is full, the bell is ringing already.
            let _ = pending.bell.write(&[0]);
        }
        pending.wakers.push_back(waker);
    }

    /// A task is about to sleep on a call. Calls that have ended come before those that its worker may go on to start.
    pub fn before_sleep(&self) -> Waiter {
        self.flush();
        self.spawner.add_waiter()
    }

    /// Calls the wakers.
    pub fn flush(&self) {
        self.flush_if_due(Time::NEVER, &|| ());
    }

    /// Calls the wakers if they are due by `time`. Otherwise returns when they will be.
    fn flush_if_due(&self, time: Time, before_waking: &dyn Fn()) -> Time {
        loop {
            // One at a time, so that a waker that blocks keeps no other from the next watchdog.
            let waker = match &mut *self.pending() {
                Some(Pending { wakers, due, .. }) if time < *due && !wakers.is_empty() => return *due,
                Some(pending) => pending.wakers.pop_front(),
                None => None,
            };
            let Some(waker) = waker else { return Time::NEVER };
            before_waking();
            wake_all([waker]);
        }
    }

    fn dismiss(&self) {
        let pending = self.pending().take();
        wake_all(pending.into_iter().flat_map(|pending| pending.wakers));
    }

    fn pending(&self) -> MutexGuard<'_, Option<Pending>> {
        self.pending.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn wake_all(wakers: impl IntoIterator<Item = Guarded<Waker>>) {
    wakers.into_iter().map(Guarded::into_inner).for_each(callbacks::wake);
}

/// It is dropped when its runtime shuts down.
struct RelayTask {
    relay: Arc<Relay>,
    ear: pipe::Receiver,
}

impl RelayTask {
    async fn run(self) {
        while self.ear.readable().await.is_ok() && !matches!(self.ear.try_read(&mut [0; 64]), Ok(0)) {
            self.relay.flush();
        }
    }
}

impl Drop for RelayTask {
    fn drop(&mut self) {
        self.relay.dismiss();
        if let Some(lanes) = self.relay.lanes.upgrade() {
            let mut relays = lanes.express.relays.0.write().unwrap_or_else(PoisonError::into_inner);
            relays.retain(|relay| !Arc::ptr_eq(relay, &self.relay));
        }
    }
}
