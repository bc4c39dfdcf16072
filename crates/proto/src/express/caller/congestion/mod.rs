//! The express lane's congestion controller (rule R6). Answers go in, and what comes out is whether a window has room.
//!
//! Each peer has a [`Window`] for its open calls, and all peers share one more for their tries. An answer's delay and losses
//! count against only one of the two: its peer's if that peer is busy, and otherwise the shared one. So one congested peer
//! holds up no other, and a bottleneck in front of many quiet peers is still found.

mod deep_buffer;
mod estimate;
mod loss;
mod overload;
mod window;

use std::ops::Range;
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
/// With so many tries out, chance seldom leaves a caller without any answer for a round trip and for [`HELD_AFTER`].
const STALL_TRIES: u32 = 16;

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
    /// A packet waited for longer than a late thread explains, so the round trip may include a host's pause.
    pub is_stale: bool,
    /// That packet was the request, in its server's socket.
    pub is_server_behind: bool,
    /// The call has a short timeout.
    pub is_hasty: bool,
    /// The session's calls that have left and not ended.
    pub sent_calls: usize,
    /// Whether the call has got further.
    pub is_progress: bool,
}

impl Sample {
    fn without_losses(self) -> Self {
        Self { packets: 0, lost: 0, ..self }
    }
}

/// What the caller has to send through one window.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Demand {
    /// For how long the oldest in its queue has waited.
    pub wait: Option<Duration>,
    /// The calls that have not ended, sent or not.
    pub calls: usize,
}

impl Demand {
    fn seconds(self) -> f32 {
        self.wait.map_or(0.0, |wait| wait.as_secs_f32())
    }
}

#[derive(Default)]
struct PeerState {
    window: Window,
    /// Until then, its path is known to hold packets while others pass, so its delays and losses show no queue.
    reorders_until: Time,
    /// Until then, its answers still report the loss of packets that were too large for its path.
    narrows_until: Time,
}

#[derive(Default)]
pub(super) struct Controller {
    shared: Window,
    peers: SecondaryMap<PeerKey, Box<PeerState>>,
    /// All that is kept of an idle peer: its round trip, in seconds.
    idle_peers: SecondaryMap<PeerKey, f32>,
    /// Until then, an answer from behind the shared window's bottleneck is under a round trip old.
    slow_until: Time,
    /// The latest time in which no peer answered, though many tries were out.
    stall: Range<Time>,
    /// Only a second peer shows that a loss, or reordering, is on the path that all share.
    last_to_lose: PeerKey,
    last_to_reorder: PeerKey,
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

    /// Whether a peer's path holds some packets while others pass. No window can cure that.
    pub fn reorders(&self, now: Time, peer: PeerKey) -> bool {
        self.peers.get(peer).is_some_and(|it| now < it.reorders_until)
    }

    /// Whether the shared window has lately had to hold calls back, so that a packet which can be spared should be.
    pub fn is_congested(&self, now: Time) -> bool {
        self.shared.is_congested(now)
    }

    /// Whether a window in front of this peer is holding calls back, and answers still show a queue.
    pub fn is_queueing(&self, now: Time, peer: PeerKey) -> bool {
        let windows = [Gate::Shared, Gate::Peer(peer)].map(|gate| self.window(gate));
        windows.into_iter().flatten().any(|window| window.is_congested(now) && window.estimate.has_queue())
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

    /// Whether a window's answers are too few for an overload to explain its queue.
    pub fn is_impaired(&self, now: Time, gate: Gate) -> bool {
        self.window(gate).is_some_and(|it| !it.overload.is_on() && it.estimate.is_impaired(now))
    }

    pub fn on_shed(&mut self, now: Time, gate: Gate, waited: Duration, timeout: Duration) {
        let is_impaired = self.is_impaired(now, gate);
        if let Some(window) = self.window_mut(gate)
            && (!is_impaired || window.estimate.is_draining_a_queue(now, waited))
        {
            window.overload.on_shed(now, waited, timeout);
        }
    }

    /// Takes an answer that came so much `later` than one to a later try. A queue keeps order.
    pub fn on_overtaken(&mut self, now: Time, peer: PeerKey, later: Duration) {
        if later > HELD_AFTER
            && let Some(state) = self.peers.get_mut(peer)
            // A few held packets must not hide an overload.
            && state.window.estimate.on_overtaken(now)
        {
            state.reorders_until = now + REORDERS_FOR;
            state.window.reopen();
            let other = std::mem::replace(&mut self.last_to_reorder, peer);
            if other != peer && self.reorders(now, other) {
                self.shared.reopen();
            }
        }
    }

    /// A peer's packets have turned out to be too large for its path, so their loss was no congestion. The last of ours are
    /// reported after one `rtt`, and the last of the peer's after two.
    pub fn on_narrow_path(&mut self, now: Time, peer: PeerKey, rtt: Duration) {
        if let Some(state) = self.peers.get_mut(peer) {
            state.narrows_until = now + 2 * rtt;
            state.window.reopen();
        }
    }

    /// Takes an answer, and the demand on its peer's `own` window and on the one for `all`.
    pub fn on_answer(&mut self, now: Time, peer: PeerKey, sample: Sample, [own, all]: [Demand; 2]) {
        let sample = self.without_stall(now, sample);
        let role = match 2 * own.calls < all.calls {
            true if self.peers.len() > BUSY_PARTS => window::ONE_OF_MANY,
            true => window::ONE_OF_FEW,
            false => window::OWN,
        };
        let Some(state) = self.peers.entry(peer).map(|entry| entry.or_default()) else { return };
        let reorders = now < state.reorders_until;
        let sample = if now < state.narrows_until { sample.without_losses() } else { sample };
        let is_busy = own.wait.is_some() || own.calls > BUSY_CALLS.max(all.calls / BUSY_PARTS);
        state.window.estimate.on_release(now, sample.held, sample.is_progress);
        state.window.estimate.on_sample(sample);
        let used = state.window.used as usize;
        // A peer may be busy with long requests, which need no slot. To hold back its fewer short calls would not cure their losses.
        let is_mostly_long = own.wait.is_none() && 2 * used < sample.sent_calls;
        let signal = if is_mostly_long { sample.without_losses() } else { sample };
        let is_in_use = used > BUSY_CALLS || own.wait.is_some();
        match is_busy && is_in_use && !reorders {
            true => state.window.on_signal(now, signal, own, role),
            false => state.window.on_progress(now, sample, own),
        }
        self.tell_shared(now, Some(peer).filter(|_| !is_busy && !reorders), sample, all);
    }

    /// Takes a stall out of the round trips that span it. A queue keeps answers coming, but a VM that its hypervisor stops gets
    /// none, and its sockets' timestamps do not show that.
    fn without_stall(&mut self, now: Time, sample: Sample) -> Sample {
        let silence = self.shared.estimate.silence(now);
        if silence > HELD_AFTER.as_secs_f32().max(self.shared.estimate.rtt) && self.shared.used >= STALL_TRIES
        {
            self.stall = now - Duration::from_secs_f32(silence)..now;
        }
        let length = self.stall.end - self.stall.start;
        if now - sample.rtt >= self.stall.end - length / 2 {
            return sample;
        }
        Sample { rtt: sample.rtt.saturating_sub(length).max(sample.least_rtt), is_stale: true, ..sample }
    }

    /// Gives the shared window an answer, whose delay and losses count if it has a `witness`.
    fn tell_shared(&mut self, now: Time, witness: Option<PeerKey>, mut sample: Sample, demand: Demand) {
        if sample.is_stale {
            sample.rtt = sample.rtt.min(self.shared.estimate.longest_plausible(now));
        }
        let is_quick = self.shared.estimate.is_quick(sample.rtt.as_secs_f32());
        self.shared.estimate.on_release(now, sample.rtt, sample.is_progress);
        let Some(peer) = witness else { return self.shared.on_progress(now, sample, demand) };
        if !is_quick {
            self.slow_until = now + sample.rtt;
        } else if now < self.slow_until && sample.lost == 0 && demand.wait.is_some() {
            // Otherwise a caller with more peers on this side of the bottleneck would get more of it.
            return;
        }
        // A shared buffer drops the packets of many peers. One peer's run of losses is that peer's trouble.
        if sample.lost > 0 && std::mem::replace(&mut self.last_to_lose, peer) == peer {
            (sample.packets, sample.lost) = (0, 0);
        } else if sample.lost > 1 && !self.shared.is_congested(now) {
            (sample.packets, sample.lost) = (sample.packets.saturating_sub(sample.lost - 1), 1);
        }
        self.shared.estimate.on_sample(sample);
        self.shared.on_signal(now, sample, demand, window::SHARED);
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
