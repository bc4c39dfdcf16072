//! `topology.json`: the racks, their hosts and their links.

use std::ops::Range;
use std::path::Path;
use std::{fmt, fs};

use serde::{Deserialize, Serialize};

use crate::FileError;
use crate::table::Field;

pub(super) const FILE: &str = "topology.json";

const MAX_HOSTS: u64 = 1 << 20;

/// A host's number, counted from 0, rack by rack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Host(pub u32);

impl Host {
    /// The number, as an index.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

impl fmt::Display for Host {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The network that a workload runs on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Topology {
    /// How many racks, each with a switch.
    pub racks: u32,
    /// How many hosts each rack holds.
    pub hosts_per_rack: u32,
    /// The rate between a host and its switch, each way.
    pub link_gbps: f64,
    /// The buffer of the port toward a host.
    pub port_buffer_bytes: u64,
    /// One rack's total rate to the others, each way.
    pub uplink_gbps: f64,
    /// How many consecutive hosts are processes of one machine, and so share its link and its port. The first number
    /// is for a rack's first machine, and so on. The last number is also for all later machines.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub endpoints_per_machine: Vec<u32>,
    /// Whether each host has a `/dev/shm` of its own, so that the endpoints of a machine cannot share memory.
    #[serde(default)]
    pub private_memory: bool,
    /// Whether plain hosts know their link's rate too, as they do behind a NIC that reports it.
    #[serde(default)]
    pub link_rate_known: bool,
    /// The largest IP packet.
    #[serde(default = "default::<1500>")]
    pub mtu: u64,
    /// The delay of one link. The lab and the simulator each have their own default.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub delay_ns: Option<u64>,
    /// A port marks packets once it holds this much.
    #[serde(default = "default::<250_000>")]
    pub ecn_threshold_bytes: u64,
    /// The FIFO from a host to its switch.
    #[serde(default = "default::<1_000_000>")]
    pub host_queue_bytes: u64,
    /// The buffer of an uplink port.
    #[serde(default = "default::<4_000_000>")]
    pub uplink_buffer_bytes: u64,
    /// The equal links that make up a rack's uplink, among which a hash of addresses and ports chooses.
    #[serde(default = "default::<1>")]
    pub paths: u64,
    /// Beyond this a switch queues up to 20 ms of packets and then drops, whatever their priority, as a cloud's
    /// virtual switch does. A packet counts once at each switch that it crosses.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub switch_packets_per_s: Option<f64>,
    /// The most that one flow may carry, as in a cloud. A flow is a pair of addresses and ports.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub flow_gbps: Option<f64>,
    /// The most that a host's socket may have.
    #[serde(default = "default::<4_194_304>")]
    pub socket_buffer_bytes: u64,
    /// What a simulated lane spends to send or receive one packet or one batch.
    #[serde(default = "default::<1_000>")]
    pub packet_cost_ns: u64,
    /// How many threads of each lane a tuned host has in the simulator.
    #[serde(default = "default::<2>")]
    pub lane_threads: u64,
    /// Whether the simulator's ports are Linux's queues, which carry and drop a batch whole, as the kernel rack's are.
    #[serde(default)]
    pub kernel_ports: bool,
    /// Whether the simulator's plain hosts share their cores with other processes, on a VM whose own machine is busy.
    #[serde(default)]
    pub crowded_cores: bool,
    /// How many cores a plain host has in the simulator.
    #[serde(default = "default::<4>")]
    pub host_cores: u64,
}

fn default<const VALUE: u64>() -> u64 {
    VALUE
}

impl Topology {
    /// Racks with 1 MB for each port, and the default of every optional key.
    pub fn new(racks: u32, hosts_per_rack: u32, link_gbps: f64, uplink_gbps: f64) -> Self {
        let required = serde_json::json!({
            "racks": racks, "hosts_per_rack": hosts_per_rack, "port_buffer_bytes": 1_000_000,
            "link_gbps": link_gbps, "uplink_gbps": uplink_gbps,
        });
        serde_json::from_value(required).expect("the rates are finite, and every required key is given")
    }

    /// How many hosts there are in all.
    pub fn hosts(&self) -> u32 {
        self.racks * self.hosts_per_rack
    }

    /// The rack that holds `host`.
    pub fn rack_of(&self, host: Host) -> u32 {
        host.0 / self.hosts_per_rack
    }

    /// The hosts that `rack` holds.
    pub fn hosts_in(&self, rack: u32) -> impl Iterator<Item = Host> + use<> {
        (rack * self.hosts_per_rack..(rack + 1) * self.hosts_per_rack).map(Host)
    }

    /// The hosts that share a machine with `host`, which is among them. The machine's port has the first one's number.
    pub fn machine_of(&self, host: Host) -> Range<u32> {
        let rack_start = host.0 - host.0 % self.hosts_per_rack;
        let (&usual, leading) = self.endpoints_per_machine.split_last().unwrap_or((&1, &[]));
        let (mut start, mut size) = (rack_start, usual);
        for &endpoints in leading {
            if host.0 - start < endpoints {
                size = endpoints;
                break;
            }
            start += endpoints;
        }
        start += (host.0 - start) / size * size;
        start..start.saturating_add(size).min(rack_start + self.hosts_per_rack)
    }

    pub(crate) fn parse_host(&self, field: Field) -> Result<Host, String> {
        field.between(0, self.hosts() - 1).map(Host)
    }

    /// The first key with an impossible value, and what it must be.
    fn flaw(&self) -> Option<(&'static str, &'static str)> {
        let hosts = u64::from(self.racks) * u64::from(self.hosts_per_rack);
        let is_rate = |gbps| (1e-6..=1e6).contains(&gbps);
        let (rate, buffer) = ("a rate above 0", "room for a packet of the MTU at least");
        let rules = [
            (self.racks >= 1, "racks", "1 or more"),
            ((1..=MAX_HOSTS).contains(&hosts), "hosts_per_rack", "1 or more, for at most 2^20 hosts in all"),
            (is_rate(self.link_gbps), "link_gbps", rate),
            (is_rate(self.uplink_gbps), "uplink_gbps", rate),
            (self.flow_gbps.is_none_or(is_rate), "flow_gbps", rate),
            (!self.endpoints_per_machine.contains(&0), "endpoints_per_machine", "numbers of 1 or more"),
            ((576..=65_535).contains(&self.mtu), "mtu", "from 576 to 65535"),
            (self.port_buffer_bytes >= self.mtu, "port_buffer_bytes", buffer),
            (self.host_queue_bytes >= self.mtu, "host_queue_bytes", buffer),
            (self.uplink_buffer_bytes >= self.mtu, "uplink_buffer_bytes", buffer),
            ((1..=64).contains(&self.paths), "paths", "from 1 to 64"),
            (self.socket_buffer_bytes >= self.mtu, "socket_buffer_bytes", buffer),
            (self.switch_packets_per_s.is_none_or(|rate| rate >= 1.0), "switch_packets_per_s", "1 or more"),
            (self.delay_ns.unwrap_or(0) <= crate::SECOND, "delay_ns", "at most a second"),
            (self.packet_cost_ns <= crate::SECOND, "packet_cost_ns", "at most a second"),
            ((1..=64).contains(&self.lane_threads), "lane_threads", "from 1 to 64"),
            ((1..=64).contains(&self.host_cores), "host_cores", "from 1 to 64"),
        ];
        rules.into_iter().find(|(holds, ..)| !holds).map(|(_, key, expected)| (key, expected))
    }
}

pub(super) fn read(folder: &Path) -> Result<Topology, FileError> {
    let path = folder.join(FILE);
    let text = fs::read_to_string(&path).map_err(|error| FileError::new(&path, error))?;
    let topology: Topology =
        serde_json::from_str(&text).map_err(|error| FileError::in_json(&path, &error))?;
    let Some((key, expected)) = topology.flaw() else { return Ok(topology) };
    let line = text.lines().position(|line| line.contains(&format!("\"{key}\""))).unwrap_or(0);
    Err(FileError::at(&path, line as u64 + 1, format!("{key} must be {expected}")))
}

pub(super) fn write(dir: &Path, topology: &Topology) -> Result<(), FileError> {
    let path = dir.join(FILE);
    let text = serde_json::to_string_pretty(topology).map_err(|error| FileError::new(&path, error))?;
    fs::write(&path, text + "\n").map_err(|error| FileError::new(&path, error))
}
