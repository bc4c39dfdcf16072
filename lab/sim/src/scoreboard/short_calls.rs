//! The families that press on the express lane. Their links are slow, so that few calls fill them.

use lanebreak_workload::Action::{Isolate, Jitter, Kill, KillSwitch, Loss, Pause};
use lanebreak_workload::{Host, MS, SECOND, Topology, US};

use super::draw::{Draw, Steps, THROUGHOUT};

/// What a short call's packet adds to its payload on the wire.
const HEADER_BYTES: f64 = 125.0;
/// The calls that start this long after an outage or an overload must succeed.
const RECOVERY_NS: u64 = SECOND;

fn rack(hosts: u32) -> Topology {
    Topology::new(1, hosts, 10.0, 100.0)
}

/// In one seed in four, one of the distance, the jitter and the loss is rare.
pub(super) fn fitting(draw: &mut Draw) {
    let mut ranges = [(10.0, 10e3), (100.0, 50e3), (0.05, 5.0)];
    if draw.one_in(4) {
        let which = draw.rng.usize(..3);
        ranges[which] = [(10e3, 300e3), (50e3, 250e3), (5.0, 25.0)][which];
    }
    let [round_trip_us, jitter_us, loss_percent] = ranges;
    let (hosts, delay_ns) = (draw.count(3, 40), draw.delay_ns(round_trip_us.0, round_trip_us.1));
    draw.network(Topology { delay_ns, ..rack(hosts) });
    let steps = Steps {
        width: draw.count(1, 36),
        bytes: [draw.count(50, 6_000), draw.count(50, 6_000)],
        service_ns: u64::from(draw.count(1, 50_000)) * US,
        ..Steps::new(0..4_500, draw.between(200.0, 12_000.0), 0..1, 1..hosts)
    };
    draw.steps(steps);
    for (action, (least, most)) in [(Jitter, jitter_us), (Loss, loss_percent)] {
        let (from_ms, value) = (draw.millis(1, 3_000), draw.between(least, most));
        draw.fault(action, 0..1, from_ms..THROUGHOUT.end, value);
    }
    let (action, host, at_ms) = (draw.pick(&[Pause, Isolate]), draw.count(1, 3) - 1, draw.millis(500, 3_000));
    let end_ms = at_ms + draw.millis(5, 500);
    draw.fault(action, host..host + 1, at_ms..end_ms, 0.0);
}

/// The server's one core, or its link, is 20 to 50% full.
pub(super) fn outages(draw: &mut Draw) {
    let (hosts, calls_per_s, share) =
        (draw.count(10, 300), draw.between(500.0, 5_000.0), draw.between(0.2, 0.5));
    let mut topology = Topology { delay_ns: draw.delay_ns(10.0, 2e3), ..rack(hosts) };
    let request_bytes = draw.count(100, 2_048);
    if draw.one_in(2) {
        (topology.host_cores, topology.packet_cost_ns) = (1, (share / calls_per_s / 2.0 * 1e9) as u64);
    } else {
        topology.link_gbps = calls_per_s * (f64::from(request_bytes) + 2.0 * HEADER_BYTES) * 8e-9 / share;
        topology.port_buffer_bytes = draw.count(25_000, 1_000_000).into();
    }
    draw.network(topology);
    draw.steps(Steps { bytes: [request_bytes, 100], ..Steps::new(0..5_000, calls_per_s, 1..hosts, 0..1) });
    let (action, span_ms) = (draw.pick(&[Pause, Pause, Isolate, Kill]), 1_500..1_500 + draw.millis(100, 700));
    if action == Kill {
        let exposed_ns = 1_400 * MS..span_ms.end * MS + RECOVERY_NS;
        draw.is_exposed = Box::new(move |row| exposed_ns.contains(&row.start_ns));
    }
    draw.fault(action, 0..1, span_ms, 0.0);
}

/// Sets up racks whose uplinks are `share` full with the steps that are returned.
fn mesh(draw: &mut Draw, share: f64, most_calls_per_s: f64, span_ms: std::ops::Range<u64>) -> Steps {
    let (racks, each, bytes) = (draw.count(3, 6), draw.count(8, 19), draw.count(100, 1_200));
    let hosts = racks * each;
    let calls_per_s = (draw.between(8.0, 30.0) * f64::from(hosts * hosts)).min(most_calls_per_s);
    let crossing = 2.0 * f64::from(racks - 1) / f64::from(racks * racks);
    let bytes_per_s = calls_per_s * crossing * (f64::from(bytes) + HEADER_BYTES) / share;
    let uplink_buffer_bytes = (bytes_per_s * draw.between(0.002, 0.3)).max(20e3) as u64;
    draw.network(Topology { uplink_buffer_bytes, ..Topology::new(racks, each, 10.0, bytes_per_s * 8e-9) });
    draw.options.warm = true;
    let (jitter_us, loss_percent) = (draw.between(10.0, 10e3), draw.between(0.001, 1.0));
    draw.fault(Jitter, 0..hosts, THROUGHOUT, jitter_us);
    draw.fault(Loss, 0..hosts, THROUGHOUT, loss_percent);
    Steps {
        width: draw.count(4, 36),
        bytes: [bytes; 2],
        service_ns: u64::from(draw.count(1, 10_000)) * US,
        ..Steps::new(span_ms, calls_per_s, 0..hosts, 0..hosts)
    }
}

pub(super) fn meshes(draw: &mut Draw) {
    let share = draw.between(0.5, 0.8);
    let steps = mesh(draw, share, 20_000.0, 0..4_500);
    let hosts = steps.callers.end;
    draw.steps(steps);
    let (action, targets) = draw.pick(&[(KillSwitch, 1), (Pause, hosts / 3), (Isolate, hosts / 4)]);
    let end_ms = 1_000 + draw.millis(300, 800);
    draw.fault(action, 0..targets, 1_000..end_ms, 0.0);
}

/// The overload lasts from 1 s to 4 s. The bystanders' steps stay within their racks.
pub(super) fn uplink_overloads(draw: &mut Draw) {
    let usual = mesh(draw, 0.4, 4_000.0, 0..6_000);
    let Topology { racks, hosts_per_rack, .. } = draw.workload.topology;
    let calls_per_s = usual.calls_per_s * (draw.between(1.3, 4.0) / 0.4 - 1.0);
    draw.steps(Steps { span_ms: 1_000..4_000, calls_per_s, ..usual.clone() });
    for hosts in (0..racks).map(|rack| rack * hosts_per_rack..(rack + 1) * hosts_per_rack) {
        draw.steps(Steps { calls_per_s: 500.0, callers: hosts.clone(), servers: hosts, ..usual.clone() });
    }
    draw.steps(usual);
    draw.is_exposed = Box::new(move |row| {
        row.src.0 / hosts_per_rack != row.dst.0 / hosts_per_rack && row.start_ns < 4 * SECOND + RECOVERY_NS
    });
}

/// The overload of host 0's port lasts from 1 s to 5 s.
pub(super) fn port_overloads(draw: &mut Draw) {
    const LINK_GBPS: f64 = 0.05;
    let [round_trip_us, loss_percent] =
        if draw.one_in(5) { [(10e3, 150e3), (1.0, 25.0)] } else { [(20.0, 10e3), (0.01, 5.0)] };
    let (hosts, request_bytes) = (draw.count(4, 100), draw.count(600, 6_000));
    let topology = Topology {
        link_gbps: LINK_GBPS,
        port_buffer_bytes: draw.count(25_000, 4_000_000).into(),
        delay_ns: draw.delay_ns(round_trip_us.0, round_trip_us.1),
        ..rack(hosts)
    };
    draw.network(topology);
    let capacity_per_s = LINK_GBPS / 8e-9 / (1.08 * f64::from(request_bytes) + 80.0);
    let (bystanders_per_s, times) = (draw.between(200.0, 3_000.0), draw.between(1.0, 4.0));
    draw.steps(Steps::new(0..8_000, bystanders_per_s, 1..hosts, 1..hosts));
    for (span_ms, share) in [(0..8_000, 0.3), (1_000..5_000, times)] {
        let steps = Steps::new(span_ms, share * capacity_per_s, 1..hosts, 0..1);
        draw.steps(Steps { bytes: [request_bytes, 100], ..steps });
    }
    let (jitter_us, loss_percent) = (draw.between(50.0, 20e3), draw.between(loss_percent.0, loss_percent.1));
    draw.fault(Jitter, 1..hosts, THROUGHOUT, jitter_us);
    draw.fault(Loss, 0..1, THROUGHOUT, loss_percent);
    // A backlog at a caller can be as old as a call's deadline, and the port's buffer takes up to 0.64 s to drain.
    draw.is_exposed = Box::new(|row| row.dst == Host(0) && row.start_ns < 6 * SECOND + RECOVERY_NS);
}

/// A busy VM looks so to its callers. Its trouble begins before they know what is usual, and in one seed in three it is rare.
pub(super) fn slow_peers(draw: &mut Draw) {
    let (hosts, delay_ns) = (draw.count(8, 30), draw.delay_ns(100.0, 5e3));
    draw.network(Topology { delay_ns, ..rack(hosts) });
    let (width, bytes) = (draw.count(4, 24), [draw.count(100, 2_000); 2]);
    let calls_per_s = draw.between(50.0, 250.0) * f64::from(hosts);
    draw.steps(Steps { width, bytes, ..Steps::new(0..5_000, calls_per_s, 0..1, 1..hosts) });
    let (least_us, most_us) = if draw.one_in(3) { (100e3, 300e3) } else { (15e3, 50e3) };
    let (from_ms, jitter_us) = (draw.millis(10, 600), draw.between(least_us, most_us));
    draw.fault(Jitter, 1..2, from_ms..THROUGHOUT.end, jitter_us);
    for most_ms in [100, 3_000, 3_000].into_iter().take(draw.rng.usize(..4)) {
        let at_ms = from_ms + draw.millis(20, most_ms);
        let end_ms = at_ms + draw.millis(10, 60);
        draw.fault(Isolate, 1..2, at_ms..end_ms, 0.0);
    }
}

/// The late hosts need 20 to 60% of the time that is left to them.
pub(super) fn late_callers(draw: &mut Draw) {
    let (hosts, host_cores) = (draw.count(4, 24), draw.pick(&[1, 1, 2]));
    let late = draw.pick(&[1, hosts]);
    let calls_per_s = draw.between(4_000.0, 16_000.0);
    let left = draw.late_threads(0..late, 5_000);
    // Each of a call's two hosts sends a packet and receives one.
    let packets_per_s = 4.0 * calls_per_s / f64::from(hosts);
    let packet_cost_ns = (draw.between(0.2, 0.6) * left * 1e9 / packets_per_s) as u64;
    draw.network(Topology { host_cores, packet_cost_ns, ..rack(hosts) });
    let (width, bytes) = (draw.count(4, 36), [draw.count(100, 1_300); 2]);
    draw.steps(Steps { width, bytes, ..Steps::new(0..3_000, calls_per_s, 0..hosts, 0..hosts) });
}
