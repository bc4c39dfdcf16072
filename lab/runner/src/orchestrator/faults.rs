//! Inflicts the faults, and notes when each really began and ended. An event's span always covers its effect:
//! its beginning is read off the clock before acting, and its end afterwards.
//!
//! Faults may overlap. A host is down, or paused, while any fault says so, and of several values for
//! one action the largest holds.

use std::io;
use std::ops::Range;

use lanebreak_workload::{Action, Event, Fault, Topology, Workload};

use super::cluster::Cluster;
use crate::clock::TraceClock;

pub struct Faults<'a> {
    topology: &'a Topology,
    planned: &'a [Fault],
    clock: TraceClock,
    /// One for each fault that has begun, in the same order.
    events: Vec<Event>,
    /// The numbers of those that have not ended.
    active: Vec<usize>,
}

impl<'a> Faults<'a> {
    pub fn new(workload: &'a Workload, clock: TraceClock) -> Self {
        Self {
            topology: &workload.topology,
            planned: &workload.faults,
            clock,
            events: vec![],
            active: vec![],
        }
    }

    /// When [`Self::advance`] next has something to do, if ever.
    pub fn next_ns(&self) -> Option<u64> {
        let next_begin = self.planned.get(self.events.len()).map(|fault| fault.at_ns);
        self.active.iter().map(|&number| self.planned[number].end_ns()).chain(next_begin).min()
    }

    /// Begins the faults that are due, and ends those that are due and can be.
    pub fn advance(&mut self, cluster: &mut Cluster) -> io::Result<()> {
        let now_ns = self.clock.now_ns();
        for number in self.active.clone() {
            if self.planned[number].end_ns() <= now_ns {
                self.try_to_end(number, cluster)?;
            }
        }
        while let Some(fault) = self.planned.get(self.events.len()).filter(|fault| fault.at_ns <= now_ns) {
            self.begin(fault, cluster)?;
        }
        Ok(())
    }

    /// The run is over: what is still in force lasted until now.
    pub fn into_events(mut self) -> Vec<Event> {
        self.active.iter().for_each(|&number| self.events[number].ended_ns = self.clock.now_ns());
        self.events
    }

    fn begin(&mut self, fault: &Fault, cluster: &mut Cluster) -> io::Result<()> {
        let began_ns = self.clock.now_ns();
        self.active.push(self.events.len());
        self.events.push(Event { action: fault.action, target: fault.target, began_ns, ended_ns: began_ns });
        let targets = self.targets(fault);
        match fault.action {
            Action::Kill => targets.for_each(|host| cluster.hosts[host].kill()),
            Action::KillSwitch => targets.for_each(|rack| cluster.rack.switches()[rack].kill()),
            Action::Pause => targets.for_each(|host| cluster.hosts[host].set_paused(true)),
            _ => self.hinder(fault, cluster)?,
        }
        Ok(())
    }

    /// A kill cannot end before the new process is ready. Until then the fault stays active.
    fn try_to_end(&mut self, number: usize, cluster: &mut Cluster) -> io::Result<()> {
        let fault = &self.planned[number];
        self.active.retain(|&other| other != number);
        let released: Vec<usize> = self
            .targets(fault)
            .filter(|&target| self.in_force(fault.action, target).next().is_none())
            .collect();
        let ended_ns = match fault.action {
            Action::Kill => self.admit(&released, cluster),
            Action::KillSwitch => {
                let revive =
                    |all: bool, &rack: &usize| cluster.rack.switches()[rack].revive().map(|back| all && back);
                released.iter().try_fold(true, revive)?.then(|| self.clock.now_ns())
            }
            Action::Pause => {
                released.iter().for_each(|&host| cluster.hosts[host].set_paused(false));
                Some(self.clock.now_ns())
            }
            _ => {
                self.hinder(fault, cluster)?;
                Some(self.clock.now_ns())
            }
        };
        match ended_ns {
            Some(ended_ns) => self.events[number].ended_ns = ended_ns,
            None => self.active.push(number),
        }
        Ok(())
    }

    /// Brings these hosts back at one moment, if all are ready, and returns that moment.
    fn admit(&self, hosts: &[usize], cluster: &mut Cluster) -> Option<u64> {
        let now_ns =
            hosts.iter().all(|&host| cluster.hosts[host].can_admit()).then(|| self.clock.now_ns())?;
        hosts.iter().for_each(|&host| cluster.hosts[host].admit(now_ns));
        Some(now_ns)
    }

    /// Has each of `fault`'s targets suffer its action by the largest value that is now in force, if any.
    fn hinder(&self, fault: &Fault, cluster: &mut Cluster) -> io::Result<()> {
        let action = fault.action;
        let value = |fault: &Fault| if action == Action::Isolate { 100.0 } else { fault.value };
        let largest = |target| (target, self.in_force(action, target).map(value).fold(0.0, f64::max));
        let values = Vec::from_iter(self.targets(fault).map(largest));
        match action {
            Action::Busy => cluster.busy.set(&values),
            Action::Quota => {
                values.iter().for_each(|&(host, percent)| cluster.hosts[host].set_quota(percent))
            }
            Action::Neighbour => cluster.neighbours.set(&values),
            Action::PathLoss => cluster.rack.set_path_loss(&values)?,
            _ => cluster.rack.set_ports(action, &values)?,
        }
        Ok(())
    }

    fn in_force(&self, action: Action, target: usize) -> impl Iterator<Item = &Fault> {
        let active = self.active.iter().map(|&number| &self.planned[number]);
        active.filter(move |fault| fault.action == action && self.targets(fault).contains(&target))
    }

    fn targets(&self, fault: &Fault) -> Range<usize> {
        let numbers = fault.target.numbers(fault.action, self.topology);
        numbers.start as usize..numbers.end as usize
    }
}
