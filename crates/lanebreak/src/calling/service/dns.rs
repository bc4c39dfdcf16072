//! Members from the addresses of one name. The system's resolver gives them. It does not tell an answer's TTL, so a resolver
//! library asks for that alone.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use hickory_resolver::config::{LookupIpStrategy, ResolveHosts};
use hickory_resolver::proto::rr::Name;
use lanebreak_proto::MAX_TIMEOUT;

use super::lookup::Lookup;
use super::members::Miss;
use super::{Service, list};
use crate::calling::names::{NoAddress, Resolver};

/// While calls wait for a member, the name is looked up this often, whatever its TTL. That is thrice in a call's life.
pub(super) const MIN_INTERVAL: Duration = Duration::from_millis(500);
/// A TTL is kept within these bounds. The lower bound also serves after a failure, and where no TTL is to be had.
pub(super) const TTL_BOUNDS: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(300));
/// A TTL is given up this soon after a held call has come to need the next lookup.
const YIELD_WITHIN: Duration = Duration::from_millis(5);

/// Returns after the first answer, or [`MAX_TIMEOUT`].
pub(super) fn follow(service: &Service, host: String, port: u16) -> io::Result<()> {
    if let Ok(ip) = host.parse::<IpAddr>() {
        service.replace(vec![SocketAddr::new(ip, port).to_string()]);
        return Ok(());
    }
    service.write().complaint = Some("the name server has not answered yet".into());
    service.write().lookup = Some(Lookup::new());
    let ((answered, first_answer), now) = (mpsc::channel(), Instant::now());
    let (name, resolver) = (format!("{host}:{port}"), Resolver::default());
    let mut follower = Follower { name, resolver, answered, not_before: now, expires_at: now };
    let _ = service.0.follower.set(service.repeat("lb-service-dns", move |service| follower.work(service))?);
    let _ = first_answer.recv_timeout(MAX_TIMEOUT);
    Ok(())
}

struct Follower {
    name: String,
    resolver: Resolver,
    answered: mpsc::Sender<()>,
    not_before: Instant,
    expires_at: Instant,
}

impl Follower {
    /// Looks the name up, unless it is too soon. Returns how long to rest.
    fn work(&mut self, service: &Service) -> Duration {
        if let Some(wait) =
            self.not_before.checked_duration_since(Instant::now()).filter(|_| !needs_lookup(service))
        {
            return wait;
        }
        let before = service.members();
        let addresses = self.refresh(service);
        let now = Instant::now();
        if now >= self.expires_at || addresses.is_none() || service.members() != before {
            let ttl = self
                .resolver
                .full_name()
                .zip(addresses)
                .and_then(|(name, addresses)| ttl(service, name, &addresses));
            self.expires_at = now + ttl.unwrap_or_default().clamp(TTL_BOUNDS.0, TTL_BOUNDS.1);
        }
        let _ = self.answered.send(());
        self.not_before = now + MIN_INTERVAL;
        let soon = service.read().all.iter().filter_map(|member| member.occupant.recheck_at(now)).min();
        soon.map_or(self.expires_at, |soon| soon.min(self.expires_at)) - Instant::now()
    }

    fn refresh(&mut self, service: &Service) -> Option<Vec<SocketAddr>> {
        service.write().lookup.iter_mut().for_each(Lookup::begin);
        let found = self.resolver.look_up(&self.name).map(of_one_family).map_err(explain);
        service.hear(found.as_ref().map_err(|miss| miss.why.clone()).and_then(|addresses| {
            list::checked(addresses.iter().map(SocketAddr::to_string)).map_err(|error| error.to_string())
        }));
        let found = found.map_err(Miss::from);
        let mut roles = service.roles();
        if matches!(found, Err(Miss::Denied(_))) {
            roles.unlist();
        }
        roles.admit(found.iter().flatten().copied());
        service.write().end_lookup(found.as_ref().err());
        found.ok()
    }
}

fn needs_lookup(service: &Service) -> bool {
    service.read().lookup.as_ref().is_some_and(|lookup| lookup.is_needed)
}

/// The IPv4 addresses, or the IPv6 ones if there are none. A host that has both would otherwise count twice.
fn of_one_family(mut addresses: Vec<SocketAddr>) -> Vec<SocketAddr> {
    if addresses.iter().any(SocketAddr::is_ipv4) {
        addresses.retain(SocketAddr::is_ipv4);
    }
    addresses
}

/// For how long DNS says that `full_name` has just these `addresses`, if it does.
fn ttl(service: &Service, full_name: &str, addresses: &[SocketAddr]) -> Option<Duration> {
    // A new resolver reads /etc/resolv.conf anew, and has cached nothing.
    let ask = async {
        let mut builder = hickory_resolver::Resolver::builder_tokio().ok()?;
        builder.options_mut().use_hosts_file = ResolveHosts::Never;
        builder.options_mut().ip_strategy = match addresses.first()? {
            SocketAddr::V4(_) => LookupIpStrategy::Ipv4Only,
            SocketAddr::V6(_) => LookupIpStrategy::Ipv6Only,
        };
        let (resolver, name) = (builder.build().ok()?, Name::from_ascii(full_name).ok()?);
        let (began, mut lookup) = (Instant::now(), std::pin::pin!(resolver.lookup_ip(name)));
        while began.elapsed() < MAX_TIMEOUT && !needs_lookup(service) {
            if let Ok(found) = tokio::time::timeout(YIELD_WITHIN, &mut lookup).await {
                return found.ok();
            }
        }
        None
    };
    let found = tokio::runtime::Builder::new_current_thread().enable_all().build().ok()?.block_on(ask)?;
    let agrees = BTreeSet::from_iter(found.iter()) == addresses.iter().map(SocketAddr::ip).collect();
    agrees.then(|| found.valid_until() - Instant::now())
}

fn explain(NoAddress { why, is_denial }: NoAddress) -> NoAddress {
    let why = match is_denial {
        true => "the name has no address; check its spelling, and that a server is ready".into(),
        false => format!("the lookup failed ({why}); check the name servers in /etc/resolv.conf"),
    };
    NoAddress { why, is_denial }
}
