//! The endpoint: one address that both calls and serves.

#[cfg(feature = "admin")]
pub(crate) mod admin;
pub(crate) mod builder;
#[cfg(feature = "tls")]
pub(crate) mod certificates;
pub mod diagnosis;
pub mod internal;
pub(crate) mod key_file;
pub mod layers;
pub(crate) mod patience;
pub(crate) mod readers;
pub(crate) mod services;
#[cfg(feature = "tcp")]
pub(crate) mod tcp_settings;
#[cfg(feature = "tower")]
pub mod tower;

use std::collections::HashSet;
use std::fmt;
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use lanebreak_proto::{Keys, MAX_MESSAGE_BYTES, MAX_TIMEOUT, Method, NewCall, Time};
use tracing::Span;

use crate::base::metadata;
use crate::calling::found::Found;
use crate::calling::found::KeptRole;
use crate::calling::hedged;
use crate::calling::names::{Names, SecondTry};
use crate::calling::service::Attempt;
use crate::endpoint::patience::Patience;
use crate::lanes::express::{Command, Lanes, Partition, dialled};
use crate::lanes::memory::{Loan, overlaps};
use crate::lanes::roles::RoleGuard;
use crate::lanes::serve::Routes;
use crate::lanes::settings::Settings;
use crate::lanes::slot::{Ending, Slot};
use crate::lanes::spans;
use crate::{
    BindError, Builder, Call, CallError, Fallback, Handler, Payload, Peer, ReceiveBuffer, SlowStep, Stats,
    Step, StepCall, Target, ToPeer,
};

/// Calls peers and serves their calls, over one pair of UDP ports.
///
/// Clones are cheap and share everything. The endpoint closes when the last is dropped, or on
/// [`close`](Self::close). In a child of `fork` it is closed, and the child must make its own.
#[derive(Clone)]
pub struct Endpoint {
    inner: Arc<Inner>,
    timeout: Duration,
    pub(crate) patience: Patience,
    pub(crate) is_urgent: bool,
    pub(crate) is_for_streams: bool,
    /// Whether its calls carry a stream or a transfer. The metrics count those apart from the application's own.
    pub(crate) is_inner: bool,
    /// If not 0, its calls are long polls, which their server may hold for this long before the caller probes.
    pub(crate) held_ms: u16,
    /// The role in which its calls are made, if that overrides the role of each call's address.
    pub(crate) role: KeptRole,
    metadata: Option<Bytes>,
}

struct Inner {
    lanes: Arc<Lanes>,
    names: Arc<Names>,
    /// The methods that have a handler of their own.
    methods: Arc<Mutex<HashSet<Method>>>,
    /// Whether dropping this closes the endpoint. It is `false` in a layer's handle, which does not keep the endpoint open.
    is_owner: bool,
}

impl Drop for Inner {
    fn drop(&mut self) {
        if self.is_owner {
            self.lanes.close();
            self.lanes.layers.drop_extensions();
        }
    }
}

impl Endpoint {
    /// Begins an endpoint's settings.
    pub fn builder() -> Builder {
        Builder::new()
    }

    pub(crate) fn start(
        address: SocketAddr,
        settings: Settings,
        keys: &Keys,
        routes: &Routes,
    ) -> Result<Self, BindError> {
        let lanes = Lanes::start(address, settings, keys, routes)?;
        let inner =
            Inner { names: Names::new(lanes.clone()).into(), lanes, methods: Arc::default(), is_owner: true };
        Ok(Self {
            inner: Arc::new(inner),
            timeout: MAX_TIMEOUT,
            patience: Patience::Usual,
            is_urgent: false,
            is_for_streams: false,
            is_inner: false,
            held_ms: 0,
            role: KeptRole::Nothing,
            metadata: None,
        })
    }

    /// The address that peers call.
    pub fn address(&self) -> SocketAddr {
        let mut address = self.inner.lanes.address;
        address.set_ip(self.inner.lanes.settings.given_ip);
        address
    }

    /// The link's rate, if it was given or the interface reports one.
    pub fn link_gbps(&self) -> Option<f64> {
        self.inner.lanes.settings.config.link.map(|rate| rate.gbps())
    }

    /// What the kernel or a sandbox has refused the endpoint. Each is also a `tracing` warning, once in a process.
    pub fn fallbacks(&self) -> Vec<Fallback> {
        self.inner.lanes.fallbacks().into_iter().collect()
    }

    /// The same endpoint, with calls that give up sooner than [`MAX_TIMEOUT`].
    #[must_use]
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout: timeout.min(MAX_TIMEOUT), ..self.clone() }
    }

    /// The same endpoint, with calls that give their handler this [metadata](crate::Request::metadata), such as a W3C
    /// `traceparent`. It counts towards a request's length, with up to 75 bytes more. Empty is none, and costs nothing.
    #[must_use]
    pub fn with_metadata(&self, metadata: impl Into<Bytes>) -> Self {
        Self { metadata: Some(metadata.into()).filter(|metadata| !metadata.is_empty()), ..self.clone() }
    }

    /// Starts a call to `peer`, given as an address or as `"HOST:PORT"`. Await it, or [`wait`](Call::wait).
    /// A call to [`peer.or(backup)`](ToPeer::or) is hedged. A [`Payload`] gathers a request from many buffers.
    #[must_use = "dropping a call cancels it"]
    pub fn call(&self, peer: impl Target, method: impl Into<Method>, request: impl Into<Payload>) -> Call {
        let mut call = self.new_call(method.into(), request.into());
        let partition = self.inner.lanes.caller_for(|| peer.peers().0.hashed(), &mut call);
        self.submit_to(partition, &peer, Slot::until(call.issued + call.timeout), call)
    }

    /// Like [`call`](Self::call), but the response is written straight into `buffer`, which comes back with
    /// the response's length. If the call fails or is dropped, the buffer is dropped once the lanes have let
    /// go of it. A [`Scatter`](crate::Scatter) spreads the response over many buffers.
    #[must_use = "dropping a call cancels it"]
    pub fn call_into<B: ReceiveBuffer>(
        &self,
        peer: impl ToPeer,
        method: impl Into<Method>,
        request: impl Into<Payload>,
        mut buffer: B,
    ) -> Call<(B, usize)> {
        let mut call = self.new_call(method.into(), request.into());
        let slot = Slot::until(call.issued + call.timeout);
        // Only an idempotent call is sent again after its response has begun, and a short request is a copy already.
        let long_lengths = self.inner.lanes.settings.config.tuning.short_bytes + 1..=MAX_MESSAGE_BYTES;
        if call.idempotent && long_lengths.contains(&call.body.len()) && overlaps(&mut buffer, &call.body) {
            call.body = call.body.pieces().concat().into();
        }
        call.into = Some(Loan::begin(buffer, &slot, self.inner.lanes.workers.clone()));
        self.submit(
            self.inner.lanes.caller_for(|| peer.to_peer().hashed(), &mut call),
            peer.to_peer(),
            slot,
            Some(call),
            |_, slot| Loan::reclaim(slot),
        )
    }

    /// Starts all of `calls` at once. The step ends when the last of them has.
    /// Each is `(peer, method, request)`, and may have its own metadata as a [fourth part](StepCall).
    #[must_use = "dropping a step cancels its calls"]
    pub fn step<C: StepCall>(&self, calls: impl IntoIterator<Item = C>) -> Step {
        let lanes = &self.inner.lanes;
        // Most calls are to an address that needs no lookup, and have no backup.
        let plain = |target: &C::Target| match (target.peers(), self.role) {
            (_, KeptRole::Role(_)) => None,
            ((Peer::Address(address), None), _) => {
                Some(dialled(address)).filter(|&peer| lanes.can_reach(peer))
            }
            _ => None,
        };
        let calls =
            Vec::from_iter(calls.into_iter().map(C::into_parts).map(|parts| (plain(&parts.0), parts)));
        let (partition, mut together) = (lanes.caller(), Vec::with_capacity(calls.len()));
        let issued = lanes.clock.now();
        let latch = Slot::latch(issued + self.timeout, calls.iter().map(|&(peer, _)| peer));
        let known = |peer: Peer<'_>| match peer {
            Peer::Address(address) => Some((None, Found::from(address))),
            Peer::Name(text) => self.inner.names.resolved(text).map(|(name, found)| (Some(name), found)),
            Peer::Service(_) => None,
        };
        let is_usable = |found: &Found| lanes.can_reach(dialled(found.address));
        let mut start = |index, (plain, (target, method, request, metadata)): (_, (C::Target, _, _, _))| {
            let slot = latch.of_call(index);
            let ((peer, backup), mut call) =
                (target.peers(), self.call_at(issued, method, request, metadata));
            self.issue(&slot, &call);
            if let Some(address) = plain {
                let span = spans::call(peer, &call);
                call.peer = address;
                together.push((call, Ending::new(slot)));
                return span;
            }
            if let (Peer::Service(choice), None) = (peer, backup) {
                let span = spans::call(peer, &call);
                together.extend(Attempt::begin(choice, &partition, call, Ending::new(slot)));
                return span;
            }
            let second = backup.and_then(known).map(|(_, found)| found).filter(is_usable);
            let is_ready = |found: &Found| backup.is_none() || second.is_some() && is_usable(found);
            let Some((name, found)) = known(peer).filter(|(_, found)| is_ready(found)) else {
                // The others do not wait for its lookup.
                return self.submit_to(partition.clone(), &target, slot, call).into_span();
            };
            let span = spans::call(peer, &call);
            if let Some(name) = name.as_ref().filter(|_| lanes.keyring.has_certificate()) {
                SecondTry::keep(name, &partition, &slot, Some(&call));
            }
            name.inspect(|name| slot.report_to(name));
            call.backup = second.map(|second| second.give_to(&slot, true, lanes));
            let address = found.give_to(&slot, false, lanes);
            if let Some((peer, ending)) = lanes.address_call(address, Ending::new(slot)) {
                call.peer = peer;
                together.push((call, ending));
            }
            span
        };
        let mut spans = Vec::new();
        for (index, call) in calls.into_iter().enumerate() {
            let span = start(index, call);
            if !span.is_disabled() {
                spans.resize_with(index, Span::none);
                spans.push(span);
            }
        }
        partition.start(Command::Step(together));
        Step::new(Call::new(latch, partition, None, |response, _| response).detached(), spans)
    }

    /// Sends a one-way message. It is delivered at most once, whether or not anyone waits for the result,
    /// which tells that the handler has started.
    pub fn send(
        &self,
        peer: impl ToPeer,
        method: impl Into<Method>,
        message: impl Into<Payload>,
    ) -> Call<()> {
        let call =
            NewCall { one_way: true, idempotent: false, ..self.new_call(method.into(), message.into()) };
        self.submit(
            self.inner.lanes.caller(),
            peer.to_peer(),
            Slot::until(call.issued + call.timeout),
            Some(call),
            |_, _| (),
        )
        .detached()
    }

    /// Sends `payload` to `peer`, which sends it back. Every endpoint answers this, unless it is draining.
    #[must_use = "dropping a call cancels it"]
    pub fn ping(&self, peer: impl ToPeer, payload: impl Into<Bytes>) -> Call {
        self.call(peer, Method::PING, payload)
    }

    /// Opens the session with `peer` now, so that the first call does not pay a round trip for it.
    pub fn connect(&self, peer: impl ToPeer) -> Call<()> {
        let slot = Slot::until(self.inner.lanes.clock.now() + self.timeout);
        self.submit(self.inner.lanes.caller(), peer.to_peer(), slot, None, |_, _| ()).detached()
    }

    /// Every address behind a name, such as a Kubernetes headless service. It blocks while it looks them up,
    /// for at most [`MAX_TIMEOUT`].
    /// A call by name goes to one of these, and moves on to the next after it fails.
    pub fn resolve(&self, name: &str) -> Result<Vec<SocketAddr>, CallError> {
        self.inner.names.look_up(name)
    }

    /// Serves `method` from now on, in place of any handler that it has. Handlers that the first callers need belong in the [`Builder`].
    pub fn handle(&self, method: impl Into<Method>, mut handler: Handler) {
        let method = method.into();
        if let Some((method, companion)) = handler.companion.take().map(|it| *it) {
            self.handle(method, companion);
        }
        self.inner.lanes.health.watch(&handler.progress);
        self.inner.lanes.servers().for_each(|server| server.submit(Command::Route(method, handler.clone())));
        self.inner.lanes.read_for(&handler);
        self.methods().insert(method);
    }

    /// Whether `method` has been given a handler of its own.
    pub fn handles(&self, method: impl Into<Method>) -> bool {
        self.methods().contains(&method.into())
    }

    pub(crate) fn methods(&self) -> MutexGuard<'_, HashSet<Method>> {
        self.inner.methods.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Replaces the keys, with no call lost if each step of a rotation has reached every host before the
    /// next: add the new key, make it the first, remove the old. A [key file](Builder::key_file) needs no such call.
    pub fn set_keys(&self, keys: impl Into<Keys>) {
        self.inner.lanes.set_keys(&keys.into());
    }

    /// Has the [key file](Builder::key_file) read now, on the thread that follows it, and then `report` called.
    /// Returns whether there is such a file.
    pub fn reload_keys(&self, report: impl FnOnce(Result<(), BindError>) + Send + 'static) -> bool {
        self.inner.lanes.key_reloads.get().is_some_and(|follower| follower.send(Box::new(report)).is_ok())
    }

    /// Calls `peers` with the key that is named `role`, instead of the first, for as long as the guard is kept. That covers
    /// streams and transfers too. Of two guards for a peer the newer counts. A call through a service that
    /// [has a role](crate::Service::call_as) keeps to that.
    ///
    /// If the role later loses its last key, the calls end "not executed". They never fall back on another key.
    pub fn call_as(
        &self,
        role: &str,
        peers: impl IntoIterator<Item = SocketAddr>,
    ) -> Result<RoleGuard, BindError> {
        RoleGuard::new(&self.inner.lanes, role, &Vec::from_iter(peers.into_iter().map(Into::into)), false)
    }

    /// Where the [admin port](Builder::admin) listens, if there is one.
    #[cfg(feature = "admin")]
    pub fn admin_address(&self) -> Option<SocketAddr> {
        self.inner.lanes.admin.get().map(|admin| admin.address)
    }

    /// Makes `/readyz` fail while work that handlers have passed on, as to a queue of your own, is stuck: while some has waited
    /// for over two seconds, and none has finished.
    pub fn track_work(&self) -> Arc<crate::WorkTracker> {
        let tracker = crate::WorkTracker::new();
        self.inner.lanes.health.watch(&tracker);
        tracker
    }

    /// With `false`, makes `/readyz` fail although calls are still served: while a model loads, or while streams end
    /// before a [drain](Self::drain).
    pub fn set_ready(&self, is_ready: bool) {
        self.inner.lanes.health.is_withheld.store(!is_ready, Relaxed);
    }

    /// Answers new requests "not executed" from now on. It ends once each request that had begun has had its
    /// answer acknowledged, or has passed its deadline. It waits up to two seconds for the handlers of one-way
    /// messages, and not at all for this endpoint's own calls. An inline handler may begin it, but must not wait for it.
    pub fn drain(&self) -> Step<()> {
        let (lanes, slot) = (&self.inner.lanes, Slot::until(Time::NEVER));
        lanes.health.is_draining.store(true, Relaxed);
        // Whichever partition finishes last ends it.
        let ending = std::iter::repeat_n(Arc::new(Ending::new(slot.clone())), lanes.servers().count());
        lanes.servers().zip(ending).for_each(|(server, ending)| server.submit(Command::Drain(ending)));
        Step::from_iter([Call::new(slot, lanes.caller(), None, |_, _| ()).detached()])
    }

    /// [`drain`](Self::drain), for an endpoint that serves streams or gRPC. It fails readiness and refuses plain calls from now on, but
    /// takes the calls that move streams until `streams`, which is their servers' own drain, has ended.
    pub fn drain_after<F: Future>(&self, streams: F) -> impl Future<Output = F::Output> + use<F> {
        let (endpoint, lanes) = (self.clone(), &self.inner.lanes);
        lanes.health.is_draining.store(true, Relaxed);
        let short_bytes = lanes.settings.config.tuning.short_bytes;
        lanes.servers().for_each(|server| server.submit(Command::TakeOnlyStreams(short_bytes)));
        async move {
            let output = streams.await;
            endpoint.drain().await;
            output
        }
    }

    /// Ends every call of ours, stops serving, and frees the ports and descriptors. To be kind to callers,
    /// [`drain`](Self::drain) first. On one of the endpoint's own threads, as in an inline handler, it only begins that.
    /// The same holds for one of two endpoints that close each other there.
    pub fn close(&self) {
        self.inner.lanes.close();
    }

    /// Takes a step that lasts for `threshold` or longer for slow, instead of one of 20 ms, and has `report` told of each.
    /// That replaces any earlier `report`. It runs where the step's results are taken, so it should be quick.
    ///
    /// With or without this, slow steps are counted in the metrics, and one a second is logged at the info level.
    pub fn on_slow_step(&self, threshold: Duration, report: impl Fn(&SlowStep) + Send + Sync + 'static) {
        self.inner.lanes.slow_steps.set_listener(Some(Arc::new(report)));
        self.inner.lanes.slow_steps.set_threshold(threshold);
    }

    /// What the lanes have done, up to a millisecond ago.
    pub fn stats(&self) -> Stats {
        self.inner.lanes.stats()
    }

    /// Its metrics, for Prometheus. Latencies are measured from the first time that this is called.
    #[cfg(feature = "metrics")]
    pub fn metrics(&self) -> crate::Metrics {
        crate::Metrics::start(self.inner.lanes.clone())
    }

    /// The same endpoint, for a layer's own tasks. It closes all the same when the application drops its last clone.
    #[doc(hidden)]
    #[must_use]
    pub fn unowned(&self) -> Self {
        let (lanes, names, methods) =
            (self.lanes().clone(), self.inner.names.clone(), self.inner.methods.clone());
        Self { inner: Arc::new(Inner { lanes, names, methods, is_owner: false }), ..self.clone() }
    }

    pub(crate) fn names(&self) -> &Names {
        &self.inner.names
    }

    pub(crate) fn lanes(&self) -> &Arc<Lanes> {
        &self.inner.lanes
    }

    /// A call whose peer is yet to be filled in.
    fn new_call(&self, method: Method, body: Payload) -> NewCall {
        self.call_at(self.inner.lanes.clock.now(), method, body, None)
    }

    fn call_at(&self, issued: Time, method: Method, body: Payload, metadata: Option<Bytes>) -> NewCall {
        let body = self.inner.lanes.guard_message(body);
        let idempotent = !self.is_inner && self.inner.lanes.settings.idempotent.contains(&method);
        let (method, body) = match metadata.as_ref().or(self.metadata.as_ref()) {
            metadata if self.is_for_streams => {
                (metadata::STREAM_ENVELOPE, metadata::wrap(method, metadata.map_or(&[], |it| it), &body))
            }
            Some(metadata) if method != Method::PING && !metadata.is_empty() => {
                (metadata::ENVELOPE, metadata::wrap(method, metadata, &body))
            }
            _ => (method, body),
        };
        NewCall {
            timeout: self.timeout,
            fail_fast: self.patience != Patience::WaitsForReady,
            needs_member_now: self.patience == Patience::FailsFast,
            urgent: self.is_urgent,
            inner: self.is_inner,
            held_ms: self.held_ms,
            idempotent,
            ..NewCall::new(self.address(), method, body, issued)
        }
    }

    fn issue(&self, slot: &Slot, call: &NewCall) {
        slot.timeline.on_issue(call);
        if let KeptRole::Role(role) = self.role {
            slot.keep_role(role);
        }
    }

    /// Starts a call that may be hedged.
    fn submit_to(&self, partition: Partition, target: &impl Target, slot: Slot, call: NewCall) -> Call {
        let (peer, backup) = target.peers();
        let Some(backup) = backup else {
            return self.submit(partition, peer, slot, Some(call), |response, _| response);
        };
        self.issue(&slot, &call);
        let span = spans::call(peer, &call);
        let name =
            hedged::submit(&self.inner.names, &partition, [peer, backup], call, Ending::new(slot.clone()));
        Call::new(slot, partition, name, |response, _| response).within(span)
    }

    /// Starts a call, or with `None` only opens the session. `output` makes the result from the response.
    fn submit<T>(
        &self,
        partition: Partition,
        peer: Peer<'_>,
        slot: Slot,
        call: Option<NewCall>,
        output: fn(Bytes, &Slot) -> T,
    ) -> Call<T> {
        let span = call.as_ref().map_or_else(Span::none, |call| spans::call(peer, call));
        match &call {
            Some(call) => self.issue(&slot, call),
            None => self.issue(&slot, &self.new_call(Method::PING, Bytes::new().into())),
        }
        let ending = Ending::new(slot.clone());
        let name = match peer {
            Peer::Address(address) => {
                partition.call(address, call, ending);
                None
            }
            Peer::Name(name) => self.inner.names.submit(name, &partition, call, ending),
            Peer::Service(choice) => {
                // A ping opens the session too, and unlike a handshake it can be sent again.
                let call = call.unwrap_or_else(|| self.new_call(Method::PING, Bytes::new().into()));
                if let Some((call, ending)) = Attempt::begin(choice, &partition, call, ending) {
                    partition.start(Command::Call(call, ending));
                }
                None
            }
        };
        Call::new(slot, partition, name, output).within(span)
    }
}

impl fmt::Debug for Endpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Endpoint").field("address", &self.address()).finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests;
