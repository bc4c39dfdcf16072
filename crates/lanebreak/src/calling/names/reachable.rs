//! Which of a name's addresses an endpoint can call, and the words for what can go wrong with a peer's address.

use std::collections::HashSet;
use std::net::SocketAddr;

use lanebreak_proto::Failure;

use super::Resolver;
use crate::base::error::{out_of_reach, unresolved};
use crate::lanes::express::Lanes;

/// A lookup that gave no address.
pub(super) struct Miss {
    pub failure: Failure,
    /// The resolver has answered, so an earlier answer is out of date.
    pub is_denial: bool,
}

impl Miss {
    pub fn for_now(text: &str, why: &str) -> Self {
        Self { failure: unresolved(text, why), is_denial: false }
    }
}

/// The addresses of a name that this endpoint can reach: at least one, and each once. Those that have a route come
/// first, and among them those of IPv4.
pub(super) fn look_up(text: &str, resolver: &mut Resolver, lanes: &Lanes) -> Result<Vec<SocketAddr>, Miss> {
    let found = resolver.look_up(text).map_err(|miss| Miss {
        failure: unresolved(text, &format!("{}; give HOST:PORT", miss.why)),
        is_denial: miss.is_denial,
    })?;
    let mut seen = HashSet::new();
    let (mut addresses, others): (Vec<_>, Vec<_>) = found
        .into_iter()
        .filter(|&address| seen.insert(address))
        .partition(|&address| lanes.can_reach(address));
    let lacks_route = |&address: &SocketAddr| lanebreak_udp::route_mtu(address, None).is_err();
    addresses.sort_by_cached_key(|address| (lacks_route(address), address.is_ipv6()));
    // Many servers listen on IPv4 alone, though their name has both. Moving on to IPv6 would cost their callers a call.
    if lanes.settings.given_ip.is_ipv4() && addresses.first().is_some_and(SocketAddr::is_ipv4) {
        addresses.retain(SocketAddr::is_ipv4);
    }
    let failure = match (addresses.is_empty(), others.first()) {
        (false, _) => return Ok(addresses),
        (true, Some(&other)) => out_of_reach(text, other, lanes.address),
        (true, None) => unresolved(text, "it has no address"),
    };
    Err(Miss { failure, is_denial: true })
}

pub(super) fn too_slow(text: &str) -> Failure {
    unresolved(text, "the lookup took too long")
}
