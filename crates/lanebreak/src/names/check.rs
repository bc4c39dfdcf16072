//! Ties an address that was looked up to the process that had it then (rule S10).
//!
//! A lookup speaks only for a process that had the address before the lookup began. The express lane holds a call that would
//! leave for any other, and whoever gave the call its address gets a [`Check`]. What must stay true: a check is made and
//! answered with no lock held.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use lanebreak_proto::{Failure, Held, Incarnation, Refusal};

use crate::error::out_of_reach;
use crate::express::{Command, Partition, dialled};
use crate::found::Found;
use crate::slot::Slot;

/// A name whose address works is looked up again after this long.
const REFRESH_AFTER: Duration = Duration::from_secs(30);
/// A name's records may lag behind a restart. So it is then looked up after a quarter of the time since, but at least this.
const MIN_REFRESH_AFTER: Duration = Duration::from_millis(200);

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
            found.lookup.iter_mut().for_each(|(began_at, _)| *began_at = self.opened_at().max(*began_at));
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
pub(crate) struct Occupant {
    /// With the time from which it is known to have had the address.
    known: Option<(SocketAddr, Incarnation, Instant)>,
    /// It has followed another at that address.
    is_successor: bool,
}

impl Occupant {
    /// Returns the time from which the process that a call is held for has had its address.
    pub fn meet(&mut self, check: &Check) -> Instant {
        let Held { peer, incarnation, .. } = check.held;
        let since = match self.known {
            Some((address, known, since)) if (address, known) == (peer, incarnation) => {
                since.min(check.opened_at())
            }
            other => {
                self.is_successor = other.is_some_and(|(address, ..)| address == peer);
                check.opened_at()
            }
        };
        self.known = Some((peer, incarnation, since));
        since
    }

    pub fn is_successor(&self) -> bool {
        self.is_successor
    }

    pub fn is_known(&self) -> bool {
        self.known.is_some()
    }

    /// When a name that was looked up at this time is due again.
    pub fn refresh_at(&self, looked_up_at: Instant) -> Instant {
        let age = self.known.filter(|_| self.is_successor).map(|(.., since)| looked_up_at - since);
        looked_up_at + age.map_or(REFRESH_AFTER, |age| (age / 4).clamp(MIN_REFRESH_AFTER, REFRESH_AFTER))
    }
}
