//! A [`Reader`] lets an event loop or a pool of threads that is not Tokio's read the sockets.
//!
//! It registers with each partition that it reads. Nothing depends on it: if it stops coming, the endpoint's
//! [own thread](super::own_thread) takes over as it does from a blocked runtime, and rings until the reader is back.

use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, ThreadId};
use std::{fmt, io, mem::MaybeUninit};

use lanebreak_proto::driver::MAX_EXPRESS_PARTITIONS;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::event::{EventfdFlags, Timespec, eventfd};

use super::Partition;

/// In place of a partition's position, in an event.
const DOORBELL: u64 = u64::MAX;

/// Reads an endpoint's packets on an event loop or threads of your own, which saves waking a second thread for each.
/// Tokio's workers and threads that [`wait`](crate::Call::wait) do so without one.
///
/// An event loop calls [`read`](Self::read) whenever the [descriptor](AsFd) is readable. Threads call
/// [`wait_and_read`](Self::wait_and_read), and a packet wakes one of them. If nobody comes, the endpoint's own thread
/// takes over within a few milliseconds.
pub struct Reader {
    partitions: Vec<Partition>,
    /// Watches their sockets and the doorbell. It is edge-triggered, since a level would wake every thread.
    epoll: OwnedFd,
    event_loop: Arc<EventLoop>,
}

struct EventLoop {
    /// The thread that made the reader. Calls that are polled there count on it.
    thread: ThreadId,
    doorbell: OwnedFd,
}

/// The readers of one partition.
#[derive(Default)]
pub(super) struct EventLoops(Mutex<Vec<Arc<EventLoop>>>);

impl Reader {
    pub(crate) fn new(partitions: Vec<Partition>) -> io::Result<Self> {
        // It begins rung, so that the first read makes itself known, or learns that the endpoint has closed.
        let doorbell = eventfd(1, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        let event_loop = Arc::new(EventLoop { thread: thread::current().id(), doorbell });
        let reader = Self { partitions, epoll: epoll::create(epoll::CreateFlags::CLOEXEC)?, event_loop };
        let watch = |fd: BorrowedFd<'_>, key| {
            epoll::add(&reader.epoll, fd, EventData::new_u64(key), EventFlags::IN | EventFlags::ET)
        };
        watch(reader.event_loop.doorbell.as_fd(), DOORBELL)?;
        reader.partitions.iter().for_each(|partition| event_loops(partition).push(reader.event_loop.clone()));
        for (position, partition) in (0..).zip(reader.to_read()) {
            let port = &partition.shared().port;
            port.socket.get().map_or(Ok(()), |socket| watch(socket.as_fd(), position))?;
            port.other_readiness().map_or(Ok(()), |others| watch(others.as_fd(), position))?;
        }
        Ok(reader)
    }

    /// Reads a bounded amount, and never blocks. It wakes the calls that end, and starts or queues the requests that
    /// arrive. Returns `false` once the endpoint has closed.
    pub fn read(&self) -> bool {
        self.read_within(Some(&Timespec::default()))
    }

    /// Like [`read`](Self::read), but it first sleeps until there may be something to read.
    pub fn wait_and_read(&self) -> bool {
        self.read_within(None)
    }

    /// Ends one thread's wait, or else the next.
    pub fn wake(&self) {
        self.event_loop.ring();
    }

    fn read_within(&self, timeout: Option<&Timespec>) -> bool {
        let mut events = [MaybeUninit::uninit(); 2 * MAX_EXPRESS_PARTITIONS + 1];
        // Only a signal makes it fail.
        let events = epoll::wait(&self.epoll, &mut events, timeout).map_or(&[][..], |(events, _)| events);
        let is_ready = |position| events.iter().any(|event| [position, DOORBELL].contains(&event.data.u64()));
        let ready = (0..).zip(self.to_read()).filter(|&(position, _)| is_ready(position));
        let emptied = ready.fold(true, |emptied, (_, partition)| partition.attend() && emptied);
        let is_open = !self.partitions[0].lanes().is_closed();
        // No further edge may come for what was left. After closing, each thread that leaves wakes the next.
        if !(emptied && is_open) {
            self.wake();
        }
        is_open
    }

    /// A lane that polls does all of its own reading.
    fn to_read(&self) -> impl Iterator<Item = &Partition> {
        self.partitions.iter().filter(|partition| !partition.lanes().express.polls)
    }
}

impl AsFd for Reader {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.epoll.as_fd()
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        for partition in &self.partitions {
            event_loops(partition).retain(|event_loop| !Arc::ptr_eq(event_loop, &self.event_loop));
        }
    }
}

impl fmt::Debug for Reader {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Reader").finish_non_exhaustive()
    }
}

impl EventLoop {
    /// Each write is an edge, so the count need never be read. It cannot fill in a lifetime.
    fn ring(&self) {
        let _ = rustix::io::write(&self.doorbell, &1_u64.to_ne_bytes());
    }
}

impl EventLoops {
    pub fn ring(&self) {
        self.lock().iter().for_each(|event_loop| event_loop.ring());
    }

    fn lock(&self) -> MutexGuard<'_, Vec<Arc<EventLoop>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Partition {
    /// Whether this thread's event loop has a [`Reader`] here.
    pub fn has_event_loop_on_this_thread(&self) -> bool {
        event_loops(self).iter().any(|event_loop| event_loop.thread == thread::current().id())
    }
}

fn event_loops(partition: &Partition) -> MutexGuard<'_, Vec<Arc<EventLoop>>> {
    partition.shared().readers.event_loops.lock()
}
