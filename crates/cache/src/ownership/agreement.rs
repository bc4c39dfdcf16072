//! What one round has found: which keys its client may use, and where, for a lease.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use super::view::View;
use super::{Fact, LEASE, Member, Permit, Seat, Stamp};
use crate::wire::is_immutable;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Use {
    Read,
    Store,
    /// A delete or a clear.
    Remove,
}

/// Whether a use needs attestation.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Attesting {
    Required,
    Waived,
}

/// Why a key cannot be used. Each takes another round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Obstacle {
    /// Its server did not answer.
    Silent,
    /// The client's view, or some server's, gives it to another.
    Disputed,
    /// It is being handed over.
    HeldUntil(Duration),
}

/// Its times are by the client's clock.
#[derive(Clone, Debug, Default)]
pub struct Agreement {
    pub(super) asked_at: Duration,
    /// The members that answered.
    pub(super) standings: BTreeMap<Member, Standing>,
    /// The merged view, under the client's list.
    pub(super) ours: Arc<View>,
    /// The views of this cache's servers that differ from it.
    pub(super) others: Vec<Arc<View>>,
    /// Those of them that some member has.
    pub(super) members_others: Vec<Arc<View>>,
    /// The seats whose servers answered, with those that they had before.
    pub(super) reached: BTreeMap<Seat, (SocketAddr, Permit)>,
    /// The addresses that answered. Nobody reaches an earlier server there.
    pub(super) answering: BTreeSet<SocketAddr>,
    /// The seats that are being handed over, and until when.
    pub(super) handovers: BTreeMap<Seat, Duration>,
    /// From when a round would claim the client's view, if asked to. `None` if every server has it.
    pub(super) claimable_at: Option<Duration>,
    /// Every view of this cache has the removals that the round was to record.
    pub is_recorded: bool,
    /// Every view of this cache knows the seats that the client does.
    pub(super) has_same_seats: bool,
    /// The servers have not had the client's list before.
    pub(super) is_unclaimed: bool,
}

#[derive(Clone, Debug)]
pub(super) struct Standing {
    pub seat: Seat,
    pub former_seats: Vec<Seat>,
    pub permit: Permit,
    /// Its view is the client's, so it needs no help in judging its values.
    pub is_current: bool,
    /// It has a view of this cache.
    pub is_kin: bool,
    pub may_change: bool,
    /// Older values are not attested.
    pub attested_since: Stamp,
    pub settling: Option<Settling>,
}

/// The client of a service has yet to see its list for a handover, and so cannot rule out that another server is attested for a key.
#[derive(Clone, Debug)]
pub(super) struct Settling {
    pub until: Duration,
    /// Another client has ruled it out for the keys that none of these outbids the server for.
    pub newly_changed: Option<Vec<Seat>>,
}

impl Agreement {
    pub fn holds_at(&self, now: Duration) -> bool {
        now < self.asked_at + LEASE
    }

    /// Whether to have the servers take the client's view before a change.
    pub fn calls_for_a_claim(&self, is_disputed: bool, now: Duration) -> bool {
        (is_disputed || self.is_unclaimed) && self.claimable_at.is_some_and(|at| at <= now)
    }

    /// The permit for an operation that began at `began` to use `key` at `member`. No key stands for all of that member's.
    pub fn admit(
        &self,
        member: Member,
        key: Option<&[u8]>,
        (usage, attesting): (Use, Attesting),
        (began, now): (Duration, Duration),
    ) -> Result<Permit, Obstacle> {
        let standing = self.standings.get(&member).ok_or(Obstacle::Silent)?;
        let least = if attesting == Attesting::Required { standing.attested_since } else { Stamp::ZERO };
        let permit = Permit { floor: least, ..standing.permit };
        if let Some(key) = key.filter(|_| usage == Use::Read) {
            return Ok(Permit { floor: self.floor(standing, key, least, began)?, ..permit });
        }
        if !standing.may_change {
            // The server's policy gives the better reason.
            return Ok(Permit::default());
        }
        let disputes = |view: &View| match key {
            Some(key) => view.owner(key) != Some(standing.seat),
            None => view.digest != self.ours.digest && view.listed != self.ours.listed,
        };
        let is_silent = |seat| !self.reached.contains_key(&seat);
        if !standing.is_kin || self.views().any(disputes) || self.spared_with(key).any(is_silent) {
            return Err(Obstacle::Disputed);
        }
        // The owner's view must know every seat that the client will tell.
        if usage == Use::Remove && key.is_none_or(is_immutable) && !self.has_same_seats {
            return Err(Obstacle::Disputed);
        }
        if usage == Use::Store && key.is_some_and(is_immutable) {
            return Ok(permit);
        }
        let bid = |seat: &Seat| key.map(|key| seat.member.bid(key));
        let is_new = |it: &&Settling| {
            it.newly_changed
                .as_ref()
                .is_none_or(|seats| seats.iter().any(|it| bid(it) >= bid(&standing.seat)))
        };
        let settling = standing.settling.as_ref().filter(|_| attesting == Attesting::Required).filter(is_new);
        let end = self.end_of_handover(key).max(settling.map(|it| it.until));
        end.filter(|&end| end > now).map_or(Ok(permit), |end| Err(Obstacle::HeldUntil(end)))
    }

    /// The other servers at which a `key` that has been admitted at `owner` must be removed first.
    /// Those that cannot be told are given as the facts that must be recorded instead.
    pub fn copies(
        &self,
        owner: Member,
        key: Option<&[u8]>,
        usage: Use,
    ) -> (Vec<(Seat, SocketAddr, Permit)>, Vec<Fact>) {
        let mut seats: BTreeSet<Seat> = match key {
            Some(key) if !is_immutable(key) => self.spared_with(Some(key)).collect(),
            _ if usage == Use::Remove => self.ours.past_owners(key).collect(),
            _ => BTreeSet::new(),
        };
        // A clear goes to each member anyway.
        seats.retain(|&seat| key.is_some() || !self.ours.lists(seat));
        let (mut copies, mut missed) = (Vec::new(), Vec::new());
        let owner = self.standings.get(&owner).map(|it| it.permit.run);
        for seat in seats {
            match self.reached.get(&seat) {
                Some((_, permit)) if Some(permit.run) == owner => {}
                Some(&(address, permit)) => copies.push((seat, address, permit)),
                None if self.is_known_empty(seat) => {}
                None => missed.push(key.map_or(Fact::Cleared(seat), |key| Fact::Deleted(seat, key.into()))),
            }
        }
        (copies, missed)
    }

    /// Whether the seat is to be cleared of all that it can have taken.
    fn is_known_empty(&self, seat: Seat) -> bool {
        let dropped_at = self.ours.facts.get(&Fact::Dropped(seat));
        let cleared_at = self.ours.date(&Fact::Cleared(seat));
        self.others.is_empty() && dropped_at.is_some_and(|&at| cleared_at.since(at) > LEASE)
    }

    fn views(&self) -> impl Iterator<Item = &View> {
        self.others.iter().chain([&self.ours]).map(|view| &**view)
    }

    fn spared_with(&self, key: Option<&[u8]>) -> impl Iterator<Item = Seat> {
        self.views().flat_map(move |view| {
            view.spared.iter().copied().filter(move |&seat| key.is_none_or(|key| !view.outbids(seat, key)))
        })
    }

    /// The date before which a reader wants no value of `key`.
    fn floor(
        &self,
        standing: &Standing,
        key: &[u8],
        least: Stamp,
        began: Duration,
    ) -> Result<Stamp, Obstacle> {
        if standing.is_current && self.others.is_empty() {
            return Ok(least);
        }
        let (seat, floor) = (standing.seat, self.ours.floor(standing.seat, key, least));
        let takes_it =
            |view: &Arc<View>| view.has_dropped(seat) || view.keeps(seat) && view.outbids(seat, key);
        let is_elsewhere = self.members_others.iter().any(takes_it);
        // That view's clients may change the key at any time, so only a new look will do.
        if is_elsewhere && self.asked_at < began {
            return Err(Obstacle::HeldUntil(began));
        }
        if is_immutable(key) {
            let seats = standing.former_seats.iter().chain([&seat]);
            let removals = seats.flat_map(|&seat| [Fact::Cleared(seat), Fact::Deleted(seat, key.into())]);
            return Ok(removals.map(|fact| self.ours.date(&fact)).fold(floor, Stamp::max));
        }
        let floor = if standing.is_kin { floor } else { standing.permit.checked_at };
        Ok(if is_elsewhere { Stamp::MAX } else { floor })
    }

    /// When the last lease ends under which a silent server may be used for `key`.
    fn end_of_handover(&self, key: Option<&[u8]>) -> Option<Duration> {
        if self.handovers.is_empty() {
            return None;
        }
        let bid = |seat: &Seat| key.map(|key| seat.member.bid(key));
        let steady = || self.ours.listed.iter().filter(|it| !self.handovers.contains_key(it));
        let steady = key.and_then(|_| steady().max_by_key(|it| bid(it)));
        let least = steady.and_then(bid);
        let contenders = || self.handovers.iter().filter(|(seat, _)| bid(seat) >= least);
        let is_silent = |seat: &Seat| {
            !self.reached.contains_key(seat) && seat.address.is_none_or(|it| !self.answering.contains(&it))
        };
        let is_held = contenders().map(|(seat, _)| seat).chain(steady).any(is_silent);
        contenders().map(|(_, &ends)| ends).max().filter(|_| is_held)
    }
}
