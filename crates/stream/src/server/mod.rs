//! The server's end: a Lanebreak handler that runs the application's handler once for each stream.
//!
//! A stream that is over by the time that its `Open` is answered leaves nothing behind, and has cost one task.
//! Any other is kept in the [`Table`].

#[cfg(test)]
mod liveness_tests;
mod table;

use std::convert::Infallible;
use std::future::{pending, poll_fn};
use std::net::SocketAddr;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use lanebreak::internal::HandlerExt;
use lanebreak::{CallError, Failure, Fault, Handler, HandlerError, Method, Refusal, Request};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use self::table::{Key, Stream, Table};
use crate::pipe::Pipe;
use crate::timing::{Deadline, SILENCE};
use crate::wire::{Ask, Chunk, NO_PLACE};
use crate::{Receiver, Sender};

/// The most in the answer to an `Open`. That answer is not kept to be sent again, so it must be small enough
/// not to be refused under load.
const FIRST_ANSWER_BYTES: usize = 64 << 10;
const DEFAULT_MAX_STREAMS: u32 = 16_384;

/// Runs the handler, and ends the responses with its result. It never returns.
type Work = BoxFuture<'static, Infallible>;

/// One stream, as its handler is given it.
#[derive(Debug)]
#[non_exhaustive]
pub struct Exchange {
    /// The address of the client's endpoint.
    pub peer: SocketAddr,
    /// The method that was called.
    pub method: Method,
    /// What the client sent [beside](lanebreak::Endpoint::with_metadata) its requests.
    pub metadata: Bytes,
    /// When the client stops waiting, if ever.
    pub deadline: Option<std::time::Instant>,
    /// The client's items. If the stream is cut short they end with [`Fault::Interrupted`].
    pub requests: Receiver,
    /// The way to the client. The responses end when the handler returns, and with its error if it has one.
    pub responses: Sender,
}

/// Serves streams and long calls. Clones are the same server.
///
/// A handler is dropped when its stream is cancelled, runs out of time or loses its client.
#[derive(Clone)]
pub struct Server {
    start: Arc<dyn Fn(Exchange, Pipe) -> Work + Send + Sync>,
    table: Arc<Table>,
    /// One permit for each stream in progress.
    places: Arc<Semaphore>,
    max_streams: u32,
    is_draining: Arc<AtomicBool>,
}

impl Server {
    /// A server that runs `handler` once for each stream. If it panics, only its own stream fails.
    pub fn new<F>(handler: impl Fn(Exchange) -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Result<(), HandlerError>> + Send + 'static,
    {
        let handler = Arc::new(handler);
        let start = move |exchange, responses| {
            let handler = handler.clone();
            Box::pin(work(async move { handler(exchange).await }, responses)) as Work
        };
        let (table, is_draining) = Default::default();
        let places = Arc::new(Semaphore::new(DEFAULT_MAX_STREAMS as usize));
        Self { start: Arc::new(start), table, places, max_streams: DEFAULT_MAX_STREAMS, is_draining }
    }

    /// How many streams may be in progress at once: 16,384 by default. More are "not executed".
    #[must_use]
    pub fn max_streams(self, streams: u32) -> Self {
        Self { places: Arc::new(Semaphore::new(streams as usize)), max_streams: streams, ..self }
    }

    /// For an endpoint to [serve](lanebreak::Builder::handle). It runs on the current Tokio runtime, as a
    /// [`Handler::tokio`] does.
    ///
    /// # Panics
    ///
    /// Outside a Tokio runtime.
    pub fn handler(&self) -> Handler {
        let server = Arc::new(self.clone());
        Handler::tokio(move |call| server.clone().answer(call)).for_streams()
    }

    /// Like [`handler`](Self::handler), on a runtime that should not read the endpoint's other requests.
    pub fn handler_on(&self, runtime: Handle) -> Handler {
        let server = Arc::new(self.clone());
        Handler::deferred(move |call, mut responder| {
            let answering = server.clone().answer(call);
            runtime.spawn(async move {
                tokio::select! {
                    biased;
                    answer = answering => responder.respond(answer),
                    () = poll_fn(|context| responder.poll_cancelled(context)) => {}
                }
            });
        })
        .for_streams()
    }

    /// Refuses new streams for good, and returns when those in progress have ended. It comes before
    /// [`Endpoint::drain`](lanebreak::Endpoint::drain), which would cut them short.
    pub async fn drain(&self) {
        self.is_draining.store(true, Relaxed);
        let _all = self.places.acquire_many(self.max_streams).await;
        self.places.close();
    }

    /// How many streams the server is keeping between one Lanebreak call and the next.
    pub fn open_streams(&self) -> usize {
        self.table.count()
    }

    async fn answer(self: Arc<Self>, call: Request) -> Result<Bytes, HandlerError> {
        let (id, ask) = Ask::decode(call.body().clone())?;
        let key = Key { client: call.peer(), id };
        let stream = || self.table.find(key, call.deadline().into());
        Ok(match ask {
            Ask::Open(timeout, chunk) => self.open(key, &call, timeout, chunk).await.encode(),
            Ask::Push(turn, chunk) => stream()?.push(turn, chunk).await?,
            Ask::Pull(turn) => stream()?.pull(turn).await?,
            Ask::Ping => stream().map(|_| Bytes::new())?,
            Ask::Close => stream().map(|stream| stream.close()).map(|()| Bytes::new())?,
        })
    }

    async fn open(&self, key: Key, call: &Request, time_left: Option<Duration>, first: Chunk) -> Chunk {
        if self.is_draining.load(Relaxed) {
            return Chunk::failing(Failure::NotExecuted(Refusal::Draining));
        }
        let Ok(place) = self.places.clone().try_acquire_owned() else {
            return Chunk::failing(Failure::NotExecuted(NO_PLACE));
        };
        let (arrived, whole) = (Instant::now(), first.end.is_some());
        let (deadline, requests, responses) =
            (Deadline::after(time_left, arrived), Pipe::default(), Pipe::default());
        requests.write(first);
        // However this ends, even by being dropped, whoever holds an end of the pipes learns of it.
        let stream = Stream::new(key.client, requests.clone(), responses.clone(), arrived, place);
        let exchange = Exchange {
            peer: key.client,
            method: call.method(),
            metadata: Bytes::copy_from_slice(call.metadata()),
            deadline: deadline.0.map(Instant::into_std),
            requests: Receiver::new(requests),
            responses: Sender::of_handler(responses.clone()),
        };
        let mut work = (self.start)(exchange, responses.clone());

        // A client with more to send needs its answer first.
        if whole {
            let hold = first_hold(deadline, Instant::from(call.deadline()) - arrived);
            tokio::select! {
                biased;
                never = &mut work => match never {},
                _ = timeout(hold, responses.readable()) => {}
            }
        }
        let answer = responses.take(FIRST_ANSWER_BYTES);
        if answer.end.is_none() {
            self.table.keep(key, stream, work, deadline);
        }
        answer
    }
}

/// How long an `Open` waits for a response: to the end if the deadline is that near, and otherwise for half
/// of what its Lanebreak call has left, which leaves the other half for the answer to travel.
fn first_hold(deadline: Deadline, call_time_left: Duration) -> Duration {
    if deadline.time_left() <= SILENCE { SILENCE } else { call_time_left / 2 }
}

async fn work(handler: impl Future<Output = Result<(), HandlerError>>, responses: Pipe) -> Infallible {
    let result = match AssertUnwindSafe(handler).catch_unwind().await {
        Ok(result) => result.map_err(|error| Fault::Handler(error.into())),
        Err(_) => Err(Fault::Panicked),
    };
    let failed = |fault| CallError { peer: None, failure: Failure::Executed(fault) };
    responses.add([], Some(result.map(|()| Bytes::new()).map_err(failed)));
    pending().await
}
