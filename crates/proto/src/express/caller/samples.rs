//! Turns echoes into [`Sample`]s, and decides which gate each delay and loss counts against.
//!
//! A server's stated wait always counts against its own gate, and the wait in our socket against the shared one. All else goes
//! by the peer's share of the open calls. A *busy* peer's trouble is its own gate's to cure. A *quiet* peer's counts against the
//! shared gate, since a bottleneck in front of a hundred quiet peers shows at none of them alone.

use std::time::Duration;

use super::Caller;
use super::bundle::{BundleKey, PeerKey};
use super::gate::{Gate, HOST_TARGET, Sample, seconds};
use super::peers::Peer;
use crate::MAX_TIMEOUT;
use crate::express::losses::Losses;
use crate::units::{Priority, Time};
use crate::wire::bundle::Echo;

/// A peer with over one part in so many of the open calls is busy.
const BUSY_PARTS: u32 = 6;
/// A peer is *clear* of the shared gate's bottleneck after so many samples in a row with no loss, and under this pressure.
const CLEAR_SAMPLES: u8 = 4;
const CLEAR_PRESSURE: f32 = 1.0 / 3.0;

/// An echo about a bundle that left at `left_at`. It has `waited` in this host's socket.
#[derive(Clone, Copy)]
pub struct Heard {
    pub echo: Echo,
    pub waited: Duration,
    pub left_at: Time,
}

/// A bundle's part in its peer's gate and in the shared one.
#[derive(Default)]
pub struct Share {
    /// Its open calls that the gates count.
    calls: u32,
    /// When it was made, each gate had so many calls open, and this limit.
    gates: [(u32, f32); 2],
    /// Its calls that have been answered, and the seconds for which their handlers ran. The others may have waited for those.
    answered: u32,
    in_handlers: f32,
}

/// What is known of the network between here and a peer.
pub struct PathState {
    /// In seconds.
    least_round_trip: f32,
    /// Since the last sample. Those that are reported before `counts_from` are not counted.
    losses: Losses,
    counts_from: Time,
    /// When the newest try left that has been echoed: of the top priority, and of the others.
    newest_tries: [Time; 2],
    /// When the last sample came, and how many in a row have shown no trouble.
    sampled_at: Time,
    clean_samples: u8,
}

impl Share {
    /// Counts a call that joins the bundle.
    #[inline]
    pub fn add_call(&mut self, gates: [&mut Gate; 2]) {
        if self.calls == 0 {
            self.gates = gates.each_ref().map(|gate| (gate.open, gate.limit()));
        }
        self.calls += 1;
        gates.into_iter().for_each(|gate| gate.open += 1);
    }

    /// Counts the calls that have ended, if so many are `left`. Calls that their server holds were never counted.
    #[inline]
    pub fn end_calls(&mut self, left: usize, gates: [&mut Gate; 2]) {
        let ended = self.calls.saturating_sub(left as u32);
        self.calls -= ended;
        gates.into_iter().for_each(|gate| gate.open -= ended);
    }
}

impl Default for PathState {
    fn default() -> Self {
        Self {
            least_round_trip: f32::INFINITY,
            losses: Losses::default(),
            counts_from: Time(0),
            newest_tries: [Time(0); 2],
            sampled_at: Time(0),
            clean_samples: 0,
        }
    }
}

impl PathState {
    #[inline]
    pub fn count(&mut self, now: Time, Losses { packets, lost }: Losses) {
        let lost = if now < self.counts_from { 0 } else { lost };
        self.losses = Losses {
            packets: self.losses.packets.saturating_add(packets),
            lost: self.losses.lost.saturating_add(lost),
        };
    }
}

impl Peer {
    /// Whether its calls need not pass the shared gate. One that has owed an answer for a while may only seem clear.
    pub(super) fn is_clear(&self, now: Time) -> bool {
        self.path.clean_samples >= CLEAR_SAMPLES
            && (self.gate.open == 0 || now - self.path.sampled_at < seconds(HOST_TARGET * CLEAR_PRESSURE))
    }
}

impl<T> Caller<T> {
    /// Shows a bundle's gates an echo that came with so many `answers`. One with none counts only if it brings bad news.
    #[inline]
    pub(super) fn sample_gates(
        &mut self,
        now: Time,
        key: BundleKey,
        Heard { echo, waited, left_at }: Heard,
        answers: usize,
    ) {
        let bundle = &mut self.bundles[key];
        let (share, peer) = (&mut bundle.share, &mut self.peers.all[bundle.peer]);
        let [waited, took, in_socket, queued, served, held, round_trip] = [
            waited,
            now - left_at,
            echo.waited,
            echo.queued,
            echo.served,
            echo.held,
            now - echo.stamp.before(now),
        ]
        .map(|time| time.as_secs_f32());
        let in_server = in_socket + (queued - share.in_handlers).max(0.0);
        if share.calls == 0 || answers == 0 && in_server < HOST_TARGET && peer.path.losses.lost == 0 {
            return;
        }
        let (calls, on_the_way) = (answers.max(1) as u32, (round_trip - waited - in_socket - held).max(0.0));
        let [(at_peer, peer_limit), (in_all, shared_limit)] =
            share.gates.map(|(open, limit)| ((open + share.answered + calls) as f32, limit));
        if answers > 0 {
            share.answered += calls;
            share.in_handlers += (served - queued).max(0.0);
        }
        peer.path.least_round_trip = peer.path.least_round_trip.min(on_the_way);
        // A queue keeps order, and no limit cures a path that holds some packets while later ones pass.
        let (asked_at, newest) = (
            echo.stamp.before(now),
            &mut peer.path.newest_tries[usize::from(bundle.class.priority != Priority::TOP)],
        );
        let was_overtaken = asked_at < *newest;
        *newest = asked_at.max(*newest);
        if let Some(link) = &mut peer.link {
            link.stated_wait = echo.waited + echo.queued;
        }
        let whole = Sample {
            calls,
            position: in_all,
            limit: shared_limit,
            is_first: share.gates[0].0 == 0,
            before_leaving: (left_at - (bundle.class.deadline - bundle.class.timeout)).as_secs_f32(),
            took,
            in_hosts: in_server + waited,
            in_network: if was_overtaken { 0.0 } else { on_the_way - peer.path.least_round_trip },
            in_repairs: (took - served - waited - in_socket - on_the_way).max(0.0),
            losses: std::mem::take(&mut peer.path.losses),
        };
        let is_clean = whole.losses.lost == 0 && whole.pressure() < CLEAR_PRESSURE;
        peer.path.clean_samples = if is_clean { peer.path.clean_samples.saturating_add(1) } else { 0 };
        peer.path.sampled_at = now;

        let without_network = Sample { in_network: 0.0, losses: Losses::default(), ..whole };
        let is_busy = peer.gate.open * BUSY_PARTS > self.admission.shared.open;
        let theirs = if is_busy || now < peer.gate.limited_until() { whole } else { without_network };
        let theirs = Sample { position: at_peer, limit: peer_limit, in_hosts: in_server, ..theirs };
        self.admission.on_sample(now, Some(peer), &theirs);
        // Clear peers would otherwise open the shared gate for those behind its bottleneck.
        if now >= self.admission.shared.limited_until() || !peer.is_clear(now) {
            let ours = if is_busy { Sample { in_hosts: waited, ..without_network } } else { whole };
            self.admission.on_sample(now, None, &ours);
        }
    }

    /// A peer's path has turned out to drop large or marked packets. So its losses showed no congestion, and its route may be new.
    pub(super) fn forget_trouble(&mut self, now: Time, peer: PeerKey) {
        let peer = &mut self.peers.all[peer];
        // Losses are still reported for two round trips.
        let counts_from = now + peer.link.as_ref().map_or(Duration::ZERO, |link| 2 * link.pace.round_trip);
        peer.path = PathState { counts_from, ..PathState::default() };
        peer.gate.forget();
        self.admission.on_ends(peer);
    }

    /// Takes an echo about a bundle that has ended. A server that is so far behind that all its answers are late has no other voice.
    #[cold]
    pub(super) fn sample_late_echo(&mut self, now: Time, peer: PeerKey, echo: Echo) {
        let (peer, wait) = (&mut self.peers.all[peer], echo.waited + echo.queued);
        if wait > MAX_TIMEOUT / 2 {
            let (open, took) = (peer.gate.open.max(1), (now - echo.stamp.before(now)).as_secs_f32());
            let (limit, in_hosts) = (peer.gate.limit(), wait.as_secs_f32());
            let sample = Sample {
                calls: open,
                position: open as f32,
                limit,
                is_first: true,
                took,
                in_hosts,
                ..Sample::default()
            };
            self.admission.on_sample(now, Some(peer), &sample);
        }
    }
}
