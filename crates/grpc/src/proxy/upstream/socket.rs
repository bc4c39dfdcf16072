//! The socket under a connection to the server, with what [`c_core`](super::c_core) needs and h2 lacks: a look at the
//! server's settings, word of each read, and a reset in the same write as the frame before it.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};

use h2::Reason;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::{oneshot, watch};

use crate::proxy::frame::{DATA, HEAD_BYTES, Head, RST_STREAM, StreamId};
use crate::proxy::lock;

const SETTING_BYTES: usize = 6;
/// A server's first frame is its settings, and none has sixteen.
const GREETING_BYTES: usize = HEAD_BYTES + 16 * SETTING_BYTES;

/// What the calls on a connection have of its socket.
#[derive(Debug)]
pub struct Tap {
    reads: watch::Receiver<()>,
    greeting: Mutex<Vec<u8>>,
    resets: Mutex<Vec<Reset>>,
}

#[derive(Debug)]
struct Reset {
    stream: StreamId,
    /// A whole frame, which is short enough for h2 to write in one piece.
    after: Vec<u8>,
    written: oneshot::Sender<()>,
}

impl Tap {
    /// Returns when the server has next been heard from, or the socket has closed.
    pub async fn next_read(&self) {
        let mut reads = self.reads.clone();
        reads.mark_unchanged();
        let _ = reads.changed().await;
    }

    pub fn has_setting(&self, setting: u16) -> bool {
        let greeting = lock(&self.greeting);
        let count = Head::read(&greeting).map_or(0, |head| head.length / SETTING_BYTES);
        let settings = greeting.get(HEAD_BYTES..).unwrap_or_default().chunks(SETTING_BYTES);
        settings.take(count).any(|each| each.starts_with(&setting.to_be_bytes()))
    }

    /// Resets `stream` just after h2 has written a frame of exactly this `data` on it.
    pub fn reset_after(&self, stream: StreamId, data: &[u8]) -> oneshot::Receiver<()> {
        let (mut after, (written, is_written)) = (Vec::new(), oneshot::channel());
        Head { length: data.len(), kind: DATA, flags: 0, stream }.put(data, &mut after);
        lock(&self.resets).push(Reset { stream, after, written });
        is_written
    }
}

pub struct Socket {
    tcp: TcpStream,
    pub tap: Arc<Tap>,
    reads: watch::Sender<()>,
    /// It goes before anything more of h2's.
    unwritten: Vec<u8>,
}

impl Socket {
    pub fn new(tcp: TcpStream) -> Self {
        let (reads, greeting, resets) = (watch::Sender::new(()), Mutex::default(), Mutex::default());
        let tap = Arc::new(Tap { reads: reads.subscribe(), greeting, resets });
        Self { tcp, tap, reads, unwritten: Vec::new() }
    }

    fn poll_unwritten(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        while !self.unwritten.is_empty() {
            let written = ready!(Pin::new(&mut self.tcp).poll_write(context, &self.unwritten))?;
            self.unwritten.drain(..written);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncRead for Socket {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        let filled_before = out.filled().len();
        ready!(Pin::new(&mut self.tcp).poll_read(context, out))?;
        self.reads.send_replace(());
        let mut greeting = lock(&self.tap.greeting);
        let missing = GREETING_BYTES - greeting.len();
        greeting.extend(out.filled()[filled_before..].iter().take(missing));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        ready!(this.poll_unwritten(context))?;
        let mut resets = lock(&this.tap.resets);
        resets.retain(|reset| !reset.written.is_closed());
        let Some(bytes) = slices.iter().find(|slice| !slice.is_empty()).filter(|_| !resets.is_empty()) else {
            return Pin::new(&mut this.tcp).poll_write_vectored(context, slices);
        };
        let due_at =
            |at: usize| Some((at, resets.iter().position(|reset| bytes[at..].starts_with(&reset.after))?));
        match (0..bytes.len()).find_map(due_at) {
            Some((0, which)) => {
                let Reset { stream, after, written } = resets.swap_remove(which);
                let (taken, code) = (after.len(), u32::from(Reason::INTERNAL_ERROR).to_be_bytes());
                this.unwritten = after;
                Head { length: code.len(), kind: RST_STREAM, flags: 0, stream }
                    .put(&code, &mut this.unwritten);
                let _ = written.send(());
                Poll::Ready(Ok(taken))
            }
            later => {
                Pin::new(&mut this.tcp).poll_write(context, &bytes[..later.map_or(bytes.len(), |(at, _)| at)])
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.poll_unwritten(context)
    }

    /// A `FIN` that the server answered before the socket is closed would leave it in `TIME_WAIT` after all.
    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.poll_flush(context)
    }
}
