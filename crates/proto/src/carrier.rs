//! The little that the protocol knows of TCP (section C): the address that stands for a connection, and the keys of its handshake.
//!
//! A server knows a caller that comes by TCP by its usual address, with a number in the IPv6 flow label. The kernel never gives
//! one by UDP. So a change of carrier is a change of address, which the caller's highest packet decides (rule V2).

use std::net::{SocketAddr, SocketAddrV6};
use std::num::NonZeroU32;
use std::sync::Arc;

use crate::crypto::{Credential, KeyId, Keys};
use crate::failure::Refusal;
use crate::wire::handshake::Reject;
use crate::wire::kind;

/// The first byte of the datagram that asks whether UDP passes (rule C1). It never reaches a lane.
pub const ECHO: u8 = 0x20;
/// A caller offers no more keys than these.
const MAX_OFFERED: usize = 64;

/// The address of the caller at `peer` that has this `number`, when it comes by TCP.
pub fn carried(peer: SocketAddr, number: NonZeroU32) -> SocketAddr {
    let (ip, scope) = match peer {
        SocketAddr::V4(peer) => (peer.ip().to_ipv6_mapped(), 0),
        SocketAddr::V6(peer) => (*peer.ip(), peer.scope_id()),
    };
    SocketAddrV6::new(ip, peer.port(), number.get(), scope).into()
}

/// Whether [`carried`] has made `address`.
#[inline]
pub fn is_carried(address: SocketAddr) -> bool {
    matches!(address, SocketAddr::V6(address) if address.flowinfo() != 0)
}

/// The address that the same caller has by UDP.
#[inline]
pub fn plain(mut address: SocketAddr) -> SocketAddr {
    if let SocketAddr::V6(carried) = &mut address
        && carried.flowinfo() != 0
    {
        carried.set_flowinfo(0);
        address.set_ip(address.ip().to_canonical());
    }
    address
}

/// If `packet` is a hello, what a server answers that does not hold its key.
pub fn reject_of(packet: &[u8]) -> Option<[u8; size_of::<Reject>()]> {
    let mut reject: [u8; _] = *packet.first_chunk().filter(|it| it[0] == kind::HELLO)?;
    reject[0] = kind::REJECT;
    Some(reject)
}

/// A connection carries the packets of every role, so any key that both ends hold will do for it.
#[doc(hidden)]
impl Keys {
    /// The keys to offer to `peer`, the likeliest first.
    pub fn for_carrier(&self, peer: SocketAddr) -> Vec<Arc<Credential>> {
        let pair =
            self.pairs().and_then(|(pairs, _)| pairs.of_server(Some(pairs.role_for_identity(None)), peer));
        pair.into_iter().chain(self.shared_for(peer)).take(MAX_OFFERED).collect()
    }

    /// The key that a caller has offered by this id, if we hold it.
    pub fn of_carriers_offer(&self, on_the_wire: u32) -> Option<Arc<Credential>> {
        self.find(KeyId::of_hello(on_the_wire))
    }

    /// Whether a key that a caller has shown is still held.
    pub fn holds(&self, id: KeyId) -> bool {
        self.find(id).is_some()
    }

    /// Learns that `peer` holds none of the keys that were `offered`. Returns another, or why there is none yet.
    pub fn after_carriers_offer(
        &self,
        peer: SocketAddr,
        offered: &[Arc<Credential>],
    ) -> Result<Arc<Credential>, Refusal> {
        let (pairs, _) = self.pairs().filter(|_| self.calls_by_pairs(None)).ok_or(Refusal::KeyMismatch)?;
        let (role, first) =
            (Some(pairs.role_for_identity(None)), offered.first().map_or(KeyId::of_hello(0), |it| it.id));
        pairs
            .of_server(role, peer)
            .filter(|key| key.id != first)
            .ok_or_else(|| pairs.on_reject(role, peer, first))
    }
}
