//! A `Talk` server that records each execution of a handler: what it got, what it gave, and how it ended.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures_util::stream::{self, BoxStream, StreamExt};
use tonic::metadata::MetadataMap;
use tonic::{Code, Request, Response, Status, Streaming};

use crate::Note;
use crate::talk_server::{Talk, TalkServer};

/// How an execution ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// It read its requests to their end, and gave its last answer.
    Finished,
    /// Its requests ended with this error.
    Broken(Code),
    /// It was dropped.
    Dropped,
}

/// One execution.
#[derive(Clone, Debug)]
pub struct Record {
    /// From the request's `call` metadata.
    pub call: u64,
    /// How many notes it read.
    pub notes_read: u64,
    /// How many notes it gave.
    pub notes_given: u64,
    /// Whether a note was out of order or had wrong bytes.
    pub spoilt: bool,
    /// When it started.
    pub began: Instant,
    /// How and when it ended.
    pub ended: Option<(Ending, Instant)>,
}

/// Clones share their records.
///
/// A unary call's metadata comes back in its response. With the key `panic` the handler panics.
#[derive(Clone, Default)]
pub struct Witness(Arc<Mutex<Vec<Record>>>);

impl Witness {
    /// A request that the witness will record as `call`.
    pub fn request<T>(call: u64, message: T) -> Request<T> {
        let mut request = Request::new(message);
        request.metadata_mut().insert("call", call.into());
        request
    }

    /// The generated service, with no limit on a message's length.
    pub fn service(&self) -> TalkServer<Self> {
        TalkServer::new(self.clone()).max_decoding_message_size(usize::MAX)
    }

    /// Every execution so far, in the order of their starts.
    pub fn records(&self) -> Vec<Record> {
        self.0.lock().unwrap().clone()
    }

    /// How the first execution of `call` ended, once it has.
    pub async fn ending(&self, call: u64) -> Ending {
        let ended = || self.records().iter().find(|record| record.call == call)?.ended;
        crate::eventually("the handler's end", async || ended().is_some()).await;
        ended().unwrap().0
    }

    fn begin(&self, metadata: &MetadataMap) -> Execution {
        let call = metadata.get("call").map_or(0, |call| call.to_str().unwrap().parse().unwrap());
        let mut records = self.0.lock().unwrap();
        records.push(Record {
            call,
            notes_read: 0,
            notes_given: 0,
            spoilt: false,
            began: Instant::now(),
            ended: None,
        });
        Execution { witness: self.clone(), index: records.len() - 1 }
    }
}

struct Execution {
    witness: Witness,
    index: usize,
}

impl Execution {
    fn record<T>(&self, change: impl FnOnce(&mut Record) -> T) -> T {
        change(&mut self.witness.0.lock().unwrap()[self.index])
    }

    fn end(&self, ending: Ending) {
        self.record(|record| _ = record.ended.get_or_insert((ending, Instant::now())));
    }

    async fn check(&self, note: Note) -> Note {
        let (call, number) = self.record(|record| (record.call, record.notes_read));
        let spoilt = !note.is(call, number);
        self.record(|record| (record.notes_read, record.spoilt) = (number + 1, record.spoilt || spoilt));
        pause(note.delay_ms).await;
        note
    }

    async fn read(&self, notes: &mut Streaming<Note>) -> Result<Option<Note>, Status> {
        match notes.message().await.inspect_err(|status| self.end(Ending::Broken(status.code())))? {
            Some(note) => return Ok(Some(self.check(note).await)),
            None => self.end(Ending::Finished),
        }
        Ok(None)
    }

    fn give(&self, note: Note) -> Note {
        self.record(|record| record.notes_given += 1);
        note
    }
}

impl Drop for Execution {
    fn drop(&mut self) {
        self.end(Ending::Dropped);
    }
}

async fn pause(milliseconds: u64) {
    if milliseconds > 0 {
        tokio::time::sleep(Duration::from_millis(milliseconds)).await;
    }
}

type Notes = BoxStream<'static, Result<Note, Status>>;

#[tonic::async_trait]
impl Talk for Witness {
    type ScatterStream = Notes;
    type ConverseStream = Notes;

    async fn say(&self, request: Request<Note>) -> Result<Response<Note>, Status> {
        let caller = request.remote_addr().map(|address| address.to_string()).unwrap_or_default();
        let (mut metadata, _, note) = request.into_parts();
        let execution = self.begin(&metadata);
        let note = execution.check(note).await;
        execution.end(Ending::Finished);
        if metadata.contains_key("panic") {
            // Without the hook, which can block the runtime for seconds to print a backtrace.
            std::panic::resume_unwind(Box::new("the caller asked for this panic"));
        }
        metadata.insert("caller", caller.parse().unwrap());
        Ok(Response::from_parts(metadata, execution.give(note), Default::default()))
    }

    async fn gather(&self, request: Request<Streaming<Note>>) -> Result<Response<Note>, Status> {
        let (execution, mut notes) = (self.begin(request.metadata()), request.into_inner());
        while execution.read(&mut notes).await?.is_some() {}
        let (call, count) = execution.record(|record| (record.call, record.notes_read));
        Ok(Response::new(execution.give(Note::new(call, count, 0))))
    }

    async fn scatter(&self, request: Request<Note>) -> Result<Response<Notes>, Status> {
        let (execution, order) = (self.begin(request.metadata()), request.into_inner());
        let (call, count, length, delay_ms) = (order.call, order.number, order.payload.len(), order.delay_ms);
        let notes = stream::unfold((execution, 0), move |(execution, number)| async move {
            if number == count {
                execution.end(Ending::Finished);
                return None;
            }
            pause(delay_ms).await;
            Some((Ok(execution.give(Note::new(call, number, length))), (execution, number + 1)))
        });
        Ok(Response::new(notes.fuse().boxed()))
    }

    async fn converse(&self, request: Request<Streaming<Note>>) -> Result<Response<Notes>, Status> {
        let state = (self.begin(request.metadata()), request.into_inner());
        let notes = stream::try_unfold(state, |(execution, mut notes)| async move {
            let note = execution.read(&mut notes).await?.map(|note| execution.give(note));
            Ok(note.map(|note| (note, (execution, notes))))
        });
        Ok(Response::new(notes.boxed()))
    }
}
