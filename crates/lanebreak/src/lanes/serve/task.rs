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

use lanebreak_proto::Time;
use lanebreak_proto::driver::BATCH_TIME;
use tokio::runtime::Handle;
use tracing::{Instrument, Span};

use super::request::Reply;
use super::spawner::Spawner;
use super::{Job, Request, Responder};
use crate::HandlerError;
use crate::base::callbacks::{self, Guarded};
use crate::lanes::spans;

/// A slow first poll adds this to a handler's debt, and a quick one takes one off. So one that lost its core once is
/// forgiven, and one that is often slow is not.
const SLOW_POLL_DEBT: u8 = 4;
/// A handler gets a task from the start while its debt is above this. A new one has to show one quick poll.
const MAX_DEBT: u8 = SLOW_POLL_DEBT;

type Boxed<T> = Pin<Box<dyn Future<Output = T> + Send>>;
type Task = Boxed<Reply>;
/// A service that is ready, and so may be called once.
pub(crate) type Ready = Box<dyn FnOnce(Request) -> Task + Send>;

/// What starts a handler's work.
enum Entry {
    Function(Box<dyn Fn(Request) -> Task + Send + Sync>),
    /// Each request first waits for a service to be ready, and has not been executed until then.
    #[cfg_attr(not(feature = "tower"), expect(dead_code))]
    Service(Box<dyn Fn() -> Boxed<Result<Ready, HandlerError>> + Send + Sync>),
}

pub(crate) struct TokioHandler {
    spawner: Arc<Spawner>,
    entry: Guarded<Entry>,
    debt: AtomicU8,
}

/// A request that has yet to be given a task.
pub(super) struct Pending {
    handler: Arc<TokioHandler>,
    job: Job,
    is_short: bool,
}

impl Pending {
    pub async fn run(self) {
        self.handler.run(self.job, self.is_short).await;
    }
}

/// A handler that was not done at its first poll.
struct Started {
    task: Task,
    responder: Responder,
    span: Span,
}

impl Started {
    async fn finish(mut self) {
        if let Some(reply) = unless_cancelled(&mut self.responder, &mut self.task).instrument(self.span).await
        {
            self.responder.respond(reply);
        }
    }
}

impl TokioHandler {
    pub fn new<F>(handler: impl Fn(Request) -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Reply> + Send + 'static,
    {
        Self::with(Entry::Function(Box::new(move |request| Box::pin(handler(request)))))
    }

    #[cfg(feature = "tower")]
    pub fn once_ready<F>(ready: impl Fn() -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Result<Ready, HandlerError>> + Send + 'static,
    {
        Self::with(Entry::Service(Box::new(move || Box::pin(ready()))))
    }

    fn with(entry: Entry) -> Self {
        Self { spawner: Spawner::current(), entry: Guarded::new(entry), debt: (MAX_DEBT + 1).into() }
    }

    pub fn runtime(&self) -> &Handle {
        &self.spawner.runtime
    }

    /// Whether this thread may give a short request its first poll.
    #[inline]
    pub fn is_polled_here(&self) -> bool {
        self.debt.load(Relaxed) <= MAX_DEBT && self.spawner.is_current()
    }

    /// Gives a short request its first poll, and a task only if it is not done then. Returns the time, if it has just read the clock.
    #[inline]
    pub fn poll_here(self: &Arc<Self>, mut job: Job, mut now: Time) -> Option<Time> {
        // A new task is polled again at once, which gives the handler its real waker.
        let context = &mut Context::from_waker(Waker::noop());
        if let Entry::Function(handler) = &*self.entry {
            let Some(rest) = self.first_poll(job, handler, true, context, &mut now) else { return Some(now) };
            self.runtime().spawn(rest.finish());
            return None;
        }
        job.responder.charge().set_waiting(true);
        let mut run = Box::pin(self.clone().run(job, true));
        if run.as_mut().poll(context).is_pending() {
            self.runtime().spawn(run);
        }
        None
    }

    /// Gives a request a task from the start.
    pub fn spawn(self: &Arc<Self>, job: Job, is_short: bool) {
        self.spawner.clone().spawn(Pending { handler: self.clone(), job, is_short });
    }

    /// Starts the job once nothing is left to wait for.
    async fn run(self: Arc<Self>, mut job: Job, is_short: bool) {
        let service = match &*self.entry {
            Entry::Function(_) => None,
            Entry::Service(ready) => match unless_cancelled(&mut job.responder, ready()).await {
                Some(Ok(service)) => Some(service),
                // Dropping the job tells its caller that it was not executed.
                Some(Err(error)) => return tracing::warn!(%error, "a service failed to become ready"),
                None => return job.cancel(),
            },
        };
        let handler = |request| match (&*self.entry, service) {
            (Entry::Function(handler), _) => handler(request),
            (Entry::Service(_), service) => service.expect("it became ready above")(request),
        };
        let waker = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
        let mut now = job.request.clock().now();
        let rest = self.first_poll(job, handler, is_short, &mut Context::from_waker(&waker), &mut now);
        if let Some(rest) = rest {
            rest.finish().await;
        }
    }

    /// Starts the job, polls its handler once, and moves `now` on. Returns what is left to do, if the request has not been answered.
    #[inline]
    fn first_poll(
        &self,
        job: Job,
        handler: impl FnOnce(Request) -> Task,
        is_short: bool,
        context: &mut Context<'_>,
        now: &mut Time,
    ) -> Option<Started> {
        let (clock, began) = (job.request.clock(), *now);
        let (request, mut responder) = job.start_at(began, 0)?;
        let span = spans::handler(&request).entered();
        let mut task = handler(request);
        // A future that is done is dropped first, since its destructor's time is the handler's too.
        let polled = match task.as_mut().poll(context) {
            Poll::Ready(reply) => (callbacks::contain(|| drop(task)), Ok(reply)).1,
            Poll::Pending => Err(task),
        };
        let span = span.exit();
        *now = clock.now();
        if is_short {
            self.judge(*now - began < BATCH_TIME);
        }
        match polled {
            Ok(reply) => responder.respond(reply),
            Err(task) => {
                responder.charge();
                responder.send_receipt();
                return Some(Started { task, responder, span });
            }
        }
        None
    }

    fn judge(&self, was_quick: bool) {
        let next = |debt: u8| if was_quick { debt.checked_sub(1) } else { debt.checked_add(SLOW_POLL_DEBT) };
        let _ = self.debt.fetch_update(Relaxed, Relaxed, next);
    }
}

/// The output of `future`, or `None` if the call is cancelled first.
fn unless_cancelled<F: Future + Unpin>(
    responder: &mut Responder,
    mut future: F,
) -> impl Future<Output = Option<F::Output>> {
    poll_fn(move |context| match Pin::new(&mut future).poll(context) {
        Poll::Ready(output) => Poll::Ready(Some(output)),
        Poll::Pending => responder.poll_cancelled(context).map(|()| None),
    })
}
