//! The endpoints that call a service as a role. A call through the service carries that role. For calls by a member's address
//! or name, the endpoints are told those.
//!
//! What must stay true: an endpoint knows of an address before any call can go there.

use std::sync::Weak;
use std::time::{Duration, Instant};

use lanebreak_proto::RoleId;
use rustc_hash::FxHashSet;

use crate::RoleGuard;
use crate::express::Lanes;
use crate::roles::Addressee;

/// One guard for each endpoint.
#[derive(Default)]
pub(super) struct Roles(Vec<RoleGuard>);

impl Roles {
    /// Returns each endpoint's role.
    pub fn add(&mut self, guard: RoleGuard) -> Vec<(Weak<Lanes>, RoleId)> {
        self.0.retain(|known| known.lanes().strong_count() > 0 && !known.lanes().ptr_eq(guard.lanes()));
        self.0.push(guard);
        self.0.iter().map(|guard| (guard.lanes().clone(), guard.role())).collect()
    }

    /// Takes addresses or names that members are about to have.
    pub fn admit(&self, peers: impl IntoIterator<Item: Into<Addressee>>) {
        let peers = Vec::from_iter(peers.into_iter().map(Into::into));
        self.0.iter().for_each(|guard| guard.add(&peers));
    }

    /// Lets all addresses lapse but those of the `members`. Returns how long it is until the next does.
    pub fn retire(&self, members: impl FnOnce() -> Vec<Addressee>, now: Instant) -> Duration {
        if self.0.is_empty() {
            return Duration::MAX;
        }
        let members = FxHashSet::from_iter(members());
        self.0
            .iter()
            .filter_map(|guard| guard.retire(&members, now))
            .min()
            .map_or(Duration::MAX, |at| at - now)
    }
}
