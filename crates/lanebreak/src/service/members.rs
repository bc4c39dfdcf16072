//! What is known of each member: its address, and whether to avoid it.
//!
//! A member is *avoided* from a call that shows it to be draining, silent or misconfigured, until it answers a probe.

use std::collections::BTreeSet;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use lanebreak_proto::Refusal;

use super::{Placement, ServiceError};
use crate::express::dialled;

/// How often a member's name is looked up: while it works, while it does not, and while calls wait for it.
const LOOK_UP_EVERY: [Duration; 3] =
    [Duration::from_secs(30), Duration::from_secs(2), Duration::from_millis(200)];

#[derive(Default)]
pub(super) struct Members {
    /// Sorted.
    pub names: Arc<[String]>,
    /// One for each name.
    pub all: Vec<Member>,
    pub placement: Placement,
    /// Why the source's latest answer was of no use.
    pub complaint: Option<String>,
}

pub(super) struct Member {
    pub address: Result<SocketAddr, Miss>,
    pub avoided_for: Option<Refusal>,
    /// Each open call holds a clone, so the count is the member's load. Calls by key are spared that cache miss.
    pub load: Arc<()>,
    /// `None` for a member that is named by its address.
    pub lookup: Option<Lookup>,
}

/// Why a member has no address.
pub(super) enum Miss {
    NotYet,
    /// The resolver has not said that an earlier answer is out of date.
    Failed(String),
    Denied(String),
    Several(Box<[SocketAddr; 2]>),
}

#[derive(Default)]
pub(super) struct Lookup {
    pub is_running: bool,
    ended_at: Option<Instant>,
    /// A call has waited for the member since the last lookup.
    pub is_awaited: AtomicBool,
    /// A backup has answered in the member's place since the last lookup.
    pub is_doubted: AtomicBool,
}

impl Members {
    /// Keeps what is known of the members that stay.
    pub fn replace(&mut self, names: Vec<String>, placement: Placement) {
        let mut known = Vec::from_iter(self.all.drain(..).map(Some));
        let all = names.iter().map(|name| {
            self.index_of(name).and_then(|index| known[index].take()).unwrap_or_else(|| Member::new(name))
        });
        (self.all, self.names, self.placement) = (all.collect(), names.into(), placement);
    }

    pub fn index_of(&self, name: &str) -> Option<usize> {
        self.names.binary_search_by(|known| known.as_str().cmp(name)).ok()
    }

    pub fn addresses(&self) -> Vec<SocketAddr> {
        self.all.iter().flat_map(|member| &member.address).copied().collect()
    }

    /// Begins or ends the avoidance of whoever is at `address`.
    pub fn avoid(&mut self, address: SocketAddr, reason: Option<&Refusal>) {
        let there = self.all.iter_mut().filter(|member| member.is_at(address));
        there.for_each(|member| member.avoided_for = reason.cloned());
    }

    pub fn awaits_first_lookups(&self) -> bool {
        self.all.iter().any(|member| matches!(member.address, Err(Miss::NotYet)))
    }

    /// The error of the first member whose name stands for several hosts.
    pub fn ambiguity(&self) -> Option<ServiceError> {
        self.all.iter().zip(&*self.names).find_map(|(member, name)| match &member.address {
            Err(Miss::Several(addresses)) => Some(several(name, addresses)),
            _ => None,
        })
    }
}

impl Member {
    fn new(name: &str) -> Self {
        let address = name.parse().map(dialled).map_err(|_| Miss::NotYet);
        Self {
            lookup: address.is_err().then(Lookup::default),
            address,
            avoided_for: None,
            load: Arc::new(()),
        }
    }

    pub fn is_at(&self, address: SocketAddr) -> bool {
        self.address.as_ref().is_ok_and(|&ours| ours == address)
    }

    pub fn usable_address(&self) -> Option<SocketAddr> {
        self.address.as_ref().ok().copied().filter(|_| self.avoided_for.is_none())
    }

    /// How long until its name should be looked up again.
    pub fn next_lookup(&self, now: Instant) -> Option<Duration> {
        let lookup = self.lookup.as_ref().filter(|lookup| !lookup.is_running)?;
        let [while_usable, while_unusable, while_awaited] = LOOK_UP_EVERY;
        let interval = match self.usable_address() {
            _ if lookup.is_awaited.load(Relaxed) => while_awaited,
            Some(_) if !lookup.is_doubted.load(Relaxed) => while_usable,
            _ => while_unusable,
        };
        Some(lookup.ended_at.map_or(Duration::ZERO, |at| at + interval - now))
    }

    /// Takes the result of a lookup. An address that works is kept until there is another.
    pub fn settle(&mut self, found: Result<SocketAddr, Miss>) {
        self.lookup = Some(Lookup { ended_at: Some(Instant::now()), ..Lookup::default() });
        let keeps_address = match &found {
            Ok(address) => self.is_at(*address),
            Err(Miss::Failed(_)) => self.address.is_ok(),
            Err(_) => self.usable_address().is_some(),
        };
        if !keeps_address {
            (self.address, self.avoided_for) = (found, None);
        }
    }
}

impl Miss {
    pub fn refusal(&self, name: &str) -> Refusal {
        Refusal::Unresolved(match self {
            Self::NotYet => format!("{name}: the lookup took too long"),
            Self::Failed(why) | Self::Denied(why) => format!("{name}: {why}"),
            Self::Several(addresses) => several(name, addresses).to_string(),
        })
    }
}

fn several(name: &str, addresses: &[SocketAddr; 2]) -> ServiceError {
    ServiceError::SeveralAddresses { name: name.into(), addresses: *addresses }
}

/// Asks the system's resolver. One IPv4 and one IPv6 address are taken for one host's, and the first is used if it has a route.
pub(super) fn look_up(name: &str) -> Result<SocketAddr, Miss> {
    let found = name.to_socket_addrs().map_err(|error| match lanebreak_udp::is_denial(&error) {
        true => Miss::Denied(error.to_string()),
        false => Miss::Failed(error.to_string()),
    })?;
    let found = Vec::from_iter(BTreeSet::from_iter(found.map(dialled)));
    if let Some(&pair) = found.array_windows().find(|[first, second]| first.is_ipv4() == second.is_ipv4()) {
        return Err(Miss::Several(pair.into()));
    }
    let best = found.into_iter().min_by_key(|&address| lanebreak_udp::route_mtu(address, None).is_err());
    best.ok_or_else(|| Miss::Denied("it has no address".into()))
}
