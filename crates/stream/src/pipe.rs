//! One direction of a stream, at one end: a bounded buffer between the application and its [flow](crate::flow).
//!
//! The application asks for room before it writes, and the peer gets credit only for what has been read. So a pipe holds at
//! most [`WINDOW_BYTES`] and one write more. No waker is called under its lock.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use lanebreak::{CallError, Failure, Fault, Outcome, Status};
use tokio::sync::Notify;

use crate::frame::{End, Malformed, PIECE_BYTES, PIECE_HEADER_BYTES, Piece, failing};
use crate::lock;

/// Two of the longest batches: one to travel while the other is made or read.
pub const WINDOW_BYTES: usize = 2 << 20;
/// A writer that has filled the window goes on once it has this much room, so that it is not woken for each piece.
pub const STEP_BYTES: usize = WINDOW_BYTES / 4;

/// Wakers that are called when this is dropped. So it must outlive any lock under which it is filled.
#[derive(Default)]
pub struct Wakes(Option<Waker>, Vec<Waker>);

impl Wakes {
    fn add(&mut self, waker: Option<Waker>) {
        self.1.extend(waker.and_then(|waker| self.0.replace(waker)));
    }
}

impl Drop for Wakes {
    fn drop(&mut self) {
        self.1.drain(..).chain(self.0.take()).for_each(Waker::wake);
    }
}

/// Clones are the same pipe. It has one reader and one writer at a time.
#[derive(Clone, Default)]
pub struct Pipe(Arc<Shared>);

#[derive(Default)]
struct Shared {
    contents: Mutex<Contents>,
    closing: Notify,
}

#[derive(Default)]
struct Contents {
    pieces: VecDeque<Piece>,
    weight: usize,
    bytes: usize,
    /// The weight of all that has been read.
    read: u64,
    /// It comes after the last of the pieces. Nothing is written after it.
    end: Option<End>,
    /// The piece that was written last continues, so no good end may follow it.
    is_mid_item: bool,
    has_had_pieces: bool,
    /// The application has let go of its end: it will read no more, or has written its last.
    is_abandoned: bool,
    reader: Option<Waker>,
    writer: Option<Waker>,
    /// A flow that sends these pieces. It is told when the pipe ceases to be empty, and of the end.
    drainer: Option<Waker>,
    /// A flow that brings these pieces. It is told when the pipe is abandoned, and once when `read` comes to `refill_at`.
    filler: Option<Waker>,
    refill_at: Option<u64>,
}

impl Contents {
    /// The next piece, or after the last the end if there is one.
    fn pop(&mut self, wakes: &mut Wakes) -> Result<Piece, Option<End>> {
        let piece = self.pieces.pop_front().ok_or_else(|| self.end.clone())?;
        (self.weight, self.bytes) = (self.weight - piece.weight(), self.bytes - piece.bytes.len());
        self.read += piece.weight() as u64;
        if self.weight <= WINDOW_BYTES - STEP_BYTES {
            wakes.add(self.writer.take());
        }
        if self.refill_at.take_if(|at| *at <= self.read).is_some() {
            wakes.add(self.filler.clone());
        }
        Ok(piece)
    }

    fn count(&mut self, piece: &Piece) {
        (self.weight, self.bytes) = (self.weight + piece.weight(), self.bytes + piece.bytes.len());
    }
}

fn ready_if(ready: bool, waiter: &mut Option<Waker>, context: &Context) -> Poll<()> {
    *waiter = (!ready).then(|| context.waker().clone());
    if ready { Poll::Ready(()) } else { Poll::Pending }
}

/// What waits in a pipe.
pub struct Backlog {
    /// The most that its pieces and its end take in a frame. It is 0 only if there are none.
    pub bytes: usize,
    pub has_pieces: bool,
    /// Whether its end is a clean one, if it has one.
    pub is_whole: Option<bool>,
}

/// The writer's side.
impl Pipe {
    /// Whether anything more would be written in vain.
    pub fn is_closed(&self) -> bool {
        let contents = self.contents();
        contents.end.is_some() || contents.is_abandoned
    }

    pub async fn closed(&self) {
        let closing = self.0.closing.notified();
        if !self.is_closed() {
            closing.await;
        }
    }

    /// Waits for room, unless the pipe is closed. Returns whether it is open.
    pub async fn room(&self) -> bool {
        poll_fn(|context| {
            let mut contents = self.contents();
            let is_open = contents.end.is_none() && !contents.is_abandoned;
            ready_if(!is_open || contents.weight < WINDOW_BYTES, &mut contents.writer, context)
                .map(|()| is_open)
        })
        .await
    }

    pub fn fail(&self, failure: Failure) {
        self.add([], Some(failing(failure)));
    }

    pub fn add(&self, pieces: impl IntoIterator<Item = Piece>, end: Option<End>) {
        self.add_quietly(pieces, end, &mut Wakes::default());
    }

    /// Does nothing once the pipe has its end. An `end` that the pieces before it belie becomes a failure.
    pub fn add_quietly(&self, pieces: impl IntoIterator<Item = Piece>, end: Option<End>, wakes: &mut Wakes) {
        let mut contents = self.contents();
        if contents.end.is_some() {
            return;
        }
        let was_empty = contents.pieces.is_empty();
        for piece in pieces {
            contents.count(&piece);
            (contents.is_mid_item, contents.has_had_pieces) = (piece.continues, true);
            contents.pieces.push_back(piece);
        }
        contents.end = match end {
            Some(Ok(_)) if contents.is_mid_item => Some(failing(Malformed.into())),
            Some(Err(error)) if contents.has_had_pieces && error.outcome() == Outcome::NotExecuted => {
                let mistake = Status::new(0, "it said that it had not started, after it had sent items");
                Some(Err(CallError::new(error.peer, Failure::Executed(Fault::Handler(mistake)))))
            }
            end => end,
        };
        let has_ended = contents.end.is_some();
        if has_ended || was_empty && !contents.pieces.is_empty() {
            wakes.add(contents.reader.take());
            wakes.add(contents.drainer.clone());
        }
        if has_ended {
            wakes.add(contents.writer.take());
            drop(contents);
            self.0.closing.notify_waiters();
        }
    }

    pub fn set_filler(&self, filler: Waker) {
        self.contents().filler = Some(filler);
    }

    /// The weight of all that has been read, if it has come to `wanted`. Otherwise the filler is told when it has.
    pub fn read_at_least(&self, wanted: u64) -> Option<u64> {
        let mut contents = self.contents();
        contents.refill_at = (contents.read < wanted).then_some(wanted);
        contents.refill_at.is_none().then_some(contents.read)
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

    pub fn set_drainer(&self, drainer: Waker) {
        self.contents().drainer = Some(drainer);
    }

    pub fn backlog(&self) -> Backlog {
        let contents = self.contents();
        let of_end =
            contents.end.as_ref().map(|end| end.as_ref().map_or(0, Bytes::len) + 1 + PIECE_HEADER_BYTES);
        Backlog {
            bytes: contents.bytes + contents.pieces.len() * PIECE_HEADER_BYTES + of_end.unwrap_or(0),
            has_pieces: !contents.pieces.is_empty(),
            is_whole: contents.end.as_ref().map(Result::is_ok),
        }
    }

    /// Puts back the start of an item, of which the rest has not been read.
    pub fn unread(&self, start: &[u8]) {
        let mut contents = self.contents();
        contents.read -= start.len() as u64;
        for bytes in start.chunks(PIECE_BYTES).rev() {
            let piece = Piece { bytes: Bytes::copy_from_slice(bytes), continues: true, is_of_end: false };
            contents.count(&piece);
            contents.pieces.push_front(piece);
        }
    }

    /// The next piece, or after the last the end if there is one.
    pub fn pop(&self, wakes: &mut Wakes) -> Result<Piece, Option<End>> {
        self.contents().pop(wakes)
    }

    /// The next piece, or after the last the end.
    pub fn poll_piece(&self, context: &Context) -> Poll<Result<Piece, End>> {
        let mut wakes = Wakes::default();
        let mut contents = self.contents();
        match contents.pop(&mut wakes) {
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
        let (mut wakes, mut contents) = (Wakes::default(), self.contents());
        contents.is_abandoned = true;
        wakes.add(contents.writer.take());
        wakes.add(contents.filler.clone().filter(|_| contents.end.is_none()));
        drop(contents);
        self.0.closing.notify_waiters();
    }

    fn contents(&self) -> MutexGuard<'_, Contents> {
        lock(&self.0.contents)
    }
}
