//! What a switch has seen, as plain values.

use std::fmt;
use std::ops::Index;

use crate::model::{Fabric, PRIORITIES};

/// Something that a switch counts. All count packets, unless they say otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Counter {
    /// Taken from the rack's own hosts.
    FromHosts,
    /// Passed on to a host or to another switch.
    Forwarded,
    /// The batches that those were sent in.
    ForwardedBatches,
    /// Passed on with an ECN mark that they did not arrive with.
    Marked,
    /// Dropped by a host's full FIFO.
    HostLinkDrops,
    /// Dropped by a full port that faces a host.
    DownlinkDrops,
    /// Dropped by a full uplink port.
    UplinkDrops,
    /// Dropped for exceeding the switch's limit on packets a second.
    ForwarderDrops,
    /// Dropped for being longer than the MTU.
    OversizeDrops,
    /// Batches that the kernel dropped on their way into or out of the switch. No part of the model.
    KernelDrops,
    /// Batches that were not from one host to another, and were ignored.
    Strays,
    /// Delivered, but missing from the pcap file because it could not be written fast enough.
    Uncaptured,
    /// Dropped by an `isolate` fault.
    Isolated,
    /// Dropped by a `loss` or `path_loss` fault.
    Lost,
    /// Hit by a `duplicate` fault.
    Duplicated,
    /// Hit by a `reorder` fault.
    Reordered,
    /// Hit by a `corrupt` fault.
    Corrupted,
}

impl Counter {
    pub(super) const COUNT: usize = Self::Corrupted as usize + 1;
}

/// One of a switch's ports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum PortId {
    /// From this host to its switch.
    HostLink(usize),
    /// From the switch to this host.
    Downlink(usize),
    /// Out of this rack, by this path.
    UplinkOut(usize, usize),
    /// Into this rack, by this path.
    UplinkIn(usize, usize),
}

impl PortId {
    /// The ports of `rack`, in the order of [`PortId::index`].
    pub(crate) fn all(fabric: &Fabric, rack: usize) -> Vec<Self> {
        let hosts = fabric.hosts_in(rack).flat_map(|host| [Self::HostLink(host), Self::Downlink(host)]);
        let uplinks =
            (0..fabric.paths).flat_map(|path| [Self::UplinkOut(rack, path), Self::UplinkIn(rack, path)]);
        uplinks.chain(hosts).collect()
    }

    /// The port's place among those of its rack.
    pub(crate) fn index(self, fabric: &Fabric) -> usize {
        match self {
            Self::UplinkOut(_, path) => 2 * path,
            Self::UplinkIn(_, path) => 2 * path + 1,
            Self::HostLink(host) => 2 * (fabric.paths + host % fabric.hosts_per_rack),
            Self::Downlink(host) => 2 * (fabric.paths + host % fabric.hosts_per_rack) + 1,
        }
    }
}

impl fmt::Display for PortId {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::HostLink(host) => write!(out, "link from host {host}"),
            Self::Downlink(host) => write!(out, "port to host {host}"),
            Self::UplinkOut(rack, path) => write!(out, "uplink {path} out of rack {rack}"),
            Self::UplinkIn(rack, path) => write!(out, "uplink {path} into rack {rack}"),
        }
    }
}

/// A port's queues at their deepest in one interval. An interval with no sample had almost nothing queued.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct QueueSample {
    /// The port.
    pub port: PortId,
    /// The end of the interval, on `CLOCK_MONOTONIC`.
    pub at_ns: u64,
    /// The bytes queued at each priority.
    pub depth_bytes: [u64; PRIORITIES],
}

impl QueueSample {
    /// The length of an interval.
    pub const INTERVAL_NS: u64 = 5_000_000;
}

/// A distribution of delays, over batches. Percentiles are rounded up, by a quarter at most.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lag {
    /// The median.
    pub p50_ns: u64,
    /// The 99th percentile.
    pub p99_ns: u64,
    /// The 99.9th percentile.
    pub p999_ns: u64,
    /// The longest.
    pub max_ns: u64,
}

/// How far one lane's threads ran behind the model.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LaneLag {
    /// From a batch's arrival in the kernel until the switch had read it. A TUN device does not tell.
    pub reading: Lag,
    /// From when a batch was due to leave until the switch sent it.
    pub sending: Lag,
}

/// All that one rack's switch has seen, over all its starts. Index it by [`Counter`].
#[derive(Clone, Debug)]
pub struct Statistics {
    pub(super) counters: [u64; Counter::COUNT],
    /// The most that each port's buffer held.
    pub peak_bytes: Vec<(PortId, u64)>,
    /// The queues over time, oldest first. Sampling stops at about a million.
    pub queues: Vec<QueueSample>,
    /// When bulk reached the rack's hosts, in no order. `None` if there was no room for all of it.
    pub deliveries: Option<Vec<crate::Delivery>>,
    /// How late the express threads ran.
    pub express_lag: LaneLag,
    /// How late the bulk threads ran.
    pub bulk_lag: LaneLag,
}

impl Statistics {
    /// The packets that the model dropped, for a full queue or their size. Faults are not among them.
    pub fn switch_drops(&self) -> u64 {
        use Counter::{DownlinkDrops, ForwarderDrops, HostLinkDrops, OversizeDrops, UplinkDrops};
        self[HostLinkDrops]
            + self[DownlinkDrops]
            + self[UplinkDrops]
            + self[ForwarderDrops]
            + self[OversizeDrops]
    }

    /// The most that any port facing a host held.
    pub fn peak_port_buffer_bytes(&self) -> u64 {
        let downlinks = self.peak_bytes.iter().filter(|(port, _)| matches!(port, PortId::Downlink(_)));
        downlinks.map(|&(_, bytes)| bytes).max().unwrap_or(0)
    }
}

impl Index<Counter> for Statistics {
    type Output = u64;

    fn index(&self, counter: Counter) -> &u64 {
        &self.counters[counter as usize]
    }
}
