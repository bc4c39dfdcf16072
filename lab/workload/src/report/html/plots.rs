//! The report's charts: the tails of latency, and latency, goodput and queues over time.

use std::cmp::Reverse;

use super::axis::{Axis, microseconds, plain};
use super::chart::Chart;
use crate::figures::{Figures, Group, Samples, Time, deliveries, latency_ns};
use crate::{History, Load, PortSamples, Workload};

const GREEN: &str = "#2a9d6f";
const BLUE: &str = "#3a7bd5";
const ORANGE: &str = "#e8662c";
const GREY: &str = "#9aa3b0";
const FLOOD_SHADE: &str = "#8890a01f";
const BAD_LINK_SHADE: &str = "#f2c14e1f";
const OUTAGE_SHADE: &str = "#d7302733";
/// From priority 0 to 7: granted data in blues, unscheduled data and short calls in warm colours.
const PRIORITY_COLOURS: [&str; 8] =
    [GREY, "#a9cdee", "#76aee3", BLUE, "#24519b", "#f2c14e", "#f09a37", "#d7402b"];

const BINS: usize = 200;
const PORTS_SHOWN: usize = 3;

pub(super) fn distributions(figures: &Figures) -> String {
    let steps = figures.steps.as_ref().map(|steps| tail("Steps", &steps.all));
    steps.unwrap_or_default()
        + &tail("Short calls", &figures.short_calls)
        + &tail("Longer calls", &figures.long_calls)
}

fn tail(subject: &str, group: &Group) -> String {
    let points = || group.loads().flat_map(|(_, latency)| &latency.tail);
    if points().next().is_none() {
        return String::new();
    }
    let x = Axis::logarithmic(points().map(|(time, _)| time.0), microseconds);
    let y = Axis::logarithmic(points().map(|&(_, share)| share).chain([0.1]), |share| {
        format!("{}%", plain(100.0 * share))
    });
    let mut chart = Chart::new(x, y, 280.0);
    for (load, latency) in group.loads() {
        let colour = match load {
            "lone" => GREEN,
            "quiet" => BLUE,
            "flood" => ORANGE,
            _ => GREY,
        };
        chart.line(load, colour, latency.tail.iter().map(|&(time, share)| Some((time.0, share))));
    }
    chart.into_figure(&format!("{subject}: the share that took at least this long"))
}

/// The run cut into equal bins of time, for the charts that share that axis.
pub(super) struct Timeline<'a> {
    workload: &'a Workload,
    history: &'a History,
    bin_ns: u64,
}

impl<'a> Timeline<'a> {
    pub fn new(workload: &'a Workload, history: &'a History) -> Self {
        let end_ns = history.calls.iter().filter_map(|call| call.ended_ns).fold(workload.span_ns(), u64::max);
        Self { workload, history, bin_ns: end_ns / BINS as u64 + 1 }
    }

    /// Of short calls, or of all calls if none is short. An error is drawn at the top.
    pub fn latency(&self) -> String {
        let has_short = self.workload.trace.iter().any(|row| row.is_short());
        let mut bins = vec![Vec::new(); BINS];
        for (row, call) in self.workload.trace.iter().zip(&self.history.calls) {
            bins[self.bin(row.start_ns)]
                .extend(latency_ns(row, call).filter(|_| row.is_short() == has_short));
        }
        let bins: Vec<_> = bins.into_iter().map(Samples::new).collect();
        let extremes =
            bins.iter().flatten().flat_map(|samples| [0.5, 0.99, 1.0].map(|share| samples.quantile(share).0));
        let mut chart = self.chart(Axis::logarithmic(extremes, microseconds), 240.0);
        for (name, colour, share) in [("slowest", GREY, 1.0), ("P99", ORANGE, 0.99), ("median", BLUE, 0.5)] {
            let points = (0..).zip(&bins).map(|(bin, samples)| {
                Some((
                    Time::from_ns(bin * self.bin_ns + self.bin_ns / 2).0,
                    samples.as_ref()?.quantile(share).0,
                ))
            });
            chart.line(name, colour, points);
        }
        chart.into_figure(if has_short {
            "Latency of short calls, by their start"
        } else {
            "Latency, by start"
        })
    }

    /// Of the host that received most. A message counts when it is delivered, so a bin can exceed the link.
    pub fn goodput(&self) -> String {
        let mut received = vec![0; self.workload.topology.hosts() as usize];
        deliveries(self.workload, self.history)
            .for_each(|delivery| received[delivery.host.index()] += delivery.bytes);
        let busiest = (0..received.len()).min_by_key(|&host| Reverse(received[host])).unwrap_or(0);
        let mut gbps = [0.0; BINS];
        for delivery in
            deliveries(self.workload, self.history).filter(|delivery| delivery.host.index() == busiest)
        {
            gbps[self.bin(delivery.at_ns)] += 8.0 * delivery.bytes as f64 / self.bin_ns as f64;
        }
        let most = gbps.into_iter().fold(self.workload.topology.link_gbps, f64::max);
        let mut chart = self.chart(Axis::linear(most, |gbps| format!("{} Gbit/s", plain(gbps))), 180.0);
        chart.bars("whole messages, when delivered", GREEN, &gbps);
        chart.into_figure(&format!("Goodput into host {busiest}"))
    }

    pub fn ports(&self) -> String {
        let mut ports: Vec<_> = self.history.ports.iter().filter(|port| !port.samples.is_empty()).collect();
        ports.sort_by_cached_key(|port| {
            Reverse(port.samples.iter().map(|sample| total(&sample.bytes)).sum::<u64>())
        });
        ports.into_iter().take(PORTS_SHOWN).map(|port| self.port(port)).collect()
    }

    /// The fullest sample of each bin, with the highest priority stacked on top.
    fn port(&self, port: &PortSamples) -> String {
        let mut fullest = [[0; 8]; BINS];
        for sample in &port.samples {
            let bin = &mut fullest[self.bin(sample.at_ns)];
            *bin = std::cmp::max_by_key(*bin, sample.bytes, |bytes| total(bytes));
        }
        let most = fullest.iter().map(|bytes| total(bytes)).max().unwrap_or(0);
        let mut chart =
            self.chart(Axis::linear(most as f64, |bytes| format!("{} KB", plain(bytes / 1e3))), 170.0);
        for priority in (0..8).rev().filter(|&priority| fullest.iter().any(|bytes| bytes[priority] > 0)) {
            let stacked = fullest.map(|bytes| total(&bytes[..=priority]) as f64);
            chart.bars(&priority.to_string(), PRIORITY_COLOURS[priority], &stacked);
        }
        chart.into_figure(&format!("Port {}: queues by priority", port.name))
    }

    fn bin(&self, at_ns: u64) -> usize {
        ((at_ns / self.bin_ns) as usize).min(BINS - 1)
    }

    /// An empty chart over time, with the floods and the faults marked.
    fn chart(&self, y: Axis, height: f64) -> Chart {
        let us = |ns| Time::from_ns(ns).0;
        let mut chart = Chart::new(Axis::linear(us(self.bin_ns * BINS as u64), microseconds), y, height);
        let floods = self.workload.phases.iter().filter(|phase| phase.load == Load::Flood);
        let floods = floods.map(|phase| (phase.start_ns, phase.end_ns, "flood".to_owned())).collect();
        let faults = |outages: bool| -> Vec<_> {
            let events = self.history.events.iter().filter(|event| event.action.is_outage() == outages);
            events
                .map(|event| {
                    (event.began_ns, event.ended_ns, format!("{} {}", event.action.name(), event.target))
                })
                .collect()
        };
        let shades = [
            ("flood", FLOOD_SHADE, floods),
            ("bad link", BAD_LINK_SHADE, faults(false)),
            ("outage", OUTAGE_SHADE, faults(true)),
        ];
        for (name, colour, mut spans) in shades {
            // Faults that strike many hosts together would shade the chart opaque.
            spans.dedup_by_key(|&mut (from_ns, to_ns, _)| (self.bin(from_ns), self.bin(to_ns)));
            spans.iter().for_each(|(from_ns, to_ns, tip)| chart.shade(us(*from_ns), us(*to_ns), colour, tip));
            if !spans.is_empty() {
                chart.explain(name, colour);
            }
        }
        chart
    }
}

fn total(bytes: &[u32]) -> u64 {
    bytes.iter().copied().map(u64::from).sum()
}
