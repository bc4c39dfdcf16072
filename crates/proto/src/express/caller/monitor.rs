//! The endpoint's one record of which peers are silent (rules F1 and F2), by host and by port.
//!
//! Shards report tries that have timed out, and authentic packets. Everything else only reads. A port is *watched* from its first
//! timeout until its next packet, and its host until the next packet from any of its ports. A peer that is not watched has no
//! record, and costs its calls no lock.
//!
//! What must stay true:
//!
//! - Silence counts only while tries are being made and this process runs. So our own pause is not held against a peer.
//! - A port is suspect only by its own silence. Its host's only has the host's other ports tried.
//! - No call is refused on old evidence, so a peer that has been back for a second is served. The probes keep the evidence
//!   recent. Where they could not, as after our own pause, a call first waits for two tries to time out.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, Hash};
use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU16, AtomicU64, AtomicUsize};
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::Duration;

use rustc_hash::{FxBuildHasher, FxHashMap};

use super::FORGET_AFTER;
use super::directory::Callee;
use crate::CALL_LIFETIME;
use crate::express::NewCall;
use crate::units::Time;

/// The probes' period. It is also the least silence that counts for anything, since a late thread explains a shorter one.
pub const TICK: Duration = Duration::from_millis(100);
/// The endpoint's ration, which is enough for 40 hosts.
const PROBES_PER_TICK: usize = 10;
/// A port that has not been tried for so long is probed beyond the ration, so that one lost probe does not hide its return.
const LONGEST_GAP: Duration = Duration::from_millis(350);
/// The same for one of a host's several watched ports, whose probes speak for each other. Its evidence stays [`RECENT`].
const LONGEST_SHARED_GAP: Duration = Duration::from_millis(750);
/// So many of a silent host's other ports are probed in a tick, and so many of all hosts'.
const SIBLINGS_PER_HOST: usize = 8;
const SIBLINGS_PER_TICK: usize = 40 * SIBLINGS_PER_HOST;
/// A port that is not yet suspect may only be behind, and must read all of its callers' probes. This keeps its silence counting.
const EARLY_PROBE_GAP: Duration = Duration::from_millis(300);
/// A try is recent for this long. That is under the second in which a peer that returns is served (P40).
const RECENT: Duration = Duration::from_millis(950);
/// Calls to any further ports wait as if those were not silent.
const MAX_WATCHED: usize = 32_000;
/// With a dead rack's 360 records, one live address in eleven shares a slot with one of them, and takes the lock in vain.
const FILTER_SLOTS: usize = 4_096;

/// What a call does if its peer is silent before it has left (rule F2).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Patience {
    /// It waits until its deadline, since the peer may return.
    Waits,
    /// It ends "not executed" once the peer is suspect.
    FailsFast,
    /// It ends "not executed" after a tenth of a second of silence, since its caller can send it elsewhere.
    Movable,
    /// The same, and such a silence also ends it while its server is working on it, since it has no backup to answer meanwhile.
    HasStandby,
}

impl Patience {
    #[inline]
    pub fn of(call: &NewCall) -> Self {
        match (call.movable, call.fail_fast) {
            (true, _) if call.has_standby => Self::HasStandby,
            (true, _) => Self::Movable,
            (false, true) => Self::FailsFast,
            (false, false) => Self::Waits,
        }
    }
}

/// What is known against a port.
#[derive(Clone, Copy, Default)]
pub struct Silence {
    /// For how long it has been tried in vain.
    pub length: Duration,
    /// A recent try to this port has timed out, and so has one shortly before that.
    is_confirmed: bool,
    /// A call that is refused is to be followed by a probe, since the last was a while ago.
    pub wants_probe: bool,
}

impl Silence {
    /// Whether a call that has not left ends now.
    pub fn ends(self, patience: Patience) -> bool {
        self.is_confirmed && self.left_for(patience) == Some(Duration::ZERO)
    }

    /// For how much longer a call bears it, if there is a limit.
    pub fn left_for(self, patience: Patience) -> Option<Duration> {
        match patience {
            Patience::Waits => None,
            Patience::FailsFast => Some(CALL_LIFETIME.saturating_sub(self.length)),
            Patience::Movable | Patience::HasStandby => Some(TICK.saturating_sub(self.length)),
        }
    }

    /// Whether calls may be waiting only for recent evidence.
    pub fn needs_a_try(self) -> bool {
        !self.is_confirmed && self.length >= TICK
    }
}

/// Knows which of an endpoint's peers are silent. All of its shards share one.
#[derive(Default)]
pub struct Monitor {
    watched: AtomicUsize,
    /// A counting Bloom filter of the watched ports and hosts.
    filter: OnceLock<Box<[AtomicU16]>>,
    suspect_changes: AtomicU64,
    table: Mutex<Table>,
    on_silence: OnceLock<Box<dyn Fn(SocketAddr) + Send + Sync>>,
}

/// A host's address and a port. An IPv4 host has the same whichever socket it is seen by.
type Name = (IpAddr, u16);

#[derive(Default)]
struct Table {
    ports: BTreeMap<Name, Port>,
    hosts: FxHashMap<IpAddr, Host>,
    /// Some shard has a timer set for the next tick.
    is_ticking: bool,
}

struct Port {
    /// Whom to probe.
    callee: Callee,
    silence: Stopwatch,
    /// When the two latest tries left that have timed out, the earlier first.
    missed: [Option<Time>; 2],
    timed_out_at: Time,
    called_at: Time,
    is_suspect: bool,
}

struct Host {
    /// No packet has come from any of its ports since.
    since: Time,
    /// Its known ports up to this one have been probed, to tell a dead host from a dead process.
    asked: u16,
}

impl Host {
    /// The next of its known ports to probe. `address` is that of any of its ports.
    fn ask(
        &mut self,
        mut address: SocketAddr,
        next_known: impl Fn(SocketAddr) -> Option<Callee>,
    ) -> Option<Callee> {
        address.set_port(self.asked);
        let sibling = (self.asked < u16::MAX).then(|| next_known(address)).flatten();
        self.asked = sibling.map_or(u16::MAX, |it| it.address.port());
        sibling
    }
}

/// Counts the time in which a peer is tried in vain.
struct Stopwatch {
    length: Duration,
    read_at: Time,
    tried_at: Time,
}

impl Stopwatch {
    fn new(now: Time) -> Self {
        Self { length: Duration::ZERO, read_at: now, tried_at: now }
    }

    /// It is read at every tick. So a longer gap is a pause of ours, and counts as one tick.
    fn read(&mut self, now: Time) -> Duration {
        if now < self.tried_at + RECENT {
            self.length += TICK.min(now - self.read_at);
        }
        self.read_at = self.read_at.max(now);
        self.length
    }

    fn on_try(&mut self, at: Time) {
        self.tried_at = self.tried_at.max(at);
    }
}

impl Monitor {
    /// Takes an authentic packet from `peer`, whether to a caller or to a server.
    #[inline]
    pub fn on_packet(&self, peer: SocketAddr) {
        // What a caller sends by TCP does not show that our own calls reach it.
        if self.watched.load(Relaxed) > 0 && !crate::carrier::is_carried(peer) {
            self.clear(name_of(peer));
        }
    }

    /// Has `on_silence` told of every peer that leaves tries unanswered for a [`TICK`], about as often as it is tried. It runs under
    /// the lane's locks.
    pub fn report_silence(&self, on_silence: impl Fn(SocketAddr) + Send + Sync + 'static) {
        self.on_silence.get_or_init(|| Box::new(on_silence));
    }

    /// Takes a bundle or a handshake whose tries have been ignored for a [`TICK`]. Where only the way to `peer` is blocked, its own
    /// calls and its late answers still arrive, so it need not count as silent.
    pub(super) fn on_ignored(&self, peer: SocketAddr) {
        self.on_silence.get().inspect(|report| report(peer));
    }

    /// For how long `peer` has been tried in vain. It is zero for one that answers, or that nobody has tried.
    pub fn silence(&self, now: Time, peer: SocketAddr) -> Duration {
        self.of(now, peer).length
    }

    /// The peers that have been silent for two seconds, in order.
    pub fn suspects(&self) -> Vec<SocketAddr> {
        self.table().ports.values().filter(|port| port.is_suspect).map(|port| port.callee.address).collect()
    }

    /// Whether `peer` is among the [suspects](Self::suspects).
    pub fn is_suspect(&self, peer: SocketAddr) -> bool {
        self.may_watch(name_of(peer))
            && self.table().ports.get(&name_of(peer)).is_some_and(|it| it.is_suspect)
    }

    /// How often a peer has joined or left the [suspects](Self::suspects).
    pub fn suspect_changes(&self) -> u64 {
        self.suspect_changes.load(Relaxed)
    }

    /// Whether no peer is watched.
    pub fn is_empty(&self) -> bool {
        self.watched.load(Relaxed) == 0
    }

    pub(super) fn of(&self, now: Time, peer: SocketAddr) -> Silence {
        self.review(now, peer, |_| ())
    }

    /// What a call to `peer` is to go by. The peer stays watched for as long as it is called.
    #[inline]
    pub(super) fn on_call(&self, now: Time, peer: SocketAddr) -> Silence {
        if self.is_empty() { Silence::default() } else { self.review(now, peer, |port| port.called_at = now) }
    }

    /// Takes the timeout of a try that left at `sent_at`. Returns whether this shard is to [tick](Self::tick) from now on.
    pub(super) fn on_timeout(&self, now: Time, callee: Callee, sent_at: Time) -> bool {
        let (Table { ports, hosts, is_ticking }, name) = (&mut *self.table(), name_of(callee.address));
        if ports.len() == MAX_WATCHED && !ports.contains_key(&name) {
            return false;
        }

        let port = ports.entry(name).or_insert_with(|| {
            self.watched.fetch_add(1, Relaxed);
            self.slot(name).fetch_add(1, Relaxed);
            let host = hosts.entry(name.0).or_insert_with(|| {
                self.slot(name.0).fetch_add(1, Relaxed);
                Host { since: now, asked: 0 }
            });
            // Unless its host was watched, another shard may have been answered after the try left.
            let since = sent_at.max(host.since);
            let (silence, (missed, timed_out_at, is_suspect)) = (Stopwatch::new(since), Default::default());
            Port { callee, silence, missed, timed_out_at, called_at: now, is_suspect }
        });
        // Tries that were out together count once.
        if sent_at >= port.timed_out_at {
            (port.missed, port.timed_out_at) = ([port.missed[1], Some(sent_at)], now);
        }
        port.silence.on_try(sent_at);

        !std::mem::replace(is_ticking, true)
    }

    /// Returns whom to probe, or `None` if no peer is watched and the ticks are to stop. `next_known` gives the first callee that
    /// has a session at this host, above this port. A caller that `is_congested` probes only suspects: its own losses silence the others.
    pub(super) fn tick(
        &self,
        now: Time,
        is_congested: bool,
        next_known: impl Fn(SocketAddr) -> Option<Callee>,
    ) -> Option<Vec<Callee>> {
        let Table { ports, hosts, is_ticking } = &mut *self.table();
        let forgotten = Vec::from_iter(ports.extract_if(.., |_, port| now >= port.called_at + FORGET_AFTER));
        for (name, port) in forgotten {
            self.unwatch(name, &port);
            if ports.range(all_of(name.0)).next().is_none() && hosts.remove(&name.0).is_some() {
                self.slot(name.0).fetch_sub(1, Relaxed);
            }
        }
        let (mut due, mut probes, mut latest_host) = (Vec::new(), Vec::new(), None);
        for (name, port) in ports.iter_mut() {
            if self.judge(now, port).length >= TICK && now < port.silence.tried_at + RECENT / 2 {
                self.on_ignored(port.callee.address);
            }
            let gap = if port.is_suspect { TICK } else { EARLY_PROBE_GAP };
            if now >= port.silence.tried_at + gap && (port.is_suspect || !is_congested) {
                due.push((port.silence.tried_at, port.callee));
            }
            if let Some(host) = hosts.get_mut(&name.0).filter(|_| port.silence.length >= TICK)
                && probes.len() < SIBLINGS_PER_TICK
                && latest_host.replace(name.0) != Some(name.0)
            {
                probes.extend(
                    std::iter::from_fn(|| host.ask(port.callee.address, &next_known)).take(SIBLINGS_PER_HOST),
                );
            }
        }
        probes.retain(|sibling| !ports.contains_key(&name_of(sibling.address)));
        for (at, callee) in &mut due {
            let is_shared = ports.range(all_of(name_of(callee.address).0)).nth(1).is_some();
            *at = *at + if is_shared { LONGEST_SHARED_GAP } else { LONGEST_GAP };
        }
        let ration = PROBES_PER_TICK.max(due.iter().filter(|&&(at, _)| now >= at).count());
        if due.len() > ration {
            due.select_nth_unstable(ration);
        }
        for &(_, callee) in due.iter().take(ration) {
            ports.entry(name_of(callee.address)).and_modify(|port| port.silence.on_try(now));
            probes.push(callee);
        }
        *is_ticking = !ports.is_empty();
        is_ticking.then_some(probes)
    }

    #[inline(never)]
    fn review(&self, now: Time, peer: SocketAddr, note: impl FnOnce(&mut Port)) -> Silence {
        let name = name_of(peer);
        if !self.may_watch(name) {
            return Silence::default();
        }
        self.table().ports.get_mut(&name).map_or_else(Silence::default, |port| {
            note(port);
            self.judge(now, port)
        })
    }

    /// Brings a port's record up to date.
    fn judge(&self, now: Time, port: &mut Port) -> Silence {
        let length = port.silence.read(now);
        let is_suspect = length >= CALL_LIFETIME;
        if std::mem::replace(&mut port.is_suspect, is_suspect) != is_suspect {
            self.suspect_changes.fetch_add(1, Relaxed);
        }
        let is_confirmed =
            matches!(port.missed, [Some(before), Some(at)] if at < before + RECENT && now < at + RECENT);
        let wants_probe = now >= port.silence.tried_at + if is_suspect { RECENT / 2 } else { TICK };
        Silence { length, is_confirmed, wants_probe }
    }

    #[inline(never)]
    fn clear(&self, name: Name) {
        if !self.may_watch(name) && !self.may_watch(name.0) {
            return;
        }
        let Table { ports, hosts, .. } = &mut *self.table();
        if let Some(port) = ports.remove(&name) {
            self.unwatch(name, &port);
        }
        let Some(host) = hosts.remove(&name.0) else { return };
        self.slot(name.0).fetch_sub(1, Relaxed);
        // The host's absence explains all that its ports have missed meanwhile. They are probed first, and judged afresh.
        for (_, port) in ports.range_mut(all_of(name.0)) {
            if port.silence.read_at >= host.since + CALL_LIFETIME {
                (port.missed, port.silence.tried_at) = Default::default();
            }
        }
    }

    fn unwatch(&self, name: Name, port: &Port) {
        self.watched.fetch_sub(1, Relaxed);
        self.slot(name).fetch_sub(1, Relaxed);
        self.suspect_changes.fetch_add(port.is_suspect.into(), Relaxed);
    }

    fn may_watch(&self, port_or_host: impl Hash) -> bool {
        !self.is_empty() && self.slot(port_or_host).load(Relaxed) > 0
    }

    fn slot(&self, port_or_host: impl Hash) -> &AtomicU16 {
        let filter = self.filter.get_or_init(|| (0..FILTER_SLOTS).map(|_| 0.into()).collect());
        &filter[FxBuildHasher.hash_one(port_or_host) as usize % FILTER_SLOTS]
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.table.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn name_of(peer: SocketAddr) -> Name {
    (peer.ip().to_canonical(), peer.port())
}

fn all_of(host: IpAddr) -> RangeInclusive<Name> {
    (host, 0)..=(host, u16::MAX)
}
