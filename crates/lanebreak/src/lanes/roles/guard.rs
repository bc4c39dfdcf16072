//! Keeps an endpoint calling some addresses in a role.

use std::fmt;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::Instant;

use lanebreak_proto::{Keys, RoleId};
use rustc_hash::FxHashSet;

use super::claims::{Addressee, Claimant, Claims, Way};
use crate::BindError;
use crate::lanes::express::{Command, Lanes};

/// While this is kept, its endpoint [calls some peers as a role](crate::Endpoint::call_as).
#[must_use = "the peers are called with the first key again once this is dropped"]
pub struct RoleGuard {
    lanes: Weak<Lanes>,
    claimant: Claimant,
}

impl RoleGuard {
    pub(crate) fn new(
        lanes: &Arc<Lanes>,
        role: &str,
        peers: &[Addressee],
        is_service: bool,
    ) -> Result<Self, BindError> {
        Keys::check_role(role).map_err(|error| BindError::Setting(error.to_string()))?;
        if lanes.keyring.keys().fingerprints().iter().all(|&(held, _)| held != Some(role)) {
            return Err(BindError::NoSuchRole(role.into()));
        }
        #[cfg(feature = "tls")]
        if lanes.keyring.certified.get().is_some_and(|it| it.has_demand) {
            return Err(BindError::Setting(
                "a shared key proves no `server_identity`, so this endpoint cannot call with one".into(),
            ));
        }
        let claimant = lanes.keyring.new_claimant(role, is_service);
        // With no peers, the partitions must still learn of the role.
        lanes.change_claims(|claims| claims.claim(claimant, peers) || peers.is_empty());
        Ok(Self { lanes: Arc::downgrade(lanes), claimant })
    }

    pub(crate) fn role(&self) -> RoleId {
        self.claimant.role
    }

    pub(crate) fn lanes(&self) -> &Weak<Lanes> {
        &self.lanes
    }

    pub(crate) fn add(&self, peers: &[Addressee]) {
        self.change(|claims| claims.claim(self.claimant, peers));
    }

    /// Only calls by name heed this and [`Self::relist`], so the partitions need not know.
    pub(crate) fn unlist(&self) {
        self.change(|claims| (claims.unlist(self.claimant), false).1);
    }

    pub(crate) fn relist(&self, peers: &[Addressee]) {
        self.change(|claims| (claims.relist(self.claimant, peers), false).1);
    }

    /// Lets all of its peers lapse but the `members`. Returns when to do that again.
    pub(crate) fn retire(&self, members: &FxHashSet<Addressee>, now: Instant) -> Option<Instant> {
        self.change(|claims| claims.retire(self.claimant, members, now));
        self.lanes.upgrade()?.keyring.read_claims(Claims::next_lapse)
    }

    fn change(&self, change: impl FnOnce(&mut Claims) -> bool) {
        self.lanes.upgrade().inspect(|lanes| lanes.change_claims(change));
    }
}

impl Lanes {
    /// The role of a call that is addressed to `peer`.
    pub fn role_of(&self, peer: impl Into<Addressee>) -> Option<RoleId> {
        self.keyring.has_claims().then(|| self.keyring.read_claims(|claims| claims.role_of(&peer.into())))?
    }

    /// The role of a call whose name or service has none, and has led to `address`.
    pub fn role_of_found(&self, address: SocketAddr, way: Way) -> RoleId {
        let claimed = || self.keyring.read_claims(|claims| claims.role_of_found(address, way));
        self.keyring.has_claims().then(claimed).flatten().unwrap_or(RoleId::FIRST_KEY)
    }

    /// Learns that `peer` is a member of a service that has no role, so it must not be shown the key of one that it has left.
    pub fn forget_departed(self: &Arc<Self>, peer: SocketAddr) {
        if self.keyring.has_claims() {
            self.change_claims(|claims| claims.forget_departed(peer));
        }
    }

    fn change_claims(self: &Arc<Self>, change: impl FnOnce(&mut Claims) -> bool) {
        if self.process.is_an_ancestor() {
            return;
        }
        self.keyring.change_claims(change, |keys| {
            self.callers().for_each(|caller| caller.queue(Command::SetKeys(Box::new(keys.clone()))))
        });
    }
}

impl Drop for RoleGuard {
    fn drop(&mut self) {
        self.change(|claims| claims.withdraw(self.claimant));
    }
}

impl fmt::Debug for RoleGuard {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("RoleGuard").finish_non_exhaustive()
    }
}
