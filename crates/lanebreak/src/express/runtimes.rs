//! A Tokio runtime as the [reader](super::readers) of a partition's socket. At most one has a task there at a time.

use std::future::poll_fn;
use std::hash::BuildHasher;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll};

use atomic_waker::AtomicWaker;
use rustc_hash::FxBuildHasher;
use tokio::io::unix::AsyncFd;
use tokio::runtime::Handle;

use super::own_thread::LEASE;
use super::presence::{ATTENDED, VISITED};
use super::{Partition, cork, io_driver};

/// In place of the hash of a runtime, which is odd.
const NO_RUNTIME: u64 = 0;

#[derive(Default)]
pub(super) struct RuntimeReader {
    /// A hash of the runtime that has a task here, and that task's waker.
    hash: AtomicU64,
    task: AtomicWaker,
    /// Mail has been left for that task.
    is_corked: AtomicBool,
    /// How that task learns of packets. It is kept here so that closing need not wait for the runtime.
    readiness: Mutex<Vec<AsyncFd<OwnedFd>>>,
}

impl RuntimeReader {
    pub fn is_current(&self) -> bool {
        Handle::try_current().is_ok_and(|runtime| hash_of(&runtime) == self.hash.load(Relaxed))
    }

    pub fn recall(&self) {
        self.task.wake();
    }

    /// The task ends when it is next recalled.
    pub fn dismiss(&self) {
        self.readiness().clear();
    }

    fn readiness(&self) -> MutexGuard<'_, Vec<AsyncFd<OwnedFd>>> {
        self.readiness.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn hash_of(runtime: &Handle) -> u64 {
    FxBuildHasher.hash_one(runtime.id()) | 1
}

/// While there is one, sends are done sooner side by side than all in one turn.
fn has_idle_worker(runtime: &Handle) -> bool {
    let metrics = runtime.metrics();
    (0..metrics.num_workers()).any(|worker| metrics.worker_park_unpark_count(worker) % 2 == 1)
}

impl Partition {
    /// Has `runtime` read the socket from now on, unless another does. Returns whether `runtime` is the one.
    pub fn read_on(&self, runtime: &Handle) -> bool {
        let (current, id) = (&self.shared().readers.runtime.hash, hash_of(runtime));
        if current.load(Relaxed) == NO_RUNTIME
            && self.can_wait_on(runtime)
            && current.compare_exchange(NO_RUNTIME, id, SeqCst, SeqCst).is_ok()
        {
            let task = ReadingTask(self.clone());
            if task.register(runtime) {
                runtime.spawn(task.run());
            }
        }
        current.load(Relaxed) == id
    }

    /// Whether `runtime` is known to have an I/O driver.
    pub(super) fn can_wait_on(&self, runtime: &Handle) -> bool {
        let patience = if self.serves() { io_driver::HANDLERS_PATIENCE } else { io_driver::CALLS_PATIENCE };
        self.lanes().settings.tokio_has_io
            || self
                .lanes()
                .inert
                .get()
                .is_some_and(|inert| io_driver::is_enabled(runtime, inert.as_fd(), patience))
    }

    /// Whether this thread should leave its sends to the runtime's task here.
    pub(super) fn should_cork(&self) -> bool {
        let clock = self.lanes().clock;
        cork::this_thread_sends_much(clock.instant(clock.now()))
            && tokio::task::try_id().is_some()
            && self.shared().readers.runtime.is_current()
            && !has_idle_worker(&Handle::current())
    }

    /// Has the runtime's task take the mail. If it does not, the endpoint's own thread finds it.
    pub(super) fn cork(&self) {
        let (lanes, runtime) = (self.lanes(), &self.shared().readers.runtime);
        if !runtime.is_corked.swap(true, SeqCst) {
            lanes.express.full_until.store((lanes.clock.now() + LEASE).0, Relaxed);
            runtime.recall();
        }
        self.leave_signs(ATTENDED | VISITED);
        if lanes.is_closed() {
            self.flush();
        }
    }
}

/// A runtime's task for one partition. It is dropped when its runtime shuts down, and another may then take its place.
struct ReadingTask(Partition);

impl ReadingTask {
    async fn run(self) {
        let (partition, readers) = (&self.0, &self.0.shared().readers);
        let mut poll_packets = |context: &mut Context<'_>| {
            readers.runtime.task.register(context.waker());
            partition.leave_signs(ATTENDED | VISITED);
            let readiness = readers.runtime.readiness();
            if readiness.is_empty() {
                return Poll::Ready(false);
            }
            if readers.runtime.is_corked.load(SeqCst) {
                return Poll::Ready(true);
            }
            let poll = |descriptor: &AsyncFd<_>| {
                descriptor.poll_read_ready(context).map_ok(|mut ready| ready.clear_ready())
            };
            readiness
                .iter()
                .map(poll)
                .find(Poll::is_ready)
                .map_or(Poll::Pending, |ready| ready.map(|ready| ready.is_ok()))
        };
        while poll_fn(&mut poll_packets).await {
            if readers.runtime.is_corked.load(SeqCst) {
                tokio::task::yield_now().await;
                readers.runtime.is_corked.store(false, SeqCst);
            }
            while !partition.attend() {
                tokio::task::yield_now().await;
            }
            if readers.pollers.succeed() && !partition.shared().has_open_calls() {
                return self.retire();
            }
        }
    }

    /// Makes way for the pollers. The next waiter that has to sleep starts another task.
    fn retire(self) {
        let partition = self.0.clone();
        drop(self);
        // A call may have begun meanwhile, and its waiter have counted on this task.
        if partition.shared().has_open_calls() {
            partition.read_on(&Handle::current());
        }
    }

    /// Returns `false` if the runtime is shutting down, or there is no descriptor to spare.
    fn register(&self, runtime: &Handle) -> bool {
        let (shared, _entered) = (self.0.shared(), runtime.enter());
        let mut readiness = shared.readers.runtime.readiness();
        self.0.lanes().is_closed() || {
            let (socket, others) = (shared.port.socket.get(), shared.port.other_readiness());
            let descriptors = socket.iter().map(AsFd::as_fd).chain(others.iter().map(AsFd::as_fd));
            *readiness = descriptors
                .map(lanebreak_udp::watch_with_tokio)
                .collect::<Result<_, _>>()
                .unwrap_or_default();
            !readiness.is_empty()
        }
    }
}

impl Drop for ReadingTask {
    fn drop(&mut self) {
        let readers = &self.0.shared().readers;
        readers.runtime.readiness().clear();
        // A waker keeps its runtime's descriptors open.
        readers.runtime.task.take();
        readers.runtime.hash.store(NO_RUNTIME, SeqCst);
    }
}
