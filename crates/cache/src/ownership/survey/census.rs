//! What the answers to one pass amount to: which servers are of the client's cache, who has which seat, and the merged view.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use super::Listed;
use crate::ownership::merge::{Source, merge};
use crate::ownership::messages::Status;
use crate::ownership::view::{Digest, Facts, Lineage, View};
use crate::ownership::{Fact, Member, Seat, Stamp};

/// A server that has answered, and its view.
#[derive(Clone)]
pub(super) struct Answer {
    pub status: Status,
    pub view: Arc<View>,
    /// How far its clock is behind the latest of those that answered.
    pub lag: Duration,
}

impl Answer {
    /// Its view is its predecessor's, and no client has claimed it. So it holds no value.
    pub fn is_inherited(&self) -> bool {
        self.status.seats.is_empty() && !self.view.is_empty()
    }
}

#[derive(Clone, Default)]
pub(super) struct Census {
    /// The members that answered, each with its seat and the address at which it did.
    pub members: BTreeMap<Member, (Seat, SocketAddr)>,
    /// The servers of this cache that are no members, by their seats.
    pub former: BTreeMap<Seat, SocketAddr>,
    /// The views of this cache.
    pub sources: BTreeMap<Digest, Source>,
    pub ours: Arc<View>,
}

impl Census {
    /// `remembered` is the client's last merged view, whose facts no server may have any more. `news` are more facts.
    pub fn take(
        listed: &[Listed],
        answers: &BTreeMap<SocketAddr, Answer>,
        remembered: &Arc<View>,
        mut news: Vec<(Fact, Stamp)>,
        date: Stamp,
    ) -> Self {
        let mut members = BTreeMap::new();
        for &Listed { member, ref addresses } in listed {
            if let Some((&address, answer)) = addresses.first().and_then(|it| answers.get_key_value(it)) {
                // Clients may reach one server at different addresses.
                let own = answer.status.seats.iter().copied().find(|seat| seat.member == member);
                members.insert(member, (own.unwrap_or(Seat { member, address: Some(address) }), address));
            }
        }
        let lineages = lineages(listed, answers, remembered);
        let sources = sources(answers, &lineages);

        let runs = BTreeSet::from_iter(members.values().map(|(_, address)| answers[address].status.run));
        let (mut former, mut spared) = (BTreeMap::new(), BTreeSet::new());
        for (&address, Answer { status, view, .. }) in
            answers.iter().filter(|it| sources.contains_key(&it.1.view.digest))
        {
            for &seat in status.seats.iter().chain(&status.former_seats) {
                news.extend(view.deletes_missed_by(seat).map(|(_, date)| (Fact::CaughtUp(seat), date)));
            }
            for &seat in &status.seats {
                if !runs.contains(&status.run) {
                    former.insert(seat, address);
                    let is_dropped = sources.values().any(|it| it.view.has_dropped(seat));
                    spared.extend((view.keeps(seat) && !is_dropped).then_some(seat));
                }
            }
        }

        // A silent member stays where the others last knew it, so that clients need not agree on a dead server's address.
        let mut latest_first = Vec::from_iter(sources.values().cloned());
        latest_first.sort_by_key(|it| Reverse(it.active_at));
        let seat = |it: &Listed| {
            let hearsay = || latest_first.iter().find_map(|source| source.view.seat_of(it.member));
            let own = Seat { member: it.member, address: it.addresses.first().copied() };
            members.get(&it.member).map(|&(seat, _)| seat).or_else(hearsay).unwrap_or(own)
        };
        let seats = BTreeSet::from_iter(listed.iter().map(seat));
        let (spared, seats) = (Vec::from_iter(&spared - &seats), Vec::from_iter(seats));

        let is_unchanged = news.is_empty()
            && sources.keys().eq([&remembered.digest])
            && (&seats, &spared) == (&remembered.listed, &remembered.spared);
        if is_unchanged {
            return Self { members, former, sources, ours: remembered.clone() };
        }
        let first = runs.first().map(|&run| Lineage(run));
        let in_use = latest_first.iter().map(|it| it.view.lineage).min();
        let lineage = in_use.or(lineages.first().copied()).or(first).unwrap_or_default();
        redate_news(&mut latest_first, answers, remembered, date);
        latest_first.push(Source {
            view: remembered.clone(),
            active_at: Stamp::ZERO,
            removed_at: Stamp::ZERO,
        });
        Self {
            members,
            former,
            sources,
            ours: Arc::new(merge(lineage, &seats, &spared, &latest_first, news)),
        }
    }

    pub fn is_kin(&self, answer: &Answer) -> bool {
        self.sources.contains_key(&answer.view.digest)
    }

    /// The addresses of the seats that the members' views keep, and that those servers' views keep in turn.
    pub fn acquaintances(&self, answers: &BTreeMap<SocketAddr, Answer>) -> BTreeSet<SocketAddr> {
        let reached = BTreeMap::from_iter(self.reached());
        let (mut addresses, mut followed, mut views) = (BTreeSet::new(), BTreeSet::new(), vec![&self.ours]);
        while let Some(view) = views.pop() {
            let seats = view.listed.iter().chain(&view.spared);
            for address in seats.filter_map(|seat| reached.get(seat).copied().or(seat.address)) {
                addresses.insert(address);
                let answer =
                    answers.get(&address).filter(|it| self.is_kin(it) && followed.insert(it.view.digest));
                views.extend(answer.map(|it| &it.view));
            }
        }
        addresses
    }

    /// Each seat that a server of this cache has answered for.
    pub fn reached(&self) -> impl Iterator<Item = (Seat, SocketAddr)> {
        self.members.values().copied().chain(self.former.iter().map(|(&seat, &address)| (seat, address)))
    }
}

/// Those that are the client's cache. A member that has another is a server of another cache, at an address that is out of date.
fn lineages(
    listed: &[Listed],
    answers: &BTreeMap<SocketAddr, Answer>,
    remembered: &View,
) -> BTreeSet<Lineage> {
    let members = members_that_count(listed, answers, remembered);
    let names = BTreeSet::from_iter(listed.iter().map(|it| it.member));
    let views = BTreeMap::from_iter(members.iter().map(|(_, it)| (it.view.digest, &*it.view)));
    let shared = BTreeMap::from_iter(
        views.iter().map(|(&digest, view)| (digest, view.members().filter(|it| names.contains(it)).count())),
    );
    let is_all_ours = |view: &View| shared[&view.digest] == view.listed.len();
    let mut ours = BTreeSet::from_iter(views.values().filter(|it| is_all_ours(it)).map(|it| it.lineage));
    if remembered.is_empty() {
        // A restart may have been to give the server to another cache. And one that has just started is the likeliest stranger.
        let running = members.iter().map(|(_, it)| it).filter(|it| !it.is_inherited());
        ours.extend(
            running.max_by_key(|it| (shared[&it.view.digest], it.status.now)).map(|it| it.view.lineage),
        );
    } else {
        ours.insert(remembered.lineage);
    }

    // A client that reaches only servers with no view begins a lineage, though the cache had one.
    let kin =
        Vec::from_iter(views.values().copied().chain([remembered]).filter(|it| ours.contains(&it.lineage)));
    for view in views.values() {
        if kin.iter().any(|kin| view.members().all(|member| kin.seat_of(member).is_some())) {
            ours.insert(view.lineage);
        }
    }
    for (listed_as, answer @ Answer { status, view, .. }) in members {
        let seats = if answer.is_inherited() { &[listed_as][..] } else { &status.seats };
        if status.is_founder && seats.iter().any(|&seat| kin.iter().any(|kin| kin.keeps(seat))) {
            ours.insert(view.lineage);
        }
    }
    ours
}

/// The members whose views may bring a lineage into the client's cache.
///
/// A restart gives a server to another cache. So beside a cache that runs, an inherited view counts only if it was in use
/// while that cache already listed its server.
fn members_that_count<'a>(
    listed: &[Listed],
    answers: &'a BTreeMap<SocketAddr, Answer>,
    remembered: &View,
) -> Vec<(Seat, &'a Answer)> {
    let mut members = Vec::new();
    for &Listed { member, ref addresses } in listed {
        let answered = addresses.iter().filter_map(|&address| Some((address, answers.get(&address)?)));
        let with_view = answered.filter(|(_, answer)| !answer.view.is_empty());
        members.extend(with_view.map(|(address, answer)| (Seat { member, address: Some(address) }, answer)));
    }
    let mut running = BTreeMap::<Digest, (&View, Stamp)>::new();
    for &(_, Answer { status, view, lag }) in members.iter().filter(|(_, it)| !it.is_inherited()) {
        let (_, listed_at) = running.entry(view.digest).or_insert((view, Stamp::MAX));
        *listed_at = status.listed_at.later_by(*lag).min(*listed_at);
    }
    if !running.is_empty() || !remembered.is_empty() {
        members.retain(|&(seat, answer)| {
            let active_at = answer.status.active_at.later_by(answer.lag);
            !answer.is_inherited()
                || running.values().any(|&(view, listed_at)| view.lists(seat) && listed_at < active_at)
        });
    }
    members
}

fn sources(answers: &BTreeMap<SocketAddr, Answer>, lineages: &BTreeSet<Lineage>) -> BTreeMap<Digest, Source> {
    let mut sources = BTreeMap::new();
    for Answer { status, view, lag } in answers.values() {
        if !view.is_empty() && lineages.contains(&view.lineage) {
            let [active_at, removed_at] = [status.active_at, status.removed_at].map(|it| it.later_by(*lag));
            let source =
                sources.entry(view.digest).or_insert(Source { view: view.clone(), active_at, removed_at });
            source.active_at = source.active_at.max(active_at);
            source.removed_at = source.removed_at.max(removed_at);
        }
    }
    sources
}

/// A fact that some view lacks may have been dated by a clock that was behind. So it moves up by that clock's lag, to `date` at most.
fn redate_news(
    sources: &mut [Source],
    answers: &BTreeMap<SocketAddr, Answer>,
    remembered: &View,
    date: Stamp,
) {
    let mut lags = BTreeMap::<Digest, Duration>::new();
    for Answer { status, view, lag } in answers.values() {
        let most = lags.entry(view.digest).or_default();
        *most = status.skipped.saturating_add(*lag).max(*most);
    }
    let views =
        Vec::from_iter(sources.iter().map(|it| &*it.view).chain([remembered]).filter(|it| !it.is_empty()));
    let known_to_all = |fact: &Fact| views.iter().map(|view| view.date(fact)).min().unwrap_or_default();
    let facts = views.first().into_iter().flat_map(|view| view.facts.keys());
    let shared = Facts::from_iter(facts.map(|fact| (fact.clone(), known_to_all(fact))));
    for Source { view, .. } in sources {
        let lag = lags[&view.digest];
        let voids = |fact: &Fact| !matches!(fact, Fact::Listed(_) | Fact::CaughtUp(_));
        let is_news = |fact: &Fact, old: Stamp| old > shared.get(fact).copied().unwrap_or_default();
        let news = view.facts.iter().filter(|&(fact, &old)| voids(fact) && is_news(fact, old));
        let later = news.map(|(fact, &old)| (fact.clone(), Some(old.plus(lag).min(date).max(old))));
        *view = Arc::new(view.with(view.lineage, &later.collect()));
    }
}
