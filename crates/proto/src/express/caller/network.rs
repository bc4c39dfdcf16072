//! Which path a shard's packets take to a peer, and which of its own addresses it believes in (sections P and V).
//!
//! Each shard steers by its own timeouts. A new channel begins with what its session's others have found.

use std::net::SocketAddr;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use smallvec::SmallVec;

use super::Caller;
use super::bundle::{PeerKey, Stage};
use super::flight::Flight;
use super::link::Link;
use crate::MAX_TIMEOUT;
use crate::config::Config;
use crate::express::caller::budget::Earning;
use crate::express::caller::doubts::{Doubts, MAX_EXPLAINED};
use crate::express::channel::{Addressing, Channel};
use crate::own_addresses::{Evidence, is_out_of_patience, patient_until};
use crate::path::{Path, Paths};
use crate::units::{SessionId, Time, Token};
use crate::wire::challenge::{Challenge, Sighting};
use crate::wire::handshake::Welcome;
use crate::wire::terms::Terms;
use crate::wire::{Dropped, Sealed};

/// The most bundles that are probed as soon as their server can answer again. The rest wait for their timeouts.
pub const MAX_PROMPT_PROBES: usize = 64;
/// The most parked bundles that a challenge skips, in search of one that has waited in vain.
const MAX_PARKED_PASSED: usize = 1_024;
/// Hellos that have had no welcome for this long may be dropped for their marks (rule T4).
const UNMARK_AFTER: Duration = Duration::from_millis(100);

/// What a shard knows of the network, over all its peers.
pub struct Network {
    pub paths: Paths,
    pub doubts: Doubts,
}

impl Network {
    pub fn new(config: &Config) -> Self {
        Self { paths: Paths::new(config.tuning.fixed_path), doubts: Doubts::default() }
    }

    /// Takes any authentic packet from a server.
    #[inline]
    pub fn on_packet(&mut self, now: Time, path: Path) {
        self.paths.on_packet(path);
        self.doubts.heard_at = now;
    }
}

/// The latest that any of a session's channels has found out.
pub struct Findings(Mutex<Found>);

#[derive(Default)]
pub struct Found {
    /// A path, its token, and whether the server saw our port as it is.
    token: (Path, Token, bool),
    pub terms: Option<Terms>,
    round_trip: Option<Duration>,
}

impl Findings {
    /// Of a session that a `welcome` has opened. Another shard may take a channel of it at once.
    pub fn new(welcome: &Welcome) -> Self {
        let token = (Path::unpack(welcome.sent_at.get()).0, welcome.sighting.token, false);
        Self(Found { token, ..Found::default() }.into())
    }

    pub fn lock(&self) -> MutexGuard<'_, Found> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Has a new `channel` begin with them.
    pub fn apply(&self, channel: &mut Channel) {
        let Found { token: (path, token, keeps_ports), terms, round_trip } = *self.lock();
        if let Addressing::Caller(tokens) = &mut channel.addressing {
            (tokens.by_path[path.index()], tokens.keeps_ports) = (token, keeps_ports);
        }
        round_trip.inspect(|&time| channel.on_round_trip(time));
        terms.inspect(|&terms| channel.set_terms(terms));
    }
}

impl<T> Caller<T> {
    /// Whether live peers seem not to get what is sent on any path but the first, as behind a firewall (rule P3).
    pub fn other_paths_seem_closed(&self) -> bool {
        self.network.paths.seem_closed()
    }

    /// Chooses the path of a retry, whose last try left at `tried_at` (rule P2).
    pub(super) fn steer(&mut self, now: Time, key: PeerKey, tried_at: Time) {
        let peer = &mut self.peers.all[key];
        // A path that has had a whole timeout has failed, even if this bundle has not tried it.
        let path = peer.steering.on_timeout(now, tried_at.max(now - self.rto.timeout()), &self.network.paths);
        if let Some(link) = &mut peer.link {
            link.channel.path = path;
            if let Addressing::Caller(tokens) = &mut link.channel.addressing {
                tokens.is_congested = self.network.doubts.is_congested(now);
            }
        }
    }

    /// Has a quiet peer's next call try the first path again, if that is due (rule P2).
    pub(super) fn steer_back(&mut self, now: Time, key: PeerKey) {
        let peer = &mut self.peers.all[key];
        if !peer.has_flights() && peer.handshake.is_none() && peer.steering.go_back(now, &self.network.paths)
        {
            peer.link.iter_mut().for_each(|link| link.channel.path = peer.steering.current());
        }
    }

    /// Takes an answer that was still needed and has come by `path`, with what it shows of the tries before it, and
    /// whether the channel `has_lost` a packet since the first of them.
    #[inline]
    pub(super) fn keep_course(&mut self, key: PeerKey, path: Path, earning: Earning, has_lost: bool) {
        let peer = &mut self.peers.all[key];
        if peer.steering.is_settled() {
            return;
        }
        let Some(link) = &mut peer.link else { return };
        // A late server answers by the path of the latest retry, though the first one works.
        if !matches!(earning, Earning::Repair | Earning::LossFound)
            && !has_lost
            && path != peer.steering.settled()
        {
            peer.steering.call_off();
        }
        let has_moved = peer.steering.on_answer(path, earning == Earning::Repair, &mut self.network.paths);
        self.counters.paths_changed += u64::from(has_moved);
        link.channel.path = peer.steering.current();
    }

    /// Steers the peer's next hello. Returns whether it is marked, and whether a twin that is marked otherwise follows it. Every second one has a twin,
    /// once the first ones seem to be dropped. That goes second, so that its welcome is ignored if the silence was only an outage.
    pub(super) fn plan_hello(&mut self, now: Time, key: PeerKey) -> SmallVec<[bool; 2]> {
        if let Some(handshake) =
            self.peers.all[key].handshake.as_ref().filter(|it| it.hellos > 0 && !it.is_rejected())
        {
            self.steer(now, key, handshake.sent_at);
        }
        let (peer, doubts) = (&self.peers.all[key], &mut self.network.doubts);
        let is_marked = peer.link.as_ref().is_none_or(|link| link.channel.terms().is_marked);
        let (is_odd, silent_for) =
            peer.handshake.as_ref().map_or_else(Default::default, |it| (it.is_odd, now - it.began));
        // Dead peers may take every turn that the doubts allow.
        let is_owed = is_marked
            && silent_for >= MAX_EXPLAINED
            && peer.handshake.as_ref().is_some_and(|it| !it.has_tried_unmarked);
        let tries_other = is_owed
            || is_odd
                && (doubts.has_lost_marks
                    || !is_marked
                    || silent_for >= UNMARK_AFTER
                        && (doubts.are_all_silent(now, silent_for) || doubts.try_take(now, silent_for)));
        // A peer that has a session may just be behind, and the monitor's probes are rationed, so those get only the twin.
        let is_rationed = || peer.bundles == 0 || self.peers.directory.monitor.is_suspect(peer.address);
        let usual = Some(is_marked).filter(|_| !(tries_other && (peer.link.is_some() || is_rationed())));
        usual.into_iter().chain(tries_other.then_some(!is_marked)).collect()
    }

    /// Until when to wait for a better welcome, rather than open a session where this one has seen us (rule V3). It arrived at `to`.
    pub(super) fn doubts_welcome(
        &self,
        now: Time,
        key: PeerKey,
        (welcome, to): (&Welcome, SocketAddr),
    ) -> Option<Time> {
        let peer = &self.peers.all[key];
        let believes = |has_waited| {
            let evidence = Evidence { arrived_at: to, keeps_ports: false, has_waited };
            self.peers.directory.own_addresses.believes(welcome.sighting.address, evidence)
        };
        if peer.link.as_ref().is_some_and(|link| link.session.name.0 == welcome.session.get())
            || believes(false)
        {
            return None;
        }
        let deadline = peer.unsent.earliest_deadline(|bundle| Some(self.bundles.get(bundle)?.class.deadline));
        let until = patient_until(peer.handshake.as_ref()?.began, deadline);
        (!believes(now >= until)).then_some(until)
    }

    /// Takes what a welcome shows of the network. Its hello left at `sent_at`, and it arrived at our address `to`.
    pub(super) fn learn_from_welcome(
        &mut self,
        (now, sent_at): (Time, Time),
        key: PeerKey,
        (welcome, to): (&Welcome, SocketAddr),
    ) {
        let (peer, path) = (&mut self.peers.all[key], Path::unpack(welcome.sent_at.get()).0);
        self.network.on_packet(now, path);
        // A hello may have found nobody there yet, so its loss says nothing of a firewall.
        self.counters.paths_changed +=
            u64::from(peer.steering.on_answer(path, false, &mut self.network.paths));
        let Some(link) = &mut peer.link else { return };
        link.channel.path = peer.steering.current();
        link.channel.on_round_trip(now - sent_at);
        link.session.findings.lock().round_trip = Some(link.channel.path_round_trip());
        self.take_token(now, key, (path, welcome.sighting), to);
        if !welcome.terms.get().is_marked {
            self.give_up_marks(now, key);
        }
    }

    /// Takes a challenge that has arrived at our address `to` (rule V2).
    pub(super) fn handle_challenge(
        &mut self,
        now: Time,
        to: SocketAddr,
        packet: &[u8],
    ) -> Result<(), Dropped> {
        let challenge = Sealed::<Challenge>::parse(packet)?.header;
        let (key, (path, number)) = (
            self.peers.of_channel(SessionId(challenge.session.get()))?,
            Path::unpack(challenge.number.get()),
        );
        let channel = &self.peers.all[key].link.as_ref().ok_or(Dropped::Stray)?.channel;
        if !channel.secret.verify(packet) {
            return Err(Dropped::Unauthentic);
        }
        let Addressing::Caller(tokens) = &channel.addressing else { return Err(Dropped::Stray) };
        if number < tokens.since {
            return Err(Dropped::Replayed);
        }
        // A challenge that is a whole timeout late, and so on an earlier path, comes from a server that is catching up.
        let is_prompt = number >= tokens.unanswered_from && path == channel.path;
        self.network.paths.on_packet(path);
        if self.take_token(now, key, (path, challenge.sighting), to) && is_prompt {
            self.probe_now(now, key);
        }
        Ok(())
    }

    /// Returns whether the peer's channel has a new token for `path` (rule V3).
    fn take_token(
        &mut self,
        now: Time,
        key: PeerKey,
        (path, sighting): (Path, Sighting),
        arrived_at: SocketAddr,
    ) -> bool {
        let (Sighting { address, token }, Some(link)) = (sighting, &self.peers.all[key].link) else {
            return false;
        };
        // A parked bundle's silence shows nothing until its next poll.
        let oldest =
            self.flights(link).take(MAX_PARKED_PASSED).find(|(flight, _)| flight.has_missed_answer());
        let oldest = oldest.map(|(flight, deadline)| (flight.left_at, deadline));
        let Some(Link { channel, session, .. }) = self.peers.all[key].link.as_deref_mut() else {
            return false;
        };
        let next_number = channel.next_number();
        let Addressing::Caller(tokens) = &mut channel.addressing else { return false };
        let has_waited = oldest.is_some_and(|(left_at, deadline)| {
            is_out_of_patience(now, tokens.heard_at.max(left_at), deadline)
        });
        if has_waited {
            // Whoever keeps the true packets away for a call's whole life is on the path, so a router has appeared.
            tokens.stuck_since = tokens.stuck_since.min(now);
            tokens.keeps_ports &= now < tokens.stuck_since + MAX_TIMEOUT;
        }
        let evidence = Evidence { arrived_at, keeps_ports: tokens.keeps_ports, has_waited };
        if !tokens.own_addresses.believes(address, evidence) {
            return false;
        }
        let is_new = std::mem::replace(&mut tokens.by_path[path.index()], token) != token;
        if is_new {
            (tokens.since, tokens.heard_at) = (next_number, now);
        }
        tokens.keeps_ports = address == arrived_at.into();
        channel.flows.get().inspect(|flows| flows.set_keeps_ports(tokens.keeps_ports));
        session.findings.lock().token = (path, token, tokens.keeps_ports);
        is_new
    }

    /// Asks after a peer's bundles now, since their packets can get through again.
    pub(super) fn probe_now(&mut self, now: Time, key: PeerKey) {
        let open = self.peers.all[key].link.iter().flat_map(|link| link.bundles());
        for bundle in Vec::from_iter(open.take(MAX_PROMPT_PROBES)) {
            self.counters.probes_sent += 1;
            self.with_flight(now, bundle, |flight, sender| flight.probe(sender));
            self.set_timer(now, bundle);
        }
    }

    /// A channel's open bundles, oldest first, each with its deadline.
    pub(super) fn flights<'a>(&'a self, link: &'a Link) -> impl Iterator<Item = (&'a Flight, Time)> {
        link.bundles().filter_map(|key| match &self.bundles[key].stage {
            Stage::Sent(flight) => Some((flight, self.bundles[key].class.deadline)),
            _ => None,
        })
    }
}
