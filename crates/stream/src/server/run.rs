//! One run of the application's handler, on a task of its own, so that calls are answered while it holds its thread.
//!
//! Only the handler's result ends the responses: a client that is told of success knows that the handler returned it.

use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::{FutureExt, TryFutureExt};
use lanebreak::layers::{Conclusion, Operation};
use lanebreak::{CallError, Failure, Fault, HandlerError, Refusal};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use super::relief::Turn;
use super::{NotStarted, Presence};
use crate::ends::conclusion_of;
use crate::pipe::Pipe;
use crate::task::{Task, is_shutting_down};
use crate::timing::Deadline;
use crate::wire::{Chunk, NO_PLACE};

pub type Handling = BoxFuture<'static, Result<(), HandlerError>>;

pub struct Run {
    pub handler: Handling,
    pub responses: Pipe,
    /// What the handler's sender wrote with its trailer.
    pub last: oneshot::Receiver<Chunk>,
    /// Until this its client surely waits.
    pub start_by: Deadline,
    pub client: Presence,
    /// A handler counts as a stream in progress for as long as it runs.
    pub place: Arc<OwnedSemaphorePermit>,
    /// It counts as cancelled unless the handler's result ends the responses.
    pub operation: Operation,
}

impl Run {
    /// Also gives a future that is ready once there are responses. That is only between two polls of the handler, so that
    /// an item and the end that follows it at once can travel together. It runs in its `turn`, or else on this runtime.
    pub fn spawn(self, turn: Option<Turn>) -> (Task<()>, impl Future) {
        let (no_responses, has_responses) = oneshot::channel::<()>();
        let responses = self.responses.clone();
        let run = async move {
            // The runtime may be late.
            if self.start_by.time_left().is_zero() || self.responses.is_closed() {
                return;
            }
            if self.client.is_lost() {
                self.operation.conclude(Conclusion::NotExecuted);
                // The stream needs an end, since its client could yet return, or show another key.
                return self.responses.write(Chunk::failing(Failure::NotExecuted(NO_PLACE)));
            }
            let (responses, mut running) = (self.responses.clone(), pin!(self.complete()));
            tokio::select! {
                biased;
                () = &mut running => return,
                () = responses.written() => drop(no_responses),
            }
            running.await
        };
        let task = if let Some(turn) = turn { turn.spawn(run, responses) } else { Task::spawn(run) };
        (task, has_responses)
    }

    async fn complete(self) {
        let Self { handler, responses, mut last, place, operation, .. } = self;
        // An error's text is the application's code too.
        let mut handler = AssertUnwindSafe(handler.map_err(failure_of)).catch_unwind();
        let (result, Chunk { pieces, end }) = tokio::select! {
            biased;
            result = &mut handler => (result, last.try_recv().unwrap_or_default()),
            Ok(Chunk { pieces, end }) = &mut last => {
                // The handler goes on, and may be waiting for what its client makes of these.
                responses.add(pieces, None);
                (handler.await, Chunk { pieces: Vec::new(), end })
            }
        };
        let failed = |fault| Err(CallError::new(None, Failure::Executed(fault)));
        let end = match result {
            Ok(Ok(())) if is_shutting_down() => failed(Fault::Interrupted),
            Ok(Ok(())) => end.unwrap_or(Ok(Bytes::new())),
            Ok(Err(failure)) => Err(CallError::new(None, failure)),
            Err(_) => failed(Fault::Panicked),
        };
        drop(place);
        let was_broken_off = responses.end().is_some();
        responses.add(pieces, Some(end));
        // The pipe may have made a failure of this end.
        let delivered = responses.end().filter(|_| !was_broken_off);
        operation.conclude(delivered.map_or(Conclusion::Cancelled, |(end, _)| conclusion_of(&end)));
    }
}

fn failure_of(error: HandlerError) -> Failure {
    match error.downcast_ref() {
        Some(NotStarted::Overloaded) => Failure::NotExecuted(NO_PLACE),
        Some(NotStarted::Draining) => Failure::NotExecuted(Refusal::Draining),
        None => Failure::Executed(Fault::Handler(error.into())),
    }
}
