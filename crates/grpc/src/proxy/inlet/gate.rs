//! Stands between a client's socket and h2, and decides how much h2 may read.
//!
//! h2 reads for as long as there are bytes, and queues what it has read and what it must answer. Here it reads in
//! passes, after each of which its queue of calls and frames is emptied. And it reads nothing from a client that goes on
//! asking while it does not read the answers. Both only make the client wait.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::Mutex;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::ledger::Ledger;
use super::screen::Screen;
use super::{Limits, closing};
use crate::proxy::frame::{
    Breach, DATA, HEAD_BYTES, Head, MAX_PAYLOAD_BYTES, PREFACE_BYTES, RST_STREAM, WINDOW_UPDATE,
};
use crate::proxy::lock;

const FRAMES_PER_PASS: usize = 128;
/// The most that h2 gets in one pass. Expanded headers may be thousands of times longer than what arrived.
const BYTES_PER_PASS: usize = 1 << 20;
/// The most frames that may need an answer, to be read while the socket takes no more.
const MAX_UNANSWERED_FRAMES: usize = 1_024;
/// Room for two of the longest frames.
const READ_BYTES: usize = 2 * (HEAD_BYTES + MAX_PAYLOAD_BYTES);
/// `SETTINGS` on a stream. h2 answers it with `GOAWAY`, after all that it has begun to write.
const BREACH: [u8; HEAD_BYTES] = [0, 0, 0, 4, 0, 0, 0, 0, 1];

pub struct Gate {
    pub ledger: Ledger,
    screen: Screen,
    unscreened: BytesMut,
    screened: Vec<u8>,
    /// How much of `screened` h2 has read.
    passed_bytes: usize,
    preface_bytes_left: usize,
    is_breached: bool,
    unanswered_frames: usize,
    pass: Pass,
}

#[derive(Default)]
struct Pass {
    frames: usize,
    bytes: usize,
    was_write_blocked: bool,
    was_read_held: bool,
}

impl Gate {
    pub fn new(limits: Limits) -> Self {
        let (ledger, unscreened, screened, pass) = Default::default();
        Self {
            ledger,
            screen: Screen::new(limits),
            unscreened,
            screened,
            passed_bytes: 0,
            preface_bytes_left: PREFACE_BYTES,
            is_breached: false,
            unanswered_frames: 0,
            pass,
        }
    }

    /// Returns whether the next pass should follow at once, since no socket will say so.
    pub fn end_pass(&mut self) -> bool {
        let pass = std::mem::take(&mut self.pass);
        if !pass.was_write_blocked {
            self.unanswered_frames = 0;
        }
        pass.was_read_held && self.is_open()
    }

    fn is_open(&self) -> bool {
        self.pass.frames < FRAMES_PER_PASS
            && self.pass.bytes < BYTES_PER_PASS
            && self.unanswered_frames < MAX_UNANSWERED_FRAMES
            && !self.is_breached
    }

    fn poll_read(
        &mut self,
        socket: &mut TcpStream,
        context: &mut Context,
        out: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let filled_before = out.filled().len();
        while self.pass_screened(out) {
            if self.is_open() && self.screen_next() {
                continue;
            }
            if out.filled().len() > filled_before {
                break;
            }
            if !self.is_open() {
                self.pass.was_read_held = true;
                return Poll::Pending;
            }
            self.unscreened.reserve(READ_BYTES - self.unscreened.len());
            if ready!(pin!(socket.read_buf(&mut self.unscreened)).poll(context))? == 0 {
                break;
            }
        }
        Poll::Ready(Ok(()))
    }

    /// Returns whether `out` has room for more.
    fn pass_screened(&mut self, out: &mut ReadBuf) -> bool {
        let waiting = &self.screened[self.passed_bytes..];
        let passed = &waiting[..waiting.len().min(out.remaining())];
        out.put_slice(passed);
        self.passed_bytes += passed.len();
        if self.passed_bytes == self.screened.len() {
            self.screened.clear();
            self.screened.shrink_to(READ_BYTES);
            self.passed_bytes = 0;
        }
        out.remaining() > 0
    }

    /// Returns whether there was anything whole to screen.
    fn screen_next(&mut self) -> bool {
        if self.preface_bytes_left > 0 {
            let part = self.unscreened.split_to(self.preface_bytes_left.min(self.unscreened.len()));
            self.preface_bytes_left -= part.len();
            self.screened.extend_from_slice(&part);
            return !part.is_empty();
        }
        self.screen_frame().unwrap_or_else(|Breach| {
            self.is_breached = true;
            self.screened.extend_from_slice(&BREACH);
            true
        })
    }

    fn screen_frame(&mut self) -> Result<bool, Breach> {
        let Some(head) = Head::read(&self.unscreened) else { return Ok(false) };
        if head.length > MAX_PAYLOAD_BYTES {
            return Err(Breach);
        }
        let Some(frame) = self.unscreened.get(..HEAD_BYTES + head.length) else { return Ok(false) };
        let is_of_known = head.stream == 0 || self.ledger.is_open(head.stream);
        let needs_no_answer = is_of_known && matches!(head.kind, DATA | WINDOW_UPDATE | RST_STREAM);
        self.unanswered_frames += usize::from(!needs_no_answer);
        self.pass.frames += 1;
        self.screen.pass(head, frame, &mut self.ledger, &mut self.screened)?;
        self.pass.bytes += self.screened.len();
        self.unscreened.advance(HEAD_BYTES + head.length);
        Ok(true)
    }
}

/// The socket as h2 has it.
pub struct GatedSocket<'a> {
    socket: &'a mut TcpStream,
    gate: &'a Mutex<Gate>,
}

impl<'a> GatedSocket<'a> {
    pub fn new(socket: &'a mut TcpStream, gate: &'a Mutex<Gate>) -> Self {
        Self { socket, gate }
    }
}

impl AsyncRead for GatedSocket<'_> {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        lock(self.gate).poll_read(self.socket, context, out)
    }
}

impl AsyncWrite for GatedSocket<'_> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let mut gate = lock(self.gate);
        gate.ledger.unsent.take_if(|_| closing::is_all_sent(self.socket));
        let written = Pin::new(&mut *self.socket).poll_write_vectored(context, slices);
        gate.pass.was_write_blocked |= written.is_pending();
        if let Poll::Ready(Ok(mut left)) = written {
            for slice in slices {
                let taken = slice.len().min(left);
                gate.ledger.count_written(&slice[..taken]);
                left -= taken;
            }
        }
        written
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    /// Statuses may still be owed after h2 has finished.
    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
