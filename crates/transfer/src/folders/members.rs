//! The hosts that have lately told the source that they hold some of one version.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use super::wire::Introductions;
use crate::common::message::Ticket;

pub const JOIN_EVERY: Duration = Duration::from_millis(200);
/// The hosts of a large crowd join more rarely, so that the source gets one such call in this time.
const JOIN_GAP: Duration = Duration::from_millis(5);
const FORGET_AFTER_JOINS: u32 = 5;
const MAX_MEMBERS: usize = 20_000;
const MAX_INTRODUCED: usize = 12;

pub fn join_interval(others: usize) -> Duration {
    JOIN_EVERY.max(JOIN_GAP * others.min(MAX_MEMBERS) as u32)
}

pub struct Members {
    /// When each was last heard from, and whether it lacked pieces then.
    heard: HashMap<SocketAddr, (Instant, bool)>,
    /// The same hosts, to draw from.
    addresses: Vec<SocketAddr>,
    pulling: usize,
    swept_at: Instant,
    random: fastrand::Rng,
}

impl Members {
    pub fn new(now: Instant) -> Self {
        let random = fastrand::Rng::with_seed(Ticket::random().0);
        Self { heard: HashMap::new(), addresses: Vec::new(), pulling: 0, swept_at: now, random }
    }

    /// Forgets the hosts that have fallen silent. Returns whether any are left.
    pub fn sweep(&mut self, now: Instant) -> bool {
        if now >= self.swept_at + JOIN_EVERY {
            let forget_after = FORGET_AFTER_JOINS * join_interval(self.heard.len());
            self.heard.retain(|_, (heard_at, _)| now < *heard_at + forget_after);
            self.addresses.retain(|address| self.heard.contains_key(address));
            (self.pulling, self.swept_at) =
                (self.heard.values().filter(|(_, is_pulling)| *is_pulling).count(), now);
        }
        !self.heard.is_empty()
    }

    pub fn join(&mut self, host: SocketAddr, is_pulling: bool, now: Instant) -> Introductions {
        let earlier = self.heard.get(&host).map(|&(_, was_pulling)| was_pulling);
        let others = self.heard.len() - usize::from(earlier.is_some());
        let others_pulling = self.pulling - usize::from(earlier == Some(true));
        if others < MAX_MEMBERS {
            self.heard.insert(host, (now, is_pulling));
            self.addresses.extend(earlier.is_none().then_some(host));
            self.pulling = others_pulling + usize::from(is_pulling);
        }
        let drawn = self.addresses.len().min(MAX_INTRODUCED);
        for place in 0..drawn {
            let other = self.random.usize(place..self.addresses.len());
            self.addresses.swap(place, other);
        }
        // To a host elsewhere, a loopback address would mean itself.
        let is_of_use =
            |other: &&SocketAddr| **other != host && (host.ip().is_loopback() || !other.ip().is_loopback());
        Introductions {
            some: self.addresses[..drawn].iter().filter(is_of_use).copied().collect(),
            others,
            others_pulling,
        }
    }
}
