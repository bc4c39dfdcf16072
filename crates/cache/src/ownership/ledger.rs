//! A server's record of views, which says whether it believes a value.
//!
//! Nothing is removed when a view takes keys away, since that would hold up every lookup. A value is judged by its stamp when
//! it is asked for. What must stay true: a value that has been forgotten is never believed again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::listing::Listing;
use super::messages::{MAX_VIEWS, Record, Status, Term, Testimony, Update, Version};
use super::view::Seat;
use super::{LAPSE_AFTER, LEASE, MAX_SERVERS, Member, Permit, Query, Reply, Run, Stamp, View};
use crate::wire::is_immutable;

/// Each new client fetches them, so a large cache remembers fewer views, but at least two.
const MAX_SEATS_IN_VIEWS: usize = 1_024;
/// Beyond either, the values from before the oldest cut are forgotten. They bound the work of a lookup.
const MAX_CUTS: usize = 64;
const MAX_RIVALS: usize = 2 * MAX_SERVERS;
/// How many former members' terms are remembered, so that one which returns brings no old news.
const MAX_FORMER_MEMBERS: usize = 64;

#[derive(Clone)]
pub struct Ledger {
    version: Version,
    views: Vec<(View, Duration)>,
    /// With the stamp at which each was last heard.
    heard: BTreeMap<Run, (Term, Stamp)>,
    left_behind: BTreeSet<Run>,
    /// Older values are forgotten.
    floor: Stamp,
    /// Older values are hidden for good, since a witness left before it had answered.
    witnessed_since: Stamp,
    /// Oldest first.
    cuts: Vec<Cut>,
    doubts: BTreeMap<Run, Doubt>,
    is_replaceable: bool,
    lease_ends: Duration,
    listing: Listing,
    /// When it was last spared. It has kept its keys, but others may have had them since.
    spared_at: Stamp,
}

/// Of the values from before `at`, those are forgotten for whose keys a rival outbids all of this server's names.
#[derive(Clone)]
struct Cut {
    at: Stamp,
    names: Vec<Member>,
    rivals: BTreeSet<Member>,
}

/// The values from before `at` are hidden until the witness has answered later than `since`.
#[derive(Clone)]
struct Doubt {
    at: Stamp,
    since: Duration,
}

impl Ledger {
    pub fn new(run: Run) -> Self {
        let (views, heard, left_behind, floor, cuts, doubts, is_replaceable, lease_ends) = Default::default();
        let version = Version { run, term: 0, revision: 0 };
        Self {
            version,
            views,
            heard,
            left_behind,
            floor,
            cuts,
            doubts,
            is_replaceable,
            lease_ends,
            listing: Listing::default(),
            spared_at: Stamp::default(),
            witnessed_since: Stamp::default(),
        }
    }

    pub fn is_meant_by(&self, permit: Permit) -> bool {
        permit.run == self.version.run
    }

    /// Whether the holder of `permit` may change `key`, or with none, every key.
    pub fn allows(&self, permit: Permit, key: Option<&[u8]>) -> bool {
        let owns = |key| self.views.last().and_then(|(view, _)| view.owner(key)?.run()) == Some(permit.run);
        self.is_meant_by(permit)
            && key.is_none_or(owns)
            && permit.checked_at >= self.spared_at.max(self.witnessed_since)
            && self.has_kept(key, permit.checked_at)
    }

    /// Whether the holder of `permit` may remove any key, since it is about to change that elsewhere.
    pub fn is_spared_by(&self, permit: Permit) -> bool {
        self.is_meant_by(permit) && self.is_spared()
    }

    pub fn believes(&self, key: &[u8], stored: Stamp) -> bool {
        let is_witnessed =
            || stored >= self.witnessed_since && self.doubts.values().all(|doubt| stored >= doubt.at);
        self.has_kept(Some(key), stored) && (is_immutable(key) || is_witnessed())
    }

    /// No value from before this is ever believed again.
    pub fn floor(&self) -> Stamp {
        self.floor
    }

    /// `stamp` is later than that of every value and ticket so far.
    pub fn answer(&mut self, query: Query, may_change: bool, stamp: Stamp, now: Duration) -> Reply {
        self.is_replaceable |= query.is_replaceable;
        if query.seen.is_some_and(|seen| (seen.run, seen.term) == (self.version.run, self.version.term)) {
            query.attestation.into_iter().for_each(|it| self.listing.hear(it, self.version.term, stamp, now));
            if query.renews && !self.is_spared() && !self.has_lapsed(now) {
                self.lease_ends = now + LAPSE_AFTER;
            }
            if let Some(Testimony { as_of, present, update }) = query.testimony
                && (may_change || update.is_none())
                && now.saturating_sub(as_of) < LEASE
            {
                let as_of = as_of.min(now);
                self.call_the_roll(&present, as_of, stamp, now);
                update.into_iter().for_each(|update| self.update(update, &present, as_of, stamp, now));
            }
        }
        let status = Status {
            version: self.version,
            stamp,
            now,
            has_lapsed: self.has_lapsed(now),
            spell: self.listing.spell(stamp, now),
            may_change,
        };
        Reply { status, record: (query.seen != Some(self.version)).then(|| self.record()) }
    }

    fn has_lapsed(&self, now: Duration) -> bool {
        (self.is_replaceable || self.is_spared()) && !self.views.is_empty() && now >= self.lease_ends
    }

    fn is_spared(&self) -> bool {
        self.views.last().is_some_and(|(view, _)| view.spares(self.version.run))
    }

    fn has_kept(&self, key: Option<&[u8]>, since: Stamp) -> bool {
        let takes = |cut: &Cut| match key {
            Some(key) => {
                let ours = cut.names.iter().map(|name| name.bid(key)).max();
                cut.rivals.iter().any(|rival| Some(rival.bid(key)) >= ours)
            }
            None => true,
        };
        since >= self.floor && !self.cuts.iter().rev().take_while(|cut| cut.at > since).any(takes)
    }

    fn witnesses(&self) -> BTreeSet<Run> {
        let seated = self.views.last().into_iter().flat_map(|(view, _)| view.runs());
        seated.filter(|&run| run != self.version.run).collect()
    }

    /// Rule 4.
    fn call_the_roll(&mut self, present: &BTreeSet<Run>, as_of: Duration, stamp: Stamp, now: Duration) {
        let (absent, has_lapsed) = (&self.witnesses() - present, self.has_lapsed(now));
        let awaited = Vec::from_iter(self.doubts.keys().copied());
        self.doubts.retain(|run, doubt| !present.contains(run) || as_of < doubt.since);
        if has_lapsed {
            self.doubts.extend(absent.iter().map(|&run| (run, Doubt { at: stamp, since: now })));
        }
        if has_lapsed || absent.is_empty() {
            self.lease_ends = self.lease_ends.max(as_of + LAPSE_AFTER);
        }
        self.version.revision += u64::from(!self.doubts.keys().eq(&awaited));
    }

    /// Rule 2.
    fn update(
        &mut self,
        Update { news, heard, enter }: Update,
        present: &BTreeSet<Run>,
        as_of: Duration,
        stamp: Stamp,
        now: Duration,
    ) {
        self.version.revision += 1;
        if news.has_gaps {
            self.floor = stamp;
        }
        news.views.iter().for_each(|view| self.cut(view, stamp));
        for (run, term) in heard {
            let known = self.heard.entry(run).or_default();
            *known = (known.0.max(term), stamp);
        }
        if let Some(view) = enter {
            let is_another_cache = |ours: &View| ours.lineage != view.lineage && !ours.is_part_of(&view);
            if self.views.last().is_some_and(|(ours, _)| is_another_cache(ours)) {
                self.floor = stamp;
            }
            if view.spares(self.version.run) {
                self.spared_at = stamp;
            }
            self.cut(&view, stamp);
            self.views.push((view, now));
            self.version.term += 1;
            self.left_behind.extend(self.heard.keys());
            self.lease_ends = self.lease_ends.max(as_of + LAPSE_AFTER);
        }
        self.left_behind.retain(|run| !present.contains(run));
        self.trim();
    }

    fn cut(&mut self, view: &View, at: Stamp) {
        // Whoever could not reach this server has changed none of its keys.
        let held = |member| self.views.last().and_then(|(ours, _)| ours.seat(member)?.run());
        let spared = if view.spares(self.version.run) { &view.spared[..] } else { &[] };
        let (ours, theirs): (Vec<_>, Vec<_>) = (view.seats.iter().chain(spared))
            .partition(|seat| seat.run().or_else(|| held(seat.member)) == Some(self.version.run));
        let members = |seats: Vec<&Seat>| Vec::from_iter(seats.iter().map(|seat| seat.member));
        let cut = Cut { at, names: members(ours), rivals: members(theirs).into_iter().collect() };
        if cut.names.is_empty() {
            self.floor = at;
        }
        for older in self.cuts.iter_mut().filter(|older| older.names == cut.names) {
            older.rivals.retain(|rival| !cut.rivals.contains(rival));
        }
        self.cuts.push(cut);
        self.cuts.retain(|cut| !cut.rivals.is_empty() && cut.at > self.floor);
        while self.cuts.len() > super::bound(MAX_CUTS)
            || self.cuts.iter().map(|it| it.rivals.len()).sum::<usize>() > MAX_RIVALS
        {
            self.floor = self.cuts.remove(0).at;
        }
    }

    fn trim(&mut self) {
        let seats = |views: &[(View, Duration)]| {
            views.iter().map(|(view, _)| view.seated_or_spared().count()).sum::<usize>()
        };
        while self.views.len() > super::bound(MAX_VIEWS)
            || self.views.len() > 2 && seats(&self.views) > MAX_SEATS_IN_VIEWS
        {
            self.views.remove(0);
        }
        let witnesses = self.witnesses();
        // Nobody will ask a witness that has left.
        for (_, doubt) in self.doubts.extract_if(.., |run, _| !witnesses.contains(run)) {
            self.witnessed_since = self.witnessed_since.max(doubt.at);
        }
        let former = self.heard.iter().filter(|(run, _)| !witnesses.contains(run));
        let latest_first = BTreeSet::from_iter(former.map(|(&run, &(_, at))| (at, run))).into_iter().rev();
        for (_, run) in latest_first.skip(super::bound(MAX_FORMER_MEMBERS)) {
            self.heard.remove(&run);
            self.left_behind.remove(&run);
        }
    }

    fn record(&self) -> Record {
        Record {
            views: self.views.clone(),
            heard: self.heard.iter().map(|(&run, &(term, _))| (run, term)).collect(),
            left_behind: self.left_behind.clone(),
            awaited: self.doubts.keys().copied().collect(),
        }
    }
}
