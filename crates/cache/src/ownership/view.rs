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
}

impl View {
    pub fn owner(&self, key: &[u8]) -> Option<&Seat> {
        self.seats.iter().max_by_key(|seat| seat.member.bid(key))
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
