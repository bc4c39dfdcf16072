//! All the processes of a run, and the threads that hinder them. Dropping this kills the processes and waits for them.

use std::fs::File;
use std::io::{self, Read};

use lanebreak_workload::{Action, Workload};
use rustix::process::Signal;

use super::Options;
use super::busy::BusyCores;
use super::hosts::HostProcess;
use super::neighbours::Neighbours;
use super::rack::Rack;
use super::switches::Switch;
use crate::child::Surroundings;
use crate::host::{HostPlan, Timing};
use crate::ledger::{Ledger, Stage};
use crate::placement::{Load, Placement};
use crate::socket_limit;

pub struct Cluster {
    pub ledger: &'static Ledger,
    pub hosts: Vec<HostProcess>,
    pub rack: Rack,
    pub busy: BusyCores,
    pub neighbours: Neighbours,
    ledger_file: File,
    surroundings: Surroundings,
}

impl Cluster {
    /// Starts the rack. The hosts follow one by one, in [`Self::spawn_one_host`].
    pub fn new(
        workload: &Workload,
        options: &Options,
        load: &Load,
        placement: &Placement,
    ) -> io::Result<Self> {
        let ledger_file = Ledger::create(workload, options.seed)?;
        let ledger = Ledger::open(&ledger_file)?;
        let rack = Rack::start(workload, options, load, placement)?;
        let (network, socket_buffer_bytes) = (rack.network(), workload.topology.socket_buffer_bytes);
        for namespace in rack.namespaces() {
            namespace.within(|| socket_limit::impose_on_tcp(socket_buffer_bytes))?;
        }

        let mut secret = [0; 32];
        File::open("/dev/urandom")?.read_exact(&mut secret)?;
        let timing = Timing::of(workload);
        let hosts = ledger.pages.iter().map(|page| {
            let host = page.host.index();
            let plan = HostPlan {
                host: page.host.0,
                incarnation: 0,
                transport: options.transport.clone(),
                warm: options.warm,
                fail_fast: options.fail_fast,
                link_rate_known: workload.topology.link_rate_known,
                private_memory: workload.topology.private_memory,
                network: network.clone(),
                secret,
                pool: placement.host_pool(host).clone(),
                checker: placement.checkers().clone(),
                tuned: placement.tuned(host, load),
                timing: timing.clone(),
            };
            HostProcess::new(plan, page)
        });
        let hosts = Vec::from_iter(hosts);
        let busy_faults = workload.faults.iter().filter(|fault| fault.action == Action::Busy);
        let busy_hosts = busy_faults.flat_map(|fault| fault.target.hosts(fault.action, &workload.topology));
        Ok(Self {
            ledger,
            busy: BusyCores::start(busy_hosts.map(|host| (host.index(), hosts[host.index()].cores())))?,
            hosts,
            rack,
            neighbours: Neighbours::default(),
            ledger_file,
            surroundings: Surroundings {
                environment: options.host_environment,
                socket_buffer_bytes: Some(socket_buffer_bytes),
            },
        })
    }

    /// Opens the streams that `neighbour` faults will use, once the rack is ready and before any host starts.
    pub fn connect_neighbours(&mut self, workload: &Workload) -> io::Result<()> {
        self.neighbours = Neighbours::connect(workload, &self.rack.network(), self.rack.namespaces())?;
        Ok(())
    }

    /// Starts the process of one host that lacks it, and says whether there was one.
    pub fn spawn_one_host(&mut self) -> io::Result<bool> {
        let host = self.hosts.iter_mut().find(|host| host.needs_process());
        host.map(|host| host.spawn(&self.ledger_file, self.surroundings))
            .transpose()
            .map(|spawned| spawned.is_some())
    }

    /// Whether every host that is up has finished this stage.
    pub fn has_finished(&self, stage: Stage) -> bool {
        self.hosts.iter().all(|host| host.is_down() || host.has_finished(stage))
    }

    /// Whether every call has ended, or died with its caller.
    pub fn has_no_calls_left(&self, now_ns: u64) -> bool {
        let is_past = |&number: &u32| self.ledger.row(number as usize).start_ns < now_ns;
        let idle = |host: &HostProcess| host.page.rows.last().is_none_or(is_past);
        self.hosts.iter().all(|host| {
            if host.is_down() {
                idle(host)
            } else {
                host.has_finished(Stage::Run) || host.page.rows.is_empty()
            }
        })
    }

    /// Kills all before any is waited for, so that they die side by side.
    pub fn kill(&mut self) {
        self.hosts.iter_mut().for_each(|host| host.signal(Signal::KILL));
        self.rack.switches().iter_mut().for_each(Switch::kill);
        self.hosts.clear();
    }

    /// Fails if any process has ended without being killed.
    pub fn check(&mut self) -> anyhow::Result<()> {
        self.rack.switches().iter_mut().try_for_each(Switch::check)?;
        self.hosts.iter_mut().try_for_each(HostProcess::check)
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.kill();
    }
}
