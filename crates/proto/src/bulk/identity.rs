//! What never changes about a long message, at either end.

use std::sync::Arc;

use derive_more::Deref;

use crate::crypto::{Cipher, Purpose};
use crate::handoff::LongMessage;
use crate::path::Path;
use crate::units::{Leg, Tag, Time};
use crate::wire::Transmit;
use crate::wire::bulk::chunk_bytes_in;

/// A send for its `DONE` is a notable part of the cost of a message up to this long.
const SMALL_BYTES: usize = 256 << 10;

/// The [`Facts`] of a message, which its partition and the scheduler share.
#[derive(Clone, Debug, Deref)]
#[deref(forward)]
pub(super) struct Identity(Arc<Facts>);

/// A message as it was announced, and what this lane derives from that.
#[derive(Debug, Deref)]
pub(super) struct Facts {
    #[deref]
    message: LongMessage,
    /// Names the message in its packets.
    pub tag: Tag,
    /// When the lane learned of it.
    pub began: Time,
    /// Seals what the sender sends.
    pub data: Cipher,
    /// Seals what the receiver sends.
    pub grants: Cipher,
}

impl Identity {
    pub fn new(now: Time, message: LongMessage) -> Self {
        let [data, grants] = [Purpose::Data, Purpose::Grants].map(|of| message.secret.cipher(of(message.id)));
        Self(Facts { tag: message.secret.tag(message.id), began: now, data, grants, message }.into())
    }

    /// A send to the other end of one packet without data.
    pub fn control(&self, path: Path, bytes: usize) -> Transmit {
        Transmit::control(self.local, self.flows.destination(path), path, bytes)
            .marked(self.flows.terms().is_marked)
    }

    /// The `ACK` of its call tells the sender of a response just as well. If that is lost, a small one may as well wait.
    pub fn gets_done(&self) -> bool {
        self.id.leg == Leg::Request || self.layout.length > SMALL_BYTES
    }

    /// In how many parts each chunk travels now (rule T5).
    pub fn parts(&self) -> usize {
        self.layout.chunk_bytes.div_ceil(chunk_bytes_in(self.flows.terms().packet_bytes.into()))
    }

    /// Whether a packet for this message, by this `path`, goes the same way as those of a `run`.
    pub fn shares_send(&self, path: Path, run: &Transmit) -> bool {
        let Transmit { to, from, is_marked, .. } = self.control(path, 0);
        (to, from, path, is_marked) == (run.to, run.from, run.path, run.is_marked)
    }
}
