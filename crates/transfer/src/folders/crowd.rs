//! Policy: whom a puller asks for a piece, and how many it takes at once.
//!
//! It asks the source and a few neighbours, which change slowly, so that sessions and congestion windows stay warm. A host that
//! fails is left alone for a time that doubles with each failure. A piece that is late from a peer is asked for elsewhere too.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use lanebreak::{Failure, MAX_TIMEOUT};

use super::manifest::Part;
use super::patience::Patience;
use super::throughput::Throughput;
use super::window::Window;
use super::wire::Introductions;
use crate::common::message::Ticket;

/// The most pieces that are on their way or unwritten.
const MAX_PIECES: usize = 16;
/// On a slow link. Among peers, a piece that waits for this host's link keeps its sender from serving another.
const PIECES_AMONG_PEERS: usize = 2;
/// Offers that come together are taken, up to so many more.
const SPARE_PIECES: usize = 1;
/// A host that is alone keeps nobody waiting, but on a slow link its pieces must still arrive within a call's time.
const TIMES_MORE_ALONE: usize = 2;
const NEIGHBOURS: usize = 8;
/// About so many hosts ask the source at a time. They keep its link full, and more would fill it with their requests.
const ASKERS_OF_THE_SOURCE: usize = 32;
/// While there is room and no offer comes, one more host is asked after each such time.
const ASK_EVERY: Duration = Duration::from_millis(1);
const FIRST_REST: Duration = Duration::from_secs(1);
const LONGEST_REST: Duration = Duration::from_secs(60);
/// The source is the only host that surely has every piece, so it is soon tried again.
const REST_OF_THE_SOURCE: Duration = Duration::from_millis(50);

pub struct Crowd {
    source: SocketAddr,
    /// How many other hosts the source knows of, and how many of those still pull.
    pub others: usize,
    others_pulling: usize,
    pub asks_the_source: bool,
    /// The oldest first.
    neighbours: Vec<SocketAddr>,
    /// The host of each request for an offer that is open.
    pub asked: Vec<SocketAddr>,
    ask_at: Instant,
    /// Until when each host that has failed is left alone, and how long that rest is.
    resting: HashMap<SocketAddr, (Instant, Duration)>,
    coming: Vec<Claim>,
    unwritten: Vec<Claim>,
    patience: Patience,
    received: Throughput,
    window: Window,
    random: fastrand::Rng,
}

/// What a puller remembers of its crowd from one attempt to the next. Only the source could introduce them again.
#[derive(Clone, Default)]
pub struct Acquaintances {
    pub others: usize,
    pub neighbours: Vec<SocketAddr>,
}

impl Acquaintances {
    pub fn are_any(&self) -> bool {
        self.others > 0
    }
}

/// An offer that has been taken.
#[derive(Clone, Copy, PartialEq)]
pub struct Claim {
    pub host: SocketAddr,
    pub part: Part,
    pub began: Instant,
    late_at: Instant,
}

impl Crowd {
    pub fn new(source: SocketAddr) -> Self {
        let (others, neighbours, asked, resting, coming, unwritten, patience, received) = Default::default();
        let (ask_at, random) = (Instant::now(), fastrand::Rng::with_seed(Ticket::random().0));
        Self {
            source,
            others,
            others_pulling: 0,
            asks_the_source: false,
            neighbours,
            asked,
            ask_at,
            resting,
            coming,
            unwritten,
            patience,
            received,
            window: Window::new(MAX_PIECES),
            random,
        }
    }

    pub fn knowing(self, Acquaintances { others, neighbours }: Acquaintances) -> Self {
        Self { others, neighbours, ..self }
    }

    pub fn acquaintances(&self) -> Acquaintances {
        Acquaintances { others: self.others, neighbours: self.neighbours.clone() }
    }

    /// Replaces the neighbours that have failed, and the oldest: as large a part as is new in the crowd, so that those are asked too.
    pub fn meet(&mut self, Introductions { mut some, others, others_pulling }: Introductions, now: Instant) {
        self.asks_the_source = self.random.usize(..=others_pulling) < ASKERS_OF_THE_SOURCE;
        let replaced =
            1 + self.neighbours.len().saturating_mul(others.saturating_sub(self.others)) / others.max(1);
        let kept = self.neighbours.get(replaced..).unwrap_or_default();
        some.retain(|host| !kept.contains(host));
        let awake = kept.iter().copied().chain(some).filter(|host| self.is_awake(host, now));
        (self.neighbours, self.others, self.others_pulling) =
            (awake.take(NEIGHBOURS).collect(), others, others_pulling);
    }

    pub fn next_to_ask(&mut self, now: Instant) -> Option<SocketAddr> {
        let room = self.room(0, now);
        // A host keeps a request until it has something to offer, so those that are open may bring nothing.
        if room == 0 || now < self.ask_at && self.asked.len() >= room {
            return None;
        }
        let mut hosts = Vec::from_iter(
            self.neighbours
                .iter()
                .chain(self.asks_the_source.then_some(&self.source))
                .filter(|it| self.is_awake(it, now)),
        );
        let most = room.div_ceil(hosts.len().max(1));
        hosts.retain(|&host| self.asked.iter().filter(|&asked| asked == host).count() < most);
        let host = *self.random.choice(hosts)?;
        self.ask_at = now + ASK_EVERY;
        Some(host)
    }

    /// How long until another host may be asked, if nothing happens.
    pub fn rest(&self, now: Instant) -> Duration {
        self.ask_at.checked_duration_since(now).filter(|_| self.room(0, now) > 0).unwrap_or(Duration::MAX)
    }

    pub fn has_room(&self, now: Instant) -> bool {
        self.room(SPARE_PIECES, now) > 0
    }

    pub fn waits_for_the_source(&self) -> bool {
        self.coming.iter().any(|claim| claim.host == self.source)
    }

    pub fn is_coming(&self, piece: usize, now: Instant) -> bool {
        self.on_time(now).chain(&self.unwritten).any(|claim| claim.part.piece == piece)
    }

    /// Returns what to [release](Self::release), unless the piece is on its way already, or there is no room.
    pub fn claim(&mut self, part: Part, host: SocketAddr, now: Instant) -> Option<Claim> {
        let late_at = now + if host == self.source { MAX_TIMEOUT } else { self.patience.limit() };
        let is_wanted = self.has_room(now) && !self.is_coming(part.piece, now);
        let claim = is_wanted.then_some(Claim { host, part, began: now, late_at });
        self.coming.extend(claim);
        claim
    }

    pub fn on_arrival(&mut self, claim: Claim, now: Instant) {
        self.release(claim);
        self.unwritten.push(claim);
        self.patience.note(now - claim.began);
        self.received.on_piece(now);
        self.window.on_slice(claim.began, now);
        if now > claim.late_at {
            self.on_failure(claim.host, now);
        }
    }

    pub fn slice_bytes(&self) -> usize {
        self.window.slice_bytes()
    }

    /// A slice has come that is not its piece's last. Gives the claim for the rest.
    pub fn on_slice(&mut self, claim: Claim, now: Instant) -> Claim {
        self.release(claim);
        self.window.on_slice(claim.began, now);
        let rest = Claim { began: now, late_at: now + (claim.late_at - claim.began), ..claim };
        self.coming.push(rest);
        rest
    }

    pub fn on_loss(&mut self, claim: Claim, failure: &Failure, now: Instant) {
        self.release(claim);
        self.window.on_failure(failure, claim.began, now);
    }

    pub fn release(&mut self, claim: Claim) {
        self.coming.retain(|&other| other != claim);
        self.unwritten.retain(|&other| other != claim);
    }

    pub fn on_right_piece(&mut self, host: SocketAddr, now: Instant) {
        if self.is_awake(&host, now) {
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

    fn room(&self, spare: usize, now: Instant) -> usize {
        let among_peers = PIECES_AMONG_PEERS + spare + self.received.recent_pieces(now);
        let wanted = if self.others_pulling == 0 { TIMES_MORE_ALONE * among_peers } else { among_peers };
        wanted
            .saturating_sub(self.on_time(now).count())
            .min(self.window.pieces().saturating_sub(self.coming.len()))
            .min(MAX_PIECES - self.coming.len() - self.unwritten.len())
    }

    fn on_time(&self, now: Instant) -> impl Iterator<Item = &Claim> {
        self.coming.iter().filter(move |claim| now < claim.late_at)
    }

    fn is_awake(&self, host: &SocketAddr, now: Instant) -> bool {
        self.resting.get(host).is_none_or(|&(until, _)| now >= until)
    }
}

#[cfg(test)]
#[path = "crowd_tests.rs"]
mod tests;
