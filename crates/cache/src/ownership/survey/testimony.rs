//! What a client can say for each member after a pass: for which time it has kept its keys.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::census::{Answer, Census};
use super::{Origin, Survey};
use crate::ownership::messages::{Attestation, Attested, MAX_SILENT, Status};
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
    /// When the client's list last lost a member that the view lacks.
    shrunk_at: Duration,
}

impl Group {
    /// Whether the witnesses remember the last `time`, but for those that are `excused`.
    fn remembers(&self, time: Duration, excused: impl Fn(&Member) -> bool) -> bool {
        let mut forgetful = self.witnesses.iter().take_while(|&&(remembers_for, _)| remembers_for < time);
        forgetful.all(|(_, witness)| excused(witness))
    }
}

#[derive(Clone)]
pub(super) struct Testimony {
    pub attestation: Attestation,
    /// The server may be told so while it keeps its view. Otherwise the client can only go by it, or send it with a claim.
    pub is_for_its_view: bool,
}

impl Survey {
    pub(super) fn testify(&self) -> BTreeMap<Member, Testimony> {
        let census = &self.census;
        let groups = BTreeMap::from_iter(self.views.iter().map(|(&digest, view)| (digest, self.group(view))));
        let is_excused = |member: &Member| {
            !census.members.contains_key(member)
                && self.heard_at.get(member).is_none_or(|&at| self.asked_at >= at + EXCUSED_AFTER)
        };
        let silent = Arc::new(Vec::from_iter(census.ours.members().filter(is_excused).take(MAX_SILENT)));
        let (spells, is_unanimous) = (self.spells(&groups), self.is_unanimous());
        let mut testimonies = BTreeMap::new();
        for (&member, &(seat, address)) in &census.members {
            let answer @ Answer { status, view, .. } = &self.answers[&address];
            let group = &groups[&view.digest];
            // A name that has moved has taken only its own keys with it.
            let is_in_place =
                self.views.values().all(|view| view.is_empty() || view.seat_of(member) == Some(seat));
            let spells =
                spells.filter(|_| is_in_place).map(|it| it.map(|at| self.no_earlier_than(at, status)));
            let [unanimous_since, undisputed_since] = spells.unwrap_or([Duration::MAX; 2]);
            let since = self.vigil.has_listed_since(member).max(group.shrunk_at);
            let since = self.no_earlier_than(since, status).min(unanimous_since);
            let remember = |from, silent: &[Member]| {
                self.is_remembered(from, status, group, |it| {
                    *it == member || silent.binary_search(it).is_ok()
                })
            };
            let attestation = Attestation {
                as_of: status.now.saturating_sub(self.ended_at - self.asked_at),
                since,
                witnessed_since: status.attested.witnessed.reach(since.min(undisputed_since), remember),
                unanimous_since: is_unanimous.then_some(unanimous_since),
                undisputed_since: is_unanimous.then_some(undisputed_since),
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

    /// Whether the witnesses remember the time since `from`, by the clock of the server that has `status`.
    fn is_remembered(
        &self,
        from: Duration,
        status: &Status,
        group: &Group,
        excused: impl Fn(&Member) -> bool,
    ) -> bool {
        // The witnesses may have answered as early as the pass began, and this server as late as it ended.
        let time = status.now.saturating_sub(from) + (self.ended_at - self.asked_at);
        from >= status.attested.witness_left_at && group.remembers(time, excused)
    }

    fn has_missed_nothing(&self, seat: Seat, Answer { status, view, .. }: &Answer, group: &Group) -> bool {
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
                Some(answer) if census.is_kin(answer) => answer.status.remembers_for,
                Some(answer) if answer.status.seats.is_empty() => answer.status.now,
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
            shrunk_at: self.vigil.last_departure_beyond(view),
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

    /// From when this client, or others that have told a member so, have seen only one list of names. Then the same, with the gaps
    /// closed that the members remember. `None` if some server has other names now.
    fn spells(&self, groups: &BTreeMap<Digest, Group>) -> Option<[Duration; 2]> {
        let Census { members, ours, .. } = &self.census;
        if self.views.values().any(|view| !view.is_empty() && !view.members().eq(ours.members())) {
            return None;
        }
        let [mut unanimous_since, mut undisputed_since] = [self.vigil.unanimous_since; 2];
        let members = members.values().map(|(_, address)| &self.answers[address]);
        for Answer { status, .. } in members.filter(|it| self.census.is_kin(it)) {
            let Attested { unanimous, undisputed, .. } = &status.attested;
            let by_own_clock = |at: Duration| self.ended_at.saturating_sub(status.now.saturating_sub(at));
            let since = self.no_earlier_than(self.vigil.unanimous_since, status);
            if since <= unanimous.ends && !unanimous.ends.is_zero() {
                unanimous_since = unanimous_since.min(by_own_clock(unanimous.began()));
            }
            // Before its first word, the server may have had another list.
            let remember = |from: Duration, silent: &[Member]| {
                let excused = |it: &Member| silent.binary_search(it).is_ok();
                !from.is_zero() && self.is_remembered(from, status, &groups[&status.digest], excused)
            };
            if !undisputed.ends.is_zero() {
                undisputed_since =
                    undisputed_since.min(by_own_clock(undisputed.unbroken_since(since, remember)));
            }
        }
        Some([unanimous_since, undisputed_since.min(unanimous_since)])
    }

    /// The moment by a server's clock that is, or soon follows, `moment` by the client's.
    fn no_earlier_than(&self, moment: Duration, status: &Status) -> Duration {
        status.now.saturating_add(moment).saturating_sub(self.asked_at)
    }
}
