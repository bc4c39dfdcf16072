//! Wakes tasks by way of their runtime's I/O driver, while that runtime has a backlog.
//!
//! A waking from another thread puts a task at the end of Tokio's global queue. One from the driver, as a timer's is, goes to a
//! worker's own queue. So the wakers are left here, and a task that waits only for a pipe calls them.
//! What must stay true: a waker that is left here is called: by that task, by the next [request's](Spawner), by the watchdog
//! after [`MAX_DELAY`], or when the runtime or the endpoint goes.

use std::collections::VecDeque;
use std::io::{self, PipeWriter, Write};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, RwLock, Weak};
use std::task::Waker;
use std::time::Duration;

use lanebreak_proto::Time;
use tokio::net::unix::pipe;
use tokio::runtime::Handle;

use crate::base::callbacks::{self, Guarded};
use crate::base::io_driver;
use crate::base::watchdog::{Deadline, Watchdog};
use crate::lanes::serve::{Spawner, Waiter};

/// A busy worker looks for I/O about as often as it takes two tasks from the global queue, so a short one is no slower.
const BACKLOG_TASKS: usize = 4;
/// After this long the runtime is blocked, and the waiter may be another executor inside it.
const MAX_DELAY: Duration = Duration::from_millis(80);
/// An endpoint has relays on so many runtimes at once, each with two descriptors.
const MAX_RELAYS: usize = 16;

/// `None` once the endpoint has closed.
type Table = RwLock<Option<Vec<Arc<Relay>>>>;

/// An endpoint's relays: one for each runtime that reads for it, or on which a task has slept on a call.
pub(crate) struct Relays {
    table: Arc<Table>,
    watchdog: Arc<Watchdog>,
    /// The application has said that its runtimes have I/O drivers.
    has_io: bool,
}

pub(crate) struct Relay {
    runtime: Handle,
    spawner: Arc<Spawner>,
    watchdog: Arc<Watchdog>,
    /// `None` once the relay has been dismissed.
    pending: Mutex<Option<Pending>>,
    /// It is written under that lock, and before the bell is rung.
    has_wakings: AtomicBool,
}

struct Pending {
    /// Dropping it ends the task.
    bell: PipeWriter,
    wakings: VecDeque<Arc<Waking>>,
}

/// A waker that has been left, and when it has waited too long.
struct Waking(Mutex<Option<Guarded<Waker>>>, Time);

impl Relays {
    pub fn new(watchdog: Arc<Watchdog>, has_io: bool) -> Self {
        Self { table: Arc::new(Some(Vec::new()).into()), watchdog, has_io }
    }

    /// The relay on `runtime`, which is started if need be. `None` if the runtime cannot wait for descriptors.
    pub fn on(&self, runtime: &Handle) -> Option<Arc<Relay>> {
        let find =
            |relays: &[Arc<Relay>]| relays.iter().find(|relay| relay.runtime.id() == runtime.id()).cloned();
        let known = self.table.read().unwrap_or_else(PoisonError::into_inner);
        let (found, is_full) = known.as_ref().map(|known| (find(known), known.len() >= MAX_RELAYS))?;
        drop(known);
        if found.is_some() || is_full {
            return found;
        }
        let (bell, ear) = io_driver::try_with(runtime, self.has_io, open_pipe)?.ok()?;
        let mut table = self.table.write().unwrap_or_else(PoisonError::into_inner);
        let relays = table.as_mut()?;
        if let Some(relay) = find(relays) {
            return Some(relay);
        }
        let (pending, _entered) = (Some(Pending { bell, wakings: VecDeque::new() }).into(), runtime.enter());
        let (spawner, watchdog) = (Spawner::current(), self.watchdog.clone());
        let relay = Arc::new(Relay {
            runtime: runtime.clone(),

            spawner,
            watchdog,
            pending,
            has_wakings: false.into(),
        });
        relays.push(relay.clone());
        drop(table);
        runtime.spawn(RelayTask { relay: relay.clone(), table: Arc::downgrade(&self.table), ear }.run());
        Some(relay)
    }

    pub fn dismiss(&self) {
        let relays = self.table.write().unwrap_or_else(PoisonError::into_inner).take();
        relays.iter().flatten().for_each(|relay| relay.dismiss());
    }
}

fn open_pipe() -> io::Result<(PipeWriter, pipe::Receiver)> {
    let (ear, bell) = io::pipe()?;
    rustix::io::ioctl_fionbio(&bell, true)?;
    Ok((bell, pipe::Receiver::from_owned_fd(ear.into())?))
}

impl Relay {
    /// Wakes a task of the relay's runtime.
    pub fn wake(self: &Arc<Self>, waker: Guarded<Waker>) {
        let is_on_it = || Handle::try_current().is_ok_and(|current| current.id() == self.runtime.id());
        if is_on_it() || self.runtime.metrics().global_queue_depth() <= BACKLOG_TASKS {
            return callbacks::wake(waker.into_inner());
        }
        let mut guard = self.pending();
        let Some(pending) = &mut *guard else {
            drop(guard);
            return callbacks::wake(waker.into_inner());
        };
        if pending.wakings.is_empty() {
            self.has_wakings.store(true, Relaxed);
            self.spawner.flush_first(Arc::downgrade(self));
            // If the pipe is full, the bell is ringing already.
            let _ = pending.bell.write(&[0]);
        }
        let waking = Arc::new(Waking(Some(waker).into(), self.watchdog.clock.now() + MAX_DELAY));
        self.watchdog.watch(&waking, 0);
        pending.wakings.push_back(waking);
    }

    /// A task is about to sleep on a call. Calls that have ended come before those that its worker may go on to start.
    pub fn before_sleep(&self) -> Waiter {
        self.flush();
        self.spawner.add_waiter()
    }

    /// Calls the wakers.
    pub fn flush(&self) {
        if !self.has_wakings.load(Relaxed) {
            return;
        }
        let wakings = self.pending().as_mut().map(|pending| {
            self.has_wakings.store(false, Relaxed);
            std::mem::take(&mut pending.wakings)
        });
        wakings.into_iter().flatten().for_each(|waking| waking.expire(0));
    }

    fn dismiss(&self) {
        let pending = self.pending().take();
        pending.into_iter().flat_map(|pending| pending.wakings).for_each(|waking| waking.expire(0));
    }

    fn pending(&self) -> MutexGuard<'_, Option<Pending>> {
        self.pending.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Deadline for Waking {
    fn overdue_at(&self, _: usize) -> Option<Time> {
        self.0.try_lock().map_or(true, |waker| waker.is_some()).then_some(self.1)
    }

    fn is_alarming(&self) -> bool {
        false
    }

    fn expire(&self, _: usize) {
        let waker = self.0.lock().unwrap_or_else(PoisonError::into_inner).take();
        if let Some(waker) = waker {
            callbacks::wake(waker.into_inner());
        }
    }
}

/// It is dropped when its runtime shuts down.
struct RelayTask {
    relay: Arc<Relay>,
    table: Weak<Table>,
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
        if let Some(table) = self.table.upgrade()
            && let Some(relays) = &mut *table.write().unwrap_or_else(PoisonError::into_inner)
        {
            relays.retain(|relay| !Arc::ptr_eq(relay, &self.relay));
        }
    }
}
