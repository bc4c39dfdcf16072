//! Takes requests from the express lane to their handlers, in two moves.
//!
//! Under its partition's lock, a bundle is [put](Dispatcher::accept) whole in the partition's [`Jobs`]. Afterwards the thread that
//! read it takes one request after another, and [starts](Jobs::start_next) each. The others stay where the background thread finds
//! them, in case a handler does not return.
//!
//! While memory is plentiful, a request whose handler answers there and then is never charged for.

use std::net::SocketAddr;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use lanebreak_proto::driver::BATCH_TIME;
use lanebreak_proto::{Accepted, BundledRequest, Unpacking};
use lanebreak_proto::{KeyId, Method, RequestId, Time, Verdict};

use super::accounting::{Accounting, Accounts, Charge};
use super::bundle::{Bundle, Live};
use super::handler::{Handler, Kind};
use super::job::{Job, OVERLOADED};
use super::request::{Request, Responder};
use super::{FairQueue, Routes};
use crate::base::metadata::MAX_URGENT_BYTES;
use crate::base::metadata::{self, ENVELOPE, STREAM_ENVELOPE};
use crate::lanes::express::{Lanes, Partition};
use crate::lanes::meter::Series;
use crate::lanes::roles::AccessCache;

/// A partition's serving, as far as it lies behind the partition's lock.
pub(crate) struct Dispatcher {
    pub routes: Arc<Routes>,
    /// For the bundles, which would otherwise all count references to the endpoint. The close drops it.
    partition: Option<Arc<Partition>>,
    live: Live,
    access: AccessCache,
}

/// A partition's requests that have yet to be given to their handlers. Any thread may use it.
pub(crate) struct Jobs {
    queue: FairQueue<Queued>,
    accounts: Mutex<Accounts>,
    /// A bit for each of the last 32 requests, which is set if it was slow to start.
    pub slow: AtomicU32,
    /// Some requests in the queue have nobody to refuse them when they are late.
    has_unwatched: AtomicBool,
}

/// What is left of a bundle in the queue.
struct Queued {
    bundle: Arc<Bundle>,
    /// As they were when it arrived.
    routes: Arc<Routes>,
    requests: Unpacking,
    /// Only if it may have to wait long, or memory is short.
    _charge: Option<Charge>,
    is_watched: bool,
}

/// What a thread keeps while it starts one request after another.
#[derive(Default)]
pub(crate) struct Runner {
    routes: Option<Arc<Routes>>,
    pub is_midway: bool,
}

impl Dispatcher {
    pub fn new(routes: Routes) -> Self {
        Self { routes: routes.into(), partition: None, live: Live::default(), access: AccessCache::default() }
    }

    /// Whether a request would be accepted if it were here now. If not, a long one need not be moved at all.
    pub fn screen(
        &mut self,
        partition: &Partition,
        (peer, key): (SocketAddr, KeyId),
        method: Method,
        (head, bytes): (Bytes, usize),
    ) -> Result<(), Verdict> {
        let lanes = partition.lanes();
        if lanes.accounting.is_too_large(bytes) {
            return Err(Verdict::TooLarge);
        }
        let waits = match metadata::true_method(method, &[head]) {
            // Its head is too short to tell.
            ENVELOPE | STREAM_ENVELOPE => false,
            named => {
                let access = self.access.of(key, &lanes.keyring).ok_or(Verdict::Forbidden)?;
                let handler = self.routes.find(&access, named, method == STREAM_ENVELOPE, None)?;
                must_queue(&handler.kind, is_short(lanes, bytes))
            }
        };
        partition.jobs().accounts().has_room(peer, bytes, waits).then_some(()).ok_or(OVERLOADED)
    }

    /// Queues a bundle's requests, but for those that it tells `refuse` of.
    #[inline]
    pub fn accept(
        &mut self,
        accepted: Accepted,
        partition: &Partition,
        mut refuse: impl FnMut(RequestId, Verdict),
    ) {
        let (lanes, jobs, id, peer) = (partition.lanes(), partition.jobs(), accepted.id, accepted.peer);
        let Some(access) = self.access.of(accepted.key, &lanes.keyring) else {
            return accepted.into_requests().for_each(|it| refuse(id.request(it.index), Verdict::Forbidden));
        };
        let own = self.partition.get_or_insert_with(|| partition.clone().into()).clone();
        let (bundle, requests) = (Arc::new(Bundle::new(&accepted, access, own)), accepted.into_requests());
        let (count, bytes, mut charge) = (requests.len(), requests.bytes(), None);
        let is_long = count == 1 && !is_short(lanes, bytes);
        if is_long || !lanes.accounting.has_plenty(bytes) || jobs.is_backlog() {
            let has_room = jobs.accounts().has_room(peer, bytes / count, false);
            if !has_room && !self.refuse_all_but_urgent(&bundle, requests.clone(), refuse) {
                return;
            }
            charge = Some(jobs.accounts().charge_requests(peer, count, bytes));
        }
        self.live.add(&bundle);
        let queued =
            Queued { bundle, routes: self.routes.clone(), requests, _charge: charge, is_watched: false };
        jobs.queue.push_parts(peer, queued, count);
        jobs.has_unwatched.store(true, Relaxed);
    }

    /// Returns whether any is left.
    #[cold]
    fn refuse_all_but_urgent(
        &self,
        bundle: &Arc<Bundle>,
        requests: Unpacking,
        mut refuse: impl FnMut(RequestId, Verdict),
    ) -> bool {
        let mut is_any_left = false;
        for request in requests {
            let (index, mut request) = (request.index as u8, Request::new(bundle.clone(), request));
            match route(&self.routes, &mut request) {
                Ok(_) if request.is_urgent => is_any_left = true,
                routed => {
                    bundle.claim(index);
                    if let Some(series) = series_of(&request, &self.routes) {
                        bundle.partition.latencies().count_request(
                            series,
                            None,
                            (bundle.read_at, bundle.read_at),
                        );
                    }
                    refuse(bundle.id.request(index.into()), routed.err().unwrap_or(OVERLOADED));
                }
            }
        }
        is_any_left
    }

    /// Returns what to [cancel](Bundle::cancel), once the lock has been released.
    pub fn cancel(&mut self, id: RequestId) -> impl Iterator<Item = (Arc<Bundle>, u8)> + use<> {
        self.live.find(id).into_iter().map(move |bundle| (bundle, id.index()))
    }

    #[inline]
    pub fn tidy(&mut self, now: Time) {
        self.live.tidy(now);
    }
}

impl Jobs {
    pub fn new(accounting: Arc<Accounting>, partition: usize) -> Self {
        Self {
            queue: FairQueue::default(),
            accounts: Accounts::new(accounting, partition).into(),
            slow: u32::MAX.into(),
            has_unwatched: false.into(),
        }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.queue.len()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// See [`FairQueue::is_crowded`].
    pub fn is_crowded(&self) -> bool {
        self.queue.is_crowded()
    }

    /// One slow request in 32 has most likely lost its core.
    #[inline]
    pub fn are_quick(&self) -> bool {
        self.slow.load(Relaxed).count_ones() <= 1
    }

    /// Whether a request may have long to wait here.
    #[inline]
    fn is_backlog(&self) -> bool {
        self.queue.is_long() && !self.are_quick()
    }

    /// Has the requests of a backlog refused when they are late.
    pub fn watch_backlog(&self) {
        if self.is_backlog() && self.has_unwatched.swap(false, Relaxed) {
            self.queue.for_each(|Queued { bundle, requests, is_watched, .. }| {
                if !std::mem::replace(is_watched, true) {
                    requests.left().indexes().for_each(|index| bundle.refuse_when_late(index as u8));
                }
            });
        }
    }

    /// Tells the callers of all that wait that they were not executed.
    pub fn clear(&self) {
        while let Some((bundle, request)) = self.take(&mut None, &mut false, false) {
            bundle.refuse(request.index as u8, Verdict::Draining);
        }
    }

    /// Runs the next request's handler, or passes the request to where that runs. Its peer's turn ends, unless the turn `goes_on`
    /// and handlers are quick. Returns the time afterwards, so that a run of requests reads the clock once for each. `None` if
    /// nothing waits.
    #[inline]
    pub fn start_next(&self, runner: &mut Runner, goes_on: bool, now: Time) -> Option<Time> {
        let (bundle, request) = self.take(&mut runner.routes, &mut runner.is_midway, goes_on && self.are_quick())?;
        let (clock, routes) = (bundle.lanes().clock, runner.routes.as_deref()?);
        // A panic fails the call, by dropping its responder.
        let after = catch_unwind(AssertUnwindSafe(|| self.dispatch(bundle, request, routes, now)));
        let after = after.ok().flatten().unwrap_or_else(|| clock.now());
        self.slow.store(self.slow.load(Relaxed) << 1 | u32::from(after - now >= BATCH_TIME), Relaxed);
        Some(after)
    }

    /// Takes the next request, and leaves its routes in `routes`.
    #[inline]
    fn take(&self, routes: &mut Option<Arc<Routes>>, is_midway: &mut bool, goes_on: bool) -> Option<(Arc<Bundle>, BundledRequest)> {
        // The routes that are replaced may be the last to hold a handler, whose destructor must not run under the queue's lock.
        let mut replaced = None;
        self.queue.pop_part(goes_on, |queued| {
            if routes.as_ref().is_none_or(|known| !Arc::ptr_eq(known, &queued.routes)) {
                replaced = routes.replace(queued.routes.clone());
            }
            let next = queued.requests.next().map(|request| (queued.bundle.clone(), request));
            *is_midway = queued.requests.len() > 0;
            (next, queued.requests.len() == 0)
        })?
    }

    /// Returns the time, if the handler has just read the clock.
    #[inline]
    fn dispatch(
        &self,
        bundle: Arc<Bundle>,
        request: BundledRequest,
        routes: &Routes,
        now: Time,
    ) -> Option<Time> {
        let (bytes, one_way) = (request.body.len(), request.one_way);
        let mut request = Request::new(bundle.clone(), request);
        let routed = route(routes, &mut request);
        let mut responder = Responder::new(bundle, &request, bytes, series_of(&request, routes));
        let (handler, kind) = routed.map_err(|verdict| responder.refuse(verdict)).ok()?;
        let lanes = request.bundle.lanes();
        let is_short = is_short(lanes, bytes);
        let runs_here = is_short
            && match kind {
                Kind::Inline(_) => true,
                #[cfg(feature = "tokio")]
                Kind::Tokio(handler) => handler.is_polled_here(),
                _ => false,
            };
        if !(runs_here && lanes.accounting.has_plenty(bytes)) {
            let charge = self.admit(&request, bytes, must_queue(kind, is_short));
            responder.charge = Some(charge.ok_or_else(|| responder.refuse(OVERLOADED)).ok()?);
        }
        if lanes.settings.admin.is_some() && !one_way && !request.is_urgent {
            responder.unfinished = Some(handler.progress.begin());
        }
        let job = Job { request, responder, one_way };
        match kind {
            #[cfg(feature = "tokio")]
            Kind::Tokio(handler) if runs_here => return handler.poll_here(job, now),
            #[cfg(feature = "tokio")]
            Kind::Tokio(handler) => handler.spawn(job, is_short),
            Kind::Queued(enqueue) => enqueue(job),
            Kind::Inline(_) | Kind::Deferred(_) if is_short => _ = job.run(kind, None, now),
            Kind::Inline(_) if handler.quickness.is_quick(job.request.body.len()) => {
                job.run(kind, Some(&handler.quickness), now);
            }
            _ => job.run_on_worker(kind.clone(), handler.quickness.clone()),
        }
        None
    }

    /// Charges for a request of so many `bytes`, which perhaps `waits` for its handler. `None` if there is no room.
    fn admit(&self, request: &Request, bytes: usize, waits: bool) -> Option<Charge> {
        let (bundle, mut accounts) = (&request.bundle, self.accounts());
        let has_room = request.is_urgent || accounts.has_room(bundle.peer, bytes, waits);
        let mut charge = has_room.then(|| accounts.charge_requests(bundle.peer, 1, bytes))?;
        charge.set_waiting(waits);
        if waits {
            bundle.lanes().service_times.on_queued(request.method, bundle.start_by);
        }
        Some(charge)
    }

    pub(super) fn accounts(&self) -> MutexGuard<'_, Accounts> {
        self.accounts.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Takes a request out of its envelope, if it has one, and finds who serves it.
#[inline]
fn route<'a>(routes: &'a Routes, request: &mut Request) -> Result<(&'a Handler, &'a Kind), Verdict> {
    let bytes = request.body.len();
    if matches!(request.method, ENVELOPE | STREAM_ENVELOPE) {
        let (method, metadata) = metadata::unwrap(&mut request.body).ok_or(Verdict::UnknownMethod)?;
        (request.method, request.metadata) = (method, Some(metadata));
    }
    let handler = routes.find(request.access(), request.method, request.is_of_stream, Some(&request.body))?;
    let urgent = handler.urgent.as_ref().and_then(|(is_urgent, kind)| {
        (bytes <= metadata::body_offset(0) + MAX_URGENT_BYTES && is_urgent(&request.body)).then_some(kind)
    });
    request.is_urgent = urgent.is_some();
    Ok((handler, urgent.unwrap_or(&handler.kind)))
}

/// Where the metrics count a request, if they do.
#[inline]
fn series_of(request: &Request, routes: &Routes) -> Option<Series> {
    (request.bundle.partition.latencies().are_wanted() && !request.is_of_stream).then(|| {
        let bytes = request.envelope_bytes() + request.body.len();
        Series::new(request.method, bytes, routes.takes_inner_calls(request.method))
    })
}

/// A long request's handler is likely to take long too, so it runs on the thread that reads only once it has proved quick.
#[inline]
fn is_short(lanes: &Lanes, bytes: usize) -> bool {
    bytes <= lanes.settings.config.tuning.short_bytes
}

/// Whether a request may have to wait for its handler.
fn must_queue(kind: &Kind, is_short: bool) -> bool {
    !(matches!(kind, Kind::Inline(_) | Kind::Deferred(_)) && is_short)
}
