//! Scenarios without faults that press on one policy each: fairness, admission, ordering, the uplink.

use super::builder::{Builder, Direction, MB, RECEIVER, TOKEN_BYTES, whole_microseconds};
use super::rounds::{lone_calls, shard_senders, short_calls};
use crate::{Host, Load, MS, Row, SECOND, Topology, US};

/// The bytes on the wire for each byte of a message that fills its packets, at an MTU of 1500: 38 for
/// Ethernet, 28 for IP and UDP, and about 48 for a transport's header and tag.
const WIRE_BYTES_PER_BYTE: f64 = 1538.0 / 1424.0;

/// How many messages of `bytes` a second offer `gbps`.
fn per_second(gbps: f64, bytes: f64) -> f64 {
    gbps * 1e9 / 8.0 / bytes
}

/// Shorter messages that never stop, and one long one that must finish all the same.
pub(super) fn starve(builder: &mut Builder) {
    let senders: Vec<_> = (1..11).chain(40..50).map(Host).collect();
    for start_ns in builder.poisson(per_second(9.3, 128_000.0), 0..3 * SECOND) {
        let sender = builder.pick(&senders);
        builder.add(Direction::Push.call(start_ns, sender, RECEIVER, 128_000));
    }
    builder.shard(200 * MS, Direction::Push, Host(20), RECEIVER, 64 * MB);
}

/// More than the link can carry before the deadline.
pub(super) fn overload(builder: &mut Builder, direction: Direction) {
    lone_calls(builder);
    let flood = builder.phase(Load::Flood, 2 * SECOND);
    builder.wave(flood.start, direction, shard_senders(), 64 * MB);
    short_calls(builder, 10_000.0, flood);
}

/// Every size from 100 B to 16 MB, spread evenly in logarithm, filling 80% of the link.
pub(super) fn mixed(builder: &mut Builder) {
    const LEAST: u32 = 100;
    const MOST: u32 = 16 * MB;
    let span_of_logarithms = (f64::from(MOST) / f64::from(LEAST)).ln();
    let send = |builder: &mut Builder, start_ns, bytes| {
        let sender = builder.other_than(RECEIVER);
        builder.add(Direction::Push.call(start_ns, sender, RECEIVER, bytes));
    };

    // Sweeps through the sizes, half a doubling at a time, each message done before the next starts.
    let lone = builder.phase(Load::Lone, 3 * SECOND);
    let (mut start_ns, mut position) = (0, 0.0_f64);
    while start_ns < lone.end - 100 * MS {
        let bytes = (f64::from(LEAST) * position.exp()) as u32;
        send(builder, whole_microseconds(start_ns), bytes);
        start_ns += builder.stretch(500 * US + 2 * u64::from(bytes));
        position = (position + 2_f64.ln() / 2.0) % span_of_logarithms;
    }

    let mean_bytes = f64::from(MOST - LEAST) / span_of_logarithms;
    let flood = builder.phase(Load::Flood, 15 * SECOND);
    for start_ns in builder.poisson(per_second(8.0, mean_bytes * WIRE_BYTES_PER_BYTE), flood) {
        let bytes = builder.log_uniform(LEAST, MOST);
        send(builder, start_ns, bytes);
    }
}

/// Short calls that alone offer a little more than a link of 1 Gbit/s, and one long message beside them.
pub(super) fn saturate(builder: &mut Builder) {
    const WIRE_BYTES: f64 = (Row::SHORT_BYTES + 2 * 114) as f64;
    builder.workload.topology = Topology::new(2, 40, 1.0, 10.0);
    lone_calls(builder);
    let flood = builder.phase(Load::Flood, SECOND);
    builder.shard(flood.start + 100 * MS, Direction::Push, Host(20), RECEIVER, 8 * MB);
    let senders: Vec<_> = (1..5).chain(40..44).map(Host).collect();
    for start_ns in builder.poisson(per_second(1.005, WIRE_BYTES), flood) {
        let sender = builder.pick(&senders);
        builder.add(Row::new(start_ns, sender, RECEIVER, Row::SHORT_BYTES, TOKEN_BYTES));
    }
}

/// Pairs of hosts in different racks that together offer four times the uplink.
pub(super) fn uplink(builder: &mut Builder) {
    const PAIRS: u32 = 8;
    builder.workload.topology.uplink_gbps = 10.0 * f64::from(PAIRS) / 4.0;
    lone_calls(builder);
    let flood = builder.phase(Load::Flood, SECOND);
    for pair in 0..PAIRS {
        for _ in 0..4 {
            builder.shard(flood.start, Direction::Push, Host(41 + pair), Host(2 + pair), 64 * MB);
        }
    }
    short_calls(builder, 10_000.0, flood.start..flood.start + 800 * MS);
}

/// Eight endpoints behind one port, each with an incast. The port is the uplink of a rack of eight, made as fast
/// and as deep as a host's, so that each endpoint believes that the whole link is its own.
pub(super) fn neighbours(builder: &mut Builder) {
    const ENDPOINTS: u32 = 8;
    let topology = Topology::new(9, ENDPOINTS, 10.0, 10.0);
    builder.workload.topology = Topology { uplink_buffer_bytes: topology.port_buffer_bytes, ..topology };
    lone_calls(builder);
    let flood = builder.phase(Load::Flood, SECOND);
    for receiver in (0..ENDPOINTS).map(Host) {
        for sender in (ENDPOINTS..).take(50).map(Host) {
            builder.shard(flood.start, Direction::Push, sender, receiver, 2 * MB);
        }
    }
    short_calls(builder, 10_000.0, flood.start..flood.start + 600 * MS);
}

/// One sender and fifty receivers, each of which would let it fill its link. Its answers to short calls share that.
pub(super) fn scatter(builder: &mut Builder) {
    lone_calls(builder);
    let flood = builder.phase(Load::Flood, SECOND);
    shard_senders().for_each(|host| builder.shard(flood.start, Direction::Push, RECEIVER, host, 16 * MB));
    short_calls(builder, 10_000.0, flood.start..flood.start + 650 * MS);
}

/// Each of 32 hosts sends to each of the others at once, so that senders and receivers have to pair up.
pub(super) fn shuffle(builder: &mut Builder) {
    let hosts = || (0..16).chain(40..56).map(Host);
    lone_calls(builder);
    let flood = builder.phase(Load::Flood, SECOND);
    for from in hosts() {
        for to in hosts().filter(|&to| to != from) {
            builder.shard(flood.start, Direction::Push, from, to, 4 * MB);
        }
    }
    short_calls(builder, 10_000.0, flood.start..flood.start + 100 * MS);
}

/// Thousands of messages of middling size that all wait for one link, and all have to keep moving.
pub(super) fn backlog(builder: &mut Builder) {
    lone_calls(builder);
    let flood = builder.phase(Load::Flood, 2 * SECOND);
    for _ in 0..5_000 {
        let (sender, bytes) = (builder.other_than(RECEIVER), builder.rng.u32(150_000..350_000));
        builder.shard(flood.start, Direction::Push, sender, RECEIVER, bytes);
    }
    short_calls(builder, 10_000.0, flood.start..flood.start + SECOND);
}
