//! What is known of each member: its address, and whether to avoid it.
//!
//! A member is *avoided* from a call that shows it to be draining, silent or misconfigured, until it answers a probe.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use lanebreak_proto::{Refusal, RoleId};

use super::lookup::Lookup;
use super::{Placement, ServiceError};
use crate::calling::names::{NoAddress, Occupant, Resolver};
use crate::lanes::express::{Lanes, dialled};

/// How often a member's name is looked up while it or its resolver fails, and while calls wait for it.
const LOOK_UP_EVERY: [Duration; 2] = [Duration::from_secs(2), Duration::from_millis(200)];

#[derive(Default)]
pub(super) struct Members {
    /// Sorted.
    pub names: Arc<[String]>,
    /// One for each name.
    pub all: Vec<Member>,
    pub placement: Placement,
    /// Why the source's latest answer was of no use.
    pub complaint: Option<String>,
    /// That of the name whose addresses the members are, if they come from DNS.
    pub lookup: Option<Lookup>,
    /// The endpoints that call them in a role.
    pub roles: Vec<(Weak<Lanes>, RoleId)>,
}

pub(super) struct Member {
    pub addresses: Result<Addresses, Miss>,
    pub avoided_for: Option<Refusal>,
    /// Each open call holds a clone, so the count is the member's load. Calls by key are spared that cache miss.
    pub load: Arc<()>,
    /// `None` for a member that is named by its address.
    pub lookup: Option<Lookup>,
    pub resolver: Resolver,
    pub occupant: Occupant,
}

/// Those of one host.
#[derive(Clone, Copy)]
pub(super) struct Addresses {
    in_use: SocketAddr,
    /// Its address of the other family.
    other: Option<SocketAddr>,
}

/// Why a member has no address.
#[derive(Clone)]
pub(super) enum Miss {
    NotYet,
    /// The resolver has not said that an earlier answer is out of date.
    Failed(String),
    Denied(String),
    Several(Box<[SocketAddr; 2]>),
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

    pub fn role_of(&self, caller: &Lanes) -> Option<RoleId> {
        self.roles.iter().find(|(lanes, _)| std::ptr::eq(lanes.as_ptr(), caller)).map(|&(_, role)| role)
    }

    pub fn addresses(&self) -> Vec<SocketAddr> {
        self.all.iter().flat_map(|member| &member.addresses).flat_map(Addresses::both).collect()
    }

    /// Avoids whoever is at `address`. Returns the other address that it may be reached at.
    pub fn avoid(&mut self, address: SocketAddr, reason: &Refusal) -> Option<SocketAddr> {
        let mut other = None;
        for member in self.all.iter_mut().filter(|member| member.is_at(address)) {
            member.avoided_for = Some(reason.clone());
            other = other.or(member.addresses.iter().flat_map(Addresses::both).find(|&it| it != address));
        }
        other
    }

    /// Ends the avoidance of whoever is at `address`. Calls go there from now on, if it `has_answered`.
    pub fn restore(&mut self, address: SocketAddr, has_answered: bool) {
        for member in self.all.iter_mut().filter(|member| member.is_at(address)) {
            if member.avoided_for.take().is_some() && has_answered {
                member.addresses.iter_mut().for_each(|addresses| addresses.prefer(address));
            }
        }
    }

    /// Takes the end of the lookup that lists the members. An answer gives each its address again.
    #[cfg(feature = "dns")]
    pub fn end_lookup(&mut self, miss: Option<&Miss>) {
        self.lookup.iter_mut().for_each(|lookup| lookup.end(miss));
        for (member, name) in self.all.iter_mut().zip(&*self.names) {
            if member.addresses.is_err() && miss.is_none() {
                member.addresses = Addresses::spelled(name);
            }
        }
    }

    pub fn awaits_first_lookups(&self) -> bool {
        self.all.iter().any(|member| matches!(member.addresses, Err(Miss::NotYet)))
    }

    /// The error of the first member whose name stands for several hosts.
    pub fn ambiguity(&self) -> Option<ServiceError> {
        self.all.iter().zip(&*self.names).find_map(|(member, name)| match &member.addresses {
            Err(Miss::Several(addresses)) => Some(several(name, addresses)),
            _ => None,
        })
    }
}

impl Member {
    fn new(name: &str) -> Self {
        let (addresses, (avoided_for, load, resolver, occupant)) =
            (Addresses::spelled(name), Default::default());
        Self {
            lookup: addresses.is_err().then(Lookup::new),
            addresses,
            avoided_for,
            load,
            resolver,
            occupant,
        }
    }

    pub fn is_at(&self, address: SocketAddr) -> bool {
        self.addresses.iter().flat_map(Addresses::both).any(|ours| ours == address)
    }

    pub fn usable_addresses(&self) -> Option<&Addresses> {
        self.addresses.as_ref().ok().filter(|_| self.avoided_for.is_none())
    }

    /// How long until its name should be looked up again.
    pub fn next_lookup(&self, now: Instant) -> Option<Duration> {
        let lookup = self.lookup.as_ref().filter(|lookup| lookup.running_since.is_none())?;
        let Some(ended_at) = lookup.ended_at.filter(|_| !lookup.is_needed) else {
            return Some(Duration::ZERO);
        };
        let ([while_failing, while_awaited], refresh_at) =
            (LOOK_UP_EVERY, self.occupant.refresh_at(ended_at));
        let due = match self.usable_addresses() {
            _ if lookup.is_awaited.load(Relaxed) => ended_at + while_awaited,
            Some(_) if !lookup.is_doubted.load(Relaxed) && !lookup.has_missed() => refresh_at,
            _ => refresh_at.min(ended_at + while_failing),
        };
        Some(due - now)
    }

    /// Takes the result of a lookup. An address that works is kept until there is another, or another process has it.
    pub fn settle(&mut self, found: Result<Addresses, Miss>) {
        self.lookup.iter_mut().for_each(|lookup| lookup.end(found.as_ref().err()));
        match (found, &self.addresses) {
            (Ok(mut found), Ok(known)) if found.both().any(|it| it == known.in_use) => {
                found.prefer(known.in_use);
                self.addresses = Ok(found);
            }
            (Err(Miss::Failed(_)), Ok(_)) => {}
            (Err(_), Ok(_)) if self.avoided_for.is_none() => {}
            (found, _) => (self.addresses, self.avoided_for) = (found, None),
        }
    }
}

impl Addresses {
    fn spelled(name: &str) -> Result<Self, Miss> {
        name.parse().map(|address| Self { in_use: dialled(address), other: None }).map_err(|_| Miss::NotYet)
    }

    /// One IPv4 and one IPv6 address are taken for one host's, and the first is used if it has a route.
    pub fn of_one_host(found: Vec<SocketAddr>) -> Result<Self, Miss> {
        let mut found = Vec::from_iter(BTreeSet::from_iter(found.into_iter().map(dialled)));
        if let Some(&pair) = found.array_windows().find(|[first, second]| first.is_ipv4() == second.is_ipv4())
        {
            return Err(Miss::Several(pair.into()));
        }
        found.sort_by_cached_key(|&address| lanebreak_udp::route_mtu(address, None).is_err());
        let in_use = *found.first().ok_or_else(|| Miss::Denied("it has no address".into()))?;
        Ok(Self { in_use, other: found.get(1).copied() })
    }

    pub fn both(&self) -> impl Iterator<Item = SocketAddr> + use<> {
        [self.in_use].into_iter().chain(self.other)
    }

    /// The one in use, unless the `caller` can reach only the other.
    pub fn for_caller(&self, caller: Option<&Lanes>) -> SocketAddr {
        self.other
            .filter(|_| caller.is_some_and(|lanes| !lanes.can_reach(self.in_use)))
            .unwrap_or(self.in_use)
    }

    fn prefer(&mut self, address: SocketAddr) {
        if self.other == Some(address) {
            *self = Self { in_use: address, other: Some(self.in_use) };
        }
    }
}

impl From<NoAddress> for Miss {
    fn from(NoAddress { why, is_denial }: NoAddress) -> Self {
        if is_denial { Self::Denied(why) } else { Self::Failed(why) }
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
