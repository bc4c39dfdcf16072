//! Ties an address that was looked up to the process that had it then (rule S10).
//!
//! A lookup speaks only for a process that had the address before the lookup began. The express lane holds a call that would
//! leave in a session which has not been checked for that, and whoever gave the call its address gets a [`Check`]. What must stay true: a check is made and
//! answered with no lock held.

use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use lanebreak_proto::{Config, Failure, Held, HostId, Incarnation, Refusal};

use crate::error::out_of_reach;
use crate::express::{Command, Partition, dialled};
use crate::found::Found;
use crate::slot::Slot;

/// A name whose address works is looked up again after this long.
const REFRESH_AFTER: Duration = Duration::from_secs(30);
/// A name's records may lag behind a restart. So it is then looked up after a quarter of the time since, but at least this.
const MIN_REFRESH_AFTER: Duration = Duration::from_millis(200);

/// For how long a cache may give a record that has been changed. Kubernetes' name server keeps one for this long.
const STALE_FOR: Duration = Duration::from_secs(30);
/// A server's clock may gain `1 / DRIFT_PARTS` on ours.
const DRIFT_PARTS: u32 = 1_000;

/// Gives a server that has just begun to listen at `ip` what its callers' checks need.
pub(crate) fn describe_host(config: &mut Config, ip: IpAddr) {
    config.host = HostId::of(&rustix::system::uname().nodename().to_string_lossy());
    config.first_ips = if ip.is_unspecified() { lanebreak_udp::own_ips() } else { vec![ip.to_canonical()] };
}

/// Answers a check, now or later.
pub(crate) type Checker = Box<dyn FnOnce(Check) + Send>;

/// A held call's question: does its name still lead there?
pub(crate) struct Check {
    pub partition: Partition,
    pub slot: Slot,
    pub is_backup: bool,
    pub held: Held,
}

impl Check {
    /// Puts it to whoever gave the call its address.
    pub fn ask(self) {
        if let Some(checker) = self.slot.take_checker(self.is_backup) {
            checker(self);
        }
    }

    /// Sends the call to what was `found`, or ends it. The same address means the process that the call was held for.
    pub fn answer(self, found: Result<Found, Failure>) {
        let address = found.and_then(|found| self.follow(found)).map_err(|failure| match failure {
            Failure::NotExecuted(refusal) => refusal,
            other => Refusal::Unresolved(other.to_string()),
        });
        self.partition.submit(Command::Release(self.held.call, address));
    }

    fn follow(&self, mut found: Found) -> Result<SocketAddr, Failure> {
        let (lanes, address) = (self.partition.lanes(), dialled(found.address));
        if address == self.held.peer {
            found.lookup.iter_mut().for_each(|(cleared_until, _)| *cleared_until = Some(self.opened_at()));
        } else if !lanes.can_reach(address) {
            return Err(out_of_reach(&address.to_string(), address, lanes.address));
        } else if self.is_backup {
            self.slot.timeline.on_backup(address);
        } else {
            self.slot.set_peer(Some(address));
        }
        Ok(found.give_to(&self.slot, self.is_backup, lanes))
    }

    fn opened_at(&self) -> Instant {
        self.partition.lanes().clock.instant(self.held.opened_at)
    }
}

/// The process that was last seen at a name's address. To know it again spares each further session a lookup.
#[derive(Default)]
pub(crate) struct Occupant(Option<Known>);

struct Known {
    incarnation: Incarnation,
    arrival: Arrival,
    /// When its latest session was opened.
    seen_at: Instant,
    /// It has followed another at that address.
    is_successor: bool,
    /// The name is its host's own, as that of a StatefulSet's pod is.
    is_named: bool,
}

/// Which lookups speak for a process, by the time at which they began.
#[derive(Clone, Copy)]
pub(crate) struct Arrival {
    pub address: SocketAddr,
    /// It is known to have had the address from then on.
    pub since: Instant,
    /// Later than that if it runs on another host than the one named, since a record that leads to it is then likely to be stale.
    pub believed_from: Instant,
}

impl Arrival {
    pub const WHY_DOUBTED: &str =
        "its address has just passed to a host of another name, so its record seems out of date";
}

impl Occupant {
    /// Takes note of the process that a call by `name` is held for.
    pub fn meet(&mut self, name: &str, check: &Check) -> Arrival {
        let (Held { peer: address, incarnation, tenant, .. }, seen_at) = (check.held, check.opened_at());
        let by_its_word =
            tenant.and_then(|it| seen_at.checked_sub(it.tenure - it.tenure / DRIFT_PARTS)).unwrap_or(seen_at);
        let mut before = self.0.as_mut().filter(|known| known.arrival.address == address);
        if let Some(known) = before.take_if(|known| known.incarnation == incarnation) {
            known.seen_at = known.seen_at.max(seen_at);
            if !known.is_successor && by_its_word < known.arrival.since {
                known.arrival = Arrival { address, since: by_its_word, believed_from: by_its_word };
            }
            return known.arrival;
        }
        let (is_successor, is_named) = (
            before.is_some(),
            tenant.map_or(before.as_ref().is_some_and(|it| it.is_named), |it| it.host == HostId::of(name)),
        );
        let is_doubted = !is_named
            && before.is_some_and(|it| {
                it.is_named || (it.arrival.since..it.arrival.believed_from).contains(&seen_at)
            });
        // An address can float away from a process and back.
        let since = if is_successor { seen_at } else { by_its_word };
        let arrival =
            Arrival { address, since, believed_from: if is_doubted { since + STALE_FOR } else { since } };
        self.0 = Some(Known { incarnation, arrival, seen_at, is_successor, is_named });
        arrival
    }

    /// No session with `address` that was opened by this time needs a check, if a lookup that began at `as_of` gave it.
    pub fn cleared_until(&self, address: SocketAddr, as_of: Instant) -> Option<Instant> {
        let Known { arrival, seen_at, .. } = self.0.as_ref()?;
        (arrival.address == dialled(address) && arrival.believed_from <= as_of).then_some(*seen_at)
    }

    /// When a name that was looked up at this time is due again.
    pub fn refresh_at(&self, looked_up_at: Instant) -> Instant {
        self.recheck_at(looked_up_at).unwrap_or(looked_up_at + REFRESH_AFTER)
    }

    /// The same, if a recent restart makes that sooner.
    pub fn recheck_at(&self, looked_up_at: Instant) -> Option<Instant> {
        let age = looked_up_at - self.0.as_ref().filter(|known| known.is_successor)?.arrival.since;
        (age / 4 < REFRESH_AFTER).then(|| looked_up_at + MIN_REFRESH_AFTER.max(age / 4))
    }
}
