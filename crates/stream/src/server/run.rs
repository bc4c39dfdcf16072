//! One run of the application's handler. Calls are answered elsewhere, so it may wait for its thread, or hold that.
//!
//! Only the handler's result ends the responses cleanly: a client that is told of success knows that the handler returned it.
//! And only the client's clock ends a stream for its time. The deadlines that a server knows can be a little early, so a run that
//! is past them says nothing, and waits until the stream is forgotten.

use std::future::pending;
use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::{FutureExt, TryFutureExt};
use lanebreak::layers::{Conclusion, Operation, Turn};
use lanebreak::{Failure, Fault, HandlerError, Refusal, Request};
use tokio::sync::oneshot;
use tokio::task::coop::unconstrained;
use tokio::time::{Instant, sleep};

use super::places::{Phase, Place};
use super::table::{Key, Table};
use super::{Exchange, NotStarted, Presence, break_off};
use crate::ends::{LastWrite, conclusion_of, is_shutting_down};
use crate::frame::{NO_PLACE, failing};
use crate::pipe::Pipe;
use crate::timing::Deadline;
use crate::{Receiver, Sender};

/// A handler whose requests were cut short runs for this long more, to read that they were.
pub const LAST_WORD: Duration = Duration::from_millis(50);

pub type Handling = BoxFuture<'static, Result<(), HandlerError>>;
pub type Start = Arc<dyn Fn(Exchange) -> Handling + Send + Sync>;

/// However this is dropped, as when its runtime shuts down, the responses have an end.
pub struct Run {
    pub table: Arc<Table>,
    pub key: Key,
    pub requests: Pipe,
    pub responses: Pipe,
    pub client: Presence,
    pub timeout: Option<Duration>,
    /// A handler counts as a stream in progress for as long as it runs.
    pub place: Option<Arc<Place>>,
    /// It counts as cancelled unless the handler's result ends the responses.
    pub operation: Operation,
    pub has_started: bool,
    pub has_answered: bool,
}

impl Run {
    /// `forgotten` is ready once the server no longer keeps the stream, and says whether the handler's requests were cut short by that.
    pub async fn complete(
        mut self,
        start: Start,
        call: Request,
        turn: Turn,
        forgotten: oneshot::Receiver<bool>,
    ) {
        if !turn.take() || self.responses.is_closed() {
            return self.responses.fail(Failure::Executed(Fault::Interrupted));
        }
        // The runtime may be late. Until `start_by` the client surely waits.
        if Deadline::of_stream(self.timeout, call.start_by().into()).time_left().is_zero() {
            drop((call, self.place.take()));
            let _ = forgotten.await;
            return;
        }
        if self.client.is_lost() {
            self.operation.conclude(Conclusion::NotExecuted);
            // The stream needs an end, since its client could yet return, or show another key.
            return self.responses.fail(Failure::NotExecuted(NO_PLACE));
        }
        if self.client.places().phase() == Phase::Ending {
            return;
        }
        self.has_started = true;
        let (last_write, last) = oneshot::channel();
        let exchange = self.exchange(call, last_write);
        let (deadline, handler) = (Deadline(exchange.deadline.map(Instant::from_std)), start(exchange));
        let Self { table, key, requests, responses, client, place, operation, has_answered, .. } = &mut self;
        let mut running = pin!(run(handler, last, deadline, responses, place.take(), operation));
        // It is polled after the handler, so that an item and the end that follows it at once travel together.
        let answering = async {
            responses.readable().await;
            *has_answered = true;
            table.answer_open(*key);
            pending().await
        };
        // A busy handler spends the whole of its task's budget at each poll, and must be stopped all the same.
        let was_reading = tokio::select! {
            biased;
            () = &mut running => return,
            () = answering => false,
            was_reading = unconstrained(forgotten) => was_reading == Ok(true),
            () = unconstrained(client.places().reaches(Phase::Ending)) => break_off(requests, responses, None),
        };
        if was_reading {
            tokio::select! {
                () = running => {}
                _ = unconstrained(table.helper.spawn(async { sleep(LAST_WORD).await })) => {}
            }
        }
    }

    fn exchange(&self, call: Request, last_write: oneshot::Sender<LastWrite>) -> Exchange {
        let mut requests = Receiver::new(self.requests.clone());
        requests.peer = Some(call.peer());
        Exchange {
            peer: call.peer(),
            access: call.access().clone(),
            method: call.method(),
            metadata: Bytes::copy_from_slice(call.metadata()),
            deadline: Deadline::of_stream(self.timeout, call.deadline().into()).0.map(Instant::into_std),
            requests,
            responses: Sender::of_handler(self.responses.clone(), last_write),
            client: self.client.clone(),
            operation: self.operation.clone(),
        }
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        self.place = None;
        self.responses.fail(match self.has_started {
            true => Failure::Executed(Fault::Interrupted),
            false => Failure::NotExecuted(Refusal::Draining),
        });
        if !self.has_answered {
            self.table.answer_open(self.key);
        }
    }
}

/// Ends the responses with the handler's result.
async fn run(
    handler: Handling,
    mut last: oneshot::Receiver<LastWrite>,
    deadline: Deadline,
    responses: &Pipe,
    place: Option<Arc<Place>>,
    operation: &Operation,
) {
    // An error's text is the application's code too.
    let mut handler = AssertUnwindSafe(handler.map_err(failure_of)).catch_unwind();
    let (result, (pieces, end)) = tokio::select! {
        biased;
        result = &mut handler => (result, last.try_recv().unwrap_or_default()),
        Ok((pieces, end)) = unconstrained(&mut last) => {
            // The handler goes on, and may be waiting for what its client makes of these.
            responses.add(pieces, None);
            (handler.await, (Vec::new(), end))
        }
    };
    drop(place);
    // A handler that watches its deadline may stop for that, and return success, before any timer has ended its stream.
    if deadline.time_left().is_zero() && responses.end().is_none() {
        return pending().await;
    }
    let end = match result {
        Ok(Ok(())) if is_shutting_down() => failing(Failure::Executed(Fault::Interrupted)),
        Ok(Ok(())) => end.unwrap_or(Ok(Bytes::new())),
        Ok(Err(failure)) => failing(failure),
        Err(_) => failing(Failure::Executed(Fault::Panicked)),
    };
    let was_broken_off = responses.end().is_some();
    responses.add(pieces, Some(end));
    // The pipe may have made a failure of this end.
    let delivered = responses.end().filter(|_| !was_broken_off);
    operation.conclude(delivered.map_or(Conclusion::Cancelled, |(end, _)| conclusion_of(&end)));
}

fn failure_of(error: HandlerError) -> Failure {
    match error.downcast_ref() {
        Some(NotStarted::Overloaded) => Failure::NotExecuted(NO_PLACE),
        Some(NotStarted::Draining) => Failure::NotExecuted(Refusal::Draining),
        None => Failure::Executed(Fault::Handler(error.into())),
    }
}
