//! Waves and their goodput. A trace does not mark its waves, so they are recognised: many long messages that
//! set out for one host at nearly one instant.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::{History, Host, MS, Outcome, Workload};

const MIN_MESSAGES: usize = 8;
const MIN_BYTES: u32 = 150_000;
const MAX_SPREAD_NS: u64 = MS;

/// An incast of long messages. It lasts until its last call ends.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Wave {
    /// The host that they converge on.
    pub receiver: Host,
    /// The start of its first row.
    pub start_ns: u64,
    /// The end of its last call.
    pub end_ns: u64,
    /// How many calls it has.
    pub calls: usize,
    /// How many of them succeeded.
    pub ok: usize,
    /// All payload delivered to the receiver meanwhile, that of other calls too.
    pub delivered_bytes: u64,
    /// That, over the wave's time.
    pub goodput_gbps: f64,
}

impl Wave {
    pub(super) fn covers(&self, at_ns: u64) -> bool {
        (self.start_ns..=self.end_ns).contains(&at_ns)
    }
}

/// A message that reached its application.
pub(crate) struct Delivery {
    pub host: Host,
    pub at_ns: u64,
    pub bytes: u64,
}

/// Every request whose handler started, and every response that ended its call.
pub(crate) fn deliveries(workload: &Workload, history: &History) -> impl Iterator<Item = Delivery> {
    let requests = history.executions.iter().map(|execution| {
        let bytes = workload.trace[execution.row].request_bytes.into();
        Delivery { host: execution.host, at_ns: execution.at_ns, bytes }
    });
    let answered = workload.trace.iter().zip(&history.calls).filter(|(_, call)| call.outcome == Outcome::Ok);
    requests.chain(answered.filter_map(|(row, call)| {
        Some(Delivery { host: row.src, at_ns: call.ended_ns?, bytes: row.response_bytes.into() })
    }))
}

pub(super) fn find(workload: &Workload, history: &History) -> Vec<Wave> {
    let mut long_rows = BTreeMap::<Host, Vec<usize>>::new();
    for (number, row) in workload.trace.iter().enumerate().filter(|(_, row)| row.size() >= MIN_BYTES) {
        long_rows.entry(row.receiver()).or_default().push(number);
    }
    let mut by_receiver = vec![Vec::new(); workload.topology.hosts() as usize];
    for (receiver, rows) in long_rows {
        by_receiver[receiver.index()] = toward(receiver, &rows, workload, history);
    }
    for delivery in deliveries(workload, history) {
        for wave in by_receiver[delivery.host.index()].iter_mut().filter(|wave| wave.covers(delivery.at_ns)) {
            wave.delivered_bytes += delivery.bytes;
            wave.goodput_gbps = gbps(wave.delivered_bytes, wave.end_ns - wave.start_ns);
        }
    }
    let mut waves = by_receiver.concat();
    waves.sort_by_key(|wave| wave.start_ns);
    waves
}

/// The waves among `rows`, which are the long messages toward `receiver`.
fn toward(receiver: Host, mut rows: &[usize], workload: &Workload, history: &History) -> Vec<Wave> {
    let mut waves = Vec::new();
    while let Some(&first) = rows.first() {
        let start_ns = workload.trace[first].start_ns;
        let calls = rows.partition_point(|&row| workload.trace[row].start_ns <= start_ns + MAX_SPREAD_NS);
        if calls < MIN_MESSAGES {
            rows = &rows[1..];
            continue;
        }
        let records = rows[..calls].iter().map(|&row| history.calls[row]);
        let end_ns = records.clone().filter_map(|call| call.ended_ns).fold(start_ns, u64::max);
        let ok = records.filter(|call| call.outcome == Outcome::Ok).count();
        waves.push(Wave { receiver, start_ns, end_ns, calls, ok, delivered_bytes: 0, goodput_gbps: 0.0 });
        rows = &rows[calls..];
    }
    waves
}

pub(super) fn goodput_gbps(waves: &[Wave]) -> Option<f64> {
    let bytes = waves.iter().map(|wave| wave.delivered_bytes).sum();
    (!waves.is_empty()).then(|| gbps(bytes, waves.iter().map(|wave| wave.end_ns - wave.start_ns).sum()))
}

/// The bytes of the long calls that succeeded, over the time in which any long call was under way. It needs no wave.
pub fn long_goodput_gbps(workload: &Workload, history: &History) -> Option<f64> {
    let (mut bytes, mut under_way_ns, mut counted_to_ns) = (0, 0, 0);
    for (row, call) in workload.trace.iter().zip(&history.calls).filter(|(row, _)| !row.is_short()) {
        let Some((issued_ns, ended_ns)) = call.issued_ns.zip(call.ended_ns) else { continue };
        under_way_ns += ended_ns.saturating_sub(issued_ns.max(counted_to_ns));
        counted_to_ns = counted_to_ns.max(ended_ns);
        bytes += if call.outcome == Outcome::Ok { u64::from(row.size()) } else { 0 };
    }
    (under_way_ns > 0).then(|| gbps(bytes, under_way_ns))
}

fn gbps(bytes: u64, time_ns: u64) -> f64 {
    8.0 * bytes as f64 / time_ns.max(1) as f64
}
