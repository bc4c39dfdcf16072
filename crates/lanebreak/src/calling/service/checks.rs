//! Answers the calls that are held because their member's address was looked up before its process was there (rule S10).

use std::net::SocketAddr;
use std::sync::Arc;

use lanebreak_proto::{Failure, RoleId, Time};

use super::{Members, Service};
use crate::base::error::unresolved;
use crate::calling::found::{Found, RoleFrom};
use crate::calling::names::{Check, Checker};
use crate::lanes::express::Lanes;

/// A check, and the member whose call it is.
pub(super) struct MembersCheck {
    names: Arc<[String]>,
    index: usize,
    check: Check,
    /// Half of the call's time has passed then.
    hurries_at: Time,
}

impl Service {
    /// An `address` of the member with this `index`, as a call is given it.
    pub(super) fn found(
        &self,
        members: &Members,
        index: usize,
        address: SocketAddr,
        caller: Option<&Lanes>,
    ) -> Found {
        let lookup = members.all[index].lookup.as_ref().or(members.lookup.as_ref()).map(|lookup| {
            let (service, names) = (self.clone(), members.names.clone());
            let checker = move |check: Check| {
                let now = check.partition.lanes().clock.now();
                let hurries_at = now + (check.slot.deadline() - now) / 2;
                if let Some(left) = (MembersCheck { names, index, check, hurries_at }).try_answer(&service) {
                    service.0.keeper.hold_check(left);
                }
            };
            (members.all[index].occupant.cleared_until(address, lookup.as_of), Box::new(checker) as Checker)
        });
        let role = caller.map(|caller| {
            RoleFrom::Service(members.role_of(caller), self.role_by_name(Some(&members.names[index]), caller))
        });
        Found { address, lookup, role: role.unwrap_or(RoleFrom::Service(None, None)) }
    }

    /// The role that checks a certificate for the DNS name which leads to a `member`: its own, or else the service's. The member
    /// need not be listed any more.
    pub(super) fn role_by_name(&self, member: Option<&str>, caller: &Lanes) -> Option<RoleId> {
        caller.keyring.role_for_name(|| {
            let own = member.filter(|name| name.parse::<SocketAddr>().is_err());
            own.or_else(|| {
                self.0
                    .source
                    .as_ref()?
                    .strip_prefix("dns:")
                    .filter(|name| name.parse::<SocketAddr>().is_err())
            })
        })
    }

    /// The same, for whichever member is at `address`.
    pub(super) fn role_by_name_at(&self, address: SocketAddr, caller: &Lanes) -> Option<RoleId> {
        let members = caller.keyring.calls_by_certificate().then(|| self.read())?;
        let index = members.all.iter().position(|it| it.is_at(address));
        self.role_by_name(index.map(|index| &*members.names[index]), caller)
    }
}

impl MembersCheck {
    /// Gives it back if it has to wait for a lookup.
    pub fn try_answer(self, service: &Service) -> Option<Self> {
        if self.check.slot.has_ended() {
            return None;
        }
        let Some(found) = self.judge(service, &mut service.write()) else { return Some(self) };
        self.check.answer(found);
        None
    }

    fn judge(&self, service: &Service, members: &mut Members) -> Option<Result<Found, Failure>> {
        let (name, peer) = (&self.names[self.index], self.check.held.peer);
        let Some(index) = members.index_of(name) else {
            return Some(Err(unresolved(name, "it is no longer a member")));
        };
        let member = &mut members.all[index];
        if member.is_at(peer) {
            let arrival = member.occupant.meet(&self.check);
            let hurries = self.check.partition.lanes().clock.now() >= self.hurries_at;
            let lookup = member.lookup.as_mut().or(members.lookup.as_mut())?;
            let Some(verdict) = lookup.speaks_for(arrival, hurries) else {
                service.wake_follower();
                return None;
            };
            if let Err(miss) = verdict
                && !member.occupant.take_its_word(arrival, lookup.as_of)
            {
                (member.addresses, member.avoided_for) = (Err(miss), None);
            }
        }
        let caller = Some(&**self.check.partition.lanes());
        let address = match &member.addresses {
            Ok(_) if member.is_at(peer) => peer,
            Ok(addresses) => addresses.for_caller(caller),
            Err(miss) => return Some(Err(Failure::NotExecuted(miss.refusal(name)))),
        };
        Some(Ok(service.found(members, index, address, caller)))
    }
}
