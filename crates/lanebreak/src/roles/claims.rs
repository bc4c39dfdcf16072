//! The roles that have been given to addresses and names.
//!
//! Each guard *claims* some addresses, and each service with a role claims its members. What must stay true: a claim keeps its
//! rank while its guard's others change, and one for a member that has left outranks no other. A service's claim never counts
//! for a call through another service.
//!
//! A member may have names that its service does not know. Those keep the role once the source no longer lists the member, until its
//! address is seen to have passed to another server.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lanebreak_proto::RoleId;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::express::dialled;

/// A member that has left keeps its role for so long, for calls by its address that follow one through its service.
const LINGER: Duration = Duration::from_secs(60);

/// The most other names of one member that are remembered.
const MAX_OTHER_NAMES: usize = 64;

/// The role of one call. With less alignment, an `AtomicCell` of it would take a lock.
#[derive(Clone, Copy, Default)]
#[repr(align(8))]
pub(crate) enum OwnRole {
    #[default]
    OfAddress,
    Given(RoleId),
    /// That of a former member at its address, unless the server rejects it.
    Presumed(RoleId),
    /// The server has, so it is shown the first key.
    Rejected,
}

impl OwnRole {
    pub fn id(self) -> Option<RoleId> {
        match self {
            Self::OfAddress => None,
            Self::Given(role) | Self::Presumed(role) => Some(role),
            Self::Rejected => Some(RoleId::FIRST_KEY),
        }
    }
}

/// What has led a call to its address, and has no role itself.
#[derive(Clone, Copy)]
pub(crate) enum Way<'a> {
    Service,
    /// With its text, if that is still known.
    Name(Option<&'a str>),
}

/// What a call is addressed to.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) enum Addressee {
    Address(SocketAddr),
    Name(Arc<str>),
}

impl From<SocketAddr> for Addressee {
    fn from(address: SocketAddr) -> Self {
        Self::Address(dialled(address))
    }
}

impl From<&str> for Addressee {
    fn from(text: &str) -> Self {
        text.parse::<SocketAddr>().map_or_else(|_| Self::Name(text.to_ascii_lowercase().into()), Self::from)
    }
}

/// Names a guard.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Claimant {
    number: u64,
    pub role: RoleId,
    is_service: bool,
}

struct Claim {
    by: Claimant,
    /// Set once its member has left.
    lapses_at: Option<Instant>,
    presence: Presence,
    /// Those by which the member has accepted the role's key.
    other_names: Vec<Arc<str>>,
}

/// Whether a member still has its address.
#[derive(Clone, Copy, PartialEq)]
enum Presence {
    Listed,
    /// The source has stopped saying so. It had the address at this time.
    Until(Instant),
    Replaced,
}

impl Claim {
    fn unlist(&mut self, now: Instant) {
        if self.presence == Presence::Listed {
            self.presence = Presence::Until(now);
        }
    }

    fn goes_by(&self, name: &str) -> bool {
        self.other_names.iter().any(|known| known.eq_ignore_ascii_case(name))
    }
}

/// Each method that changes the claims returns whether there was anything to change.
#[derive(Default)]
pub(super) struct Claims {
    /// A [`RoleId`] is an index into this.
    pub roles: Vec<String>,
    /// Oldest first.
    by_peer: FxHashMap<Addressee, Vec<Claim>>,
    claimants: u64,
}

impl Claims {
    pub fn new_claimant(&mut self, role: &str, is_service: bool) -> Claimant {
        let index = self.roles.iter().position(|known| known == role).unwrap_or_else(|| {
            self.roles.push(role.into());
            self.roles.len() - 1
        });
        self.claimants += 1;
        Claimant { number: self.claimants, role: RoleId(index as u32), is_service }
    }

    pub fn claim(&mut self, by: Claimant, peers: &[Addressee]) -> bool {
        let mut has_changed = false;
        for peer in peers {
            let claims = self.by_peer.entry(peer.clone()).or_default();
            if !claims.iter().any(|claim| claim.by == by && claim.lapses_at.is_none()) {
                let other_names =
                    claims.extract_if(.., |claim| claim.by == by).flat_map(|it| it.other_names).collect();
                claims.push(Claim { by, lapses_at: None, presence: Presence::Listed, other_names });
                has_changed = true;
            }
        }
        has_changed
    }

    /// Lets a claimant's claims lapse, but for those of its `members`.
    pub fn retire(&mut self, by: Claimant, members: &FxHashSet<Addressee>, now: Instant) -> bool {
        let others = self.by_peer.iter_mut().filter(|(peer, _)| !members.contains(peer));
        let mut has_changed = false;
        for claim in others.flat_map(|(_, claims)| claims).filter(|it| it.by == by && it.lapses_at.is_none())
        {
            (claim.lapses_at, has_changed) = (Some(now + LINGER), true);
            claim.unlist(now);
        }
        self.remove(|claim| claim.lapses_at.is_some_and(|at| now >= at)) || has_changed
    }

    pub fn withdraw(&mut self, by: Claimant) -> bool {
        self.remove(|claim| claim.by == by)
    }

    /// Learns that a service's source lists nobody, so that its last known members' addresses may pass to anybody.
    pub fn unlist(&mut self, by: Claimant, now: Instant) {
        self.by_peer
            .values_mut()
            .flatten()
            .filter(|claim| claim.by == by)
            .for_each(|claim| claim.unlist(now));
    }

    /// Learns that it lists these again.
    pub fn relist(&mut self, by: Claimant, peers: &[Addressee]) {
        for peer in peers {
            let claims = self.by_peer.get_mut(peer).into_iter().flatten();
            claims.filter(|claim| claim.by == by).for_each(|claim| claim.presence = Presence::Listed);
        }
    }

    /// Learns that a call by `name` has been welcomed in the role `shown`, by a server that has run since `started_at`.
    pub fn meet(&mut self, address: SocketAddr, name: &Arc<str>, shown: OwnRole, started_at: Instant) {
        for claim in self.by_peer.get_mut(&address.into()).into_iter().flatten() {
            let is_late = matches!(claim.presence, Presence::Until(then) if then + LINGER < started_at);
            if is_late || claim.presence != Presence::Listed && matches!(shown, OwnRole::Rejected) {
                // That is no restart of the member, so its names have passed on with its address.
                (claim.presence, claim.other_names) = (Presence::Replaced, Vec::new());
            }
            let (is_accepted, is_known) = (shown.id() == Some(claim.by.role), claim.goes_by(name));
            claim.presence = match claim.presence {
                Presence::Listed => Presence::Listed,
                _ if is_accepted && is_known => Presence::Until(Instant::now()),
                Presence::Until(then) if is_accepted && then < started_at => Presence::Replaced,
                same => same,
            };
            let is_member = is_accepted && claim.presence != Presence::Replaced;
            if is_member && !is_known && claim.other_names.len() < MAX_OTHER_NAMES {
                claim.other_names.push(name.clone());
            }
        }
    }

    /// Ends the claims for the members that have left `peer`.
    pub fn forget_departed(&mut self, peer: SocketAddr) -> bool {
        let claims = self.by_peer.get_mut(&peer.into());
        claims.is_some_and(|claims| claims.extract_if(.., |claim| claim.lapses_at.is_some()).count() > 0)
    }

    pub fn next_lapse(&self) -> Option<Instant> {
        self.by_peer.values().flatten().filter_map(|claim| claim.lapses_at).min()
    }

    pub fn role_of(&self, peer: &Addressee) -> Option<RoleId> {
        Some(self.by_peer.get(peer)?.iter().max_by_key(|claim| claim.lapses_at.is_none())?.by.role)
    }

    /// The role that the application has given to `address` itself. A plain name may also be another name of a service's member.
    pub fn role_of_found(&self, address: SocketAddr, way: Way<'_>) -> Option<OwnRole> {
        let ranked = self.by_peer.get(&address.into())?.iter().filter_map(|claim| {
            let role = claim.by.role;
            match (way, claim.presence) {
                (Way::Service, _) if claim.by.is_service => None,
                (_, Presence::Listed) => Some((2, OwnRole::Given(role))),
                (Way::Name(Some(name)), _) if claim.goes_by(name) => Some((1, OwnRole::Presumed(role))),
                (_, Presence::Until(_)) => Some((0, OwnRole::Presumed(role))),
                (_, Presence::Replaced) => None,
            }
        });
        ranked.max_by_key(|&(rank, _)| rank).map(|(_, role)| role)
    }

    pub fn roles_by_peer(&self) -> impl Iterator<Item = (SocketAddr, RoleId)> {
        self.by_peer.keys().filter_map(|peer| match peer {
            Addressee::Address(address) => Some((*address, self.role_of(peer)?)),
            Addressee::Name(_) => None,
        })
    }

    fn remove(&mut self, is_over: impl Fn(&mut Claim) -> bool) -> bool {
        let removed: usize =
            self.by_peer.values_mut().map(|claims| claims.extract_if(.., &is_over).count()).sum();
        self.by_peer.retain(|_, claims| !claims.is_empty());
        removed > 0
    }
}

#[cfg(test)]
#[path = "claims_tests.rs"]
mod tests;
