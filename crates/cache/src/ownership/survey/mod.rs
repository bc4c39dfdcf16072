//! A client's part: it asks every server that it knows of, and tells each what the others have said.
//!
//! A *round* is made of *passes*, each of which asks all of them at once. It ends with a pass during which no server's seats have
//! changed, and after which there is nothing to tell. Usually that is the first.
//!
//! What must stay true: a pass takes time in proportion to the servers, for each different view that they have.

mod census;
mod testimony;
mod vigil;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use self::census::{Answer, Census};
use self::testimony::Testimony;
use self::vigil::Vigil;
use super::agreement::{Settling, Standing};
use super::clock::Clock;
use super::messages::{Attestation, Claim, Kinship, Status};
use super::view::{Digest, View};
use super::{Agreement, Fact, LEASE, Member, Permit, Query, Reply, Run, Seat, Stamp};

/// Only other clients' claims can make a round this long. In its second half, this client claims no more.
const MAX_PASSES: u32 = 16;

/// A member, as the client's list or service has it.
#[derive(Clone, Debug)]
pub struct Listed {
    pub member: Member,
    /// Calls go to the first. Other clients' may go to the others.
    pub addresses: Vec<SocketAddr>,
}

/// Where a client gets its members.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Origin {
    #[default]
    Service,
    /// A fixed list with some host's name.
    Names,
    /// A fixed list of addresses.
    Addresses,
}

/// What a round is for, beside its agreement.
#[derive(Clone, Default)]
pub struct Errand {
    /// The client is about to change values.
    pub wants_claim: bool,
    /// The deletes and clears that some servers have missed.
    pub missed: Vec<Fact>,
}

/// Its times are by the client's monotonic clock.
#[derive(Clone, Default)]
pub struct Survey {
    origin: Origin,
    clock: Clock,
    vigil: Vigil,
    listed: Vec<Listed>,
    /// When each member last answered.
    heard_at: BTreeMap<Member, Duration>,
    /// The last merged view, once a server of this cache has been found.
    remembered: Arc<View>,
    /// The list that this client last claimed, or found at every server.
    agreed: Vec<Seat>,
    /// The servers that were last found in use under another list.
    dissenters: Vec<(SocketAddr, Run)>,

    // The round.
    errand: Errand,
    /// The errand's facts, once they are dated.
    missed: Vec<(Fact, Stamp)>,
    passes: u32,
    is_claiming: bool,
    attested: BTreeSet<Run>,
    /// The addresses to ask beside the members', since they may have servers of this cache.
    others: BTreeSet<SocketAddr>,
    /// Those that have been silent in this round.
    given_up: BTreeSet<SocketAddr>,

    // The last pass.
    asked_at: Duration,
    asked_on: Stamp,
    ended_at: Duration,
    answers: BTreeMap<SocketAddr, Answer>,
    views: BTreeMap<Digest, Arc<View>>,
    /// A server to ask for each view that the client lacks.
    lacking: BTreeMap<Digest, SocketAddr>,
    census: Census,
    /// Empty unless the census is of the last pass and the present list.
    testimonies: BTreeMap<Member, Testimony>,
}

impl Survey {
    pub fn new(origin: Origin) -> Self {
        Self { origin, ..Self::default() }
    }

    pub fn begin_round(&mut self, errand: Errand) {
        (self.errand, self.passes, self.is_claiming) = (errand, 0, false);
        self.missed.clear();
        self.attested.clear();
        self.given_up.clear();
    }

    /// Begins a pass. `listed` must have been read before `now`, and `has_changed` even if the members have changed back.
    pub fn ask(&mut self, listed: Vec<Listed>, has_changed: bool, now: Duration) -> Vec<(SocketAddr, Query)> {
        if self.vigil.note_list(&listed, has_changed, now) {
            self.others.extend(self.census.reached().map(|(_, address)| address));
            self.testimonies.clear();
            self.is_claiming = false;
        }
        let date = self.clock.tick(now);
        let addresses = listed.iter().flat_map(|it| &it.addresses).chain(&self.others);
        let addresses = addresses.filter(|address| !self.given_up.contains(address));
        let mut queries = BTreeMap::from_iter(addresses.map(|&it| (it, Query { date, ..Query::default() })));
        let first = queries.keys().next().copied().filter(|_| self.remembered.is_empty());
        for address in self.lacking.values().chain(&first) {
            queries.entry(*address).and_modify(|query| query.wants_view = true);
        }
        if !self.testimonies.is_empty() {
            self.tell(&mut queries);
        }
        (self.listed, self.asked_at, self.asked_on) = (listed, now, date);
        self.given_up.extend(queries.keys());
        queries.into_iter().collect()
    }

    /// Ends a pass, and gives the agreement if that ends the round. Whoever gave no reply is not asked again in this round.
    pub fn hear(&mut self, replies: Vec<(SocketAddr, Reply)>, now: Duration) -> Option<Agreement> {
        (self.passes, self.ended_at) = (self.passes + 1, now);
        self.vigil.note_pass(self.asked_at, now);
        self.testimonies.clear();
        self.note(replies, now);
        let is_whole = self.lacking.is_empty() && self.take_census(now);
        if is_whole {
            self.testimonies = self.testify();
            self.is_claiming = self.passes < MAX_PASSES / 2 && self.should_claim();
        }
        // Otherwise some of the answers may have been out of date before others were given.
        let is_of_one_moment = self.answers.values().all(|it| it.status.changed_at <= self.asked_on);
        if is_whole && is_of_one_moment && !self.is_claiming && !self.owes_attestation() {
            return Some(self.conclude(now));
        }
        (self.passes >= MAX_PASSES).then(Agreement::default)
    }

    fn note(&mut self, replies: Vec<(SocketAddr, Reply)>, now: Duration) {
        let mut known = std::mem::take(&mut self.views);
        let sent = replies.iter().filter_map(|(_, reply)| reply.view.clone());
        known.extend(sent.chain([Arc::default(), self.census.ours.clone()]).map(|view| (view.digest, view)));
        (self.answers, self.lacking) = Default::default();
        let latest = replies.iter().map(|(_, reply)| reply.status.date).max().unwrap_or_default();
        self.clock.hear(latest, now);
        // No clock that agrees with the latest can have answered with an earlier date.
        let earliest = latest.minus(now - self.asked_at);
        for (address, Reply { status, .. }) in replies {
            self.given_up.remove(&address);
            match known.get(&status.digest) {
                Some(view) => {
                    self.views.insert(view.digest, view.clone());
                    let lag = earliest.since(status.date);
                    self.answers.insert(address, Answer { status, view: view.clone(), lag });
                }
                None => _ = self.lacking.insert(status.digest, address),
            }
        }
    }

    /// Returns whether everybody has been asked who may have values of this cache.
    fn take_census(&mut self, now: Duration) -> bool {
        let date = self.clock.tick(now);
        self.missed.extend(self.errand.missed.drain(..).map(|fact| (fact, date)));
        self.census = Census::take(&self.listed, &self.answers, &self.remembered, self.missed.clone(), date);
        let Census { members, sources, ours, .. } = &self.census;
        if !sources.is_empty() || !self.remembered.is_empty() {
            self.remembered = ours.clone();
        }
        self.heard_at.retain(|&member, _| ours.seat_of(member).is_some());
        self.heard_at.extend(members.keys().map(|&member| (member, now)));

        // A dissenter that has gone may have taken changes since it last answered.
        let has_gone = |(address, run): &(SocketAddr, Run)| match self.answers.get(address) {
            Some(answer) => answer.status.run != *run,
            None => self.given_up.contains(address),
        };
        if self.dissenters.iter().any(has_gone) {
            self.vigil.interrupt(now);
        }
        let dissenting = self.dissenting();
        let is_in_use =
            |it: &Status| sources.contains_key(&it.digest) && it.date.since(it.active_at) < 2 * LEASE;
        let dissenters = self
            .answers
            .iter()
            .filter(|(_, it)| dissenting.contains(&it.view.digest) && is_in_use(&it.status));
        self.dissenters = dissenters.map(|(&address, it)| (address, it.status.run)).collect();
        if !self.is_unanimous() {
            self.vigil.unanimous_since = now;
        }

        // Within a round they only grow, or servers whose views have dropped each other could be asked in turn without end.
        self.others.extend(self.census.acquaintances(&self.answers));
        self.others.iter().all(|it| self.answers.contains_key(it) || self.given_up.contains(it))
    }

    /// The servers' views that have another list than the client's.
    fn dissenting(&self) -> BTreeSet<Digest> {
        let views = self.views.values().filter(|it| !it.is_empty() && it.listed != self.census.ours.listed);
        views.map(|it| it.digest).collect()
    }

    /// The servers that would take a claim. Only a client that changes values takes a server from another cache.
    fn behind(&self, takes_strangers: bool) -> impl Iterator<Item = (Seat, SocketAddr)> {
        self.census.reached().filter(move |(_, address)| {
            let answer @ Answer { status, .. } = &self.answers[address];
            let is_stranger = !status.seats.is_empty() && !self.census.is_kin(answer);
            let lacks_it = status.seats.is_empty() || status.digest != self.census.ours.digest;
            status.may_change && lacks_it && (takes_strangers || !is_stranger)
        })
    }

    /// How long until this client may claim its view, if some server lacks it. Clients that disagree take turns of a lease.
    fn time_to_claim(&self, takes_strangers: bool) -> Option<Duration> {
        let ours = &self.census.ours;
        self.behind(takes_strangers).next().filter(|_| !self.census.members.is_empty())?;
        let dissenting = self.dissenting();
        let others = self.behind(takes_strangers).map(|(_, address)| &self.answers[&address].status);
        let ages = others.filter(|it| dissenting.contains(&it.digest)).map(|it| it.date.since(it.changed_at));
        let youngest = ages.min().filter(|_| self.agreed == ours.listed);
        Some(youngest.map_or(Duration::ZERO, |age| LEASE.saturating_sub(age)))
    }

    /// Without a change of values, a client only spreads the list that is in use, or moves on servers that had agreed with it.
    /// So no stray lookup costs a value.
    fn should_claim(&self) -> bool {
        let Census { sources, ours, .. } = &self.census;
        let in_use = sources.values().max_by_key(|it| it.active_at).map(|it| &it.view.listed);
        let has_cause =
            self.errand.wants_claim || in_use == Some(&ours.listed) || in_use == Some(&self.agreed);
        has_cause && self.time_to_claim(self.errand.wants_claim) == Some(Duration::ZERO)
    }

    /// A value that is stored at a server which has not been attested would be hidden.
    fn owes_attestation(&self) -> bool {
        let is_owed = |(member, testimony): (&Member, &Testimony)| {
            let status = &self.answers[&self.census.members[member].1].status;
            let (Attestation { since, as_of, .. }, ends) =
                (&testimony.attestation, status.attested.watched.ends);
            // The first pass spoke of the last round, which may be long ago.
            let is_covered = *since <= ends && (self.passes > 1 || *as_of + LEASE <= ends);
            testimony.is_for_its_view && !(is_covered && self.attested.contains(&status.run))
        };
        self.passes < MAX_PASSES / 2 && self.testimonies.iter().any(is_owed)
    }

    fn tell(&mut self, queries: &mut BTreeMap<SocketAddr, Query>) {
        let Census { members, sources, ours, .. } = &self.census;
        let mut claims = BTreeMap::<Run, Claim>::new();
        let mut changes = BTreeMap::new();
        for (seat, address) in self.behind(self.errand.wants_claim).filter(|_| self.is_claiming) {
            let answer @ Answer { status, view, .. } = &self.answers[&address];
            let kinship = match self.census.is_kin(answer) {
                true => Kinship::Continues,
                false if sources.is_empty() => Kinship::Founds,
                false => Kinship::Adopts,
            };
            let changes =
                changes.entry(view.digest).or_insert_with(|| Arc::new(ours.changes_from(view))).clone();
            let claim = Claim {
                lineage: ours.lineage,
                changes,
                seats: Vec::new(),
                active_at: status.active_at,
                kinship,
            };
            claims.entry(status.run).or_insert(claim).seats.push(seat);
        }
        let dissenting = self.dissenting();
        for (seat, address) in self.census.reached() {
            let (status, Some(query)) = (&self.answers[&address].status, queries.get_mut(&address)) else {
                continue;
            };
            query.seen = Some((status.run, status.digest));
            query.claim = claims.get(&status.run).cloned();
            query.is_active = sources.contains_key(&status.digest) && !dissenting.contains(&status.digest);
            let is_member = members.get(&seat.member).is_some_and(|it| it.0 == seat);
            let testimony = self.testimonies.get(&seat.member).filter(|_| is_member);
            if let Some(testimony) = testimony.filter(|it| it.is_for_its_view || query.claim.is_some()) {
                query.attestation = Some(testimony.attestation.clone());
                self.attested.insert(status.run);
            }
        }
    }

    fn conclude(&mut self, now: Duration) -> Agreement {
        self.others = self.census.acquaintances(&self.answers);
        let claimable_at = self.time_to_claim(true).map(|wait| now + wait);
        let Census { members, sources, ours, .. } = &self.census;
        if !sources.is_empty() && sources.values().all(|it| it.view.listed == ours.listed) {
            self.agreed = ours.listed.clone();
        }
        let (mut reached, mut handovers) = (BTreeMap::new(), BTreeMap::new());
        for (seat, address) in self.census.reached() {
            let status = &self.answers[&address].status;
            reached.insert(seat, (address, permit(status)));
            for &former in &status.former_seats {
                reached.entry(former).or_insert((address, permit(status)));
            }
            for &(seat, ends) in status.handovers.iter().filter(|&&(_, ends)| ends > status.now) {
                let latest: &mut Duration = handovers.entry(seat).or_default();
                *latest = (now + (ends - status.now).min(super::HANDOVER)).max(*latest);
            }
        }
        let standing = |(&member, &(seat, address)): (&Member, &(Seat, SocketAddr))| {
            (member, self.standing(seat, &self.answers[&address]))
        };
        let others =
            Vec::from_iter(sources.values().map(|it| it.view.clone()).filter(|it| it.digest != ours.digest));
        let of_members = BTreeSet::from_iter(members.values().map(|(_, at)| self.answers[at].status.digest));
        let has_all = |view: &Arc<View>| self.missed.iter().all(|(fact, date)| view.tells_of(fact, *date));
        Agreement {
            is_recorded: !sources.is_empty() && others.iter().chain([ours]).all(has_all),
            has_same_seats: others.iter().all(|view| {
                view.past_owners(None).collect::<BTreeSet<_>>() == ours.past_owners(None).collect()
            }),
            asked_at: self.asked_at,
            standings: members.iter().map(standing).collect(),
            ours: ours.clone(),
            members_others: others.iter().filter(|it| of_members.contains(&it.digest)).cloned().collect(),
            others,
            reached,
            answering: self.answers.keys().copied().collect(),
            handovers,
            claimable_at,
            is_unclaimed: self.agreed != ours.listed,
        }
    }

    fn standing(&self, seat: Seat, answer: &Answer) -> Standing {
        let (status, attestation) = (&answer.status, &self.testimonies[&seat.member].attestation);
        let attested = &status.attested;
        let (coverage, since) = match self.origin {
            Origin::Service => (&attested.watched, attestation.since),
            Origin::Names | Origin::Addresses => (&attested.witnessed, attestation.witnessed_since),
        };
        let is_settled = attested.is_settled && status.now < attested.watched.ends;
        let changed = || status.handovers.iter().map(|&(seat, _)| seat).collect();
        let settling = (self.origin == Origin::Service && !attestation.is_settled).then(|| Settling {
            until: self.vigil.settles_at(seat.member),
            newly_changed: is_settled.then(changed),
        });
        Standing {
            seat,
            former_seats: status.former_seats.clone(),
            permit: permit(status),
            is_current: status.digest == self.census.ours.digest,
            is_kin: self.census.is_kin(answer) && !answer.is_inherited(),
            may_change: status.may_change,
            attested_since: coverage.floor(since, status.date.minus(status.now.saturating_sub(since))),
            settling,
        }
    }
}

fn permit(status: &Status) -> Permit {
    Permit { run: status.run, checked_at: status.date, floor: Stamp::ZERO }
}
