//! The client's endpoints. One pair of endpoints moves bulk on one thread at each end, so a link that is faster than
//! a thread needs several. They divide the link's rate, and so together grant no more than one endpoint would.

use std::future::poll_fn;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::pin::pin;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{PoisonError, RwLock};
use std::task::Poll;
use std::time::Duration;

use lanebreak::{Builder, CallError, Doubt, Endpoint, Failure, MAX_TIMEOUT};

use super::Options;
use crate::SetupError;

/// About what one bulk thread can move.
const STREAM_GBPS: f64 = 25.0;

pub(super) struct Streams {
    pub timeout: Duration,
    /// The first stream, with calls that give up after `timeout`.
    pub short_calls: Endpoint,
    endpoints: Vec<Endpoint>,
    turn: AtomicUsize,
    /// Only `close` writes it.
    is_closed: RwLock<bool>,
}

impl Streams {
    pub fn bind(
        servers: &[&str],
        options: &Options,
        builder: impl Fn() -> Builder,
    ) -> Result<Self, SetupError> {
        let addresses = resolve(servers)?;
        let local = local_address(&addresses);
        let link_gbps = builder().bind(local)?.link_gbps();
        let by_default = match link_gbps {
            Some(gbps) => ((gbps / STREAM_GBPS).ceil() as usize).min(crate::parallelism()),
            None if local.ip().is_loopback() => crate::parallelism(),
            None => 1,
        };
        let count = options.streams.unwrap_or(by_default).max(1);
        let bind = || match link_gbps {
            Some(gbps) => builder().link_gbps(gbps / count as f64).bind(local),
            None => builder().bind(local),
        };
        let endpoints: Vec<_> = std::iter::repeat_with(bind).take(count).collect::<Result<_, _>>()?;
        let timeout = options.timeout.min(MAX_TIMEOUT);
        let short_calls = endpoints[0].with_timeout(timeout);
        Ok(Self { timeout, short_calls, endpoints, turn: AtomicUsize::new(0), is_closed: false.into() })
    }

    /// Each in turn.
    pub fn next(&self) -> &Endpoint {
        &self.endpoints[self.turn.fetch_add(1, Relaxed) % self.endpoints.len()]
    }

    pub fn close(&self) {
        self.endpoints.iter().for_each(Endpoint::close);
        *self.is_closed.write().unwrap_or_else(PoisonError::into_inner) = true;
    }

    /// A short value is copied into its buffer by whoever polls its call. So `close` waits for a poll of `loads`, and
    /// allows no other.
    pub async fn unless_closed<T>(&self, loads: impl Future<Output = T>) -> Result<T, CallError> {
        let mut loads = pin!(loads);
        poll_fn(|context| match self.is_closed.try_read() {
            Ok(is_closed) if !*is_closed => loads.as_mut().poll(context).map(Ok),
            _ => Poll::Ready(Err(CallError { peer: None, failure: Failure::Unknown(Doubt::Closed) })),
        })
        .await
    }
}

/// `None` for a name that does not resolve, since it may do so later.
fn resolve(servers: &[&str]) -> Result<Vec<Option<SocketAddr>>, SetupError> {
    if servers.is_empty() {
        return Err(SetupError::NoServers);
    }
    let resolve = |&server: &&str| match server.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && !host.contains('/') && port.parse::<u16>().is_ok() => {
            Ok(server.to_socket_addrs().ok().and_then(|found| found.min_by_key(SocketAddr::is_ipv6)))
        }
        _ => Err(SetupError::Address(server.into())),
    };
    servers.iter().map(resolve).collect()
}

/// Where to bind so as to reach all of `servers`.
fn local_address(servers: &[Option<SocketAddr>]) -> SocketAddr {
    if servers.iter().flatten().any(SocketAddr::is_ipv6) {
        (Ipv6Addr::UNSPECIFIED, 0).into()
    } else if servers.iter().all(|server| server.is_some_and(|server| server.ip().is_loopback())) {
        (Ipv4Addr::LOCALHOST, 0).into()
    } else {
        (Ipv4Addr::UNSPECIFIED, 0).into()
    }
}
