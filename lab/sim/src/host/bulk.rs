//! The bulk lane, and the memory that it receives into.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::LazyLock;

use bytes::Bytes;
use lanebreak_proto::{
    Buffer, Bulk, Config, Heap, MAX_BATCH_BYTES, MAX_MESSAGE_BYTES, Memory, Time, ToBulk, ToExpress, Transmit,
};
use lanebreak_switch::model::Ecn;

use super::Context;
use super::thread::Lane;
use crate::network::{LaneKind, Packet};
use crate::script::STAND_IN_BYTES;

pub(super) struct BulkLane {
    pub protocol: Bulk,
    pub from_express: VecDeque<ToBulk>,
    pub to_express: VecDeque<ToExpress>,
}

impl BulkLane {
    pub fn new(config: Config, stand_ins: bool) -> Self {
        let memory: Box<dyn Memory> = if stand_ins { Box::new(StandInMemory) } else { Box::new(Heap) };
        Self {
            protocol: Bulk::new(config, memory),
            from_express: VecDeque::new(),
            to_express: VecDeque::new(),
        }
    }
}

impl Lane for BulkLane {
    const KIND: LaneKind = LaneKind::Bulk;

    fn take_orders(&mut self, context: &mut Context) {
        self.from_express.drain(..).for_each(|handoff| self.protocol.handle_handoff(context.now, handoff));
    }

    fn handle_packet(&mut self, now: Time, packet: &Packet) {
        self.protocol.handle_packet(now, packet.cargo.bytes(), packet.ecn == Ecn::Ce);
    }

    fn act(&mut self, context: &mut Context) {
        self.protocol.handle_timeout(context.now);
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

struct StandInMemory;

impl Memory for StandInMemory {
    fn allocate(&mut self, bytes: usize) -> Box<dyn Buffer> {
        if bytes > STAND_IN_BYTES { Box::new(Sink::default()) } else { Heap.allocate(bytes) }
    }
}

/// A buffer that keeps only the last thing written to it, and finishes as zeros.
#[derive(Debug, Default)]
struct Sink(Vec<u8>);

impl Buffer for Sink {
    fn capacity(&self) -> usize {
        MAX_MESSAGE_BYTES
    }

    fn window(&mut self, range: Range<usize>) -> &mut [u8] {
        self.0.resize(range.len(), 0);
        &mut self.0
    }

    fn finish(self: Box<Self>, length: usize) -> Bytes {
        // Never touched, so it takes no memory.
        static ZEROS: LazyLock<Vec<u8>> = LazyLock::new(|| vec![0; MAX_MESSAGE_BYTES]);
        Bytes::from_static(&ZEROS[..length])
    }
}
