//! A lane's thread: its socket, and the time that its work takes.
//!
//! It turns as the library's lanes do: take orders, read, act, send. Each batch read or sent costs the same
//! fixed time, and all else is free. It stops after each cost, so a kill or a pause can land in mid-turn.

use std::collections::VecDeque;

use lanebreak_proto::{MAX_BATCH_BYTES, Time, Transmit};

use super::Context;
use crate::network::{Batch, LaneKind, Packet};

/// The most batches that one turn reads, and the most that it sends.
const BATCHES_PER_TURN: usize = 16;
/// A turn fires a few dozen timers, and no lane has this many turns' worth.
const MAX_OVERDUE_TURNS: u32 = 100_000;
/// How much of its own a bulk socket may have in the host's queue: what Linux makes of the library's setting.
const BULK_SEND_BUFFER_BYTES: usize = 256 << 10;

/// One of the protocol's state machines, with what drives it.
pub(super) trait Lane {
    const KIND: LaneKind;

    /// Takes what the other lane and the application have left.
    fn take_orders(&mut self, context: &mut Context);
    fn handle_packet(&mut self, now: Time, packet: &Packet);
    /// Fires the timers that are due, and passes on what has come of the turn so far.
    fn act(&mut self, context: &mut Context);
    fn poll_transmit(
        &mut self,
        context: &mut Context,
        buffer: &mut [u8; MAX_BATCH_BYTES],
    ) -> Option<Transmit>;
    /// Whether the send that it has just made ends the turn.
    fn should_read(&self, _now: Time) -> bool {
        false
    }
    /// When it next has something to do without a packet, in true time.
    fn next_due_ns(&mut self, context: &Context) -> Option<u64>;
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    #[default]
    Idle,
    Reading {
        batches: usize,
        /// Whether the time for the next packet has been spent.
        paid: bool,
    },
    Sending {
        batches: usize,
    },
}

#[derive(Default)]
pub(super) struct Thread {
    /// The one wake on the agenda that counts.
    pub wake_ns: Option<u64>,
    stage: Stage,
    socket: VecDeque<Packet>,
    socket_bytes: usize,
    overdue_turns: u32,
    /// Reaches the link once its cost has been spent.
    leaving: Option<Batch>,
    /// The bulk batches in the host's queue: when each will have left, and its size.
    unsent: VecDeque<(u64, usize)>,
}

impl Thread {
    /// Whether new work would start at once, rather than be found at the end of a turn.
    pub fn is_idle(&self) -> bool {
        self.stage == Stage::Idle
    }

    /// What the batch that it is sending, if any, will take of the link.
    pub fn leaving_wire_bytes(&self) -> Option<usize> {
        self.leaving.as_ref().map(Batch::wire_bytes)
    }

    /// Puts a packet in the socket, unless that would make it hold more than `capacity_bytes`.
    pub fn offer(&mut self, packet: Packet, capacity_bytes: usize) -> bool {
        let fits = self.socket_bytes + packet.ip_bytes as usize <= capacity_bytes;
        if fits {
            self.socket_bytes += packet.ip_bytes as usize;
            self.socket.push_back(packet);
        }
        fits
    }

    /// Works until there is a cost to spend or nothing to do, and says when to go on.
    pub fn run<L: Lane>(
        &mut self,
        lane: &mut L,
        context: &mut Context,
        buffer: &mut [u8; MAX_BATCH_BYTES],
    ) -> Option<u64> {
        let after_cost_ns = context.now_ns + context.script.workload.topology.packet_cost_ns;
        if let Some(batch) = self.leaving.take() {
            let gone_ns = context.network.send(&batch, context.agenda);
            self.unsent.extend((L::KIND == LaneKind::Bulk).then(|| (gone_ns, batch.wire_bytes())));
        }
        if self.is_idle() {
            lane.take_orders(context);
            let waiting = self.socket.iter().filter(|packet| packet.cargo.opens_batch);
            self.stage = Stage::Reading { batches: waiting.take(BATCHES_PER_TURN).count(), paid: false };
        }
        if matches!(self.stage, Stage::Reading { .. }) {
            if !self.read(lane, context.now) {
                return Some(after_cost_ns);
            }
            lane.act(context);
            self.stage = Stage::Sending { batches: BATCHES_PER_TURN };
        }
        if let Some(room_ns) = self.blocked_until(context.now_ns) {
            self.stage = Stage::Idle;
            return Some(if self.socket.is_empty() { room_ns } else { context.now_ns });
        }
        if let Stage::Sending { batches: batches @ 1.. } = &mut self.stage
            && let Some(transmit) = lane.poll_transmit(context, buffer)
        {
            *batches = if lane.should_read(context.now) { 0 } else { *batches - 1 };
            self.leaving = Some(Batch::new(context.host, L::KIND, transmit, buffer));
            return Some(after_cost_ns);
        }
        let has_more =
            std::mem::take(&mut self.stage) == Stage::Sending { batches: 0 } || !self.socket.is_empty();
        if has_more { Some(context.now_ns) } else { self.rest(context.now_ns, lane.next_due_ns(context)) }
    }

    /// A timer that is due already gets another turn a nanosecond later, but not for ever.
    fn rest(&mut self, now_ns: u64, due_ns: Option<u64>) -> Option<u64> {
        self.overdue_turns =
            if due_ns.is_some_and(|at_ns| at_ns <= now_ns) { self.overdue_turns + 1 } else { 0 };
        assert!(self.overdue_turns < MAX_OVERDUE_TURNS, "a timer stays due, so a real lane would spin");
        due_ns.map(|at_ns| at_ns.max(now_ns + 1))
    }

    /// When the send buffer will next have more room, if it is full.
    fn blocked_until(&mut self, now_ns: u64) -> Option<u64> {
        self.unsent.drain(..self.unsent.partition_point(|&(gone_ns, _)| gone_ns <= now_ns));
        let bytes: usize = self.unsent.iter().map(|&(_, bytes)| bytes).sum();
        self.unsent.front().filter(|_| bytes >= BULK_SEND_BUFFER_BYTES).map(|&(gone_ns, _)| gone_ns)
    }

    /// Reads the turn's packets. Returns false if it must first spend the cost of a batch.
    fn read(&mut self, lane: &mut impl Lane, now: Time) -> bool {
        while let (Stage::Reading { batches, paid }, Some(packet)) = (&mut self.stage, self.socket.front()) {
            if packet.cargo.opens_batch && !std::mem::take(paid) {
                let Some(left) = batches.checked_sub(1) else { break };
                (*batches, *paid) = (left, true);
                return false;
            }
            lane.handle_packet(now, packet);
            self.socket_bytes -= packet.ip_bytes as usize;
            self.socket.pop_front();
        }
        true
    }
}
