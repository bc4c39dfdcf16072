//! A pipe through which a short write goes to the socket, so that the [standby](super::standby) can finish it.
//!
//! A proxy that is killed or stopped is most often in a write, and nobody would know how much of that the socket took. But `splice` takes
//! from the pipe just what it gives to the socket. So the pipe has exactly the rest, and then a mark, which tells a write
//! that has all gone from one that was never staged. Between two writes it is empty.
//!
//! Whoever takes the mark may write next. So a proxy that wakes and finds it gone writes nothing more.

use std::io::{self, IoSlice};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use rustix::io::Errno;
use rustix::pipe::{PipeFlags, SpliceFlags, fcntl_getpipe_size, pipe_with, splice};

/// Of a write and its mark. It is the usual size of a pipe.
const MAX_BYTES: usize = 64 << 10;
const MARK: &[u8] = b".";

#[derive(Debug)]
pub struct Stage {
    reader: OwnedFd,
    writer: OwnedFd,
    /// A user who has many pipes gets smaller ones. There is none where a sandbox forbids `splice`.
    room: usize,
    is_taken: AtomicBool,
}

/// A write that is in the pipe. Dropping this discards what is left of it.
pub struct Staged {
    stage: Arc<Stage>,
    bytes: usize,
}

impl Stage {
    pub fn new(socket: impl AsFd) -> io::Result<Self> {
        let (reader, writer) = pipe_with(PipeFlags::CLOEXEC | PipeFlags::NONBLOCK)?;
        let can_splice = splice(&reader, None, socket, None, 1, SpliceFlags::NONBLOCK) == Err(Errno::AGAIN);
        let room = if can_splice { fcntl_getpipe_size(&reader).unwrap_or(0).min(MAX_BYTES) } else { 0 };
        Ok(Self { reader, writer, room, is_taken: AtomicBool::new(false) })
    }

    /// Whether the standby has taken over a write that is now over.
    pub fn is_taken(&self) -> bool {
        self.is_taken.load(Relaxed)
    }

    /// The standby's end, which hangs up when this is dropped.
    pub fn reader(&self) -> BorrowedFd<'_> {
        self.reader.as_fd()
    }

    /// All of `slices`, if they fit.
    pub fn put(self: &Arc<Self>, slices: &[IoSlice]) -> Option<Staged> {
        let bytes = slices.iter().map(|slice| slice.len()).sum();
        if bytes == 0 || bytes + MARK.len() > self.room || self.is_taken() {
            return None;
        }
        let written = rustix::io::writev(&self.writer, &[slices, &[IoSlice::new(MARK)]].concat()).ok()?;
        Some(Staged { stage: self.clone(), bytes }).filter(|_| written == bytes + MARK.len())
    }
}

impl Staged {
    /// Only once with success, since it would then take the mark.
    pub fn write_to(&self, socket: impl AsFd) -> io::Result<usize> {
        match splice(&self.stage.reader, None, socket, None, self.bytes, SpliceFlags::NONBLOCK) {
            Err(_) if rustix::io::ioctl_fionread(&self.stage.reader) == Ok(0) => {
                Err(io::ErrorKind::TimedOut.into())
            }
            written => Ok(written?),
        }
    }
}

/// In one read, so that no death leaves part of the rest.
impl Drop for Staged {
    fn drop(&mut self) {
        let left = rustix::io::read(&self.stage.reader, &mut vec![0; self.bytes + MARK.len()][..]);
        self.stage.is_taken.fetch_or(left.is_err(), Relaxed);
    }
}

/// Takes over what the proxy had yet to write, if it is in a staged write or died in one.
pub fn take_rest(reader: impl AsFd) -> Option<Vec<u8>> {
    let mut left = vec![0; MAX_BYTES];
    let bytes = rustix::io::read(reader, &mut left[..]).ok()?;
    left.truncate(bytes.checked_sub(MARK.len())?);
    Some(left)
}
