//! Reads a finished run out of the ledger and the switches' panels, and says if the machine fell behind.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use lanebreak_switch::{Counter, LaneLag, Statistics};
use lanebreak_workload::{
    Action, CallRecord, Counters, Event, History, MS, Outcome, PortSamples, QueueSample, Row, US, Workload,
    longest_stall_ms,
};

use super::cluster::Cluster;
use super::hosts::HostProcess;
use super::session::HUNG_AFTER_NS;
use crate::ledger::{Integrity, Ledger, Page};

/// The machine fell behind if more than 1% of calls were issued, or of batches relayed, later than this.
const BEHIND_NS: u64 = MS;
/// The same for a trace with no short call, in which most threads sleep and many may have to wake at once.
const BULK_BEHIND_NS: u64 = 10 * MS;

const DETAILS: [(&str, Counter); 8] = [
    ("switch_packets", Counter::Forwarded),
    ("switch_batches", Counter::ForwardedBatches),
    ("switch_ecn_marks", Counter::Marked),
    ("packets_isolated", Counter::Isolated),
    ("packets_lost", Counter::Lost),
    ("packets_duplicated", Counter::Duplicated),
    ("packets_reordered", Counter::Reordered),
    ("packets_corrupted", Counter::Corrupted),
];

/// Ends the cluster's processes, and returns all that they recorded.
pub fn gather(workload: &Workload, cluster: Cluster, events: Vec<Event>) -> History {
    let ledger = cluster.ledger;
    let peak_host_rss_bytes = cluster.hosts.iter().map(HostProcess::peak_rss_bytes).max().unwrap_or(0);
    let switches: Vec<Statistics> = cluster.switches.iter().map(|switch| switch.panel.statistics()).collect();
    drop(cluster);
    ledger.compare_copies();

    let outages = outages_by_host(workload, &events);
    let executions = |page: &'static Page| page.executions().iter().filter_map(|slot| slot.read(page.host));
    let mut history = History {
        calls: calls(workload, ledger, &outages),
        executions: ledger.pages.iter().flat_map(executions).collect(),
        counters: Counters { peak_host_rss_bytes, ..counters(workload, ledger, &switches, &events) },
        ports: ports(&switches, ledger.clock().zero_ns),
        events,
        ..History::default()
    };
    let lag = |lane: fn(&Statistics) -> LaneLag| {
        switches.iter().map(lane).map(|lag| lag.reading.p99_ns.max(lag.sending.p99_ns)).max().unwrap_or(0)
    };
    let behind_ns = if workload.trace.iter().any(Row::is_short) { BEHIND_NS } else { BULK_BEHIND_NS };
    for (name, what, p99_ns) in [
        ("issue", "calls were issued", issue_lag_p99_ns(workload, &history.calls, &outages)),
        ("switch_express", "a switch's express batches were relayed", lag(|switch| switch.express_lag)),
        ("switch_bulk", "a switch's bulk batches were relayed", lag(|switch| switch.bulk_lag)),
    ] {
        history.counters.details.insert(format!("{name}_lag_p99_ns"), p99_ns);
        let warning = || format!("This machine fell behind: 1% of {what} {} us late or more.", p99_ns / US);
        history.setup.warnings.extend((p99_ns > behind_ns).then(warning));
    }
    history
}

/// The kills and pauses that each host suffered.
fn outages_by_host(workload: &Workload, events: &[Event]) -> Vec<Vec<Event>> {
    let mut outages = vec![Vec::new(); workload.topology.hosts() as usize];
    for event in events.iter().filter(|event| matches!(event.action, Action::Kill | Action::Pause)) {
        event
            .target
            .hosts(event.action, &workload.topology)
            .for_each(|host| outages[host.index()].push(*event));
    }
    outages
}

fn calls(workload: &Workload, ledger: &Ledger, outages: &[Vec<Event>]) -> Vec<CallRecord> {
    let mut calls =
        vec![CallRecord { issued_ns: None, ended_ns: None, outcome: Outcome::Hung }; workload.trace.len()];
    for page in &ledger.pages {
        for (&number, slot) in page.rows.iter().zip(page.calls) {
            let (call, row) = (&mut calls[number as usize], &workload.trace[number as usize]);
            *call = slot.read();
            if call.outcome == Outcome::Hung && died_with_caller(row, call, &outages[page.host.index()]) {
                call.outcome = Outcome::CallerDown;
            }
        }
    }
    calls
}

/// A kill does not excuse a call that had been hanging for long by then.
fn died_with_caller(row: &Row, call: &CallRecord, outages: &[Event]) -> bool {
    let mut running_since_ns = call.issued_ns.unwrap_or(row.start_ns);
    for outage in outages.iter().filter(|outage| outage.ended_ns > row.start_ns) {
        if outage.began_ns > running_since_ns + HUNG_AFTER_NS {
            return false;
        }
        if outage.action == Action::Kill {
            return true;
        }
        running_since_ns = running_since_ns.max(outage.ended_ns);
    }
    false
}

/// How late calls were issued, leaving out those that their caller's outage held up.
fn issue_lag_p99_ns(workload: &Workload, calls: &[CallRecord], outages: &[Vec<Event>]) -> u64 {
    let lag = |(row, call): (&Row, &CallRecord)| {
        let issued_ns = call.issued_ns?;
        let holds_up =
            |outage: &Event| outage.began_ns <= issued_ns && row.start_ns <= outage.ended_ns + 10 * MS;
        (!outages[row.src.index()].iter().any(holds_up)).then(|| issued_ns.saturating_sub(row.start_ns))
    };
    let mut lags: Vec<u64> = workload.trace.iter().zip(calls).filter_map(lag).collect();
    lags.sort_unstable();
    lags.get(lags.len() * 99 / 100).copied().unwrap_or(0)
}

fn counters(workload: &Workload, ledger: &Ledger, switches: &[Statistics], events: &[Event]) -> Counters {
    let total = |counter| switches.iter().map(|switch| switch[counter]).sum::<u64>();
    let pages = || ledger.pages.iter();
    let logged_ms = longest_stall_ms(&workload.topology, events, pages().flat_map(Page::stalls));
    let unlogged_ms = pages().map(Page::longest_unlogged_stall_ns).max().unwrap_or(0) as f64 / MS as f64;
    let reports_stalls = pages().any(|page| page.status.reports_stalls.load(Relaxed) != 0);
    let host_drops = pages().map(|page| page.status.kernel_drops.load(Relaxed)).sum::<u64>();
    let details = DETAILS.map(|(name, counter)| (name, total(counter))).into_iter().chain([
        ("host_kernel_drops", host_drops),
        ("messages_killed_before_compared", pages().map(uncompared_messages).sum()),
    ]);
    let mut details: BTreeMap<_, _> = details.map(|(name, count)| (name.to_owned(), count)).collect();
    pages().flat_map(Page::counts).for_each(|(name, count)| *details.entry(name).or_default() += count);
    Counters {
        switch_drops: switches.iter().map(Statistics::switch_drops).sum(),
        kernel_drops: total(Counter::KernelDrops) + host_drops,
        peak_port_buffer_bytes: switches.iter().map(Statistics::peak_port_buffer_bytes).max().unwrap_or(0),
        longest_stall_ms: reports_stalls.then_some(logged_ms.max(unlogged_ms)),
        details,
        ..Counters::default()
    }
}

fn uncompared_messages(page: &Page) -> u64 {
    let requests = page.executions().iter().filter(|slot| slot.integrity() == Some(Integrity::Uncompared));
    (requests.count() + page.calls.iter().filter(|slot| slot.is_uncompared()).count()) as u64
}

fn ports(switches: &[Statistics], zero_ns: u64) -> Vec<PortSamples> {
    let mut ports = BTreeMap::<_, Vec<QueueSample>>::new();
    for sample in switches.iter().flat_map(|switch| &switch.queues).filter(|sample| sample.at_ns >= zero_ns) {
        let bytes = sample.depth_bytes.map(|bytes| u32::try_from(bytes).unwrap_or(u32::MAX));
        ports.entry(sample.port).or_default().push(QueueSample { at_ns: sample.at_ns - zero_ns, bytes });
    }
    ports.into_iter().map(|(port, samples)| PortSamples { name: port.to_string(), samples }).collect()
}
