//! A pipe through which a write goes to the socket, so that the [standby](super::standby) can finish it.
//!
//! A proxy that is killed or stopped is most often in a write, and nobody would know how much of that the socket took. But `splice` takes
//! from the pipe just what it gives to the socket. So the pipe has exactly the rest, and then a mark, which tells a write
//! that has all gone from one that was never staged. The [`Mark`] says where the write leaves the socket.
//! Between two writes the pipe is empty.
//!
//! Whoever takes the mark may write next. So a proxy that wakes and finds it gone writes nothing more.

use std::io::{self, IoSlice};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use rustix::io::Errno;
use rustix::pipe::{PipeFlags, SpliceFlags, fcntl_getpipe_size, pipe_with, splice};

use super::cut::Offset;

/// Of a write and its mark. It is the usual size of a pipe.
const MAX_BYTES: usize = 64 << 10;
const MARK_BYTES: usize = size_of::<u64>();

/// A place between two frames, from which the standby can go on.
#[derive(Clone, Copy, Debug, Default)]
pub struct Mark {
    /// How much of what is [kept](super::kept) has yet to be sent, if this is within a message.
    pub kept_left: u32,
    pub offset: Offset,
}

impl Mark {
    pub fn to_bits(self) -> u64 {
        u64::from(self.offset.0) << u32::BITS | u64::from(self.kept_left)
    }

    pub fn from_bits(bits: u64) -> Self {
        Self { kept_left: bits as u32, offset: Offset((bits >> u32::BITS) as u16) }
    }
}

#[derive(Debug)]
pub struct Stage {
    reader: OwnedFd,
    writer: OwnedFd,
    /// For a write. A user who has many pipes gets smaller ones.
    pub room: usize,
    is_taken: AtomicBool,
}

/// A write that is in the pipe. Dropping this discards what is left of it.
#[derive(Debug)]
pub struct Staged {
    stage: Arc<Stage>,
    /// Those that the socket has yet to take.
    bytes: usize,
    is_left: bool,
}

impl Stage {
    pub fn new(socket: impl AsFd) -> io::Result<Self> {
        let (reader, writer) = pipe_with(PipeFlags::CLOEXEC | PipeFlags::NONBLOCK)?;
        match splice(&reader, None, socket, None, 1, SpliceFlags::NONBLOCK) {
            Ok(_) | Err(Errno::AGAIN | Errno::INTR) => {}
            Err(forbidden) => return Err(forbidden.into()),
        }
        let room = fcntl_getpipe_size(&reader)?.min(MAX_BYTES);
        Ok(Self { reader, writer, room: room.saturating_sub(MARK_BYTES), is_taken: AtomicBool::new(false) })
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
    pub fn put(self: &Arc<Self>, slices: &[IoSlice], mark: Mark) -> Option<Staged> {
        let bytes = slices.iter().map(|slice| slice.len()).sum();
        if bytes == 0 || bytes > self.room || self.is_taken() {
            return None;
        }
        let mark = mark.to_bits().to_be_bytes();
        let written = rustix::io::writev(&self.writer, &[slices, &[IoSlice::new(&mark)]].concat()).ok()?;
        Some(Staged { stage: self.clone(), bytes, is_left: false }).filter(|_| written == bytes + MARK_BYTES)
    }
}

impl Staged {
    pub fn is_written(&self) -> bool {
        self.bytes == 0
    }

    /// Leaves the rest to the standby, as a death would.
    pub fn leave(mut self) {
        self.is_left = true;
    }

    /// Writes up to `most` bytes more.
    pub fn write_to(&mut self, socket: impl AsFd, most: usize) -> io::Result<usize> {
        match splice(&self.stage.reader, None, socket, None, self.bytes.min(most), SpliceFlags::NONBLOCK) {
            Err(_) if rustix::io::ioctl_fionread(&self.stage.reader) == Ok(0) => {
                Err(io::ErrorKind::TimedOut.into())
            }
            written => Ok(written.inspect(|bytes| self.bytes -= bytes)?),
        }
    }
}

/// In one read, so that no death leaves part of the rest.
impl Drop for Staged {
    fn drop(&mut self) {
        if self.is_left {
            return;
        }
        let left = rustix::io::read(&self.stage.reader, &mut vec![0; self.bytes + MARK_BYTES][..]);
        self.stage.is_taken.fetch_or(left.is_err(), Relaxed);
    }
}

/// Takes over what the proxy had yet to write, with its mark, if it is in a staged write or died in one.
pub fn take_rest(reader: impl AsFd) -> Option<(Vec<u8>, Mark)> {
    let mut left = vec![0; MAX_BYTES];
    let bytes = rustix::io::read(reader, &mut left[..]).ok()?;
    let (rest, &mark) = left[..bytes].split_last_chunk()?;
    Some((rest.to_vec(), Mark::from_bits(u64::from_be_bytes(mark))))
}
