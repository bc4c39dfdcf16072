//! Rule 6: a service may pass to servers that have never met the old ones, and back. Only a client that was open all the while can say that it has not.
//!
//! What must stay true: a key is changed at a server only after the service has given it to that one for a handover on end.
//! Every other server's listing has then had a break, or has lost the key.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::messages::Term;
use super::{LAPSE_AFTER, Listed, Member, Stamp};

/// A client's word that its members have given a server all the keys that it may hold.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Attestation {
    /// By the server's clock, and never later than the truth.
    pub as_of: Duration,
    /// For how long that had been so by then.
    pub has_lasted: Duration,
    /// The members have not changed at all for a handover.
    pub is_settled: bool,
}

/// The time for which a server has been listed without a break.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Spell {
    /// A service's clients want no older value.
    pub floor: Stamp,
    /// The last term in which it was attested for a handover on end, or 0.
    pub settled_in: Term,
}

/// A server's part. It removes nothing, so a stray client of a service costs a fixed list's clients no value.
#[derive(Clone, Default)]
pub(super) struct Listing {
    spell: Spell,
    began: Duration,
    ends: Duration,
    /// The end and the floor of the spell before. A client that could not reach this server may yet join the two.
    before: Option<(Duration, Stamp)>,
}

impl Listing {
    pub fn hear(
        &mut self,
        Attestation { as_of, has_lasted, is_settled }: Attestation,
        term: Term,
        stamp: Stamp,
        now: Duration,
    ) {
        let (began, ends) = (now.saturating_sub(has_lasted), as_of.min(now) + LAPSE_AFTER);
        if ends <= self.began {
            return;
        }
        if began >= self.ends {
            self.before = Some((self.ends, self.spell.floor));
            (self.spell, self.began) = (Spell { floor: stamp, settled_in: 0 }, began);
        } else if let Some((_, floor)) = self.before.take_if(|(ended, _)| began < *ended) {
            self.spell.floor = floor;
        }
        self.ends = self.ends.max(ends);
        if is_settled {
            self.spell.settled_in = term;
        }
    }

    pub fn spell(&self, stamp: Stamp, now: Duration) -> Spell {
        if now < self.ends { self.spell } else { Spell { floor: stamp, settled_in: 0 } }
    }
}

/// A client's part: since when it has run without a pause, with the same members at the same addresses.
#[derive(Clone, Default)]
pub struct Vigil {
    awake_since: Duration,
    changed_at: Duration,
    /// The last change that may have given a server keys. One that only adds members does not.
    shrunk_at: Duration,
    /// How many changes there have been since the last round began.
    changes: u32,
    ends: Duration,
    addresses: BTreeMap<Member, (Option<SocketAddr>, Duration)>,
}

impl Vigil {
    /// A client does this several times in each lease, and before each pass.
    pub fn keep(&mut self, has_same_members: bool, now: Duration) {
        if now >= self.ends {
            self.awake_since = now;
        }
        if !has_same_members {
            (self.changed_at, self.changes) = (now, self.changes.saturating_add(1));
        }
        self.ends = now + LAPSE_AFTER;
    }

    /// A name may be pointed elsewhere and back within one round.
    pub(super) fn note_moves(&mut self, listed: &[Listed], now: Duration) {
        for Listed { member, addresses, .. } in listed {
            let address = addresses.first().copied();
            self.addresses
                .get_mut(member)
                .filter(|known| known.0 != address)
                .into_iter()
                .for_each(|it| *it = (address, now));
        }
    }

    pub(super) fn note_addresses(&mut self, listed: &[Listed], now: Duration) {
        let stayed = listed.iter().filter(|it| self.addresses.contains_key(&it.member)).count();
        let has_grown = stayed == self.addresses.len() && stayed < listed.len();
        // Between two changes, the members may have been any others.
        if std::mem::take(&mut self.changes) > u32::from(has_grown) {
            self.shrunk_at = self.changed_at;
        }
        self.note_moves(listed, now);
        let noted = listed.iter().map(|it| {
            (
                it.member,
                self.addresses.get(&it.member).copied().unwrap_or((it.addresses.first().copied(), now)),
            )
        });
        self.addresses = noted.collect();
    }

    pub(super) fn since(&self, member: Member) -> Duration {
        self.has_had_its_keys_since(member).max(self.changed_at)
    }

    /// Those keys that the last round's members give it.
    pub(super) fn has_had_its_keys_since(&self, member: Member) -> Duration {
        let moved_at = self.addresses.get(&member).map_or(Duration::ZERO, |&(_, at)| at);
        self.awake_since.max(self.shrunk_at).max(moved_at)
    }
}

#[cfg(test)]
#[path = "listing_tests.rs"]
mod tests;
