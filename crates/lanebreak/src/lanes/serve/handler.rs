//! The ways to serve a method. They differ only in where the code runs.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use lanebreak_proto::Method;

use super::handler_pool::HandlerId;
use super::quickness::Quickness;
use super::request::Reply;
#[cfg(feature = "tokio")]
use super::task::TokioHandler;
use super::{Job, Request, Responder};
use crate::Access;
use crate::base::callbacks::Guarded;
use crate::lanes::health::WorkTracker;

/// Code that serves a method. If it panics, only its own call fails.
#[derive(Clone)]
pub struct Handler {
    pub(crate) kind: Kind,
    /// It takes the calls that move streams, and no plain ones.
    pub(crate) serves_streams: bool,
    pub(crate) takes_inner_calls: bool,
    /// Who takes the plain calls to a method that serves streams.
    pub(super) plain: Option<Box<Self>>,
    /// Which calls are urgent, and who is given those, however full the endpoint is.
    pub(crate) urgent: Option<(IsUrgent, Kind)>,
    /// Only a handler for withdrawals has this.
    pub(crate) retired: Option<Arc<AtomicBool>>,
    /// Takes the place of the policy's word on the method.
    pub(crate) permits: Option<Permits>,
    /// A method that its endpoint must serve too, and by whom.
    pub(crate) companion: Option<Box<(Method, Handler)>>,
    /// The runtime that should read its requests, if it is no Tokio handler.
    #[cfg(feature = "tokio")]
    pub(crate) reader: Option<tokio::runtime::Handle>,
    pub(crate) progress: Arc<WorkTracker>,
    pub(super) quickness: Arc<Quickness>,
}

#[derive(Clone, Copy)]
pub(crate) enum Permits {
    Caller(fn(&Access, Method) -> bool),
    /// A long request must arrive before this can judge it.
    Body(fn(&Access, Method, &[u8]) -> bool),
}

type IsUrgent = fn(&[u8]) -> bool;

#[derive(Clone)]
pub(crate) enum Kind {
    Inline(Arc<dyn Fn(Request) -> Reply + Send + Sync>),
    Deferred(Arc<dyn Fn(Request, Responder) + Send + Sync>),
    Queued(Arc<dyn Fn(Job) + Send + Sync>),
    Blocking(Arc<dyn Fn(Request) -> Reply + Send + Sync>),
    #[cfg(feature = "tokio")]
    Tokio(Arc<TokioHandler>),
}

impl Kind {
    /// The same in every partition's copy of a handler.
    pub(super) fn id(&self) -> HandlerId {
        match self {
            Self::Inline(handler) | Self::Blocking(handler) => Arc::as_ptr(handler).addr(),
            Self::Deferred(handler) => Arc::as_ptr(handler).addr(),
            Self::Queued(enqueue) => Arc::as_ptr(enqueue).addr(),
            #[cfg(feature = "tokio")]
            Self::Tokio(handler) => Arc::as_ptr(handler).addr(),
        }
    }
}

impl Handler {
    /// Runs on the current Tokio runtime, whose workers then read the requests too. The future is dropped if its call
    /// is cancelled or runs out of time. One that is usually done at its first poll is not given a task of its own.
    ///
    /// # Panics
    ///
    /// Outside a Tokio runtime, as `tokio::spawn` does.
    #[cfg(feature = "tokio")]
    pub fn tokio<F>(handler: impl Fn(Request) -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Reply> + Send + 'static,
    {
        Self::of(Kind::Tokio(Arc::new(TokioHandler::new(handler))))
    }

    /// Like [`Self::tokio`], for a service that each request must first wait for.
    #[cfg(feature = "tower")]
    pub(crate) fn once_ready<F>(ready: impl Fn() -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Result<super::Ready, crate::HandlerError>> + Send + 'static,
    {
        Self::of(Kind::Tokio(Arc::new(TokioHandler::once_ready(ready))))
    }

    /// Runs on a worker thread, where it may block. Requests that only compute take turns, one for each core.
    pub fn blocking(handler: impl Fn(Request) -> Reply + Send + Sync + 'static) -> Self {
        let handler = Guarded::new(handler);
        Self::of(Kind::Blocking(Arc::new(move |request| handler.get()(request))))
    }

    /// Runs on the thread that read the request: the fastest, for work of a few microseconds that never blocks.
    /// Other short calls wait for it. A long request goes to a worker instead, unless it has at most 256 KB and the last 16 of
    /// about its length each took under 50 microseconds.
    pub fn inline(handler: impl Fn(Request) -> Reply + Send + Sync + 'static) -> Self {
        let handler = Guarded::new(handler);
        Self::of(Kind::Inline(Arc::new(move |request| handler.get()(request))))
    }

    /// Starts where [`inline`](Self::inline) runs, and answers from any thread at any time: for work that is
    /// begun at once and finished elsewhere.
    pub fn deferred(handler: impl Fn(Request, Responder) + Send + Sync + 'static) -> Self {
        let handler = Guarded::new(handler);
        Self::of(Kind::Deferred(Arc::new(move |request, responder| handler.get()(request, responder))))
    }

    /// Gives each request, from the thread that read it, to a queue, event loop or executor of your own, which
    /// [starts](Job::start) it when it has room. `enqueue` must never block.
    pub fn queued(enqueue: impl Fn(Job) + Send + Sync + 'static) -> Self {
        let enqueue = Guarded::new(enqueue);
        Self::of(Kind::Queued(Arc::new(move |job| enqueue.get()(job))))
    }

    /// Has `permits` say which calls are forbidden, for a handler whose permissions are not simply its method's name. It is
    /// given the caller, the method and the request's body. It may run under the express lane's lock, so it must never block
    /// or use the endpoint. If it panics, the call is forbidden.
    #[must_use]
    pub fn permit_if(mut self, permits: fn(&Access, Method, &[u8]) -> bool) -> Self {
        self.permits = Some(Permits::Body(permits));
        self
    }

    /// Like [`Self::permit_if`], without the body. So a long request that is forbidden is refused before it has been moved.
    #[must_use]
    pub fn permit_caller_if(mut self, permits: fn(&Access, Method) -> bool) -> Self {
        self.permits = Some(Permits::Caller(permits));
        self
    }

    /// The same handler [for streams](Self::for_streams), with `plain` for the plain calls to its method. It is for a binding
    /// that cannot tell which of the two a function serves before that has run. This handler's permits hold for both.
    #[must_use]
    pub fn or_plain(mut self, plain: Self) -> Self {
        self.plain = Some(Box::new(Self { progress: self.progress.clone(), ..plain }));
        self
    }

    pub(crate) fn of(kind: Kind) -> Self {
        Self {
            kind,
            serves_streams: false,
            takes_inner_calls: false,
            plain: None,
            urgent: None,
            retired: None,
            permits: None,
            companion: None,
            #[cfg(feature = "tokio")]
            reader: None,
            progress: WorkTracker::new(),
            quickness: Arc::default(),
        }
    }

    /// Tells it that calls no longer reach it.
    pub(crate) fn retire(&self) {
        self.retired.as_ref().inspect(|retired| retired.store(true, SeqCst));
    }

    #[cfg(feature = "tokio")]
    pub(crate) fn runtime(&self) -> Option<&tokio::runtime::Handle> {
        if let Kind::Tokio(handler) = &self.kind { Some(handler.runtime()) } else { self.reader.as_ref() }
    }
}

impl fmt::Debug for Handler {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self.kind {
            Kind::Inline(_) => "Handler::inline",
            Kind::Deferred(_) => "Handler::deferred",
            Kind::Queued(_) => "Handler::queued",
            Kind::Blocking(_) => "Handler::blocking",
            #[cfg(feature = "tokio")]
            Kind::Tokio(..) => "Handler::tokio",
        })
    }
}
