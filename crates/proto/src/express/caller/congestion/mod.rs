//! The express lane's congestion controller (rule R6). Answers go in, and what comes out is whether a window has room.

macro_rules! k {
    ($name:ident, $default:expr) => {{
        static VALUE: std::sync::LazyLock<f32> = std::sync::LazyLock::new(|| {
            std::env::var(concat!("K_", stringify!($name))).map_or($default as f32, |it| it.parse().unwrap())
        });
        *VALUE
    }};
}
pub(super) use k;

mod overload;
mod window;

use std::time::Duration;

use slotmap::SecondaryMap;

use self::window::Window;
use super::peers::PeerKey;
use crate::units::Time;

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
#[derive(Clone, Copy, Debug)]
pub(super) struct Sample {
    /// Without the time spent in either host.
    pub rtt: Duration,
    pub least_rtt: Duration,
    /// The session's packets since its last answer, either way, and how many of them were lost.
    pub packets: u32,
    pub lost: u32,
    /// The answer's call has got further.
    pub is_progress: bool,
 pub age: Duration,
 pub is_new: bool,
}

/// How the caller stands when an answer comes.
#[derive(Clone, Copy, Debug)]
pub(super) struct Demand {
    pub peer_wait: Option<Duration>,
    pub shared_wait: Option<Duration>,
    pub peer_calls: usize,
    pub all_calls: usize,
}

#[derive(Default)]
pub(super) struct Controller {
    shared: Window,
    peers: SecondaryMap<PeerKey, Window>,
}

impl Controller {
    fn window(&self, gate: Gate) -> Option<&Window> {
        match gate {
            Gate::Shared => Some(&self.shared),
            Gate::Peer(peer) => self.peers.get(peer),
        }
    }

    fn window_mut(&mut self, gate: Gate) -> Option<&mut Window> {
        match gate {
            Gate::Shared => Some(&mut self.shared),
            Gate::Peer(peer) => Some(self.peers.entry(peer)?.or_default()),
        }
    }

    pub fn has_room(&self, gate: Gate) -> bool {
        self.window(gate).is_none_or(Window::has_room)
    }

    pub fn has_room_to_retry(&self) -> bool {
        self.shared.has_room_to_retry()
    }

    pub fn is_idle(&self) -> bool {
        self.shared.used == 0 && self.peers.values().all(|window| window.used == 0)
    }

    pub fn take(&mut self, gate: Gate, slot: &mut Slot) {
        if !std::mem::replace(&mut slot.0, true) && let Some(window) = self.window_mut(gate) {
            window.used += 1;
        }
    }

    pub fn release(&mut self, gate: Gate, slot: &mut Slot) {
        if std::mem::take(&mut slot.0) && let Some(window) = self.window_mut(gate) {
            window.used -= 1;
        }
    }

    /// Whether a peer with this round trip is clear of the bottleneck that the shared window is for.
    pub fn is_clear(&self, now: Time, peer: PeerKey) -> bool {
        self.peers.get(peer).is_some_and(|it| it.is_beside(now, &self.shared))
    }

    pub fn trip(&self, gate: Gate) -> Duration { self.window(gate).map_or(Duration::ZERO, Window::trip) }

    pub fn is_congested(&self, now: Time) -> bool {
        self.shared.is_congested(now)
    }

    pub fn should_shed(&self, now: Time, gate: Gate, waited: Duration, timeout: Duration, calls: usize) -> bool {
        self.window(gate).is_some_and(|window| window.should_shed(now, waited, timeout, calls))
    }

    pub fn on_shed(&mut self, now: Time, gate: Gate, waited: Duration, timeout: Duration) {
        if let Some(window) = self.window_mut(gate) {
            window.on_shed(now, waited, timeout);
        }
    }

    pub fn on_answer(&mut self, now: Time, peer: PeerKey, sample: Sample, demand: Demand) {
        let is_busy = demand.peer_calls > (k!(BUSY_MIN, 8) as usize).max(demand.all_calls / k!(BUSY, 6) as usize);
        let is_spared = is_busy || demand.peer_wait.is_some() && k!(SPARE_LINE, 1) > 0.0;
        self.shared.on_answer(now, sample, demand.shared_wait, true, is_spared);
        let was_clear = self.shared.is_quick(sample.rtt.as_secs_f32()) && k!(VERDICT, 1) > 0.0;
        if let Some(window) = self.window_mut(Gate::Peer(peer)) {
 window.was_clear = was_clear;
            window.on_answer(now, sample, demand.peer_wait, false, !is_spared && k!(EXCL, 1) > 0.0);
        }
    }
}
