//! A thread of the bulk lane: one partition, and its turns at the host's scheduler.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use lanebreak_proto::{
    Config, Egress, MAX_BATCH_BYTES, Partition, Scheduler, Time, ToBulk, ToExpress, Transmit,
};
use lanebreak_switch::model::Ecn;

use super::Context;
use super::memory::Pool;
use super::thread::Lane;
use crate::network::{LaneKind, Packet};

/// What the bulk threads of one process share.
#[derive(Clone)]
pub(super) struct Common {
    scheduler: Arc<Mutex<Scheduler>>,
    pub egress: Arc<Egress>,
    pool: Pool,
}

impl Common {
    pub fn new(config: &Config, partitions: usize, pool: Pool) -> Self {
        let scheduler = Arc::new(Mutex::new(Scheduler::new(config, partitions)));
        Self { scheduler, egress: Arc::new(Egress::new(config)), pool }
    }

    pub fn scheduler(&self) -> MutexGuard<'_, Scheduler> {
        self.scheduler.lock().expect("one thread uses a host at a time")
    }
}

pub(super) struct BulkLane {
    pub partition: Partition,
    pub common: Common,
    pub orders: VecDeque<ToBulk>,
    pub to_express: VecDeque<ToExpress>,
    /// The scheduler's, for whichever partitions they concern.
    pub refusals: Vec<ToBulk>,
    /// As in the library, the scheduler's timer is kept by the thread that last had news for it.
    pub keeps_timer: bool,
    pub had_news: bool,
}

impl BulkLane {
    pub fn new(config: &Config, common: Common) -> Self {
        let partition = Partition::new(config, Box::new(common.pool.clone()), common.egress.clone());
        let (orders, to_express, refusals, keeps_timer, had_news) = Default::default();
        Self { partition, common, orders, to_express, refusals, keeps_timer, had_news }
    }
}

impl Lane for BulkLane {
    const KIND: LaneKind = LaneKind::Bulk;
    const PLAIN_BATCHES_PER_TURN: usize = 4;

    fn take_orders(&mut self, context: &mut Context) {
        self.orders.drain(..).for_each(|handoff| self.partition.handle_handoff(context.now, handoff));
    }

    fn handle_packet(&mut self, context: &mut Context, waited: Duration, packet: &Packet) {
        self.partition.handle_packet(context.now, waited, packet.cargo.bytes(), packet.ecn == Ecn::Ce);
    }

    fn poll_timeout(&mut self) -> Option<Time> {
        let scheduler = self.keeps_timer.then(|| self.common.scheduler().poll_timeout()).flatten();
        self.partition.poll_timeout().into_iter().chain(scheduler).min()
    }

    fn handle_timeout(&mut self, now: Time) {
        self.partition.handle_timeout(now);
        self.had_news |= self.partition.has_news();
        self.keeps_timer |= self.had_news;
        if self.keeps_timer {
            let mut scheduler = self.common.scheduler();
            self.partition.take_news().for_each(|news| scheduler.handle_news(now, news));
            scheduler.handle_timeout(now);
            self.refusals.extend(std::iter::from_fn(|| scheduler.poll_refusal()));
        }
    }

    fn take_faults_ns(&mut self, now_ns: u64) -> u64 {
        self.common.pool.take_faults_ns(now_ns)
    }

    fn act(&mut self, context: &mut Context) {
        self.to_express.extend(std::iter::from_fn(|| self.partition.poll_handoff()));
        while let Some(stall) = self.partition.poll_stall() {
            context.recorder.stall(context.now_ns, context.host, stall);
        }
    }

    fn poll_transmit(
        &mut self,
        context: &mut Context,
        buffer: &mut [u8; MAX_BATCH_BYTES],
    ) -> Option<Transmit> {
        let now = context.now;
        let done = self.partition.poll_done(buffer);
        done.or_else(|| self.keeps_timer.then(|| self.common.scheduler().poll_transmit(now, buffer))?)
            .inspect(|control| self.common.egress.handle_control_traffic(now, control.wire_bytes()))
            .or_else(|| self.partition.poll_transmit(now, buffer))
    }

    fn partition(&mut self) -> Option<&mut Partition> {
        Some(&mut self.partition)
    }

    fn next_due_ns(&mut self, context: &Context) -> Option<u64> {
        let timer = self.poll_timeout().map(|time| context.clock.when(time));
        self.orders.front().map(|_| context.now_ns).or(timer)
    }
}
