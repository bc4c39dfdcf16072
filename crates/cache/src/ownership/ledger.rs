//! A server's view, which says whether it believes a value.
//!
//! Nothing is removed when a view takes keys away, since that would hold up every lookup. A value is judged by its date when
//! it is asked for. What must stay true: a value that is void is never believed again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::clock::Clock;
use super::messages::{Attestation, Attested, Claim, Kinship, MAX_SILENT, Status};
use super::view::View;
use super::{Fact, HANDOVER, LEASE, MAX_SERVERS, Permit, Query, Reply, Run, Seat, Stamp};
use crate::wire::is_immutable;

/// More than any merge leaves.
const MAX_FACTS: usize = 16 * MAX_SERVERS;
const MAX_VIEW_BYTES: usize = 4 << 20;

/// What a server knows of its cache. With its [`Dates`], this is all that a successor at its address needs in order to be a witness.
/// The seats are not part of it, since the successor may be meant for another cache.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Tenure {
    pub(super) view: Arc<View>,
    is_founder: bool,
}

impl Tenure {
    pub fn is_same(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.view, &other.view)
    }
}

/// See [`Status`].
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Dates {
    pub active_at: Stamp,
    pub removed_at: Stamp,
    pub skipped: Duration,
    /// When this server began, by its clock. A successor's clock runs on from its predecessor's.
    pub began: Stamp,
    /// The view has the facts of every list that this address has served since.
    pub remembers_since: Stamp,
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
    seats: Vec<Seat>,
    former_seats: Vec<Seat>,
    changed_at: Stamp,
    listed_at: Stamp,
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
        let mut ledger = Self { run, tenure, dates, ..Self::default() };
        ledger.clock.hear(dates.began, Duration::ZERO);
        ledger.hear_date(date, Duration::ZERO);
        ledger
    }

    /// When the clock jumps, what has happened stays as long ago as it was.
    fn hear_date(&mut self, date: Stamp, now: Duration) {
        let skipped = self.clock.hear(date, now);
        let dates = &mut self.dates;
        *dates = Dates {
            active_at: dates.active_at.later_by(skipped),
            removed_at: dates.removed_at.later_by(skipped),
            skipped: dates.skipped + skipped,
            began: dates.began.plus(skipped),
            remembers_since: dates.remembers_since.plus(skipped),
        };
        self.listed_at = self.listed_at.later_by(skipped);
    }

    /// The date of a value that is offered now.
    pub fn date_offer(&mut self, now: Duration) -> Stamp {
        self.offered_at = self.clock.tick(now);
        self.offered_at
    }

    /// For a delete of `key`, or with none, a clear. A seat that the view does not know of may have missed it.
    pub fn note_removal(&mut self, key: Option<&[u8]>, now: Duration) {
        let is_ours = |key| self.tenure.view.owner(key).is_some_and(|it| self.seats.contains(&it));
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
        // While a seat is spared no fact voids its values, but its keys are another's.
        let has_kept = |seat| view.floor(seat, key, view.date(&Fact::Listed(seat))) <= permit.checked_at;
        view.owner(key).is_some_and(|seat| self.seats.contains(&seat) && has_kept(seat))
    }

    /// Whether the holder of `permit` may delete `key`, or with none, every key. While the seats are as it found them, it knows
    /// every server that the removal must reach.
    pub fn allows_removal(&self, permit: Permit, key: Option<&[u8]>) -> bool {
        self.changed_at <= permit.checked_at
            || key.is_some_and(|key| !is_immutable(key) && self.allows(permit, key))
    }

    /// Whether any key may be removed, by a client that is about to change it elsewhere.
    pub fn is_spared(&self) -> bool {
        self.seats.iter().any(|&seat| self.tenure.view.spares(seat))
    }

    pub fn believes(&self, key: &[u8], stored: Stamp) -> bool {
        let (view, seats) = (&self.tenure.view, &self.seats);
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
            self.hear_date(query.date, now);
        }
        let (date, mut removals) = (self.clock.tick(now), Vec::new());
        let mut is_current = query.seen == Some((self.run, self.tenure.view.digest));
        if let Some(claim) = query.claim.filter(|_| is_current) {
            let entered = if may_change { self.enter(claim, date, now) } else { None };
            (is_current, removals) = (entered.is_some(), entered.unwrap_or_default());
        }
        if is_current && query.is_active && may_change {
            // Not the date of its arrival, which a pause of this server may have put off.
            self.dates.active_at = self.dates.active_at.max(query.date.min(date));
        }
        if let Some(attestation) = query.attestation.filter(|_| is_current) {
            self.hear(attestation, date, now);
        }
        let Tenure { view, is_founder } = &self.tenure;
        let status = Status {
            run: self.run,
            digest: view.digest,
            seats: self.seats.clone(),
            former_seats: self.former_seats.clone(),
            may_change,
            date,
            now,
            active_at: self.dates.active_at,
            removed_at: self.dates.removed_at,
            changed_at: self.changed_at,
            listed_at: self.listed_at,
            skipped: self.dates.skipped,
            remembers_for: date.since(self.dates.remembers_since),
            is_founder: *is_founder,
            handovers: self.handovers.iter().map(|(&seat, &ends)| (seat, ends)).collect(),
            attested: self.attested.clone(),
        };
        (Reply { status, view: query.wants_view.then(|| view.clone()) }, removals)
    }

    /// `None` if the claim is refused.
    fn enter(&mut self, claim: Claim, date: Stamp, now: Duration) -> Option<Vec<Removal>> {
        let Tenure { view: earlier, is_founder } = self.tenure.clone();
        // The facts must be later than the last store of any client that had yet to hear of the earlier view.
        if self.dates.active_at.since(claim.active_at) > HANDOVER - LEASE {
            return None;
        }
        let view = Arc::new(earlier.with(claim.lineage, &claim.changes));
        if view.facts.len() > MAX_FACTS || view.bytes > MAX_VIEW_BYTES || claim.seats.len() > MAX_SERVERS {
            return None;
        }
        // The view of another cache that it has only inherited is as good as none.
        let is_new = self.seats.is_empty() && (earlier.is_empty() || claim.kinship != Kinship::Continues);
        if !is_new {
            if claim.kinship != Kinship::Continues {
                (self.ordinary_floor, self.dates.remembers_since) = (date, date);
            }
            for seat in view.seats_changed_since(&earlier) {
                self.handovers.insert(seat, now + HANDOVER);
                self.changed_at = date;
                if earlier.lists(seat) {
                    self.attested.witness_left_at = now;
                }
            }
        }
        if view.listed != earlier.listed || self.seats.is_empty() {
            self.listed_at = date;
        }
        if !view.members().eq(earlier.members()) {
            (self.attested.unanimous, self.attested.undisputed) = Default::default();
        }
        if self.handovers.len() > MAX_FACTS {
            self.handovers.retain(|_, ends| *ends > now);
            self.attested.is_settled = false;
        }
        self.take_seats(claim.seats, &view, date);
        let mut removals = Vec::new();
        for &seat in self.seats.iter().chain(&self.former_seats) {
            self.floor = self.floor.max(view.date(&Fact::Cleared(seat)));
            removals.extend(view.deletes_missed_by(seat).map(|(key, date)| Removal::Key(key.into(), date)));
        }
        if Stamp::ZERO < self.offered_at && self.offered_at < self.floor {
            (removals, self.offered_at) = (vec![Removal::All], Stamp::ZERO);
        }
        let is_founder = claim.kinship == Kinship::Founds || is_founder && view.lineage == earlier.lineage;
        if is_new {
            (self.dates.removed_at, self.dates.remembers_since) = (Stamp::ZERO, self.dates.began);
        }
        (self.dates.active_at, self.dates.skipped) = (date, Duration::ZERO);
        self.tenure = Tenure { view, is_founder };
        Some(removals)
    }

    /// The immutable values of a seat that it gives up stay, for as long as the view notes which removals that seat misses.
    fn take_seats(&mut self, seats: Vec<Seat>, view: &View, date: Stamp) {
        let is_given_up = |seat: &Seat| !seats.contains(seat);
        if self.seats.iter().any(is_given_up) || seats.iter().any(|&seat| !view.keeps(seat)) {
            self.ordinary_floor = date;
        }
        self.former_seats.append(&mut self.seats);
        self.former_seats.retain(is_given_up);
        if self.former_seats.iter().any(|&seat| !view.has_dropped(seat)) {
            (self.floor, self.former_seats) = (date, Vec::new());
        }
        self.seats = seats;
    }

    fn hear(&mut self, attestation: Attestation, date: Stamp, now: Duration) {
        let Attested { watched, witnessed, unanimous, undisputed, is_settled, .. } = &mut self.attested;
        let as_of = attestation.as_of.min(now);
        let silent = &attestation.silent[..attestation.silent.len().min(MAX_SILENT)];
        *is_settled &= attestation.since <= watched.ends;
        for (coverage, since, silent) in [
            (&mut *watched, Some(attestation.since), &[][..]),
            (witnessed, Some(attestation.witnessed_since), silent),
            (unanimous, attestation.unanimous_since, &[]),
            (undisputed, attestation.undisputed_since, silent),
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
