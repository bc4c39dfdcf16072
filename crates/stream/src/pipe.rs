//! One direction of a stream, at one end: a bounded buffer between the application and chunks.
//!
//! A writer asks for room before it writes, so a pipe holds at most [`WINDOW_BYTES`] and one write more. That is
//! all the flow control there is: a full pipe stops its writer, which stops the pipe before it.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use lanebreak::{CallError, Failure, Fault, Outcome, Status};
use tokio::sync::Notify;

use crate::wire::{CHUNK_BYTES, Chunk, End, FIRST_BYTES, Malformed, PIECE_BYTES, Piece, WHOLE_FIRST_BYTES};

/// Two chunks: one to travel while the other is made or read.
const WINDOW_BYTES: usize = 2 * CHUNK_BYTES;

/// Clones are the same pipe. It has one reader and one writer at a time.
#[derive(Clone, Default)]
pub struct Pipe(Arc<Shared>);

#[derive(Default)]
struct Shared {
    contents: Mutex<Contents>,
    closing: Notify,
    writing: Notify,
}

#[derive(Default)]
struct Contents {
    pieces: VecDeque<Piece>,
    cost: usize,
    /// It comes after the last of the pieces. Nothing is written after it.
    end: Option<End>,
    /// The piece that was written last continues, so no good end may follow it.
    is_mid_item: bool,
    has_had_pieces: bool,
    /// The application has let go of its end: it will read no more, or has written its last.
    is_abandoned: bool,
    reader: Option<Waker>,
    writer: Option<Waker>,
}

impl Contents {
    fn is_closed(&self) -> bool {
        self.end.is_some() || self.is_abandoned
    }

    /// The next piece, if it `fits`.
    fn pop(&mut self, fits: impl FnOnce(&Piece) -> bool) -> Option<Piece> {
        self.cost -= self.pieces.front().filter(|piece| fits(piece))?.cost();
        // Not as soon as there is room, or a fast writer would be woken for each piece.
        if self.cost <= WINDOW_BYTES - CHUNK_BYTES / 2 {
            wake(&mut self.writer);
        }
        self.pieces.pop_front()
    }

    fn take_while(&mut self, mut fits: impl FnMut(&Piece) -> bool) -> Chunk {
        let pieces = std::iter::from_fn(|| self.pop(&mut fits)).collect();
        Chunk { pieces, end: self.pieces.is_empty().then(|| self.end.clone()).flatten() }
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
        self.contents().cost < WINDOW_BYTES
    }

    /// Whether anything more would be written in vain.
    pub fn is_closed(&self) -> bool {
        self.contents().is_closed()
    }

    pub async fn closed(&self) {
        let closing = self.0.closing.notified();
        if !self.is_closed() {
            closing.await;
        }
    }

    pub async fn room(&self) {
        poll_fn(|context| {
            let mut contents = self.contents();
            ready_if(contents.cost < WINDOW_BYTES, &mut contents.writer, context)
        })
        .await
    }

    /// Does nothing once the pipe has its end.
    pub fn write(&self, Chunk { pieces, end }: Chunk) {
        self.add(pieces, end);
    }

    /// An `end` that the pieces before it belie becomes a failure.
    pub fn add(&self, pieces: impl IntoIterator<Item = Piece>, end: Option<End>) {
        let mut contents = self.contents();
        if contents.end.is_some() {
            return;
        }
        for piece in pieces {
            contents.cost += piece.cost();
            (contents.is_mid_item, contents.has_had_pieces) = (piece.continues, true);
            contents.pieces.push_back(piece);
        }
        contents.end = match end {
            Some(Ok(_)) if contents.is_mid_item => Some(Err(CallError::new(None, Malformed.into()))),
            Some(Err(error)) if contents.has_had_pieces && error.outcome() == Outcome::NotExecuted => {
                let mistake = Status::new(0, "it said that it had not started, after it had sent items");
                Some(Err(CallError::new(error.peer, Failure::Executed(Fault::Handler(mistake)))))
            }
            end => end,
        };
        let (reader, has_ended) = (contents.reader.take(), contents.end.is_some());
        drop(contents);
        reader.into_iter().for_each(Waker::wake);
        self.0.writing.notify_one();
        if has_ended {
            self.0.closing.notify_waiters();
        }
    }
}

/// The reader's side.
impl Pipe {
    pub async fn readable(&self) {
        poll_fn(|context| {
            let mut contents = self.contents();
            ready_if(!contents.pieces.is_empty() || contents.end.is_some(), &mut contents.reader, context)
        })
        .await
    }

    /// Ready once anything has been written. It is for one waiter, which need not be the reader.
    pub async fn written(&self) {
        self.0.writing.notified().await
    }

    /// Puts back the start of an item, of which the rest has not been read.
    pub fn unread(&self, start: &[u8]) {
        let mut contents = self.contents();
        for bytes in start.chunks(PIECE_BYTES).rev() {
            let piece = Piece { bytes: Bytes::copy_from_slice(bytes), continues: true };
            contents.cost += piece.cost();
            contents.pieces.push_front(piece);
        }
    }

    /// What goes in an `Open`, or in its answer.
    pub fn take_first(&self) -> Chunk {
        let mut contents = self.contents();
        let trailer_bytes = contents.end.as_ref().map(|end| end.as_ref().map_or(0, Bytes::len));
        let is_whole = trailer_bytes.is_some_and(|bytes| contents.cost + bytes <= WHOLE_FIRST_BYTES);
        let mut cost = 0;
        let Chunk { pieces, end } = contents.take_while(|piece| {
            cost += piece.cost();
            is_whole || cost <= FIRST_BYTES
        });
        Chunk { pieces, end: end.filter(|_| is_whole) }
    }

    /// What there is, as far as it fits in a chunk and in `most_bytes` on the wire. The first piece always fits.
    pub fn take(&self, most_bytes: usize) -> Chunk {
        let (mut cost, mut bytes) = (0, 0);
        self.contents().take_while(|piece| {
            let is_first = cost == 0;
            (cost, bytes) = (cost + piece.cost(), bytes + piece.encoded_bytes());
            is_first || (cost <= CHUNK_BYTES && bytes <= most_bytes)
        })
    }

    /// The next piece, or after the last the end.
    pub fn poll_piece(&self, context: &Context) -> Poll<Result<Piece, End>> {
        let mut contents = self.contents();
        match contents.pop(|_| true).ok_or_else(|| contents.end.clone()) {
            Ok(piece) => Poll::Ready(Ok(piece)),
            Err(Some(end)) => Poll::Ready(Err(end)),
            Err(None) => {
                contents.reader = Some(context.waker().clone());
                Poll::Pending
            }
        }
    }

    /// The end if it has been written, and whether nothing is left before it.
    pub fn end(&self) -> Option<(End, bool)> {
        let contents = self.contents();
        contents.end.clone().map(|end| (end, contents.pieces.is_empty()))
    }

    pub fn abandon(&self) {
        self.contents().is_abandoned = true;
        self.0.closing.notify_waiters();
    }

    fn contents(&self) -> MutexGuard<'_, Contents> {
        self.0.contents.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
#[path = "pipe_tests.rs"]
mod tests;
