//! Receiving: many batches in one system call, into memory that is allocated once.

use std::io;
use std::mem::MaybeUninit;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;

use crate::ancillary::Ancillary;
use crate::sys::{RawAddress, check, message_header};
use crate::{Ecn, Socket};

/// Holds the largest datagram or batch, so nothing is ever cut short.
const SLOT_BYTES: usize = 1 << 16;

/// The most batches that one system call takes. Their headers are built on the stack.
const MAX_SLOTS: usize = 64;

/// Room for the batches of one [`Socket::receive`]. Its pages are touched only as they fill.
pub struct Inbox {
    bytes: Vec<u8>,
    slots: Vec<Slot>,
    filled: usize,
}

struct Slot {
    from: RawAddress,
    ancillary: Ancillary,
    buffer: libc::iovec,
    length: usize,
}

// SAFETY: the pointer in `buffer` is set before each system call and is never used after it.
unsafe impl Send for Slot {}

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
    /// The packets, back to back.
    pub bytes: &'a mut [u8],
}

impl Inbox {
    /// An inbox for `slots` batches: at least 1, at most 64.
    pub fn new(slots: usize) -> Self {
        let slots = slots.clamp(1, MAX_SLOTS);
        let slot = |_| Slot {
            from: RawAddress::default(),
            ancillary: Ancillary::EMPTY,
            buffer: libc::iovec { iov_base: std::ptr::null_mut(), iov_len: SLOT_BYTES },
            length: 0,
        };
        Self { bytes: vec![0; slots * SLOT_BYTES], slots: (0..slots).map(slot).collect(), filled: 0 }
    }

    /// The batches of the last receive, in order of arrival.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = Batch<'_>> {
        self.slots[..self.filled].iter().zip(self.bytes.chunks_exact_mut(SLOT_BYTES)).map(|(slot, bytes)| {
            let received = slot.ancillary.parse();
            Batch {
                from: slot.from.canonical(),
                to: received.to,
                dscp: received.traffic_class >> 2,
                ecn: Ecn::of_traffic_class(received.traffic_class),
                segment_bytes: received.segment_bytes.unwrap_or(slot.length).max(1),
                bytes: &mut bytes[..slot.length],
            }
        })
    }
}

impl Socket {
    /// Replaces the contents of `inbox` with what has arrived, and returns the number of batches: 0 if none.
    pub fn receive(&self, inbox: &mut Inbox) -> io::Result<usize> {
        inbox.filled = 0;
        let mut headers = [const { MaybeUninit::<libc::mmsghdr>::uninit() }; MAX_SLOTS];
        let rooms = inbox.slots.iter_mut().zip(inbox.bytes.chunks_exact_mut(SLOT_BYTES));
        for (header, (slot, bytes)) in headers.iter_mut().zip(rooms) {
            slot.buffer.iov_base = bytes.as_mut_ptr().cast();
            let msg_hdr = message_header(&mut slot.from, &mut slot.buffer, &mut slot.ancillary.bytes);
            header.write(libc::mmsghdr { msg_hdr, msg_len: 0 });
        }
        let (fd, slots) = (self.inner.as_raw_fd(), inbox.slots.len() as _);
        // SAFETY: the first `slots` headers are written, and each points at parts of `inbox` of its own.
        let result =
            unsafe { libc::recvmmsg(fd, headers.as_mut_ptr().cast(), slots, 0, std::ptr::null_mut()) };
        inbox.filled = match check(result) {
            Ok(count) => count as usize,
            Err(error) if matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::Interrupted) => 0,
            Err(error) => return Err(error),
        };
        for (slot, header) in inbox.slots[..inbox.filled].iter_mut().zip(&headers) {
            // SAFETY: there is a written header for every slot.
            let header = unsafe { header.assume_init_ref() };
            slot.length = header.msg_len as usize;
            slot.ancillary.length = header.msg_hdr.msg_controllen as _;
        }
        Ok(inbox.filled)
    }
}
