//! Runs async handlers on their Tokio runtime.
//!
//! Most handlers of short calls are done at their first poll. Spawning a task for each would wake other workers, and
//! send every answer in a packet of its own. So a handler whose first polls have been quick gets its first poll from the
//! worker that read the request, and a task only if it is not done then. Any other gets a task from the start.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Waker};
use std::time::Instant;

use lanebreak_proto::driver::BATCH_TIME;
use tokio::runtime::Handle;
use tracing::Instrument;

use super::handler::Reply;
use super::{Job, Request};
use crate::spans;

/// A slow first poll adds this to a handler's debt, and a quick one takes one off. So one that lost its core once is
/// forgiven, and one that is often slow is not.
const SLOW_POLL_DEBT: u8 = 4;
/// A handler gets a task from the start while its debt is above this. A new one has to show one quick poll.
const MAX_DEBT: u8 = SLOW_POLL_DEBT;

type Task = Pin<Box<dyn Future<Output = Reply> + Send>>;

pub(crate) struct TokioHandler {
    pub runtime: Handle,
    handler: Box<dyn Fn(Request) -> Task + Send + Sync>,
    debt: AtomicU8,
}

impl TokioHandler {
    pub fn new<F>(handler: impl Fn(Request) -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Reply> + Send + 'static,
    {
        let handler = Box::new(move |request| Box::pin(handler(request)) as Task);
        Self { runtime: Handle::current(), handler, debt: (MAX_DEBT + 1).into() }
    }

    pub fn start(self: Arc<Self>, job: Job, is_short: bool) {
        let is_quick = is_short && self.debt.load(Relaxed) <= MAX_DEBT;
        let here = Handle::try_current().ok().filter(|here| is_quick && here.id() == self.runtime.id());
        let Some(runtime) = here else { return drop(self.runtime.clone().spawn(self.run(job, is_short))) };
        let mut run = Box::pin(self.run(job, is_short));
        // A new task is polled again at once, which gives the handler its real waker.
        if run.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {
            runtime.spawn(run);
        }
    }

    /// Runs the handler, and drops it if the call is cancelled.
    async fn run(self: Arc<Self>, job: Job, is_short: bool) {
        let Some((request, mut responder)) = job.start() else { return };
        let (span, mut began) = (spans::handler(&request), is_short.then(Instant::now));
        let mut task = span.in_scope(|| (self.handler)(request));
        let reply = poll_fn(|context| {
            let reply = task.as_mut().poll(context);
            began.take().inspect(|began| self.judge(began.elapsed() < BATCH_TIME));
            match reply {
                Poll::Ready(reply) => Poll::Ready(Some(reply)),
                Poll::Pending => responder.poll_cancelled(context).map(|()| None),
            }
        });
        if let Some(reply) = reply.instrument(span).await {
            responder.respond(reply);
        }
    }

    fn judge(&self, was_quick: bool) {
        let next = |debt: u8| if was_quick { debt.checked_sub(1) } else { debt.checked_add(SLOW_POLL_DEBT) };
        let _ = self.debt.fetch_update(Relaxed, Relaxed, next);
    }
}
