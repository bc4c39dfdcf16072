//! A rack that the kernel runs: network namespaces joined by veth, IP forwarding, and HTB at every port.
//!
//! Each machine, each rack's switch and each spine is a namespace without a name, so all of it goes when the lab's
//! process and its hosts have ended, however they end. None of the lab's code touches a packet.
//!
//! - `wiring` has the commands for iproute2 that make the links, and `shaping` those that make the queues.
//! - `classes` reads a queue's counters, `monitor` samples the depths, `tap` notes when bulk arrives, and
//!   `totals` adds up a finished run.

mod classes;
mod monitor;
mod shaping;
mod tap;
#[cfg(test)]
mod tests;
mod totals;
mod wiring;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::{fs, io};

use lanebreak_switch::model::{FAULTY_PATH, Fabric};
use lanebreak_switch::{Delivery, Namespace};
use lanebreak_workload::{Action, FileError, History, Workload};
use serde::{Deserialize, Serialize};

use monitor::Monitor;
use shaping::Sink;
use tap::Taps;
use wiring::Wiring;

const NEEDS: &str = "the kernel rack needs root or `unshare -Ur`, iproute2, and a kernel with veth, HTB and the u32 \
    filter (and for faults at a port, clsact, the bpf filter and mirred, and for `flow_gbps` IFB too)";
const NOTE: &str = "The kernel was the rack. Each priority has a buffer of its own, nothing marks ECN, a batch of up to \
    64 KB is sent or dropped whole, and the ports' depths are sampled each millisecond.";

/// A queue takes a batch of up to 64 KB whole, so a smaller buffer than this would pass no bulk at all.
const LEAST_BUFFER_BYTES: u64 = 80_000;
/// The port that every host binds.
const HOST_PORT: u16 = 7400;

/// What a host is told of the kernel rack.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KernelPlan {
    fabric: Fabric,
    namespaces: Vec<PathBuf>,
}

impl KernelPlan {
    pub(crate) fn fabric(&self) -> &Fabric {
        &self.fabric
    }

    pub(crate) fn enter(&self, host: usize) -> io::Result<()> {
        Namespace::enter(&self.namespaces[host])
    }

    /// The address that `host` binds, and at which all others reach it.
    pub(crate) fn address(&self, host: usize) -> SocketAddr {
        (wiring::host_ip(host), HOST_PORT).into()
    }
}

/// The namespaces of a run. Dropping this frees them, once no host is left inside.
pub struct KernelRack {
    wiring: Wiring,
    /// By host. The hosts of one machine have the same.
    hosts: Vec<Namespace>,
    /// Each rack's switch, and then a spine for each path if there are several racks.
    routers: Vec<Namespace>,
    monitor: Option<Monitor>,
    taps: Option<Taps>,
}

impl KernelRack {
    /// Fails, as bad input, if the workload asks for what the kernel's queues cannot do.
    pub fn check(workload: &Workload) -> Result<(), FileError> {
        const WORKS_IN: &str = "`lab --rack process` and `sim`";
        use Action::{Corrupt, Duplicate, Jitter, KillSwitch, Reorder};
        for action in [Duplicate, Reorder, Corrupt, Jitter, KillSwitch] {
            workload.refuse(action, WORKS_IN)?;
        }
        let topology = &workload.topology;
        let keys = [
            ("switch_packets_per_s", topology.switch_packets_per_s.is_some()),
            ("delay_ns", topology.delay_ns.is_some_and(|ns| ns > 0)),
            ("port_buffer_bytes", topology.port_buffer_bytes < LEAST_BUFFER_BYTES),
            ("host_queue_bytes", topology.host_queue_bytes < LEAST_BUFFER_BYTES),
            ("uplink_buffer_bytes", topology.uplink_buffer_bytes < LEAST_BUFFER_BYTES),
        ];
        keys.iter()
            .find(|(_, cannot)| *cannot)
            .map_or(Ok(()), |(key, _)| Err(workload.refuse_key(key, WORKS_IN)))
    }

    /// Makes the namespaces, their links and their queues, and starts to watch the ports.
    pub fn build(workload: &Workload, fabric: Fabric) -> io::Result<Self> {
        let drops = |action| matches!(action, Action::Isolate | Action::Loss | Action::PathLoss);
        let has_sinks = workload.faults.iter().any(|fault| drops(fault.action));
        let wiring = Wiring { fabric, topology: workload.topology.clone(), has_sinks };
        let (hosts, routers) =
            connect(&wiring).map_err(|error| io::Error::new(error.kind(), format!("{NEEDS}.\n{error}")))?;
        let monitor = Some(Monitor::start(workload, &fabric, &routers)?);
        // A kernel without packet sockets still makes a rack, in which stalls are not measured.
        let taps = Taps::start(workload, &hosts).ok();
        Ok(Self { wiring, hosts, routers, monitor, taps })
    }

    pub fn plan(&self) -> KernelPlan {
        KernelPlan {
            fabric: self.wiring.fabric,
            namespaces: self.hosts.iter().map(Namespace::path).collect(),
        }
    }

    /// Each host's namespace.
    pub fn namespaces(&self) -> &[Namespace] {
        &self.hosts
    }

    /// Has the port of each of these hosts lose so many percent of its packets, each way, to `action`.
    pub fn set_loss(&self, action: Action, percents: &[(usize, f64)]) -> io::Result<()> {
        let sink = if action == Action::Isolate { Sink::Isolated } else { Sink::Lost };
        let mut by_rack = BTreeMap::<usize, String>::new();
        for &(host, percent) in percents {
            *by_rack.entry(self.wiring.fabric.rack_of(host)).or_default() +=
                &shaping::divert(&wiring::port_to_host(self.wiring.machine_of(host).start), sink, percent);
        }
        by_rack.iter().try_for_each(|(&rack, commands)| self.routers[rack].run("tc", commands))
    }

    /// Has every switch drop all UDP.
    pub fn block_udp(&self) -> io::Result<()> {
        self.routers.iter().try_for_each(|router| router.run("ip", "rule add ipproto udp blackhole"))
    }

    /// Has one path of `rack`'s uplink lose so many percent of its packets, each way.
    pub fn set_path_loss(&self, rack: usize, percent: f64) -> io::Result<()> {
        self.routers[rack]
            .run("tc", &shaping::divert(&wiring::uplink(rack, FAULTY_PATH), Sink::Lost, percent))
    }

    /// When bulk reached which host, if that could be watched. The hosts must have ended.
    pub fn deliveries(&mut self) -> Option<Vec<Delivery>> {
        self.taps.take().map(Taps::finish)
    }

    /// Adds what the kernel counted to `history`. The hosts must have ended.
    pub fn finish(&mut self, history: &mut History, zero_ns: u64) -> io::Result<()> {
        if let Some(monitor) = self.monitor.take() {
            (history.ports, history.counters.peak_port_buffer_bytes) = monitor.finish(zero_ns)?;
        }
        history.setup.notes.push(NOTE.into());
        totals::add(&self.wiring, &self.hosts, &self.routers, &mut history.counters)
    }
}

/// The namespaces of the hosts, and those of the routers.
fn connect(wiring: &Wiring) -> io::Result<(Vec<Namespace>, Vec<Namespace>)> {
    let firsts = Vec::from_iter(wiring.machines_in(0..wiring.fabric.hosts()));
    let machines = Namespace::build_each(firsts.len(), |_| Namespace::new())?;
    let of_hosts = firsts
        .iter()
        .zip(&machines)
        .flat_map(|(&first, machine)| wiring.machine_of(first).map(|_| machine.try_clone()));
    let hosts = of_hosts.collect::<io::Result<Vec<_>>>()?;
    let routers = Namespace::build_each(wiring.routers(), |_| new_router(wiring))?;
    let [host_paths, router_paths] =
        [&hosts, &routers].map(|all| Vec::from_iter(all.iter().map(Namespace::path)));
    Namespace::build_each(wiring.fabric.racks, |rack| {
        routers[rack].run("ip", &wiring.cables(rack, &host_paths, &router_paths))
    })?;
    let namespaces = Vec::from_iter(machines.iter().chain(&routers));
    Namespace::build_each(namespaces.len(), |number| {
        let setup = match number.checked_sub(machines.len()) {
            None => wiring.machine(firsts[number]),
            Some(router) => wiring.router(router),
        };
        namespaces[number].run("ip", &setup.ip).and_then(|()| namespaces[number].run("tc", &setup.tc))
    })?;
    Ok((hosts, routers))
}

fn new_router(wiring: &Wiring) -> io::Result<Namespace> {
    let router = Namespace::new()?;
    router.within(|| {
        wiring
            .router_settings()
            .try_for_each(|(name, value)| fs::write(format!("/proc/sys/net/ipv4/{name}"), value))
    })?;
    Ok(router)
}
