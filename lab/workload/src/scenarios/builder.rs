//! The pieces that scenarios are made of. Recipes give full-size figures, and the scale is applied here.

use std::ops::Range;

use fastrand::Rng;

use crate::{Host, Load, Phase, Row, SECOND, Topology, US, Workload};

pub(super) const MB: u32 = 1_000_000;
/// The host that the traffic of a small scenario converges on.
pub(super) const RECEIVER: Host = Host(0);
/// The message that asks for a long one, or answers it.
pub(super) const TOKEN_BYTES: u32 = 100;

/// Which way a long message travels.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Direction {
    /// As a request.
    Push,
    /// As a response.
    Pull,
}

impl Direction {
    /// A call that moves `bytes` from one host to another.
    pub fn call(self, start_ns: u64, from: Host, to: Host, bytes: u32) -> Row {
        match self {
            Self::Push => Row::new(start_ns, from, to, bytes, TOKEN_BYTES),
            Self::Pull => Row::new(start_ns, to, from, TOKEN_BYTES, bytes),
        }
    }
}

/// A workload in the making. It starts as two racks of 40, with links of 10 and uplinks of 100 Gbit/s.
pub(super) struct Builder {
    pub rng: Rng,
    pub workload: Workload,
    scale: f64,
    steps: i64,
}

impl Builder {
    pub fn new(seed: u64, scale: f64) -> Self {
        let workload = Workload::new(Topology::new(2, 40, 10.0, 100.0));
        Self { rng: Rng::with_seed(seed), workload, scale, steps: 0 }
    }

    pub fn finish(mut self) -> Workload {
        self.workload.topology.link_gbps *= self.scale;
        self.workload.topology.uplink_gbps *= self.scale;
        self.workload.topology.switch_packets_per_s.iter_mut().for_each(|limit| *limit *= self.scale);
        self.workload.trace.sort_by_key(|row| row.start_ns);
        self.workload.faults.sort_by_key(|fault| fault.at_ns);
        self.workload
    }

    pub fn add(&mut self, row: Row) {
        self.workload.trace.push(row);
    }

    /// Appends a phase, and returns its span.
    pub fn phase(&mut self, load: Load, length_ns: u64) -> Range<u64> {
        let start_ns = self.workload.phases.last().map_or(0, |phase| phase.end_ns);
        self.workload.phases.push(Phase { start_ns, end_ns: start_ns + length_ns, load });
        start_ns..start_ns + length_ns
    }

    /// An interval between calls, which grows as the scale shrinks.
    pub fn stretch(&self, interval_ns: u64) -> u64 {
        (interval_ns as f64 / self.scale) as u64
    }

    /// Evenly spaced instants.
    pub fn every(&self, interval_ns: u64, span: Range<u64>) -> Vec<u64> {
        span.step_by(self.stretch(interval_ns) as usize).map(whole_microseconds).collect()
    }

    /// The instants of a Poisson process.
    pub fn poisson(&mut self, per_second: f64, span: Range<u64>) -> Vec<u64> {
        let mean_gap_ns = SECOND as f64 / (per_second * self.scale);
        let mut at_ns = span.start as f64;
        let arrivals = std::iter::repeat_with(|| {
            at_ns -= mean_gap_ns * (1.0 - self.rng.f64()).ln();
            whole_microseconds(at_ns as u64)
        });
        arrivals.take_while(|&at_ns| at_ns < span.end).collect()
    }

    /// A number whose logarithm is uniform.
    pub fn log_uniform(&mut self, least: u32, most: u32) -> u32 {
        (f64::from(least) * (f64::from(most) / f64::from(least)).powf(self.rng.f64())) as u32
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.rng.usize(..choices.len())]
    }

    /// Any host but `host`.
    pub fn other_than(&mut self, host: Host) -> Host {
        let hosts = self.workload.topology.hosts();
        Host((host.0 + self.rng.u32(1..hosts)) % hosts)
    }

    /// One long message, whose length shrinks with the scale.
    pub fn shard(&mut self, start_ns: u64, direction: Direction, from: Host, to: Host, bytes: u32) {
        self.add(direction.call(start_ns, from, to, (f64::from(bytes) * self.scale) as u32));
    }

    /// A shard from each of `senders` to the receiver, all at one instant.
    pub fn wave(
        &mut self,
        start_ns: u64,
        direction: Direction,
        senders: impl Iterator<Item = Host>,
        bytes: u32,
    ) {
        senders.for_each(|sender| self.shard(start_ns, direction, sender, RECEIVER, bytes));
    }

    /// A step of calls of 100 B to 2 KB each way, to hosts drawn from `servers`.
    pub fn step(&mut self, start_ns: u64, src: Host, fan_out: usize, servers: &Popularity) {
        let step = Some(self.next_step());
        for _ in 0..fan_out {
            let dst = servers.draw_other_than(src, &mut self.rng);
            let [request, response] = [(); 2].map(|()| self.rng.u32(100..=Row::SHORT_BYTES));
            self.add(Row { step, ..Row::new(start_ns, src, dst, request, response) });
        }
    }

    /// A number that no step has yet.
    pub fn next_step(&mut self) -> i64 {
        self.steps += 1;
        self.steps - 1
    }
}

/// Built-in traces hold whole microseconds, which any reader of `trace.csv` can parse.
pub(super) fn whole_microseconds(ns: u64) -> u64 {
    ns - ns % US
}

/// Hosts that are drawn by Zipf's law: the nth most popular in proportion to n to the power of -`skew`.
pub(super) struct Popularity {
    ranked: Vec<Host>,
    cumulative: Vec<f64>,
}

impl Popularity {
    pub fn zipf(hosts: Range<u32>, skew: f64, rng: &mut Rng) -> Self {
        let mut ranked: Vec<_> = hosts.map(Host).collect();
        rng.shuffle(&mut ranked);
        let cumulative = weights(ranked.len() as u32, skew).scan(0.0, |sum, weight| {
            *sum += weight;
            Some(*sum)
        });
        Self { cumulative: cumulative.collect(), ranked }
    }

    /// The skew at which the hottest of `hosts` is drawn `factor` times as often as the mean.
    pub fn skew_for(hosts: u32, factor: f64) -> f64 {
        let (mut low, mut high) = (0.0, 4.0);
        for _ in 0..30 {
            let skew = f64::midpoint(low, high);
            let hottest = f64::from(hosts) / weights(hosts, skew).sum::<f64>();
            if hottest < factor { low = skew } else { high = skew }
        }
        low
    }

    pub fn most_popular(&self) -> Host {
        self.ranked[0]
    }

    pub fn draw(&self, rng: &mut Rng) -> Host {
        let point = rng.f64() * self.cumulative[self.cumulative.len() - 1];
        self.ranked[self.cumulative.partition_point(|&sum| sum < point)]
    }

    pub fn draw_other_than(&self, host: Host, rng: &mut Rng) -> Host {
        loop {
            let drawn = self.draw(rng);
            if drawn != host {
                return drawn;
            }
        }
    }
}

fn weights(hosts: u32, skew: f64) -> impl Iterator<Item = f64> {
    (1..=hosts).map(move |rank| f64::from(rank).powf(-skew))
}
