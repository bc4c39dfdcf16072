//! For how long a client has watched the cache without a break, and with which list.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use super::Listed;
use crate::ownership::{HANDOVER, Member};

/// Its times are by the client's clock.
#[derive(Clone, Default)]
pub(super) struct Vigil {
    began: Duration,
    /// When the last pass that has ended had begun.
    looked_at: Option<Duration>,
    changed_at: Duration,
    /// The last change that may have given a server keys. One that only adds members does not.
    shrunk_at: Duration,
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
        if before.keys().any(|member| !self.addresses.contains_key(member)) {
            self.shrunk_at = now;
        }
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

    /// From when the list has given `member` all the keys that it gives it now.
    pub fn has_had_its_keys_since(&self, member: Member) -> Duration {
        let moved_at = self.addresses.get(&member).map_or(Duration::ZERO, |&(_, at)| at);
        self.began.max(self.shrunk_at).max(moved_at)
    }

    pub fn settles_at(&self, member: Member) -> Duration {
        self.has_had_its_keys_since(member).max(self.changed_at) + HANDOVER
    }
}
