//! Scenarios for separate machines, each with one host, on a network of modest speed.
//!
//! Their floods leave room between waves, because the machines' clocks agree only roughly.

use std::ops::Range;

use super::builder::{Builder, Direction, MB, Popularity, RECEIVER};
use crate::{Host, Load, MS, Row, SECOND, Topology};

const MACHINES: u32 = 51;
const LINK_GBPS: f64 = 2.0;
const SHARD_BYTES: u32 = 4 * MB;
const WAVE_GAP_NS: usize = 2_500 * MS as usize;
const CALLERS: [Host; 4] = [Host(1), Host(2), Host(3), Host(4)];
const SIZES: [u32; 3] = [100, 512, 2048];
const FAN_OUT: usize = 36;

fn one_rack(builder: &mut Builder, machines: u32) {
    builder.workload.topology = Topology::new(1, machines, LINK_GBPS, LINK_GBPS);
}

/// Every other machine sends a shard to the receiver, while four of them make short calls to it.
pub(super) fn incast(builder: &mut Builder, direction: Direction) {
    one_rack(builder, MACHINES);
    for _ in 0..2 {
        let lone = builder.phase(Load::Lone, 2 * SECOND);
        let quiet = builder.phase(Load::Quiet, SECOND);
        let flood = builder.phase(Load::Flood, 10 * SECOND);
        for start_ns in flood.clone().step_by(WAVE_GAP_NS) {
            builder.wave(start_ns, direction, (1..MACHINES).map(Host), SHARD_BYTES);
        }
        for start_ns in
            [builder.every(2 * MS, lone), builder.poisson(2_000.0, quiet.start..flood.end)].concat()
        {
            let (caller, size) = (builder.pick(&CALLERS), builder.pick(&SIZES));
            builder.add(Row::new(start_ns, caller, RECEIVER, size, size));
        }
    }
}

/// The main job: the receiver runs steps over the other machines, and pulls a shard from each of them in every wave.
pub(super) fn main_job(builder: &mut Builder) {
    one_rack(builder, MACHINES);
    let servers = Popularity::zipf(1..MACHINES, 1.0, &mut builder.rng);
    for _ in 0..2 {
        let quiet = builder.phase(Load::Quiet, 4 * SECOND);
        let flood = builder.phase(Load::Flood, 10 * SECOND);
        for start_ns in flood.clone().step_by(WAVE_GAP_NS) {
            builder.wave(start_ns, Direction::Pull, (1..MACHINES).map(Host), SHARD_BYTES / 2);
        }
        for start_ns in builder.poisson(100.0, quiet.start..flood.end) {
            builder.step(start_ns, RECEIVER, FAN_OUT, &servers);
        }
    }
}

/// Every machine makes 1,000 calls a second, in steps of 12, for their operator to inflict one fault on.
pub(super) fn mesh(builder: &mut Builder, machines: u32) {
    one_rack(builder, machines);
    let servers = Popularity::zipf(0..machines, 0.25, &mut builder.rng);
    let span = builder.phase(Load::Flood, 14 * SECOND);
    for start_ns in builder.poisson(f64::from(machines) * 1_000.0 / 12.0, span) {
        let src = Host(builder.rng.u32(..machines));
        builder.step(start_ns, src, 12, &servers);
    }
}

/// Every machine runs steps over all the others, at a rate that does not depend on how many there are.
pub(super) fn steps(builder: &mut Builder, machines: u32) {
    one_rack(builder, machines);
    let loaded = builder.phase(Load::Quiet, 5 * SECOND);
    steps_everywhere(builder, 50.0, loaded);
}

/// A long, even load of steps and shards between all machines, for their operator to inflict faults on.
pub(super) fn endure(builder: &mut Builder) {
    one_rack(builder, MACHINES);
    let span = builder.phase(Load::Flood, 240 * SECOND);
    steps_everywhere(builder, 5.0, span.clone());
    for start_ns in builder.poisson(4.0 * f64::from(MACHINES), span) {
        let from = Host(builder.rng.u32(..MACHINES));
        let (to, bytes) = (builder.other_than(from), builder.log_uniform(20_000, 4 * MB));
        let direction = builder.pick(&[Direction::Push, Direction::Pull]);
        builder.shard(start_ns, direction, from, to, bytes);
    }
    // Handlers that take a while are the ones that a fault catches midway.
    builder.workload.trace.iter_mut().step_by(10).for_each(|row| row.service_ns = 20 * MS);
}

fn steps_everywhere(builder: &mut Builder, per_second_a_host: f64, span: Range<u64>) {
    let machines = builder.workload.topology.hosts();
    let servers = Popularity::zipf(0..machines, 0.0, &mut builder.rng);
    for src in (0..machines).map(Host) {
        for start_ns in builder.poisson(per_second_a_host, span.clone()) {
            builder.step(start_ns, src, FAN_OUT, &servers);
        }
    }
}
