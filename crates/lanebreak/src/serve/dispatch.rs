//! Takes each request from the express lane to its handler.
//!
//! A short request for an inline handler is run at once, and needs nothing more. Any other becomes a [`Job`].

use std::net::SocketAddr;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use lanebreak_proto::{self as proto, Answer, Method, RequestId, Verdict};
use rustc_hash::FxHashMap;

use super::handler::{Handler, Kind, Reply};
use super::job::{Job, Place};
use super::ledger::Accounts;
use super::request::{Cancellation, Request, Responder, to_answer};
use crate::lane::{Command, Lanes, Mailbox};
use crate::recycler::Recycler;
use crate::spans;

/// The time to try again is about as long as quick handlers take to empty a full queue.
pub(super) const OVERLOADED: Verdict = Verdict::Overloaded { retry_after: Duration::from_millis(50) };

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

/// One express thread's share of the serving.
pub(crate) struct Dispatcher {
    pub routes: Routes,
    lanes: Arc<Lanes>,
    /// The thread's own, which its jobs post their answers to.
    mailbox: Arc<Mailbox<Command>>,
    /// How to cancel each job that has not been answered.
    unanswered: FxHashMap<RequestId, Arc<Cancellation>>,
    cancellations: Recycler<Cancellation>,
    accounts: Accounts,
}

impl Dispatcher {
    pub fn new(routes: Routes, lanes: Arc<Lanes>, mailbox: Arc<Mailbox<Command>>) -> Self {
        let accounts = Accounts::new(lanes.ledger.clone());
        Self {
            routes,
            lanes,
            mailbox,
            accounts,
            unanswered: FxHashMap::default(),
            cancellations: Recycler::new(),
        }
    }

    /// Whether a request would be accepted if it were here now. If not, a long one need not be moved at all.
    pub fn screen(&self, peer: SocketAddr, method: Method, bytes: usize) -> Result<(), Verdict> {
        self.routes.find(method)?;
        let Lanes { queue, settings, .. } = &*self.lanes;
        let (queued, _) = queue.size();
        if queued < settings.handler_queue && self.accounts.has_room(peer, bytes) {
            Ok(())
        } else {
            Err(OVERLOADED)
        }
    }

    /// Runs a request, refuses it, or sends it on its way. Returns its answer, unless that will come by mail.
    pub fn dispatch(&mut self, request: proto::Request) -> Option<Answer> {
        self.try_dispatch(request).unwrap_or_else(|verdict| Some(Answer::Verdict(verdict)))
    }

    fn try_dispatch(&mut self, request: proto::Request) -> Result<Option<Answer>, Verdict> {
        let proto::Request { id, peer, method, body, deadline, one_way } = request;
        let (bytes, deadline) = (body.len(), self.lanes.clock.instant(deadline));
        let mut request = Request { method, peer, body, deadline, cancellation: None };
        let kind = self.routes.find(method)?;
        let is_short = bytes <= self.lanes.settings.config.tuning.short_bytes;
        let place = match kind {
            _ if !self.accounts.has_room(peer, bytes) => return Err(OVERLOADED),
            Kind::Inline(handler) if is_short => {
                return Ok(Some(self.accounts.settle(peer, run_inline(&**handler, request, one_way)?)));
            }
            Kind::Deferred(_) if is_short => None,
            _ => {
                self.screen(peer, method, bytes)?;
                Some(Place::take(&self.lanes.queue, bytes))
            }
        };

        let cancellation = self.cancellations.lend();
        self.unanswered.insert(id, cancellation.clone());
        request.cancellation = Some(cancellation.clone());
        let charge = self.accounts.charge_request(peer, bytes);
        // A job that is dropped before it starts was in a runtime or a queue that has shut down.
        let responder = Responder {
            id,
            lane: self.mailbox.clone(),
            cancellation,
            charge,
            unanswered: Some(Verdict::Draining),
        };
        let job = Job { request, responder, one_way, place };
        match kind {
            Kind::Tokio(runtime, handler) => drop(runtime.spawn(job.run_as_task(handler.clone()))),
            Kind::Queued(enqueue) => drop(catch_unwind(AssertUnwindSafe(|| enqueue(job)))),
            Kind::Deferred(_) if is_short => drop(catch_unwind(AssertUnwindSafe(|| job.run(kind)))),
            Kind::Inline(_) | Kind::Deferred(_) | Kind::Blocking(_) => {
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

/// Runs a handler on this thread, unless it is too late to (rule D2).
fn run_inline(
    handler: &dyn Fn(Request) -> Reply,
    request: Request,
    one_way: bool,
) -> Result<Answer, Verdict> {
    if Instant::now() >= request.deadline {
        return Err(Verdict::Expired);
    }
    let _span = spans::handler(&request).entered();
    let answer = catch_unwind(AssertUnwindSafe(|| to_answer(handler(request))));
    if one_way { Ok(Answer::Response(Bytes::new())) } else { answer.map_err(|_| Verdict::Panicked) }
}
