//! Sends what a turn has sealed, with help if that would take long.
//!
//! A step is one system call for each peer. Where those are slow, as behind a virtual switch, or where there are
//! hundreds, most of the step's time goes on them. So when they would take longer than it takes to wake a thread, they
//! are put where any thread that comes to read the partition takes some, and the endpoint's own thread is called.
//! For a step it is called beforehand, so that it wakes while the step is being sealed.
//!
//! Before so long a spell of work, a thread offers its core to others. The kernel often leaves two threads behind a task
//! that has just been spawned: the one that spawned it, and the worker that Tokio has woken to look for more. While that
//! worker waits, Tokio wakes no other, and all further steps queue for this thread though other cores are idle.

use std::hash::BuildHasher;
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use crossbeam_queue::SegQueue;
use lanebreak_proto::driver::{SHARE_ABOVE, shares_sends};
use lanebreak_proto::{Path, Sends, Transmit};
use lanebreak_udp::{Ecn, Envelope};
use rustc_hash::FxBuildHasher;

use super::Partition;
use super::presence::WANTED;
use crate::source_ports::Traffic;
use crate::yield_budget::YieldBudget;

/// On busy cores a step that gives way is late by a time slice. That must happen to far fewer than one in a hundred.
const YIELD_PARTS: u32 = 128;
/// How long a helper waits for a step to be sealed. It may have been woken on the very core that does so.
const WAIT_FOR_STEP: Duration = Duration::from_micros(80);

#[derive(Default)]
pub(super) struct Sender {
    shared: SegQueue<(Transmit, Box<[u8]>)>,
    /// A step is being sealed, for which help has been called.
    is_expected: AtomicBool,
    /// A moving average of the time that one send takes.
    send_ns: AtomicU64,
    yield_budget: YieldBudget<YIELD_PARTS>,
    pub failed_sends: AtomicU64,
}

impl Sender {
    pub fn per_send(&self) -> Duration {
        Duration::from_nanos(self.send_ns.load(Relaxed))
    }

    pub fn has_backlog(&self) -> bool {
        !self.shared.is_empty()
    }
}

impl Partition {
    /// If a step to these `peers` will take long to send, offers this thread's core to others and calls for help.
    pub(super) fn prepare_for(&self, peers: impl Iterator<Item = SocketAddr>) {
        let seen = peers.fold(0_u128, |seen, peer| seen | 1 << (FxBuildHasher.hash_one(peer) % 128));
        // The waking takes none of this step's time, so half as many sends as otherwise are worth it.
        if !self.lanes().express.polls
            && self.shares_sends((2 * seen.count_ones() as usize).saturating_sub(1))
            && !self.should_cork()
        {
            self.try_yield();
            self.shared().sender.is_expected.store(true, Relaxed);
            self.leave_signs(WANTED);
        }
    }

    /// Offers this thread's core to others, unless they have been keeping it for long, or the cores are the lane's own.
    pub fn try_yield(&self) {
        if !self.lanes().express.polls {
            self.shared().sender.yield_budget.try_yield(self.lanes().clock);
        }
    }

    fn shares_sends(&self, sends: usize) -> bool {
        let lane = &self.lanes().express;
        lane.cores > 1 && shares_sends(sends, self.shared().sender.per_send(), lane.polls)
    }

    pub(super) fn send_all(&self, sends: &mut Sends) {
        let (sender, sends) = (&self.shared().sender, sends.drain());
        let has_help = sender.is_expected.load(Relaxed) && sends.len() > 0;
        if !has_help && !self.shares_sends(sends.len()) {
            return sends.for_each(|(transmit, bytes)| self.send(&transmit, bytes));
        }
        sends.for_each(|(transmit, bytes)| sender.shared.push((transmit, bytes.into())));
        sender.is_expected.store(false, Relaxed);
        self.leave_signs(WANTED);
        self.send_shared();
    }

    /// For a helper that may have come before the sends that it was called for.
    pub(super) fn await_step(&self) {
        let (is_expected, clock) = (&self.shared().sender.is_expected, self.lanes().clock);
        if is_expected.load(Relaxed) {
            let until = clock.now() + WAIT_FOR_STEP;
            while is_expected.load(Relaxed) && clock.now() < until {
                std::hint::spin_loop();
            }
            is_expected.store(false, Relaxed);
        }
    }

    /// Helps with the sends that have been shared, until there are none.
    pub(super) fn send_shared(&self) {
        while let Some((transmit, bytes)) = self.shared().sender.shared.pop() {
            self.send(&transmit, &bytes);
        }
    }

    /// If the socket is full the packets are lost. Megabytes are then waiting to leave, and the next hop would drop
    /// them too.
    fn send(&self, transmit: &Transmit, bytes: &[u8]) {
        let (lanes, shared) = (self.lanes(), self.shared());
        let socket = match lanes.source_ports.get(Traffic::Express, transmit.path) {
            Some(socket) => socket,
            // A server works out where its caller listens from the path, so a caller's packet can take no other.
            None if transmit.path != Path::FIRST && transmit.from.is_none() => return,
            None => &shared.port.socket,
        };
        let envelope = Envelope {
            to: transmit.to,
            from: transmit.from.filter(|_| lanes.address.ip().is_unspecified()),
            segment_bytes: transmit.segment_bytes,
            dscp: lanes.settings.dscp[transmit.priority.level()],
            ecn: if transmit.ecn_capable { Ecn::Ect0 } else { Ecn::NotEct },
        };
        let began = lanes.clock.now();
        if socket.send(&envelope, bytes).is_err() {
            shared.sender.failed_sends.fetch_add(1, Relaxed);
        }
        // A longer send lost its core.
        let took = (lanes.clock.now() - began).min(SHARE_ABOVE);
        #[cfg(feature = "tokio")]
        super::cork::on_send(lanes.clock.instant(began), took);
        let took_ns = took.as_nanos() as u64;
        shared.sender.send_ns.store((15 * shared.sender.send_ns.load(Relaxed) + took_ns) / 16, Relaxed);
        lanes.bulk.count_express_sent(transmit.wire_bytes());
    }
}
