//! What a protocol that is built on calls needs, as streams and transfers are. An application needs none of it.
//!
//! | To | Use |
//! |---|---|
//! | Keep state with an endpoint | [`Endpoint::extension`] and [`Host`] |
//! | Keep its calls apart from plain ones | [`Endpoint::for_streams`] and [`Handler::for_streams`] |
//! | Count its work once, and its calls apart | [`Operation`], [`Endpoint::for_inner_calls`] and [`Handler::for_inner_calls`] |
//! | Get a heartbeat or a cancellation through an overload | [`Endpoint::urgent`] and [`Handler::with_urgent`] |
//! | Wait cheaply for what a server has to say | [`Endpoint::for_long_polls`] |
//! | Get a cancellation through a drain | [`Handler::for_withdrawals`] |
//! | Answer while a runtime is blocked | [`Turn`] |
//! | Start a thread that is scheduled as the endpoint's are | [`Host::run_on_worker`] |
//! | Know when a peer last heard us | [`Call::left_at`] |
//! | Go on by address in the role in which it began | [`Endpoint::in_role_of`] |
//! | Pass on a refusal that came in a response | [`Endpoint::report_to_name`] and [`Choice::avoid`](crate::Choice::avoid) |
//! | Know a caller whose address changes | [`Request::caller`] |
//! | Tell a busy link from a broken path | [`Endpoint::bulk_counters`] and [`Request::bulk_counters`] |
//! | Hedge what takes several calls | [`HedgePolicy`] and [`WithBackup::members`](crate::WithBackup::members) |
//! | Let a binding's runtime end amid one-way messages | [`Endpoint::outwait_receipts`] |
//! | Time a step until a binding's application has its results | [`Stopwatch`] |
//! | Bound the requests that it keeps | [`Builder::memory_limit`] |
//! | Keep the key file from peers | [`is_key_file`], [`holds_keys`], [`leads_to_key_file`] and [`note_key_file_of_environment`] |
//! | Read a key file's text as an endpoint does | [`read_afresh`] |
//! | Get past a network file system's cache of names | [`look_up_again`], or [`for_each_lookup`] and [`ask_the_server`] |
//! | Reuse large buffers | [`BufferPool`] |

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

pub use lanebreak_proto::{CallerId, HedgePolicy, RoleId, Tally as BulkCounters};

#[cfg(feature = "tokio")]
pub use crate::base::io_driver::this_thread_has_no_io_driver;
pub use crate::base::key_paths::{holds_keys, is_key_file, leads_to_key_file, note_key_file_of_environment};
pub use crate::base::metadata::MAX_URGENT_BYTES;
pub use crate::base::name_cache::{Lookup, ask_the_server, for_each_lookup, look_up_again};
pub use crate::base::paths::lasting_path;
pub use crate::base::paths::read_afresh;
use crate::calling::found::{KeptRole, role_in_service};
pub use crate::calling::stopwatch::Stopwatch;
pub use crate::lanes::express::Cork;
use crate::lanes::express::dialled;
pub use crate::lanes::host::Host;
pub use crate::lanes::memory::{Block, BufferPool, Pooled};
use crate::lanes::operations::Kind;
pub use crate::lanes::operations::{Conclusion, Operation};
use crate::lanes::roles::Way;
pub use crate::lanes::serve::{Quickness, Turn};
use crate::{Builder, Bytes, Call, Endpoint, Handler, HandlerError, Method, Peer, Request, ToPeer};

impl Builder {
    /// What [`memory_bytes`](Self::memory_bytes) is set to.
    pub fn memory_limit(&self) -> usize {
        self.settings.config.memory_bytes
    }
}

impl Endpoint {
    /// The one `T` that all clones of this endpoint share. A `T` that held one of those would keep the endpoint open.
    pub fn extension<T: Default + Send + Sync + 'static>(&self) -> Arc<T> {
        self.host().extension()
    }

    /// What a layer shares with its own serving side.
    pub fn host(&self) -> Host<'_> {
        Host(self.lanes())
    }

    /// The same endpoint, with calls that only a handler [for streams](Handler::for_streams) takes.
    #[must_use]
    pub fn for_streams(&self) -> Self {
        let mut endpoint = self.for_inner_calls();
        endpoint.is_for_streams = true;
        endpoint
    }

    /// The same endpoint, with calls that the metrics keep apart from the application's own.
    #[must_use]
    pub fn for_inner_calls(&self) -> Self {
        let mut endpoint = self.clone();
        endpoint.is_inner = true;
        endpoint
    }

    /// For the metrics: this endpoint opens a stream now.
    pub fn begin_stream(&self, method: Method) -> Operation {
        self.lanes().operations.begin(Kind::Stream, Some(method))
    }

    /// For the metrics: this endpoint starts or resumes a transfer now.
    pub fn begin_transfer(&self) -> Operation {
        self.lanes().operations.begin(Kind::Transfer, None)
    }

    /// The same endpoint, with calls that are neither queued nor shed here in an overload, as pings are not.
    /// Use it sparingly: much traffic that passed the congestion window would keep an overload going.
    #[must_use]
    pub fn urgent(&self) -> Self {
        let mut endpoint = self.clone();
        endpoint.is_urgent = true;
        endpoint
    }

    /// The same endpoint, with calls that their server holds until it has something to say. Those take no place in a congestion
    /// window once they have left. The loss of such a call, or of its answer, is looked for only after `quiet`.
    #[must_use]
    pub fn for_long_polls(&self, quiet: Duration) -> Self {
        let mut endpoint = self.clone();
        endpoint.held_ms = quiet.min(crate::MAX_TIMEOUT).as_millis().max(1) as u16;
        endpoint
    }

    /// The same endpoint, with calls that keep the [role](Self::call_as) in which it calls `peer` now. That holds for any address,
    /// and outlasts the guard or the membership that gave the role. For a name or a service, ask again with the address that it led to.
    #[must_use]
    pub fn in_role_of(&self, peer: impl ToPeer) -> Self {
        let (mut endpoint, lanes) = (self.clone(), self.lanes());
        let (role, otherwise) = match (peer.to_peer(), self.role) {
            (Peer::Service(choice), _) => {
                (role_in_service(choice.role_of(lanes), self.kept_role()), KeptRole::Roleless(Way::Service))
            }
            (_, KeptRole::Role(_)) => (None, self.role),
            (Peer::Name(name), _) => (lanes.role_of(name), KeptRole::Roleless(Way::Name)),
            (Peer::Address(address), KeptRole::Roleless(way)) => {
                (None, KeptRole::Role(lanes.role_of_found(address, way)))
            }
            (Peer::Address(address), KeptRole::Nothing) => (lanes.role_of(address), self.role),
        };
        endpoint.role = role.map_or(otherwise, KeptRole::Role);
        endpoint
    }

    /// [`in_role_of`](Self::in_role_of) a name or a service, and then of the `address` that it has led to. Unless that gives a key's role,
    /// calls check a certificate for the name, as a call to `peer` itself would.
    #[must_use]
    pub fn in_role_at(&self, peer: impl ToPeer, address: SocketAddr) -> Self {
        let (mut endpoint, lanes) = (self.in_role_of(&peer).in_role_of(address), self.lanes());
        let by_name = || match peer.to_peer() {
            Peer::Address(_) => None,
            Peer::Name(name) => lanes.keyring.role_for_name(|| Some(name)),
            Peer::Service(choice) => choice.role_by_name_at(address, lanes),
        };
        let role = endpoint.kept_role().filter(|&role| role != RoleId::FIRST_KEY).or_else(by_name);
        endpoint.role = role.map_or(endpoint.role, KeptRole::Role);
        endpoint
    }

    /// The same endpoint, with calls that take any certificate from its CAs, where they would have demanded an identity.
    #[must_use]
    pub fn for_any_identity(&self) -> Self {
        let (mut endpoint, keyring) = (self.clone(), &self.lanes().keyring);
        let has_certificate = keyring.keys().calls_by_pairs(self.kept_role());
        if let Some(any) = keyring.role_for_identity(None).filter(|_| has_certificate) {
            endpoint.role = KeptRole::Role(any);
        }
        endpoint
    }

    /// The same endpoint, for calls that go on with `call` at its peer and must have its role. If that is the first key's, they keep
    /// it when a key of another role becomes the first, for as long as the endpoint still holds the old one.
    #[must_use]
    pub fn in_role_of_call<T>(&self, call: &crate::Call<T>) -> Self {
        let (mut endpoint, shown) = (self.clone(), call.role().filter(|&role| role != RoleId::FIRST_KEY));
        endpoint.role = KeptRole::Role(shown.unwrap_or_else(|| self.lanes().keyring.first_role()));
        endpoint
    }

    /// The role that [`in_role_of`](Self::in_role_of) has given it, if any.
    pub fn kept_role(&self) -> Option<RoleId> {
        if let KeptRole::Role(role) = self.role { Some(role) } else { None }
    }

    /// A code for `claim` under each key that the endpoint holds now. Only a holder of that key can make it, so it lets a claim
    /// pass through hands that are not trusted. It tells nothing of the key.
    pub fn vouchers(&self, claim: &[u8]) -> Vec<[u8; 16]> {
        self.lanes().keyring.keys().vouchers(claim)
    }

    /// Moves `name` on to its next address, if it would have for a call that ended with this `error`.
    pub fn report_to_name(&self, name: &str, error: &crate::CallError) {
        self.names().report(name, error);
    }

    /// Blocks until each one-way message whose handler has been started counts as delivered, as a close does first.
    pub fn outwait_receipts(&self) {
        self.lanes().receipts.finish();
    }

    /// What has become of the long messages to and from `peer`. They are counted from the first time that this is asked,
    /// and for as long as it is asked again and again. `None` if too many peers are asked about.
    pub fn bulk_counters(&self, peer: SocketAddr) -> Option<BulkCounters> {
        let lanes = self.lanes();
        lanes.bulk.ledger().tally(lanes.clock.now(), dialled(peer))
    }
}

impl<T> Call<T> {
    /// For a call that has ended: when its request first left for the peer that ended it, after any wait at the caller.
    pub fn left_at(&self) -> Option<Instant> {
        self.slot.timeline.left_at().map(|at| self.partition().lanes().clock.instant(at))
    }
}

impl Handler {
    /// The same handler, which takes the calls of [`Endpoint::for_streams`] instead of plain ones.
    #[must_use]
    pub fn for_streams(mut self) -> Self {
        self.serves_streams = true;
        self
    }

    /// The same handler, whose requests the metrics take for [inner calls](Endpoint::for_inner_calls).
    #[must_use]
    pub fn for_inner_calls(mut self) -> Self {
        self.takes_inner_calls = true;
        self
    }

    /// Gives `answer` the calls of at most [`MAX_URGENT_BYTES`] whose body `is_urgent`. Those are never refused for want of
    /// memory or of a place in the queue, so `answer` must keep nothing. It runs [inline](Self::inline).
    ///
    /// `is_urgent` may run under the express lane's lock, so it must never block, panic or use the endpoint.
    #[must_use]
    pub fn with_urgent(
        mut self,
        is_urgent: fn(&[u8]) -> bool,
        answer: impl Fn(Request) -> Result<Bytes, HandlerError> + Send + Sync + 'static,
    ) -> Self {
        self.urgent = Some((is_urgent, Self::inline(answer).kind));
        self
    }

    /// Like [`with_urgent`](Self::with_urgent), for a [deferred](Self::deferred) handler that takes those calls itself.
    #[must_use]
    pub fn urgent_if(mut self, is_urgent: fn(&[u8]) -> bool) -> Self {
        self.urgent = Some((is_urgent, self.kind.clone()));
        self
    }

    /// Has whichever endpoint is given this handler serve `method` too, by `companion`.
    #[must_use]
    pub fn with_companion(mut self, method: Method, companion: Self) -> Self {
        self.companion = Some(Box::new((method, companion)));
        self
    }

    /// Has `runtime` read the endpoint's requests, as it would for a [`Handler::tokio`].
    #[cfg(feature = "tokio")]
    #[must_use]
    pub fn read_by(mut self, runtime: tokio::runtime::Handle) -> Self {
        self.reader = Some(runtime);
        self
    }

    /// For a handler that takes back what another call has begun. Its short calls without metadata pass a drain for as long
    /// as that call could last. `retired` is set before they stop reaching it: then, at a close, or as another takes its method.
    #[must_use]
    pub fn for_withdrawals(mut self, retired: Arc<AtomicBool>) -> Self {
        self.retired = Some(retired);
        self
    }

    /// As [`Endpoint::track_work`], for whichever endpoint is given this handler. The handler's own requests count too.
    pub fn work_tracker(&self) -> Arc<crate::WorkTracker> {
        self.progress.clone()
    }
}

impl Request {
    /// Names the calling endpoint, whose address may change.
    pub fn caller(&self) -> CallerId {
        self.bundle.caller
    }

    /// Until this instant the caller surely waits. Work that is passed on should not be started later.
    pub fn start_by(&self) -> Instant {
        self.clock().instant(self.bundle.start_by)
    }

    /// The size of the buffer that any slice of the body keeps alive: that of the whole message, with any metadata,
    /// rounded up to a power of two.
    pub fn pinned_bytes(&self) -> usize {
        /// The express lane has no smaller buffer.
        const MIN_BUFFER_BYTES: usize = 256;
        (self.envelope_bytes() + self.body().len()).max(MIN_BUFFER_BYTES).next_power_of_two()
    }

    /// [`Endpoint::bulk_counters`] for the caller. Only an [urgent](Handler::with_urgent) request has them.
    pub fn bulk_counters(&self) -> Option<BulkCounters> {
        self.is_urgent.then(|| self.bundle.lanes().bulk.ledger().tally(self.bundle.read_at, self.peer()))?
    }
}
