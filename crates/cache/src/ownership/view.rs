//! The members, and the process behind each of their names.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The most servers of one cache.
pub const MAX_SERVERS: usize = 4_096;

/// The hash of a server's name, which places keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Seat {
    pub member: Member,
    /// With the address at which a client found it. `None` if nobody has had an answer.
    pub holder: Option<(Run, SocketAddr)>,
}

impl Seat {
    pub fn run(&self) -> Option<Run> {
        self.holder.map(|(run, _)| run)
    }
}

/// Clients may reach one server at different addresses.
impl PartialEq for Seat {
    fn eq(&self, other: &Self) -> bool {
        (self.member, self.run()) == (other.member, other.run())
    }
}

/// Tells one cache from another that has the same key. Each view inherits it from the one before, and the first takes a run's number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lineage(pub Run);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct View {
    pub lineage: Lineage,
    /// In the order of the members' names.
    pub seats: Vec<Seat>,
    /// Former members that keep their values. Each may hold the keys for which it outbids all others.
    pub spared: Vec<Seat>,
}

impl View {
    pub fn owner(&self, key: &[u8]) -> Option<&Seat> {
        self.seats.iter().max_by_key(|seat| seat.member.bid(key))
    }

    /// Those at which `key` must be removed before it is changed. No key stands for every key.
    pub fn spared_with(&self, key: Option<&[u8]>) -> impl Iterator<Item = &Seat> {
        let outbids = |seat: &Seat, key| self.members().all(|member| member.bid(key) <= seat.member.bid(key));
        self.spared.iter().filter(move |seat| key.is_none_or(|key| outbids(seat, key)))
    }

    pub fn spares(&self, run: Run) -> bool {
        self.spared.iter().any(|seat| seat.run() == Some(run))
    }

    pub fn seated_or_spared(&self) -> impl Iterator<Item = &Seat> {
        self.seats.iter().chain(&self.spared)
    }

    pub fn members(&self) -> impl Iterator<Item = Member> {
        self.seats.iter().map(|seat| seat.member)
    }

    /// Whether `other` has all of its members. That joins two caches, whatever their lineages.
    pub fn is_part_of(&self, other: &Self) -> bool {
        BTreeSet::from_iter(self.members()).is_subset(&other.members().collect())
    }

    pub fn runs(&self) -> impl Iterator<Item = Run> {
        self.seats.iter().filter_map(Seat::run)
    }

    pub fn seat(&self, member: Member) -> Option<&Seat> {
        self.seats.iter().find(|seat| seat.member == member)
    }
}
