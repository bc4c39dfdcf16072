//! The socket under a connection to the server, with what h2 lacks: a look at the server's settings, a limit on its
//! header blocks, and a way to fall silent.

use std::io::ErrorKind::{BrokenPipe, ConnectionReset};
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::proxy::frame::{ACK, CONTINUATION, Follower, HEAD_BYTES, Head, SETTINGS};
use crate::proxy::lock;
use crate::wire::MAX_ENCODED_BYTES;

const SETTING_BYTES: usize = 6;
/// Enough for a server's first frame, which holds its settings. No server has sixteen.
const GREETING_BYTES: usize = HEAD_BYTES + 16 * SETTING_BYTES;
/// h2 reads for as long as there are bytes. A megabyte of the shortest frames takes it tens of milliseconds, and Tokio runs 61
/// tasks before it looks at its timers and sockets. So the reader yields after this much.
const BYTES_PER_PASS: usize = 8 << 10;
/// Huffman's code has up to 11 bits for a character of Base64.
const MAX_BLOCK_BYTES: usize = MAX_ENCODED_BYTES * 11 / 8;
/// h2 leaves out the fields past this limit, and says nothing. It is so high that what it keeps is too long as well: a block
/// has no field that decodes to twice its length.
pub const H2_MAX_HEAD_BYTES: u32 = (MAX_ENCODED_BYTES + 2 * MAX_BLOCK_BYTES) as u32;
pub const HEAD_TOO_LONG: &str = "its response has over 1 MiB of metadata";

/// What the calls on a connection have of its socket.
#[derive(Debug, Default)]
pub struct Tap {
    greeting: Mutex<Vec<u8>>,
    has_yielded: AtomicBool,
    is_abandoned: AtomicBool,
    /// Set as the server acknowledges our settings.
    pub has_settings_ack: AtomicBool,
}

impl Tap {
    /// Whether a pass of reading has been cut short since this was last asked. The reader has then been woken for the next.
    pub fn take_yield(&self) -> bool {
        self.has_yielded.swap(false, Relaxed)
    }

    /// The value that the server gave a setting in its first frame.
    pub fn setting(&self, setting: u16) -> Option<u32> {
        let greeting = lock(&self.greeting);
        let count = Head::read(&greeting).map_or(0, |head| head.length / SETTING_BYTES);
        let settings = greeting.get(HEAD_BYTES..).unwrap_or_default().chunks(SETTING_BYTES);
        let value = settings.take(count).find_map(|each| each.strip_prefix(&setting.to_be_bytes()))?;
        value.try_into().ok().map(u32::from_be_bytes)
    }

    /// Fails every write from now on.
    pub fn abandon(&self) {
        self.is_abandoned.store(true, SeqCst);
    }
}

pub struct Socket {
    tcp: TcpStream,
    pub tap: Arc<Tap>,
    bytes_in_pass: usize,
    frames: Follower,
    /// The length of the last frame, with those that it continues.
    block_bytes: usize,
}

impl Socket {
    pub fn new(tcp: TcpStream) -> Self {
        Self { tcp, tap: Arc::default(), bytes_in_pass: 0, frames: Follower::default(), block_bytes: 0 }
    }

    fn follow_frames(&mut self, mut read: &[u8]) -> io::Result<()> {
        while let Some(head) = self.frames.next_in(&mut read) {
            if head.kind == SETTINGS && head.has(ACK) {
                self.tap.has_settings_ack.store(true, Relaxed);
            }
            self.block_bytes = head.length + if head.kind == CONTINUATION { self.block_bytes } else { 0 };
            if self.block_bytes > MAX_BLOCK_BYTES {
                return Err(io::Error::other(HEAD_TOO_LONG));
            }
        }
        Ok(())
    }
}

impl AsyncRead for Socket {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        let (filled_before, bytes_in_pass) = (out.filled().len(), std::mem::take(&mut self.bytes_in_pass));
        if bytes_in_pass >= BYTES_PER_PASS {
            self.tap.has_yielded.store(true, Relaxed);
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        ready!(Pin::new(&mut self.tcp).poll_read(context, out))?;
        self.bytes_in_pass = bytes_in_pass + out.filled().len() - filled_before;
        let mut greeting = lock(&self.tap.greeting);
        let missing = GREETING_BYTES - greeting.len();
        greeting.extend(out.filled()[filled_before..].iter().take(missing));
        drop(greeting);
        Poll::Ready(self.follow_frames(&out.filled()[filled_before..]))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        if self.tap.is_abandoned.load(SeqCst) {
            return Poll::Ready(Err(io::Error::other("the proxy is shutting down")));
        }
        Poll::Ready(match ready!(Pin::new(&mut self.tcp).poll_write_vectored(context, slices)) {
            // h2 would fail the calls at once, though their whole responses may be unread. It is told by a read, after those.
            Err(error) if matches!(error.kind(), BrokenPipe | ConnectionReset) => {
                Ok(slices.iter().map(|slice| slice.len()).sum())
            }
            written => written,
        })
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    /// A `FIN` that the server answered before the socket is closed would leave it in `TIME_WAIT` after all.
    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
