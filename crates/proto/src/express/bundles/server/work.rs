//! What a serving shard hands to the application.

use std::net::SocketAddr;

use bytes::Bytes;

use crate::crypto::KeyId;
use crate::express::bundles::block::{Request, requests};
use crate::express::{CallerId, RequestId};
use crate::units::{Seq, SessionId, Time};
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
#[derive(Debug)]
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
    pub(super) block: Bytes,
}

impl Accepted {
    /// The calls to run, in the order of their indexes.
    pub fn requests(&self) -> impl Iterator<Item = Request> {
        let wanted = requests(&self.block).flatten().enumerate().filter(|&(index, _)| self.calls.has(index));
        wanted.map(|(index, (method, one_way, body))| Request {
            index,
            method,
            one_way,
            body: self.block.slice_ref(body),
        })
    }
}

/// What a pass leaves for the application, to be done without the lock.
#[derive(Debug, Default)]
pub struct Work {
    /// Run these.
    pub accepted: Vec<Accepted>,
    /// Nobody wants these calls any more. They may be among those that have just been accepted.
    pub stopped: Vec<(BundleId, Mask)>,
}

impl Work {
    pub(super) fn stop(&mut self, bundle: BundleId, calls: Mask) {
        if !calls.is_empty() {
            self.stopped.push((bundle, calls));
        }
    }
}
