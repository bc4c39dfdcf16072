//! Scenarios of thousands of hosts, most of them for the simulator.

use std::ops::Range;

use super::builder::{Builder, Direction, MB, Popularity, RECEIVER, TOKEN_BYTES, whole_microseconds};
use crate::{Action, Fault, Host, Load, MS, Row, SECOND, Topology, US};

/// The length of the flood at full load.
const PEAK_NS: u64 = 20 * MS;
const STEPS_PER_HOST_SECOND: f64 = 1250.0;
const BULK_GBPS_PER_HOST: f64 = 5.0;
const SHARD_BYTES: Range<u32> = 8 * MB..64 * MB;
const INCASTS: u64 = 10;

fn set_racks(builder: &mut Builder, racks: u32, link_gbps: f64) {
    builder.workload.topology = Topology::new(racks, 40, link_gbps, 40.0 * link_gbps / 2.5);
}

pub(super) fn fleet(builder: &mut Builder, racks: u32, link_gbps: f64) {
    set_racks(builder, racks, link_gbps);
    let flood = traffic(builder, PEAK_NS);
    incasts(builder, flood);
}

/// The fleet at its worst: each incast converges on a machine with eight endpoints, and a rack dies as the rate doubles.
pub(super) fn peak(builder: &mut Builder) {
    const ENDPOINTS: u32 = 8;
    set_racks(builder, 60, 100.0);
    let topology = &mut builder.workload.topology;
    topology.hosts_per_rack += ENDPOINTS - 1;
    topology.endpoints_per_machine = vec![ENDPOINTS, 1];
    let topology = topology.clone();
    let flood = traffic(builder, PEAK_NS);
    for (number, first) in (0..INCASTS).zip((0..).step_by(topology.hosts_per_rack as usize)) {
        let (start_ns, direction) = incast_start(number, &flood);
        for receiver in (first..first + ENDPOINTS).cycle().take(50) {
            let sender = (first + builder.rng.u32(ENDPOINTS..topology.hosts())) % topology.hosts();
            builder.shard(start_ns, direction, Host(sender), Host(receiver), SHARD_BYTES.start);
        }
    }
    let kill = |Host(host)| Fault::outage(flood.start + PEAK_NS / 2, Action::Kill, host, 3 * SECOND);
    builder.workload.faults.extend(topology.hosts_in(topology.racks - 1).map(kill));
}

/// The fleet's traffic spread over `length_ns`, with the hosts of one rack dead for `outage_ns` of it.
pub(super) fn rack_loss(builder: &mut Builder, length_ns: u64, outage_ns: u64) {
    set_racks(builder, 60, 100.0);
    let flood = traffic(builder, length_ns);
    incasts(builder, flood.clone());
    let at_ns = flood.start + length_ns / 4;
    let hosts = builder.workload.topology.hosts_in(1);
    builder.workload.faults.extend(hosts.map(|host| Fault::outage(at_ns, Action::Kill, host.0, outage_ns)));
}

/// The fleet's hosts under a load that one machine can carry as processes: steps, incasts, and kills among them.
pub(super) fn light(builder: &mut Builder) {
    set_racks(builder, 60, 1.0);
    let hosts = builder.workload.topology.hosts();
    let popularity = Popularity::zipf(0..hosts, Popularity::skew_for(hosts, 10.0), &mut builder.rng);
    let flood = builder.phase(Load::Flood, 10 * SECOND);
    for start_ns in builder.poisson(200.0, flood.clone()) {
        let src = popularity.draw(&mut builder.rng);
        builder.step(start_ns, src, 36, &popularity);
    }
    let mut kills = Vec::from_iter(builder.workload.topology.hosts_in(1).map(|host| (4 * SECOND, host)));
    for (number, start_ns) in flood.step_by(SECOND as usize).enumerate() {
        let (receiver, direction) =
            (popularity.draw(&mut builder.rng), [Direction::Push, Direction::Pull][number % 2]);
        for _ in 0..50 {
            let sender = builder.other_than(receiver);
            builder.shard(start_ns, direction, sender, receiver, MB);
        }
        kills.extend((number % 3 == 2).then_some((start_ns + 100 * MS, receiver)));
    }
    let kill = |(at_ns, Host(host))| Fault::outage(at_ns, Action::Kill, host, 500 * MS);
    builder.workload.faults.extend(kills.into_iter().map(kill));
}

/// Every other host calls the receiver at one instant.
pub(super) fn barrier(builder: &mut Builder) {
    set_racks(builder, 60, 100.0);
    let call = |start_ns, src| Row::new(start_ns, src, RECEIVER, Row::SHORT_BYTES, TOKEN_BYTES);
    let lone = builder.phase(Load::Lone, 20 * MS);
    for start_ns in builder.every(100 * US, lone) {
        let src = builder.other_than(RECEIVER);
        builder.add(call(start_ns, src));
    }
    let flood = builder.phase(Load::Flood, 10 * MS);
    (1..builder.workload.topology.hosts()).for_each(|src| builder.add(call(flood.start, Host(src))));
}

/// Appends a lone phase, and a flood that holds what the target brings in 20 ms, but for the incasts. Returns the flood.
fn traffic(builder: &mut Builder, length_ns: u64) -> Range<u64> {
    let hosts = builder.workload.topology.hosts();
    let popularity = Popularity::zipf(0..hosts, Popularity::skew_for(hosts, 10.0), &mut builder.rng);
    let lone = builder.phase(Load::Lone, 200 * MS);
    let flood = builder.phase(Load::Flood, length_ns);
    let busy_hosts = f64::from(hosts) * PEAK_NS as f64 / length_ns as f64;

    // A twentieth of the time runs at twice the mean rate, and the rest a little under the mean.
    let mean = busy_hosts * STEPS_PER_HOST_SECOND;
    let steady = mean * 18.0 / 19.0;
    let middle = flood.start + length_ns / 2;
    let starts = [
        builder.every(200 * US, lone),
        builder.poisson(steady, flood.clone()),
        builder.poisson(2.0 * mean - steady, middle..middle + length_ns / 20),
    ];
    for start_ns in starts.concat() {
        let (src, fan_out) = (popularity.draw(&mut builder.rng), fan_out(builder));
        builder.step(start_ns, src, fan_out, &popularity);
    }
    background_shards(builder, busy_hosts, flood.clone());
    flood
}

/// 36 on average.
fn fan_out(builder: &mut Builder) -> usize {
    match builder.rng.u32(..350) {
        0..7 => 300,
        7..73 => 8,
        _ => 36,
    }
}

fn background_shards(builder: &mut Builder, busy_hosts: f64, span: Range<u64>) {
    let mean_bytes = f64::from(SHARD_BYTES.start + SHARD_BYTES.end) / 2.0;
    for start_ns in builder.poisson(busy_hosts * BULK_GBPS_PER_HOST * 1e9 / 8.0 / mean_bytes, span) {
        let from = Host(builder.rng.u32(..builder.workload.topology.hosts()));
        let (to, bytes) = (builder.other_than(from), builder.rng.u32(SHARD_BYTES));
        let direction = builder.pick(&[Direction::Push, Direction::Pull]);
        builder.add(direction.call(start_ns, from, to, bytes));
    }
}

/// Incasts begin one after another in the first half of `span`, and every other one is a pull.
fn incast_start(number: u64, span: &Range<u64>) -> (u64, Direction) {
    let start_ns = whole_microseconds(span.start + (span.end - span.start) / 2 * number / INCASTS);
    (start_ns, if number.is_multiple_of(2) { Direction::Push } else { Direction::Pull })
}

/// 50-to-1 waves between random hosts.
fn incasts(builder: &mut Builder, span: Range<u64>) {
    let mut hosts: Vec<_> = (0..builder.workload.topology.hosts()).map(Host).collect();
    builder.rng.shuffle(&mut hosts);
    for (number, group) in (0..INCASTS).zip(hosts.chunks(51)) {
        let (start_ns, direction) = incast_start(number, &span);
        for &sender in &group[1..] {
            builder.shard(start_ns, direction, sender, group[0], SHARD_BYTES.start);
        }
    }
}
