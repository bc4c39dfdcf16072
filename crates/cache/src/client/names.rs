//! The servers' names. Keys are placed by name, so each name must lead every client to the same server.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};

use crate::SetupError;

/// An address of each server. It is `None` for a name that does not resolve, since it may do so later.
pub(super) fn resolve(servers: &[&str]) -> Result<Vec<Option<SocketAddr>>, SetupError> {
    if servers.is_empty() {
        return Err(SetupError::NoServers);
    }
    let resolve = |&server: &&str| match server.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && !host.contains('/') && port.parse::<u16>().is_ok() => {
            let found = Vec::from_iter(server.to_socket_addrs().unwrap_or_default());
            check_is_one_host(&found)
                .map_err(|why| SetupError::SeveralAddresses { server: server.into(), why })?;
            Ok(found.into_iter().min_by_key(SocketAddr::is_ipv6))
        }
        _ => Err(SetupError::Address(server.into())),
    };
    servers.iter().map(resolve).collect()
}

/// One IPv4 and one IPv6 address are taken for one host's. The endpoints check each later lookup with this too.
pub(super) fn check_is_one_host(addresses: &[SocketAddr]) -> Result<(), String> {
    let (v4, v6): (BTreeSet<&SocketAddr>, _) = addresses.iter().partition(|address| address.is_ipv4());
    [v4, v6].into_iter().try_for_each(|family| match Vec::from_iter(family)[..] {
        [first, second, ref more @ ..] => Err(format!(
            "the name has {} addresses, such as {first} and {second}, so clients would split the cache; \
             list each server by an address or a name of its own",
            2 + more.len()
        )),
        _ => Ok(()),
    })
}

/// Where to bind so as to reach all of `servers`. Loopback has no link's rate to keep to, and the wildcard reaches IPv6 too.
pub(super) fn local_address(servers: &[Option<SocketAddr>]) -> SocketAddr {
    let is_local =
        |server: &Option<SocketAddr>| server.is_some_and(|it| it.is_ipv4() && it.ip().is_loopback());
    (if servers.iter().all(is_local) { Ipv4Addr::LOCALHOST } else { Ipv4Addr::UNSPECIFIED }, 0).into()
}
