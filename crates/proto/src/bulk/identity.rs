//! What never changes about a long message, at either end.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use crate::bulk_address;
use crate::crypto::{Cipher, Purpose};
use crate::handoff::{LongMessage, MessageId};
use crate::path::Path;
use crate::units::{Tag, Time};
use crate::wire::Transmit;
use crate::wire::bulk::{Layout, chunk_bytes_in};

#[derive(Clone, Debug)]
pub(super) struct Identity {
    pub id: MessageId,
    /// Names the message in its packets.
    pub tag: Tag,
    /// The other end's express address.
    pub peer: SocketAddr,
    /// The address that its packets leave from, if this end is the server.
    pub local: Option<IpAddr>,
    pub layout: Layout,
    pub deadline: Time,
    /// When the lane learned of it.
    pub began: Time,
    /// The least that its session had seen by then.
    pub round_trip: Duration,
    /// Seals what the sender sends.
    pub data: Cipher,
    /// Seals what the receiver sends.
    pub grants: Cipher,
}

impl Identity {
    pub fn new(now: Time, message: &LongMessage) -> Self {
        Self {
            id: message.id,
            tag: message.secret.tag(message.id),
            peer: message.peer,
            local: message.local,
            layout: Layout {
                length: message.length,
                head_bytes: message.head_bytes,
                chunk_bytes: chunk_bytes_in(message.packet_bytes),
            },
            deadline: message.deadline,
            began: now,
            round_trip: message.round_trip,
            data: message.secret.cipher(Purpose::Data(message.id)),
            grants: message.secret.cipher(Purpose::Grants(message.id)),
        }
    }

    /// A send to the other end of one packet without data.
    pub fn control(&self, path: Path, bytes: usize) -> Transmit {
        Transmit::control(self.local, bulk_address(self.peer), path, bytes)
    }
}
