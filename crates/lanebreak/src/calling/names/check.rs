//! Ties an address that was looked up to the process that had it then (rule S10).
//!
//! A lookup speaks only for a process that had the address before the lookup began. The express lane holds a call that would
//! leave in a session which has not been checked for that, and whoever gave the call its address gets a [`Check`]. What must stay true: a check is made and
//! answered with no lock held.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use lanebreak_proto::{Failure, Held, Incarnation, Refusal};

use crate::base::error::out_of_reach;
use crate::calling::found::Found;
use crate::lanes::express::{Check, Command, dialled};

/// A name whose address works is looked up again after this long.
const REFRESH_AFTER: Duration = Duration::from_secs(30);
/// A name's records may lag behind a restart. So it is then looked up after a quarter of the time since, but at least this.
const MIN_REFRESH_AFTER: Duration = Duration::from_millis(200);

/// A server's clock may gain `1 / DRIFT_PARTS` on ours.
const DRIFT_PARTS: u32 = 1_000;

impl Check {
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
            self.slot.set_backup(address);
        } else {
            self.slot.set_peer(Some(address));
        }
        let address = found.give_to(&self.slot, self.is_backup, lanes);
        self.slot.check_role(self.is_backup).map(|()| address)
    }

    /// The moment at which the server's clock showed `time` less than when the session was opened, or a later one.
    fn before_opening(&self, time: Duration) -> Instant {
        self.opened_at().checked_sub(time - time / DRIFT_PARTS).unwrap_or(self.opened_at())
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
}

/// Which lookups speak for a process, by the time at which they began.
#[derive(Clone, Copy)]
pub(crate) struct Arrival {
    pub address: SocketAddr,
    /// It is known to have had the address from then on.
    pub since: Instant,
    /// And from then on by its own word. That counts only if no lookup can tell, since an address can float away and back.
    pub claimed: Instant,
}

impl Occupant {
    /// Takes note of the process that a call is held for.
    pub fn meet(&mut self, check: &Check) -> Arrival {
        let (Held { peer: address, incarnation, address_age, .. }, seen_at) = (check.held, check.opened_at());
        let claimed = check.before_opening(address_age);
        let mut before = self.0.as_mut().filter(|known| known.arrival.address == address);
        if let Some(known) = before.take_if(|known| known.incarnation == incarnation) {
            (known.seen_at, known.arrival.since) =
                (known.seen_at.max(seen_at), known.arrival.since.min(seen_at));
            if !known.is_successor {
                known.arrival.claimed = known.arrival.claimed.min(claimed);
            }
            return known.arrival;
        }
        let is_false = before.as_ref().is_some_and(|known| claimed < known.seen_at);
        let arrival = Arrival { address, since: seen_at, claimed: if is_false { seen_at } else { claimed } };
        self.0 = Some(Known { incarnation, arrival, seen_at, is_successor: before.is_some() });
        arrival
    }

    /// Returns whether a process claims to be older than a lookup that began at `as_of`, and if so believes it from now on.
    pub fn take_its_word(&mut self, arrival: Arrival, as_of: Instant) -> bool {
        let is_older = arrival.claimed <= as_of;
        if let Some(known) = self.0.as_mut().filter(|it| is_older && it.arrival.since == arrival.since) {
            known.arrival.since = arrival.claimed;
        }
        is_older
    }

    /// No session with `address` that was opened by this time needs a check, if a lookup that began at `as_of` gave it.
    pub fn cleared_until(&self, address: SocketAddr, as_of: Instant) -> Option<Instant> {
        let Known { arrival, seen_at, .. } = self.0.as_ref()?;
        (arrival.address == dialled(address) && arrival.since <= as_of).then_some(*seen_at)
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
