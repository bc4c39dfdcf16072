//! What a client can say for each member after a pass: for which time it has kept its keys.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::census::Answer;
use super::{Origin, Survey};
use crate::ownership::messages::{Attestation, MAX_SILENT, Status};
use crate::ownership::view::{Digest, View};
use crate::ownership::{Fact, HEARTBEAT, Member, Seat, Stamp};

/// A member that has been silent for this long need not remember a gap that begins now.
const EXCUSED_AFTER: Duration = HEARTBEAT.saturating_mul(3);

/// What holds for all the servers that have one view. It is worked out once, so that a pass takes no time for each pair of servers.
struct Group {
    /// The view's members that matter to this client, and for how long each remembers. Shortest first.
    witnesses: Vec<(Duration, Member)>,
    /// The client's members that the view lacks.
    newcomers: Vec<Member>,
    /// The client's list has all the view's members.
    is_all_listed: bool,
    /// The date of the latest rival that the view lacks.
    news: Stamp,
}

#[derive(Clone)]
pub(super) struct Testimony {
    pub attestation: Attestation,
    /// The server may be told so while it keeps its view. Otherwise the client can only go by it, or send it with a claim.
    pub is_for_its_view: bool,
}

impl Survey {
    pub(super) fn testify(&self) -> BTreeMap<Member, Testimony> {
        let (census, mut groups) = (&self.census, BTreeMap::<Digest, Group>::new());
        let is_excused = |member: &Member| {
            !census.members.contains_key(member)
                && self.heard_at.get(member).is_none_or(|&at| self.asked_at >= at + EXCUSED_AFTER)
        };
        let silent = Arc::new(Vec::from_iter(census.ours.members().filter(is_excused).take(MAX_SILENT)));
        let unanimous_since = self.is_unanimous().then(|| self.inherited_since());
        let mut testimonies = BTreeMap::new();
        for (&member, &(seat, address)) in &census.members {
            let answer @ Answer { status, view } = &self.answers[&address];
            let group = groups.entry(view.digest).or_insert_with(|| self.group(view));
            let since =
                self.vigil.has_had_its_keys_since(member).min(unanimous_since.unwrap_or(Duration::MAX));
            let since = self.no_earlier_than(since, status);
            let remember = |from: Duration, silent: &[Member]| {
                // The witnesses may have answered as early as the pass began, and this server as late as it ended.
                let needed = status.now.saturating_sub(from) + (self.ended_at - self.asked_at);
                let mut forgetful =
                    group.witnesses.iter().take_while(|&&(remembers_for, _)| remembers_for < needed);
                from >= status.attested.witness_left_at
                    && forgetful
                        .all(|(_, witness)| *witness == member || silent.binary_search(witness).is_ok())
            };
            let attestation = Attestation {
                as_of: status.now.saturating_sub(self.ended_at - self.asked_at),
                since,
                witnessed_since: status.attested.witnessed.reach(since, remember),
                unanimous_since: unanimous_since.map(|since| self.no_earlier_than(since, status)),
                is_settled: self.asked_at >= self.vigil.settles_at(member),
                silent: silent.clone(),
            };
            // With a shorter list, it has not asked every witness.
            let is_partial = !group.is_all_listed && attestation.witnessed_since < since;
            let is_for_its_view =
                !is_partial && census.is_kin(answer) && self.has_missed_nothing(seat, answer, group);
            testimonies.insert(member, Testimony { attestation, is_for_its_view });
        }
        testimonies
    }

    fn has_missed_nothing(&self, seat: Seat, Answer { status, view }: &Answer, group: &Group) -> bool {
        let ours = &self.census.ours;
        let facts = [Fact::Bypassed(seat), Fact::Horizon];
        let news = facts.iter().filter(|fact| ours.date(fact) > view.date(fact)).map(|fact| ours.date(fact));
        let began = status.date.minus(status.now);
        view.keeps(seat)
            && group.newcomers.iter().all(|&member| member == seat.member)
            && news.chain([group.news]).all(|date| date <= began)
    }

    fn group(&self, view: &View) -> Group {
        let census = &self.census;
        let witness = |seat: &Seat| {
            let address =
                census.members.get(&seat.member).filter(|it| it.0 == *seat).map(|it| it.1).or(seat.address);
            let remembers_for = match address.and_then(|address| self.answers.get(&address)) {
                Some(answer) if answer.view.is_empty() || census.is_kin(answer) => {
                    answer.status.remembers_for
                }
                // An edit must cost no other server its keys. Whoever listed only that server shared none with this client.
                _ if self.origin == Origin::Addresses && census.ours.seat_of(seat.member).is_none() => {
                    return None;
                }
                _ => Duration::ZERO,
            };
            Some((remembers_for, seat.member))
        };
        let mut witnesses = Vec::from_iter(view.listed.iter().filter_map(witness));
        witnesses.sort_unstable();
        Group {
            witnesses,
            newcomers: census.ours.members().filter(|&it| view.seat_of(it).is_none()).collect(),
            is_all_listed: view.members().all(|it| census.ours.seat_of(it).is_some()),
            news: census.ours.latest_rival_unknown_to(view),
        }
    }

    /// Whether every view has the client's list, and each silent member is where the client would look for it.
    pub(super) fn is_unanimous(&self) -> bool {
        let census = &self.census;
        let is_in_place = |it: &super::Listed| {
            census.members.contains_key(&it.member)
                || census
                    .ours
                    .seat_of(it.member)
                    .is_some_and(|seat| seat.address.is_some_and(|at| it.addresses.contains(&at)))
        };
        self.dissenting().is_empty() && self.listed.iter().all(is_in_place)
    }

    /// From when this client, or others that have told a member so, have seen only one list.
    fn inherited_since(&self) -> Duration {
        let members = self.census.members.values().map(|(_, address)| &self.answers[address]);
        let spells = members.filter(|it| self.census.is_kin(it)).filter_map(|Answer { status, .. }| {
            let coverage = &status.attested.unanimous;
            let reaches_ours = self.no_earlier_than(self.vigil.unanimous_since, status) <= coverage.ends;
            let has_lasted = status.now.saturating_sub(coverage.began());
            (reaches_ours && !coverage.ends.is_zero()).then(|| self.ended_at.saturating_sub(has_lasted))
        });
        spells.fold(self.vigil.unanimous_since, Duration::min)
    }

    /// The moment by a server's clock that is, or soon follows, `moment` by the client's.
    fn no_earlier_than(&self, moment: Duration, status: &Status) -> Duration {
        status.now.saturating_add(moment).saturating_sub(self.asked_at)
    }
}
