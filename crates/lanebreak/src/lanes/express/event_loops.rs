//! A [`Reader`] lets an event loop or a pool of threads that is not Tokio's read the sockets.
//!
//! It registers with each partition that it reads. Nothing depends on it: if it stops coming, the endpoint's
//! [background thread](super::background) takes over as it does from a blocked runtime, and rings until the reader is back.

use std::cell::Cell;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::{fmt, io, mem::MaybeUninit};

use lanebreak_proto::driver::MAX_EXPRESS_PARTITIONS;
use lanebreak_udp::Doorbell;
use rustix::event::Timespec;
use rustix::event::epoll::{self, EventData, EventFlags};

use super::partition::Partition;

/// The doorbell's event has every partition's bit.
const DOORBELL: u64 = u64::MAX;

thread_local! {
    /// Set within [`Reader::relied_on`].
    pub(super) static IS_RELIED_ON: Cell<bool> = const { Cell::new(false) };
}

/// Reads an endpoint's packets on an event loop or threads of your own, which saves waking a second thread for each.
/// Tokio's workers and threads that [`wait`](crate::Call::wait) do so without one.
///
/// Call [`read`](Self::read) whenever the [descriptor](AsFd) is readable. If nobody comes, the endpoint's background thread
/// takes over. The crate `lanebreak-completion` builds a completion queue on this.
pub struct Reader {
    partitions: Vec<Partition>,
    /// Watches their sockets and the doorbell. It is edge-triggered, so that a packet is one thread's to read.
    epoll: OwnedFd,
    doorbell: Arc<Doorbell>,
}

impl Reader {
    /// Runs `poll`. The calls that it polls leave their replies to their endpoint's reader, if there is one.
    pub fn relied_on<T>(poll: impl FnOnce() -> T) -> T {
        let before = IS_RELIED_ON.replace(true);
        let output = poll();
        IS_RELIED_ON.set(before);
        output
    }

    pub(crate) fn new(partitions: Vec<Partition>) -> io::Result<Self> {
        let reader = Self {
            partitions,
            epoll: epoll::create(epoll::CreateFlags::CLOEXEC)?,
            doorbell: Doorbell::new()?.into(),
        };
        // It begins rung, so that the first read makes itself known, or learns that the endpoint has closed.
        reader.doorbell.ring();
        let watch = |fd: BorrowedFd<'_>, key| {
            epoll::add(&reader.epoll, fd, EventData::new_u64(key), EventFlags::IN | EventFlags::ET)
        };
        watch(reader.doorbell.as_fd(), DOORBELL)?;
        reader.partitions.iter().for_each(|it| it.shared().readers.add_event_loop(reader.doorbell.clone()));
        for (position, partition) in (0..).zip(reader.to_read()) {
            if let Some(descriptors) = partition.shared().descriptors() {
                descriptors.iter().try_for_each(|descriptor| watch(descriptor, 1 << position))?;
            }
        }
        Ok(reader)
    }

    /// Reads a bounded amount, and never blocks. It wakes the calls that end, and starts or queues the requests that
    /// arrive. Returns `false` once the endpoint has closed.
    pub fn read(&self) -> bool {
        let mut events = [MaybeUninit::uninit(); 3 * MAX_EXPRESS_PARTITIONS + 1];
        // Only a signal makes it fail.
        let events = epoll::wait(&self.epoll, &mut events, Some(&Timespec::default()));
        let ready =
            events.map_or(0, |(events, _)| events.iter().fold(0, |bits, event| bits | event.data.u64()));
        let ready = self.to_read().enumerate().filter(|&(position, _)| ready & 1 << position != 0);
        let emptied = ready.fold(true, |emptied, (_, partition)| partition.attend() && emptied);
        let is_open = !self.partitions[0].lanes().is_closed();
        // No further edge may come for what was left. After closing, each thread that leaves wakes the next.
        if !(emptied && is_open) {
            self.doorbell.ring();
        }
        is_open
    }

    /// Whether to look for packets again without sleeping, under [`Polling::Busy`](crate::Polling::Busy). If so, it has yielded.
    pub fn spin(&self) -> bool {
        self.partitions[0].lanes().spin()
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
            partition.shared().readers.remove_event_loop(&self.doorbell);
        }
    }
}

impl fmt::Debug for Reader {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Reader").finish_non_exhaustive()
    }
}
