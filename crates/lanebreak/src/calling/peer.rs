//! The ways to say whom a call is for.

use std::fmt;
use std::hash::BuildHasher;
use std::net::SocketAddr;

use rustc_hash::FxBuildHasher;

use crate::{Choice, Hedged};

/// Whom to call.
#[derive(Clone, Copy, Debug)]
pub enum Peer<'a> {
    /// The address of its endpoint.
    Address(SocketAddr),
    /// `HOST:PORT`.
    Name(&'a str),
    /// A member of a service.
    Service(&'a Choice),
}

impl Peer<'_> {
    /// What spreads the pages of different peers over partitions.
    pub(crate) fn hashed(self) -> u64 {
        match self {
            Self::Address(address) => FxBuildHasher.hash_one(address),
            Self::Name(name) => FxBuildHasher.hash_one(name),
            Self::Service(_) => 0,
        }
    }
}

impl fmt::Display for Peer<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Address(address) => address.fmt(f),
            Self::Name(name) => name.fmt(f),
            Self::Service(choice) => choice.fmt(f),
        }
    }
}

/// Anything that names a peer: a [`SocketAddr`], text, or a [`Choice`] of a service's member.
pub trait ToPeer {
    /// The peer that this names.
    fn to_peer(&self) -> Peer<'_>;

    /// This peer with a `backup`, which makes a call to it a [hedged](Hedged) one. Only for methods that may run twice.
    fn or<B: ToPeer>(self, backup: B) -> Hedged<Self, B>
    where
        Self: Sized,
    {
        Hedged { peer: self, backup: Some(backup) }
    }
}

impl ToPeer for SocketAddr {
    fn to_peer(&self) -> Peer<'_> {
        Peer::Address(*self)
    }
}

impl ToPeer for str {
    fn to_peer(&self) -> Peer<'_> {
        self.parse().map_or(Peer::Name(self), Peer::Address)
    }
}

impl ToPeer for String {
    fn to_peer(&self) -> Peer<'_> {
        self.as_str().to_peer()
    }
}

impl<P: ToPeer + ?Sized> ToPeer for &P {
    fn to_peer(&self) -> Peer<'_> {
        (**self).to_peer()
    }
}
