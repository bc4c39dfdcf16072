//! An epoch: one numbered membership of a service. Servers remember the latest, and so tell clients of changes that they missed.
//!
//! What must stay true: a server answers only with values whose keys it has owned in every epoch since they were stored.

use std::time::Duration;

use bytes::{Buf, BufMut};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A client trusts an epoch for this long after asking for it. So for this long after an epoch begins, the one before is in use too.
pub const LEASE: Duration = Duration::from_secs(1);

/// A server, known by the hash of its name.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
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

/// The default is the epoch of servers that only clients with a fixed list have used.
#[derive(Default)]
pub struct Epoch {
    pub number: u64,
    pub members: Vec<Member>,
    /// The members of the epoch before.
    pub previous: Vec<Member>,
}

/// An epoch's number and hash. Of two that began at once, the greater stands.
pub type EpochId = (u64, u64);

impl Epoch {
    pub fn id(&self) -> EpochId {
        (self.number, xxh3_64(&self.write()))
    }

    pub fn next(&self, members: Vec<Member>) -> Self {
        Self { number: self.number.saturating_add(1), members, previous: self.members.clone() }
    }

    pub fn follows(&self, other: &Self) -> bool {
        self.number.checked_sub(1) == Some(other.number) && self.previous == other.members
    }

    pub fn write(&self) -> Vec<u8> {
        let members = self.members.iter().chain(&self.previous).map(|member| member.0);
        [self.number, self.members.len() as u64]
            .into_iter()
            .chain(members)
            .flat_map(u64::to_be_bytes)
            .collect()
    }

    pub fn read(mut bytes: &[u8]) -> Option<Self> {
        let (number, count) = (bytes.try_get_u64().ok()?, bytes.try_get_u64().ok()?);
        let (all, []) = bytes.as_chunks() else { return None };
        let all = Vec::from_iter(all.iter().map(|&member| Member(u64::from_be_bytes(member))));
        let (members, previous) = all.split_at_checked(count.try_into().ok()?)?;
        Some(Self { number, members: members.into(), previous: previous.into() })
    }
}

/// Which epoch a server is in.
#[derive(Clone, Copy)]
pub struct Standing {
    pub id: EpochId,
    /// The server entered it less than a [`LEASE`] ago.
    pub is_new: bool,
}

impl Standing {
    pub fn write(self) -> Vec<u8> {
        let mut bytes = vec![self.is_new.into()];
        bytes.put_u64(self.id.0);
        bytes.put_u64(self.id.1);
        bytes
    }

    pub fn read(bytes: &mut impl Buf) -> Option<Self> {
        Some(Self {
            is_new: bytes.try_get_u8().ok()? != 0,
            id: (bytes.try_get_u64().ok()?, bytes.try_get_u64().ok()?),
        })
    }
}
