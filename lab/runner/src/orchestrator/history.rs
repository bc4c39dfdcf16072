//! Reads a finished run out of the ledger and the rack, and says if the machine fell behind.

use std::collections::BTreeMap;
use std::{io, mem};

use lanebreak_switch::{Counter, LaneLag, Statistics};
use lanebreak_workload::{
    Counters, Delivery, Event, History, Host, PortSamples, QueueSample, Waits, Workload,
};

use super::cluster::Cluster;
use super::hosts::HostProcess;
use super::rack::Rack;
use crate::ledger::note_lag;

const DETAILS: [(&str, Counter); 9] = [
    ("switch_packets", Counter::Forwarded),
    ("switch_batches", Counter::ForwardedBatches),
    ("switch_ecn_marks", Counter::Marked),
    ("packets_over_switch_limit", Counter::ForwarderDrops),
    ("packets_isolated", Counter::Isolated),
    ("packets_lost", Counter::Lost),
    ("packets_duplicated", Counter::Duplicated),
    ("packets_reordered", Counter::Reordered),
    ("packets_corrupted", Counter::Corrupted),
];

/// Ends the cluster's processes, and returns all that they recorded.
pub fn gather(workload: &Workload, mut cluster: Cluster, events: Vec<Event>) -> io::Result<History> {
    let (ledger, zero_ns) = (cluster.ledger, cluster.ledger.clock().zero_ns);
    let peak_host_rss_bytes = cluster.hosts.iter().map(HostProcess::peak_rss_bytes).max().unwrap_or(0);
    let switches = Vec::from_iter(cluster.rack.switches().iter().map(|switch| switch.panel.statistics()));
    let neighbours = mem::take(&mut cluster.neighbours).finish();
    cluster.kill();

    let mut history = ledger.history(workload, events);
    history.counters.peak_host_rss_bytes = peak_host_rss_bytes;
    history.counters.details.insert("zero_ns".into(), zero_ns);
    history.counters.neighbour_gbps = neighbours.gbps(workload, &history, zero_ns);
    let deliveries = match &mut cluster.rack {
        Rack::Process { .. } => {
            add_switches(&mut history, workload, &switches, zero_ns);
            let all = switches.into_iter().map(|switch| switch.deliveries).collect::<Option<Vec<_>>>();
            all.map(|all| all.concat())
        }
        Rack::Kernel(rack) => {
            rack.finish(&mut history, zero_ns)?;
            rack.deliveries()
        }
    };
    let waits =
        deliveries.map(|deliveries| Waits::observe(workload, &history, &from_zero(&deliveries, zero_ns)));
    history.counters.longest_stall_ms = waits.map(|waits| waits.longest_stall_ms);
    history.counters.longest_held_back_ms = waits.map(|waits| waits.longest_held_back_ms);
    Ok(history)
}

fn from_zero(deliveries: &[lanebreak_switch::Delivery], zero_ns: u64) -> Vec<Delivery> {
    let convert = |&lanebreak_switch::Delivery { source, destination, at_ns }| {
        Some(Delivery {
            from: Host(source as u32),
            to: Host(destination as u32),
            at_ns: at_ns.checked_sub(zero_ns)?,
        })
    };
    deliveries.iter().filter_map(convert).collect()
}

fn add_switches(history: &mut History, workload: &Workload, switches: &[Statistics], zero_ns: u64) {
    history.ports = ports(switches, zero_ns);
    add_counters(&mut history.counters, switches);
    let lag = |lane: fn(&Statistics) -> LaneLag| {
        switches.iter().map(lane).map(|lag| lag.reading.p99_ns.max(lag.sending.p99_ns)).max().unwrap_or(0)
    };
    for (name, what, p99_ns) in [
        ("switch_express", "a switch's express batches were relayed", lag(|switch| switch.express_lag)),
        ("switch_bulk", "a switch's bulk batches were relayed", lag(|switch| switch.bulk_lag)),
    ] {
        note_lag(history, workload, name, what, p99_ns);
    }
}

fn add_counters(counters: &mut Counters, switches: &[Statistics]) {
    let total = |counter| switches.iter().map(|switch| switch[counter]).sum::<u64>();
    counters.switch_drops = switches.iter().map(Statistics::switch_drops).sum();
    counters.kernel_drops += total(Counter::KernelDrops);
    counters.peak_port_buffer_bytes =
        switches.iter().map(Statistics::peak_port_buffer_bytes).max().unwrap_or(0);
    counters.details.extend(DETAILS.map(|(name, counter)| (name.to_owned(), total(counter))));
    // A transport's own count is better, since it includes what was sent to a dead switch.
    counters.details.entry("packets_sent".into()).or_insert_with(|| total(Counter::FromHosts));
}

fn ports(switches: &[Statistics], zero_ns: u64) -> Vec<PortSamples> {
    let mut ports = BTreeMap::<_, Vec<QueueSample>>::new();
    for sample in switches.iter().flat_map(|switch| &switch.queues).filter(|sample| sample.at_ns >= zero_ns) {
        let bytes = sample.depth_bytes.map(|bytes| u32::try_from(bytes).unwrap_or(u32::MAX));
        ports.entry(sample.port).or_default().push(QueueSample { at_ns: sample.at_ns - zero_ns, bytes });
    }
    ports.into_iter().map(|(port, samples)| PortSamples { name: port.to_string(), samples }).collect()
}
