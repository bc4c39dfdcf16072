//! How work reaches a lane's thread: a queue with no lock, and a doorbell that rings only if the thread
//! sleeps.

use std::io;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, fence};
use std::time::Duration;

use crossbeam_queue::{ArrayQueue, SegQueue};
use lanebreak_udp::{Doorbell, Socket};

/// What fits here is posted without allocating.
const RING_ITEMS: usize = 512;

/// Any thread posts and one takes. What one thread posts is taken in order.
pub(crate) struct Mailbox<T> {
    ring: ArrayQueue<T>,
    /// Used from when the ring is full until this is empty again.
    overflow: SegQueue<T>,
    asleep: AtomicBool,
    closed: AtomicBool,
    doorbell: Doorbell,
}

impl<T> Mailbox<T> {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            ring: ArrayQueue::new(RING_ITEMS),
            overflow: SegQueue::new(),
            asleep: false.into(),
            closed: false.into(),
            doorbell: Doorbell::new()?,
        })
    }

    /// If the mailbox is closed, the item is dropped.
    pub fn post(&self, item: T) {
        if let Err(item) = if self.overflow.is_empty() { self.ring.push(item) } else { Err(item) } {
            self.overflow.push(item);
        }
        // Pairs with the fences in `sleep` and `close`: either they see the item, or this sees their flag.
        fence(SeqCst);
        if self.is_closed() {
            self.discard();
        } else if self.asleep.load(Relaxed) && self.asleep.swap(false, Relaxed) {
            self.doorbell.ring();
        }
    }

    pub fn take(&self) -> Option<T> {
        // The overflow is looked at before the ring. If it has an item, all that its poster had put in the
        // ring earlier is then sure to be seen, and is taken first.
        let overflowed = !self.overflow.is_empty();
        self.ring.pop().or_else(|| overflowed.then(|| self.overflow.pop())?)
    }

    /// Sleeps until there is mail, the mailbox closes, a socket is ready or `timeout` passes.
    pub fn sleep(
        &self,
        socket: &Socket,
        second: Option<&Socket>,
        until_writable: bool,
        timeout: Option<Duration>,
    ) {
        self.asleep.store(true, Relaxed);
        fence(SeqCst);
        if !self.wants_attention() {
            lanebreak_udp::wait(socket, second, &self.doorbell, until_writable, timeout);
        }
        self.asleep.store(false, Relaxed);
    }

    /// Whether it has mail, or has closed.
    pub fn wants_attention(&self) -> bool {
        !self.ring.is_empty() || !self.overflow.is_empty() || self.is_closed()
    }

    pub fn is_closed(&self) -> bool {
        self.closed.load(Relaxed)
    }

    pub fn close(&self) {
        self.closed.store(true, Relaxed);
        fence(SeqCst);
        self.doorbell.ring();
        self.discard();
    }

    fn discard(&self) {
        while self.take().is_some() {}
    }
}
