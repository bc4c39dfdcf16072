//! Sending: a batch in one system call, by GSO where the path allows it, and as separate packets where not.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;
use std::sync::atomic::Ordering;

use crate::ancillary::Ancillary;
use crate::socket::MAX_GSO_SEGMENTS;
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
    /// Fails with `WouldBlock` when the send buffer is full. The first packets may have left by then.
    pub fn send(&self, envelope: &Envelope, mut bytes: &[u8]) -> io::Result<()> {
        loop {
            bytes = &bytes[self.send_some(envelope, bytes)?..];
            if bytes.is_empty() {
                return Ok(());
            }
        }
    }

    /// Sends as many of the first packets as one system call takes, and returns how many bytes those have.
    pub fn send_some(&self, envelope: &Envelope, bytes: &[u8]) -> io::Result<usize> {
        self.send_first_batch(envelope, bytes).inspect_err(|error| SendError::note(envelope.to.ip(), error))
    }

    fn send_first_batch(&self, envelope: &Envelope, bytes: &[u8]) -> io::Result<usize> {
        if bytes.len() <= envelope.segment_bytes {
            return self.send_once(envelope, bytes);
        }
        let fitting =
            MAX_BATCH_BYTES.checked_div(envelope.segment_bytes).ok_or(io::ErrorKind::InvalidInput)?;
        let batch = &bytes[..bytes.len().min(fitting.clamp(1, MAX_GSO_SEGMENTS) * envelope.segment_bytes)];
        if self.gso.load(Ordering::Relaxed) {
            self.send_or_split(envelope, batch)
        } else {
            self.send_apart(envelope, batch)
        }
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
    fn send_or_split(&self, envelope: &Envelope, batch: &[u8]) -> io::Result<usize> {
        let refused = |error: &io::Error| matches!(error.raw_os_error(), Some(libc::EIO | libc::EINVAL));
        match self.send_once(envelope, batch) {
            Err(error) if batch.len() > envelope.segment_bytes && refused(&error) => {
                let sent = self.send_apart(envelope, batch)?;
                self.gso.store(false, Ordering::Relaxed);
                self.fallbacks.add_if(true, Fallback::NoOffloads);
                Fallback::NoOffloads.warn();
                Ok(sent)
            }
            result => result,
        }
    }

    /// One system call for all the packets, since in a sandbox such as gVisor the call costs far more than a packet.
    fn send_apart(&self, envelope: &Envelope, batch: &[u8]) -> io::Result<usize> {
        let mut address = RawAddress::new(envelope.to);
        let mut ancillary = Ancillary::for_sending(envelope, envelope.segment_bytes);
        let mut buffers = [buffer_of(&[]); MAX_GSO_SEGMENTS];
        let packets = batch.chunks(envelope.segment_bytes);
        let count = packets.len().min(buffers.len());
        buffers.iter_mut().zip(packets).for_each(|(buffer, packet)| *buffer = buffer_of(packet));
        let common = message_header(&mut address, &mut buffers[0], &mut ancillary.bytes[..ancillary.length]);
        let mut headers = buffers.each_mut().map(|buffer| {
            let mut msg_hdr = common;
            msg_hdr.msg_iov = buffer;
            libc::mmsghdr { msg_hdr, msg_len: 0 }
        });
        let fd = self.inner.as_raw_fd();
        // SAFETY: there are at least `count` headers, and all that they point at outlives the call. The kernel writes only `msg_len`.
        let sent = check(unsafe { libc::syscall(libc::SYS_sendmmsg, fd, headers.as_mut_ptr(), count, 0) })?;
        Ok(batch.len().min(sent as usize * envelope.segment_bytes))
    }

    fn send_once(&self, envelope: &Envelope, bytes: &[u8]) -> io::Result<usize> {
        let mut address = RawAddress::new(envelope.to);
        let mut buffer = buffer_of(bytes);
        let mut ancillary = Ancillary::for_sending(envelope, bytes.len());
        let header = message_header(&mut address, &mut buffer, &mut ancillary.bytes[..ancillary.length]);
        // SAFETY: all that `header` points at outlives the call, and the kernel only reads it.
        check(unsafe { libc::syscall(libc::SYS_sendmsg, self.inner.as_raw_fd(), &raw const header, 0) })
            .map(|_| bytes.len())
    }
}

fn buffer_of(bytes: &[u8]) -> libc::iovec {
    libc::iovec { iov_base: bytes.as_ptr().cast_mut().cast(), iov_len: bytes.len() }
}
