//! The streams that a server keeps between one Lanebreak call and the next.
//!
//! Each has a task, which runs its handler and is the only one to remove it: on `Close`, at its deadline, or
//! when its client is out of touch. A `Push` or `Pull` that comes again changes nothing, and gets the same answer.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{self, Notify, OwnedSemaphorePermit};
use tokio::time::{Instant, timeout};

use super::Work;
use crate::pipe::{CHUNK_BYTES, Pipe};
use crate::status;
use crate::timing::{Deadline, HOLD, Heard, SILENCE};
use crate::wire::{self, Chunk, StreamId, Turn};

/// A handler whose requests were cut short runs for this long more, to read that they were.
const LAST_WORD: Duration = Duration::from_millis(50);

/// Why a client must give a stream up.
#[derive(Debug, thiserror::Error)]
pub enum Refused {
    #[error("the server no longer has the stream: it has restarted, or did not hear from us for two seconds")]
    Forgotten,
    #[error("a chunk came out of turn")]
    OutOfTurn,
    #[error("a chunk came for which there was no room")]
    NoRoom,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Key {
    pub client: SocketAddr,
    pub id: StreamId,
}

#[derive(Default)]
pub struct Streams(Mutex<HashMap<Key, Arc<Stream>>>);

impl Streams {
    /// Keeps `stream`, and runs `work` for as long as it lasts.
    pub fn keep(self: &Arc<Self>, key: Key, stream: Stream, mut work: Work, deadline: Deadline) {
        let stream = Arc::new(stream);
        self.table().insert(key, stream.clone());
        let kept = Kept { streams: self.clone(), key, stream, why: "the server is shutting down" };
        tokio::spawn(async move {
            let why = tokio::select! {
                never = &mut work => match never {},
                () = kept.stream.closed.notified() => "the client cancelled the call",
                () = deadline.passes() => "the call's deadline has passed",
                () = kept.stream.heard.not_for(SILENCE) => "the client has been out of touch for two seconds",
            };
            let was_reading = !kept.stream.requests.is_closed();
            kept.end(why);
            if was_reading {
                let _ = timeout(LAST_WORD, work).await;
            }
        });
    }

    /// The stream that a client has just spoken of, in a call that lasts until `answer_by`. So does the stream.
    pub fn find(&self, key: Key, answer_by: Instant) -> Result<Arc<Stream>, Refused> {
        let stream = self.table().get(&key).cloned().ok_or(Refused::Forgotten)?;
        stream.heard.renew(answer_by - SILENCE);
        Ok(stream)
    }

    pub fn count(&self) -> usize {
        self.table().len()
    }

    fn table(&self) -> MutexGuard<'_, HashMap<Key, Arc<Stream>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// A stream's entry in the table. However its task ends, dropping this ends both directions.
struct Kept {
    streams: Arc<Streams>,
    key: Key,
    stream: Arc<Stream>,
    why: &'static str,
}

impl Kept {
    fn end(mut self, why: &'static str) {
        self.why = why;
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        self.streams.table().remove(&self.key);
        self.stream.requests.write(Chunk::failing(status::aborted(self.why)));
        self.stream.responses.write(Chunk::failing(status::unknown(self.why)));
    }
}

pub struct Stream {
    requests: Pipe,
    responses: Pipe,
    next_push: sync::Mutex<Turn>,
    pulled: sync::Mutex<Pulled>,
    heard: Heard,
    closed: Notify,
    _place: OwnedSemaphorePermit,
}

#[derive(Default)]
struct Pulled {
    next: Turn,
    /// The answer to the turn before, until a `Pull` of `next` shows that it arrived.
    last: Option<Bytes>,
}

impl Stream {
    pub fn new(requests: Pipe, responses: Pipe, opened: Instant, place: OwnedSemaphorePermit) -> Self {
        let (next_push, pulled, closed) = Default::default();
        Self { requests, responses, next_push, pulled, heard: Heard::at(opened), closed, _place: place }
    }

    /// Takes a chunk at once, then waits a while for room for another.
    pub async fn push(&self, turn: Turn, chunk: Chunk) -> Result<Bytes, Refused> {
        let mut next = self.next_push.lock().await;
        let last = chunk.end.is_some();
        if turn == *next {
            if !chunk.data.is_empty() && !self.requests.has_room() {
                return Err(Refused::NoRoom);
            }
            self.requests.write(chunk);
            *next = turn.next();
        } else if turn.next() != *next {
            return Err(Refused::OutOfTurn);
        }
        Ok(wire::encode_room(!last && timeout(HOLD, self.requests.room()).await.is_ok()))
    }

    /// Waits a while for more of the response.
    pub async fn pull(&self, turn: Turn) -> Result<Bytes, Refused> {
        let mut pulled = self.pulled.lock().await;
        if turn == pulled.next {
            pulled.last = None;
            let _ = timeout(HOLD, self.responses.sendable()).await;
            *pulled = Pulled { next: turn.next(), last: Some(self.responses.take(CHUNK_BYTES).encode()) };
        }
        pulled.last.clone().filter(|_| turn.next() == pulled.next).ok_or(Refused::OutOfTurn)
    }

    pub fn close(&self) {
        self.closed.notify_one();
    }
}
