//! A client's part: it asks every server that it knows of, and tells each what the others have said.
//!
//! A *round* is made of *passes*, each of which asks all of them at once. It ends with a pass that finds no new server, no new term
//! and nothing to tell, so its answers were all true at one moment. Usually that is the first.

mod known;
mod outcome;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use self::known::Known;
use super::listing::{Attestation, Vigil};
use super::messages::{News, Record, Term, Testimony, Update};
use super::view::{Lineage, Seat};
use super::{Agreement, HANDOVER, HEARTBEAT, LEASE, Member, Query, Reply, Run, View};

/// Only other clients' claims can make a round this long.
const MAX_PASSES: u64 = 16;

/// A member that is silent for this long loses its seat, so that the others no longer need it as a witness.
const UNSEAT_AFTER: Duration = HEARTBEAT.saturating_mul(3);

/// A member, as the client's list or service has it.
#[derive(Clone, Debug)]
pub struct Listed {
    pub member: Member,
    /// Calls go to the first. Other clients' may go to the others.
    pub addresses: Vec<SocketAddr>,
    /// See [`Query::is_replaceable`].
    pub is_replaceable: bool,
}

/// Whom to ask. An address that is not a member's may have passed to a server of another cache, so only one run counts there.
type Parties = BTreeMap<SocketAddr, Option<Run>>;

/// What a client remembers between rounds.
#[derive(Clone, Default)]
pub struct Survey {
    /// A fixed list attests too, but needs no attestation.
    is_of_service: bool,
    vigil: Vigil,
    known: BTreeMap<Run, Known>,
    /// The last round's members, and those that had yet to hear that they are none.
    parties: Parties,
    /// The last view that this client claimed, or found every server in.
    claimed: Option<View>,
    silent_since: BTreeMap<Member, Duration>,
    passes: u64,
}

#[derive(Clone)]
pub struct Round {
    listed: Vec<Listed>,
    /// The client is about to change values.
    wants_claim: bool,
    is_claiming: bool,
    /// All that have been asked.
    parties: Parties,
    answering: BTreeMap<SocketAddr, Run>,
    /// Those that have had a renewal or testimony.
    confirmed: BTreeSet<Run>,
    /// Those that have been found in the client's view. One that leaves it again was claimed by another client, which stands.
    entered: BTreeSet<Run>,
    view: View,
    first_pass: u64,
    began: Duration,
    pass_began: Duration,
}

pub enum Step {
    Ask(Vec<(SocketAddr, Query)>),
    Done(Agreement),
}

/// What one server has yet to hear.
#[derive(Default)]
struct Tidings {
    news: News,
    /// Those that the news comes from, with their terms.
    tellers: BTreeMap<Run, Term>,
}

impl Survey {
    pub fn new(is_of_service: bool) -> Self {
        Self { is_of_service, ..Self::default() }
    }

    /// See [`Vigil::keep`].
    pub fn keep_vigil(&mut self, has_same_members: bool, now: Duration) {
        self.vigil.keep(has_same_members, now);
    }

    /// Takes the members' addresses as they are amid a round.
    pub fn note_moves(&mut self, listed: &[Listed], now: Duration) {
        self.vigil.note_moves(listed, now);
    }

    pub fn begin(&mut self, listed: Vec<Listed>, wants_claim: bool, now: Duration) -> (Round, Step) {
        self.vigil.note_addresses(&listed, now);
        let mut parties = self.parties.clone();
        parties.extend(listed.iter().flat_map(|it| &it.addresses).map(|&address| (address, None)));
        let answering = self.parties.iter().filter_map(|(&address, &run)| Some((address, run?))).collect();
        let mut round = Round {
            listed,
            wants_claim,
            is_claiming: false,
            parties,
            answering,
            confirmed: BTreeSet::new(),
            entered: BTreeSet::new(),
            view: View::default(),
            first_pass: self.passes,
            began: now,
            pass_began: now,
        };
        let addresses = Vec::from_iter(round.parties.keys().copied());
        let step = self.ask(&mut round, addresses, BTreeMap::new(), now);
        (round, step)
    }

    /// Takes the replies to a pass. Whoever gave none is not asked again in this round.
    pub fn hear(&mut self, round: &mut Round, replies: Vec<(SocketAddr, Reply)>, now: Duration) -> Step {
        self.passes += 1;
        if self.passes - round.first_pass > MAX_PASSES {
            return Step::Done(Agreement::default());
        }
        round.answering.clear();
        let (members, mut others): (Vec<_>, _) =
            replies.into_iter().partition(|(at, _)| round.parties[at].is_none());
        let mut has_changed = self.note(round, members, now);
        let silent = round.listed.iter().filter(|it| it.is_replaceable && round.holder(it).is_none());
        let since = |member| self.silent_since.get(&member).copied().unwrap_or(round.pass_began);
        self.silent_since = silent.map(|it| (it.member, since(it.member))).collect();
        let lineage = self.lineage(round);
        let earlier = std::mem::take(&mut round.view);
        round.view = self.view(round, lineage);
        others.retain(|(address, reply)| self.counts(round, *address, reply));
        has_changed |= self.note(round, others, now);
        // Those may know who has a silent member's name.
        round.view = self.view(round, lineage);
        if round.view != earlier {
            round.entered.clear();
        }
        let tidings =
            BTreeMap::from_iter(self.present().map(|it| (it.run(), self.tidings_for(it, &round.view))));
        for (run, known) in self.known.iter_mut().filter(|(run, _)| tidings.contains_key(run)) {
            known.is_behind = !tidings[run].news.is_empty();
            round.entered.extend((known.view() == Some(&round.view)).then_some(*run));
        }
        let mut addresses = self.meet_witnesses(round);
        let testimonies =
            if addresses.is_empty() { self.testify(round, &tidings, now) } else { BTreeMap::new() };
        if !has_changed && addresses.is_empty() && testimonies.is_empty() {
            return Step::Done(self.conclude(round, tidings, now));
        }
        addresses.extend(round.answering.keys());
        self.ask(round, addresses, testimonies, now)
    }

    /// Those that answered the last pass.
    fn present(&self) -> impl Iterator<Item = &Known> {
        self.known.values().filter(|it| it.answered_in == self.passes)
    }

    fn answers(&self, run: Run) -> bool {
        self.known.get(&run).is_some_and(|it| it.answered_in == self.passes)
    }

    /// Returns whether there is a new server, or a new term.
    fn note(&mut self, round: &mut Round, replies: Vec<(SocketAddr, Reply)>, now: Duration) -> bool {
        let mut has_changed = false;
        for (address, Reply { status, record }) in replies {
            let run = status.version.run;
            round.answering.insert(address, run);
            if self.known.get(&run).is_none_or(|known| known.term() != status.version.term) {
                round.confirmed.remove(&run);
                has_changed = true;
            }
            let known = self.known.entry(run).or_insert_with(|| Known::new(status));
            // A server with two addresses answers twice.
            if status.stamp >= known.status.stamp {
                (known.status, known.heard_at) = (status, now);
                known.record = record.unwrap_or_else(|| std::mem::take(&mut known.record));
            }
            known.answered_in = self.passes;
            known.seated_in = known.seated_in.or(known.view().map(|_| self.passes));
        }
        has_changed
    }

    /// Whether a view is of this client's cache.
    fn is_kin(&self, round: &Round, view: &View) -> bool {
        self.claimed.iter().chain([&round.view]).any(|ours| ours.lineage == view.lineage)
            || view.members().eq(round.view.members())
    }

    /// Whether a server that is no member is the one that was looked for, and has not gone to another cache.
    fn counts(&self, round: &Round, address: SocketAddr, Reply { status, record }: &Reply) -> bool {
        let record = record.as_ref().or(self.known.get(&status.version.run).map(|it| &it.record));
        round.parties[&address] == Some(status.version.run)
            && record.and_then(Record::view).is_none_or(|view| self.is_kin(round, view))
    }

    /// That of a view with just the client's members, or else its own so far, or else that of the view with most of them.
    /// The oldest server breaks a tie, since one that has just started is the likeliest to have another cache's old address.
    fn lineage(&self, round: &Round) -> Lineage {
        let members = BTreeSet::from_iter(round.listed.iter().map(|it| it.member));
        let ranked = self.present().filter_map(|it| {
            let shared = it.view()?.members().filter(|member| members.contains(member)).count();
            let is_same = shared == members.len().max(it.view()?.seats.len());
            Some(((is_same, shared, it.status.now), it.view()?.lineage))
        });
        let own = self.claimed.as_ref().map(|view| ((false, usize::MAX, Duration::ZERO), view.lineage));
        let first = Lineage(self.present().map(Known::run).min().unwrap_or_default());
        ranked.chain(own).max_by_key(|&(rank, _)| rank).map_or(first, |(_, lineage)| lineage)
    }

    /// The client's own view. A silent member keeps the run that the others last knew, at first and while values depend on its word.
    fn view(&self, round: &Round, lineage: Lineage) -> View {
        let hearsay = |member| {
            let told = self.present().filter_map(|it| Some((it.age()?, it.view()?.seat(member)?.holder?)));
            told.min().map(|(_, holder)| holder).or_else(|| self.claimed.as_ref()?.seat(member)?.holder)
        };
        let stays_seated = |member, run| {
            self.silent_since.get(&member).is_none_or(|&since| round.pass_began < since + UNSEAT_AFTER)
                || self.answers(run)
                || self.present().any(|it| it.status.has_lapsed || it.record.awaited.contains(&run))
        };
        let seat = |it: &Listed| Seat {
            member: it.member,
            holder: round
                .holder(it)
                .or_else(|| hearsay(it.member).filter(|&(run, _)| stays_seated(it.member, run))),
        };
        let view = View { lineage, seats: round.listed.iter().map(seat).collect(), spared: Vec::new() };
        View { spared: self.to_spare(&view), ..view }
    }

    /// The servers that `ours` leaves out, if they answer, and no other view has dropped them.
    fn to_spare(&self, ours: &View) -> Vec<Seat> {
        let (names, runs) = (BTreeSet::from_iter(ours.members()), BTreeSet::from_iter(ours.runs()));
        let mut spared = Vec::from_iter(
            self.present().filter(|it| !runs.contains(&it.run())).flat_map(Known::own_seats).copied(),
        );
        spared.retain(|seat| !names.contains(&seat.member));
        spared.sort_by_key(|seat| (seat.member, seat.run()));
        let mut views = Vec::from_iter(self.present().filter(|_| !spared.is_empty()).filter_map(Known::view));
        views.dedup();
        spared.retain(|seat| views.iter().all(|view| view.seated_or_spared().any(|it| it == seat)));
        spared
    }

    /// Adds the servers of the others' views that have not been asked, and returns their addresses.
    fn meet_witnesses(&self, round: &mut Round) -> Vec<SocketAddr> {
        let views =
            self.present().flat_map(|it| it.views_just_left().filter_map(|(view, _)| view).chain(it.view()));
        let holders = views
            .filter(|view| self.is_kin(round, view))
            .flat_map(View::seated_or_spared)
            .filter_map(|seat| seat.holder);
        let unasked =
            holders.filter(|(run, address)| !self.answers(*run) && !round.parties.contains_key(address));
        let unasked = Parties::from_iter(unasked.map(|(run, address)| (address, Some(run))));
        round.parties.extend(&unasked);
        unasked.into_keys().collect()
    }

    /// A server that has fallen silent still tells what it last said, but only to those that were in a view by then.
    fn tidings_for(&self, server: &Known, view: &View) -> Tidings {
        let mut tidings = Tidings::default();
        for other in
            self.known.values().filter(|it| server.seated_in.is_some_and(|pass| pass <= it.answered_in))
        {
            let news = server.news_from(other, view, |run| self.answers(run));
            if !news.is_empty() {
                tidings.tellers.insert(other.run(), other.term());
                tidings.news.add(news);
            }
        }
        tidings
    }

    /// How long until this client may claim its view, if some server is in another. Clients that disagree take turns of a lease.
    fn time_to_claim(&self, round: &Round) -> Option<Duration> {
        let has_a_seat = round.listed.iter().any(|it| round.holder(it).is_some());
        let is_needed = self.present().any(|it| it.status.may_change && it.view() != Some(&round.view));
        let others = self.present().filter(|it| it.view() != Some(&round.view));
        let youngest =
            others.filter_map(Known::age).min().filter(|_| self.claimed.as_ref() == Some(&round.view));
        (has_a_seat && is_needed).then(|| youngest.map_or(Duration::ZERO, |age| LEASE.saturating_sub(age)))
    }

    fn testify(
        &self,
        round: &mut Round,
        tidings: &BTreeMap<Run, Tidings>,
        now: Duration,
    ) -> BTreeMap<Run, Testimony> {
        let has_server_in = |view: &View| self.present().any(|it| it.view() == Some(view));
        // Without a change of values, only a client that the servers agreed with moves them on. So no stray lookup costs a value.
        let has_seen_change =
            self.claimed.as_ref().is_some_and(|old| *old != round.view && has_server_in(old));
        round.is_claiming |=
            (round.wants_claim || has_seen_change) && self.time_to_claim(round) == Some(Duration::ZERO);
        let delivers = round.wants_claim || round.is_claiming || has_server_in(&round.view);
        let testimony = |server: &Known| {
            let (run, Tidings { news, tellers }) = (server.run(), &tidings[&server.run()]);
            let enters = round.is_claiming && !round.entered.contains(&run);
            let lags = server.view().is_some() && self.present().any(|other| server.lags_behind(other));
            let update =
                (server.status.may_change && delivers && (enters || lags || !news.is_empty())).then(|| {
                    let heard =
                        self.present().map(|it| (it.run(), it.term())).chain(tellers.clone()).collect();
                    Update { news: news.clone(), heard, enter: enters.then(|| round.view.clone()) }
                });
            let is_heard = |run: &Run| self.answers(*run) && (update.is_some() || !tellers.contains_key(run));
            let is_due = update.is_some()
                || server.status.has_lapsed
                || server.record.awaited.iter().any(is_heard)
                || server.view().is_some() && !round.confirmed.contains(&run);
            let present = is_due.then(|| self.known.keys().copied().filter(is_heard).collect())?;
            let as_of = server.status.now.saturating_sub(now - round.pass_began);
            Some((run, Testimony { as_of, present, update }))
        };
        self.present().filter_map(testimony).collect()
    }

    /// Rule 6. A round whose members are out of date attests nothing.
    fn attest(&self, round: &Round, server: &Known, now: Duration) -> Option<Attestation> {
        let since = server.own_seats().map(|seat| self.vigil.since(seat.member)).max()?;
        let kept_since =
            server.own_seats().map(|seat| self.vigil.has_had_its_keys_since(seat.member)).max()?;
        (since <= round.began && round.leaves_its_keys_to(server)).then(|| Attestation {
            as_of: server.status.now + (now - server.heard_at),
            has_lasted: now - kept_since,
            is_settled: now - since >= HANDOVER,
        })
    }

    fn ask(
        &self,
        round: &mut Round,
        addresses: Vec<SocketAddr>,
        testimonies: BTreeMap<Run, Testimony>,
        now: Duration,
    ) -> Step {
        let mut queries = Vec::new();
        for address in addresses {
            let known = round.answering.get(&address).and_then(|run| self.known.get(run));
            let query = Query {
                is_replaceable: round
                    .listed
                    .iter()
                    .any(|it| it.is_replaceable && it.addresses.contains(&address)),
                seen: known.map(|it| it.status.version),
                renews: known.is_some_and(|it| !it.is_behind && round.leaves_its_keys_to(it)),
                attestation: known.and_then(|it| self.attest(round, it, now)),
                testimony: known.and_then(|it| testimonies.get(&it.run())).cloned(),
            };
            round
                .confirmed
                .extend(known.filter(|_| query.renews || query.testimony.is_some()).map(Known::run));
            queries.push((address, query));
        }
        round.pass_began = now;
        Step::Ask(queries)
    }
}

impl Round {
    fn holder(&self, listed: &Listed) -> Option<(Run, SocketAddr)> {
        let address = listed.addresses.first()?;
        Some((*self.answering.get(address)?, *address))
    }

    /// Whether each of the server's names still leads to it, and the members include no newcomer.
    fn leaves_its_keys_to(&self, server: &Known) -> bool {
        let Some(view) = server.view() else { return false };
        let mut seated = BTreeSet::from_iter(view.members());
        if view.spares(server.run()) {
            seated.extend(view.spared.iter().map(|seat| seat.member));
        }
        let still_leads = |seat: &Seat| {
            let listed = self.listed.iter().find(|it| it.member == seat.member);
            listed.and_then(|it| self.holder(it)).is_some_and(|(run, _)| run == server.run())
        };
        self.listed.iter().all(|it| seated.contains(&it.member)) && server.own_seats().all(still_leads)
    }
}
