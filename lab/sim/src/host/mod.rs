//! A host: a machine on which one process at a time runs the protocol's lanes.
//!
//! As in the library, each peer belongs to one express thread, by its address, and each long message to one bulk
//! thread, by its tag. A kill drops the process with all that it knew; a pause stops it and its sockets fill.
//! A plain host also has a [`Processor`], which makes its threads late, and a thread for its [`Application`].

mod application;
mod bulk;
mod costs;
mod express;
mod memory;
mod processor;
mod shard;
mod thread;

use std::net::SocketAddr;

use lanebreak_proto::{self as proto, MAX_BATCH_BYTES, Time};
use lanebreak_udp::shard_of;
use lanebreak_workload::{Counters, Host, SECOND};

use self::application::{Application, Task};
use self::costs::WAKE_UP_NS;
pub(crate) use self::express::Chore;
use self::processor::{Processor, Schedule};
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
    processor: Option<&'c mut Processor>,
}

/// A tuned host has no processor: each of its threads has a core to itself, and never sleeps.
impl Context<'_, '_> {
    fn is_plain(&self) -> bool {
        self.processor.is_some()
    }

    fn delay(&mut self, thread: &mut Schedule) -> Option<u64> {
        self.processor.as_mut()?.delay(thread, self.now_ns)
    }

    fn spend(&mut self, thread: &mut Schedule, work_ns: u64) -> u64 {
        let now_ns = self.now_ns;
        self.processor.as_mut().map_or(now_ns + work_ns, |processor| processor.spend(thread, now_ns, work_ns))
    }

    fn rest(&self, thread: &mut Schedule, poll_ns: u64) {
        self.processor.iter().for_each(|processor| processor.rest(thread, self.now_ns, poll_ns));
    }
}

pub(crate) struct Machine {
    host: Host,
    /// The process. Empty while it is dead.
    shards: Vec<Shard>,
    application: Application,
    processor: Option<Processor>,
    express_threads: usize,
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
        let seed = script.options.seed.rotate_left(32) ^ u64::from(host.0);
        let processor = || Processor::new(script.workload.topology.host_cores as usize, seed);
        Self {
            application: Application::default(),
            processor: script.hosts[host.index()].is_plain.then(processor),
            host,
            shards: Shard::process(host, 0, script),
            express_threads: script.hosts[host.index()].lane_threads(&script.workload.topology) as usize,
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
            Shard::add_counters(&std::mem::take(&mut self.shards), &mut self.past_counters);
            self.application = Application::default();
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
            self.rouse_application(agenda.now_ns(), agenda);
        }
    }

    /// Other threads want `percent` of each core.
    pub fn set_busy(&mut self, percent: f64) {
        self.processor.as_mut().expect("a host that is ever busy is plain").busy_share = percent / 100.0;
    }

    /// Has the application do something about `peer` at `at_ns`, unless the host is dead.
    pub fn assign(&mut self, at_ns: u64, chore: Chore, peer: Host, agenda: &mut Agenda) {
        if self.processor.is_none() {
            self.post(at_ns, chore, peer, agenda);
        } else if !self.shards.is_empty() {
            self.application.add(at_ns, Task::Post(peer, chore));
            self.rouse_application(at_ns, agenda);
        }
    }

    /// Has the lane that deals with `peer` do something at `at_ns`, unless the host is dead.
    fn post(&mut self, at_ns: u64, chore: Chore, peer: Host, agenda: &mut Agenda) {
        if let Some(lane) = self.lane_for(peer, LaneKind::Express) {
            self.shards[usize::from(lane.shard)].assign(at_ns, chore);
            self.rouse(at_ns.max(agenda.now_ns()), lane, agenda);
        }
    }

    pub fn receive(&mut self, packet: Packet, agenda: &mut Agenda) {
        let Some(mut lane) = self.lane_for(packet.cargo.from, packet.cargo.lane) else { return };
        if lane.kind == LaneKind::Bulk {
            lane.shard = proto::partition_of(packet.cargo.bytes(), self.shards.len()) as u8;
        }
        let (capacity_bytes, is_plain) = (self.socket_bytes, self.processor.is_some());
        match self.thread(lane).offer(packet, agenda.now_ns(), capacity_bytes, is_plain) {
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
        let now_ns = surroundings.agenda.now_ns();
        if self.shards.is_empty() || !is_due(&mut self.thread(lane).wake_ns, now_ns) || self.is_paused {
            return;
        }
        let mut processor = self.processor.take();
        let context = &mut self.context(surroundings, processor.as_mut());
        let next_ns = match lane.kind {
            LaneKind::Express => self.run_express(lane, context, buffer),
            LaneKind::Bulk => self.run_bulk(lane, context, buffer),
        };
        let (others, tasks) = (self.carry_handoffs(lane), self.shards[usize::from(lane.shard)].take_tasks());
        let has_tasks = !tasks.is_empty();
        tasks.into_iter().for_each(|task| self.application.add(now_ns, task));
        let sleepers = others.iter().filter(|&&other| self.thread(other).schedule.is_asleep(now_ns)).count()
            as u64
            + u64::from(has_tasks && self.application.schedule.is_asleep(now_ns));
        if sleepers > 0 {
            context.spend(&mut self.thread(lane).schedule, sleepers * WAKE_UP_NS);
        }
        self.processor = processor;

        let agenda = &mut surroundings.agenda;
        if let Some(at_ns) = next_ns {
            self.wake_by(at_ns, lane, agenda);
        }
        for other in others {
            self.rouse(now_ns, other, agenda);
        }
        if has_tasks {
            self.rouse_application(now_ns, agenda);
        }
        self.peak_held_bytes = self.peak_held_bytes.max(Shard::held_bytes(&self.shards));
    }

    /// Runs a plain host's application, unless this wake has been superseded.
    pub fn run_tasks(&mut self, surroundings: &mut Surroundings) {
        let now_ns = surroundings.agenda.now_ns();
        if !is_due(&mut self.application.wake_ns, now_ns) || self.is_paused {
            return;
        }
        let mut processor = self.processor.take();
        let context = &mut self.context(surroundings, processor.as_mut());
        let posted = std::mem::take(&mut self.application.posted);
        let lane = posted.first().and_then(|&(_, peer, _)| self.lane_for(peer, LaneKind::Express));
        if lane.is_some_and(|lane| self.thread(lane).schedule.is_asleep(now_ns)) {
            context.spend(&mut self.application.schedule, WAKE_UP_NS);
        }
        posted.into_iter().for_each(|(due_ns, peer, chore)| self.post(due_ns, chore, peer, context.agenda));
        let next_ns = context.delay(&mut self.application.schedule).or_else(|| self.application.run(context));
        self.processor = processor;
        if let Some(at_ns) = next_ns {
            self.rouse_application(at_ns, &mut surroundings.agenda);
        }
    }

    fn context<'c, 'a>(
        &self,
        Surroundings { script, agenda, network, recorder }: &'c mut Surroundings<'a>,
        processor: Option<&'c mut Processor>,
    ) -> Context<'c, 'a> {
        let Self { host, incarnation, running_since_ns, .. } = *self;
        let (clock, now_ns) = (script.hosts[host.index()].clock, agenda.now_ns());
        let now = clock.read(now_ns);
        Context {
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
            processor,
        }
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
            self.shards[0].bulk.common.egress.handle_express_traffic(context.now, wire_bytes);
        }
        next_ns
    }

    fn run_bulk(
        &mut self,
        lane: LaneId,
        context: &mut Context,
        buffer: &mut [u8; MAX_BATCH_BYTES],
    ) -> Option<u64> {
        let next_ns = self.shards[usize::from(lane.shard)].run_bulk(context, buffer);
        if std::mem::take(&mut self.shards[usize::from(lane.shard)].bulk.had_news) {
            (0..)
                .zip(&mut self.shards)
                .for_each(|(index, shard)| shard.bulk.keeps_timer = index == lane.shard);
        }
        next_ns
    }

    /// Carries over what a lane that has just run has left for others, and names them.
    fn carry_handoffs(&mut self, from: LaneId) -> Vec<LaneId> {
        let (own, mut others) = (usize::from(from.shard), Vec::new());
        while let Some(order) =
            self.shards[own].express.to_bulk.pop_front().or_else(|| self.shards[own].bulk.refusals.pop())
        {
            let shard = order.partition(self.shards.len());
            self.shards[shard].bulk.orders.push_back(order);
            others.push(LaneId { shard: shard as u8, kind: LaneKind::Bulk, ..from });
        }
        while let Some(report) = self.shards[own].bulk.to_express.pop_front() {
            let shard = self.express_shard(report.peer);
            self.shards[usize::from(shard)].express.from_bulk.push_back(report);
            others.push(LaneId { shard, kind: LaneKind::Express, ..from });
        }
        others.sort_unstable();
        others.dedup();
        others
    }

    fn express_shard(&self, peer: SocketAddr) -> u8 {
        shard_of(peer, self.express_threads) as u8
    }

    fn lane_for(&self, peer: Host, kind: LaneKind) -> Option<LaneId> {
        let shard = || self.express_shard(address_of(peer));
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
        let thread = self.thread(lane);
        plan(&mut thread.wake_ns, at_ns.max(thread.schedule.ready_ns), Event::Wake(lane), agenda);
    }

    fn rouse_application(&mut self, at_ns: u64, agenda: &mut Agenda) {
        if self.processor.is_some() {
            let Application { wake_ns, schedule, .. } = &mut self.application;
            plan(wake_ns, at_ns.max(schedule.ready_ns), Event::Tasks(self.host), agenda);
        }
    }

    /// Whether the process remembers nothing and holds nothing.
    pub fn is_empty(&self) -> bool {
        self.shards.iter().all(Shard::is_empty)
    }

    /// Adds what all of its processes counted to the run's totals.
    pub fn add_to(&self, counters: &mut Counters) {
        let mut own = self.past_counters.clone();
        Shard::add_counters(&self.shards, &mut own);
        if let Some(processor) = &self.processor {
            *counters.host_cpu_s.get_or_insert(0.0) += processor.spent_ns as f64 / SECOND as f64;
        }
        counters.kernel_drops += self.socket_drops;
        counters.peak_host_rss_bytes = counters.peak_host_rss_bytes.max(self.peak_held_bytes as u64);
        for (name, _, count) in own.iter() {
            *counters.details.entry(name.into()).or_default() += count;
        }
    }
}

/// Brings a thread's next wake forward to `at_ns`. The event that was on the agenda stays there, and no longer counts.
fn plan(wake_ns: &mut Option<u64>, at_ns: u64, event: Event, agenda: &mut Agenda) {
    if wake_ns.is_none_or(|planned_ns| at_ns < planned_ns) {
        *wake_ns = Some(at_ns);
        agenda.add(at_ns, event);
    }
}

fn is_due(wake_ns: &mut Option<u64>, now_ns: u64) -> bool {
    wake_ns.take_if(|at_ns| *at_ns == now_ns).is_some()
}
