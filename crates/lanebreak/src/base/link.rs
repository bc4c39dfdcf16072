//! What an endpoint may assume of its link, unless it is told.
//!
//! An endpoint on a wildcard may use any interface, and the default route says nothing of which: on a GPU host it
//! leads to the slow management port. A rate is a limit and a reason to refuse messages, and an MTU that is too
//! large loses every full packet. So only what holds for every interface is assumed.

use std::net::{IpAddr, SocketAddr};

use lanebreak_udp::Link;

/// A session begins with no more than this, and grows to jumbo frames once a test has shown that its path has them.
const DEFAULT_MTU: usize = 1_500;
/// Every IPv4 host takes packets of this size. An interface with a smaller MTU leads to no cluster.
const LEAST_MTU: usize = 576;

/// The link of an endpoint that is bound to `local`.
pub(crate) fn assumed_at(local: IpAddr) -> Link {
    if local.is_unspecified() {
        common_to(&lanebreak_udp::links_of_wildcard(local))
    } else {
        common_to(lanebreak_udp::link_of(local).as_slice())
    }
}

/// The MTU of the route to `peer`.
pub(crate) fn route_mtu(peer: SocketAddr, local: Option<IpAddr>) -> Option<usize> {
    lanebreak_udp::route_mtu(peer, local).ok()
}

/// The smallest MTU, and a rate only if there is one link. Several of one rate carry more together.
fn common_to(links: &[Link]) -> Link {
    let mtus = links.iter().map(|link| link.mtu).filter(|&mtu| mtu >= LEAST_MTU);
    let bits_per_second = if let [only] = links { only.bits_per_second } else { None };
    Link { mtu: mtus.fold(DEFAULT_MTU, usize::min), bits_per_second }
}

#[cfg(test)]
#[path = "link_tests.rs"]
mod tests;
