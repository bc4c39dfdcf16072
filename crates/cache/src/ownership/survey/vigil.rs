//! For how long a client has watched the cache without a break, and with which list.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use super::Listed;
use crate::ownership::view::View;
use crate::ownership::{HANDOVER, MAX_SERVERS, Member, bound};

/// Its times are by the client's clock.
#[derive(Clone, Default)]
pub(super) struct Vigil {
    began: Duration,
    /// When the last pass that has ended had begun.
    looked_at: Option<Duration>,
    changed_at: Duration,
    /// The last change that may have given a server keys. One that only adds members does not.
    shrunk_at: Duration,
    /// When members left, oldest first, and when the last one did that has been forgotten.
    departures: VecDeque<(Duration, Member)>,
    forgotten_at: Duration,
    /// Where each member's name leads, and since when.
    addresses: BTreeMap<Member, (Option<SocketAddr>, Duration)>,
    /// From when the client has seen only one list, at the same addresses.
    pub unanimous_since: Duration,
}

impl Vigil {
    /// Returns whether the list or an address is new. A list that was missed between two passes did not last a handover.
    pub fn note_list(&mut self, listed: &[Listed], has_changed: bool, now: Duration) -> bool {
        let before = std::mem::take(&mut self.addresses);
        let mut is_new = has_changed || listed.len() != before.len();
        for Listed { member, addresses } in listed {
            let address = addresses.first().copied();
            let since = before.get(member).filter(|known| known.0 == address).map(|known| known.1);
            self.addresses.insert(*member, (address, since.unwrap_or(now)));
            is_new |= since.is_none();
        }
        if has_changed {
            self.changed_at = now;
        }
        for &member in before.keys().filter(|member| !self.addresses.contains_key(member)) {
            self.shrunk_at = now;
            self.departures.push_back((now, member));
        }
        let excess = self.departures.len().saturating_sub(bound(MAX_SERVERS));
        self.forgotten_at =
            self.departures.drain(..excess).next_back().map_or(self.forgotten_at, |(at, _)| at);
        if is_new {
            self.unanimous_since = now;
        }
        is_new
    }

    /// A key may have been handed over, changed and handed back unseen, if two looks are a handover apart.
    pub fn note_pass(&mut self, began: Duration, now: Duration) {
        if self.looked_at.replace(began).is_none_or(|last| now > last + HANDOVER) {
            self.interrupt(now);
        }
    }

    pub fn interrupt(&mut self, now: Duration) {
        (self.began, self.unanimous_since) = (now, now);
    }

    /// When the last member left that `view` lacks. A server with that view holds no value for the keys of those that it has.
    pub fn last_departure_beyond(&self, view: &View) -> Duration {
        let last = self.departures.iter().rfind(|&&(_, member)| view.seat_of(member).is_none());
        last.map_or(self.forgotten_at, |&(at, _)| at)
    }

    /// From when the client has watched with `member` in its list, at the address that it has now.
    pub fn has_listed_since(&self, member: Member) -> Duration {
        let moved_at = self.addresses.get(&member).map_or(Duration::ZERO, |&(_, at)| at);
        self.began.max(moved_at)
    }

    pub fn settles_at(&self, member: Member) -> Duration {
        self.has_listed_since(member).max(self.shrunk_at).max(self.changed_at) + HANDOVER
    }
}
