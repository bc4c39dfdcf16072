//! What a handler is given: the request, and for some the duty to answer it.

use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Release;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::Bytes;
use lanebreak_proto::{Answer, BundledRequest, Method, Payload, Response, Time, Verdict};

use super::accounting::Charge;
use super::bundle::Bundle;
use super::receipt::Receipt;
use crate::HandlerError;
use crate::base::clock::Clock;
use crate::base::metadata::STREAM_ENVELOPE;
use crate::lanes::health::Unfinished;
use crate::lanes::meter::Series;
use crate::lanes::roles::Access;

pub(super) type Reply = Result<Bytes, HandlerError>;

/// A whole request.
#[derive(Debug)]
pub struct Request {
    pub(crate) bundle: Arc<Bundle>,
    pub(crate) index: u8,
    pub(super) method: Method,
    pub(super) body: Bytes,
    pub(super) metadata: Option<Box<Bytes>>,
    pub(crate) is_of_stream: bool,
    /// It is answered at once and keeps nothing, so it needs no room.
    pub(crate) is_urgent: bool,
    /// Nothing cancels a one-way message's handler once it has started.
    pub(super) is_detached: bool,
}

impl Request {
    #[inline]
    pub(super) fn new(
        bundle: Arc<Bundle>,
        BundledRequest { index, method, body, .. }: BundledRequest,
    ) -> Self {
        let (index, is_of_stream) = (index as u8, method == STREAM_ENVELOPE);
        Self {
            bundle,
            index,
            method,
            body,
            metadata: None,
            is_of_stream,
            is_urgent: false,
            is_detached: false,
        }
    }

    #[inline]
    pub(crate) fn clock(&self) -> Clock {
        self.bundle.lanes().clock
    }

    /// The method that was called.
    pub fn method(&self) -> Method {
        self.method
    }

    /// The address of the caller's endpoint.
    pub fn peer(&self) -> SocketAddr {
        lanebreak_proto::carrier::plain(self.bundle.peer)
    }

    /// The name that this endpoint's keys give to the caller's key, if it has one.
    pub fn role(&self) -> Option<&str> {
        self.bundle.access.role()
    }

    /// The SPIFFE ID in the caller's certificate, or else its first DNS name. A caller with a shared key has none.
    pub fn identity(&self) -> Option<&str> {
        self.access().identity()
    }

    /// The caller's role or identity, with what it is allowed.
    pub fn access(&self) -> &Access {
        &self.bundle.access
    }

    /// The request's bytes. A clone or a slice of them pins the whole message, with its metadata. Short messages
    /// share their memory, but all that are kept pin at most 8 MiB more than that.
    pub fn body(&self) -> &Bytes {
        &self.body
    }

    /// The request's bytes, to keep. They are copied only if they would pin more metadata than they are long.
    pub fn into_body(self) -> Bytes {
        if self.envelope_bytes() > self.body.len() { Bytes::copy_from_slice(&self.body) } else { self.body }
    }

    /// What lies before the body in its buffer.
    pub(crate) fn envelope_bytes(&self) -> usize {
        self.metadata.as_ref().map_or(0, |metadata| crate::base::metadata::body_offset(metadata.len()))
    }

    /// What the caller sent [beside](crate::Endpoint::with_metadata) the request. Empty if nothing.
    pub fn metadata(&self) -> &[u8] {
        self.metadata.as_deref().map_or(&[], |metadata| metadata)
    }

    /// When the caller stops waiting.
    ///
    /// An open bug, listed in `docs/known-issues.md`, makes it late by the time that the request spent on its way.
    pub fn deadline(&self) -> Instant {
        self.clock().instant(self.bundle.deadline)
    }

    /// Whether the caller has cancelled, or its time has run out. A long-running handler should look now and
    /// then.
    pub fn is_cancelled(&self) -> bool {
        !self.is_detached && self.bundle.is_cancelled(self.index)
            || self.clock().now() >= self.bundle.deadline
    }
}

/// The duty to answer one request. Dropping it fails the call as a panic would.
pub struct Responder {
    pub(super) bundle: Arc<Bundle>,
    pub(super) index: u8,
    /// The request's length, with its envelope.
    bytes: u32,
    /// The request counts for as long as its handler has this. One that is answered where it was read may have none.
    pub(super) charge: Option<Charge>,
    /// When its handler started.
    pub(super) started_at: Option<Time>,
    /// Where the metrics have yet to count it.
    series: Option<Series>,
    /// Its bundle may have a waker for it.
    is_watched: bool,
    /// What to say if this is dropped. `None` once something has been said.
    pub(super) unanswered: Option<Verdict>,
    /// Only a one-way message that has been started has it, and counts among the `one_way_handlers`.
    pub(super) receipt: Option<Arc<Receipt>>,
    pub(super) is_of_stream: bool,
    /// Only if the endpoint reports its readiness.
    pub(super) unfinished: Option<Unfinished>,
    /// The method, if its handler is timed. Only a request that has waited long has this.
    pub(super) timed: Option<Box<Method>>,
}

impl Responder {
    #[inline]
    pub(super) fn new(bundle: Arc<Bundle>, request: &Request, bytes: usize, series: Option<Series>) -> Self {
        Self {
            bundle,
            index: request.index,
            bytes: bytes as u32,
            charge: None,
            started_at: None,
            series,
            is_watched: false,
            // A job that is dropped before it starts was in a runtime or a queue that has shut down.
            unanswered: Some(Verdict::Draining),
            receipt: None,
            is_of_stream: request.is_of_stream,
            unfinished: None,
            timed: None,
        }
    }

    /// Gives the response, or the handler's error.
    pub fn respond(mut self, reply: Reply) {
        match reply {
            Ok(response) if self.is_short(response.len()) => self.respond_shortly(response),
            Ok(response) => self.respond_gathered(response.into()),
            Err(error) => self.answer(Answer::Error(error.into())),
        }
    }

    /// Gives a response that may lie in many buffers. The lanes drop them once they have finished with them.
    pub fn respond_gathered(mut self, response: Payload) {
        match response.pieces() {
            [_] if self.is_short(response.len()) => self.respond_shortly(response.joined()),
            _ => match self.bundle.lanes().guard_message(response) {
                response if self.is_short(response.len()) => self.respond_shortly(response.joined()),
                response => self.answer(Answer::Response(response)),
            },
        }
    }

    #[inline]
    fn is_short(&self, bytes: usize) -> bool {
        bytes <= self.bundle.lanes().settings.config.tuning.short_bytes
    }

    #[inline]
    fn respond_shortly(&mut self, body: Bytes) {
        if self.unanswered.take().is_none() {
            return crate::base::callbacks::contain(|| drop(body));
        }
        self.count(Some(body.len()));
        let (id, queued) = (self.bundle.id.request(self.index.into()), self.queued());
        self.bundle.partition.respond(Response { id, queued, body }, self.is_of_stream);
    }

    /// Whether the caller has cancelled or given up.
    pub fn is_cancelled(&self) -> bool {
        !self.is_one_way() && self.bundle.is_cancelled(self.index)
    }

    /// Whether this is a one-way message, whose sender has been told that it runs and waits no more.
    pub fn is_one_way(&self) -> bool {
        self.receipt.is_some()
    }

    /// Ready once the caller has cancelled or given up.
    pub fn poll_cancelled(&mut self, context: &mut Context<'_>) -> Poll<()> {
        self.is_watched = true;
        self.bundle.watch(self.index, context.waker());
        if self.is_cancelled() { Poll::Ready(()) } else { Poll::Pending }
    }

    /// For a binding whose thread was held up past the deadline after it had [started](crate::Job::start) the job: tells the
    /// caller "not executed". It gives the responder back for a one-way message, whose sender is told that it runs.
    #[must_use]
    pub fn expire(mut self) -> Option<Self> {
        self.answer(Answer::Verdict(Verdict::Expired));
        self.receipt.is_some().then_some(self)
    }

    /// Tells the sender of a one-way message that its handler has begun, for a binding that has seen it run. It does nothing
    /// for a call.
    pub fn send_receipt(&self) {
        self.receipt.as_ref().inspect(|receipt| receipt.send());
    }

    /// Counts the request against its caller from now on, if it is not counted yet.
    pub(super) fn charge(&mut self) -> &mut Charge {
        let (bundle, bytes) = (&self.bundle, self.bytes as usize);
        self.charge
            .get_or_insert_with(|| bundle.partition.jobs().accounts().charge_requests(bundle.peer, 1, bytes))
    }

    /// For a request that has not been claimed.
    pub(super) fn refuse(&mut self, verdict: Verdict) {
        if self.claim() {
            self.answer(Answer::Verdict(verdict));
        }
    }

    /// Returns `false` if the request has been refused already, while it waited.
    #[inline]
    pub(super) fn claim(&mut self) -> bool {
        let is_ours = self.bundle.claim(self.index);
        if !is_ours {
            self.unanswered = None;
            self.count(None);
        }
        is_ours
    }

    pub(super) fn answer(&mut self, answer: Answer) {
        if self.unanswered.take().is_some() {
            let answer = if self.bundle.lanes().accounting.counts(&answer) {
                self.charge().settle(answer)
            } else {
                answer
            };
            self.count(if let Answer::Response(response) = &answer { Some(response.len()) } else { None });
            self.bundle.answer(self.index, self.queued(), answer);
        }
    }

    /// How long the request waited for its handler, or has so far.
    #[inline]
    pub(super) fn queued(&self) -> Duration {
        self.started_at.unwrap_or_else(|| self.bundle.lanes().clock.now()) - self.bundle.read_at
    }

    /// Counts the request in the metrics, once, as answered now.
    #[inline]
    pub(super) fn count(&mut self, response_bytes: Option<usize>) {
        if let Some(series) = self.series.take() {
            let Bundle { partition, read_at, .. } = &*self.bundle;
            partition.latencies().count_request(
                series,
                response_bytes,
                (*read_at, partition.lanes().clock.now()),
            );
        }
    }
}

impl Drop for Responder {
    #[inline]
    fn drop(&mut self) {
        if let Some((method, started_at)) = self.timed.as_deref().zip(self.started_at) {
            let lanes = self.bundle.lanes();
            lanes.service_times.record(*method, lanes.clock.now() - started_at);
        }
        if let Some(mut unfinished) = self.unfinished.take() {
            unfinished.is_progress &= !self.is_cancelled();
        }
        if self.is_watched {
            self.bundle.take_waker(self.index);
        }
        if self.receipt.is_some() {
            self.bundle.lanes().one_way_handlers.fetch_sub(1, Release);
            self.send_receipt();
        }
        if let Some(verdict) = self.unanswered {
            // A handler that lets go of a cancelled call has stopped as it was asked to, and has not failed.
            let stopped = verdict == Verdict::Panicked && self.is_cancelled() && !std::thread::panicking();
            self.answer(Answer::Verdict(if stopped { Verdict::Interrupted } else { verdict }));
        }
    }
}

impl fmt::Debug for Responder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Responder")
            .field("id", &self.bundle.id.request(self.index.into()))
            .finish_non_exhaustive()
    }
}
