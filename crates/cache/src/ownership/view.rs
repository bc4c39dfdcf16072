//! The members, and what is known of their past.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::Stamp;
use crate::wire::{self, is_immutable};

/// The most servers of one cache.
pub const MAX_SERVERS: usize = 4_096;

/// The hash of a server's name, which places keys.
#[derive(Clone, Copy, Debug, Eq, Serialize, Deserialize)]
// The model counts comparisons.
#[cfg_attr(not(test), derive(PartialEq, PartialOrd, Ord))]
pub struct Member(pub u64);

impl Member {
    pub fn named(name: &str) -> Self {
        Self(xxh3_64(name.as_bytes()))
    }

    /// Rendezvous hashing: the highest bid owns the key. This is not `Service::by_key`'s order, since clients of every version
    /// must find a key in the same place.
    pub fn bid(self, key: &[u8]) -> u64 {
        xxh3_64_with_seed(key, self.0)
    }
}

/// One life of one server, drawn at random.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Run(pub u64);

/// A name, and where it led. A server that restarts at its address has the same seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Seat {
    pub member: Member,
    /// `None` if the name had no address.
    pub address: Option<SocketAddr>,
}

/// Each has a date. A seat has one of the first three.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fact {
    /// It has been a member since then. The date is zero if it always was.
    Listed(Seat),
    /// It is no member, but answers. Whoever changes one of its keys removes that there first.
    Spared(Seat),
    /// It left then, and is no longer asked.
    Dropped(Seat),
    /// Until then, its keys were changed behind its back. Its older ordinary values are void.
    Bypassed(Seat),
    /// This name was a member until then. Older ordinary values are void wherever it outbids their server.
    Rival(Member),
    /// Rivals up to then have been forgotten, so all older ordinary values are void.
    Horizon,
    /// The seat missed a clear, so all its older values are void.
    Cleared(Seat),
    /// The seat missed the delete of this immutable key.
    Deleted(Seat, Box<[u8]>),
    /// The seat has carried out the deletes up to then.
    CaughtUp(Seat),
}

pub type Facts = BTreeMap<Fact, Stamp>;

/// What turns one view's facts into another's. `None` takes a fact out.
pub type Changes = Vec<(Fact, Option<Stamp>)>;

/// Tells one cache from another that has the same key. The first view takes a run's number, and later ones inherit it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lineage(pub Run);

/// A hash of a whole view. The default stands for no view.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Digest(u64);

/// The default is a server's before any client has claimed it. All but the lineage and the facts is worked out from those.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(from = "(Lineage, Facts)")]
pub struct View {
    pub lineage: Lineage,
    pub facts: Facts,
    #[serde(skip)]
    pub digest: Digest,
    /// What it takes in a message.
    #[serde(skip)]
    pub bytes: usize,
    /// In order.
    #[serde(skip)]
    pub listed: Vec<Seat>,
    #[serde(skip)]
    pub spared: Vec<Seat>,
    /// Latest first.
    #[serde(skip)]
    rivals: Vec<(Stamp, Member)>,
}

impl From<(Lineage, Facts)> for View {
    fn from((lineage, facts): (Lineage, Facts)) -> Self {
        let mut view = Self { lineage, facts, ..Self::default() };
        for (fact, &date) in &view.facts {
            match *fact {
                Fact::Listed(seat) => view.listed.push(seat),
                Fact::Spared(seat) => view.spared.push(seat),
                Fact::Rival(member) => view.rivals.push((date, member)),
                _ => {}
            }
        }
        view.rivals.sort_unstable_by(|a, b| b.cmp(a));
        if !view.facts.is_empty() {
            let encoded = wire::encode(&view);
            (view.digest, view.bytes) = (Digest(xxh3_64(&encoded)), encoded.len());
        }
        view
    }
}

impl View {
    pub fn is_empty(&self) -> bool {
        self.facts.is_empty()
    }

    /// Zero if it has no such fact.
    pub fn date(&self, fact: &Fact) -> Stamp {
        self.facts.get(fact).copied().unwrap_or_default()
    }

    pub fn owner(&self, key: &[u8]) -> Option<Seat> {
        self.listed.iter().copied().max_by_key(|seat| seat.member.bid(key))
    }

    pub fn members(&self) -> impl Iterator<Item = Member> {
        self.listed.iter().map(|seat| seat.member)
    }

    pub fn seat_of(&self, member: Member) -> Option<Seat> {
        self.listed.binary_search_by_key(&member, |seat| seat.member).ok().map(|index| self.listed[index])
    }

    /// Whoever could not resolve a name has given its keys to nobody else.
    pub fn lists(&self, seat: Seat) -> bool {
        self.seat_of(seat.member).is_some_and(|it| it == seat || it.address.is_none())
    }

    pub fn spares(&self, seat: Seat) -> bool {
        self.spared.binary_search(&seat).is_ok()
    }

    /// Whether no key of the seat's is changed behind its back.
    pub fn keeps(&self, seat: Seat) -> bool {
        self.lists(seat) || self.spares(seat)
    }

    pub fn has_dropped(&self, seat: Seat) -> bool {
        self.facts.contains_key(&Fact::Dropped(seat))
    }

    pub fn outbids(&self, seat: Seat, key: &[u8]) -> bool {
        let bid = seat.member.bid(key);
        self.members().any(|member| member.bid(key) > bid)
    }

    /// The date before which the facts void a value of `key` at `seat`, or `least` if that is later.
    pub fn floor(&self, seat: Seat, key: &[u8], least: Stamp) -> Stamp {
        let floor = least.max(self.date(&Fact::Cleared(seat)));
        if is_immutable(key) {
            return floor;
        }
        let floor = floor.max(self.date(&Fact::Bypassed(seat))).max(self.date(&Fact::Horizon));
        let mut later = self.rivals.iter().take_while(|&&(left_at, _)| left_at > floor);
        let bid = seat.member.bid(key);
        later.find(|(_, rival)| rival.bid(key) > bid).map_or(floor, |&(left_at, _)| left_at)
    }

    /// The date of the latest rival that `other` has yet to hear of.
    pub fn latest_rival_unknown_to(&self, other: &Self) -> Stamp {
        let is_news = |&&(left_at, member): &&(Stamp, Member)| {
            other.seat_of(member).is_none() && other.date(&Fact::Rival(member)) < left_at
        };
        self.rivals.iter().find(is_news).map_or(Stamp::ZERO, |&(left_at, _)| left_at)
    }

    /// Whether it has the fact of a removal, or a clear that does as well.
    pub fn tells_of(&self, fact: &Fact, date: Stamp) -> bool {
        self.date(fact) >= date
            || matches!(*fact, Fact::Deleted(seat, _) if self.date(&Fact::Cleared(seat)) >= date)
    }

    pub fn deletes_missed_by(&self, seat: Seat) -> impl Iterator<Item = (&[u8], Stamp)> {
        self.facts.range(Fact::Deleted(seat, Box::default())..).map_while(move |(fact, &date)| match fact {
            Fact::Deleted(missed_by, key) if *missed_by == seat => Some((&key[..], date)),
            _ => None,
        })
    }

    /// The seats that may have been given `key` at some time: those that no constant member outbids. No key stands for every key.
    pub fn past_owners(&self, key: Option<&[u8]>) -> impl Iterator<Item = Seat> {
        let seats = self.facts.iter().map_while(|(fact, &date)| match *fact {
            Fact::Listed(seat) => Some((seat, date == Stamp::ZERO)),
            Fact::Spared(seat) | Fact::Dropped(seat) => Some((seat, false)),
            _ => None,
        });
        let bid = move |seat: Seat| key.map(|key| seat.member.bid(key));
        let least = seats.clone().filter(|&(_, is_constant)| is_constant).filter_map(|(it, _)| bid(it)).max();
        seats.map(|(seat, _)| seat).filter(move |&seat| bid(seat) >= least)
    }

    /// The seats that have joined or left since `earlier`, or have been spared or dropped.
    pub fn seats_changed_since(&self, earlier: &Self) -> BTreeSet<Seat> {
        let mut changed = BTreeSet::new();
        for (ours, theirs) in [(&self.listed, &earlier.listed), (&self.spared, &earlier.spared)] {
            changed.extend(ours.iter().filter(|seat| theirs.binary_search(seat).is_err()));
            changed.extend(theirs.iter().filter(|seat| ours.binary_search(seat).is_err()));
        }
        changed
    }

    pub fn changes_from(&self, earlier: &Self) -> Changes {
        let gone = earlier.facts.keys().filter(|fact| !self.facts.contains_key(fact)).map(|it| (it, None));
        let new = self.facts.iter().filter(|(fact, date)| earlier.facts.get(fact) != Some(date));
        let changes = gone.chain(new.map(|(fact, &date)| (fact, Some(date))));
        changes.map(|(fact, date)| (fact.clone(), date)).collect()
    }

    pub fn with(&self, lineage: Lineage, changes: &Changes) -> Self {
        let mut facts = self.facts.clone();
        for (fact, date) in changes {
            match date {
                Some(date) => facts.insert(fact.clone(), *date),
                None => facts.remove(fact),
            };
        }
        (lineage, facts).into()
    }
}
