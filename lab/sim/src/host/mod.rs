//! A host: a machine on which one process at a time runs the protocol's lanes.
//!
//! As in the library, an endpoint with several lane threads is that many pairs of lanes, and each peer belongs to
//! one pair, by its address. A kill drops the process with all that it knew; a pause stops it and its sockets fill.

mod bulk;
mod express;
mod shard;
mod thread;

use lanebreak_proto::{self as proto, MAX_BATCH_BYTES, Time};
use lanebreak_udp::shard_of;
use lanebreak_workload::{Counters, Host};

pub(crate) use self::express::Chore;
use self::shard::Shard;
use crate::agenda::{Agenda, Event};
use crate::network::{LaneKind, Network, Packet, address_of};
use crate::recorder::Recorder;
use crate::script::{Clock, Script};

/// One thread of one host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LaneId {
    pub host: Host,
    shard: u8,
    kind: LaneKind,
}

/// All of the world that is not a host.
pub(crate) struct Surroundings<'a> {
    pub script: &'a Script<'a>,
    pub agenda: Agenda,
    pub network: Network<'a>,
    pub recorder: Recorder<'a>,
}

/// What a lane knows and may touch while it runs.
struct Context<'c, 'a> {
    host: Host,
    incarnation: u32,
    clock: Clock,
    /// True time, which only the record and the agenda may see.
    now_ns: u64,
    /// The host's own time.
    now: Time,
    /// The end of the latest pause.
    running_since_ns: u64,
    script: &'a Script<'a>,
    agenda: &'c mut Agenda,
    network: &'c mut Network<'a>,
    recorder: &'c mut Recorder<'a>,
}

pub(crate) struct Machine {
    host: Host,
    /// The process. Empty while it is dead.
    shards: Vec<Shard>,
    incarnation: u32,
    is_paused: bool,
    running_since_ns: u64,
    socket_bytes: usize,
    /// Of the processes that have died.
    past_counters: proto::Counters,
    socket_drops: u64,
    peak_held_bytes: usize,
}

impl Machine {
    pub fn new(host: Host, script: &Script) -> Self {
        Self {
            host,
            shards: Shard::process(host, 0, script),
            incarnation: 0,
            is_paused: false,
            running_since_ns: 0,
            socket_bytes: script.hosts[host.index()].config.socket_bytes,
            past_counters: proto::Counters::default(),
            socket_drops: 0,
            peak_held_bytes: 0,
        }
    }

    pub fn set_dead(&mut self, is_dead: bool, script: &Script) {
        if is_dead {
            self.shards.drain(..).for_each(|shard| shard.add_counters_to(&mut self.past_counters));
        } else if self.shards.is_empty() {
            self.incarnation += 1;
            self.shards = Shard::process(self.host, self.incarnation, script);
        }
    }

    pub fn set_paused(&mut self, is_paused: bool, agenda: &mut Agenda) {
        if std::mem::replace(&mut self.is_paused, is_paused) && !is_paused {
            self.running_since_ns = agenda.now_ns();
            for shard in 0..self.shards.len() as u8 {
                for kind in [LaneKind::Express, LaneKind::Bulk] {
                    self.wake_by(agenda.now_ns(), LaneId { host: self.host, shard, kind }, agenda);
                }
            }
        }
    }

    /// Has the lane that deals with `peer` do something at `at_ns`, unless the host is dead.
    pub fn assign(&mut self, at_ns: u64, chore: Chore, peer: Host, agenda: &mut Agenda) {
        if let Some(lane) = self.lane_for(peer, LaneKind::Express) {
            self.shards[usize::from(lane.shard)].assign(at_ns, chore);
            self.rouse(at_ns, lane, agenda);
        }
    }

    pub fn receive(&mut self, packet: Packet, agenda: &mut Agenda) {
        let Some(lane) = self.lane_for(packet.cargo.from, packet.cargo.lane) else { return };
        let capacity_bytes = self.socket_bytes;
        match self.thread(lane).offer(packet, capacity_bytes) {
            true => self.rouse(agenda.now_ns(), lane, agenda),
            false => self.socket_drops += 1,
        }
    }

    /// Runs a lane, unless this wake has been superseded.
    pub fn wake(
        &mut self,
        lane: LaneId,
        surroundings: &mut Surroundings,
        buffer: &mut [u8; MAX_BATCH_BYTES],
    ) {
        let Surroundings { script, agenda, network, recorder } = surroundings;
        let now_ns = agenda.now_ns();
        if self.shards.is_empty()
            || self.thread(lane).wake_ns.take_if(|at_ns| *at_ns == now_ns).is_none()
            || self.is_paused
        {
            return;
        }
        let Self { host, incarnation, running_since_ns, .. } = *self;
        let clock = script.hosts[host.index()].clock;
        let now = clock.read(now_ns);
        let mut context = Context {
            host,
            incarnation,
            clock,
            now_ns,
            now,
            running_since_ns,
            script,
            agenda,
            network,
            recorder,
        };
        let next_ns = match lane.kind {
            LaneKind::Express => self.run_express(lane, &mut context, buffer),
            LaneKind::Bulk => self.run_bulk(lane, &mut context, buffer),
        };
        if let Some(at_ns) = next_ns {
            self.wake_by(at_ns, lane, agenda);
        }
        if let Some(kind) = self.shards[usize::from(lane.shard)].carry_handoffs() {
            self.rouse(now_ns, LaneId { kind, ..lane }, agenda);
        }
        self.peak_held_bytes = self.peak_held_bytes.max(self.shards.iter().map(Shard::held_bytes).sum());
    }

    /// Bulk is paced to the link, so its lanes are told what this one puts there.
    fn run_express(
        &mut self,
        lane: LaneId,
        context: &mut Context,
        buffer: &mut [u8; MAX_BATCH_BYTES],
    ) -> Option<u64> {
        let next_ns = self.shards[usize::from(lane.shard)].run_express(context, buffer);
        if let Some(wire_bytes) = self.thread(lane).leaving_wire_bytes() {
            let each_bytes = wire_bytes / self.shards.len();
            self.shards.iter_mut().for_each(|shard| shard.yield_link(context.now, each_bytes));
        }
        next_ns
    }

    fn run_bulk(
        &mut self,
        lane: LaneId,
        context: &mut Context,
        buffer: &mut [u8; MAX_BATCH_BYTES],
    ) -> Option<u64> {
        let others = (0..).zip(&self.shards).filter(|&(shard, _)| shard != lane.shard);
        let siblings = others.map(|(_, shard)| shard.load()).sum();
        self.shards[usize::from(lane.shard)].run_bulk(siblings, context, buffer)
    }

    fn lane_for(&self, peer: Host, kind: LaneKind) -> Option<LaneId> {
        let shard = || shard_of(address_of(peer), self.shards.len()) as u8;
        (!self.shards.is_empty()).then(|| LaneId { host: self.host, shard: shard(), kind })
    }

    fn thread(&mut self, lane: LaneId) -> &mut thread::Thread {
        self.shards[usize::from(lane.shard)].thread(lane.kind)
    }

    /// Tells a lane of new work. A busy one finds it by itself.
    fn rouse(&mut self, at_ns: u64, lane: LaneId, agenda: &mut Agenda) {
        if self.thread(lane).is_idle() {
            self.wake_by(at_ns, lane, agenda);
        }
    }

    fn wake_by(&mut self, at_ns: u64, lane: LaneId, agenda: &mut Agenda) {
        let wake_ns = &mut self.thread(lane).wake_ns;
        if wake_ns.is_none_or(|planned_ns| at_ns < planned_ns) {
            *wake_ns = Some(at_ns);
            agenda.add(at_ns, Event::Wake(lane));
        }
    }

    /// Whether the process remembers nothing and holds nothing.
    pub fn is_empty(&self) -> bool {
        self.shards.iter().all(Shard::is_empty)
    }

    /// Adds what all of its processes counted to the run's totals.
    pub fn add_to(&self, counters: &mut Counters) {
        let mut own = self.past_counters.clone();
        self.shards.iter().for_each(|shard| shard.add_counters_to(&mut own));
        counters.kernel_drops += self.socket_drops;
        counters.peak_host_rss_bytes = counters.peak_host_rss_bytes.max(self.peak_held_bytes as u64);
        for (name, _, count) in own.iter() {
            *counters.details.entry(name.into()).or_default() += count;
        }
    }
}
