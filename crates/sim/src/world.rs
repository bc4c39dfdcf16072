//! One run: the hosts, the network between them, and the loop that takes events off the agenda.

use std::collections::BTreeSet;

use lanebreak_proto::MAX_BATCH_BYTES;
use lanebreak_switch::model::Fault as PortFault;
use lanebreak_workload::{
    self as workload, Action, Counters, DEADLINE_NS, Fault, History, Host, Outcome, Payloads, SECOND, US,
    longest_stall_ms,
};

use crate::agenda::{Agenda, Event};
use crate::host::{Chore, Machine, Surroundings};
use crate::network::{Network, Packet};
use crate::recorder::Recorder;
use crate::script::Script;

/// Each host opens its sessions this far apart while warming up, so that none is swamped.
const CONNECT_GAP_NS: u64 = 10 * US;
/// How many events pass between two reports of progress.
const EVENTS_PER_REPORT: usize = 1 << 16;

pub(crate) struct World<'a> {
    machines: Vec<Machine>,
    surroundings: Surroundings<'a>,
    next_row: usize,
    /// The indices of the faults in force.
    active_faults: BTreeSet<u32>,
    /// Where a lane writes what it sends.
    buffer: Box<[u8; MAX_BATCH_BYTES]>,
}

impl<'a> World<'a> {
    pub fn new(script: &'a Script<'a>) -> Self {
        Self::with_payloads(script, Payloads::generate(&script.workload.trace, script.options.seed))
    }

    pub fn with_payloads(script: &'a Script<'a>, payloads: Payloads) -> Self {
        let (network, recorder) = (Network::new(script), Recorder::new(script, payloads));
        Self {
            machines: (0..script.workload.topology.hosts())
                .map(|host| Machine::new(Host(host), script))
                .collect(),
            surroundings: Surroundings { script, agenda: Agenda::default(), network, recorder },
            next_row: 0,
            active_faults: BTreeSet::new(),
            buffer: Box::new([0; MAX_BATCH_BYTES]),
        }
    }

    /// Runs the trace and its faults, until every call has succeeded or has had more than its time.
    pub fn play(&mut self, mut progress: impl FnMut(usize)) {
        let workload = self.surroundings.script.workload;
        self.begin();
        let limit_ns = self.surroundings.recorder.zero_ns + workload.span_ns() + DEADLINE_NS + SECOND;
        for events in 0.. {
            if self.surroundings.recorder.succeeded == workload.trace.len() || !self.step(limit_ns) {
                break;
            }
            if events % EVENTS_PER_REPORT == 0 {
                progress(self.surroundings.recorder.ended);
            }
        }
    }

    /// Runs the trace and all that follows from it. Returns whether the world fell silent within `most_events`.
    pub fn play_until_silent(&mut self, most_events: usize) -> bool {
        self.begin();
        (0..most_events).any(|_| !self.step(u64::MAX))
    }

    /// Warms up if asked to, makes the present the trace's zero, and puts the trace on the agenda.
    fn begin(&mut self) {
        if self.surroundings.script.options.warm {
            self.warm_up();
        }
        let Surroundings { script, agenda, network, recorder } = &mut self.surroundings;
        let zero_ns = agenda.now_ns();
        (recorder.zero_ns, network.zero_ns) = (zero_ns, Some(zero_ns));
        for (index, fault) in (0..).zip(&script.workload.faults) {
            agenda.add(zero_ns + fault.at_ns, Event::FaultBegins(index));
            agenda.add(zero_ns + fault.end_ns(), Event::FaultEnds(index));
        }
        self.expect_next_row();
    }

    fn warm_up(&mut self) {
        let trace = &self.surroundings.script.workload.trace;
        // Each host starts with the one after it, or all would greet host 0 together.
        let mut pairs: Vec<_> =
            trace.iter().map(|row| (row.src, row.dst.0.wrapping_sub(row.src.0))).collect();
        pairs.sort_unstable();
        pairs.dedup();
        self.surroundings.recorder.connecting = pairs.len();
        for pairs in pairs.chunk_by(|a, b| a.0 == b.0) {
            for (turn, &(src, distance)) in (0..).zip(pairs) {
                let peer = Host(src.0.wrapping_add(distance));
                let machine = &mut self.machines[src.index()];
                machine.assign(
                    turn * CONNECT_GAP_NS,
                    Chore::Connect(peer),
                    peer,
                    &mut self.surroundings.agenda,
                );
            }
        }
        while self.surroundings.recorder.connecting > 0 && self.step(u64::MAX) {}
    }

    /// Lets the next thing happen. Returns false if nothing does by `limit_ns`.
    fn step(&mut self, limit_ns: u64) -> bool {
        let Surroundings { agenda, network, .. } = &mut self.surroundings;
        let Some(event) = agenda.next(limit_ns) else { return false };
        match event {
            Event::Arrival(port) => {
                _ = network.handle_arrival(port, agenda).map(|packet| self.deliver(packet))
            }
            Event::Release(held) => {
                _ = network.handle_release(held, agenda).map(|packet| self.deliver(packet))
            }
            Event::Wake(lane) => {
                self.machines[lane.host.index()].wake(lane, &mut self.surroundings, &mut self.buffer)
            }
            Event::Row => self.start_rows(),
            Event::FaultBegins(index) => {
                self.active_faults.insert(index);
                self.enforce(index);
            }
            Event::FaultEnds(index) => {
                self.active_faults.remove(&index);
                self.enforce(index);
            }
        }
        true
    }

    fn deliver(&mut self, packet: Packet) {
        self.machines[packet.cargo.to.index()].receive(packet, &mut self.surroundings.agenda);
    }

    /// Hands over every row that starts now, so that the calls of a step reach their lanes together.
    fn start_rows(&mut self) {
        let Surroundings { script, agenda, recorder, .. } = &mut self.surroundings;
        let (now_ns, trace) = (agenda.now_ns(), &script.workload.trace);
        let rows = &trace[self.next_row..];
        let rows = &rows[..rows.iter().take_while(|row| recorder.zero_ns + row.start_ns == now_ns).count()];
        for step in rows.chunk_by(|a, b| a.step.is_some() && (a.step, a.src) == (b.step, b.src)) {
            let fan_out = step.len().try_into().unwrap_or(u16::MAX);
            for row in step {
                let chore = Chore::Issue { row: self.next_row, fan_out };
                self.machines[row.src.index()].assign(now_ns, chore, row.dst, agenda);
                self.next_row += 1;
            }
        }
        self.expect_next_row();
    }

    fn expect_next_row(&mut self) {
        let Surroundings { script, agenda, recorder, .. } = &mut self.surroundings;
        if let Some(row) = script.workload.trace.get(self.next_row) {
            agenda.add(recorder.zero_ns + row.start_ns, Event::Row);
        }
    }

    /// Brings the targets of a fault that has just begun or ended into line with all the faults in force.
    fn enforce(&mut self, index: u32) {
        let Surroundings { script, agenda, network, .. } = &mut self.surroundings;
        let (faults, topology) = (&script.workload.faults, &script.workload.topology);
        let Fault { action, target, .. } = faults[index as usize];
        for number in target.numbers(action, topology) {
            let active = self.active_faults.iter().map(|&index| &faults[index as usize]);
            let alike = active.filter(|fault| {
                fault.action == action && fault.target.numbers(action, topology).contains(&number)
            });
            let percent =
                alike.map(|fault| if action.is_outage() { 100.0 } else { fault.percent }).fold(0.0, f64::max);
            let (host, in_force) = (Host(number), percent > 0.0);
            match action {
                Action::Kill => self.machines[host.index()].set_dead(in_force, script),
                Action::Pause => self.machines[host.index()].set_paused(in_force, agenda),
                Action::KillSwitch => network.set_switch(number, in_force),
                Action::Isolate => network.set_fault(host, PortFault::Isolate, percent),
                Action::Loss => network.set_fault(host, PortFault::Loss, percent),
                Action::Duplicate => network.set_fault(host, PortFault::Duplicate, percent),
                Action::Reorder => network.set_fault(host, PortFault::Reorder, percent),
                Action::Corrupt => network.set_fault(host, PortFault::Corrupt, percent),
            }
        }
    }

    /// What happened, and the hosts as it left them.
    pub fn into_history(self) -> (History, Vec<Machine>) {
        let Surroundings { script, agenda, network, recorder } = self.surroundings;
        let (workload, Recorder { mut calls, executions, stalls, .. }) = (script.workload, recorder);
        let events = Vec::from_iter(workload.faults.iter().map(|fault| workload::Event {
            action: fault.action,
            target: fault.target,
            began_ns: fault.at_ns,
            ended_ns: fault.end_ns(),
        }));
        for (row, call) in
            workload.trace.iter().zip(&mut calls).filter(|(_, call)| call.outcome == Outcome::Hung)
        {
            let kills =
                events.iter().filter(|event| event.action == Action::Kill && event.began_ns >= row.start_ns);
            if kills
                .flat_map(|kill| kill.target.hosts(kill.action, &workload.topology))
                .any(|host| host == row.src)
            {
                call.outcome = Outcome::CallerDown;
            }
        }

        let longest_stall_ms = Some(longest_stall_ms(&workload.topology, &events, stalls));
        let mut counters = Counters { longest_stall_ms, ..Counters::default() };
        counters.details.insert("simulated_events".into(), agenda.events());
        self.machines.iter().for_each(|machine| machine.add_to(&mut counters));
        let ports = network.into_samples(&mut counters);
        (History { setup: script.setup(), calls, executions, events, counters, ports }, self.machines)
    }
}
