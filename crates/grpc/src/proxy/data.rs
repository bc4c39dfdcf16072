//! The data of an HTTP/2 stream, each way.
//!
//! A frame that waits in h2 pins the whole buffer that it was read into, and costs hundreds of bytes however short it
//! is. So each is copied out as soon as it arrives, whether or not anybody reads. The stream's window opens only as the
//! copies are read, and so bounds the memory that they take.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker, ready};

use bytes::Bytes;
use h2::{Reason, RecvStream, SendStream};
use http::HeaderMap;
use http_body::{Body, Frame};
use lanebreak_stream::PIECE_BYTES;

use super::lock;

/// Sends `data` no faster than the other end's window allows. Returns `None` if that end will take no more.
pub async fn send(mut data: Bytes, stream: &mut SendStream<Bytes>) -> Option<()> {
    while !data.is_empty() {
        stream.reserve_capacity(data.len());
        while stream.capacity() == 0 {
            std::future::poll_fn(|context| stream.poll_capacity(context)).await?.ok()?;
        }
        let piece = data.split_to(stream.capacity().min(data.len()));
        stream.send_data(piece, false).ok()?;
    }
    Some(())
}

/// The body that arrives on `stream`, and what fills it, which must be polled until it is ready.
pub fn receive(stream: RecvStream) -> (Received, Filler) {
    let mut buffer = Buffer { stream: Some(stream), ..Buffer::default() };
    // So that a message which has all arrived is seen to end.
    let _ = buffer.poll_fill(&mut Context::from_waker(Waker::noop()));
    let buffer = Arc::new(Mutex::new(buffer));
    (Received(buffer.clone()), Filler(buffer))
}

#[derive(Default)]
struct Buffer {
    /// `None` once nobody reads.
    stream: Option<RecvStream>,
    pieces: VecDeque<Vec<u8>>,
    /// What follows the pieces.
    end: Option<Result<Option<HeaderMap>, h2::Error>>,
    reader: Option<Waker>,
    filler: Option<Waker>,
}

impl Buffer {
    fn poll_fill(&mut self, context: &mut Context) -> Poll<()> {
        while self.end.is_none()
            && let Some(stream) = &mut self.stream
        {
            match ready!(stream.poll_data(context)) {
                Some(Ok(data)) => match self.pieces.back_mut() {
                    Some(last) if last.len() + data.len() <= PIECE_BYTES => last.extend_from_slice(&data),
                    _ => self.pieces.extend((!data.is_empty()).then(|| data.to_vec())),
                },
                Some(Err(error)) => self.end = Some(Err(error)),
                None => self.end = Some(ready!(stream.poll_trailers(context))),
            }
        }
        Poll::Ready(())
    }

    fn wake_reader(&mut self) {
        if !self.pieces.is_empty() || self.end.is_some() {
            self.reader.take().into_iter().for_each(Waker::wake);
        }
    }
}

/// Fills a [`Received`] body, which fails if this is dropped before the end.
pub struct Filler(Arc<Mutex<Buffer>>);

impl Future for Filler {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<()> {
        let mut buffer = lock(&self.0);
        buffer.filler = Some(context.waker().clone());
        let filled = buffer.poll_fill(context);
        buffer.wake_reader();
        filled
    }
}

impl Drop for Filler {
    fn drop(&mut self) {
        let mut buffer = lock(&self.0);
        buffer.filler = None;
        buffer.end.get_or_insert_with(|| Err(Reason::CANCEL.into()));
        buffer.wake_reader();
    }
}

/// An arriving body. Only `END_STREAM` ends it cleanly, and a reset is a failure whatever its code.
pub struct Received(Arc<Mutex<Buffer>>);

impl Received {
    /// Whether the other end has sent all of it.
    pub fn is_complete(&self) -> bool {
        matches!(lock(&self.0).end, Some(Ok(_)))
    }
}

impl Body for Received {
    type Data = Bytes;
    type Error = h2::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        let buffer = &mut *lock(&self.0);
        if let (Some(piece), Some(stream)) = (buffer.pieces.pop_front(), &mut buffer.stream) {
            // This fails only for a stream that has ended, and the end says how.
            let _ = stream.flow_control().release_capacity(piece.len());
            return Poll::Ready(Some(Ok(Frame::data(piece.into_boxed_slice().into()))));
        }
        let Some(end) = &mut buffer.end else {
            buffer.reader = Some(context.waker().clone());
            return Poll::Pending;
        };
        let rest = if end.is_ok() { Ok(None) } else { Err(Reason::STREAM_CLOSED.into()) };
        Poll::Ready(std::mem::replace(end, rest).map(|trailers| trailers.map(Frame::trailers)).transpose())
    }

    fn is_end_stream(&self) -> bool {
        let buffer = lock(&self.0);
        buffer.pieces.is_empty() && matches!(buffer.end, Some(Ok(None)))
    }
}

impl Drop for Received {
    fn drop(&mut self) {
        let mut buffer = lock(&self.0);
        buffer.stream = None;
        buffer.filler.take().into_iter().for_each(Waker::wake);
    }
}
