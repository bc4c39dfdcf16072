//! A server's view, which says whether it believes a value.
//!
//! Nothing is removed when a view takes keys away, since that would hold up every lookup. A value is judged by its date when
//! it is asked for. What must stay true: a value that is void is never believed again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::clock::Clock;
use super::coverage::Coverage;
use super::messages::{Attestation, Attested, Claim, Kinship, MAX_SILENT, Status};
use super::view::View;
use super::{Fact, HANDOVER, LEASE, MAX_SERVERS, Permit, Query, Reply, Run, Seat, Stamp};
use crate::wire::is_immutable;

/// More than any merge leaves.
const MAX_FACTS: usize = 16 * MAX_SERVERS;
const MAX_VIEW_BYTES: usize = 4 << 20;

/// A server's place in its cache. With its [`Dates`], this is all that a successor at its address needs in order to be a witness.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Tenure {
    pub(super) view: Arc<View>,
    seats: Vec<Seat>,
    /// The view has the facts of every list that this address has served since.
    remembers_since: Stamp,
}

impl Tenure {
    pub fn is_same(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.view, &other.view)
    }
}

/// See [`Source`](super::merge::Source).
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Dates {
    pub active_at: Stamp,
    pub removed_at: Stamp,
}

/// What a server must remove, since it had missed a delete or a clear.
pub enum Removal {
    /// Its value, if that is older.
    Key(Box<[u8]>, Stamp),
    All,
}

/// Its methods take the time `now` since the server began.
#[derive(Clone, Default)]
pub struct Ledger {
    run: Run,
    clock: Clock,
    pub tenure: Tenure,
    pub dates: Dates,
    is_founder: bool,
    is_inherited: bool,
    changed_at: Stamp,
    offered_at: Stamp,
    /// Older values are void, whatever later views say.
    floor: Stamp,
    /// So are older ordinary ones.
    ordinary_floor: Stamp,
    handovers: BTreeMap<Seat, Duration>,
    attested: Attested,
}

impl Ledger {
    /// `date` is by the wall clock. That orders events only between servers that no client has connected.
    pub fn new(run: Run, date: Stamp, (tenure, dates): (Tenure, Dates)) -> Self {
        let mut clock = Clock::default();
        clock.hear(date.max(dates.active_at).max(dates.removed_at), Duration::ZERO);
        Self { run, clock, is_inherited: !tenure.view.is_empty(), tenure, dates, ..Self::default() }
    }

    /// The date of a value that is offered now.
    pub fn date_offer(&mut self, now: Duration) -> Stamp {
        self.offered_at = self.clock.tick(now);
        self.offered_at
    }

    /// For a delete of `key`, or with none, a clear. A seat that the view does not know of may have missed it.
    pub fn note_removal(&mut self, key: Option<&[u8]>, now: Duration) {
        let is_ours = |key| self.tenure.view.owner(key).is_some_and(|it| self.tenure.seats.contains(&it));
        if key.is_none_or(|key| is_immutable(key) && is_ours(key)) {
            self.dates.removed_at = self.clock.tick(now);
        }
    }

    pub fn is_meant_by(&self, permit: Permit) -> bool {
        permit.run == self.run
    }

    /// Whether the holder of `permit` may change `key`.
    pub fn allows(&self, permit: Permit, key: &[u8]) -> bool {
        let view = &self.tenure.view;
        let has_kept = |seat| view.floor(seat, key, permit.checked_at) == permit.checked_at;
        view.owner(key).is_some_and(|seat| self.tenure.seats.contains(&seat) && has_kept(seat))
    }

    /// Whether the holder of `permit` may delete `key`, or with none, every key. While the seats are as it found them, it knows
    /// every server that the removal must reach.
    pub fn allows_removal(&self, permit: Permit, key: Option<&[u8]>) -> bool {
        self.changed_at <= permit.checked_at
            || key.is_some_and(|key| !is_immutable(key) && self.allows(permit, key))
    }

    /// Whether any key may be removed, by a client that is about to change it elsewhere.
    pub fn is_spared(&self) -> bool {
        self.tenure.seats.iter().any(|&seat| self.tenure.view.spares(seat))
    }

    pub fn believes(&self, key: &[u8], stored: Stamp) -> bool {
        let Tenure { view, seats, .. } = &self.tenure;
        let has_kept = |&seat: &Seat| {
            let is_still_ours = stored > self.changed_at || view.keeps(seat) && !view.outbids(seat, key);
            is_still_ours && view.floor(seat, key, stored) == stored
        };
        let seat = || seats.iter().max_by_key(|seat| seat.member.bid(key));
        stored >= self.floor
            && (is_immutable(key) || stored >= self.ordinary_floor && seat().is_none_or(has_kept))
    }

    pub fn answer(&mut self, query: Query, may_change: bool, now: Duration) -> (Reply, Vec<Removal>) {
        if may_change {
            self.clock.hear(query.date, now);
        }
        let (date, mut removals) = (self.clock.tick(now), Vec::new());
        let mut is_current = query.seen == Some((self.run, self.tenure.view.digest));
        if let Some(claim) = query.claim.filter(|_| is_current) {
            let entered = if may_change { self.enter(claim, date, now) } else { None };
            (is_current, removals) = (entered.is_some(), entered.unwrap_or_default());
        }
        if is_current && query.is_active && may_change {
            // Not the date of its arrival, which a pause of this server may have put off.
            (self.dates.active_at, self.is_inherited) =
                (self.dates.active_at.max(query.date.min(date)), false);
        }
        if let Some(attestation) = query.attestation.filter(|_| is_current) {
            self.hear(attestation, date, now);
        }
        let Tenure { view, seats, remembers_since } = &self.tenure;
        let status = Status {
            run: self.run,
            digest: view.digest,
            seats: seats.clone(),
            may_change,
            date,
            now,
            active_at: self.dates.active_at,
            removed_at: self.dates.removed_at,
            changed_at: self.changed_at,
            remembers_for: if view.is_empty() { now } else { date.since(*remembers_since) },
            is_founder: self.is_founder,
            is_inherited: self.is_inherited,
            handovers: self.handovers.iter().map(|(&seat, &ends)| (seat, ends)).collect(),
            attested: self.attested.clone(),
        };
        (Reply { status, view: query.wants_view.then(|| view.clone()) }, removals)
    }

    /// `None` if the claim is refused.
    fn enter(&mut self, claim: Claim, date: Stamp, now: Duration) -> Option<Vec<Removal>> {
        let Tenure { view: earlier, seats: earlier_seats, mut remembers_since } = self.tenure.clone();
        // The facts must be later than the last store of any client that had yet to hear of the earlier view.
        if self.dates.active_at.since(claim.active_at) > HANDOVER - LEASE {
            return None;
        }
        let view = Arc::new(earlier.with(claim.lineage, &claim.changes));
        if view.facts.len() > MAX_FACTS || view.bytes > MAX_VIEW_BYTES || claim.seats.len() > MAX_SERVERS {
            return None;
        }
        if earlier.is_empty() {
            remembers_since = date.minus(now);
        } else {
            if claim.kinship != Kinship::Continues {
                (self.ordinary_floor, remembers_since) = (date, date);
            }
            for seat in view.seats_changed_since(&earlier) {
                self.handovers.insert(seat, now + HANDOVER);
                self.changed_at = date;
                if earlier.lists(seat) {
                    self.attested.witness_left_at = now;
                }
            }
        }
        if view.listed != earlier.listed {
            self.attested.unanimous = Coverage::default();
        }
        if self.handovers.len() > MAX_FACTS {
            self.handovers.retain(|_, ends| *ends > now);
            self.attested.is_settled = false;
        }
        // What a seat has missed is told only to the server that has it.
        if earlier_seats.iter().any(|seat| !claim.seats.contains(seat)) {
            self.floor = date;
        }
        let mut removals = Vec::new();
        for &seat in &claim.seats {
            self.floor = self.floor.max(view.date(&Fact::Cleared(seat)));
            removals.extend(view.deletes_missed_by(seat).map(|(key, date)| Removal::Key(key.into(), date)));
            if !view.keeps(seat) {
                self.ordinary_floor = date;
            }
        }
        if Stamp::ZERO < self.offered_at && self.offered_at < self.floor {
            (removals, self.offered_at) = (vec![Removal::All], Stamp::ZERO);
        }
        self.is_founder =
            claim.kinship == Kinship::Founds || self.is_founder && view.lineage == earlier.lineage;
        (self.dates.active_at, self.is_inherited) = (date, false);
        self.tenure = Tenure { view, seats: claim.seats, remembers_since };
        Some(removals)
    }

    fn hear(&mut self, attestation: Attestation, date: Stamp, now: Duration) {
        let Attested { watched, witnessed, unanimous, is_settled, .. } = &mut self.attested;
        let (as_of, silent) = (attestation.as_of.min(now), &attestation.silent);
        *is_settled &= attestation.since <= watched.ends;
        for (coverage, since, silent) in [
            (&mut *watched, Some(attestation.since), &[][..]),
            (witnessed, Some(attestation.witnessed_since), &silent[..silent.len().min(MAX_SILENT)]),
            (unanimous, attestation.unanimous_since, &[]),
        ] {
            if let Some(since) = since.map(|since| since.min(now)) {
                coverage.cover(since, date.minus(now - since), as_of, silent);
            }
        }
        if attestation.is_settled && as_of >= watched.began() {
            *is_settled = true;
            self.handovers.retain(|_, ends| *ends > now);
        }
    }
}
