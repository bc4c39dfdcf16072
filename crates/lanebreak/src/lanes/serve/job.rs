//! A request between the express lane and its handler, where it may wait, and be refused for having waited.
//!
//! [`Job::start`] is the one moment at which "not executed" stops being true of it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use lanebreak_proto::{Answer, Time, Verdict};

use super::handler::Kind;
use super::quickness::Quickness;
use super::receipt::Receipt;
use super::request::{Request, Responder};
use super::service_times::Decision;
use crate::lanes::spans;

/// The time to try again is about as long as quick handlers take to empty a full queue.
pub(super) const OVERLOADED: Verdict = Verdict::Overloaded { retry_after: Duration::from_millis(50) };

/// A request on its way to its handler. Until it is started it counts as waiting, and has not been executed.
/// Dropping it tells its caller so.
pub struct Job {
    pub(super) request: Request,
    pub(super) responder: Responder,
    pub(super) one_way: bool,
}

impl Job {
    /// What to run the handler with, unless it is too late to (rule D2) or its caller has no memory left.
    pub fn start(self) -> Option<(Request, Responder)> {
        let (now, bytes) = (self.request.clock().now(), self.request.body.len());
        self.start_at(now, bytes)
    }

    /// The same, for a binding whose handler gets the request with no copy. A long one-way message is then confirmed sooner.
    #[doc(hidden)]
    pub fn start_in_place(self) -> Option<(Request, Responder)> {
        let now = self.request.clock().now();
        self.start_at(now, 0)
    }

    /// The same, for a caller that has just read the clock, and may copy so many bytes before the handler begins.
    #[inline]
    pub(super) fn start_at(self, now: Time, copied_bytes: usize) -> Option<(Request, Responder)> {
        let Self { mut request, mut responder, one_way } = self;
        let (bundle, is_urgent) = (&*request.bundle, request.is_urgent);
        let lanes = bundle.lanes();
        responder.charge.iter_mut().for_each(|charge| charge.set_waiting(false));
        // Check the caller's access first, since that may block, and the deadline must be judged by the time afterwards.
        let now = if is_urgent { now } else { bundle.access.wait_until_fresh(now) };
        let is_expelled = !is_urgent && bundle.access.has_lost_key();
        if !responder.claim() {
            return None;
        }
        responder.started_at = Some(now);
        // Only a plain call is refused because its handler would end too late. The other kinds are of use even then.
        let decision = if one_way || is_urgent || request.is_of_stream {
            Decision::Start
        } else {
            let others_wait = || lanes.accounting.has_waiting();
            lanes.service_times.decide(request.method, bundle.read_at, now, bundle.start_by, others_wait)
        };
        let expired = now >= bundle.start_by || decision == Decision::Refuse;
        // An urgent call may be the last word of an endpoint that is closing, which cancels all of its calls.
        if expired || responder.is_cancelled() && !is_urgent || is_expelled {
            responder.answer(Answer::Verdict(if expired { Verdict::Expired } else { Verdict::Cancelled }));
            return None;
        }
        if !is_urgent && responder.charge.as_ref().is_some_and(|charge| !charge.may_start()) {
            responder.answer(Answer::Verdict(OVERLOADED));
            return None;
        }
        responder.unanswered = Some(Verdict::Panicked);
        responder.timed = (decision == Decision::StartAndTime).then(|| Box::new(request.method));
        if let Some(unfinished) = &mut responder.unfinished {
            unfinished.is_progress = true;
        }
        if one_way {
            lanes.one_way_handlers.fetch_add(1, Relaxed);
            // Its sender hears only the receipt.
            (request.is_detached, responder.unanswered) = (true, None);
            responder.count(Some(0));
            responder.receipt = Some(Receipt::new(&request, responder.queued(), copied_bytes));
        }
        Some((request, responder))
    }

    /// Tells the caller of a job that was cancelled while it waited that it was not executed.
    #[cfg(feature = "tokio")]
    pub(super) fn cancel(mut self) {
        let expired = self.request.clock().now() >= self.request.bundle.start_by;
        self.responder.refuse(if expired { Verdict::Expired } else { Verdict::Cancelled });
    }

    /// Has a worker run an inline, blocking or deferred handler.
    pub(super) fn run_on_worker(self, kind: Kind, quickness: Arc<Quickness>) {
        let (bundle, clock) = (self.request.bundle.clone(), self.request.clock());
        bundle.refuse_when_late(self.request.index);
        let pool = &bundle.lanes().handler_pool;
        pool.run(kind.id(), bundle.peer, move || self.run(&kind, Some(&quickness), clock.now()));
    }

    /// Runs an inline, blocking or deferred handler on this thread. An inline one is timed, if it has a `quickness`.
    /// Returns whether it started.
    #[inline]
    pub(super) fn run(self, kind: &Kind, quickness: Option<&Quickness>, now: Time) -> bool {
        let _span = spans::handler(&self.request).entered();
        match (kind, self.start_at(now, 0), quickness) {
            (Kind::Inline(handler), Some((request, responder)), Some(quickness)) => {
                let (bytes, clock) = (request.body.len(), request.clock());
                let (began, reply) = (clock.now(), handler(request));
                quickness.record(bytes, clock.now() - began);
                responder.respond(reply)
            }
            (Kind::Inline(handler) | Kind::Blocking(handler), Some((request, responder)), _) => {
                responder.respond(handler(request))
            }
            (Kind::Deferred(handler), Some((request, mut responder)), _) => {
                // It may keep a responder long after its caller has left, as a barrier does.
                let (_unfinished, receipt) = (responder.unfinished.take(), responder.receipt.clone());
                handler(request, responder);
                receipt.inspect(|receipt| receipt.send());
            }
            _ => return false,
        }
        true
    }
}
