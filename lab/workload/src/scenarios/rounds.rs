//! The main job: rounds of a lone, a quiet and a flood phase, with 50-to-1 waves in each flood.

use std::ops::Range;

use super::builder::{Builder, Direction, MB, Popularity, RECEIVER};
use crate::{Host, Load, MS, Row, SECOND, Topology, US};

const ROUNDS: usize = 4;
pub(super) const SHARD_BYTES: u32 = 16 * MB;
/// Two in each rack. The first of each pair also sends shards.
const CALLERS: [Host; 4] = [Host(1), Host(30), Host(40), Host(70)];
const SIZES: [u32; 3] = [100, 512, 2048];

/// 25 hosts in each rack.
pub(super) fn shard_senders() -> impl Iterator<Item = Host> {
    (1..26).chain(40..65).map(Host)
}

/// Appends a lone phase in which every caller tries every size in turn.
pub(super) fn lone_calls(builder: &mut Builder) {
    let span = builder.phase(Load::Lone, 500 * MS);
    for (turn, start_ns) in builder.every(200 * US, span).into_iter().enumerate() {
        let size = SIZES[turn % SIZES.len()];
        builder.add(Row::new(start_ns, CALLERS[turn % CALLERS.len()], RECEIVER, size, size));
    }
}

/// Short calls to the receiver, as a Poisson process.
pub(super) fn short_calls(builder: &mut Builder, per_second: f64, span: Range<u64>) {
    for start_ns in builder.poisson(per_second, span) {
        let (caller, size) = (builder.pick(&CALLERS), builder.pick(&SIZES));
        builder.add(Row::new(start_ns, caller, RECEIVER, size, size));
    }
}

/// Appends a quiet and a flood phase, and returns their span. On a faster link the waves come as much closer.
fn quiet_then_flood(builder: &mut Builder, direction: Direction, senders: &[Host]) -> Range<u64> {
    let quiet = builder.phase(Load::Quiet, SECOND);
    let flood = builder.phase(Load::Flood, 1800 * MS);
    let wave_gap_ns = (900.0 * 10.0 / builder.workload.topology.link_gbps) as u64 * MS;
    for start_ns in flood.clone().step_by(wave_gap_ns as usize) {
        builder.wave(start_ns, direction, senders.iter().copied(), SHARD_BYTES);
    }
    quiet.start..flood.end
}

pub(super) fn incast(builder: &mut Builder, direction: Direction, link_gbps: f64) {
    builder.workload.topology = Topology::new(2, 40, link_gbps, 10.0 * link_gbps);
    for _ in 0..ROUNDS {
        lone_calls(builder);
        let loaded = quiet_then_flood(builder, direction, &Vec::from_iter(shard_senders()));
        short_calls(builder, 45_000.0, loaded);
    }
}

pub(super) fn steps(builder: &mut Builder, link_gbps: f64) {
    builder.workload.topology = Topology::new(2, 40, link_gbps, 10.0 * link_gbps);
    rounds_of_steps(builder, &Vec::from_iter(shard_senders()));
}

/// `steps` with twelve servers in the caller's rack, which hold the 50 shards between them.
pub(super) fn steps_few(builder: &mut Builder) {
    builder.workload.topology = Topology::new(1, 13, 10.0, 100.0);
    rounds_of_steps(builder, &Vec::from_iter((1..=12).map(Host).cycle().take(50)));
}

fn rounds_of_steps(builder: &mut Builder, senders: &[Host]) {
    let servers = Popularity::zipf(1..builder.workload.topology.hosts(), 1.0, &mut builder.rng);
    for _ in 0..ROUNDS {
        let lone = builder.phase(Load::Lone, 500 * MS);
        let loaded = quiet_then_flood(builder, Direction::Pull, senders);
        for start_ns in [builder.every(2 * MS, lone), builder.poisson(1250.0, loaded)].concat() {
            builder.step(start_ns, RECEIVER, 36, &servers);
        }
    }
}
