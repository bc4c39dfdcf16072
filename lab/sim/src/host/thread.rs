//! A lane's thread: its socket, and the time that its work takes.
//!
//! It turns as the library's lanes do: take orders, read, act, send. Each batch read or sent costs
//! `packet_cost_ns`. On a tuned host all else is free, and a plain one also pays the [`costs`](super::costs). The
//! thread stops after each cost, so a kill or a pause can land in mid-turn.

use std::collections::VecDeque;
use std::time::Duration;

use lanebreak_proto::{MAX_BATCH_BYTES, Partition, Time, Transmit};
use lanebreak_workload::{MS, US};

use super::Context;
use super::costs::{BATCH_OVERHEAD_BYTES, READ_KB_NS, READ_NS, SEND_KB_NS, SEND_NS};
use super::processor::Schedule;
use crate::network::{Batch, LaneKind, Packet};

/// The most batches that one turn of a tuned host reads, and the most that it sends.
const BATCHES_PER_TURN: usize = 16;
/// A turn fires a few dozen timers, and no lane has this many turns' worth.
const MAX_OVERDUE_TURNS: u32 = 100_000;
/// The next three are the library's. A lane polls for this long after its last work.
const POLL_NS: u64 = 150 * US;
/// If the socket was empty this recently, the protocol is told that packets have not waited in it.
const NEGLIGIBLE_WAIT_NS: u64 = MS;
/// How long timers are put off while the socket has more to read.
const MAX_TIMER_DELAY: Duration = Duration::from_millis(2);

/// One of the protocol's state machines, with what drives it.
pub(super) trait Lane {
    const KIND: LaneKind;
    const PLAIN_BATCHES_PER_TURN: usize;

    /// Takes what the other lane and the application have left.
    fn take_orders(&mut self, context: &mut Context);
    fn handle_packet(&mut self, context: &mut Context, waited: Duration, packet: &Packet);
    fn poll_timeout(&mut self) -> Option<Time>;
    fn handle_timeout(&mut self, now: Time);
    /// The cost of the page faults that it has taken since it was last asked.
    fn take_faults_ns(&mut self, _now_ns: u64) -> u64 {
        0
    }
    /// Passes on what has come of the turn so far.
    fn act(&mut self, context: &mut Context);
    fn poll_transmit(
        &mut self,
        context: &mut Context,
        buffer: &mut [u8; MAX_BATCH_BYTES],
    ) -> Option<Transmit>;
    /// What limits its send buffer, if it is a bulk lane.
    fn partition(&mut self) -> Option<&mut Partition> {
        None
    }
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
    pub schedule: Schedule,
    stage: Stage,
    /// Each packet with when it arrived, and what the socket was charged for it.
    socket: VecDeque<(Packet, u64, usize)>,
    socket_bytes: usize,
    /// When the latest turn began, and the latest that found the socket empty or emptied it.
    began_ns: u64,
    emptied_ns: u64,
    /// What the packets that it has read cost, beyond their batches.
    unpaid_ns: u64,
    overdue_turns: u32,
    /// Reaches the link once its cost has been spent.
    leaving: Option<Batch>,
    is_data: bool,
    is_full: bool,
    /// The batches of bulk data in the host's queue: when each will have left, and its size.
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

    /// Puts a packet in the socket, unless that would make it hold more than `capacity_bytes`. Linux allows twice what
    /// was asked for, and charges its overhead against that.
    pub fn offer(&mut self, packet: Packet, now_ns: u64, capacity_bytes: usize, is_plain: bool) -> bool {
        let overhead_bytes = if is_plain && packet.cargo.opens_batch { BATCH_OVERHEAD_BYTES } else { 0 };
        let bytes = packet.ip_bytes as usize + overhead_bytes;
        let fits = self.socket_bytes + bytes <= if is_plain { 2 * capacity_bytes } else { capacity_bytes };
        if fits {
            self.socket_bytes += bytes;
            self.socket.push_back((packet, now_ns, bytes));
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
        let most_batches = if context.is_plain() { L::PLAIN_BATCHES_PER_TURN } else { BATCHES_PER_TURN };
        if let Some(batch) = self.leaving.take() {
            let gone_ns = context.network.send(&batch, context.agenda);
            self.unsent.extend(self.is_data.then(|| (gone_ns, batch.wire_bytes())));
        }
        if let Some(later_ns) = context.delay(&mut self.schedule) {
            return Some(later_ns);
        }
        self.unpaid_ns += lane.take_faults_ns(context.now_ns);
        if self.is_idle() {
            lane.take_orders(context);
            let waiting = self.socket.iter().filter(|(packet, ..)| packet.cargo.opens_batch);
            self.stage = Stage::Reading { batches: waiting.take(most_batches).count(), paid: false };
            self.began_ns = context.now_ns;
        }
        if matches!(self.stage, Stage::Reading { .. }) {
            if !self.read(lane, context) {
                return Some(self.pay(READ_NS, context));
            }
            self.fire_timers(lane, context);
            lane.act(context);
            self.stage = Stage::Sending { batches: most_batches };
            self.unpaid_ns += lane.take_faults_ns(context.now_ns);
            if self.unpaid_ns > 0 {
                return Some(context.spend(&mut self.schedule, std::mem::take(&mut self.unpaid_ns)));
            }
        }
        let room_ns = lane.partition().and_then(|partition| self.full_until(partition, context));
        if let Stage::Sending { batches: batches @ 1.. } = &mut self.stage
            && let Some(transmit) = lane.poll_transmit(context, buffer)
        {
            *batches = if lane.should_read(context.now) { 0 } else { *batches - 1 };
            self.is_data = L::KIND == LaneKind::Bulk && transmit.ecn_capable;
            self.leaving = Some(Batch::new(context.host, L::KIND, transmit, buffer));
            return Some(self.pay(SEND_NS + transmit.bytes as u64 * SEND_KB_NS / 1_000, context));
        }
        if std::mem::take(&mut self.stage) == (Stage::Sending { batches: 0 }) || !self.socket.is_empty() {
            return Some(context.now_ns);
        }
        self.emptied_ns = context.now_ns;
        context.rest(&mut self.schedule, POLL_NS);
        self.rest(context.now_ns, lane.next_due_ns(context).into_iter().chain(room_ns).min())
    }

    /// Spends the cost of one batch, which on a plain host is `plain_ns` more. Returns when that is over.
    fn pay(&mut self, plain_ns: u64, context: &mut Context) -> u64 {
        let more_ns = if context.is_plain() { plain_ns + std::mem::take(&mut self.unpaid_ns) } else { 0 };
        context.spend(&mut self.schedule, context.script.workload.topology.packet_cost_ns + more_ns)
    }

    /// A thread that can be late judges its timers by when it began to read, or answers that lie unread would look lost.
    fn fire_timers<L: Lane>(&mut self, lane: &mut L, context: &Context) {
        if !context.is_plain() || L::KIND == LaneKind::Bulk {
            return lane.handle_timeout(context.now);
        }
        let is_emptied = self.socket.front().is_none_or(|&(_, arrived_ns, _)| arrived_ns > self.began_ns);
        if is_emptied {
            self.emptied_ns = self.began_ns;
        }
        let (began, delay) =
            (context.clock.read(self.began_ns), if is_emptied { Duration::ZERO } else { MAX_TIMER_DELAY });
        if lane.poll_timeout().is_some_and(|at| began >= at + delay) {
            lane.handle_timeout(began);
        }
    }

    /// A timer that is due already gets another turn a nanosecond later, but not for ever.
    fn rest(&mut self, now_ns: u64, due_ns: Option<u64>) -> Option<u64> {
        self.overdue_turns =
            if due_ns.is_some_and(|at_ns| at_ns <= now_ns) { self.overdue_turns + 1 } else { 0 };
        assert!(self.overdue_turns < MAX_OVERDUE_TURNS, "a timer stays due, so a real lane would spin");
        due_ns.map(|at_ns| at_ns.max(now_ns + 1))
    }

    /// When the send buffer will next have room, if it is full. Linux wakes a sender when half of it is free.
    fn full_until(&mut self, partition: &mut Partition, context: &Context) -> Option<u64> {
        self.unsent.drain(..self.unsent.partition_point(|&(gone_ns, _)| gone_ns <= context.now_ns));
        let mut bytes: usize = self.unsent.iter().map(|&(_, bytes)| bytes).sum();
        if self.is_full && bytes <= partition.queue_limit_bytes() / 2 {
            partition.handle_room(context.now, bytes == 0);
            self.is_full = false;
        } else if !self.is_full && bytes >= partition.queue_limit_bytes() {
            partition.handle_full();
            self.is_full = true;
        }
        let makes_room = |&&(_, gone_bytes): &&(u64, usize)| {
            bytes -= gone_bytes;
            bytes <= partition.queue_limit_bytes() / 2
        };
        self.is_full.then(|| self.unsent.iter().find(makes_room))?.map(|&(gone_ns, _)| gone_ns)
    }

    /// Reads the turn's packets. Returns false if it must first spend the cost of a batch.
    fn read<L: Lane>(&mut self, lane: &mut L, context: &mut Context) -> bool {
        let (now_ns, is_plain) = (context.now_ns, context.is_plain());
        let is_stale = L::KIND == LaneKind::Bulk || is_plain && now_ns - self.emptied_ns > NEGLIGIBLE_WAIT_NS;
        while let (Stage::Reading { batches, paid }, Some((packet, arrived_ns, bytes))) =
            (&mut self.stage, self.socket.front())
        {
            if packet.cargo.opens_batch && !std::mem::take(paid) {
                let Some(left) = batches.checked_sub(1) else { break };
                (*batches, *paid) = (left, true);
                return false;
            }
            lane.handle_packet(
                context,
                Duration::from_nanos(if is_stale { now_ns - arrived_ns } else { 0 }),
                packet,
            );
            self.unpaid_ns += if is_plain { u64::from(packet.ip_bytes) * READ_KB_NS / 1_000 } else { 0 };
            self.socket_bytes -= bytes;
            self.socket.pop_front();
        }
        true
    }
}
