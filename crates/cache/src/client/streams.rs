//! The client's endpoints. One pair of endpoints moves bulk on one thread at each end, so a link that is faster than
//! a thread needs several. They divide the link's rate, and so together grant no more than one endpoint would.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use lanebreak::{Builder, Endpoint};

use super::Options;
use crate::SetupError;

/// About what one bulk thread can move.
const STREAM_GBPS: f64 = 25.0;

pub(super) struct Streams {
    pub patience: Duration,
    /// The first stream, with calls that give up after `patience`.
    pub impatient: Endpoint,
    endpoints: Vec<Endpoint>,
    turn: AtomicUsize,
}

impl Streams {
    pub fn bind(
        servers: &[&str],
        options: &Options,
        builder: impl Fn() -> Builder,
    ) -> Result<Self, SetupError> {
        let local = local_address(servers)?;
        let link_gbps = builder().bind(local)?.link_gbps();
        let count = options.streams.unwrap_or_else(|| match link_gbps {
            Some(gbps) => ((gbps / STREAM_GBPS).ceil() as usize).min(crate::parallelism()),
            None if local.ip().is_loopback() => crate::parallelism(),
            None => 1,
        });
        let count = count.max(1);
        let share =
            || link_gbps.into_iter().fold(builder(), |builder, gbps| builder.link_gbps(gbps / count as f64));
        let endpoints = (0..count).map(|_| share().bind(local)).collect::<Result<Vec<_>, _>>()?;
        let impatient = endpoints[0].with_timeout(options.patience);
        Ok(Self { patience: options.patience, impatient, endpoints, turn: AtomicUsize::new(0) })
    }

    /// Each in turn.
    pub fn next(&self) -> &Endpoint {
        &self.endpoints[self.turn.fetch_add(1, Relaxed) % self.endpoints.len()]
    }

    pub fn close(&self) {
        self.endpoints.iter().for_each(Endpoint::close);
    }
}

/// Where to bind so as to reach all of `servers`. A name that does not resolve yet may do so later.
fn local_address(servers: &[&str]) -> Result<SocketAddr, SetupError> {
    if servers.is_empty() {
        return Err(SetupError::NoServers);
    }
    let (mut all_loopback, mut needs_ipv6) = (true, false);
    for &server in servers {
        let parts = server.rsplit_once(':');
        if !parts.is_some_and(|(host, port)| {
            !host.is_empty() && !host.contains('/') && port.parse::<u16>().is_ok()
        }) {
            return Err(SetupError::Address(server.into()));
        }
        let address = server.to_socket_addrs().ok().and_then(|found| found.min_by_key(SocketAddr::is_ipv6));
        all_loopback &= address.is_some_and(|address| address.ip().is_loopback());
        needs_ipv6 |= address.is_some_and(|address| address.is_ipv6());
    }
    Ok(match (needs_ipv6, all_loopback) {
        (true, _) => (Ipv6Addr::UNSPECIFIED, 0).into(),
        (false, true) => (Ipv4Addr::LOCALHOST, 0).into(),
        (false, false) => (Ipv4Addr::UNSPECIFIED, 0).into(),
    })
}
