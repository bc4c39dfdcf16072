//! Where a call goes, and what else follows from the name or the service that it was addressed to.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use lanebreak_proto::RoleId;

use crate::express::{Lanes, dialled};
use crate::names::Checker;
use crate::slot::Slot;

pub(crate) struct Found {
    pub address: SocketAddr,
    /// If it was looked up: when that began, and who looks it up again.
    pub lookup: Option<(Instant, Checker)>,
    pub role: RoleFrom,
}

/// What gives a call its role.
#[derive(Clone, Copy)]
pub(crate) enum RoleFrom {
    Address,
    Service(RoleId),
    /// Its address too, but not by a service that the address has left.
    ServiceWithoutRole,
}

impl Found {
    /// Leaves all but the address with the call in `slot`, or with its backup's leg.
    pub fn give_to(self, slot: &Slot, is_backup: bool, lanes: &Arc<Lanes>) -> SocketAddr {
        slot.set_lookup(
            is_backup,
            self.lookup.map(|(began_at, checker)| (lanes.clock.time(began_at), checker)),
        );
        match self.role {
            RoleFrom::Address => {}
            RoleFrom::Service(role) => slot.set_role(is_backup, role),
            RoleFrom::ServiceWithoutRole => lanes.forget_departed(self.address),
        }
        dialled(self.address)
    }
}

impl From<SocketAddr> for Found {
    fn from(address: SocketAddr) -> Self {
        Self { address, lookup: None, role: RoleFrom::Address }
    }
}
