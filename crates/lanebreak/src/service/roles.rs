//! The endpoints that call a service as a role, and so must be told each member's address.
//!
//! What must stay true: an endpoint knows of an address before any call can go there.

use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

use crate::express::Lanes;
use crate::{BindError, Endpoint, RoleGuard};

/// A change of key ends an address's session. So a member that has left keeps its role for so long, to finish its streams.
const LINGER: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Roles {
    callers: Vec<(Weak<Lanes>, String, RoleGuard)>,
    /// Each address and when it expires, which is `None` while a member has it.
    addresses: FxHashMap<SocketAddr, Option<Instant>>,
}

impl Roles {
    pub fn add(
        &mut self,
        endpoint: &Endpoint,
        role: &str,
        members: Vec<SocketAddr>,
    ) -> Result<(), BindError> {
        let (guard, lanes) =
            (endpoint.call_as(role, members.iter().copied())?, Arc::downgrade(endpoint.lanes()));
        self.addresses.extend(members.into_iter().map(|address| (address, None)));
        self.callers.retain(|(known, ..)| known.strong_count() > 0 && !known.ptr_eq(&lanes));
        self.callers.push((lanes, role.into(), guard));
        Ok(())
    }

    /// Takes addresses that members are about to have.
    pub fn admit(&mut self, addresses: impl IntoIterator<Item = SocketAddr>) {
        if !self.callers.is_empty() {
            self.change(|known| known.extend(addresses.into_iter().map(|address| (address, None))));
        }
    }

    /// Lets all addresses expire but those of the `members`. Returns how long it is until the next does.
    pub fn retire(&mut self, members: impl FnOnce() -> Vec<SocketAddr>, now: Instant) -> Duration {
        if self.callers.is_empty() {
            return Duration::MAX;
        }
        self.change(|known| {
            known.values_mut().for_each(|lapses_at| _ = lapses_at.get_or_insert(now + LINGER));
            known.extend(members().into_iter().map(|address| (address, None)));
            known.retain(|_, lapses_at| lapses_at.is_none_or(|at| now < at));
        });
        self.addresses.values().flatten().min().map_or(Duration::MAX, |&at| at - now)
    }

    /// `change` either adds addresses or removes some.
    fn change(&mut self, change: impl FnOnce(&mut FxHashMap<SocketAddr, Option<Instant>>)) {
        let before = self.addresses.len();
        change(&mut self.addresses);
        for (lanes, role, guard) in self.callers.iter_mut().filter(|_| self.addresses.len() != before) {
            if let Some(lanes) = lanes.upgrade() {
                *guard = lanes.call_as(role, self.addresses.keys().copied());
            }
        }
    }
}
