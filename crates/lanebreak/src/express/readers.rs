//! Who reads a partition's socket: the thread that waits for what is in it, whenever there is one.
//!
//! - A waiter first [polls](super::polls) the socket for about as long as a step takes, if that has been paying off.
//! - A blocking thread then sleeps on the socket. Only one does, the *leader*.
//! - A Tokio runtime gets one task for each partition, so a packet is read on the worker that needs it. While waiters
//!   get their replies by polling it has none, or each reply would wake a second worker for nothing.
//! - Another event loop, or a pool of threads, can be a [guest](super::guests).
//! - Any other waiter summons the endpoint's own thread, which also takes over from a reader that has stopped.

use std::future::poll_fn;
use std::hash::BuildHasher;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};
use std::task::{Context, Poll};
use std::time::Duration;

use atomic_waker::AtomicWaker;
use lanebreak_proto::driver::POLL_FOR;
use lanebreak_udp::Doorbell;
use rustc_hash::FxBuildHasher;
use tokio::io::unix::AsyncFd;
use tokio::runtime::Handle;

use super::Partition;
use super::guests::Guests;
use super::polls::{Pollers, Polls};
use super::presence::{ATTENDED, VISITED, WANTED};
use crate::Polling;

/// In place of the hash of a runtime, which is odd.
const NO_RUNTIME: u64 = 0;
/// So many runtimes that cannot wait for sockets are remembered.
const MAX_UNFIT_RUNTIMES: usize = 256;

#[derive(Default)]
pub(super) struct Readers {
    pollers: Pollers,
    has_leader: AtomicBool,
    /// Wakes the leader. The first makes it.
    doorbell: OnceLock<Doorbell>,
    /// A hash of the runtime that has a task here, and that task's waker.
    runtime: AtomicU64,
    task: AtomicWaker,
    /// How that task learns of packets. It is kept here so that closing need not wait for the runtime.
    readiness: Mutex<Option<AsyncFd<OwnedFd>>>,
    pub guests: Guests,
    /// How many calls rely on the endpoint's own thread, and whether that is reading.
    summons: AtomicUsize,
    pub own_thread_reads: AtomicBool,
}

impl Readers {
    pub fn is_summoned(&self) -> bool {
        self.summons.load(SeqCst) > 0
    }

    /// Whether this thread is in the runtime that has a task here.
    pub fn is_current_runtime(&self) -> bool {
        Handle::try_current().is_ok_and(|runtime| hash_of(&runtime) == self.runtime.load(Relaxed))
    }

    /// Has the runtime's task and the guests show that they are able to read. While another thread empties the socket,
    /// nothing else would wake them.
    pub fn recall(&self) {
        self.task.wake();
        self.guests.ring();
    }

    /// Sends the readers away, and gives the leader a moment to leave the socket, which it keeps open meanwhile.
    pub fn dismiss(&self) {
        *self.readiness() = None;
        self.recall();
        self.doorbell.get().inspect(|doorbell| doorbell.ring());
        (0..100).take_while(|_| self.has_leader.load(SeqCst)).for_each(|_| std::thread::sleep(POLL_FOR));
    }

    fn readiness(&self) -> MutexGuard<'_, Option<AsyncFd<OwnedFd>>> {
        self.readiness.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn hash_of(runtime: &Handle) -> u64 {
    FxBuildHasher.hash_one(runtime.id()) | 1
}

impl Partition {
    /// Reads the socket once for a waiter, if its `polls` are not over. Returns whether they go on.
    /// In a lane that polls, the waiter only stays awake.
    pub fn poll_socket(&self, polls: &mut Polls) -> bool {
        let (pollers, lanes) = (&self.shared().readers.pollers, self.lanes());
        let goes_on = pollers.go_on(polls, lanes.clock.now(), lanes.express.cores);
        match lanes.settings.express_polling {
            Polling::Briefly if goes_on => _ = self.attend(),
            Polling::Yielding => std::thread::yield_now(),
            _ => {}
        }
        goes_on
    }

    /// What a waiter was waiting for has come.
    pub fn end_polls(&self, polls: &mut Polls) {
        self.shared().readers.pollers.end(polls);
    }

    /// Reads the socket on behalf of the application. Returns whether it is empty now.
    pub(super) fn attend(&self) -> bool {
        self.leave_signs(ATTENDED | VISITED);
        let emptied = self.read().1;
        if emptied && self.serves() {
            self.put_off_look();
        }
        emptied
    }

    /// Makes this thread the leader, unless there is one or the lane polls.
    pub fn lead(&self) -> Option<Leader<'_>> {
        let Readers { doorbell, has_leader, .. } = &self.shared().readers;
        if self.lanes().express.polls {
            return None;
        }
        let doorbell =
            doorbell.get().or_else(|| Doorbell::new().ok().map(|new| doorbell.get_or_init(|| new)))?;
        (!has_leader.swap(true, SeqCst)).then(|| Leader(self, doorbell))
    }

    /// Wakes the leader.
    pub fn ring_leader(&self) {
        self.shared().readers.doorbell.get().inspect(|doorbell| doorbell.ring());
    }

    /// Has the endpoint's own thread read the socket for as long as the result is held.
    pub fn summon(&self) -> Summons {
        let Readers { summons, own_thread_reads, .. } = &self.shared().readers;
        summons.fetch_add(1, SeqCst);
        if !own_thread_reads.load(SeqCst) {
            self.leave_signs(WANTED);
        }
        Summons(self.clone())
    }

    /// Has `runtime` read the socket from now on, unless another does. Returns whether `runtime` is the one.
    pub fn read_on(&self, runtime: &Handle) -> bool {
        let (current, unfit) = (&self.shared().readers.runtime, &self.lanes().express.unfit_runtimes);
        let unfit = || unfit.lock().unwrap_or_else(PoisonError::into_inner);
        let id = hash_of(runtime);
        if current.load(Relaxed) == NO_RUNTIME
            && !unfit().contains(&id)
            && current.compare_exchange(NO_RUNTIME, id, SeqCst, SeqCst).is_ok()
        {
            let task = ReadingTask(self.clone());
            if task.register(runtime) {
                runtime.spawn(task.run());
            } else {
                tracing::warn!(
                    "a Tokio runtime cannot wait for sockets, so calls will be slower: use `enable_io`"
                );
                let mut unfit = unfit();
                unfit.truncate(MAX_UNFIT_RUNTIMES - 1);
                unfit.insert(0, id);
            }
        }
        current.load(Relaxed) == id
    }
}

pub(crate) struct Summons(Partition);

impl Drop for Summons {
    fn drop(&mut self) {
        self.0.shared().readers.summons.fetch_sub(1, SeqCst);
    }
}

/// The blocking thread that reads a partition's socket.
pub(crate) struct Leader<'a>(&'a Partition, &'a Doorbell);

impl Leader<'_> {
    /// Sleeps until there is something to read, a timer is due, the doorbell rings or `timeout` has passed.
    pub fn sleep(&self, timeout: Duration) {
        let (shared, now) = (self.0.shared(), self.0.lanes().clock.now());
        self.0.leave_signs(ATTENDED | VISITED);
        // A timer that is due already is waiting for the lock, so there is no use in hurrying.
        let timeout = timeout.min((shared.due().max(now) - now).max(POLL_FOR));
        lanebreak_udp::wait_to_read([shared.port.socket.as_fd()], self.1, Some(timeout));
    }

    pub fn read(&self) {
        self.0.attend();
    }
}

impl Drop for Leader<'_> {
    fn drop(&mut self) {
        self.0.shared().readers.has_leader.store(false, SeqCst);
    }
}

/// A runtime's task for one partition. It is dropped when its runtime shuts down, and another may then take its place.
struct ReadingTask(Partition);

impl ReadingTask {
    async fn run(self) {
        let (partition, readers) = (&self.0, &self.0.shared().readers);
        let mut poll_packets = |context: &mut Context<'_>| {
            readers.task.register(context.waker());
            partition.leave_signs(ATTENDED | VISITED);
            let readiness = readers.readiness();
            let Some(socket) = &*readiness else { return Poll::Ready(false) };
            socket.poll_read_ready(context).map(|ready| ready.map(|mut ready| ready.clear_ready()).is_ok())
        };
        while poll_fn(&mut poll_packets).await {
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

    /// Returns `false` if the runtime has no I/O driver, which it only tells by a panic.
    fn register(&self, runtime: &Handle) -> bool {
        let (shared, _entered) = (self.0.shared(), runtime.enter());
        let mut readiness = shared.readers.readiness();
        let watch = std::panic::AssertUnwindSafe(|| shared.port.socket.watch_with_tokio());
        self.0.lanes().is_closed() || {
            *readiness = std::panic::catch_unwind(watch).ok().and_then(Result::ok);
            readiness.is_some()
        }
    }
}

impl Drop for ReadingTask {
    fn drop(&mut self) {
        let readers = &self.0.shared().readers;
        *readers.readiness() = None;
        readers.runtime.store(NO_RUNTIME, SeqCst);
    }
}
