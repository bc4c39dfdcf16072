//! Sending: a batch in one system call where the path allows it, and packet by packet where not.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;
use std::sync::atomic::Ordering;

use crate::ancillary::Ancillary;
use crate::sys::{RawAddress, check, message_header};
use crate::{Ecn, Fallback, SendError, Socket};

/// The most bytes that one system call sends: the largest UDP payload over IPv4.
pub const MAX_BATCH_BYTES: usize = 65_507;

/// What the packets of an outgoing batch have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Envelope {
    /// The destination.
    pub to: SocketAddr,
    /// The local address to send from, on a wildcard socket. `None` leaves it to the kernel.
    pub from: Option<IpAddr>,
    /// The size of each packet but the last, which may be shorter.
    pub segment_bytes: usize,
    /// The six-bit DSCP.
    pub dscp: u8,
    /// The ECN bits.
    pub ecn: Ecn,
}

impl Socket {
    /// Sends `bytes` as packets of `envelope.segment_bytes`.
    ///
    /// Fails with `WouldBlock` when the send buffer is full. If the batch had to be split (it is longer than
    /// [`Socket::max_segments`] or [`MAX_BATCH_BYTES`]), its first packets may have left by then.
    pub fn send(&self, envelope: &Envelope, bytes: &[u8]) -> io::Result<()> {
        self.send_in_batches(envelope, bytes).inspect_err(|error| SendError::note(envelope.to.ip(), error))
    }

    fn send_in_batches(&self, envelope: &Envelope, bytes: &[u8]) -> io::Result<()> {
        if bytes.len() <= envelope.segment_bytes {
            return self.send_once(envelope, bytes);
        }
        let fitting =
            MAX_BATCH_BYTES.checked_div(envelope.segment_bytes).ok_or(io::ErrorKind::InvalidInput)?;
        let batch_bytes = fitting.clamp(1, self.max_segments()) * envelope.segment_bytes;
        bytes.chunks(batch_bytes).try_for_each(|batch| self.send_or_split(envelope, batch))
    }

    /// Makes sends fail with `WouldBlock` while about so many bytes have yet to leave this host. The socket is
    /// writable again when half of them have.
    pub fn limit_queue(&self, bytes: usize) {
        if self.queue_limit.swap(bytes, Ordering::Relaxed) != bytes {
            // The kernel doubles what it is given. If it refuses, the old limit stands.
            let _ = self.inner.set_send_buffer_size(bytes / 2);
        }
    }

    /// How much has been sent and has yet to leave this host, with the kernel's overhead.
    pub fn queued_bytes(&self) -> usize {
        let mut bytes: libc::c_int = 0;
        // SAFETY: this request writes one `int`.
        unsafe { libc::ioctl(self.inner.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) };
        bytes as usize
    }

    /// A device without checksum offload, or a tunnel, refuses a batch though the kernel has GSO.
    fn send_or_split(&self, envelope: &Envelope, batch: &[u8]) -> io::Result<()> {
        let refused = |error: &io::Error| matches!(error.raw_os_error(), Some(libc::EIO | libc::EINVAL));
        match self.send_once(envelope, batch) {
            Err(error) if batch.len() > envelope.segment_bytes && refused(&error) => {
                batch
                    .chunks(envelope.segment_bytes)
                    .try_for_each(|packet| self.send_once(envelope, packet))?;
                self.gso.store(false, Ordering::Relaxed);
                self.fallbacks.add_if(true, Fallback::NoOffloads);
                Fallback::NoOffloads.warn();
                Ok(())
            }
            result => result,
        }
    }

    fn send_once(&self, envelope: &Envelope, bytes: &[u8]) -> io::Result<()> {
        let mut address = RawAddress::new(envelope.to);
        let mut buffer = libc::iovec { iov_base: bytes.as_ptr().cast_mut().cast(), iov_len: bytes.len() };
        let mut ancillary = Ancillary::for_sending(envelope, bytes.len());
        let header = message_header(&mut address, &mut buffer, &mut ancillary.bytes[..ancillary.length]);
        // SAFETY: all that `header` points at outlives the call, and the kernel only reads it.
        check(unsafe { libc::syscall(libc::SYS_sendmsg, self.inner.as_raw_fd(), &raw const header, 0) })
            .map(drop)
    }
}
