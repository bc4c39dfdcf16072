//! Whom a puller asks next, and which pieces are on their way to it.
//!
//! Hosts are drawn at random from the source's last introductions. One that fails is left alone for a time that doubles
//! with each failure. A piece that is late from a peer is asked for elsewhere too.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use lanebreak::MAX_TIMEOUT;

use super::patience::Patience;
use super::throughput::Throughput;
use super::wire::Introductions;
use crate::message::Ticket;

/// Every new piece comes from the source, so its link must never idle. It is asked as often as this many peers are.
const SOURCE_WEIGHT: usize = 4;
const FIRST_REST: Duration = Duration::from_secs(1);
const LONGEST_REST: Duration = Duration::from_secs(60);
/// The source is the only host that surely has every piece, so it is soon tried again.
const REST_OF_THE_SOURCE: Duration = Duration::from_millis(50);

pub struct Crowd {
    source: SocketAddr,
    pub introduced: Introductions,
    /// Until when each host that has failed is left alone, and how long that rest is.
    resting: HashMap<SocketAddr, (Instant, Duration)>,
    /// When each piece that is on its way becomes late.
    coming: Vec<(usize, Instant)>,
    patience: Patience,
    pub received: Throughput,
    random: fastrand::Rng,
}

impl Crowd {
    pub fn new(source: SocketAddr) -> Self {
        Self {
            source,
            introduced: Introductions::default(),
            resting: HashMap::new(),
            coming: Vec::new(),
            patience: Patience::default(),
            received: Throughput::default(),
            random: fastrand::Rng::with_seed(Ticket::random().0),
        }
    }

    pub fn draw(&mut self, now: Instant) -> Option<SocketAddr> {
        let is_awake = |host: &SocketAddr| self.resting.get(host).is_none_or(|&(until, _)| now >= until);
        let peers = Vec::from_iter(self.introduced.some.iter().copied().filter(is_awake));
        // Those that were introduced stand for all the others.
        let of_peers = self.introduced.others.min(1 << 20) * peers.len() / self.introduced.some.len().max(1);
        let of_source = if is_awake(&self.source) { SOURCE_WEIGHT } else { 0 };
        let lot = self.random.choice(0..of_source + of_peers)?;
        if lot < of_source { Some(self.source) } else { self.random.choice(peers) }
    }

    pub fn is_coming(&self, piece: usize, now: Instant) -> bool {
        self.coming.iter().any(|&(coming, late_at)| coming == piece && now < late_at)
    }

    /// How long `host` may take over an answer before another is asked.
    pub fn patience_with(&self, host: SocketAddr) -> Duration {
        if host == self.source { MAX_TIMEOUT } else { self.patience.limit() }
    }

    /// Returns what to [release](Self::release), unless the piece is on its way already.
    pub fn claim(&mut self, piece: usize, host: SocketAddr, now: Instant) -> Option<(usize, Instant)> {
        let claim = (!self.is_coming(piece, now)).then(|| (piece, now + self.patience_with(host)));
        self.coming.extend(claim);
        claim
    }

    pub fn release(&mut self, claim: (usize, Instant)) {
        self.coming.retain(|&other| other != claim);
    }

    pub fn on_piece(&mut self, host: SocketAddr, took: Duration, now: Instant) {
        let patience = self.patience_with(host);
        self.patience.note(took);
        self.received.on_piece(now);
        if took > patience {
            self.on_failure(host, now);
        } else if self.resting.get(&host).is_some_and(|&(until, _)| now >= until) {
            self.resting.remove(&host);
        }
    }

    pub fn on_failure(&mut self, host: SocketAddr, now: Instant) {
        let (until, rest) = self.resting.entry(host).or_insert((now, FIRST_REST / 2));
        if now >= *until {
            *rest = if host == self.source { REST_OF_THE_SOURCE } else { LONGEST_REST.min(2 * *rest) };
            *until = now + *rest;
        }
    }
}
