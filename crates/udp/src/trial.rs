//! Other ways to reach the kernel, kept here only while they are measured: `sendmmsg` and io_uring.

use std::io;
use std::os::fd::AsRawFd;

use io_uring::{IoUring, cqueue, opcode, types};

use crate::ancillary::Ancillary;
use crate::sys::{RawAddress, check, message_header};
use crate::{Envelope, Socket};

/// The most sends in one system call.
pub const MAX_SENDS: usize = 16;

/// Sends many batches at once.
pub struct Sender {
    parts: Vec<(RawAddress, libc::iovec, Ancillary)>,
    headers: Vec<libc::mmsghdr>,
    ring: Option<IoUring>,
}

// SAFETY: the pointers are set before each system call and never used after it.
unsafe impl Send for Sender {}

impl Sender {
    /// With io_uring, or else `sendmmsg`.
    pub fn new(uring: bool) -> io::Result<Self> {
        let ring =
            uring.then(|| IoUring::builder().setup_coop_taskrun().build(MAX_SENDS as u32)).transpose()?;
        Ok(Self { parts: Vec::with_capacity(MAX_SENDS), headers: Vec::with_capacity(MAX_SENDS), ring })
    }

    /// Sends batches that lie back to back in `bytes`, each with its length.
    pub fn send(&mut self, socket: &Socket, sends: &[(Envelope, usize)], mut bytes: &[u8]) -> io::Result<()> {
        self.parts.clear();
        self.headers.clear();
        for (envelope, length) in sends {
            let buffer = libc::iovec { iov_base: bytes.as_ptr().cast_mut().cast(), iov_len: *length };
            self.parts.push((
                RawAddress::new(envelope.to),
                buffer,
                Ancillary::for_sending(envelope, *length),
            ));
            bytes = &bytes[*length..];
        }
        for (address, buffer, ancillary) in &mut self.parts {
            let msg_hdr = message_header(address, buffer, &mut ancillary.bytes[..ancillary.length]);
            self.headers.push(libc::mmsghdr { msg_hdr, msg_len: 0 });
        }
        let fd = socket.inner.as_raw_fd();
        let Some(ring) = &mut self.ring else {
            // SAFETY: all that the headers point at outlives the call.
            let sent =
                unsafe { libc::syscall(libc::SYS_sendmmsg, fd, self.headers.as_mut_ptr(), sends.len(), 0) };
            return check(sent).map(drop);
        };
        for header in &self.headers {
            let entry = opcode::SendMsg::new(types::Fd(fd), &header.msg_hdr).build();
            // SAFETY: the same, since every completion is waited for below.
            unsafe { ring.submission().push(&entry) }.map_err(io::Error::other)?;
        }
        ring.submit_and_wait(sends.len())?;
        ring.completion().for_each(drop);
        Ok(())
    }
}

const BUFFERS: u16 = 64;
const BUFFER_BYTES: usize = 66_000;

/// One multishot `recvmsg` into provided buffers. An empty poll makes no system call.
pub(crate) struct Receiver {
    ring: IoUring,
    bytes: Vec<u8>,
    header: Box<libc::msghdr>,
    armed: bool,
    lent: Vec<u16>,
    pub arrived: Vec<(RawAddress, Ancillary, std::ops::Range<usize>)>,
}

impl Receiver {
    pub fn new() -> io::Result<Self> {
        let ring =
            IoUring::builder().setup_coop_taskrun().setup_taskrun_flag().setup_cqsize(512).build(128)?;
        // SAFETY: the header holds only integers and raw pointers.
        let mut header: Box<libc::msghdr> = Box::new(unsafe { std::mem::zeroed() });
        (header.msg_namelen, header.msg_controllen) = (32, 160);
        let bytes = vec![0; usize::from(BUFFERS) * BUFFER_BYTES];
        Ok(Self { ring, bytes, header, armed: false, lent: (0..BUFFERS).collect(), arrived: Vec::new() })
    }

    pub fn bytes(&mut self) -> &mut [u8] {
        &mut self.bytes
    }

    pub fn receive(&mut self, socket: &Socket, most: usize) -> io::Result<usize> {
        self.arrived.clear();
        let submit = self.lent.len() >= 16 || !self.armed;
        if submit {
            for id in self.lent.drain(..) {
                let buffer = self.bytes[usize::from(id) * BUFFER_BYTES..].as_mut_ptr();
                let entry = opcode::ProvideBuffers::new(buffer, BUFFER_BYTES as i32, 1, 0, id).build();
                // SAFETY: the buffer lives as long as the ring, and is not read until the kernel gives it back.
                unsafe { self.ring.submission().push(&entry.flags(io_uring::squeue::Flags::SKIP_SUCCESS)) }
                    .map_err(io::Error::other)?;
            }
        }
        if !std::mem::replace(&mut self.armed, true) {
            let entry =
                opcode::RecvMsgMulti::new(types::Fd(socket.inner.as_raw_fd()), &*self.header, 0).build();
            // SAFETY: the header lives as long as the ring.
            unsafe { self.ring.submission().push(&entry) }.map_err(io::Error::other)?;
        }
        if submit || self.ring.submission().taskrun() {
            let entries = self.ring.submission().len() as u32;
            // SAFETY: no argument is passed. The flag asks that pending completions be posted.
            unsafe { self.ring.submitter().enter::<libc::sigset_t>(entries, 0, 1, None) }?;
        }
        for done in self.ring.completion().take(most) {
            self.armed &= cqueue::more(done.flags());
            let Some(id) = cqueue::buffer_select(done.flags()) else { continue };
            self.lent.push(id);
            let buffer = &self.bytes[usize::from(id) * BUFFER_BYTES..][..done.result().max(0) as usize];
            let Ok(message) = types::RecvMsgOut::parse(buffer, &self.header) else { continue };
            let mut ancillary = Ancillary::EMPTY;
            ancillary.length = message.control_data().len();
            ancillary.bytes[..ancillary.length].copy_from_slice(message.control_data());
            // SAFETY: the buffer has 32 bytes for the name, and any bytes are a valid address.
            let from = unsafe { message.name_data().as_ptr().cast::<RawAddress>().read_unaligned() };
            let start = message.payload_data().as_ptr().addr() - self.bytes.as_ptr().addr();
            self.arrived.push((from, ancillary, start..start + message.payload_data().len()));
        }
        Ok(self.arrived.len())
    }
}

// SAFETY: the header holds no pointer, only lengths.
unsafe impl Send for Receiver {}
