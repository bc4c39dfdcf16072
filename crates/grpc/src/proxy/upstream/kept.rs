//! A copy, in shared memory, of messages that take more than one write, from which the [standby](super::standby) can finish them.
//!
//! A cut can only follow a whole message, and anything but its own bytes would reach the handler as a false one.
//!
//! The standby does not know HTTP/2's window, since the proxy may have died with news of it. But the C core keeps a megabyte
//! of it open for a read that waits within a message, and says so no later than it answers a probe. So the standby gives the handler
//! time to begin that read, and sends one step after each answer. If a step overflows the window, no read is waiting. The core
//! then fails any read that begins before the cut has come, so that follows at once.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use rustix::fs::{MemfdFlags, Mode, OFlags, memfd_create, open};
use rustix::process::{Resource, getrlimit};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::task::coop::consume_budget;
use tokio::time::{sleep, timeout};

use super::c_core::STALLED_AFTER;
use super::connection::PROBE_INTERVAL;
use super::cut::Counted;
use super::socket::{and_reset, data_frame};
use crate::proxy::frame::{ACK, HEAD_BYTES, MAX_PAYLOAD_BYTES, SETTINGS, StreamId};
use crate::proxy::whole_messages::PREFIX_BYTES;

/// Far less than the core's megabyte, since the answer to an overflow waits behind the rest of its step.
const STEP_BYTES: usize = 64 << 10;
const PROBE: [u8; HEAD_BYTES] = [0, 0, 0, SETTINGS, 0, 0, 0, 0, 0];
const ANSWER: [u8; HEAD_BYTES] = [0, 0, 0, SETTINGS, ACK, 0, 0, 0, 0];
/// The first answer may be to the proxy's last probe.
const PROBES: usize = 2;

/// It is empty except while its messages are being sent.
#[derive(Debug)]
pub struct Kept(File);

impl Kept {
    pub fn new() -> io::Result<Self> {
        let in_a_sandbox =
            |_| open("/dev/shm", OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC, Mode::empty());
        Ok(memfd_create("lanebreak-upload", MemfdFlags::CLOEXEC).or_else(in_a_sandbox)?.into())
    }

    /// Returns their length, or `None` if they could not be kept.
    pub async fn fill(&self, pieces: &[Bytes]) -> Option<u32> {
        let bytes = u32::try_from(pieces.iter().map(Bytes::len).sum::<usize>()).ok()?;
        // To exceed that would end the process.
        if getrlimit(Resource::Fsize).current.is_some_and(|limit| limit < bytes.into()) {
            return None;
        }
        let mut at = 0;
        for piece in pieces {
            self.0.write_all_at(piece, at).inspect_err(|_| self.clear()).ok()?;
            at += piece.len() as u64;
            consume_budget().await;
        }
        self.0.set_len(at).ok().map(|()| bytes)
    }

    pub fn clear(&self) {
        let _ = self.0.set_len(0);
    }

    /// Sends the rest of the message that has been written up to `left` bytes before the end of what is kept. Returns
    /// `false` if it gave up, because the server seemed to have reset `stream` for a step.
    pub async fn finish(&self, left: u32, stream: StreamId, socket: &mut Counted) -> io::Result<bool> {
        let start = self.0.metadata()?.len().checked_sub(left.into()).ok_or(io::ErrorKind::UnexpectedEof)?;
        let end = self.end_of_message(start)?;
        probe(None, socket).await?;
        sleep(STALLED_AFTER).await;
        for at in (start..end).step_by(STEP_BYTES) {
            if !probe((at > start).then_some(stream), socket).await? {
                return Ok(false);
            }
            let mut step = vec![0; STEP_BYTES.min((end - at) as usize)];
            self.0.read_exact_at(&mut step, at)?;
            let frames = Vec::from_iter(step.chunks(MAX_PAYLOAD_BYTES).map(|data| data_frame(stream, data)));
            socket.write_all(&frames.concat()).await?;
        }
        Ok(true)
    }

    fn end_of_message(&self, within: u64) -> io::Result<u64> {
        let (mut end, mut prefix) = (0, [0; PREFIX_BYTES]);
        while end < within {
            self.0.read_exact_at(&mut prefix, end)?;
            let [_flag, length @ ..] = prefix;
            end += PREFIX_BYTES as u64 + u64::from(u32::from_be_bytes(length));
        }
        Ok(end)
    }
}

impl From<OwnedFd> for Kept {
    fn from(file: OwnedFd) -> Self {
        Self(file.into())
    }
}

impl AsFd for Kept {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

/// Returns once the server has read all that was written before, or `false` once it has reset `stream`. It asks again, since a
/// proxy that wakes may take the answers.
async fn probe(stream: Option<StreamId>, socket: &mut Counted) -> io::Result<bool> {
    loop {
        socket.write_all(&PROBE.repeat(PROBES)).await?;
        if let Ok(answered) = timeout(PROBE_INTERVAL, answers(stream, &mut socket.socket)).await {
            return answered;
        }
    }
}

/// The proxy may have stopped reading anywhere in a frame, so they are known by their bytes alone, which a response may also have.
async fn answers(stream: Option<StreamId>, socket: &mut TcpStream) -> io::Result<bool> {
    let (mut unread, mut count) = (Vec::with_capacity(MAX_PAYLOAD_BYTES), 0);
    let reset = stream.map(|stream| and_reset(Vec::new(), stream));
    let is_reset = |bytes: &[u8]| reset.as_ref().is_some_and(|reset| reset.starts_with(bytes));
    while count < PROBES {
        if socket.read_buf(&mut unread).await? == 0 || unread.windows(HEAD_BYTES).any(is_reset) {
            return Ok(false);
        }
        count += unread.windows(HEAD_BYTES).filter(|bytes| *bytes == ANSWER).count();
        unread.drain(..unread.len().saturating_sub(HEAD_BYTES - 1));
    }
    Ok(true)
}

#[cfg(test)]
#[path = "kept_tests.rs"]
mod tests;
