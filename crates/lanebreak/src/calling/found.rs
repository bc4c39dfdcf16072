//! Where a call goes, and what else follows from the name or the service that it was addressed to.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use lanebreak_proto::{RoleId, Time};

use crate::calling::names::Checker;
use crate::lanes::express::{Lanes, dialled};
use crate::lanes::roles::{AMBIGUOUS_ROLE, Way};
use crate::lanes::slot::Slot;

pub(crate) struct Found {
    pub address: SocketAddr,
    /// If it was looked up: up to when its sessions have been checked, and who checks a later one.
    pub lookup: Option<(Option<Instant>, Checker)>,
    pub role: RoleFrom,
}

/// What gives a call its role.
pub(crate) enum RoleFrom {
    Address,
    Name(Arc<str>),
    /// The service's role, and the one that checks the member's certificate for its name.
    Service(Option<RoleId>, Option<RoleId>),
}

/// What an endpoint's calls keep of the peer that a stream or a transfer began with.
#[derive(Clone, Copy)]
pub(crate) enum KeptRole {
    Nothing,
    /// It was a name or a service with no role, and its address is not known yet.
    Roleless(Way),
    Role(RoleId),
}

impl Found {
    /// Leaves all but the address with the call in `slot`, or with its backup's leg.
    pub fn give_to(mut self, slot: &Slot, is_backup: bool, lanes: &Arc<Lanes>) -> SocketAddr {
        slot.set_lookup(
            is_backup,
            self.lookup
                .take()
                .map(|(until, checker)| (until.map_or(Time(0), |it| lanes.clock.time(it)), checker)),
        );
        if matches!(self.role, RoleFrom::Service(None, _)) {
            lanes.forget_departed(self.address);
        }
        self.role(slot.kept_role(), lanes).inspect(|&role| slot.set_role(is_backup, role));
        dialled(self.address)
    }

    /// Whether a call would be refused, because its name leads to a former member's address.
    pub fn is_ambiguous(&self, kept: Option<RoleId>, lanes: &Lanes) -> bool {
        self.role(kept, lanes) == Some(AMBIGUOUS_ROLE)
    }

    /// The role of a call whose endpoint has `kept` one, or not. `None` leaves it to the address.
    fn role(&self, kept: Option<RoleId>, lanes: &Lanes) -> Option<RoleId> {
        let (given, way) = match &self.role {
            RoleFrom::Address => return None,
            RoleFrom::Name(name) => (kept.or_else(|| lanes.role_of(&**name)), Way::Name),
            RoleFrom::Service(role, _) => (role_in_service(*role, kept), Way::Service),
        };
        let by_name = || match &self.role {
            RoleFrom::Name(name) => lanes.keyring.role_for_name(|| Some(name)),
            RoleFrom::Service(_, by_name) => *by_name,
            RoleFrom::Address => None,
        };
        let role = given.unwrap_or_else(|| lanes.role_of_found(self.address, way));
        Some((role == RoleId::FIRST_KEY).then(by_name).flatten().unwrap_or(role))
    }
}

/// A service's own role comes before the one that an endpoint has `kept`, unless that demands a certificate of the server.
pub(crate) fn role_in_service(own: Option<RoleId>, kept: Option<RoleId>) -> Option<RoleId> {
    kept.filter(|role| role.as_demand().is_some()).or(own).or(kept)
}

impl From<SocketAddr> for Found {
    fn from(address: SocketAddr) -> Self {
        Self { address, lookup: None, role: RoleFrom::Address }
    }
}
