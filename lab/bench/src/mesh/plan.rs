//! What one host of a mesh is to do: where it listens, whom it calls, and when.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::messages::Question;
use super::owner::Owner;
use super::{Service, Transport, Turn};

/// What one host is to do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    /// The same for all hosts.
    pub transport: Transport,
    /// Where each host listens.
    pub addresses: Vec<SocketAddr>,
    /// How many addresses each host has. To a caller each is a peer, with a session or connection of its own.
    /// More than one needs the loopback, and hosts that share no port.
    pub aliases: u16,
    /// How many owners each host has. Without any, a host has one multi-threaded runtime.
    pub owners: Option<Vec<u16>>,
    /// This host's place among `addresses`.
    pub host: u16,
    /// What its handlers do.
    pub service: Service,
    /// The hosts that it calls, each as often as any other.
    pub servers: Vec<u16>,
    /// When its steps begin.
    pub pace: Pace,
    /// How many calls a step has.
    pub step_calls: usize,
    /// Whether every call of a step goes to another peer.
    pub is_sparse: bool,
    /// What comes just before the measurement. Its failures count, and its times do not.
    pub warm_up: Stage,
    /// How long it is measured.
    pub span: Duration,
    /// Whether 100 ms at twice the rate follow. Their failures count, and their times do not.
    pub bursts: bool,
    /// Steps that fall due in another mesh's turn are left out.
    pub turn: Turn,
}

/// When a host's steps begin.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Pace {
    /// An open loop of so many calls a second. Steps fall due as a Poisson process, whatever became of earlier ones.
    Rate(f64),
    /// A closed loop, with so many steps always open.
    OpenSteps(usize),
    /// The host only serves.
    Never,
}

/// A part of a host's schedule.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Stage {
    /// An open loop runs at this share of its rate.
    pub share: f64,
    /// How long it lasts.
    pub span: Duration,
}

impl Plan {
    pub(super) fn owners_of(&self, host: u16) -> u16 {
        self.owners.as_ref().map_or(1, |owners| owners[usize::from(host)])
    }

    pub(super) fn listens_at(&self) -> Option<SocketAddr> {
        let address = *self.addresses.get(usize::from(self.host))?;
        Some(if self.aliases > 1 { (Ipv4Addr::UNSPECIFIED, address.port()).into() } else { address })
    }

    /// The addresses that `owner` connects to, in the order of the peers' numbers.
    pub(super) fn peers(&self, owner: Owner) -> Vec<SocketAddr> {
        let aliases_of = |(host, &address)| {
            let address = owner.dealt(self.host, self.owners_of(host)).address(address);
            (0..self.aliases).map(move |number| alias(address, number))
        };
        (0..=u16::MAX).zip(&self.addresses).flat_map(aliases_of).collect()
    }

    /// A step's calls, each with its peer's number.
    pub(super) fn draw_step(&self) -> Vec<(usize, Question)> {
        let aliases = usize::from(self.aliases);
        let choices = self.servers.len() * aliases;
        let call = |choice: usize| {
            let server = self.servers[choice / aliases];
            (usize::from(server) * aliases + choice % aliases, Question::draw(server))
        };
        if !self.is_sparse {
            return (0..self.step_calls).map(|_| call(fastrand::usize(..choices))).collect();
        }
        let mut choices = Vec::from_iter(0..choices);
        fastrand::shuffle(&mut choices);
        choices.into_iter().take(self.step_calls).map(call).collect()
    }
}

/// Aliases differ in their second byte, as 127.1.0.1 and 127.2.0.1 do.
fn alias(address: SocketAddr, number: u16) -> SocketAddr {
    let IpAddr::V4(ip) = address.ip() else { return address };
    (Ipv4Addr::from_bits(ip.to_bits() + (u32::from(number) << 16)), address.port()).into()
}
