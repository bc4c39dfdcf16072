//! Which address a call goes to, and whether the lane's sockets can reach that address.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use super::Lanes;
use crate::base::error::out_of_reach;
use crate::lanes::slot::Ending;

impl Lanes {
    /// Notes a call's peer, and returns the address to dial. If there is none, the call is ended instead.
    pub fn address_call(&self, peer: SocketAddr, ending: Ending) -> Option<(SocketAddr, Ending)> {
        let peer = dialled(peer);
        ending.slot().set_peer(Some(peer));
        let failure = match ending.slot().check_role(false) {
            Ok(()) if self.can_reach(peer) => return Some((peer, ending)),
            Ok(()) => out_of_reach(&peer.to_string(), peer, self.address),
            Err(failure) => failure,
        };
        ending.end(Err(failure));
        None
    }

    /// Whether our sockets speak `peer`'s IP version, and its port can be the first of a pair.
    #[inline]
    pub fn can_reach(&self, peer: SocketAddr) -> bool {
        let dual_stack = self.address.is_ipv6() && self.address.ip().is_unspecified();
        (dual_stack || peer.is_ipv4() == self.address.is_ipv4()) && (1..u16::MAX).contains(&peer.port())
    }
}

/// The address by which to call `peer`.
#[inline]
pub(crate) fn dialled(mut peer: SocketAddr) -> SocketAddr {
    if matches!(peer, SocketAddr::V4(peer) if !peer.ip().is_unspecified()) {
        return peer;
    }
    // The kernel takes a wildcard for this host. A hello has to name the address at which it arrives.
    peer.set_ip(match peer.ip().to_canonical() {
        IpAddr::V4(Ipv4Addr::UNSPECIFIED) => Ipv4Addr::LOCALHOST.into(),
        IpAddr::V6(Ipv6Addr::UNSPECIFIED) => Ipv6Addr::LOCALHOST.into(),
        ip => ip,
    });
    peer
}
