//! The loads. Most have 120 hosts in 3 racks make steps of 12 calls of 100 B, and meet their trouble at 2 s.

use std::ops::Range;

use crate::{Action, Fault, Host, MS, Row, SECOND, Target, Topology, US, Workload, scenarios};

const TROUBLE_NS: u64 = 2 * SECOND;
/// What uplinks of 0.15 Gbit/s carry of those calls, of which two in three cross them.
const CAPACITY_PER_S: f64 = 176_000.0;

/// A load, its trouble, and how to run and judge it.
#[derive(Debug)]
pub struct Case {
    /// What to run.
    pub workload: Workload,
    /// Whether the hosts are tuned, rather than plain.
    pub tuned: bool,
    /// Whether sessions are opened before time zero.
    pub warm: bool,
    pub(super) figure: Figure,
}

/// What to report, beside the failures and the packets.
#[derive(Debug)]
pub(super) enum Figure {
    /// How soon service is back after the trouble is over.
    Back { over_ns: u64 },
    /// How much of a bottleneck goes to whole steps. Its capacity counts only the calls that cross it.
    Overload { capacity_per_s: f64, crosses: fn(&Row) -> bool },
    /// How the calls fare that the trouble does not touch.
    Healthy { from_ns: u64, is_healthy: fn(&Row) -> bool },
    /// When the last call of a burst ends.
    Last { from_ns: u64 },
}

impl Case {
    /// Whether the trouble may fail this call: it meets an overload, or a peer that is dead or loses too much.
    pub fn is_exposed(&self, row: &Row) -> bool {
        match self.figure {
            Figure::Overload { crosses, .. } => crosses(row) && row.start_ns < 8 * SECOND,
            Figure::Healthy { is_healthy, .. } => !is_healthy(row),
            Figure::Back { .. } | Figure::Last { .. } => false,
        }
    }
}

/// The name of every case.
pub fn names() -> Vec<String> {
    let troubles = ["10", "100", "400", "800", "cold", "warm", "burst"];
    let at_70 = ["deep", "shallow", "packets"].map(|limit| troubles.map(|it| format!("{limit}-{it}")));
    let others = "relapse-uplink relapse-switches relapse-small calm paused-140 paused-200 \
        overload-deep-2 overload-deep-5 overload-shallow-2 overload-shallow-5 overload-port-25 overload-port-250 \
        overload-creep \
        lossy-peer-5 lossy-peer-2 lossy-peer-2-noisy hot-port hot-socket hot-socket-4 dead-rack dead-rack-loss \
        noise-loss noise-dead noise-jitter noise-both noise-handlers noise-few";
    others.split_whitespace().map(String::from).chain(at_70.into_iter().flatten()).collect()
}

struct Builder {
    workload: Workload,
    chance: fastrand::Rng,
}

impl Builder {
    /// Adds steps of `width` calls at random times, each among one of `groups` of hosts. They ramp up until `ramp_ns`.
    fn steps(
        &mut self,
        span_ns: Range<u64>,
        ramp_ns: u64,
        calls_per_s: f64,
        width: usize,
        groups: &[Range<u32>],
    ) {
        let Self { workload: Workload { trace, .. }, chance } = self;
        for _ in 0..((span_ns.end - span_ns.start) as f64 / 1e9 * calls_per_s) as usize / width {
            let (start_ns, step) = (chance.u64(span_ns.clone()), Some(trace.len() as i64));
            let (group, mut hosts) = (chance.choice(groups).unwrap(), Vec::new());
            while hosts.len() <= width {
                hosts.extend(Some(Host(chance.u32(group.clone()))).filter(|host| !hosts.contains(host)));
            }
            if chance.u64(..=ramp_ns) <= start_ns {
                trace.extend(
                    hosts[1..].iter().map(|&dst| Row { step, ..Row::new(start_ns, hosts[0], dst, 100, 100) }),
                );
            }
        }
    }

    fn usual_steps(&mut self, span_ns: Range<u64>, ramp_ns: u64, calls_per_s: f64) {
        let everyone = 0..120;
        self.steps(span_ns, ramp_ns, calls_per_s, 12, &[everyone]);
    }

    fn fault(&mut self, action: Action, target: Target, span_ns: Range<u64>, value: f64) {
        let (at_ns, duration_ns) = (span_ns.start, span_ns.end - span_ns.start);
        self.workload.faults.push(Fault { at_ns, action, target, duration_ns, value });
    }

    fn outage(&mut self, action: Action, targets: impl Iterator<Item = u32>, ms: u64) -> Figure {
        self.workload.faults.extend(targets.map(|target| Fault::outage(TROUBLE_NS, action, target, ms * MS)));
        Figure::Back { over_ns: TROUBLE_NS + ms * MS }
    }

    fn shrink(&mut self, scale: f64, figure: &mut Figure) {
        let Self { workload: Workload { topology, trace, .. }, chance } = self;
        let steps = trace.chunk_by(|a, b| a.step.is_some() && a.step == b.step);
        *trace = steps.filter(|_| chance.f64() < scale).flatten().copied().collect();
        let links = [&mut topology.link_gbps, &mut topology.uplink_gbps];
        links.into_iter().chain(&mut topology.switch_packets_per_s).for_each(|rate| *rate *= scale);
        for bytes in [&mut topology.port_buffer_bytes, &mut topology.uplink_buffer_bytes] {
            *bytes = (*bytes as f64 * scale) as u64;
        }
        if let Figure::Overload { capacity_per_s, .. } = figure {
            *capacity_per_s *= scale;
        }
    }

    /// Sets up a bottleneck, and returns the calls a second that fill it.
    fn bottleneck(&mut self, limit: &str) -> f64 {
        let topology = &mut self.workload.topology;
        match limit {
            "deep" => topology.uplink_gbps = 0.15,
            "shallow" => (topology.uplink_gbps, topology.uplink_buffer_bytes) = (0.15, 30_000),
            // Five calls in nine have an end in a given rack.
            _ => topology.switch_packets_per_s = Some(101_000.0 * 2.0 * 5.0 / 9.0),
        }
        if limit == "packets" { 100_000.0 } else { CAPACITY_PER_S }
    }

    fn trouble_at_70_percent(&mut self, limit: &str, trouble: &str) -> Figure {
        let calls_per_s = 0.7 * self.bottleneck(limit);
        match trouble.parse() {
            Ok(ms) => {
                self.usual_steps(0..(4_000 + 4 * ms) * MS, SECOND, calls_per_s);
                self.outage(Action::KillSwitch, 0..1, ms)
            }
            Err(_) if trouble == "burst" => {
                self.usual_steps(0..6 * SECOND, SECOND, calls_per_s);
                self.usual_steps(TROUBLE_NS..TROUBLE_NS + 200 * MS, 0, 4.0 * calls_per_s);
                Figure::Back { over_ns: TROUBLE_NS + 200 * MS }
            }
            Err(_) => {
                self.usual_steps(0..3 * SECOND, 0, calls_per_s);
                Figure::Back { over_ns: 0 }
            }
        }
    }

    fn overload_of_uplinks(&mut self, limit: &str, times: f64) -> Figure {
        self.bottleneck(limit);
        self.usual_steps(0..10 * SECOND, SECOND, 70_000.0);
        self.usual_steps(TROUBLE_NS..7 * SECOND, 0, times * CAPACITY_PER_S - 70_000.0);
        self.steps(0..10 * SECOND, SECOND, 18_000.0, 12, &[0..40, 40..80, 80..120]);
        let crosses = |row: &Row| row.src.0 / 40 != row.dst.0 / 40;
        Figure::Overload { capacity_per_s: CAPACITY_PER_S * 80.0 / 119.0, crosses }
    }

    /// Some steps also send 2 KB to host 0, whose port they fill three times over.
    fn overload_of_a_port(&mut self, buffer_kb: u64) -> Figure {
        self.workload.topology =
            Topology { port_buffer_bytes: 1_000 * buffer_kb, ..Topology::new(1, 40, 0.2, 10.0) };
        let (capacity_per_s, callers) = (11_000.0, [1..20, 20..40]);
        self.steps(TROUBLE_NS..7 * SECOND, 0, 4.0 * 3.0 * capacity_per_s, 4, &callers);
        for step in self.workload.trace.chunks_mut(4) {
            (step[0].dst, step[0].request_bytes) = (Host(0), 2_048);
        }
        self.steps(0..10 * SECOND, SECOND, 18_000.0, 4, &callers);
        Figure::Overload { capacity_per_s, crosses: |row| row.dst.0 == 0 }
    }

    /// Three callers' load on host 0's port creeps past its capacity, and then stays at twice that.
    fn creeping_overload(&mut self) -> Figure {
        self.workload.topology = Topology { port_buffer_bytes: 250_000, ..Topology::new(1, 4, 0.2, 10.0) };
        let (capacity_per_s, mut start_ns) = (11_000.0, 0);
        while start_ns < 7 * SECOND {
            let src = Host(self.chance.u32(1..4));
            let step = Some(self.workload.trace.len() as i64);
            self.workload.trace.push(Row { step, ..Row::new(start_ns, src, Host(0), 2_048, 100) });
            let load = if start_ns < 3 * SECOND { 0.99 + start_ns as f64 / 1e11 } else { 2.0 };
            start_ns += (1e9 / (capacity_per_s * load)) as u64;
        }
        Figure::Overload { capacity_per_s, crosses: |row| row.dst.0 == 0 }
    }

    /// Host 0 calls all its peers but one in each step. Its own port jitters, and then one peer loses 30% each way.
    fn lossy_peer(&mut self, peers: u32) -> Figure {
        self.workload.topology =
            Topology { delay_ns: Some(100 * US), ..Topology::new(1, 1 + peers, 10.0, 10.0) };
        for step in 0..10_000 * 6 / i64::from(peers - 1) {
            let (start_ns, spared) = (self.chance.u64(..6 * SECOND), self.chance.u32(1..=peers));
            let call = |dst| Row { step: Some(step), ..Row::new(start_ns, Host(0), Host(dst), 500, 500) };
            self.workload.trace.extend((1..=peers).filter(|&dst| dst != spared).map(call));
        }
        self.fault(Action::Jitter, Target::One(0), SECOND..2_500 * MS, 200_000.0);
        self.fault(Action::Loss, Target::One(1), 2_200 * MS..5_700 * MS, 30.0);
        Figure::Healthy { from_ns: 3_500 * MS, is_healthy: |row| row.dst.0 != 1 }
    }

    /// 2,399 hosts greet one, and then all call it at once.
    fn hot_host(&mut self, calls: usize, bytes: u32, socket_buffer_bytes: u64) -> Figure {
        self.workload.topology = Topology { socket_buffer_bytes, ..Topology::new(60, 40, 100.0, 1_600.0) };
        for host in 1..2_400 {
            let call = |start_ns, bytes| Row::new(start_ns, Host(host), Host(0), bytes, 16);
            self.workload.trace.push(call(u64::from(host) * 100 * US, 100));
            self.workload
                .trace
                .extend((0..calls).map(|_| call(300 * MS + self.chance.u64(..10 * US), bytes)));
        }
        Figure::Last { from_ns: 300 * MS }
    }

    /// 24 of 2,400 hosts make 20,000 calls a second each.
    fn dead_rack(&mut self, loss_percent: f64) -> Figure {
        self.workload.topology = Topology::new(60, 40, 100.0, 1_600.0);
        let everyone = 0..2_400;
        self.steps(0..SECOND, 0, 480_000.0, 36, &[everyone]);
        self.workload.trace.iter_mut().for_each(|row| row.src = Host(80 + row.src.0 % 24 * 90));
        self.workload.trace.retain(|row| row.src != row.dst);
        self.fault(Action::Loss, Target::All, 0..9 * SECOND, loss_percent);
        (40..80).for_each(|host| self.fault(Action::Kill, Target::One(host), 500 * MS..9 * SECOND, 0.0));
        Figure::Healthy { from_ns: 500 * MS, is_healthy: |row| !(40..80).contains(&row.dst.0) }
    }

    /// Six hosts on a path that always jitters, as between busy VMs. From 2 s on, 2% of packets are lost each way.
    fn few_noisy_hosts(&mut self) -> Figure {
        self.workload.topology = Topology { delay_ns: Some(150 * US), ..Topology::new(1, 6, 1.0, 10.0) };
        let everyone = 0..6;
        self.steps(0..10 * SECOND, 0, 12_000.0, 4, &[everyone]);
        for row in &mut self.workload.trace {
            (row.request_bytes, row.response_bytes) =
                (self.chance.u32(100..2_048), self.chance.u32(100..2_048));
        }
        self.fault(Action::Jitter, Target::All, 0..12 * SECOND, 3_000.0);
        self.fault(Action::Loss, Target::All, TROUBLE_NS..12 * SECOND, 1.0);
        Figure::Healthy { from_ns: TROUBLE_NS, is_healthy: |_| true }
    }

    /// Trouble that no window cures, from 1.5 s on.
    fn noise(&mut self, kind: &str) -> Figure {
        let span_ns = 1_500 * MS..9 * SECOND;
        self.usual_steps(0..3_500 * MS, SECOND, 70_000.0);
        if matches!(kind, "loss" | "dead" | "both") {
            self.fault(Action::Loss, Target::All, span_ns.clone(), 0.5);
        }
        if matches!(kind, "jitter" | "both") {
            self.fault(Action::Jitter, Target::All, span_ns.clone(), 10_000.0);
        }
        for host in (0..120).step_by(10).filter(|_| kind == "dead") {
            self.fault(Action::Kill, Target::One(host), span_ns.clone(), 0.0);
        }
        self.workload
            .trace
            .iter_mut()
            .filter(|_| kind == "handlers")
            .for_each(|row| row.service_ns = 20 * MS);
        Figure::Healthy { from_ns: span_ns.start, is_healthy: |row| row.dst.0 % 10 != 0 }
    }
}

/// The case of one of the [`names`]. `scale` shrinks its links, its buffers and its load alike, so that every queue
/// takes as long to fill and to drain.
pub fn build(name: &str, seed: u64, scale: f64) -> Case {
    let workload = Workload::new(Topology::new(3, 40, 10.0, 100.0));
    let mut builder = Builder { workload, chance: fastrand::Rng::with_seed(seed) };
    let mut figure = match name.split('-').collect::<Vec<_>>()[..] {
        ["relapse", "uplink"] => {
            builder.bottleneck("deep");
            builder.usual_steps(0..8 * SECOND, SECOND, 70_000.0);
            builder.outage(Action::KillSwitch, 0..1, 400)
        }
        ["relapse", size] => {
            let scale = if size == "small" { 0.05 } else { 1.0 };
            builder.workload = scenarios::find("relapse").unwrap().build(seed, scale);
            Figure::Back { over_ns: 2_400 * MS }
        }
        ["calm"] => {
            builder.usual_steps(0..8 * SECOND, SECOND, 70_000.0);
            Figure::Back { over_ns: 0 }
        }
        ["paused", packet_cost_us] => {
            let topology = &mut builder.workload.topology;
            (topology.host_cores, topology.packet_cost_ns) = (1, packet_cost_us.parse::<u64>().unwrap() * US);
            builder.usual_steps(0..7 * SECOND, SECOND, 70_000.0);
            builder.outage(Action::Pause, (0..120).step_by(3), 800)
        }
        ["overload", "creep"] => builder.creeping_overload(),
        ["overload", "port", buffer_kb] => builder.overload_of_a_port(buffer_kb.parse().unwrap()),
        ["overload", limit, times] => builder.overload_of_uplinks(limit, times.parse().unwrap()),
        ["lossy", "peer", peers] => builder.lossy_peer(peers.parse().unwrap()),
        ["lossy", "peer", peers, "noisy"] => {
            (1..=2).for_each(|host| builder.fault(Action::Jitter, Target::One(host), 0..9 * SECOND, 500.0));
            builder.lossy_peer(peers.parse().unwrap())
        }
        ["hot", "port"] => builder.hot_host(1, 2_048, 4 << 20),
        ["hot", "socket"] => builder.hot_host(1, 100, 212_992),
        ["hot", "socket", _] => builder.hot_host(4, 1_000, 212_992),
        ["dead", "rack"] => builder.dead_rack(0.0),
        ["dead", "rack", "loss"] => builder.dead_rack(1.0),
        ["noise", "few"] => builder.few_noisy_hosts(),
        ["noise", kind] => builder.noise(kind),
        [limit, trouble] => builder.trouble_at_70_percent(limit, trouble),
        _ => unreachable!("{name} is not among the names"),
    };
    builder.workload.trace.sort_by_key(|row| row.start_ns);
    builder.shrink(scale, &mut figure);
    Case {
        workload: builder.workload,
        tuned: name == "relapse-small",
        warm: !name.ends_with("cold") && name != "relapse-small",
        figure,
    }
}
