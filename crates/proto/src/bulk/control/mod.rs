//! The bulk lane's congestion control (section B).
//!
//! The scheduler tells the [`Controller`] of events, and asks it for windows, a pace and an [`Estimate`]. Nothing else
//! reads its state. It knows nothing of messages, of their order, or of how a loss is found.
//!
//! Delay steers the [`pacer`], and loss and marks steer the [`window`]s. `journal/decisions/the-bulk-controller.md` has
//! the experiments that chose the constants.

mod bottleneck;
mod host_link;
mod pacer;
mod window;

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use rustc_hash::FxHashMap;

use self::host_link::HostLink;
pub use self::host_link::{HostLinks, LINK_SLOTS, LinkCounts, LinkId};
use self::pacer::{HEADROOM_BYTES, MAX_CUSHION, Pacer};
pub(super) use self::pacer::{Reading, RoundTrip};
pub(super) use self::window::Granted;
use self::window::{Policy, Window};
use super::fairness::FAIRNESS_AFTER;
use super::scheduler::ACTIVE_FLOWS;
use crate::config::Config;
use crate::units::{Rate, Time};

/// A flow's first window is at least two full batches: one on the wire while the next is asked for.
pub(super) const INITIAL_BYTES: usize = 2 * HEADROOM_BYTES;
/// What a loss leaves of a window (RFC 9438).
const DECREASE: f64 = 0.7;
/// The loss rates that are tolerated. Loss with a queue is an overflow. Loss without one may be random, and PCC allows
/// as much. While time is short, a spell of 5% must pass even amid jitter, and it loses as many grants as chunks.
const QUEUED_LOSS: f64 = 0.01;
const RANDOM_LOSS: f64 = 0.05;
const HURRIED_LOSS: f64 = 0.15;
/// Loss cuts no window below what carries this rate, or random loss on a long path would make calls miss their deadlines.
const LEAST_GBPS: f64 = 0.1;
/// For this long after losses have cut the endpoint's window, a spell with no message restarts the pacer.
const OVERFLOW_MEMORY: Duration = Duration::from_secs(60);
/// An overflow that has cost over so many chunks keeps pages off the link, if a message ends this soon after it (rule E5).
const OVERFLOW_CHUNKS: usize = 16;
const OVERFLOW_IS_RECENT: Duration = Duration::from_secs(1);

/// A sender's express address, and a partition.
pub(super) type FlowKey = (SocketAddr, usize);

pub(super) struct Controller {
    link: HostLink,
    pacer: Pacer,
    /// The window for all flows together, which outlasts them. It has no limit until its first cut.
    window: Window,
    windows: FxHashMap<FlowKey, Window>,
    /// What one socket holds, and what all do.
    socket_bytes: [usize; 2],
    fixed_cap_bytes: Option<usize>,
    /// When chunks were last read, and when losses last cut the endpoint's window.
    read_at: Time,
    overflowed_at: Option<Time>,
    /// When a chunk was last lost, and how many were in that spell and have not turned up.
    lost: (Time, usize),
}

/// What the controller has learned of the network and of this host.
#[derive(Clone, Copy, Debug)]
pub(super) struct Estimate {
    pub rate: Option<Rate>,
    /// The credit that fills the link if no host is late.
    pub path_bytes: usize,
    /// What a grant takes with no queue of ours.
    pub round_trip: Duration,
    /// The network delay that is aimed at.
    pub target: Duration,
    /// Whether the latest chunks have met a queue.
    pub has_queue: bool,
    /// Whether this host is behind with a backlog (rule B5).
    pub is_cpu_limited: bool,
    /// How long this host's threads tend to be away.
    pub lateness: Duration,
    /// The part of the latest chunks that was lost.
    pub loss: f64,
}

/// Chunks of a flow that have arrived or have been lost.
#[derive(Clone, Copy, Debug)]
pub(super) struct Fate {
    pub flow: FlowKey,
    pub granted: Granted,
    /// The flow's least round trip, and its latest delay beyond that.
    pub base: Duration,
    pub queued: Duration,
}

impl Controller {
    pub fn new(config: &Config) -> Self {
        Self {
            link: HostLink::new(None),
            pacer: Pacer::new(config.goodput(), config.mtu),
            window: Window::new(usize::MAX),
            windows: FxHashMap::default(),
            socket_bytes: [usize::MAX; 2],
            fixed_cap_bytes: config.tuning.fixed_cap_bytes,
            read_at: Time(0),
            lost: (Time(0), 0),
            overflowed_at: None,
        }
    }

    /// A controller for another bottleneck of the same endpoint.
    pub fn sibling(&self) -> Self {
        Self {
            link: HostLink::new(None),
            pacer: self.pacer.sibling(),
            window: Window::new(usize::MAX),
            windows: FxHashMap::default(),
            overflowed_at: None,
            ..*self
        }
    }

    /// From now on the controller counts together with the host's other endpoints.
    pub fn share(&mut self, links: Box<dyn HostLinks>) {
        self.link = HostLink::new(Some(links));
    }

    /// Learns that chunks arrive in so many sockets, each of which holds so many `bytes`.
    pub fn set_sockets(&mut self, count: usize, bytes: usize) {
        self.socket_bytes = [bytes, count.saturating_mul(bytes)];
    }

    /// Whether packets from `peer` to the address `local` come by the link that is shared.
    pub fn is_on_link(&mut self, peer: IpAddr, local: Option<IpAddr>) -> bool {
        self.link.carries(peer, local)
    }

    /// The most credit that all flows together may hold.
    pub fn cap_bytes(&self) -> usize {
        let learned =
            || self.pacer.cap_bytes().min(self.window.bytes()).min(self.room_bytes(self.socket_bytes[1]));
        self.fixed_cap_bytes.unwrap_or_else(learned)
    }

    /// The longest message that may be granted all at once if it is the only one. Its grants' slots still pace it, batch by batch.
    pub fn lone_bytes(&self) -> usize {
        usize::from(self.pacer.bears_batches()) * self.cap_bytes().min(self.socket_bytes[0])
    }

    /// The most credit that a flow may hold, whose chunks arrive in so many `sockets`.
    pub fn window_bytes(&self, flow: FlowKey, sockets: usize) -> usize {
        let first = || INITIAL_BYTES.max(self.cap_bytes() / ACTIVE_FLOWS);
        let room_bytes = self.room_bytes(sockets.saturating_mul(self.socket_bytes[0]));
        self.windows.get(&flow).map_or_else(first, Window::bytes).min(room_bytes)
    }

    /// The credit that sockets of so many `bytes` can take, beside what is on its way to them.
    fn room_bytes(&self, bytes: usize) -> usize {
        bytes.saturating_add(self.pacer.on_the_way_bytes())
    }

    /// The most that one run of grants should ask for.
    pub fn quantum_bytes(&self) -> usize {
        self.pacer.quantum_bytes()
    }

    /// When the next grant is due.
    pub fn due(&self) -> Time {
        self.pacer.due()
    }

    pub fn is_ready(&self, now: Time) -> bool {
        self.pacer.is_ready(now)
    }

    pub fn estimate(&self) -> Estimate {
        let pacer = &self.pacer;
        Estimate {
            rate: pacer.estimate(),
            path_bytes: pacer.path_bytes(),
            round_trip: pacer.round_trip(),
            target: pacer.target(),
            has_queue: pacer.has_queue(),
            is_cpu_limited: pacer.is_cpu_limited,
            lateness: pacer.lateness,
            loss: self.window.loss(),
        }
    }

    /// Whether losses cut the endpoint's window just before the latest chunk, and were no mere reordering.
    pub fn has_just_overflowed(&self) -> bool {
        self.overflowed_at.is_some_and(|at| self.read_at < at + OVERFLOW_IS_RECENT)
            && self.lost.1 > OVERFLOW_CHUNKS
    }

    pub fn on_flow_ended(&mut self, flow: FlowKey) {
        self.windows.remove(&flow);
    }

    /// Books the link for a grant of so many `bytes`. Returns how long its sender is to wait.
    pub fn book(&mut self, now: Time, bytes: usize) -> Duration {
        if self.fixed_cap_bytes.is_some() { Duration::ZERO } else { self.pacer.book(now, bytes) }
    }

    /// Learns of a grant, after which its flow has so much credit, and all flows together so much.
    pub fn on_grant(&mut self, flow: FlowKey, flows_bytes: usize, all_bytes: usize) {
        let bytes = self.window_bytes(flow, 1);
        self.windows.entry(flow).or_insert_with(|| Window::new(bytes)).on_grant(flows_bytes);
        self.window.on_grant(all_bytes);
    }

    /// There is nothing to grant.
    pub fn on_idle(&mut self) {
        self.pacer.on_idle();
    }

    /// Takes what a plan for so many `messages` has found.
    pub fn on_plan(&mut self, is_laxity_low: bool, messages: usize, has_short_calls: bool) {
        self.pacer.on_plan(is_laxity_low, messages, has_short_calls);
    }

    /// No message is left.
    pub fn on_pause(&mut self) {
        self.pacer.pause();
        self.link.pause();
    }

    /// A message has come, and there was none. Endpoints that share a port tend to begin together, and what each learned
    /// last was mostly the others' queue. So one that has overflowed starts again, as TCP does when idle (RFC 5681).
    pub fn on_resume(&mut self, now: Time) {
        if now > self.read_at + FAIRNESS_AFTER
            && self.overflowed_at.is_some_and(|at| now < at + OVERFLOW_MEMORY)
        {
            self.pacer.restart();
        }
    }

    pub fn on_round_trip(&mut self, round_trip: RoundTrip) {
        self.pacer.on_round_trip(round_trip);
    }

    /// Takes `bytes` that have come by the link that is shared.
    pub fn on_link_arrival(&mut self, now: Time, bytes: usize) {
        self.link.on_arrival(now, bytes);
    }

    /// Takes any chunks that are new.
    pub fn on_read(&mut self, now: Time, reading: Reading) {
        self.read_at = now;
        let heeded_marks = self.pacer.heeds_marks();
        self.pacer.on_read(now, reading, &mut self.link);
        if heeded_marks && !self.pacer.heeds_marks() {
            // The cuts were for somebody else's queue.
            self.windows.clear();
            self.window = Window::new(usize::MAX);
        }
    }

    /// Takes chunks that answer an open grant. So many were `marked`, and their sender `held` the grant beyond its wait.
    pub fn on_delivered(&mut self, now: Time, fate: Fate, marked: usize, held: Duration) {
        let ([of_all, of_flow], pacer) = (self.policies(fate), &self.pacer);
        let Some(window) = self.windows.get_mut(&fate.flow) else { return };
        // TCP's queue may lie just around the threshold for marks, which then hold a window at one chunk. So while time
        // is short, a mark counts only with more delay than the target, and only against a window that carries the least rate.
        let least_bytes = || Rate::from_gbps(bottleneck::LEAST_GBPS).bytes_in(fate.base + fate.queued);
        let is_ours = || fate.queued > pacer.target() && self.window.bytes() > least_bytes();
        let heeds_marks = marked > 0 && pacer.heeds_marks() && (!pacer.is_laxity_low || is_ours());
        let marked = if heeds_marks { marked } else { 0 };
        // A cut by the queue's part of the round trip empties the queue, as in H-TCP. A deeper one idles a long path.
        let unqueued = fate.base.div_duration_f64(fate.base + fate.queued);
        self.window.on_arrival(now, fate.granted, marked, unqueued, fate.granted.chunk_bytes);
        // A flow is cut from what it has in use, which may be little. On a long path it would take too long to recover.
        let marked = if fate.queued > fate.base { marked } else { 0 };
        window.on_arrival(now, fate.granted, marked, unqueued, of_flow.least_bytes);
        self.window.grow(fate.granted, of_all);
        // A sender that holds its grants for long has credit enough.
        if held < MAX_CUSHION + fate.base || pacer.is_laxity_low || window.bytes() < INITIAL_BYTES {
            window.grow(fate.granted, of_flow);
        }
    }

    /// Takes so many `chunks` of a flow that had been taken for lost.
    pub fn on_late(&mut self, flow: FlowKey, chunks: usize) {
        self.lost.1 = self.lost.1.saturating_sub(chunks);
        self.window.on_late(chunks);
        self.windows.entry(flow).and_modify(|window| window.on_late(chunks));
    }

    /// Takes lost chunks, which so many lost `packets` may explain. Without a queue only those count.
    pub fn on_loss(&mut self, now: Time, mut fate: Fate, packets: usize) {
        let before = if now < self.lost.0 + FAIRNESS_AFTER { self.lost.1 } else { 0 };
        self.lost = (now, before + fate.granted.chunks);
        if fate.queued <= self.pacer.noise() {
            fate.granted.chunks = packets;
        }
        let ([of_all, of_flow], tolerated) = (self.policies(fate), self.tolerated_loss(fate));
        if self.window.on_loss(now, fate.granted, tolerated, of_all) {
            self.overflowed_at = Some(now);
            if !self.pacer.is_laxity_low {
                self.pacer.bottleneck.end_startup();
            }
        }
        self.windows
            .entry(fate.flow)
            .and_modify(|window| _ = window.on_loss(now, fate.granted, tolerated, of_flow));
    }

    fn tolerated_loss(&self, fate: Fate) -> f64 {
        if self.pacer.is_laxity_low && !self.pacer.bottleneck.is_full() {
            HURRIED_LOSS
        } else if fate.queued > self.pacer.bottleneck.least_queue() && !self.pacer.gets_clumps() {
            QUEUED_LOSS
        } else {
            RANDOM_LOSS
        }
    }

    /// The policies of the endpoint's window and of a flow's. The endpoint's grows as fast as its active flows' do
    /// together, and while time is short it is cut half as deeply.
    fn policies(&self, Fate { granted, base, queued, .. }: Fate) -> [Policy; 2] {
        let haste = if self.pacer.is_laxity_low { 2 } else { 1 };
        let least_bytes = |delay| Rate::from_gbps(LEAST_GBPS).bytes_in(base + delay).max(granted.chunk_bytes);
        let ambient = self.pacer.ambient();
        let of_flow = Policy {
            increase_bytes: granted.chunk_bytes,
            decrease: DECREASE,
            least_bytes: least_bytes(ambient.max(queued)),
            cut_lasts: 2 * FAIRNESS_AFTER / haste,
        };
        let increase_bytes = granted.chunk_bytes * self.windows.len().clamp(1, ACTIVE_FLOWS);
        let decrease = 1.0 - (1.0 - DECREASE) / f64::from(haste);
        [Policy { increase_bytes, decrease, least_bytes: least_bytes(ambient), ..of_flow }, of_flow]
    }
}

#[cfg(test)]
mod tests;
