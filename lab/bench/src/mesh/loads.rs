//! The loads that `lanebreak mesh` runs on one machine, and the search for the highest rate.

use std::time::Duration;

use anyhow::ensure;
use clap::{ValueEnum, value_parser};

use super::{Plan, Report, Transport, Turn, machine};
use crate::cores;

/// The search for the highest rate halves its interval, in the logarithm, so many times: to within 9%.
const BISECTIONS: usize = 3;
/// The hot host's load is for a machine with so many cores. A smaller machine gets its share.
const HOT_MACHINE_CORES: usize = 32;

/// Who calls whom, how often, and on which cores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Load {
    /// 64 hosts on four cores make 20,000 calls a second in all, in steps of 12
    Crowded,
    /// The highest rate at which those hosts have no call fail or end late
    Limit,
    /// Up to 13 hosts with two cores each. Each issues and serves 45,000 calls a second, in steps of 36
    Busy,
    /// One host with 12 cores issues and serves 500,000 calls a second among 20 others, and then twice that for 100 ms
    Hot,
}

/// Changes to a [`Load`].
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// What carries the calls. Each takes its turn
    #[arg(long, value_delimiter = ',', default_value = "lanebreak,tcp")]
    pub transport: Vec<Transport>,
    /// Calls a second, by all hosts together. For `limit`, where the search begins
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    pub rate: Option<u32>,
    /// How many calls a step has
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    pub step_calls: Option<u16>,
    /// How long each run is measured
    #[arg(long, default_value_t = 4_000, value_parser = value_parser!(u32).range(1..))]
    pub milliseconds: u32,
    /// How many hosts there are
    #[arg(long, value_parser = value_parser!(u16).range(2..))]
    hosts: Option<u16>,
    /// How many cores they have between them
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    cores: Option<u16>,
    /// How many turns each transport takes
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u16).range(1..))]
    runs: u16,
    /// Call only in turn K of every N turns of 100 ms. Meshes that run at once so meet the same noise
    #[arg(long, value_name = "K/N", default_value = "1/1")]
    pub turn: Turn,
    /// Print Lanebreak's counters too, each for a thousand calls
    #[arg(long)]
    pub counters: bool,
}

/// A load with its options applied.
struct Mesh<'a> {
    load: Load,
    options: &'a Options,
    cores: &'static [usize],
    hosts: u16,
    step_calls: usize,
    rate: f64,
}

impl Load {
    /// Runs it over each transport in turn. `print` gets a line for each run, and the ratios of the medians to TCP's.
    pub fn run(self, options: &Options, print: &mut dyn FnMut(String)) -> anyhow::Result<()> {
        let mesh = Mesh::new(self, options)?;
        print(format!(
            "{self:?}: {} hosts on {} cores, steps of {} calls",
            mesh.hosts,
            mesh.cores.len(),
            mesh.step_calls
        ));
        print(format!("{:17} {}", "", Report::HEADINGS));
        let mut figures = vec![Vec::new(); options.transport.len()];
        for _ in 0..options.runs {
            for (&transport, runs) in options.transport.iter().zip(&mut figures) {
                runs.push(match self {
                    Self::Limit => {
                        let rate =
                            highest_rate(mesh.rate, |rate| Ok(mesh.run(transport, rate, print)?.is_clean()))?;
                        print(format!("{transport} carries {rate:.0} calls a second"));
                        vec![rate]
                    }
                    _ => mesh.run(transport, mesh.rate, print)?.costs_us().to_vec(),
                });
            }
        }
        let names =
            if self == Self::Limit { &["highest rate"][..] } else { &["step P50", "P99", "CPU a call"] };
        let all = || options.transport.iter().zip(&figures);
        let Some((_, tcps)) = all().find(|(transport, _)| **transport == Transport::Tcp) else {
            return Ok(());
        };
        for (transport, runs) in all().filter(|(transport, _)| **transport != Transport::Tcp) {
            let ratio = |(at, name)| format!("  {name} {:.2}", median(runs, at) / median(tcps, at));
            print(format!("{transport} over tcp:{}", String::from_iter(names.iter().enumerate().map(ratio))));
        }
        Ok(())
    }
}

impl<'a> Mesh<'a> {
    fn new(load: Load, options: &'a Options) -> anyhow::Result<Self> {
        let most_cores = match load {
            Load::Crowded | Load::Limit => 4,
            Load::Busy => 2 * usize::from(options.hosts.unwrap_or(13)),
            Load::Hot => HOT_MACHINE_CORES,
        };
        let count = options.cores.map_or(most_cores.min(cores::count()), usize::from);
        ensure!(count <= cores::count(), "this process may use only {} cores", cores::count());
        ensure!(count > 1 || load != Load::Hot, "a hot host and its peers need at least two cores");
        let hosts = options.hosts.unwrap_or(match load {
            Load::Crowded | Load::Limit => 64,
            Load::Busy => (count as u16 / 2).max(2),
            Load::Hot => (1 + count - hot_cores(count)) as u16,
        });
        let (step_calls, rate) = match load {
            Load::Crowded => (12, 20_000.0),
            Load::Limit => (12, 80_000.0),
            Load::Busy => (36, 45_000.0 * f64::from(hosts)),
            Load::Hot => (36, 1e6 * count as f64 / HOT_MACHINE_CORES as f64),
        };
        let (step_calls, rate) =
            (options.step_calls.map_or(step_calls, usize::from), options.rate.map_or(rate, f64::from));
        Ok(Self { load, options, cores: &cores::all()[..count], hosts, step_calls, rate })
    }

    fn run(&self, transport: Transport, rate: f64, print: &mut dyn FnMut(String)) -> anyhow::Result<Report> {
        let mut report =
            machine::run(&Vec::from_iter((0..self.hosts).map(|host| self.plan(transport, rate, host))))?;
        print(format!("{transport:17} {}", report.row()?));
        if self.options.counters && !transport.is_tcp() {
            print(report.counters());
        }
        Ok(report)
    }

    /// With the host's cores.
    fn plan(&self, transport: Transport, rate: f64, host: u16) -> (Plan, &'static [usize]) {
        let (place, hosts) = (usize::from(host), usize::from(self.hosts));
        let plan = Plan {
            transport,
            addresses: (0..self.hosts).map(machine::address).collect(),
            host,
            servers: (0..self.hosts).filter(|&server| server != host).collect(),
            rate: rate / hosts as f64,
            step_calls: self.step_calls,
            span: Duration::from_millis(self.options.milliseconds.into()),
            bursts: self.load == Load::Hot,
            turn: self.options.turn,
        };
        if self.load != Load::Hot {
            return (plan, share(self.cores, place, hosts));
        }
        let ((hot, rest), peers) = (self.cores.split_at(hot_cores(self.cores.len())), hosts - 1);
        if host == 0 {
            return (Plan { rate: rate / 2.0, ..plan }, hot);
        }
        // A peer sends the hot host as many calls at a time as it gets from one of the hot host's steps.
        let (rate, step_calls) = (rate / 2.0 / peers as f64, self.step_calls.div_ceil(peers));
        (Plan { servers: vec![0], rate, step_calls, ..plan }, share(rest, place - 1, peers))
    }
}

fn hot_cores(cores: usize) -> usize {
    (cores * 12).div_ceil(HOT_MACHINE_CORES)
}

/// The cores of the host at `place`. If there are fewer cores than `hosts`, each host has one, which it shares.
fn share(cores: &[usize], place: usize, hosts: usize) -> &[usize] {
    let each = (cores.len() / hosts).max(1);
    &cores[place * each % cores.len()..][..each]
}

/// Doubles or halves the rate from `first` until the outcome changes, and then bisects.
fn highest_rate(first: f64, mut carries: impl FnMut(f64) -> anyhow::Result<bool>) -> anyhow::Result<f64> {
    let rises = carries(first)?;
    let factor = if rises { 2.0 } else { 0.5 };
    let mut rate = first;
    while carries(rate * factor)? == rises {
        rate *= factor;
        ensure!(rate >= 1.0, "calls fail at any rate");
    }
    let (mut carried, mut interval) = (rate.min(rate * factor), 2_f64);
    for _ in 0..BISECTIONS {
        interval = interval.sqrt();
        if carries(carried * interval)? {
            carried *= interval;
        }
    }
    Ok(carried)
}

fn median(runs: &[Vec<f64>], column: usize) -> f64 {
    let mut figures = Vec::from_iter(runs.iter().map(|run| run[column]));
    figures.sort_by(f64::total_cmp);
    figures[(figures.len() - 1) / 2].midpoint(figures[figures.len() / 2])
}

#[cfg(test)]
#[path = "loads_tests.rs"]
mod tests;
