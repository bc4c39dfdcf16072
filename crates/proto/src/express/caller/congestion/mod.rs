//! The express lane's congestion controller (rule R6). Answers go in, and what comes out is whether a window has room.
//!
//! Each peer has a [`Window`] for its open calls, and all peers share one more for their tries. An answer's delay and losses
//! count against only one of the two: its peer's if that peer is busy, and otherwise the shared one. So one congested peer
//! holds up no other, and a bottleneck in front of many quiet peers is still found.

mod estimate;
mod loss;
mod overload;
mod window;

use std::time::Duration;

use slotmap::SecondaryMap;

use self::window::Window;
use super::peers::PeerKey;
use crate::units::Time;

/// A peer is busy if it has more calls than this, and more than one part in this many of all the caller's calls.
const BUSY_CALLS: usize = 4;
const BUSY_PARTS: usize = 6;
/// A packet that was overtaken by more than this was held, and the path is taken to do so for that long again.
const HELD_AFTER: Duration = Duration::from_millis(100);
const REORDERS_FOR: Duration = Duration::from_millis(500);

/// Names a window, and the queue in front of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Gate {
    Shared,
    Peer(PeerKey),
}

/// A place in a window, which must be given back.
#[derive(Debug, Default)]
pub(super) struct Slot(bool);

impl Slot {
    pub fn is_held(&self) -> bool {
        self.0
    }
}

/// What one answer shows of the network.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Sample {
    /// The round trip, without the time spent in either host.
    pub rtt: Duration,
    /// The session's least round trip, and whether it has had too few calls to have seen its path empty.
    pub least_rtt: Duration,
    pub is_new: bool,
    /// How long the call has held its slot, repairs included.
    pub held: Duration,
    /// The session's packets since its last sample, both ways, and how many of them were lost.
    pub packets: u16,
    pub lost: u16,
    /// The request or the response has less than the top priority, so others may pass the queue that it meets.
    pub is_large: bool,
    pub is_stale: bool,
    /// Whether the call has got further.
    pub is_progress: bool,
}

/// What the caller has to send when an answer comes.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Demand {
    /// For how long the front of the peer's queue has waited, and that of the shared one.
    pub peer_wait: Option<Duration>,
    pub shared_wait: Option<Duration>,
    /// The calls that have not ended, sent or not.
    pub peer_calls: usize,
    pub all_calls: usize,
}

#[derive(Default)]
struct PeerState {
    window: Window,
    /// Until then, its path is known to hold packets while others pass, so its delays and losses show no queue.
    reorders_until: Time,
    /// It has had large calls. Smaller ones pass those by their priority, which is no reordering by the path.
    has_large_calls: bool,
}

#[derive(Default)]
pub(super) struct Controller {
    shared: Window,
    peers: SecondaryMap<PeerKey, Box<PeerState>>,
    /// All that is kept of an idle peer: its round trip, in seconds.
    idle_peers: SecondaryMap<PeerKey, f32>,
    /// Until then, an answer from behind the shared window's bottleneck is under a round trip old.
    slow_until: Time,
last_re: PeerKey,    last_lossy: [PeerKey; 2],
}

impl Controller {
    pub fn has_room(&self, gate: Gate) -> bool {
        self.window(gate).is_none_or(Window::has_room)
    }

    /// A call that has left must not stall, so retries have more room than new calls.
    pub fn has_room_to_retry(&self) -> bool {
        self.shared.has_room_to_retry()
    }

    /// Whether a peer's calls need no slot in the shared window, since they do not cross its bottleneck.
    pub fn is_clear(&self, peer: PeerKey) -> bool {
        let rtt =
            self.peers.get(peer).map(|it| &it.window.estimate.rtt).or_else(|| self.idle_peers.get(peer));
        rtt.is_some_and(|&rtt| self.shared.estimate.is_quick(rtt))
    }

    /// Whether the shared window has lately had to hold calls back, so that a packet which can be spared should be.
    pub fn is_congested(&self, now: Time) -> bool {
        self.shared.is_congested(now)
    }

    /// Whether a window in front of this peer is holding calls back, and answers still show a queue.
    pub fn is_queueing(&self, now: Time, peer: PeerKey) -> bool {
        let windows = [Gate::Shared, Gate::Peer(peer)].map(|gate| self.window(gate));
        windows.into_iter().flatten().any(|window| window.has_been_cut(now) && window.estimate.has_queue())
    }

    /// How long before its deadline a call must pass this window, to be likely to be answered.
    pub fn time_needed(&self, now: Time, gate: Gate, timeout: Duration, is_admitted: bool) -> Duration {
        self.window(gate).map_or(Duration::ZERO, |window| window.time_needed(now, timeout, is_admitted))
    }

    /// Whether an overload leaves no room for a step that has `waited` so long. The shared window's holds for all peers behind it.
    pub fn sheds_early(&self, gate: Gate, waited: Duration, timeout: Duration) -> bool {
        let is_behind_shared = !matches!(gate, Gate::Peer(peer) if self.is_clear(peer));
        self.window(gate).is_some_and(|window| window.overload.sheds(waited, timeout))
            || is_behind_shared && self.shared.overload.sheds(waited, timeout)
    }

    pub fn is_impaired(&self, now: Time, peer: PeerKey) -> bool {
        self.peers.get(peer).is_some_and(|it| crate::k!(AIL, 0) > 0.0 && now < it.reorders_until || crate::k!(AIL, 0) > 1.0 && !it.window.has_room() && it.window.estimate.is_impaired(now) && !it.window.overload.is_on())
    }

    pub fn reorders(&self, now: Time, peer: PeerKey) -> bool {
        self.peers.get(peer).is_some_and(|it| now < it.reorders_until)
    }

    /// Whether no slot is held.
    pub fn is_idle(&self) -> bool {
        self.shared.used == 0 && self.peers.values().all(|peer| peer.window.used == 0)
    }

    pub fn take(&mut self, gate: Gate, slot: &mut Slot) {
        if !std::mem::replace(&mut slot.0, true)
            && let Some(window) = self.window_mut(gate)
        {
            window.used += 1;
        }
    }

    pub fn release(&mut self, gate: Gate, slot: &mut Slot) {
        if std::mem::take(&mut slot.0)
            && let Some(window) = self.window_mut(gate)
        {
            window.used -= 1;
        }
    }

    /// Frees the window of a peer that has long had no call.
    pub fn on_idle(&mut self, peer: PeerKey) {
        if let Some(state) = self.peers.remove(peer) {
            self.idle_peers.insert(peer, state.window.estimate.rtt);
        }
    }

    pub fn on_shed(&mut self, now: Time, gate: Gate, waited: Duration, timeout: Duration) {
        if let Some(window) = self.window_mut(gate) {
            if crate::k!(RATE, 0) > 0.0 && window.estimate.is_impaired(now) && !window.overload.sheds(timeout, timeout) { return; }
            window.overload.on_shed(now, window.estimate.silence(now), waited, timeout);
        }
    }

    /// Takes an answer that came so much `later` than one to a later try. A queue keeps order.
    pub fn on_overtaken(&mut self, now: Time, peer: PeerKey, later: Duration) {
        if later > HELD_AFTER
            && let Some(state) = self.peers.get_mut(peer).filter(|it| !it.has_large_calls)
        {
            state.reorders_until = now + REORDERS_FOR;
            state.window.reopen();
            let other = std::mem::replace(&mut self.last_re, peer); if crate::k!(REOPEN, 0) > 0.0 && other != peer && self.reorders(now, other) { self.shared.reopen(); }
        }
    }

    /// A peer's packets have turned out to be too large for its path, so their loss was no congestion.
    pub fn on_narrow_path(&mut self, peer: PeerKey) {
        self.peers.get_mut(peer).into_iter().for_each(|state| state.window.reopen());
    }

    pub fn on_answer(&mut self, now: Time, peer: PeerKey, sample: Sample, demand: Demand) {
        let Some(state) = self.peers.entry(peer).map(|entry| entry.or_default()) else { return };
        state.has_large_calls |= sample.is_large;
        (self.shared.calls, state.window.calls) = (demand.all_calls as f32, demand.peer_calls as f32);
        let reorders = now < state.reorders_until;
        let is_busy =
            demand.peer_wait.is_some() || demand.peer_calls > BUSY_CALLS.max(demand.all_calls / BUSY_PARTS);
        let (own_sample, mut sample) = (sample, sample);
        if crate::k!(HOSTQ, 0) > 0.0 && sample.is_stale { sample.rtt = sample.rtt.min(self.shared.estimate.bound(now)); }
        let is_quick = self.shared.estimate.is_quick(sample.rtt.as_secs_f32());
        if !is_busy && !is_quick {
            self.slow_until = now + sample.rtt;
        }
        // Otherwise a caller with more peers on this side of the bottleneck would get more of it.
        let is_beside = is_quick && now < self.slow_until && sample.lost == 0 && demand.shared_wait.is_some();
        self.shared.estimate.on_release(now, sample.rtt, sample.is_progress);
        if is_busy || reorders {
            self.shared.on_progress(now, sample, demand.shared_wait);
        } else if !is_beside {
            let mut sample = sample;
            if crate::k!(WITNESS, 0) > 0.0 && sample.lost > 0 {
                if self.last_lossy[..crate::k!(WITNESS, 0) as usize].contains(&peer) { (sample.lost, sample.packets) = (0, 0); } else { self.last_lossy = [peer, self.last_lossy[0]]; }
            }
            let lost = sample.lost.min(if self.shared.has_been_cut(now) { crate::k!(SBURST2, crate::k!(SBURST, 100)) } else { crate::k!(SBURST, 100) } as u16);
            if crate::k!(SPK, 0) > 1.0 { if lost == 1 { sample.packets /= sample.lost; } } else if crate::k!(SPK, 0) > 0.0 { sample.packets = sample.packets.saturating_sub(sample.lost - lost); }
            sample.lost = lost;
            self.shared.estimate.on_sample(sample);
            self.shared.on_signal(now, sample, demand.shared_wait, window::SHARED);
        }
        let sample = own_sample;
        state.window.estimate.on_release(now, sample.held, sample.is_progress);
        state.window.estimate.on_sample(sample);
        // A peer may be busy with long requests, which need no slot. To hold back a few short calls would not cure their losses.
        let is_in_use = state.window.used as usize > BUSY_CALLS.max(crate::k!(MOSTLY, 0) as usize * demand.peer_calls / 6) || demand.peer_wait.is_some();
        let sample = if crate::k!(LONGLOSS, 0) > 0.0 && demand.peer_wait.is_none() && 2 * (state.window.used as usize) < demand.peer_calls { Sample { lost: 0, packets: 0, ..sample } } else { sample };
        match is_busy && is_in_use && !reorders {
            true => state.window.on_signal(now, sample, demand.peer_wait, window::OWN),
            false => state.window.on_progress(now, sample, demand.peer_wait),
        }
    }

    fn window(&self, gate: Gate) -> Option<&Window> {
        match gate {
            Gate::Shared => Some(&self.shared),
            Gate::Peer(peer) => Some(&self.peers.get(peer)?.window),
        }
    }

    fn window_mut(&mut self, gate: Gate) -> Option<&mut Window> {
        match gate {
            Gate::Shared => Some(&mut self.shared),
            Gate::Peer(peer) => Some(&mut self.peers.entry(peer)?.or_default().window),
        }
    }
}

#[cfg(test)]
mod tests;
