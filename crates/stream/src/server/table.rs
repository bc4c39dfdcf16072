//! The streams that a server keeps between one Lanebreak call and the next.
//!
//! Each has a task, which owns its handler and is the only one to remove it: on `Close`, at its deadline, or
//! when its client is out of touch. A `Push` or `Pull` that comes again changes nothing, and gets the same answer.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use lanebreak::{CallError, Failure, Fault};
use tokio::sync::{self, Notify, OwnedSemaphorePermit};
use tokio::time::{Instant, timeout};

use crate::pipe::Pipe;
use crate::task::Task;
use crate::timing::{Deadline, HOLD, Heard, SILENCE};
use crate::wire::{self, CHUNK_BYTES, Chunk, StreamId, Turn};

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
pub struct Table(Mutex<HashMap<Key, Arc<Stream>>>);

impl Table {
    /// Keeps `stream`, and lets its `handler` run for as long as it lasts.
    pub fn keep(self: &Arc<Self>, key: Key, stream: Stream, handler: Task<()>, deadline: Deadline) {
        let stream = Arc::new(stream);
        self.streams().insert(key, stream.clone());
        let kept = Kept { table: self.clone(), key, stream };
        tokio::spawn(async move {
            tokio::select! {
                () = kept.stream.closed.notified() => {}
                () = deadline.passes() => {}
                () = kept.stream.heard.not_for(SILENCE) => {}
            };
            let was_reading = !kept.stream.requests.is_closed();
            drop(kept);
            if was_reading {
                let _ = timeout(LAST_WORD, handler.join()).await;
            }
        });
    }

    /// The stream that a client has just spoken of, in a call that lasts until `answer_by`. So does the stream.
    pub fn find(&self, key: Key, answer_by: Instant) -> Result<Arc<Stream>, Refused> {
        let stream = self.streams().get(&key).cloned().ok_or(Refused::Forgotten)?;
        stream.heard.renew(answer_by - SILENCE);
        Ok(stream)
    }

    pub fn count(&self) -> usize {
        self.streams().len()
    }

    fn streams(&self) -> MutexGuard<'_, HashMap<Key, Arc<Stream>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// A stream's entry in the table. However its task ends, dropping this ends both directions.
struct Kept {
    table: Arc<Table>,
    key: Key,
    stream: Arc<Stream>,
}

impl Drop for Kept {
    fn drop(&mut self) {
        self.table.streams().remove(&self.key);
        self.stream.break_off();
    }
}

pub struct Stream {
    client: SocketAddr,
    requests: Pipe,
    responses: Pipe,
    next_push: sync::Mutex<Turn>,
    pulled: sync::Mutex<Pulled>,
    heard: Heard,
    closed: Notify,
    _place: Arc<OwnedSemaphorePermit>,
}

#[derive(Default)]
struct Pulled {
    next: Turn,
    /// The answer to the turn before, until a `Pull` of `next` shows that it arrived.
    last: Option<Bytes>,
}

impl Stream {
    pub fn new(
        client: SocketAddr,
        requests: Pipe,
        responses: Pipe,
        opened: Instant,
        place: Arc<OwnedSemaphorePermit>,
    ) -> Self {
        let (next_push, pulled, closed) = Default::default();
        Self {
            client,
            requests,
            responses,
            next_push,
            pulled,
            heard: Heard::at(opened),
            closed,
            _place: place,
        }
    }

    /// Takes a chunk at once, then waits a while for room for another.
    pub async fn push(&self, turn: Turn, chunk: Chunk) -> Result<Bytes, Refused> {
        let mut next = self.next_push.lock().await;
        let last = chunk.end.is_some();
        if turn == *next {
            if !chunk.pieces.is_empty() && !self.requests.has_room() {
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
            let _ = timeout(HOLD, self.responses.readable()).await;
            *pulled = Pulled { next: turn.next(), last: Some(self.responses.take(CHUNK_BYTES).encode()) };
        }
        pulled.last.clone().filter(|_| turn.next() == pulled.next).ok_or(Refused::OutOfTurn)
    }

    pub fn close(&self) {
        self.closed.notify_one();
    }

    /// Ends whichever directions have not ended.
    fn break_off(&self) {
        for pipe in [&self.requests, &self.responses] {
            pipe.add(
                [],
                Some(Err(CallError {
                    peer: Some(self.client),
                    failure: Failure::Executed(Fault::Interrupted),
                })),
            );
        }
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.break_off();
    }
}
