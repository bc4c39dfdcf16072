//! Adds up what the kernel counted in a run, for every transport alike.
//!
//! A queue counts the packets that it sends, but only the batches that it drops. So the packets that the switches
//! dropped are found by conservation: what the hosts sent, less what reached a host or was taken by a fault.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use lanebreak_switch::Namespace;
use lanebreak_workload::Counters;

use super::classes::Classes;
use super::shaping::Sink;
use super::wiring::{NIC, Wiring, port_to_host};

/// How long the queues are given to empty, after the hosts have ended.
const DRAIN_LIMIT: Duration = Duration::from_secs(1);
/// The kernel's names for what a socket had no room for. A batch counts once.
const SOCKET_OVERFLOWS: [&str; 5] = [
    "UdpRcvbufErrors",
    "TcpExtTCPRcvQDrop",
    "TcpExtTCPBacklogDrop",
    "TcpExtTCPOFODrop",
    "TcpExtTCPZeroWindowDrop",
];

/// The sum of some ports' queues.
#[derive(Default)]
struct Sum {
    sent_packets: u64,
    dropped_batches: u64,
    queued_bytes: u64,
}

impl Sum {
    fn add(&mut self, classes: &mut Classes, device: &str) -> io::Result<()> {
        for queue in classes.read(device)? {
            self.sent_packets += u64::from(queue.sent_packets);
            self.dropped_batches += u64::from(queue.dropped_batches);
            self.queued_bytes += u64::from(queue.queued_bytes);
        }
        Ok(())
    }
}

#[derive(Default)]
struct Ports {
    nics: Sum,
    switches: Sum,
    to_hosts: Sum,
    isolated: Sum,
    lost: Sum,
}

impl Ports {
    fn read(wiring: &Wiring, hosts: &[&Namespace], routers: &[Namespace]) -> io::Result<Self> {
        let mut ports = Self::default();
        hosts.iter().try_for_each(|host| ports.nics.add(&mut Classes::open(host)?, NIC))?;
        for (router, namespace) in routers.iter().enumerate() {
            let classes = &mut Classes::open(namespace)?;
            wiring.ports(router).iter().try_for_each(|(device, _)| ports.switches.add(classes, device))?;
            if router >= wiring.fabric.racks {
                continue;
            }
            wiring
                .machines_in(wiring.fabric.hosts_in(router))
                .try_for_each(|host| ports.to_hosts.add(classes, &port_to_host(host)))?;
            if wiring.has_sinks {
                ports.isolated.add(classes, Sink::Isolated.device())?;
                ports.lost.add(classes, Sink::Lost.device())?;
            }
        }
        Ok(ports)
    }

    /// What the limits of flows drop is in no port's count.
    fn switch_drops(&self, limits_flows: bool) -> u64 {
        let accounted = self.to_hosts.sent_packets + self.isolated.sent_packets + self.lost.sent_packets;
        // A dead host's TCP may still send a packet between one reading and the next.
        match self.switches.dropped_batches {
            0 if !limits_flows => 0,
            batches => self.nics.sent_packets.saturating_sub(accounted).max(batches),
        }
    }
}

pub fn add(
    wiring: &Wiring,
    hosts: &[Namespace],
    routers: &[Namespace],
    counters: &mut Counters,
) -> io::Result<()> {
    let hosts = &Vec::from_iter(wiring.machines_in(0..hosts.len()).map(|first| &hosts[first]));
    let began = Instant::now();
    let mut ports = Ports::read(wiring, hosts, routers)?;
    while ports.switches.queued_bytes > 0 && began.elapsed() < DRAIN_LIMIT {
        thread::sleep(Duration::from_millis(10));
        ports = Ports::read(wiring, hosts, routers)?;
    }
    let stacks = hosts.iter().map(|host| host.within(stack_counters)).collect::<io::Result<Vec<_>>>()?;
    let in_stacks = |name: &str| stacks.iter().filter_map(|stack| stack.get(name)).sum::<u64>();

    counters.switch_drops =
        ports.switch_drops(wiring.topology.flow_gbps.is_some()) + ports.nics.dropped_batches;
    counters.kernel_drops = SOCKET_OVERFLOWS.into_iter().map(in_stacks).sum();
    let details = [
        ("packets_sent", ports.nics.sent_packets),
        ("packets_isolated", ports.isolated.sent_packets),
        ("packets_lost", ports.lost.sent_packets),
        ("switch_dropped_batches", ports.switches.dropped_batches),
        ("host_queue_dropped_batches", ports.nics.dropped_batches),
        ("tcp_retransmitted_packets", in_stacks("TcpRetransSegs")),
        ("tcp_out_of_order_packets", in_stacks("TcpExtTCPOFOQueue")),
    ];
    counters.details.extend(details.map(|(name, count)| (name.to_owned(), count)));
    Ok(())
}

/// The counters of the calling thread's namespace, by the names that `nstat` has for them.
fn stack_counters() -> io::Result<BTreeMap<String, u64>> {
    let mut counters = BTreeMap::new();
    for file in ["snmp", "netstat"] {
        let text = fs::read_to_string(format!("/proc/thread-self/net/{file}"))?;
        let mut lines = text.lines().filter_map(|line| line.split_once(": "));
        while let Some(((group, names), (_, values))) = lines.next().zip(lines.next()) {
            let pairs = names.split(' ').zip(values.split(' '));
            counters.extend(
                pairs.filter_map(|(name, value)| Some((format!("{group}{name}"), value.parse().ok()?))),
            );
        }
    }
    Ok(counters)
}
