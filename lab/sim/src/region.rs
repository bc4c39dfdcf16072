//! Some racks with a clock of their own: their hosts, their ports, and the loop that takes events off their agenda.

use std::collections::BTreeSet;
use std::ops::Range;

use lanebreak_switch::model::Fault as PortFault;
use lanebreak_workload::{Action, Fault, Host, Payloads, US};

use crate::agenda::{Agenda, Event};
use crate::host::{Machine, Scratch, Surroundings, Task};
use crate::network::{Network, Packet, split};
use crate::recorder::Recorder;
use crate::script::Script;

/// Each host opens its sessions this far apart while warming up, so that none is swamped.
const CONNECT_GAP_NS: u64 = 10 * US;

pub(crate) struct Region<'a> {
    pub machines: Vec<Machine>,
    pub surroundings: Surroundings<'a>,
    first_host: usize,
    /// The numbers of the rows that its hosts issue, and how many of them have started.
    rows: Vec<usize>,
    started: usize,
    /// The indices of the faults in force.
    active_faults: BTreeSet<u32>,
    scratch: Scratch,
}

impl<'a> Region<'a> {
    pub fn new(script: &'a Script<'a>, racks: Range<u32>, rows: Vec<usize>, payloads: Payloads) -> Self {
        let topology = &script.workload.topology;
        let hosts = racks.start * topology.hosts_per_rack..racks.end * topology.hosts_per_rack;
        let (network, recorder) = (Network::new(script, racks), Recorder::new(script, payloads));
        Self {
            first_host: hosts.start as usize,
            machines: hosts.map(|host| Machine::new(Host(host), script)).collect(),
            surroundings: Surroundings { script, agenda: Agenda::default(), network, recorder },
            rows,
            started: 0,
            active_faults: BTreeSet::new(),
            scratch: Scratch::default(),
        }
    }

    /// Has each host open a session with all that it will call.
    pub fn begin_warming(&mut self) {
        let Surroundings { script, agenda, recorder, .. } = &mut self.surroundings;
        let rows = self.rows.iter().map(|&row| &script.workload.trace[row]);
        // Each host starts with the one after it, or all would send hellos to host 0 together.
        let pairs =
            rows.flat_map(|row| row.servers().map(|server| (row.src, server.0.wrapping_sub(row.src.0))));
        let mut pairs = Vec::from_iter(pairs);
        pairs.sort_unstable();
        pairs.dedup();
        recorder.connecting = pairs.len();
        for pairs in pairs.chunk_by(|a, b| a.0 == b.0) {
            for (turn, &(src, distance)) in (0..).zip(pairs) {
                let (peer, machine) =
                    (Host(src.0.wrapping_add(distance)), &mut self.machines[src.index() - self.first_host]);
                machine.assign(turn * CONNECT_GAP_NS, Task::Connect(peer), agenda);
            }
        }
    }

    /// Puts the trace and its faults on the agenda.
    pub fn begin_trace(&mut self, zero_ns: u64) {
        let Surroundings { script, agenda, network, recorder } = &mut self.surroundings;
        (recorder.zero_ns, network.zero_ns) = (zero_ns, Some(zero_ns));
        for (index, fault) in (0..).zip(&script.workload.faults) {
            agenda.add(zero_ns + fault.at_ns, Event::FaultBegins(index));
            agenda.add(zero_ns + fault.end_ns(), Event::FaultEnds(index));
        }
        self.expect_next_row();
    }

    /// Lets the next thing happen. Returns false if nothing does by `limit_ns`.
    pub fn step(&mut self, limit_ns: u64) -> bool {
        let Surroundings { agenda, network, .. } = &mut self.surroundings;
        let Some(event) = agenda.next(limit_ns) else { return false };
        match event {
            Event::Arrival(port) => {
                _ = network.handle_arrival(port, agenda).map(|packet| self.deliver(packet))
            }
            Event::Release(held) => {
                _ = network.handle_release(held, agenda).map(|packet| self.deliver(packet))
            }
            Event::Wake(thread) => {
                let machine = &mut self.machines[thread.host.index() - self.first_host];
                machine.wake(thread, &mut self.surroundings, &mut self.scratch)
            }
            Event::Stream(stream) => network.handle_stream(stream, agenda),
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
        let machine = &mut self.machines[packet.cargo.to.index() - self.first_host];
        split(packet).for_each(|packet| machine.receive(packet, &mut self.surroundings.agenda));
    }

    /// Hands over every row that starts now, a step at a time.
    fn start_rows(&mut self) {
        let Surroundings { script, agenda, recorder, .. } = &mut self.surroundings;
        let (now_ns, trace, rows) = (agenda.now_ns(), &script.workload.trace, &self.rows[self.started..]);
        let due = rows.iter().take_while(|&&row| recorder.zero_ns + trace[row].start_ns == now_ns).count();
        let step_of = |row: usize| trace[row].step.map(|step| (step, trace[row].src));
        for step in rows[..due].chunk_by(|&a, &b| step_of(a).is_some() && step_of(a) == step_of(b)) {
            let machine = &mut self.machines[trace[step[0]].src.index() - self.first_host];
            machine.assign(now_ns, Task::Issue(step.to_vec()), agenda);
        }
        self.started += due;
        self.expect_next_row();
    }

    fn expect_next_row(&mut self) {
        let Surroundings { script, agenda, recorder, .. } = &mut self.surroundings;
        if let Some(&row) = self.rows.get(self.started) {
            agenda.add(recorder.zero_ns + script.workload.trace[row].start_ns, Event::Row);
        }
    }

    /// Brings the targets of a fault that has just begun or ended into line with all the faults in force.
    fn enforce(&mut self, index: u32) {
        let Surroundings { script, agenda, network, recorder } = &mut self.surroundings;
        let (faults, topology) = (&script.workload.faults, &script.workload.topology);
        let Fault { action, target, .. } = faults[index as usize];
        let own_hosts = self.first_host..self.first_host + self.machines.len();
        let concerns_us = |&number: &u32| action.hits_racks() || own_hosts.contains(&(number as usize));
        for number in target.numbers(action, topology).filter(concerns_us) {
            let active = self.active_faults.iter().map(|&index| &faults[index as usize]);
            let alike = active.filter(|fault| {
                fault.action == action && fault.target.numbers(action, topology).contains(&number)
            });
            let value =
                alike.map(|fault| if action.is_outage() { 100.0 } else { fault.value }).fold(0.0, f64::max);
            let (host, in_force) = (Host(number), value > 0.0);
            match action {
                Action::Kill => {
                    let machine = &mut self.machines[host.index() - self.first_host];
                    if in_force && script.says_goodbye {
                        machine.close(script, agenda, network, recorder, &mut self.scratch);
                    }
                    machine.set_dead(in_force, script);
                }
                Action::Pause => self.machines[host.index() - self.first_host].set_paused(in_force, agenda),
                Action::KillSwitch => network.set_switch(number, in_force),
                Action::Isolate => network.set_fault(host, PortFault::Isolate, value),
                Action::Loss => network.set_fault(host, PortFault::Loss, value),
                Action::Duplicate => network.set_fault(host, PortFault::Duplicate, value),
                Action::Reorder => network.set_fault(host, PortFault::Reorder, value),
                Action::Corrupt => network.set_fault(host, PortFault::Corrupt, value),
                Action::Busy => self.machines[host.index() - self.first_host].set_busy(value),
                Action::Quota => {
                    self.machines[host.index() - self.first_host].set_quota(value, agenda.now_ns())
                }
                Action::Jitter => network.set_jitter(host, (value * US as f64) as u64),
                Action::PathLoss => network.set_path_loss(number, value),
                Action::Neighbour => network.set_neighbours(host, value as usize, agenda),
            }
        }
    }
}
