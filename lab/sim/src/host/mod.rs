//! A host: a machine on which one [`Process`] at a time runs the protocol's lanes.
//!
//! A kill drops the process with all that it knew; a pause stops it and its sockets fill. A plain host also has a
//! [`Processor`], which makes its threads late.

mod application;
mod bulk;
mod costs;
mod express;
pub(crate) mod link;
mod memory;
mod partition;
mod process;
mod processor;
mod socket;
mod thread;

use std::sync::{Arc, Mutex};

use lanebreak_proto::{self as proto, MAX_BATCH_BYTES, Sends, Time};
use lanebreak_workload::{Counters, Host, Quota, SECOND};

pub(crate) use self::application::Task;
use self::costs::WAKE_UP_NS;
use self::process::Process;
use self::processor::{Processor, Schedule};
pub(crate) use self::thread::ThreadId;
use crate::agenda::Agenda;
use crate::network::{Batch, LaneKind, Network, Packet};
use crate::recorder::Recorder;
use crate::script::{Clock, Script};

/// All of the world that is not a host.
pub(crate) struct Surroundings<'a> {
    pub script: &'a Script<'a>,
    pub agenda: Agenda,
    pub network: Network<'a>,
    pub recorder: Recorder<'a>,
}

/// Where lanes write what they send. One thread runs at a time, so the hosts of a region share it.
pub(crate) struct Scratch {
    buffer: Box<[u8; MAX_BATCH_BYTES]>,
    sends: Option<Sends>,
}

impl Default for Scratch {
    fn default() -> Self {
        Self { buffer: Box::new([0; MAX_BATCH_BYTES]), sends: Some(Sends::default()) }
    }
}

/// What a thread knows and may touch while it runs.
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
    buffer: &'c mut [u8; MAX_BATCH_BYTES],
    sends: &'c mut Option<Sends>,
}

/// A tuned host has no processor: each of its threads has a core to itself, and never sleeps.
impl Context<'_, '_> {
    fn is_plain(&self) -> bool {
        self.processor.is_some()
    }

    fn has_other_cores(&self) -> bool {
        !self.is_plain() || self.script.workload.topology.host_cores > 1
    }

    fn if_plain(&self, work_ns: u64) -> u64 {
        if self.is_plain() { work_ns } else { 0 }
    }

    /// What one batch costs, which on a plain host is `plain_ns` more.
    fn batch_ns(&self, plain_ns: u64) -> u64 {
        self.script.workload.topology.packet_cost_ns + self.if_plain(plain_ns)
    }

    fn delay(&mut self, thread: &mut Schedule) -> Option<u64> {
        self.processor.as_mut()?.delay(thread, self.now_ns)
    }

    fn spend(&mut self, thread: &mut Schedule, work_ns: u64) -> u64 {
        let now_ns = self.now_ns;
        self.processor.as_mut().map_or(now_ns + work_ns, |processor| processor.spend(thread, now_ns, work_ns))
    }
}

pub(crate) struct Machine {
    host: Host,
    /// `None` while it is dead.
    process: Option<Process>,
    processor: Option<Processor>,
    /// What passes from each process to the next.
    memory: Arc<Mutex<Vec<u64>>>,
    incarnation: u32,
    is_paused: bool,
    running_since_ns: u64,
    /// Of the processes that have died.
    past_counters: proto::Counters,
    socket_drops: u64,
    peak_held_bytes: usize,
}

impl Machine {
    pub fn new(host: Host, script: &Script) -> Self {
        let seed = script.options.seed.rotate_left(32) ^ u64::from(host.0);
        let topology = &script.workload.topology;
        let processor = || {
            let mut processor = Processor::new(topology.host_cores as usize, seed);
            processor.is_crowded = topology.crowded_cores;
            processor
        };
        let memory = Arc::<Mutex<Vec<u64>>>::default();
        Self {
            host,
            process: Some(Process::new(host, 0, memory.clone(), script)),
            memory,
            processor: script.hosts[host.index()].is_plain.then(processor),
            incarnation: 0,
            is_paused: false,
            running_since_ns: 0,
            past_counters: proto::Counters::default(),
            socket_drops: 0,
            peak_held_bytes: 0,
        }
    }

    pub fn set_dead(&mut self, is_dead: bool, script: &Script) {
        if is_dead {
            self.process.take().inspect(|process| process.add_counters(&mut self.past_counters));
        } else if self.process.is_none() {
            self.incarnation += 1;
            if script.options.no_watermarks {
                self.memory = Arc::default();
            }
            self.process = Some(Process::new(self.host, self.incarnation, self.memory.clone(), script));
        }
    }

    /// Ends the process's own calls and sends its goodbyes, at no cost. It is killed next.
    pub fn close(
        &mut self,
        script: &Script,
        agenda: &mut Agenda,
        network: &mut Network,
        recorder: &mut Recorder,
        scratch: &mut Scratch,
    ) {
        let Some(process) = self.process.as_mut().filter(|_| !self.is_paused) else { return };
        let now_ns = agenda.now_ns();
        let now = script.hosts[self.host.index()].clock.read(now_ns);
        for protocol in process.express.partitions.iter_mut().map(|partition| &mut partition.protocol) {
            protocol.close(now);
            assert_eq!(
                protocol.unfinished_calls(),
                protocol.unfinished_requests(),
                "a call outlasts a close"
            );
            while let Some(event) = protocol.poll_event() {
                if let proto::Event::Ended(Some(row), result, _) = event {
                    recorder.end(now_ns, row, result);
                }
            }
            while let Some(transmit) = protocol.poll_transmit(now, &mut scratch.buffer) {
                network
                    .send(&Batch::new(self.host, LaneKind::Express, transmit, &scratch.buffer[..]), agenda);
            }
        }
    }

    pub fn set_paused(&mut self, is_paused: bool, agenda: &mut Agenda) {
        if std::mem::replace(&mut self.is_paused, is_paused) && !is_paused {
            self.running_since_ns = agenda.now_ns();
            self.process
                .iter_mut()
                .flat_map(Process::threads)
                .for_each(|thread| _ = thread.wake_by(0, agenda));
        }
    }

    /// Other threads want `percent` of each core.
    pub fn set_busy(&mut self, percent: f64) {
        self.processor.as_mut().expect("a host that is ever busy is plain").busy_share = percent / 100.0;
    }

    /// Limits the host to `percent` of one core. 0 ends the limit.
    pub fn set_quota(&mut self, percent: f64, now_ns: u64) {
        let processor = self.processor.as_mut().expect("a host that ever has a quota is plain");
        processor.quota = Quota::new(percent, now_ns, processor.spent_ns);
    }

    /// Has the application do something at `at_ns`, unless the host is dead.
    pub fn assign(&mut self, at_ns: u64, task: Task, agenda: &mut Agenda) {
        if let Some(process) = &mut self.process {
            process.express.application.add(at_ns, task);
            process.rouse_express(agenda);
        }
    }

    pub fn receive(&mut self, packet: Packet, agenda: &mut Agenda) {
        if let Some(process) = &mut self.process {
            self.socket_drops += u64::from(!process.receive(packet, agenda));
        }
    }

    /// Runs a thread, unless this wake has been superseded.
    pub fn wake(&mut self, id: ThreadId, surroundings: &mut Surroundings, scratch: &mut Scratch) {
        let Surroundings { script, agenda, network, recorder } = surroundings;
        let (clock, now_ns) = (script.hosts[self.host.index()].clock, agenda.now_ns());
        let Some(process) = &mut self.process else { return };
        if !process.thread(id).take_wake(now_ns) || self.is_paused {
            return;
        }
        let context = &mut Context {
            host: self.host,
            incarnation: self.incarnation,
            clock,
            now_ns,
            now: clock.read(now_ns),
            running_since_ns: self.running_since_ns,
            script,
            agenda,
            network,
            recorder,
            processor: self.processor.as_mut(),
            buffer: &mut scratch.buffer,
            sends: &mut scratch.sends,
        };
        let (next_ns, woken) = process.run(id, context);
        if woken > 0 {
            context.spend(&mut process.thread(id).schedule, woken * WAKE_UP_NS);
        }
        if let Some(at_ns) = next_ns {
            process.thread(id).wake_by(at_ns, agenda);
        }
        self.peak_held_bytes = self.peak_held_bytes.max(process.held_bytes());
    }

    /// Whether the process remembers nothing and holds nothing.
    pub fn is_empty(&self) -> bool {
        self.process.iter().all(Process::is_empty)
    }

    /// Adds what all of its processes counted to the run's totals.
    pub fn add_to(&self, counters: &mut Counters) {
        let mut own = self.past_counters.clone();
        self.process.iter().for_each(|process| process.add_counters(&mut own));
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
