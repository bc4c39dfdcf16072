//! The shape of the network, and what each kind of port in it is like.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Forwarder, PortConfig};

/// The path of an uplink that a `path_loss` fault hits.
pub const FAULTY_PATH: usize = 0;

/// The addresses and ports that choose a packet's path. Ports count from the first that hosts use, so a flow
/// takes the same path in every run, of the lab or the simulator.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Flow {
    /// The sending host.
    pub source: usize,
    /// The receiving host.
    pub destination: usize,
    /// The sender's port.
    pub source_port: u16,
    /// The receiver's port.
    pub destination_port: u16,
}

/// Racks of hosts, each rack with one switch. Hosts are numbered from 0, rack by rack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fabric {
    /// The number of racks.
    pub racks: usize,
    /// The number of hosts in each.
    pub hosts_per_rack: usize,
    /// The rate between a host and its switch, each way.
    pub link_bits_per_second: u64,
    /// One rack's total rate to the others, each way.
    pub uplink_bits_per_second: u64,
    /// The equal links that make up an uplink. Must not be 0.
    pub paths: usize,
    /// The most packets that one switch forwards in a second, if there is a limit.
    pub switch_packets_per_second: Option<u64>,
    /// The buffer of a port that faces a host.
    pub port_buffer_bytes: u64,
    /// The buffer of an uplink port. Each path has its own.
    pub uplink_buffer_bytes: u64,
    /// The FIFO between a host and its switch.
    pub host_queue_bytes: u64,
    /// The depth above which a switch port marks packets.
    pub ecn_threshold_bytes: u64,
    /// The largest IP packet. Longer ones are dropped.
    pub mtu: u32,
    /// The time that a packet spends on each link.
    pub delay_ns: u64,
    /// Whether switch ports have priority queues. If not, each is one FIFO.
    pub priorities: bool,
}

impl Default for Fabric {
    /// Two racks of 40, with 10 Gbit/s links and 100 Gbit/s uplinks.
    fn default() -> Self {
        Self {
            racks: 2,
            hosts_per_rack: 40,
            link_bits_per_second: 10_000_000_000,
            uplink_bits_per_second: 100_000_000_000,
            paths: 1,
            switch_packets_per_second: None,
            port_buffer_bytes: 1_000_000,
            uplink_buffer_bytes: 4_000_000,
            host_queue_bytes: 1_000_000,
            ecn_threshold_bytes: 250_000,
            mtu: 1500,
            delay_ns: 0,
            priorities: true,
        }
    }
}

impl Fabric {
    /// The number of hosts in all racks.
    pub fn hosts(&self) -> usize {
        self.racks * self.hosts_per_rack
    }

    /// The rack that `host` is in.
    pub fn rack_of(&self, host: usize) -> usize {
        host / self.hosts_per_rack
    }

    /// The hosts in `rack`.
    pub fn hosts_in(&self, rack: usize) -> Range<usize> {
        rack * self.hosts_per_rack..(rack + 1) * self.hosts_per_rack
    }

    /// From a host to its switch: one FIFO that marks nothing, like a NIC.
    pub fn host_link(&self) -> PortConfig {
        PortConfig {
            bits_per_second: self.link_bits_per_second,
            buffer_bytes: self.host_queue_bytes,
            ecn_threshold_bytes: None,
            priorities: false,
        }
    }

    /// From a switch to one of its hosts.
    pub fn downlink(&self) -> PortConfig {
        self.switch_port(self.link_bits_per_second, self.port_buffer_bytes)
    }

    /// Out of a rack, or into one. Each switch has one of each for every path.
    pub fn uplink(&self) -> PortConfig {
        self.switch_port(self.uplink_bits_per_second.div_ceil(self.paths as u64), self.uplink_buffer_bytes)
    }

    /// The path of `flow`, by a hash, as in ECMP. A path is a spine: the flow leaves one rack and enters the other
    /// by the same number. The way back is a flow of its own.
    pub fn path_of(&self, flow: Flow) -> usize {
        let hosts = (flow.source as u64) << 32 | flow.destination as u64;
        let ports = u64::from(flow.source_port) << 16 | u64::from(flow.destination_port);
        (mix(mix(hosts) ^ ports) % self.paths as u64) as usize
    }

    /// A forwarder for one switch, unless there is no limit.
    pub fn forwarder(&self) -> Option<Forwarder> {
        self.switch_packets_per_second.map(Forwarder::new)
    }

    fn switch_port(&self, bits_per_second: u64, buffer_bytes: u64) -> PortConfig {
        let ecn_threshold_bytes = Some(self.ecn_threshold_bytes);
        PortConfig { bits_per_second, buffer_bytes, ecn_threshold_bytes, priorities: self.priorities }
    }
}

/// SplitMix64's finalizer: each bit of the result depends on every bit of `word`.
fn mix(mut word: u64) -> u64 {
    word = (word ^ word >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    word = (word ^ word >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ word >> 31
}
