//! One direction of a stream, at one end: a bounded buffer between an HTTP body and chunks.
//!
//! A writer asks for room before it writes, so a pipe holds at most [`WINDOW_BYTES`] and one write more. That is
//! all the flow control there is: a full pipe stops its writer, which stops the pipe before it.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use http::HeaderMap;
use http_body::{Body, Frame};
use tokio::time::timeout;
use tonic::Status;

use crate::timing::LINGER;
use crate::wire::{Chunk, End, Head};

/// The most data in one Lanebreak call.
pub const CHUNK_BYTES: usize = 1 << 20;
/// Two chunks: one to travel while the other is made or read.
const WINDOW_BYTES: usize = 2 * CHUNK_BYTES;
/// What a piece of data costs beside its bytes, so that a flood of tiny ones fills the window too.
const PIECE_OVERHEAD_BYTES: usize = 128;

/// Clones are the same pipe. It has one reader and one writer at a time.
#[derive(Clone, Default)]
pub struct Pipe(Arc<Mutex<Contents>>);

#[derive(Default)]
struct Contents {
    head: Option<Head>,
    data: VecDeque<Bytes>,
    data_bytes: usize,
    /// Taken by the reader after the last of the data.
    end: Option<End>,
    /// The end has been written, so nothing more will be.
    closed: bool,
    reader: Option<Waker>,
    writer: Option<Waker>,
}

impl Contents {
    fn has_room(&self) -> bool {
        self.data_bytes + self.data.len() * PIECE_OVERHEAD_BYTES < WINDOW_BYTES
    }

    /// Whether there is anything beyond the head.
    fn has_body(&self) -> bool {
        !self.data.is_empty() || self.end.is_some()
    }

    fn take_piece(&mut self, most_bytes: usize) -> Option<Bytes> {
        let first = self.data.front_mut().filter(|_| most_bytes > 0)?;
        let piece =
            if first.len() > most_bytes { first.split_to(most_bytes) } else { self.data.pop_front()? };
        self.data_bytes -= piece.len();
        if self.has_room() {
            wake(&mut self.writer);
        }
        Some(piece)
    }
}

fn wake(waiter: &mut Option<Waker>) {
    waiter.take().into_iter().for_each(Waker::wake);
}

fn ready_if(ready: bool, waiter: &mut Option<Waker>, context: &Context) -> Poll<()> {
    *waiter = (!ready).then(|| context.waker().clone());
    if ready { Poll::Ready(()) } else { Poll::Pending }
}

/// The writer's side.
impl Pipe {
    pub fn has_room(&self) -> bool {
        self.contents().has_room()
    }

    pub fn is_closed(&self) -> bool {
        self.contents().closed
    }

    pub async fn room(&self) {
        poll_fn(|context| {
            let mut contents = self.contents();
            ready_if(contents.has_room(), &mut contents.writer, context)
        })
        .await
    }

    /// Does nothing once the pipe has its end.
    pub fn write(&self, Chunk { head, data, end }: Chunk) {
        self.add(head, data, end);
    }

    /// Writes an HTTP message, as fast as there is room. If its body fails the pipe is left open.
    pub async fn fill<B: Body<Data = Bytes>>(&self, head: Head, body: B) -> Result<(), B::Error> {
        // Headers that are also trailers must not be read apart from the end.
        let whole = |ended: bool| ended.then(|| Ok(HeaderMap::new()));
        let (mut body, mut head) = (pin!(body), Some(head));
        let mut end = whole(body.is_end_stream());
        let mut data = None;
        loop {
            let ended = end.is_some();
            self.add(head.take(), data.take(), end.take());
            if ended {
                return Ok(());
            }
            self.room().await;
            match poll_fn(|context| body.as_mut().poll_frame(context)).await.transpose()? {
                Some(frame) if frame.is_data() => {
                    (data, end) = (frame.into_data().ok(), whole(body.is_end_stream()))
                }
                Some(frame) => end = frame.into_trailers().ok().map(Ok),
                None => end = whole(true),
            }
        }
    }

    fn add(&self, head: Option<Head>, data: impl IntoIterator<Item = Bytes>, end: Option<End>) {
        let mut contents = self.contents();
        if contents.closed {
            return;
        }
        contents.head = head.or(contents.head.take());
        for piece in data.into_iter().filter(|piece| !piece.is_empty()) {
            contents.data_bytes += piece.len();
            contents.data.push_back(piece);
        }
        (contents.closed, contents.end) = (end.is_some(), end);
        wake(&mut contents.reader);
    }
}

/// The reader's side.
impl Pipe {
    /// Returns when there is a chunk worth sending. Headers wait a moment for a first message, and that for
    /// an end that is already on its way, so that a unary request or response is one chunk.
    pub async fn sendable(&self) {
        self.readable().await;
        if self.contents().head.is_some() {
            let _ = timeout(LINGER, self.wait_to_read(Contents::has_body)).await;
            if !self.is_closed() {
                tokio::task::yield_now().await;
            }
        }
    }

    /// What there is, with at most `most_bytes` of data.
    pub fn take(&self, mut most_bytes: usize) -> Chunk {
        let mut contents = self.contents();
        let mut chunk = Chunk { head: contents.head.take(), ..Chunk::default() };
        while let Some(piece) = contents.take_piece(most_bytes) {
            most_bytes -= piece.len();
            chunk.data.push(piece);
        }
        if contents.data.is_empty() {
            chunk.end = contents.end.take();
        }
        chunk
    }

    /// Waits for the head, or for the failure that comes instead.
    pub async fn take_head(&self) -> Result<Head, Status> {
        self.readable().await;
        let mut contents = self.contents();
        contents.head.take().ok_or_else(|| {
            contents.end.take().and_then(Result::err).unwrap_or_else(|| Status::internal("no headers came"))
        })
    }

    async fn readable(&self) {
        self.wait_to_read(|contents| contents.head.is_some() || contents.has_body()).await
    }

    async fn wait_to_read(&self, ready: fn(&Contents) -> bool) {
        poll_fn(|context| {
            let mut contents = self.contents();
            ready_if(ready(&contents), &mut contents.reader, context)
        })
        .await
    }

    fn contents(&self) -> MutexGuard<'_, Contents> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// What follows the head.
impl Body for Pipe {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let mut contents = self.contents();
        if let Some(piece) = contents.take_piece(usize::MAX) {
            return Poll::Ready(Some(Ok(Frame::data(piece))));
        }
        ready_if(contents.closed, &mut contents.reader, context).map(|()| {
            let end = contents.end.take().filter(|end| !says_nothing(end));
            end.map(|end| end.map(Frame::trailers))
        })
    }

    fn is_end_stream(&self) -> bool {
        let contents = self.contents();
        contents.closed && contents.data.is_empty() && contents.end.as_ref().is_none_or(says_nothing)
    }
}

fn says_nothing(end: &End) -> bool {
    end.as_ref().is_ok_and(HeaderMap::is_empty)
}
