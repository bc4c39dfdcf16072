//! The same settings on every link: a table of rates and round trips, each with and without the two things that
//! an endpoint may not have, its link's rate and switches that mark packets.
//!
//!     cargo run --release -p lanebreak-sim --example links [incast|stream|uplink]
//!
//! A cell gives the goodput as a part of what the bottleneck can carry, from the first byte to the last, and then
//! the part of the packets that were dropped. An `!` means that calls failed.

use std::error::Error;

use lanebreak_sim::Options;
use lanebreak_workload::{Host, MS, Outcome, Row, Topology, US, Workload};
use rayon::prelude::*;

const RATES_GBPS: [f64; 5] = [0.1, 1.0, 10.0, 100.0, 400.0];
const ROUND_TRIPS_US: [u64; 4] = [5, 50, 500, 5_000];
/// A round trip between racks crosses this many links.
const LINKS: u64 = 8;
const HOSTS_PER_RACK: u32 = 32;
/// The payload of a full packet, over its length on the wire.
const PAYLOAD_PART: f64 = 1428.0 / 1538.0;

/// Who sends to whom. Every sender is in the second rack, and every receiver in the first.
#[derive(Clone, Copy)]
struct Pattern {
    senders: u32,
    receivers: u32,
    /// The uplink, in hosts' links.
    uplink: f64,
}

impl Pattern {
    fn named(name: &str) -> Option<Self> {
        match name {
            "incast" => Some(Self { senders: 32, receivers: 1, uplink: 10.0 }),
            "stream" => Some(Self { senders: 1, receivers: 1, uplink: 10.0 }),
            "uplink" => Some(Self { senders: 4, receivers: 4, uplink: 1.0 }),
            _ => None,
        }
    }

    /// Enough to fill one link for a hundred round trips, and for a few thousand packets at least.
    fn workload(self, gbps: f64, round_trip_ns: u64) -> Workload {
        let topology = Topology::new(2, HOSTS_PER_RACK, gbps, gbps * self.uplink);
        let mut workload = Workload::new(Topology { delay_ns: Some(round_trip_ns / LINKS), ..topology });
        let bytes = ((100 * round_trip_ns).max(20 * MS) as f64 * gbps / 8.0).max(12e6);
        let messages = ((bytes / 64e6) as u32).max(1).next_multiple_of(self.senders);
        workload.trace.extend((0..messages).map(|number| {
            let (from, to) = (Host(HOSTS_PER_RACK + number % self.senders), Host(number % self.receivers));
            Row::new(0, from, to, (bytes / f64::from(messages)) as u32, 100)
        }));
        workload
    }
}

fn cell(workload: &Workload, options: Options) -> String {
    let history = lanebreak_sim::simulate(workload, options, |_| {}).expect("the MTU is the default");
    let succeeded = workload.trace.iter().zip(&history.calls).filter(|(_, call)| call.outcome == Outcome::Ok);
    let bytes: f64 = succeeded.clone().map(|(row, _)| f64::from(row.request_bytes)).sum();
    let end_ns = history.calls.iter().filter_map(|call| call.ended_ns).fold(1, u64::max);
    let filled = 8.0 * bytes / end_ns as f64 / (workload.topology.link_gbps * PAYLOAD_PART);
    let dropped = history.counters.switch_drops + history.counters.kernel_drops;
    let dropped = dropped as f64 / history.counters.details["packets_sent"] as f64;
    let failed = if succeeded.count() < workload.trace.len() { "!" } else { "" };
    format!("{:.0}%, {:.2}%{failed}", 100.0 * filled, 100.0 * dropped)
}

fn main() -> Result<(), Box<dyn Error>> {
    let name = std::env::args().nth(1).unwrap_or("incast".into());
    let pattern = Pattern::named(&name).ok_or("the patterns are incast, stream and uplink")?;
    let kinds = [(false, false), (true, false), (false, true), (true, true)];
    let row = |gbps: f64, round_trip_us: u64| {
        let workload = pattern.workload(gbps, round_trip_us * US);
        let cells = kinds.par_iter().map(|&(no_link_rate, no_ecn)| {
            let options = Options { warm: true, stand_ins: true, no_link_rate, no_ecn, ..Options::default() };
            cell(&workload, options)
        });
        format!("| {gbps} | {round_trip_us} | {} |", cells.collect::<Vec<_>>().join(" | "))
    };
    let links = Vec::from_iter(RATES_GBPS.into_iter().flat_map(|gbps| ROUND_TRIPS_US.map(|us| (gbps, us))));
    let rows: Vec<_> = links.par_iter().map(|&(gbps, round_trip_us)| row(gbps, round_trip_us)).collect();
    println!("| Gbit/s | round trip, us | rate and marks | marks only | rate only | neither |");
    println!("|---|---|---|---|---|---|\n{}", rows.join("\n"));
    Ok(())
}
