//! Whom a host calls: an address or, in the `tuned-named` layer, one of thousands of names for it.

use std::net::SocketAddr;

use lanebreak::{Peer, ToPeer};

use crate::{relayed_address, setting};

pub enum Callee {
    Address(SocketAddr),
    Name(String),
}

impl Callee {
    /// The names are the address in octal, with up to eight zeros before each part. Only the resolver reads those, and
    /// it asks no name server.
    pub fn of(host: u8, call: u64) -> Self {
        match relayed_address(host) {
            SocketAddr::V4(address) if setting::<String>("LAYER").ends_with("named") => {
                let mut rng = fastrand::Rng::with_seed(call);
                let parts =
                    address.ip().octets().map(|part| format!("{}{part:o}", "0".repeat(rng.usize(1..=8))));
                Self::Name(format!("{}:{}", parts.join("."), address.port()))
            }
            address => Self::Address(address),
        }
    }
}

impl ToPeer for Callee {
    fn to_peer(&self) -> Peer<'_> {
        match self {
            Self::Address(address) => Peer::Address(*address),
            Self::Name(name) => Peer::Name(name),
        }
    }
}
