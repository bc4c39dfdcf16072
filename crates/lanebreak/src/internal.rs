//! What only this project's own crates need: the lab, `lanebreak doctor`, streams, transfers and the Python bindings.
//!
//! None of this is part of the public API. It may change in any release.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Instant;

pub use lanebreak_proto::CallerId;
pub use lanebreak_proto::{Path, Tally, Tuning};
pub use lanebreak_udp::Process;

pub use crate::diagnosis::{Inspection, SocketView, View};
pub use crate::memory::{Block, BufferPool, Pooled};
pub use crate::per_process::PerProcess;
pub use crate::wait::block_for;
use crate::{BindError, Builder, Bytes, CallError, Endpoint, Handler, HandlerError, Request};

/// The settings that only this project's crates vary.
pub trait BuilderExt {
    /// Changes the protocol's policies.
    fn tuning(self, tuning: Tuning) -> Self;
}

impl BuilderExt for Builder {
    fn tuning(mut self, tuning: Tuning) -> Self {
        self.settings.config.tuning = tuning;
        self
    }
}

/// What a service that is built on calls must know of a request.
pub trait RequestExt {
    /// The size of the buffer that any slice of the body keeps alive: that of the whole message, with any metadata,
    /// rounded up to a power of two. Whoever keeps a slice must charge for this, or copy the slice.
    fn pinned_bytes(&self) -> usize;

    /// As [`EndpointExt::tally`], of the caller. Only a [heartbeat](HandlerExt::with_heartbeats) has it.
    fn tally(&self) -> Option<Tally>;

    /// Until this its caller surely waits. Whoever starts the application's handler later must look again (rule D2).
    fn start_by(&self) -> Instant;

    /// Names the calling endpoint, whose address may change.
    fn caller(&self) -> CallerId;
}

impl RequestExt for Request {
    fn caller(&self) -> CallerId {
        self.caller
    }

    fn start_by(&self) -> Instant {
        self.start_by
    }

    fn pinned_bytes(&self) -> usize {
        /// The express lane has no smaller buffer.
        const MIN_BUFFER_BYTES: usize = 256;
        (self.envelope_bytes() + self.body().len()).max(MIN_BUFFER_BYTES).next_power_of_two()
    }

    fn tally(&self) -> Option<Tally> {
        self.ledger.as_ref().and_then(|(ledger, now)| ledger.tally(*now, self.peer()))
    }
}

/// The longest body of a [heartbeat](HandlerExt::with_heartbeats).
pub const HEARTBEAT_BYTES: usize = 16;
/// The longest body of one that is known by its [tag](HandlerExt::with_heartbeat_tag).
pub const TAGGED_HEARTBEAT_BYTES: usize = 1 << 10;

/// The hooks of a handler.
pub trait HandlerExt {
    /// The same handler, which takes the calls of [`EndpointExt::for_streams`] instead of plain ones.
    #[must_use]
    fn for_streams(self) -> Self;

    /// Gives each call that has at most [`HEARTBEAT_BYTES`] to `answer` instead, which runs
    /// [inline](Handler::inline). Such a call is never refused for want of memory or of a place in the queue, so `answer`
    /// must keep nothing.
    #[must_use]
    fn with_heartbeats(
        self,
        answer: impl Fn(Request) -> Result<Bytes, HandlerError> + Send + Sync + 'static,
    ) -> Self;

    /// Also takes for a heartbeat each call that begins with `tag`, and has at most [`TAGGED_HEARTBEAT_BYTES`].
    #[must_use]
    fn with_heartbeat_tag(self, tag: u8) -> Self;

    /// For a handler that takes back what another call has begun. Its short calls without metadata pass a drain for as long
    /// as that call could last. `retired` is set before they stop reaching it: then, at a close, or as another takes its method.
    #[must_use]
    fn for_withdrawals(self, retired: Arc<AtomicBool>) -> Self;
}

impl HandlerExt for Handler {
    fn for_streams(mut self) -> Self {
        self.serves_streams = true;
        self
    }

    fn with_heartbeats(
        mut self,
        answer: impl Fn(Request) -> Result<Bytes, HandlerError> + Send + Sync + 'static,
    ) -> Self {
        self.heartbeats = Some(Handler::inline(answer).kind);
        self
    }

    fn with_heartbeat_tag(mut self, tag: u8) -> Self {
        self.heartbeat_tag = Some(tag);
        self
    }

    fn for_withdrawals(mut self, retired: Arc<AtomicBool>) -> Self {
        self.retired = Some(retired);
        self
    }
}

/// The hooks of an endpoint.
pub trait EndpointExt {
    /// The same endpoint, with calls that only a handler [for streams](HandlerExt::for_streams) takes.
    #[must_use]
    fn for_streams(&self) -> Self;

    /// The same endpoint, with calls that are neither queued nor shed here in an overload, as pings are not.
    /// Only for heartbeats: much traffic that passed the congestion window would keep an overload going.
    #[must_use]
    fn urgent(&self) -> Self;

    /// What has become of the long messages to and from `peer`. They are counted from the first time that this is asked,
    /// and for as long as it is asked again and again. `None` if too many peers are asked about.
    fn tally(&self, peer: SocketAddr) -> Option<Tally>;

    /// The same for all the handles of this endpoint, and for no other while one of them is kept.
    fn identity(&self) -> usize;

    /// One more than the last that any handle of this endpoint gave, or else `first()`.
    fn stream_number(&self, first: fn() -> u64) -> u64;

    /// Has the thread that follows the key file read it now, and then `report`. Returns whether there is such a thread.
    fn reload_keys(&self, report: impl FnOnce(Result<(), BindError>) + Send + 'static) -> bool;

    /// Has this endpoint and `peer` watch each other's packets while `traffic` runs. It blocks.
    /// An endpoint watches one peer at a time, so of two inspections at once the earlier fails.
    fn inspect(
        &self,
        peer: SocketAddr,
        traffic: impl FnOnce() -> Result<(), CallError>,
    ) -> Result<Inspection, CallError>;
}

impl EndpointExt for Endpoint {
    fn for_streams(&self) -> Self {
        let mut endpoint = self.clone();
        endpoint.is_for_streams = true;
        endpoint
    }

    fn urgent(&self) -> Self {
        let mut endpoint = self.clone();
        endpoint.is_urgent = true;
        endpoint
    }

    fn tally(&self, peer: SocketAddr) -> Option<Tally> {
        let lanes = self.lanes();
        lanes.bulk.ledger().tally(lanes.clock.now(), crate::lanes::dialled(peer))
    }

    fn identity(&self) -> usize {
        std::sync::Arc::as_ptr(self.lanes()).addr()
    }

    fn stream_number(&self, first: fn() -> u64) -> u64 {
        self.next_stream().get_or_init(|| first().into()).fetch_add(1, std::sync::atomic::Ordering::Relaxed)
    }

    fn reload_keys(&self, report: impl FnOnce(Result<(), BindError>) + Send + 'static) -> bool {
        self.lanes().key_reloads.get().is_some_and(|follower| follower.send(Box::new(report)).is_ok())
    }

    fn inspect(
        &self,
        peer: SocketAddr,
        traffic: impl FnOnce() -> Result<(), CallError>,
    ) -> Result<Inspection, CallError> {
        crate::diagnosis::inspect(self, peer, traffic)
    }
}
