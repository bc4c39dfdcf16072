//! The socket under a connection to the server, with what [`c_core`](super::c_core) needs and h2 lacks: a look at the
//! server's settings, word of each read, a reset in the same write as the frame before it, and a standby.

use std::io::ErrorKind::{BrokenPipe, ConnectionReset};
use std::io::{self, IoSlice};
use std::os::fd::{AsFd, BorrowedFd};
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, Mutex, Weak};
use std::task::{Context, Poll, Waker, ready};

use bytes::Bytes;
use h2::Reason;
use rustix::net::SendFlags;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::{oneshot, watch};

use super::c_core::last_frames;
use super::standby::{Handover, Standby};
use super::written::Written;
use crate::proxy::frame::{DATA, HEAD_BYTES, Head, RST_STREAM, StreamId};
use crate::proxy::lock;
use crate::proxy::whole_messages::ALLOWANCE_BYTES;

const SETTING_BYTES: usize = 6;
/// A server's first frame is its settings, and none has sixteen.
const GREETING_BYTES: usize = HEAD_BYTES + 16 * SETTING_BYTES;
/// h2 reads for as long as there are bytes. A megabyte of the shortest frames takes it tens of milliseconds, and Tokio runs 61
/// tasks before it looks at its timers and sockets. So other tasks have their turn after this much.
const BYTES_PER_TURN: usize = 8 << 10;

/// What the calls on a connection have of its socket.
#[derive(Debug)]
pub struct Tap {
    reads: watch::Receiver<()>,
    greeting: Mutex<Vec<u8>>,
    resets: Mutex<Vec<Reset>>,
    /// A reset that h2 is about to write.
    pinged_reset: Mutex<Option<Vec<u8>>>,
    /// The latest stream with a message that was refused, since the standby got no copy.
    uncopied: AtomicU32,
    has_yielded: AtomicBool,
    tcp: Weak<Mutex<Tcp>>,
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

    /// Whether a turn of reading has been cut short since this was last asked. The reader has then been woken for the next.
    pub fn take_yield(&self) -> bool {
        self.has_yielded.swap(false, Relaxed)
    }

    pub fn is_closed(&self) -> bool {
        self.reads.has_changed().is_err()
    }

    pub fn has_setting(&self, setting: u16) -> bool {
        let greeting = lock(&self.greeting);
        let count = Head::read(&greeting).map_or(0, |head| head.length / SETTING_BYTES);
        let settings = greeting.get(HEAD_BYTES..).unwrap_or_default().chunks(SETTING_BYTES);
        settings.take(count).any(|each| each.starts_with(&setting.to_be_bytes()))
    }

    /// Resets `stream` just after h2 has written a frame of exactly this `data` on it.
    pub fn reset_after(&self, stream: StreamId, data: &[u8]) -> oneshot::Receiver<()> {
        let (written, is_written) = oneshot::channel();
        lock(&self.resets).push(Reset { stream, after: data_frame(stream, data), written });
        is_written
    }

    /// Has a [ping](super::cut) follow h2's own reset of `stream`.
    pub fn ping_after_reset(&self, stream: StreamId) {
        *lock(&self.pinged_reset) = Some(and_reset(Vec::new(), stream));
    }

    /// Holds all writes until an upload has been handed over, so that its handler cannot start before that. `None` if another
    /// upload has the standby.
    pub fn hold(self: &Arc<Self>) -> Option<Hold> {
        if let Some(tcp) = self.tcp.upgrade() {
            let tcp = &mut *lock(&tcp);
            if tcp.held.is_some() || tcp.written.is_handed_over() {
                return None;
            }
            tcp.held = Some(Waker::noop().clone());
        }
        Some(Hold(self.clone()))
    }

    /// Has the upload on `stream` cut if the socket is dropped before it is taken back, unless a standby would.
    pub fn follow_upload(&self, stream: StreamId) {
        self.tcp.upgrade().inspect(|tcp| lock(tcp).written.follow_upload(stream));
    }

    /// Returns whether the upload on `stream` is still handed over.
    pub fn renew(&self, stream: StreamId, standby: &Standby) -> bool {
        let Some(tcp) = self.tcp.upgrade() else { return false };
        let Tcp { socket, written, .. } = &mut *lock(&tcp);
        written.handover_of(stream).map(|handover| standby.renew(socket.as_fd(), handover)).is_some()
    }

    /// The most data in a frame on `stream` that the standby could finish writing, if it could finish any.
    pub fn staged_frame_bytes(&self, stream: StreamId) -> Option<usize> {
        lock(&*self.tcp.upgrade()?).written.handover_of(stream)?.stage.room.checked_sub(HEAD_BYTES)
    }

    /// Lets the standby finish the messages in `pieces`, which is `None` for one that found no room. They follow `sent_bytes`
    /// of data on `stream`, which it first waits to see written. Returns `false` if the standby has the upload and gets no copy
    /// of a message that is longer than any call may hold. Others pass without, or a host with no room for copies could upload nothing.
    pub async fn keep(&self, stream: StreamId, sent_bytes: u64, pieces: Option<Vec<Bytes>>) -> bool {
        let handed_over = self.tcp.upgrade().and_then(|tcp| lock(&tcp).written.kept_of(stream));
        let Some((kept, mut uploaded)) = handed_over else { return true };
        if uploaded.wait_for(|&bytes| bytes >= sent_bytes).await.is_err() {
            return true;
        }
        if let Some(pieces) = pieces {
            if let Some(bytes) = kept.fill(&pieces).await {
                self.tcp.upgrade().inspect(|tcp| lock(tcp).written.set_kept(stream, bytes));
                return true;
            }
            // The last piece ends the message, and may have others too.
            if pieces.iter().rev().skip(1).map(Bytes::len).sum::<usize>() <= ALLOWANCE_BYTES {
                return true;
            }
        }
        self.uncopied.store(stream, Relaxed);
        false
    }

    /// Whether [`Self::keep`] has failed for `stream`.
    pub fn had_no_copy(&self, stream: StreamId) -> bool {
        self.uncopied.load(Relaxed) == stream
    }

    /// Returns once the request on `stream` or a later one has been written to its end, or the socket has closed.
    pub async fn end_written(&self, stream: StreamId) {
        if let Some(mut ended) = self.tcp.upgrade().map(|tcp| lock(&tcp).written.ended.subscribe()) {
            let _ = ended.wait_for(|&latest| latest >= stream).await;
        }
    }

    /// Fails every write from now on.
    pub fn abandon(&self) {
        self.tcp.upgrade().inspect(|tcp| lock(tcp).is_abandoned = true);
    }

    pub fn is_handed_over(&self) -> bool {
        self.tcp.upgrade().is_some_and(|tcp| lock(&tcp).written.is_handed_over())
    }

    pub fn take_back(&self, stream: StreamId) {
        self.tcp.upgrade().inspect(|tcp| lock(tcp).written.take_back(stream));
    }
}

pub struct Hold(Arc<Tap>);

impl Hold {
    /// `None` if it has closed.
    pub fn with_socket<T>(&self, act: impl FnOnce(BorrowedFd) -> T) -> Option<T> {
        Some(act(lock(&*self.0.tcp.upgrade()?).socket.as_fd()))
    }

    /// Leaves the upload on `stream` to a standby too, until it is taken back.
    pub fn hand_over(self, stream: StreamId, handover: Handover) {
        if let Some(tcp) = self.0.tcp.upgrade() {
            lock(&tcp).written.hand_over(stream, handover);
        }
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        self.0.tcp.upgrade().and_then(|tcp| lock(&tcp).held.take()).into_iter().for_each(Waker::wake);
    }
}

pub fn data_frame(stream: StreamId, data: &[u8]) -> Vec<u8> {
    let mut frame = Vec::new();
    Head { length: data.len(), kind: DATA, flags: 0, stream }.put(data, &mut frame);
    frame
}

pub fn and_reset(mut frames: Vec<u8>, stream: StreamId) -> Vec<u8> {
    let code = u32::from(Reason::INTERNAL_ERROR).to_be_bytes();
    Head { length: code.len(), kind: RST_STREAM, flags: 0, stream }.put(&code, &mut frames);
    frames
}

#[derive(Debug)]
struct Tcp {
    socket: TcpStream,
    written: Written,
    /// The writer, while there is a [`Hold`].
    held: Option<Waker>,
    is_abandoned: bool,
}

impl Tcp {
    fn poll_write(&mut self, context: &mut Context, slices: &[IoSlice]) -> Poll<io::Result<usize>> {
        let Self { socket, written, held, is_abandoned } = self;
        if *is_abandoned {
            return Poll::Ready(Err(io::Error::other("the proxy is shutting down")));
        }
        if let Some(writer) = held {
            writer.clone_from(context.waker());
            return Poll::Pending;
        }
        let mut staged = written.staged.take().or_else(|| written.stage(slices));
        let bytes = slices.iter().map(|slice| slice.len()).sum();
        let taken = written.write(slices, || {
            let Some(staged) = &mut staged else {
                return Pin::new(socket).poll_write_vectored(context, slices);
            };
            loop {
                ready!(socket.poll_write_ready(context))?;
                match socket.try_io(Interest::WRITABLE, || staged.write_to(&*socket, bytes)) {
                    Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                    written => return Poll::Ready(written),
                }
            }
        });
        written.staged = staged.filter(|staged| !staged.is_written());
        match taken {
            // h2 would fail the calls at once, though their whole responses may be unread. It is told by a read, after those.
            Poll::Ready(Err(error)) if matches!(error.kind(), BrokenPipe | ConnectionReset) => {
                Poll::Ready(Ok(bytes))
            }
            taken => taken,
        }
    }
}

/// Cuts an upload that has no standby, as when its runtime shuts down. This must not wait, so it cannot finish a message first.
impl Drop for Tcp {
    fn drop(&mut self) {
        if let Some(stream) = self.written.upload_to_cut() {
            let cut = self.written.offset().place(&last_frames(stream), true);
            let _ = rustix::net::send(&self.socket, &cut, SendFlags::DONTWAIT | SendFlags::NOSIGNAL);
            // A reset of the connection could overtake the cut.
            let _ = SockRef::from(&self.socket).set_linger(None);
        }
    }
}

pub struct Socket {
    tcp: Arc<Mutex<Tcp>>,
    pub tap: Arc<Tap>,
    reads: watch::Sender<()>,
    /// It goes before anything more of h2's.
    unwritten: Vec<u8>,
    /// Only a connection that calls share has more than one cut.
    has_cut: bool,
    bytes_in_turn: usize,
}

impl Socket {
    pub fn new(socket: TcpStream) -> Self {
        let tcp =
            Arc::new(Mutex::new(Tcp { socket, written: Written::new(), held: None, is_abandoned: false }));
        let (reads, greeting, resets) = (watch::Sender::new(()), Mutex::default(), Mutex::default());
        let tap = Arc::new(Tap {
            reads: reads.subscribe(),
            greeting,
            resets,
            pinged_reset: Mutex::default(),
            uncopied: AtomicU32::default(),
            has_yielded: AtomicBool::default(),
            tcp: Arc::downgrade(&tcp),
        });
        Self { tcp, tap, reads, unwritten: Vec::new(), has_cut: false, bytes_in_turn: 0 }
    }

    /// The reset that a ping is to follow, after the frames that come before it. Data may have the same bytes.
    fn find_pinged_reset<'a>(&self, slices: &'a [IoSlice]) -> Option<(&'a [u8], Vec<u8>)> {
        let reset = lock(&self.tap.pinged_reset).clone()?;
        let bytes = slices.iter().find(|slice| !slice.is_empty())?;
        let is_frame = |at: usize| lock(&self.tcp).written.may_insert_frames_after(&bytes[..at]);
        let at = (0..bytes.len()).find(|&at| bytes[at..].starts_with(&reset) && is_frame(at))?;
        Some((&bytes[..at], reset))
    }

    fn queue_cut(&mut self, cut: &[u8]) {
        let is_first = !std::mem::replace(&mut self.has_cut, true);
        self.unwritten = lock(&self.tcp).written.offset().place(cut, is_first);
    }

    fn poll_unwritten(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        while !self.unwritten.is_empty() {
            let written = ready!(lock(&self.tcp).poll_write(context, &[IoSlice::new(&self.unwritten)]))?;
            self.unwritten.drain(..written);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncRead for Socket {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        let (filled_before, bytes_in_turn) = (out.filled().len(), std::mem::take(&mut self.bytes_in_turn));
        if bytes_in_turn >= BYTES_PER_TURN {
            self.tap.has_yielded.store(true, Relaxed);
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        ready!(Pin::new(&mut lock(&self.tcp).socket).poll_read(context, out))?;
        self.bytes_in_turn = bytes_in_turn + out.filled().len() - filled_before;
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
        let tap = this.tap.clone();
        let before_reset = match this.find_pinged_reset(slices) {
            Some(([], reset)) => {
                lock(&tap.pinged_reset).take_if(|pinged| *pinged == reset);
                this.queue_cut(&reset);
                return Poll::Ready(Ok(reset.len()));
            }
            found => found.map(|(before, _)| [IoSlice::new(before)]),
        };
        let slices = before_reset.as_ref().map_or(slices, |only| only);
        let mut resets = lock(&tap.resets);
        resets.retain(|reset| !reset.written.is_closed());
        let Some(bytes) = slices.iter().find(|slice| !slice.is_empty()).filter(|_| !resets.is_empty()) else {
            return lock(&this.tcp).poll_write(context, slices);
        };
        let due_at =
            |at: usize| Some((at, resets.iter().position(|reset| bytes[at..].starts_with(&reset.after))?));
        match (0..bytes.len()).find_map(due_at) {
            Some((0, which)) => {
                let Reset { stream, after, written } = resets.swap_remove(which);
                let taken = after.len();
                this.queue_cut(&and_reset(after, stream));
                let _ = written.send(());
                Poll::Ready(Ok(taken))
            }
            Some((at, _)) => lock(&this.tcp).poll_write(context, &[IoSlice::new(&bytes[..at])]),
            None => lock(&this.tcp).poll_write(context, slices),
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
