//! All the processes of a run. Dropping this kills them and waits for them.

use std::fs::File;
use std::io::{self, Read};

use lanebreak_switch::model::Fabric;
use lanebreak_switch::{AddressPlan, Reservation};
use lanebreak_workload::{Topology, Workload};
use rustix::process::Signal;

use super::Options;
use super::hosts::HostProcess;
use super::switches::Switch;
use crate::Network;
use crate::host::HostPlan;
use crate::ledger::{Ledger, Stage};
use crate::placement::{Load, Placement, Thread};

pub struct Cluster {
    pub ledger: &'static Ledger,
    pub hosts: Vec<HostProcess>,
    pub switches: Vec<Switch>,
    ledger_file: File,
    host_environment: &'static [(&'static str, &'static str)],
    _ports: Reservation,
}

impl Cluster {
    /// Starts the switches. The hosts follow one by one, in [`Self::spawn_one_host`].
    pub fn new(
        workload: &Workload,
        options: &Options,
        load: &Load,
        placement: &Placement,
    ) -> io::Result<Self> {
        let ledger_file = Ledger::create(workload, options.seed)?;
        let ledger = Ledger::open(&ledger_file)?;
        let reserve = if options.tun { AddressPlan::reserve_tun } else { AddressPlan::reserve };
        let (addresses, ports) = reserve(fabric(&workload.topology, !options.no_priorities))?;
        let racks = 0..addresses.fabric().racks;
        let switches = racks.map(|rack| Switch::start(&addresses, rack, options, load, placement));
        let switches = switches.collect::<io::Result<_>>()?;

        let mut secret = [0; 32];
        File::open("/dev/urandom")?.read_exact(&mut secret)?;
        let hosts = ledger.pages.iter().map(|page| {
            let host = page.host.index();
            let plan = HostPlan {
                host: page.host.0,
                incarnation: 0,
                transport: options.transport.clone(),
                warm: options.warm,
                network: Network::Racks(addresses.clone()),
                secret,
                busy_caller: load.is_busy_caller(host),
                reserve_bytes: if placement.has_pollers() { load.reserve_bytes(host) } else { 0 },
                express: placement.lane_seats(Thread::Express, host, load.host_express_threads(host)),
                bulk: placement.lane_seats(Thread::Bulk, host, load.host_bulk_threads(host)),
                issuer: placement.seat(Thread::Issuer(host)).clone(),
                checker: placement.checkers().clone(),
                pool: placement.pool().clone(),
            };
            HostProcess::new(plan, page)
        });
        Ok(Self {
            ledger,
            hosts: hosts.collect(),
            switches,
            ledger_file,
            host_environment: options.host_environment,
            _ports: ports,
        })
    }

    /// Starts the process of one host that lacks it, and says whether there was one.
    pub fn spawn_one_host(&mut self) -> io::Result<bool> {
        let host = self.hosts.iter_mut().find(|host| host.needs_process());
        host.map(|host| host.spawn(&self.ledger_file, self.host_environment))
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

    /// Fails if any process has ended without being killed.
    pub fn check(&mut self) -> anyhow::Result<()> {
        self.switches.iter_mut().try_for_each(Switch::check)?;
        self.hosts.iter_mut().try_for_each(HostProcess::check)
    }
}

impl Drop for Cluster {
    /// Kills all before any is waited for, so that they die side by side.
    fn drop(&mut self) {
        self.hosts.iter_mut().for_each(|host| host.signal(Signal::KILL));
        self.switches.iter_mut().for_each(Switch::kill);
    }
}

fn fabric(topology: &Topology, priorities: bool) -> Fabric {
    Fabric {
        racks: topology.racks as usize,
        hosts_per_rack: topology.hosts_per_rack as usize,
        link_bits_per_second: (topology.link_gbps * 1e9).round() as u64,
        uplink_bits_per_second: (topology.uplink_gbps * 1e9).round() as u64,
        paths: 1,
        switch_packets_per_second: topology.switch_packets_per_s.map(|rate| rate.round() as u64),
        port_buffer_bytes: topology.port_buffer_bytes,
        uplink_buffer_bytes: topology.uplink_buffer_bytes,
        host_queue_bytes: topology.host_queue_bytes,
        ecn_threshold_bytes: topology.ecn_threshold_bytes,
        mtu: topology.mtu as u32,
        delay_ns: topology.delay_ns.unwrap_or(0),
        priorities,
    }
}
