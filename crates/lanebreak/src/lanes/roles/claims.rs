//! The roles that have been given to addresses and names.
//!
//! Each guard *claims* some addresses, and each service with a role claims its members. What must stay true: a claim keeps its
//! rank while its guard's others change, and one for a member that has left outranks no other. A service's claim never counts
//! for a call through another service.
//!
//! A member may have names that its service does not know. Once the source stops listing the member, such a name may lead to the
//! member or to a new server at its address, and no answer tells which. So while the claim stands, calls by that name are refused.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lanebreak_proto::RoleId;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::lanes::express::dialled;

/// A member that has left keeps its role for so long, for calls by its address that follow one through its service.
const LINGER: Duration = Duration::from_secs(60);

/// The role of a call that is refused because its name leads to a former member's address. No key has this role.
pub(crate) const AMBIGUOUS_ROLE: RoleId = RoleId(i32::MAX as u32);

/// What has led a call to its address, and has no role itself.
#[derive(Clone, Copy)]
pub(crate) enum Way {
    Service,
    Name,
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
    /// Whether the source lists its member. A source that lists nobody clears this, though the claim does not lapse.
    is_listed: bool,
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
                claims.retain(|claim| claim.by != by);
                claims.push(Claim { by, lapses_at: None, is_listed: true });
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
            claim.is_listed = false;
        }
        self.remove(|claim| claim.lapses_at.is_some_and(|at| now >= at)) || has_changed
    }

    pub fn withdraw(&mut self, by: Claimant) -> bool {
        self.remove(|claim| claim.by == by)
    }

    /// Learns that a service's source lists nobody, so that its last known members' addresses may pass to anybody.
    pub fn unlist(&mut self, by: Claimant) {
        self.by_peer
            .values_mut()
            .flatten()
            .filter(|claim| claim.by == by)
            .for_each(|claim| claim.is_listed = false);
    }

    /// Learns that it lists these again.
    pub fn relist(&mut self, by: Claimant, peers: &[Addressee]) {
        for peer in peers {
            let claims = self.by_peer.get_mut(peer).into_iter().flatten();
            claims.filter(|claim| claim.by == by).for_each(|claim| claim.is_listed = true);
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
    pub fn role_of_found(&self, address: SocketAddr, way: Way) -> Option<RoleId> {
        let roles =
            self.by_peer.get(&address.into())?.iter().filter_map(|claim| match (way, claim.is_listed) {
                (Way::Service, _) if claim.by.is_service => None,
                (_, true) => Some(claim.by.role),
                (_, false) => Some(AMBIGUOUS_ROLE),
            });
        roles.max_by_key(|&role| role != AMBIGUOUS_ROLE)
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
