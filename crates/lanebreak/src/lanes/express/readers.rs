//! The application's readers of one partition, and how to wake them.
//!
//! - A blocking thread that waits for a call sleeps on the socket. Only one does, the *leader*.
//! - A Tokio runtime has a task there, so that a packet is read on the worker that needs it.
//! - Another event loop, or a pool of threads, registers a doorbell.
//! - Any other waiter asks the background thread to read.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::thread;

use lanebreak_proto::driver::POLL_FOR;
use lanebreak_udp::Doorbell;

use super::polls::Pollers;
use crate::base::closable::Closable;

#[derive(Default)]
pub(super) struct Readers {
    pub pollers: Pollers,
    has_leader: AtomicBool,
    /// Wakes the leader. The first makes it.
    doorbell: OnceLock<Closable<Doorbell>>,
    #[cfg(feature = "tokio")]
    pub task: super::registration::Registration,
    event_loops: Mutex<Vec<Arc<Doorbell>>>,
    has_event_loops: AtomicBool,
    /// How many waiters rely on the background thread.
    pub read_requests: AtomicUsize,
}

impl Readers {
    /// Whether any of them sleeps on the socket.
    pub fn any(&self) -> bool {
        #[cfg(feature = "tokio")]
        if self.task.exists() {
            return true;
        }
        self.has_leader.load(SeqCst) || self.has_event_loops.load(SeqCst)
    }

    /// Makes this thread the leader, unless there is one or the partition has closed. Returns its doorbell.
    pub fn lead(&self) -> Option<Arc<Doorbell>> {
        let make = || Doorbell::new().ok().map(|new| self.doorbell.get_or_init(|| Closable::new(new)));
        self.doorbell.get().or_else(make)?.get().filter(|_| !self.has_leader.swap(true, SeqCst))
    }

    pub fn resign(&self) {
        self.has_leader.store(false, SeqCst);
    }

    pub fn add_event_loop(&self, doorbell: Arc<Doorbell>) {
        let mut event_loops = self.event_loops();
        event_loops.push(doorbell);
        self.has_event_loops.store(true, SeqCst);
    }

    pub fn remove_event_loop(&self, doorbell: &Arc<Doorbell>) {
        let mut event_loops = self.event_loops();
        event_loops.retain(|known| !Arc::ptr_eq(known, doorbell));
        self.has_event_loops.store(!event_loops.is_empty(), SeqCst);
    }

    pub fn has_event_loop(&self) -> bool {
        self.has_event_loops.load(SeqCst)
    }

    /// Has the task and the event loops show that they are able to read. While the background thread empties the socket,
    /// nothing else would wake them.
    pub fn recall(&self) {
        #[cfg(feature = "tokio")]
        self.task.wake();
        self.event_loops().iter().for_each(|doorbell| doorbell.ring());
    }

    /// Sends the readers away, and gives the leader a moment to leave the socket, which it keeps open meanwhile.
    pub fn dismiss(&self) {
        #[cfg(feature = "tokio")]
        self.task.deregister();
        self.recall();
        let doorbell = self.doorbell.get_or_init(Closable::closed);
        doorbell.get().inspect(|doorbell| doorbell.ring());
        doorbell.close();
        (0..100).take_while(|_| self.has_leader.load(SeqCst)).for_each(|_| thread::sleep(POLL_FOR));
    }

    fn event_loops(&self) -> MutexGuard<'_, Vec<Arc<Doorbell>>> {
        self.event_loops.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
