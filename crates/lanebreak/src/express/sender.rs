//! Sends what a turn has sealed, with help if that would take long.
//!
//! A step is one system call for each peer. Where those are slow, as behind a virtual switch, or where there are
//! hundreds, most of the step's time goes on them. So when they would take longer than it takes to wake a thread, they
//! are put where any thread that comes to read the partition takes some, and the endpoint's own thread is called.
//!
//! Before so long a spell of work, a thread offers its core to others. The kernel often leaves two threads behind a task
//! that has just been spawned: the one that spawned it, and the worker that Tokio has woken to look for more. While that
//! worker waits, Tokio wakes no other, and all further steps queue for this thread though other cores are idle.

use std::io::ErrorKind;
use std::sync::Once;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crossbeam_queue::SegQueue;
use lanebreak_proto::driver::{SHARE_ABOVE, shares_sends};
use lanebreak_proto::{Sends, Transmit};
use lanebreak_udp::{Ecn, Envelope};

use super::Partition;
use super::presence::WANTED;
use crate::yield_budget::YieldBudget;

/// On busy cores a step that gives way is late by a time slice. That must happen to far fewer than one in a hundred.
const YIELD_PARTS: u32 = 128;

#[derive(Default)]
pub(super) struct Sender {
    shared: SegQueue<(Transmit, Box<[u8]>)>,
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
    /// Offers this thread's core to others, if a step of so many `calls` may keep it for long.
    pub(super) fn yield_before(&self, calls: usize) {
        if self.shares_sends(calls) {
            self.try_yield();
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
        if !self.shares_sends(sends.len()) {
            return sends.for_each(|(transmit, bytes)| self.send(&transmit, bytes));
        }
        sends.for_each(|(transmit, bytes)| sender.shared.push((transmit, bytes.into())));
        self.leave_signs(WANTED);
        self.send_shared();
    }

    /// Helps with the sends that have been shared, until there are none.
    pub(super) fn send_shared(&self) {
        while let Some((transmit, bytes)) = self.shared().sender.shared.pop() {
            self.send(&transmit, &bytes);
        }
    }

    pub(super) fn warn_of_closed_paths(&self) {
        static WARNED: Once = Once::new();
        WARNED.call_once(|| {
            tracing::warn!(
                endpoint = %self.lanes().address,
                "peers seem to get nothing from any but this endpoint's own ports, which leaves no way round a dead path: \
                 have firewalls admit any source port, and check with `lanebreak doctor`"
            );
        });
    }

    /// If the socket is full the packets are lost, unless they [may take its reserve](super::neighbours). Megabytes are
    /// then waiting to leave, and the next hop would drop them too.
    fn send(&self, transmit: &Transmit, bytes: &[u8]) {
        let (lanes, shared) = (self.lanes(), self.shared());
        let (began, Some(first)) = (lanes.clock.now(), shared.port.socket.get()) else { return };
        let other =
            shared.port.source_ports.as_ref().and_then(|ports| ports.for_sending(began, transmit.source()));
        let socket = other.as_ref().map_or(&*first, |port| port.socket(0));
        let envelope = Envelope {
            to: transmit.to,
            from: transmit.from.filter(|_| lanes.address.ip().is_unspecified()),
            segment_bytes: transmit.segment_bytes,
            dscp: transmit.dscp(&lanes.settings.dscp),
            ecn: if transmit.is_ect() { Ecn::Ect0 } else { Ecn::NotEct },
        };
        let sent = socket.send(&envelope, bytes).or_else(|error| {
            let may_pass = error.kind() == ErrorKind::WouldBlock
                && lanes.express.neighbours.may_pass(began, transmit.to.ip());
            match &other {
                _ if !may_pass => Err(error),
                Some(port) => port.spare().send(&envelope, bytes),
                None => lanes.express.hellos.socket.get().ok_or(error)?.send(&envelope, bytes),
            }
        });
        if sent.is_err() {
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
