//! An express lane and its bulk lane, each on a thread of its own.

use lanebreak_proto::{Counters, Express, Load, MAX_BATCH_BYTES, Time};
use lanebreak_workload::Host;

use super::application::Task;
use super::bulk::BulkLane;
use super::express::ExpressLane;
use super::memory::Pool;
use super::thread::Thread;
use super::{Chore, Context};
use crate::network::LaneKind;
use crate::script::{HostScript, Script};

pub(super) struct Shard {
    express: ExpressLane,
    express_thread: Thread,
    bulk: BulkLane,
    bulk_thread: Thread,
}

impl Shard {
    /// The shards of a process that is starting.
    pub fn process(host: Host, incarnation: u32, script: &Script) -> Vec<Self> {
        let own @ HostScript { config, is_plain, .. } = &script.hosts[host.index()];
        let shard = |number| {
            // The protocol hashes its seed, so it is enough that none repeats.
            let parts =
                [script.options.seed, host.0.into(), incarnation.into(), number].map(u64::to_be_bytes);
            let seed = std::array::from_fn(|i| parts.as_flattened()[i]);
            Self {
                express: ExpressLane::new(Express::new(config.clone(), script.keys.clone(), seed)),
                express_thread: Thread::default(),
                bulk: BulkLane::new(config.clone(), Pool::new(script.options.stand_ins, *is_plain)),
                bulk_thread: Thread::default(),
            }
        };
        (0..own.lane_threads(&script.workload.topology)).map(shard).collect()
    }

    pub fn thread(&mut self, kind: LaneKind) -> &mut Thread {
        match kind {
            LaneKind::Express => &mut self.express_thread,
            LaneKind::Bulk => &mut self.bulk_thread,
        }
    }

    pub fn assign(&mut self, at_ns: u64, chore: Chore) {
        self.express.chores.insert((at_ns, chore));
    }

    /// What the express lane has left for a plain host's application.
    pub fn take_tasks(&mut self) -> Vec<Task> {
        std::mem::take(&mut self.express.to_application)
    }

    pub fn run_express(&mut self, context: &mut Context, buffer: &mut [u8; MAX_BATCH_BYTES]) -> Option<u64> {
        self.express_thread.run(&mut self.express, context, buffer)
    }

    pub fn run_bulk(
        &mut self,
        siblings: Load,
        context: &mut Context,
        buffer: &mut [u8; MAX_BATCH_BYTES],
    ) -> Option<u64> {
        self.bulk.protocol.handle_siblings(siblings);
        self.bulk_thread.run(&mut self.bulk, context, buffer)
    }

    /// Carries over what the lane that has just run has left for the other, and names the other if there was any.
    pub fn carry_handoffs(&mut self) -> Option<LaneKind> {
        if !self.express.to_bulk.is_empty() {
            self.bulk.from_express.append(&mut self.express.to_bulk);
            return Some(LaneKind::Bulk);
        }
        (!self.bulk.to_express.is_empty()).then(|| {
            self.express.from_bulk.append(&mut self.bulk.to_express);
            LaneKind::Express
        })
    }

    pub fn yield_link(&mut self, now: Time, wire_bytes: usize) {
        self.bulk.protocol.handle_express_traffic(now, wire_bytes);
    }

    pub fn load(&self) -> Load {
        self.bulk.protocol.load()
    }

    pub fn held_bytes(&self) -> usize {
        self.express.protocol.held_bytes() + self.bulk.protocol.held_bytes()
    }

    pub fn is_empty(&self) -> bool {
        self.express.protocol.is_empty() && self.bulk.protocol.is_empty()
    }

    pub fn add_counters_to(&self, total: &mut Counters) {
        *total += self.express.protocol.counters();
        *total += self.bulk.protocol.counters();
    }
}
