//! The bulk lane.

use std::collections::VecDeque;
use std::time::Duration;

use lanebreak_proto::{Bulk, Config, MAX_BATCH_BYTES, Time, ToBulk, ToExpress, Transmit};
use lanebreak_switch::model::Ecn;

use super::Context;
use super::memory::Pool;
use super::thread::Lane;
use crate::network::{LaneKind, Packet};

pub(super) struct BulkLane {
    pub protocol: Bulk,
    pub from_express: VecDeque<ToBulk>,
    pub to_express: VecDeque<ToExpress>,
    pool: Pool,
}

impl BulkLane {
    pub fn new(config: Config, pool: Pool) -> Self {
        Self {
            protocol: Bulk::new(config, Box::new(pool.clone())),
            pool,
            from_express: VecDeque::new(),
            to_express: VecDeque::new(),
        }
    }
}

impl Lane for BulkLane {
    const KIND: LaneKind = LaneKind::Bulk;
    const PLAIN_BATCHES_PER_TURN: usize = 4;

    fn take_orders(&mut self, context: &mut Context) {
        self.from_express.drain(..).for_each(|handoff| self.protocol.handle_handoff(context.now, handoff));
    }

    fn handle_packet(&mut self, context: &mut Context, waited: Duration, packet: &Packet) {
        self.protocol.handle_stale_packet(context.now, waited, packet.cargo.bytes(), packet.ecn == Ecn::Ce);
    }

    fn poll_timeout(&mut self) -> Option<Time> {
        self.protocol.poll_timeout()
    }

    fn handle_timeout(&mut self, now: Time) {
        self.protocol.handle_timeout(now);
    }

    fn take_faults_ns(&mut self, now_ns: u64) -> u64 {
        self.pool.take_faults_ns(now_ns)
    }

    fn act(&mut self, context: &mut Context) {
        self.to_express.extend(std::iter::from_fn(|| self.protocol.poll_handoff()));
        while let Some(stall) = self.protocol.poll_stall() {
            context.recorder.stall(context.now_ns, context.host, stall);
        }
    }

    fn poll_transmit(
        &mut self,
        context: &mut Context,
        buffer: &mut [u8; MAX_BATCH_BYTES],
    ) -> Option<Transmit> {
        self.protocol.poll_transmit(context.now, buffer)
    }

    fn next_due_ns(&mut self, context: &Context) -> Option<u64> {
        let timer = self.protocol.poll_timeout().map(|time| context.clock.when(time));
        self.from_express.front().map(|_| context.now_ns).or(timer)
    }
}
