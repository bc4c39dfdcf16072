//! Who reads a partition's socket: the thread that waits for what is in it, whenever there is one.
//!
//! - A waiter first [polls](super::polls) the socket for about as long as a step takes, if that has been paying off.
//! - A blocking thread then sleeps on the socket. Only one does, the *leader*.
//! - A Tokio [runtime](super::runtimes) gets one task for each partition, so a packet is read on the worker that needs it. While waiters
//!   get their replies by polling it has none, or each reply would wake a second worker for nothing.
//! - Another event loop, or a pool of threads, can [register](super::event_loops).
//! - Any other waiter summons the endpoint's own thread, which also takes over from a reader that has stopped.

use std::os::fd::AsFd;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use lanebreak_proto::driver::POLL_FOR;
use lanebreak_udp::Doorbell;

use super::Partition;
use super::event_loops::EventLoops;
use super::polls::{Pollers, Polls};
use super::presence::{ATTENDED, VISITED, WANTED};
use crate::Polling;
use crate::closable::Closable;

#[derive(Default)]
pub(super) struct Readers {
    pub pollers: Pollers,
    has_leader: AtomicBool,
    /// Wakes the leader. The first makes it.
    doorbell: OnceLock<Closable<Doorbell>>,
    #[cfg(feature = "tokio")]
    pub runtime: super::runtimes::RuntimeReader,
    pub event_loops: EventLoops,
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
        #[cfg(feature = "tokio")]
        return self.runtime.is_current();
        #[cfg(not(feature = "tokio"))]
        false
    }

    /// Has the runtime's task and the event loops show that they are able to read. While another thread empties the socket,
    /// nothing else would wake them.
    pub fn recall(&self) {
        #[cfg(feature = "tokio")]
        self.runtime.recall();
        self.event_loops.ring();
    }

    /// Sends the readers away, and gives the leader a moment to leave the socket, which it keeps open meanwhile.
    pub fn dismiss(&self) {
        #[cfg(feature = "tokio")]
        self.runtime.dismiss();
        self.recall();
        let doorbell = self.doorbell.get_or_init(Closable::closed);
        doorbell.get().inspect(|doorbell| doorbell.ring());
        doorbell.close();
        (0..100).take_while(|_| self.has_leader.load(SeqCst)).for_each(|_| std::thread::sleep(POLL_FOR));
    }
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
        let emptied = self.read_all();
        if emptied && self.serves() {
            self.put_off_look();
        }
        emptied
    }

    /// Makes this thread the leader, unless there is one, the lane polls or it has closed.
    pub fn lead(&self) -> Option<Leader<'_>> {
        let Readers { doorbell, has_leader, .. } = &self.shared().readers;
        if self.lanes().express.polls {
            return None;
        }
        let doorbell = doorbell
            .get()
            .or_else(|| Doorbell::new().ok().map(|new| doorbell.get_or_init(|| Closable::new(new))))?
            .get()?;
        (!has_leader.swap(true, SeqCst)).then(|| Leader(self, doorbell))
    }

    /// Wakes the leader.
    pub fn ring_leader(&self) {
        self.shared().readers.doorbell.get().and_then(Closable::get).inspect(|doorbell| doorbell.ring());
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
}

pub(crate) struct Summons(Partition);

impl Drop for Summons {
    fn drop(&mut self) {
        self.0.shared().readers.summons.fetch_sub(1, SeqCst);
    }
}

/// The blocking thread that reads a partition's socket.
pub(crate) struct Leader<'a>(&'a Partition, Arc<Doorbell>);

impl Leader<'_> {
    /// Sleeps until there is something to read, a timer is due, the doorbell rings or `timeout` has passed.
    pub fn sleep(&self, timeout: Duration) {
        let (shared, now) = (self.0.shared(), self.0.lanes().clock.now());
        self.0.leave_signs(ATTENDED | VISITED);
        // What is due already is waiting for the lock, so there is no use in hurrying.
        let timeout = timeout.min((shared.read_due().max(now) - now).max(POLL_FOR));
        let (socket, others) = (shared.port.socket.get(), shared.port.other_readiness());
        let descriptors = socket.iter().map(AsFd::as_fd).chain(others.iter().map(AsFd::as_fd));
        lanebreak_udp::wait_to_read(descriptors, &self.1, Some(timeout));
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
