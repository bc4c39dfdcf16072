//! The endpoints that call a service as a role. A call through the service carries that role. For calls by a member's address
//! or name, the endpoints are told those.
//!
//! What must stay true: an endpoint knows of an address before any call can go there.

use std::sync::Weak;
use std::time::{Duration, Instant};

use lanebreak_proto::RoleId;
use rustc_hash::FxHashSet;

use crate::RoleGuard;
use crate::lanes::express::Lanes;
use crate::lanes::roles::Addressee;

#[derive(Default)]
pub(super) struct Roles {
    /// One for each endpoint.
    guards: Vec<RoleGuard>,
    is_emptied: bool,
}

impl Roles {
    /// Returns each endpoint's role.
    pub fn add(&mut self, guard: RoleGuard) -> Vec<(Weak<Lanes>, RoleId)> {
        self.guards.retain(|known| known.lanes().strong_count() > 0 && !known.lanes().ptr_eq(guard.lanes()));
        if self.is_emptied {
            guard.unlist();
        }
        self.guards.push(guard);
        self.guards.iter().map(|guard| (guard.lanes().clone(), guard.role())).collect()
    }

    /// Takes addresses or names that members are about to have.
    pub fn admit(&self, peers: impl IntoIterator<Item: Into<Addressee>>) {
        let peers = Vec::from_iter(peers.into_iter().map(Into::into));
        self.guards.iter().for_each(|guard| guard.add(&peers));
        self.guards.iter().filter(|_| self.is_emptied).for_each(RoleGuard::unlist);
    }

    /// Learns that the source lists nobody.
    pub fn unlist(&mut self) {
        self.is_emptied = true;
        self.guards.iter().for_each(RoleGuard::unlist);
    }

    /// Learns that it lists these `members`.
    pub fn relist(&mut self, members: impl FnOnce() -> Vec<Addressee>) {
        if std::mem::take(&mut self.is_emptied) {
            let members = members();
            self.guards.iter().for_each(|guard| guard.relist(&members));
        }
    }

    /// Lets all addresses lapse but those of the `members`. Returns how long it is until the next does.
    pub fn retire(&self, members: impl FnOnce() -> Vec<Addressee>, now: Instant) -> Duration {
        if self.guards.is_empty() {
            return Duration::MAX;
        }
        let members = FxHashSet::from_iter(members());
        self.guards
            .iter()
            .filter_map(|guard| guard.retire(&members, now))
            .min()
            .map_or(Duration::MAX, |at| at - now)
    }
}
