//! How views become one, under a client's list.
//!
//! What must stay true: the result voids every value that one of the views voids. A fact that is forgotten leaves a coarser one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::view::{Facts, Lineage, View};
use super::{Fact, MAX_SERVERS, Seat, Stamp, bound};

/// How many rivals are remembered, and how many dropped seats.
const MAX_FORMER: usize = MAX_SERVERS;
/// What the deletes that silent servers have missed may add to a view. Beyond it, such a server is cleared instead.
const MAX_DELETED_BYTES: usize = 512 << 10;
/// Roughly what one of them takes beside its key.
const DELETED_OVERHEAD_BYTES: usize = 32;

/// A view, and what the servers that have it say of themselves.
#[derive(Clone)]
pub(super) struct Source {
    pub view: Arc<View>,
    /// When a client that may change values last used its list.
    pub active_at: Stamp,
    /// When one of them last took a clear, or a delete of an immutable key.
    pub removed_at: Stamp,
}

pub(super) fn merge(
    lineage: Lineage,
    listed: &[Seat],
    spared: &[Seat],
    sources: &[Source],
    news: impl IntoIterator<Item = (Fact, Stamp)>,
) -> View {
    let mut facts = Facts::new();
    let mut add = |fact, date: Stamp| {
        let known = facts.entry(fact).or_default();
        *known = date.max(*known);
    };
    listed.iter().for_each(|&seat| add(Fact::Listed(seat), Stamp::ZERO));
    spared.iter().for_each(|&seat| add(Fact::Spared(seat), Stamp::ZERO));
    news.into_iter().for_each(|(fact, date)| add(fact, date));
    let mut seats = BTreeSet::from_iter(listed.iter().chain(spared).copied());
    seats.extend(sources.iter().flat_map(|source| source.view.past_owners(None)));

    for &Source { ref view, active_at, removed_at } in sources {
        for (fact, &date) in &view.facts {
            match *fact {
                Fact::Listed(seat) => {
                    add(Fact::Dropped(seat), active_at);
                    add(Fact::Rival(seat.member), active_at);
                }
                Fact::Spared(seat) => add(Fact::Dropped(seat), active_at),
                _ => add(fact.clone(), date),
            }
        }
        for &seat in listed {
            add(
                Fact::Listed(seat),
                if view.lists(seat) { view.date(&Fact::Listed(seat)) } else { active_at },
            );
        }
        for &seat in seats.iter().filter(|&&seat| !view.keeps(seat)) {
            add(Fact::Bypassed(seat), active_at);
            // Nobody could note what a seat had missed, if the view did not know of it.
            if !view.has_dropped(seat) {
                add(Fact::Cleared(seat), removed_at);
            }
        }
    }
    prune(&mut facts, listed, spared);
    if shorten(&mut facts) {
        prune(&mut facts, listed, spared);
    }
    (lineage, facts).into()
}

/// Takes out the facts that say nothing, or no more than another.
fn prune(facts: &mut Facts, listed: &[Seat], spared: &[Seat]) {
    let members = BTreeSet::from_iter(listed.iter().map(|seat| seat.member));
    let kept = BTreeSet::from_iter(listed.iter().chain(spared));
    let date_of = |fact| facts.get(&fact).copied().unwrap_or_default();
    let is_dropped = |seat: Seat| seat.address.is_some() && facts.contains_key(&Fact::Dropped(seat));
    let is_known = |seat| kept.contains(&seat) || is_dropped(seat);
    let matters = |fact: &Fact, date: Stamp| match *fact {
        Fact::Listed(_) | Fact::Spared(_) => true,
        Fact::Dropped(seat) => is_dropped(seat) && !kept.contains(&seat),
        _ if date == Stamp::ZERO => false,
        // A seat that is listed again is bypassed up to then.
        Fact::Bypassed(seat) => kept.contains(&seat),
        Fact::Rival(member) => !members.contains(&member) && date > date_of(Fact::Horizon),
        Fact::Horizon => true,
        Fact::Cleared(seat) | Fact::CaughtUp(seat) => is_known(seat),
        Fact::Deleted(seat, _) => {
            is_known(seat) && date > date_of(Fact::Cleared(seat)).max(date_of(Fact::CaughtUp(seat)))
        }
    };
    let kept_facts = facts.iter().filter(|&(fact, &date)| matters(fact, date));
    *facts = kept_facts.map(|(fact, &date)| (fact.clone(), date)).collect();
}

/// Keeps the facts within their bounds, and returns whether they had passed one.
fn shorten(facts: &mut Facts) -> bool {
    let (mut rivals, mut dropped) = (Vec::new(), Vec::new());
    let mut deletes = BTreeMap::<Seat, (usize, Stamp)>::new();
    for (fact, &date) in &*facts {
        match fact {
            Fact::Rival(_) => rivals.push(date),
            Fact::Dropped(seat) => dropped.push((date, *seat)),
            Fact::Deleted(seat, key) => {
                let (bytes, latest) = deletes.entry(*seat).or_default();
                (*bytes, *latest) = (*bytes + key.len() + DELETED_OVERHEAD_BYTES, date.max(*latest));
            }
            _ => {}
        }
    }
    rivals.sort_unstable();
    dropped.sort_unstable();
    let mut deletes = Vec::from_iter(deletes);
    // A member is the last to be cleared.
    deletes.sort_by_key(|&(seat, (bytes, _))| (facts.contains_key(&Fact::Dropped(seat)), bytes));

    let mut has_shortened = false;
    if let Some(&date) = rivals.iter().rev().nth(bound(MAX_FORMER)) {
        facts.insert(Fact::Horizon, date);
        has_shortened = true;
    }
    for &(_, seat) in dropped.iter().rev().skip(bound(MAX_FORMER)) {
        facts.remove(&Fact::Dropped(seat));
        has_shortened = true;
    }
    let mut total_bytes = 0;
    for (seat, (bytes, latest)) in deletes {
        total_bytes += bytes;
        if total_bytes > bound(MAX_DELETED_BYTES) {
            facts.insert(Fact::Cleared(seat), latest);
            has_shortened = true;
        }
    }
    has_shortened
}
