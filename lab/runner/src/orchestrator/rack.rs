//! What joins the hosts of a run: the lab's own switches, or the kernel.

use std::io;

use lanebreak_switch::model::{Fabric, Fault as PortFault};
use lanebreak_switch::{AddressPlan, Namespace, Panel, Reservation};
use lanebreak_workload::{Action, FileError, Topology, US, Workload};

use super::Options;
use super::switches::Switch;
use crate::Network;
use crate::kernel::KernelRack;
use crate::placement::{Load, Placement};

/// Which kind of rack a run has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RackKind {
    /// A process for each switch.
    #[default]
    Process,
    /// Network namespaces, veth and HTB.
    Kernel,
}

impl RackKind {
    /// Fails, as bad input, if the workload asks for what this kind of rack cannot do.
    pub(super) fn check(self, workload: &Workload) -> Result<(), FileError> {
        match self {
            Self::Process if workload.topology.endpoints_per_machine.iter().any(|&count| count > 1) => {
                Err(workload.refuse_key("endpoints_per_machine", "`lab --rack kernel` and `sim`"))
            }
            Self::Process if workload.topology.flow_gbps.is_some() => {
                Err(workload.refuse_key("flow_gbps", "`lab --rack kernel`"))
            }
            Self::Process => Ok(()),
            Self::Kernel => KernelRack::check(workload),
        }
    }
}

pub enum Rack {
    Process { switches: Vec<Switch>, addresses: AddressPlan, reservation: Reservation },
    Kernel(KernelRack),
}

impl Rack {
    pub fn start(
        workload: &Workload,
        options: &Options,
        load: &Load,
        placement: &Placement,
    ) -> io::Result<Self> {
        let fabric = fabric(&workload.topology, !options.no_priorities);
        if options.rack == RackKind::Kernel {
            let rack = KernelRack::build(workload, fabric)?;
            options.no_udp.then(|| rack.block_udp()).transpose()?;
            return Ok(Self::Kernel(rack));
        }
        let reserve =
            if options.needs_tun(workload) { AddressPlan::reserve_tun } else { AddressPlan::reserve };
        let (addresses, reservation) = reserve(fabric)?;
        let switches =
            (0..fabric.racks).map(|rack| Switch::start(&addresses, rack, options, load, placement));
        Ok(Self::Process { switches: switches.collect::<io::Result<_>>()?, addresses, reservation })
    }

    pub fn network(&self) -> Network {
        match self {
            Self::Process { addresses, .. } => Network::Racks(addresses.clone()),
            Self::Kernel(rack) => Network::Kernel(rack.plan()),
        }
    }

    /// Each host's network namespace. There are none on loopback.
    pub fn namespaces(&self) -> &[Namespace] {
        match self {
            Self::Process { reservation, .. } => reservation.namespaces(),
            Self::Kernel(rack) => rack.namespaces(),
        }
    }

    /// The switches that are processes.
    pub fn switches(&mut self) -> &mut [Switch] {
        match self {
            Self::Process { switches, .. } => switches,
            Self::Kernel(_) => &mut [],
        }
    }

    /// Has the port of each of these hosts suffer `action` by so much. 0 ends it.
    pub fn set_ports(&self, action: Action, values: &[(usize, f64)]) -> io::Result<()> {
        match self {
            Self::Process { switches, addresses, .. } => {
                for &(host, value) in values {
                    set_port(&switches[addresses.fabric().rack_of(host)].panel, host, action, value);
                }
                Ok(())
            }
            Self::Kernel(rack) => rack.set_loss(action, values),
        }
    }

    /// Has one path of each of these racks lose so many percent of its packets, each way. 0 ends it.
    pub fn set_path_loss(&self, percents: &[(usize, f64)]) -> io::Result<()> {
        for &(rack, percent) in percents {
            match self {
                Self::Process { switches, .. } => switches[rack].panel.set_path_loss(percent),
                Self::Kernel(kernel) => kernel.set_path_loss(rack, percent)?,
            }
        }
        Ok(())
    }
}

fn set_port(panel: &Panel, host: usize, action: Action, value: f64) {
    let fault = match action {
        Action::Isolate => PortFault::Isolate,
        Action::Loss => PortFault::Loss,
        Action::Duplicate => PortFault::Duplicate,
        Action::Reorder => PortFault::Reorder,
        Action::Corrupt => PortFault::Corrupt,
        Action::Jitter => return panel.set_jitter(host, (value * US as f64) as u64),
        _ => unreachable!("{action:?} is not done at a port"),
    };
    panel.set_fault(host, fault, value);
}

fn fabric(topology: &Topology, priorities: bool) -> Fabric {
    Fabric {
        racks: topology.racks as usize,
        hosts_per_rack: topology.hosts_per_rack as usize,
        link_bits_per_second: (topology.link_gbps * 1e9).round() as u64,
        uplink_bits_per_second: (topology.uplink_gbps * 1e9).round() as u64,
        paths: topology.paths as usize,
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
