//! Receiving: many batches in one system call, into memory that is allocated once.
//!
//! The calls are made directly. The C library's wrappers make each a point at which a thread can be cancelled,
//! which took a tenth of a polling thread's time.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;
use std::time::SystemTime;

use crate::ancillary::Ancillary;
use crate::sys::{RawAddress, check, message_header};
use crate::{Ecn, Socket};

/// Holds the largest datagram or batch, so nothing is ever cut short.
const SLOT_BYTES: usize = 1 << 16;

/// The most batches that one system call takes.
const MAX_SLOTS: usize = 64;

/// Room for the batches of one [`Socket::receive`]. Its pages are touched only as they fill.
pub struct Inbox {
    bytes: Vec<u8>,
    slots: Vec<Slot>,
    /// They point into `bytes` and `slots`, and are written again only for the slots that have been used.
    headers: Vec<libc::mmsghdr>,
    /// How many batches the last receive brought, and how many it asked for.
    filled: usize,
    asked: usize,
    is_eager: bool,
}

struct Slot {
    from: RawAddress,
    ancillary: Ancillary,
    buffer: libc::iovec,
    length: usize,
}

// SAFETY: its pointers are to its own memory on the heap, and only the kernel follows them.
unsafe impl Send for Inbox {}

/// Packets that arrived together.
#[derive(Debug)]
pub struct Batch<'a> {
    /// The sender.
    pub from: SocketAddr,
    /// The local address that they were sent to, with [`Options::local_addresses`](crate::Options).
    pub to: Option<IpAddr>,
    /// The six-bit DSCP.
    pub dscp: u8,
    /// The ECN bits.
    pub ecn: Ecn,
    /// The size of each packet but the last, which may be shorter. Never 0, even for an empty datagram.
    pub segment_bytes: usize,
    /// When they reached the kernel, after [`Socket::stamp_arrivals`].
    pub arrived: Option<SystemTime>,
    /// The packets, back to back.
    pub bytes: &'a mut [u8],
}

impl Slot {
    fn new() -> Self {
        let buffer = libc::iovec { iov_base: std::ptr::null_mut(), iov_len: 0 };
        Self { from: RawAddress::default(), ancillary: Ancillary::EMPTY, buffer, length: 0 }
    }

    /// A header with which the kernel fills this slot and `bytes`.
    fn header(&mut self, bytes: &mut [u8]) -> libc::msghdr {
        self.buffer = libc::iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: bytes.len() };
        message_header(&mut self.from, &mut self.buffer, &mut self.ancillary.bytes)
    }

    fn note_lengths(&mut self, header: &libc::msghdr, length: usize) {
        self.length = length;
        self.ancillary.length = header.msg_controllen as _;
    }

    fn batch<'a>(&self, bytes: &'a mut [u8]) -> Batch<'a> {
        let received = self.ancillary.parse();
        Batch {
            from: self.from.canonical(),
            to: received.to,
            dscp: received.traffic_class >> 2,
            ecn: Ecn::of_traffic_class(received.traffic_class),
            segment_bytes: received.segment_bytes.unwrap_or(self.length).max(1),
            arrived: received.arrived,
            bytes: &mut bytes[..self.length],
        }
    }
}

impl Inbox {
    /// An inbox for `slots` batches: at least 1, at most 64.
    pub fn new(slots: usize) -> Self {
        let slots = slots.clamp(1, MAX_SLOTS);
        Self {
            bytes: vec![0; slots * SLOT_BYTES],
            slots: (0..slots).map(|_| Slot::new()).collect(),
            headers: Vec::new(),
            filled: 0,
            asked: 1,
            is_eager: false,
        }
    }

    /// Like [`Self::new`], for a reader that sleeps between receives. It always asks for as many batches as it has
    /// room for, so one system call also tells it that the socket is empty.
    pub fn eager(slots: usize) -> Self {
        Self { is_eager: true, ..Self::new(slots) }
    }

    /// How many batches the last receive brought.
    pub fn len(&self) -> usize {
        self.filled
    }

    /// Takes the page faults now, rather than when the slots first fill.
    pub fn touch(&mut self) {
        self.bytes.fill(1);
        self.headers.clear();
    }

    /// Whether the last receive brought nothing.
    pub fn is_empty(&self) -> bool {
        self.filled == 0
    }

    /// Whether the last receive took all that the socket had.
    pub fn emptied_socket(&self) -> bool {
        self.filled < self.asked
    }

    /// Makes the headers ready for the kernel. Writing all of them for each receive would touch 10 KB.
    fn renew_headers(&mut self) {
        let rooms = self.slots.iter_mut().zip(self.bytes.chunks_exact_mut(SLOT_BYTES));
        let new = rooms.map(|(slot, bytes)| libc::mmsghdr { msg_hdr: slot.header(bytes), msg_len: 0 });
        if self.headers.is_empty() {
            self.headers.extend(new);
        } else {
            self.headers[..self.filled.max(1)].iter_mut().zip(new).for_each(|(header, new)| *header = new);
        }
    }

    /// The batches of the last receive, in order of arrival.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = Batch<'_>> {
        let rooms = self.bytes.chunks_exact_mut(SLOT_BYTES);
        self.slots[..self.filled].iter().zip(rooms).map(|(slot, bytes)| slot.batch(bytes))
    }
}

impl Socket {
    /// Replaces the contents of `inbox` with some of what has arrived, and returns the number of batches: 0 if none.
    ///
    /// A short count does not mean that the socket is empty. [`Inbox::emptied_socket`] tells that.
    pub fn receive(&self, inbox: &mut Inbox) -> io::Result<usize> {
        inbox.renew_headers();
        // After a poll that found nothing, the next batch is most likely alone, so only one is asked for. Asking for
        // more would delay it while the kernel looked for a second.
        inbox.asked =
            if std::mem::take(&mut inbox.filled) == 0 && !inbox.is_eager { 1 } else { inbox.slots.len() };
        if inbox.asked == 1 {
            inbox.filled = inbox.slots[0].receive(&self.inner, &mut inbox.bytes[..SLOT_BYTES])?.into();
            return Ok(inbox.filled);
        }
        let (fd, slots) = (self.inner.as_raw_fd(), inbox.slots.len());
        // SAFETY: there are `slots` headers, and each points at parts of `inbox` of its own.
        let result =
            unsafe { libc::syscall(libc::SYS_recvmmsg, fd, inbox.headers.as_mut_ptr(), slots, 0, 0_usize) };
        inbox.filled = unless_empty(check(result))?.unwrap_or(0) as usize;
        for (slot, header) in inbox.slots[..inbox.filled].iter_mut().zip(&inbox.headers) {
            slot.note_lengths(&header.msg_hdr, header.msg_len as usize);
        }
        Ok(inbox.filled)
    }

    /// The address and port that a batch of this socket was sent to. A socket on a wildcard needs
    /// [`Options::local_addresses`](crate::Options) to tell.
    pub fn destination_of(&self, batch: &Batch<'_>) -> SocketAddr {
        let local = self.local_addr();
        SocketAddr::new(batch.to.unwrap_or(local.ip().to_canonical()), local.port())
    }

    /// Receives one batch into memory that the caller can keep. Under 64 KiB of it may cut the batch short.
    pub fn receive_into<'a>(&self, bytes: &'a mut [u8]) -> io::Result<Option<Batch<'a>>> {
        let mut slot = Slot::new();
        Ok(slot.receive(&self.inner, bytes)?.then(|| slot.batch(bytes)))
    }
}

impl Slot {
    /// Returns whether anything came.
    fn receive(&mut self, socket: &impl AsRawFd, bytes: &mut [u8]) -> io::Result<bool> {
        let mut header = self.header(bytes);
        // SAFETY: `header` points at `self` and `bytes`, which outlive the call.
        let result = unsafe { libc::syscall(libc::SYS_recvmsg, socket.as_raw_fd(), &raw mut header, 0) };
        let length = unless_empty(check(result))?;
        Ok(length.inspect(|&length| self.note_lengths(&header, length as usize)).is_some())
    }
}

/// Has the kernel note when a TCP connection's segments arrive, for [`read_stamped`].
pub fn stamp_segments(connection: &impl AsRawFd) -> io::Result<()> {
    crate::sys::set_option(connection, libc::SOL_SOCKET, libc::SO_TIMESTAMPNS, 1)
}

/// Reads a TCP connection that does not block. If anything waits, returns its length and when the last of it reached this host.
pub fn read_stamped(
    connection: &impl AsRawFd,
    bytes: &mut [u8],
) -> io::Result<Option<(usize, Option<SystemTime>)>> {
    let mut slot = Slot::new();
    Ok(slot.receive(connection, bytes)?.then(|| (slot.length, slot.ancillary.parse().arrived)))
}

fn unless_empty<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::Interrupted) => {
            Ok(None)
        }
        result => result.map(Some),
    }
}
