//! A thread of the bulk lane: one partition, and its visits to the host's scheduler.
//!
//! A pass is the library's: read, take the scheduler if there is feedback for it, grant, and send.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use lanebreak_proto::driver::{BULK_BATCHES_PER_PASS, GRANTS_PER_PASS};
use lanebreak_proto::{Egress, Partition, Scheduler, ToBulk, ToExpress};
use lanebreak_switch::model::Ecn;

use super::Context;
use super::memory::Pool;
use super::socket::{Arrival, Socket};
use super::thread::Thread;
use crate::network::{Batch, LaneKind};
use crate::script::HostScript;

/// What the bulk threads of one process share.
pub(super) struct BulkLane {
    pub scheduler: Scheduler,
    pub egress: Arc<Egress>,
    /// For whichever partitions they concern.
    pub refusals: Vec<ToBulk>,
    pub reports: Vec<ToExpress>,
    pool: Pool,
    /// The thread that had the scheduler last keeps its timer.
    keeper: u8,
    /// When the last data that any thread has sent will have left the host.
    idle_ns: u64,
}

impl BulkLane {
    pub fn new(host: &HostScript, partitions: usize, pool: Pool) -> Self {
        let (alone, egress) = (
            Scheduler::new(&host.config, partitions)
                .with_sockets(partitions, Socket::new(host).capacity_bytes),
            Arc::new(Egress::new(&host.config)),
        );
        let scheduler =
            host.link.iter().cloned().fold(alone.with_egress(egress.clone()), Scheduler::with_links);
        Self { scheduler, egress, refusals: Vec::new(), reports: Vec::new(), pool, keeper: 0, idle_ns: 0 }
    }
}

#[derive(Clone, Copy)]
enum Next {
    Read,
    HandIn,
    Send { batches: usize },
}

pub(super) struct BulkThread {
    pub thread: Thread,
    pub socket: Socket,
    pub partition: Partition,
    pub orders: Vec<ToBulk>,
    next: Next,
    arrivals: Vec<Arrival>,
    /// Grants and the like, which never wait for room.
    control: VecDeque<Batch>,
    /// Reaches the link once its cost has been spent. The flag is set for data.
    leaving: Option<(Batch, bool)>,
    /// The batches of data in the host's queue: when each will have left, and its size. In order of leaving, since a
    /// batch of a higher priority passes the others.
    unsent: VecDeque<(u64, usize)>,
    is_full: bool,
}

impl BulkThread {
    pub fn new(thread: Thread, host: &HostScript, lane: &BulkLane) -> Self {
        let partition = Partition::new(&host.config, Box::new(lane.pool.clone()), lane.egress.clone());
        let (orders, arrivals, control, leaving, unsent, is_full) = Default::default();
        let (socket, next) = (Socket::new(host), Next::Read);
        Self { thread, socket, partition, orders, next, arrivals, control, leaving, unsent, is_full }
    }

    /// Works until there is a cost to spend or nothing to do, and says when to go on.
    pub fn run(&mut self, lane: &mut BulkLane, context: &mut Context) -> Option<u64> {
        if let Some((batch, is_data)) = self.leaving.take() {
            let gone_ns = context.network.send(&batch, context.agenda);
            if is_data {
                let place = self.unsent.partition_point(|&(other_ns, _)| other_ns <= gone_ns);
                self.unsent.insert(place, (gone_ns, batch.wire_bytes()));
                lane.idle_ns = lane.idle_ns.max(gone_ns);
            }
        }
        if let Some(later_ns) = context.delay(&mut self.thread.schedule) {
            return Some(later_ns);
        }
        match self.next {
            Next::Read => Some(self.read(context)),
            Next::HandIn => {
                self.hand_in(context);
                self.schedule(lane, context);
                self.report(lane, context);
                self.next = Next::Send { batches: BULK_BATCHES_PER_PASS };
                match lane.pool.take_faults_ns() {
                    0 => self.send(BULK_BATCHES_PER_PASS, lane, context),
                    faults_ns => Some(context.spend(&mut self.thread.schedule, faults_ns)),
                }
            }
            Next::Send { batches } => self.send(batches, lane, context),
        }
    }

    fn read(&mut self, context: &mut Context) -> u64 {
        self.arrivals.extend(self.socket.read(BULK_BATCHES_PER_PASS));
        self.next = Next::HandIn;
        self.thread.read(&self.arrivals, context)
    }

    fn hand_in(&mut self, &mut Context { now, now_ns, .. }: &mut Context) {
        self.orders.drain(..).for_each(|order| self.partition.handle_handoff(now, order));
        for Arrival { packet, at_ns } in self.arrivals.drain(..) {
            let waited = Duration::from_nanos(now_ns - at_ns);
            self.partition.handle_packet(
                now,
                waited,
                packet.cargo.addresses(),
                packet.cargo.bytes(),
                packet.ecn == Ecn::Ce,
            );
        }
        self.partition.handle_timeout(now);
    }

    /// Gives the scheduler this partition's feedback and the time, if it needs either, and takes its grants.
    fn schedule(&mut self, lane: &mut BulkLane, context: &mut Context) {
        let (now, scheduler) = (context.now, &mut lane.scheduler);
        if !self.partition.has_feedback() && scheduler.poll_timeout().is_none_or(|due| now < due) {
            return;
        }
        self.partition.take_feedback().for_each(|feedback| scheduler.handle_feedback(now, feedback));
        scheduler.handle_timeout(now);
        for _ in 0..GRANTS_PER_PASS {
            let Some(grant) = scheduler.poll_transmit(now, context.buffer) else { break };
            lane.egress.handle_control_traffic(now, grant.wire_bytes());
            self.control.push_back(Batch::new(context.host, LaneKind::Bulk, grant, context.buffer));
        }
        lane.refusals.extend(std::iter::from_fn(|| scheduler.poll_refusal()));
        lane.keeper = self.thread.id.index;
    }

    fn report(&mut self, lane: &mut BulkLane, context: &mut Context) {
        lane.reports.extend(std::iter::from_fn(|| self.partition.poll_handoff()));
        while let Some(stall) = self.partition.poll_stall() {
            context.recorder.stall(context.now_ns, context.host, stall);
        }
        while let Some(done) = self.partition.poll_done(context.buffer) {
            self.control.push_back(Batch::new(context.host, LaneKind::Bulk, done, context.buffer));
        }
    }

    /// Sends one batch, or else ends the pass.
    fn send(&mut self, batches: usize, lane: &mut BulkLane, context: &mut Context) -> Option<u64> {
        let room_ns = self.full_until(lane, context);
        self.leaving = self.control.pop_front().map(|batch| (batch, false)).or_else(|| {
            self.next = Next::Send { batches: batches.checked_sub(1)? };
            let data = self.partition.poll_transmit(context.now, context.buffer)?;
            Some((Batch::new(context.host, LaneKind::Bulk, data, context.buffer), true))
        });
        if let Some((batch, _)) = &self.leaving {
            return Some(self.thread.send(batch, context));
        }
        self.report(lane, context);
        let of_scheduler = (lane.keeper == self.thread.id.index).then(|| lane.scheduler.poll_timeout());
        let timers = self.partition.poll_timeout().into_iter().chain(of_scheduler.flatten());
        let due_ns = timers.map(|due| context.clock.when(due)).chain(room_ns).min();
        let has_input = !self.socket.is_empty() || !self.orders.is_empty() || self.partition.has_feedback();
        if batches == 0
            || has_input
            || !self.control.is_empty()
            || due_ns.is_some_and(|ns| ns <= context.now_ns)
        {
            return Some(self.read(context));
        }
        self.next = Next::Read;
        self.thread.rest(0, context);
        due_ns
    }

    /// When the send buffer will next have room, if it is full. Linux wakes a sender when half of it is free.
    fn full_until(&mut self, lane: &BulkLane, context: &Context) -> Option<u64> {
        let partition = &mut self.partition;
        self.unsent.drain(..self.unsent.partition_point(|&(gone_ns, _)| gone_ns <= context.now_ns));
        let mut bytes: usize = self.unsent.iter().map(|&(_, bytes)| bytes).sum();
        if self.is_full && bytes <= partition.queue_limit_bytes(0) / 2 {
            partition.handle_room(0, context.now, lane.idle_ns <= context.now_ns);
            self.is_full = false;
        } else if !self.is_full && bytes >= partition.queue_limit_bytes(0) {
            partition.handle_full(0);
            self.is_full = true;
        }
        let makes_room = |&&(_, gone_bytes): &&(u64, usize)| {
            bytes -= gone_bytes;
            bytes <= partition.queue_limit_bytes(0) / 2
        };
        self.is_full.then(|| self.unsent.iter().find(makes_room))?.map(|&(gone_ns, _)| gone_ns)
    }
}
