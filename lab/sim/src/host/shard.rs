//! An express thread and a bulk thread. A plain host has one express thread, so those of its other shards lie idle.

use lanebreak_proto::{Counters, Express, MAX_BATCH_BYTES};
use lanebreak_workload::Host;

use super::application::Task;
use super::bulk::{BulkLane, Common};
use super::express::ExpressLane;
use super::memory::Pool;
use super::thread::Thread;
use super::{Chore, Context};
use crate::network::LaneKind;
use crate::script::{HostScript, Script};

pub(super) struct Shard {
    pub express: ExpressLane,
    express_thread: Thread,
    pub bulk: BulkLane,
    bulk_thread: Thread,
}

impl Shard {
    /// The shards of a process that is starting.
    pub fn process(host: Host, incarnation: u32, script: &Script) -> Vec<Self> {
        let own @ HostScript { config, is_plain, .. } = &script.hosts[host.index()];
        let count = own.bulk_threads(&script.workload.topology);
        let common = Common::new(config, count as usize, Pool::new(script.options.stand_ins, *is_plain));
        let shard = |number| {
            // The protocol hashes its seed, so it is enough that none repeats.
            let parts =
                [script.options.seed, host.0.into(), incarnation.into(), number].map(u64::to_be_bytes);
            let seed = std::array::from_fn(|i| parts.as_flattened()[i]);
            Self {
                express: ExpressLane::new(Express::new(config.clone(), script.keys.clone(), seed)),
                express_thread: Thread::default(),
                bulk: BulkLane::new(config, common.clone()),
                bulk_thread: Thread::default(),
            }
        };
        (0..count).map(shard).collect()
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

    pub fn run_bulk(&mut self, context: &mut Context, buffer: &mut [u8; MAX_BATCH_BYTES]) -> Option<u64> {
        self.bulk_thread.run(&mut self.bulk, context, buffer)
    }

    pub fn is_empty(&self) -> bool {
        self.express.protocol.is_empty()
            && self.bulk.partition.is_empty()
            && self.bulk.common.scheduler().is_empty()
    }

    /// The memory that a process holds.
    pub fn held_bytes(process: &[Self]) -> usize {
        let of_bulk = process.first().map_or(0, |shard| shard.bulk.common.scheduler().held_bytes());
        of_bulk + process.iter().map(|shard| shard.express.protocol.held_bytes()).sum::<usize>()
    }

    pub fn add_counters(process: &[Self], total: &mut Counters) {
        process.first().inspect(|shard| *total += shard.bulk.common.scheduler().counters());
        for shard in process {
            *total += shard.express.protocol.counters();
            *total += shard.bulk.partition.counters();
        }
    }
}
