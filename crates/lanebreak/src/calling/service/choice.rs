//! The ways to choose a service's member for a call.

use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use lanebreak_proto::{CALL_LIFETIME, Failure, NewCall, Refusal, RoleId};

use super::keeper::Probe;
use super::members::Addresses;
use super::placement::KeySlot;
use super::{Members, Service};
use crate::calling::found::Found;
use crate::lanes::express::{Lanes, dialled};
use crate::{CallError, Peer, Target, ToPeer};

/// A way to choose a member of a [`Service`]. It goes wherever a peer does, and chooses anew for each call.
///
/// A call that ends "not executed", because its member is draining or does not answer, is sent again within its deadline:
/// to another member if the choice allows that, and otherwise to the member's successor. No other call is ever sent again,
/// unless its method is declared [idempotent](crate::Builder::idempotent).
#[derive(Clone, Debug)]
pub struct Choice {
    pub(super) service: Service,
    rule: Rule,
    has_backup: bool,
    /// The call does not go back to this one's member.
    overload: Option<Overload>,
}

#[derive(Clone, Debug)]
pub(super) enum Rule {
    Owner(KeySlot),
    OwnerOrNext(KeySlot),
    Any,
    Named(Arc<str>),
}

/// A [`Choice`] whose calls are hedged, for [`call`](crate::Endpoint::call) and [`step`](crate::Endpoint::step).
#[derive(Clone, Debug)]
pub struct WithBackup(Choice);

/// Where a call goes.
pub(super) struct Destination {
    pub member: usize,
    pub peer: Found,
    pub backup: Option<Found>,
    pub is_backup_avoided: bool,
    pub load: Option<Arc<()>>,
    /// The member is misconfigured, but there is no other. The call finds out whether that still holds.
    pub is_last_resort: bool,
}

/// Why a call can go nowhere just now.
pub(super) enum Obstacle {
    /// The member with this index may yet return, or be replaced.
    Away(usize),
    NoMember,
    /// No member is left but the one that refused the call as overloaded.
    Overloaded(Overload),
}

/// The address of a member that has refused a call as overloaded, and its refusal.
pub(super) type Overload = Box<(SocketAddr, Refusal)>;

impl Choice {
    pub(super) fn new(service: &Service, rule: Rule) -> Self {
        Self { service: service.clone(), rule, has_backup: false, overload: None }
    }

    /// Lets a call [by key](Service::by_key) move to the key's next member, instead of waiting for its owner. Use it where
    /// any member can answer, and the key only keeps a cache warm. The call still runs at most once, unless it is
    /// [idempotent](crate::Builder::idempotent).
    #[must_use]
    pub fn or_next(mut self) -> Self {
        if let Rule::Owner(slot) = self.rule {
            self.rule = Rule::OwnerOrNext(slot);
        }
        self
    }

    /// Makes each call a [hedged](crate::Hedged) one. **Only for methods that may run twice.** The backup is the key's next
    /// member, or for [`any`](Service::any) another at random. A [named member](Service::member) has none.
    pub fn with_backup(self) -> WithBackup {
        WithBackup(Self { has_backup: true, ..self })
    }

    /// The choice as `call` is to use it. An idempotent call has a backup if more than one member may answer it.
    pub(super) fn for_call(&self, call: &NewCall) -> Self {
        Self { has_backup: self.has_backup || call.idempotent && self.has_replicas(), ..self.clone() }
    }

    fn has_replicas(&self) -> bool {
        matches!(self.rule, Rule::OwnerOrNext(_) | Rule::Any)
    }

    /// The address that a call would go to now. It never waits.
    pub fn address(&self) -> Result<SocketAddr, CallError> {
        self.find(None).map(|found| found.address)
    }

    /// Every address of the member that a call would go to, even if that is avoided. The one in use is first.
    #[doc(hidden)]
    pub fn addresses(&self) -> Vec<SocketAddr> {
        let members = self.service.read();
        let known =
            self.first(&members, |_| true).into_iter().flat_map(|index| &members.all[index].addresses);
        known.flat_map(Addresses::both).collect()
    }

    pub(crate) fn role_of(&self, caller: &Lanes) -> Option<RoleId> {
        self.service.check_process().ok()?;
        self.service.read().role_of(caller)
    }

    pub(crate) fn role_by_name_at(&self, address: SocketAddr, caller: &Lanes) -> Option<RoleId> {
        self.service.check_process().ok()?;
        match &self.rule {
            Rule::Named(name) => self.service.role_by_name(Some(name), caller),
            _ => self.service.role_by_name_at(address, caller),
        }
    }

    pub(crate) fn find(&self, caller: Option<&Lanes>) -> Result<Found, CallError> {
        self.service.check_process().map_err(|failure| CallError::new(None, failure))?;
        let members = self.service.read();
        match self.choose(&members, caller, false) {
            Ok(destination) => Ok(destination.peer),
            Err(obstacle) => Err(self.error(&members, &obstacle)),
        }
    }

    /// The [named member](Service::member) that a call has reached at `address`, for later calls that must reach the same one
    /// wherever it moves. `None` if no member is there any more.
    pub fn member_at(&self, address: SocketAddr) -> Option<Self> {
        let members = self.service.read();
        let index = self.first(&members, |index| members.all[index].is_at(address))?;
        Some(self.service.member(&members.names[index]))
    }

    /// Counts as one more open call of the member at `address`, for [`any`](Service::any), for as long as it is kept.
    #[doc(hidden)]
    pub fn load_at(&self, address: SocketAddr) -> Option<Arc<()>> {
        self.service.read().all.iter().find(|member| member.is_at(address)).map(|member| member.load.clone())
    }

    pub(crate) fn avoid_until_pinged(&self, lanes: &Arc<Lanes>, error: &CallError) {
        let Some(address) = error.peer else { return };
        let is_draining = error.failure == Failure::NotExecuted(Refusal::Draining);
        let reason = if is_draining { Refusal::Draining } else { Refusal::Unreachable };
        self.service.0.keeper.avoid(&self.service, address, &reason, Probe::reported(lanes.caller()));
    }

    /// Leaves out the member at `peer`, which has refused a call as overloaded. Returns whether the call may go to another.
    /// It moves only once, lest it feed the overload.
    #[doc(hidden)]
    pub fn move_from(&mut self, peer: SocketAddr, refusal: &Refusal) -> bool {
        self.has_replicas() && self.overload.replace((peer, refusal.clone()).into()).is_none()
    }

    /// With `tries_suspects`, a call does not wait if every member that it may go to is suspect. It goes to one, and the express lane
    /// refuses it unless that has just returned.
    pub(super) fn choose(
        &self,
        members: &Members,
        caller: Option<&Lanes>,
        tries_suspects: bool,
    ) -> Result<Destination, Obstacle> {
        let overload = self.overload.as_ref();
        let shunned = overload.map(|overload| overload.0);
        let address = |index: usize| {
            Some(members.all[index].usable_addresses()?.for_caller(caller)).filter(|&it| Some(it) != shunned)
        };
        let first = self.first(members, |index| address(index).is_some());
        if let (None, Some(overload)) = (first, overload) {
            return Err(Obstacle::Overloaded(overload.clone()));
        }
        let index = first.or_else(|| self.first(members, |_| true)).ok_or(Obstacle::NoMember)?;
        let member = &members.all[index];
        let is_away = member.addresses.is_err()
            || matches!(member.avoided_for, Some(Refusal::Draining | Refusal::Unreachable));
        let is_suspect = |index: usize| {
            let known = members.all[index].addresses.as_ref().ok().zip(caller);
            known.is_some_and(|(addresses, lanes)| {
                lanes.silence(dialled(addresses.for_caller(caller))) >= CALL_LIFETIME
            })
        };
        let waits = is_away && !(tries_suspects && self.first(members, |index| !is_suspect(index)).is_none());
        if is_away {
            member.lookup.iter().for_each(|lookup| lookup.is_awaited.store(true, Relaxed));
        }
        if is_away && !waits {
            self.service.wake_follower();
        }
        match member.addresses.as_ref().ok().filter(|_| !waits) {
            None => Err(Obstacle::Away(index)),
            Some(addresses) => {
                let peer = self.service.found(members, index, addresses.for_caller(caller), caller);
                // One that is avoided now may be back by the time that it is needed.
                let known = |other: usize| {
                    let addresses = members.all[other].addresses.as_ref().ok();
                    addresses
                        .map(|it| it.for_caller(caller))
                        .filter(|&it| other != index && Some(it) != shunned)
                };
                let mut is_backup_avoided = false;
                let second = || {
                    let usable = self.first(members, |other| other != index && address(other).is_some());
                    is_backup_avoided = usable.is_none();
                    let other = usable.or_else(|| self.first(members, |other| known(other).is_some()))?;
                    Some(self.service.found(members, other, known(other)?, caller))
                };
                let backup = self.has_backup.then(second).flatten();
                let load = matches!(self.rule, Rule::Any | Rule::Named(_)).then(|| member.load.clone());
                Ok(Destination {
                    member: index,
                    peer,
                    backup,
                    is_backup_avoided,
                    load,
                    is_last_resort: first.is_none(),
                })
            }
        }
    }

    /// The best of the members that the rule allows and that qualify.
    fn first(&self, members: &Members, qualifies: impl Fn(usize) -> bool) -> Option<usize> {
        let among_first = |slot, count| members.placement.order(slot).take(count).find(|&it| qualifies(it));
        match self.rule {
            Rule::Owner(slot) => among_first(slot, 1 + usize::from(self.has_backup)),
            Rule::OwnerOrNext(slot) => {
                among_first(slot, 2).or_else(|| members.placement.best(slot, &qualifies))
            }
            Rule::Named(ref name) => members.index_of(name).filter(|&index| qualifies(index)),
            Rule::Any => {
                let mut generator = fastrand::Rng::with_seed(fastrand::u64(..) ^ self.service.0.salt);
                let mut draw = || draw(&mut generator, members.all.len(), &qualifies);
                let two = [draw()?, draw()?];
                two.into_iter().min_by_key(|&index| Arc::strong_count(&members.all[index].load))
            }
        }
    }

    pub(super) fn error(&self, members: &Members, obstacle: &Obstacle) -> CallError {
        let (peer, refusal) = match *obstacle {
            Obstacle::Away(index) => match (&members.all[index].addresses, &members.all[index].avoided_for) {
                (Err(miss), _) => (None, miss.refusal(&members.names[index])),
                (Ok(addresses), reason) => {
                    (Some(addresses.for_caller(None)), reason.clone().unwrap_or(Refusal::Unreachable))
                }
            },
            Obstacle::Overloaded(ref overload) => (Some(overload.0), overload.1.clone()),
            Obstacle::NoMember => {
                let source = self.service.0.source.as_ref().map(|it| format!(" {it}")).unwrap_or_default();
                let lack = match (&self.rule, &members.complaint) {
                    (Rule::Named(name), _) if !members.all.is_empty() => format!("member {name:?}"),
                    (_, Some(why)) => format!("members: {why}"),
                    (_, None) => "members".into(),
                };
                (None, Refusal::Unresolved(format!("the service{source} has no {lack}")))
            }
        };
        CallError::new(peer, Failure::NotExecuted(refusal))
    }
}

/// One of `count` members that qualifies, at random. Only if few do is the one after a gap more likely.
fn draw(generator: &mut fastrand::Rng, count: usize, qualifies: impl Fn(usize) -> bool) -> Option<usize> {
    const DRAWS: usize = 4;
    let mut random = || generator.choice(0..count);
    let start = random()?;
    let mut tries =
        [start].into_iter().chain(std::iter::from_fn(random).take(DRAWS)).chain(start..count).chain(0..start);
    tries.find(|&index| qualifies(index))
}

impl fmt::Display for Choice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.rule {
            Rule::Named(name) => f.write_str(name),
            _ => self.service.fmt(f),
        }
    }
}

impl ToPeer for Choice {
    fn to_peer(&self) -> Peer<'_> {
        Peer::Service(self)
    }
}

impl WithBackup {
    /// The member that a call would go to now, and its backup if it has one. Neither choice ever moves to the other's member.
    pub fn members(&self) -> (Choice, Option<Choice>) {
        let (Self(choice), members) = (self, self.0.service.read());
        let best_but = |taken: Option<usize>| {
            let is_usable = |index: usize| members.all[index].usable_addresses().is_some();
            let usable = choice.first(&members, |index| Some(index) != taken && is_usable(index));
            usable.or_else(|| choice.first(&members, |index| Some(index) != taken))
        };
        let named = |index: usize| choice.service.member(&members.names[index]);
        match best_but(None) {
            Some(first) => (named(first), best_but(Some(first)).map(named)),
            None => (Choice { has_backup: false, ..choice.clone() }, None),
        }
    }
}

/// The service finds the backup itself, each time that it sends the call.
impl Target for WithBackup {
    fn peers(&self) -> (Peer<'_>, Option<Peer<'_>>) {
        (self.0.to_peer(), None)
    }
}

impl Target for &WithBackup {
    fn peers(&self) -> (Peer<'_>, Option<Peer<'_>>) {
        (**self).peers()
    }
}
