//! Scenarios with faults, on a few racks.

use super::builder::{Builder, Direction, MB, Popularity, RECEIVER};
use super::rounds::{self, SHARD_BYTES, lone_calls, shard_senders, short_calls};
use crate::{Action, Fault, Host, Load, MS, Row, SECOND, Topology, US};

fn impair_receiver(builder: &mut Builder, action: Action, percent: f64, duration_ns: u64) {
    builder
        .workload
        .faults
        .push(Fault { value: percent, ..Fault::outage(0, action, RECEIVER.0, duration_ns) });
}

/// The receiver of 300 messages is killed in their midst, while the network duplicates its packets.
pub(super) fn crash(builder: &mut Builder) {
    builder.workload.topology.racks = 8;
    for start_ns in [0, 3 * SECOND] {
        builder.wave(start_ns, Direction::Push, (1..=300).map(Host), 4 * MB);
    }
    impair_receiver(builder, Action::Duplicate, 10.0, 5 * SECOND);
    builder.workload.faults.push(Fault::outage(300 * MS, Action::Kill, RECEIVER.0, 50 * MS));
}

/// `incast`, losing 1% of the packets at the receiver's port throughout.
pub(super) fn incast_loss(builder: &mut Builder) {
    rounds::incast(builder, Direction::Push, 10.0);
    let end_ns = builder.workload.phases.last().map_or(0, |phase| phase.end_ns);
    impair_receiver(builder, Action::Loss, 1.0, end_ns);
}

/// Appends a lone phase and one wave beside short calls, and returns when the wave starts.
fn one_wave(builder: &mut Builder) -> u64 {
    lone_calls(builder);
    let flood = builder.phase(Load::Flood, 1500 * MS);
    builder.wave(flood.start, Direction::Push, shard_senders(), SHARD_BYTES);
    short_calls(builder, 10_000.0, flood.clone());
    flood.start
}

/// The receiver is cut off in mid-wave, for less than the deadline leaves to spare.
pub(super) fn cut(builder: &mut Builder) {
    let at_ns = one_wave(builder) + 200 * MS;
    builder.workload.faults.push(Fault::outage(at_ns, Action::Isolate, RECEIVER.0, 500 * MS));
}

/// Half of a wave's senders stop, and the others have enough left to fill the link for most of that time.
pub(super) fn frozen(builder: &mut Builder) {
    let at_ns = one_wave(builder) + 100 * MS;
    // Not the two that also make short calls.
    let sleepers = (2..14).chain(41..54);
    builder.workload.faults.extend(sleepers.map(|host| Fault::outage(at_ns, Action::Pause, host, 400 * MS)));
}

/// `steps`, with one of the busier shard senders killed early in every wave.
pub(super) fn steps_kill(builder: &mut Builder) {
    rounds::steps(builder, 10.0);
    let workload = &mut builder.workload;
    // The busiest servers are part of nearly every step, which would leave no steps to compare.
    let wanted_calls = workload.trace.len() / 36;
    let calls_to = |host: &Host| workload.trace.iter().filter(|row| row.dst == *host).count();
    let victim = shard_senders().min_by_key(|host| calls_to(host).abs_diff(wanted_calls)).unwrap_or(RECEIVER);
    let shards = workload.trace.iter().filter(|row| row.dst == victim && !row.is_short());
    let kills = shards.map(|row| Fault::outage(row.start_ns + 100 * MS, Action::Kill, victim.0, 400 * MS));
    workload.faults.extend(kills);
}

/// Steps to twelve servers during one wave after another, for 16 s. The busiest server, which has a third of the calls
/// and none of the shards, is dead from 4 s to 14 s.
pub(super) fn steps_no_backups(builder: &mut Builder) {
    builder.workload.topology = Topology::new(1, 13, 10.0, 100.0);
    let servers = Popularity::zipf(1..13, 1.0, &mut builder.rng);
    let (lone, flood) = (builder.phase(Load::Lone, 400 * MS), builder.phase(Load::Flood, 15_600 * MS));
    for start_ns in [builder.every(2 * MS, lone), builder.poisson(1250.0, flood.clone())].concat() {
        builder.step(start_ns, RECEIVER, 36, &servers);
    }
    let victim = servers.most_popular();
    for start_ns in flood.step_by(900 * MS as usize) {
        let senders = (1..13).map(Host).filter(|&host| host != victim).cycle().take(50);
        builder.wave(start_ns, Direction::Pull, senders, SHARD_BYTES);
    }
    builder.workload.faults.push(Fault::outage(4 * SECOND, Action::Kill, victim.0, 10 * SECOND));
}

/// The same, but every short call has a backup among the other servers.
pub(super) fn steps_backups(builder: &mut Builder) {
    steps_no_backups(builder);
    for row in builder.workload.trace.iter_mut().filter(|row| row.is_short()) {
        row.backup = Some(Host(1 + (row.dst.0 + builder.rng.u32(..11)) % 12));
    }
}

/// A steady load that fits, one switch down for 0.4 s, and the same load again. Does the cluster come back?
pub(super) fn relapse(builder: &mut Builder) {
    const CALLS_PER_S: f64 = 70_000.0;
    const FAN_OUT: usize = 12;
    // At two packets a call, of which 80 in 119 cross two of the three switches, the load takes 60% of this.
    let switch_packets_per_s = Some(130_000.0);
    builder.workload.topology = Topology { switch_packets_per_s, ..Topology::new(3, 40, 10.0, 100.0) };
    let mut hosts = Vec::from_iter((0..builder.workload.topology.hosts()).map(Host));
    for (step, start_ns) in (0..).zip(builder.poisson(CALLS_PER_S / FAN_OUT as f64, 0..8 * SECOND)) {
        // The load ramps up for a second, so that the start is not itself the disturbance.
        if builder.rng.u64(..SECOND) <= start_ns {
            builder.rng.shuffle(&mut hosts);
            for &dst in &hosts[1..=FAN_OUT] {
                builder.add(Row { step: Some(step), ..Row::new(start_ns, hosts[0], dst, 100, 100) });
            }
        }
    }
    builder.workload.faults.push(Fault::outage(2 * SECOND, Action::KillSwitch, 0, 400 * MS));
}

/// Uneven calls of many sizes among 48 hosts, through more than 1,000 outages in 45 s.
pub(super) fn chaos(builder: &mut Builder) {
    builder.workload.topology = Topology::new(4, 12, 2.0, 10.0);
    let hosts = Popularity::zipf(0..builder.workload.topology.hosts(), 0.7, &mut builder.rng);
    let lone = builder.phase(Load::Lone, 500 * MS);
    let flood = builder.phase(Load::Flood, 45 * SECOND);
    let short = [builder.every(200 * US, lone), builder.poisson(8_000.0, flood.clone())].concat();
    for (starts, most) in [(short, Row::SHORT_BYTES), (builder.poisson(400.0, flood.clone()), 8 * MB)] {
        for start_ns in starts {
            let src = hosts.draw(&mut builder.rng);
            let dst = hosts.draw_other_than(src, &mut builder.rng);
            let [request, response] = [(); 2].map(|()| builder.log_uniform(1, most));
            let is_slow = start_ns >= flood.start && builder.rng.u32(..10) == 0;
            let service_ns = if is_slow { u64::from(builder.log_uniform(1, 50_000)) * US } else { 0 };
            builder.add(Row { service_ns, ..Row::new(start_ns, src, dst, request, response) });
        }
    }
    scatter_outages(builder, (flood.start..flood.end - 3 * SECOND).step_by(36 * MS as usize));
}

/// Starts an outage at each instant, of a host or switch that is not already in one. The first rack is
/// spared, so that some calls are always between healthy hosts.
fn scatter_outages(builder: &mut Builder, instants: impl Iterator<Item = u64>) {
    let topology = builder.workload.topology.clone();
    for at_ns in instants {
        let fault = loop {
            let action = match builder.rng.u32(..25) {
                0 => Action::KillSwitch,
                _ => builder.pick(&[Action::Kill, Action::Pause, Action::Isolate]),
            };
            let target = match action {
                Action::KillSwitch => builder.rng.u32(1..topology.racks),
                _ => builder.rng.u32(topology.hosts_per_rack..topology.hosts()),
            };
            let fault = Fault::outage(at_ns, action, target, u64::from(builder.log_uniform(1, 2_500)) * MS);
            let clashes = |other: &Fault| other.target == fault.target && other.end_ns() + 100 * MS > at_ns;
            if !builder.workload.faults.iter().any(clashes) {
                break fault;
            }
        };
        builder.workload.faults.push(fault);
    }
}
