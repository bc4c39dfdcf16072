//! Takes each request from the express lane to its handler.
//!
//! Between the two a request may wait, and be refused for it. [`Job::start`] is the one moment at which "not
//! executed" stops being true.

use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::{Duration, Instant};

use bytes::Bytes;
use lanebreak_proto::{self as proto, Answer, Method, RequestId, Verdict};
use rustc_hash::FxHashMap;
use tracing::Instrument;

use super::handler::{Handler, Kind, Task};
use super::request::{Cancellation, Request, Responder, to_answer};
use crate::lane::{Command, Lanes, Mailbox};
use crate::recycler::Recycler;
use crate::spans;

/// A full queue of quick handlers is gone in about this long.
const RETRY_AFTER: Duration = Duration::from_millis(50);

/// Which handler serves which method.
#[derive(Clone, Default)]
pub(crate) struct Routes {
    by_method: FxHashMap<Method, Handler>,
    others: Option<Handler>,
}

impl Routes {
    /// With `None`, for every method that has no handler.
    pub fn insert(&mut self, method: Option<Method>, handler: Handler) {
        match method {
            Some(method) => self.by_method.insert(method, handler),
            None => self.others.replace(handler),
        };
    }

    fn find(&self, method: Method) -> Result<&Kind, Verdict> {
        Ok(&self.by_method.get(&method).or(self.others.as_ref()).ok_or(Verdict::UnknownMethod)?.0)
    }
}

/// The requests, over all of an endpoint's threads, whose handlers have not started.
#[derive(Default)]
pub(crate) struct Queue {
    requests: AtomicUsize,
    bytes: AtomicUsize,
}

impl Queue {
    /// In requests and in bytes.
    pub fn size(&self) -> (usize, usize) {
        (self.requests.load(Relaxed), self.bytes.load(Relaxed))
    }
}

/// A place in the [`Queue`].
struct Place {
    queue: Arc<Queue>,
    bytes: usize,
}

impl Place {
    fn take(queue: &Arc<Queue>, bytes: usize) -> Self {
        queue.requests.fetch_add(1, Relaxed);
        queue.bytes.fetch_add(bytes, Relaxed);
        Self { queue: queue.clone(), bytes }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.queue.requests.fetch_sub(1, Relaxed);
        self.queue.bytes.fetch_sub(self.bytes, Relaxed);
    }
}

/// A request on its way to its handler. Until it is started it counts as waiting, and has not been executed.
/// Dropping it tells its caller so.
pub struct Job {
    request: Request,
    responder: Responder,
    one_way: bool,
    place: Option<Place>,
}

impl Job {
    /// What to run the handler with, unless it is too late to (rule D2).
    pub fn start(self) -> Option<(Request, Responder)> {
        let Self { request, mut responder, one_way, place } = self;
        drop(place);
        let expired = Instant::now() >= request.deadline;
        if expired || responder.is_cancelled() {
            responder.answer(Answer::Verdict(if expired { Verdict::Expired } else { Verdict::Cancelled }));
            return None;
        }
        responder.unanswered = Some(Verdict::Panicked);
        if one_way {
            responder.answer(Answer::Response(Bytes::new()));
        }
        Some((request, responder))
    }

    fn run(self, kind: &Kind) {
        let _span = spans::handler(&self.request).entered();
        match (kind, self.start()) {
            (Kind::Inline(handler) | Kind::Blocking(handler), Some((request, responder))) => {
                responder.respond(handler(request))
            }
            (Kind::Deferred(handler), Some((request, responder))) => handler(request, responder),
            _ => {}
        }
    }

    async fn run_as_task(self, handler: Arc<dyn Fn(Request) -> Task + Send + Sync>) {
        let Some((request, mut responder)) = self.start() else { return };
        let span = spans::handler(&request);
        let mut task = span.in_scope(|| handler(request));
        let reply = poll_fn(|context| match task.as_mut().poll(context) {
            Poll::Ready(reply) => Poll::Ready(Some(reply)),
            Poll::Pending => responder.poll_cancelled(context).map(|()| None),
        });
        if let Some(reply) = reply.instrument(span).await {
            responder.respond(reply);
        }
    }
}

/// One express thread's share of the serving.
pub(crate) struct Dispatcher {
    pub routes: Routes,
    lanes: Arc<Lanes>,
    mailbox: Arc<Mailbox<Command>>,
    unanswered: FxHashMap<RequestId, Arc<Cancellation>>,
    cancellations: Recycler<Cancellation>,
}

impl Dispatcher {
    pub fn new(routes: Routes, lanes: Arc<Lanes>, mailbox: Arc<Mailbox<Command>>) -> Self {
        Self { routes, lanes, mailbox, unanswered: FxHashMap::default(), cancellations: Recycler::new() }
    }

    /// Why a request would be refused if it were here now, so that a long one need not be moved.
    pub fn screen(&self, method: Method, bytes: usize) -> Result<(), Verdict> {
        self.routes.find(method)?;
        let Lanes { queue, settings, .. } = &*self.lanes;
        let full = queue.requests.load(Relaxed) >= settings.handler_queue
            || queue.bytes.load(Relaxed) + bytes > settings.config.memory_bytes;
        if full { Err(Verdict::Overloaded { retry_after: RETRY_AFTER }) } else { Ok(()) }
    }

    /// Runs a request or sends it on its way. Returns its answer if there is one already.
    pub fn dispatch(&mut self, request: proto::Request) -> Result<Option<Answer>, Verdict> {
        let proto::Request { id, peer, method, body, deadline, one_way } = request;
        let (bytes, deadline) = (body.len(), self.lanes.clock.instant(deadline));
        let mut request = Request { method, peer, body, deadline, cancellation: None };
        let kind = self.routes.find(method)?;
        let short = bytes <= self.lanes.settings.config.tuning.short_bytes;
        let here = short && matches!(kind, Kind::Inline(_) | Kind::Deferred(_));
        if !here {
            self.screen(method, bytes)?;
        } else if let Kind::Inline(handler) = kind {
            if Instant::now() >= deadline {
                return Err(Verdict::Expired);
            }
            let _span = spans::handler(&request).entered();
            let answer = catch_unwind(AssertUnwindSafe(|| to_answer(handler(request))));
            return Ok(Some(if one_way {
                Answer::Response(Bytes::new())
            } else {
                answer.map_err(|_| Verdict::Panicked)?
            }));
        }

        let cancellation = self.cancellations.take();
        self.cancellations.give_back(cancellation.clone());
        self.unanswered.insert(id, cancellation.clone());
        request.cancellation = Some(cancellation.clone());
        // If the job is dropped unstarted, its runtime has shut down.
        let responder =
            Responder { id, lane: self.mailbox.clone(), cancellation, unanswered: Some(Verdict::Draining) };
        let job = Job {
            request,
            responder,
            one_way,
            place: (!here).then(|| Place::take(&self.lanes.queue, bytes)),
        };
        match kind {
            Kind::Tokio(runtime, handler) => drop(runtime.spawn(job.run_as_task(handler.clone()))),
            Kind::Queued(enqueue) => drop(catch_unwind(AssertUnwindSafe(|| enqueue(job)))),
            _ if here => drop(catch_unwind(AssertUnwindSafe(|| job.run(kind)))),
            _ => {
                let kind = kind.clone();
                self.lanes.workers.run(move || job.run(&kind));
            }
        }
        Ok(None)
    }

    pub fn cancel(&mut self, id: RequestId) {
        if let Some(cancellation) = self.unanswered.remove(&id) {
            cancellation.set();
        }
    }

    pub fn answered(&mut self, id: RequestId) {
        self.unanswered.remove(&id);
    }
}

impl Drop for Dispatcher {
    fn drop(&mut self) {
        self.unanswered.values().for_each(|cancellation| cancellation.set());
    }
}
