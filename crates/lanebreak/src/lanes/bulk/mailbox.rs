//! How work reaches a bulk thread: a queue with no lock, and a doorbell that rings only if the thread sleeps.

use std::io;
use std::os::fd::BorrowedFd;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicBool, fence};
use std::time::Duration;

use crossbeam_queue::SegQueue;
use lanebreak_proto::{Addresses, Time, ToBulk};
use lanebreak_udp::{Doorbell, Socket};

use crate::base::closable::Closable;

/// More commands than this are a flood, and further packets are dropped as by a full socket.
const MAX_FORWARDED: usize = 4_096;
/// Nor may more wait than would come to this, if all were as long.
const MAX_FORWARDED_BYTES: usize = 32 << 20;
/// A sleep of at most this long is a *nap*. A thread that has lately had a message only naps, since it has plans to make.
const NAP: Duration = Duration::from_millis(10);

pub(super) enum Command {
    Order(ToBulk),
    /// Packets are about to come, so the thread should [spin](super::spin).
    Alert,
    /// They came by TCP, or the kernel joined them to a packet of another partition's.
    Packets {
        bytes: Box<[u8]>,
        segment_bytes: usize,
        addresses: Addresses,
        arrived: Time,
        marked: bool,
    },
}

/// Any thread posts, and the one that has the partition takes, in order.
pub(super) struct Mailbox {
    queue: SegQueue<Command>,
    asleep: AtomicBool,
    only_naps: AtomicBool,
    closed: AtomicBool,
    doorbell: Closable<Doorbell>,
}

impl Mailbox {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            queue: SegQueue::new(),
            asleep: false.into(),
            only_naps: false.into(),
            closed: false.into(),
            doorbell: Closable::new(Doorbell::new()?),
        })
    }

    /// If the mailbox is closed, the command is dropped.
    pub fn post(&self, command: Command) {
        if matches!(&command, Command::Packets { bytes, .. } if self.queue.len() >= MAX_FORWARDED.min(MAX_FORWARDED_BYTES / bytes.len()))
        {
            return;
        }
        let can_wait = matches!(&command, Command::Order(order) if order.can_wait());
        self.leave(command);
        if self.asleep.load(Acquire)
            && !(can_wait && self.only_naps.load(Relaxed))
            && self.asleep.swap(false, Relaxed)
        {
            self.ring();
        }
    }

    /// Like [`Self::post`], for a caller that will [ring](Self::ring) later.
    pub fn leave(&self, command: Command) {
        self.queue.push(command);
        // Pairs with the fences in `sleep` and `close`: either they see the command, or this thread sees their flag.
        fence(SeqCst);
        if self.is_closed() {
            self.discard();
        }
    }

    /// The commands that are there now.
    pub fn take(&self) -> impl Iterator<Item = Command> {
        (0..self.queue.len()).map_while(|_| self.queue.pop())
    }

    /// Sleeps until there is a command, the mailbox closes, one of `sockets` has packets, a `full` one has room or `timeout`
    /// passes.
    pub fn sleep<'a>(
        &self,
        sockets: impl Iterator<Item = BorrowedFd<'a>>,
        full: impl Iterator<Item = &'a Socket>,
        timeout: Option<Duration>,
    ) {
        self.only_naps.store(timeout.is_some_and(|timeout| timeout <= NAP), Relaxed);
        self.asleep.store(true, Release);
        fence(SeqCst);
        if self.queue.is_empty()
            && !self.is_closed()
            && let Some(doorbell) = self.doorbell.get()
        {
            lanebreak_udp::wait(sockets, full, &doorbell, timeout);
        }
        self.asleep.store(false, Relaxed);
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// Ends the thread's sleep, or its next one, though there is no command.
    pub fn ring(&self) {
        self.doorbell.get().inspect(|doorbell| doorbell.ring());
    }

    pub fn is_closed(&self) -> bool {
        self.closed.load(Relaxed)
    }

    pub fn close(&self) {
        self.closed.store(true, Relaxed);
        fence(SeqCst);
        self.ring();
        self.doorbell.close();
        self.discard();
    }

    fn discard(&self) {
        while self.queue.pop().is_some() {}
    }
}
