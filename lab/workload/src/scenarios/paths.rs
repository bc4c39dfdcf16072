//! Scenarios in which one of an uplink's eight paths fails. Each has two waves before that, and three after.

use super::builder::{Builder, Direction, Popularity, RECEIVER};
use super::rounds::SHARD_BYTES;
use crate::{Action, Fault, Host, Load, MS, Topology};

const WAVE_GAP_NS: u64 = 900 * MS;

/// Appends the flood and its fault, which begins in the midst of the third wave. Returns when each wave starts.
fn flood(builder: &mut Builder, loss_percent: f64) -> Vec<u64> {
    builder.workload.topology.paths = 8;
    let flood = builder.phase(Load::Flood, 5 * WAVE_GAP_NS);
    let at_ns = flood.start + 2 * WAVE_GAP_NS + 100 * MS;
    let fault = Fault::outage(at_ns, Action::PathLoss, 0, flood.end - at_ns);
    builder.workload.faults.push(Fault { value: loss_percent, ..fault });
    flood.step_by(WAVE_GAP_NS as usize).collect()
}

/// Steps to 24 servers in the other rack, which hold the 50 shards between them.
pub(super) fn steps(builder: &mut Builder, loss_percent: f64) {
    builder.workload.topology = Topology::new(2, 24, 10.0, 100.0);
    let servers = Popularity::zipf(24..48, 1.0, &mut builder.rng);
    let lone = builder.phase(Load::Lone, 400 * MS);
    let waves = flood(builder, loss_percent);
    let loaded = lone.end..lone.end + waves.len() as u64 * WAVE_GAP_NS;
    for start_ns in [builder.every(2 * MS, lone), builder.poisson(1250.0, loaded)].concat() {
        builder.step(start_ns, RECEIVER, 36, &servers);
    }
    for start_ns in waves {
        builder.wave(start_ns, Direction::Pull, (24..48).map(Host).cycle().take(50), SHARD_BYTES);
    }
}

/// Each of eight hosts pulls a shard from each of the other rack's eight, so that the uplink is what limits them.
pub(super) fn uplink(builder: &mut Builder, loss_percent: f64) {
    builder.workload.topology = Topology::new(2, 8, 10.0, 16.0);
    for start_ns in flood(builder, loss_percent) {
        for (to, from) in (0..8).flat_map(|to| (8..16).map(move |from| (Host(to), Host(from)))) {
            builder.shard(start_ns, Direction::Pull, from, to, SHARD_BYTES);
        }
    }
}
