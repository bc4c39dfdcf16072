//! Members from DNS. The C library does not tell an answer's TTL, so this asks with a resolver library instead.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use hickory_resolver::Resolver;
use hickory_resolver::config::LookupIpStrategy;
use hickory_resolver::lookup_ip::LookupIp;
use hickory_resolver::net::NetError;
use lanebreak_proto::MAX_TIMEOUT;

use super::{Service, list};

/// While calls wait for a member, the name is looked up this often, whatever its TTL. That is thrice in a call's life.
const MIN_INTERVAL: Duration = Duration::from_millis(500);
/// A TTL is kept within these bounds. The lower bound is also the wait after a failure.
const TTL_BOUNDS: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(300));

/// Returns after the first answer, or [`MAX_TIMEOUT`].
pub(super) fn follow(service: &Service, host: String, port: u16) -> io::Result<()> {
    if let Ok(ip) = host.parse::<IpAddr>() {
        service.replace(vec![SocketAddr::new(ip, port).to_string()]);
        return Ok(());
    }
    service.write().complaint = Some("the name server has not answered yet".into());
    let (answered, first_answer) = mpsc::channel();
    let mut not_before = Instant::now();
    let refresh = move |service: &Service| {
        if let Some(wait) = not_before.checked_duration_since(Instant::now()) {
            return wait;
        }
        let found = look_up(&host);
        let now = Instant::now();
        let ttl = found.as_ref().map_or(Duration::ZERO, |found| found.valid_until() - now);
        service.hear(found.map_err(|error| explain(&error)).and_then(|found| {
            let names = found.iter().map(|ip| SocketAddr::new(ip, port).to_string());
            list::checked(names).map_err(|error| error.to_string())
        }));
        let _ = answered.send(());
        not_before = now + MIN_INTERVAL;
        ttl.clamp(TTL_BOUNDS.0, TTL_BOUNDS.1)
    };
    let _ = service.0.follower.set(service.repeat("lb-service-dns", refresh)?);
    let _ = first_answer.recv_timeout(MAX_TIMEOUT);
    Ok(())
}

/// The IPv4 addresses, or the IPv6 ones if there are none. A host that has both would otherwise count twice.
fn look_up(host: &str) -> Result<LookupIp, NetError> {
    // A new resolver reads /etc/resolv.conf and /etc/hosts anew, and has cached nothing.
    let ask = async |strategy| {
        let mut builder = Resolver::builder_tokio()?;
        builder.options_mut().ip_strategy = strategy;
        builder.build()?.lookup_ip(host).await
    };
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        match ask(LookupIpStrategy::Ipv4Only).await {
            Err(error) if error.is_no_records_found() => ask(LookupIpStrategy::Ipv6Only).await,
            found => found,
        }
    })
}

fn explain(error: &NetError) -> String {
    match error.is_no_records_found() {
        true => "the name has no address; check its spelling, and that a server is ready".into(),
        false => format!("the lookup failed ({error}); check the name servers in /etc/resolv.conf"),
    }
}
