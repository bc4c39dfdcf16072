//! What a serving shard hands to the application.

use std::net::SocketAddr;

use bytes::Bytes;

use super::Unpacking;
use crate::crypto::KeyId;
use crate::express::outbox::orders::Orders;
use crate::express::{CallerId, RequestId};
use crate::units::{Method, Seq, SessionId, Time};
use crate::wire::bundle::Mask;

/// Names a bundle at its server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BundleId {
    pub(super) channel: SessionId,
    pub(super) first: Seq,
}

impl BundleId {
    /// The name of its call at this place.
    pub fn request(self, index: usize) -> RequestId {
        RequestId { session: self.channel, seq: self.first, index: index as u8 }
    }

    /// The bundle that has this call.
    pub fn of(request: RequestId) -> Self {
        Self { channel: request.session, first: request.seq }
    }
}

/// Calls of one bundle, which are handed over once. The application owes each one [answer](super::Server::answer).
#[derive(Clone, Debug)]
pub struct Accepted {
    /// What to answer them by.
    pub id: BundleId,
    /// The caller's address.
    pub peer: SocketAddr,
    /// Who called, wherever it moves.
    pub caller: CallerId,
    /// The key of the caller's session.
    pub key: KeyId,
    /// When the last of the requests was read.
    pub read_at: Time,
    /// Until this the caller surely waits. After it no handler may start (rule D2).
    pub start_by: Time,
    /// After this the caller has given up.
    pub deadline: Time,
    pub(super) calls: Mask,
    pub(super) requests: Requests,
}

#[derive(Clone, Debug)]
pub(super) enum Requests {
    Block(Bytes),
    /// The bundle's only call.
    Long {
        method: Method,
        one_way: bool,
        body: Bytes,
    },
}

/// A long request that has begun to arrive, as the call with index 0 of its bundle. To answer it now with a verdict saves moving
/// it. Otherwise it is [`Accepted`] if it becomes whole.
#[derive(Debug)]
pub struct Announced {
    /// What to answer it by.
    pub id: BundleId,
    /// The caller's address.
    pub peer: SocketAddr,
    /// The key of the caller's session.
    pub key: KeyId,
    /// The handler that it is for.
    pub method: Method,
    /// Its first bytes.
    pub head: Bytes,
    /// Its length.
    pub bytes: usize,
}

impl Accepted {
    /// The calls to run, in the order of their indexes.
    pub fn requests(&self) -> Unpacking {
        self.clone().into_requests()
    }

    /// The same, to keep.
    #[inline]
    pub fn into_requests(self) -> Unpacking {
        match self.requests {
            Requests::Block(block) => Unpacking::of_block(self.calls, block),
            Requests::Long { method, one_way, body } => Unpacking::alone(method, one_way, body),
        }
    }
}

/// What a pass leaves for the application, to be done without the lock.
#[derive(Debug, Default)]
pub struct Work {
    /// These long requests may be refused at once.
    pub announced: Vec<Announced>,
    /// Run these.
    pub accepted: Vec<Accepted>,
    /// Nobody wants these calls any more. They may be among those that have just been accepted.
    pub stopped: Vec<(BundleId, Mask)>,
    pub(super) orders: Orders,
}

impl Work {
    pub(super) fn stop(&mut self, bundle: BundleId, calls: Mask) {
        if !calls.is_empty() {
            self.stopped.push((bundle, calls));
        }
    }
}
