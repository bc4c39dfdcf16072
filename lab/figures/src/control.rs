//! The experiments that exist to judge congestion control: shared ports, steady pushes, pages, a quota and an overload.

use std::ops::Range;

use fastrand::Rng;
use lanebreak_workload::{Action, Host, Load, MS, Phase, Row, SECOND, Target, Topology, US, Workload};

use crate::experiments::{
    CALLER, DSCP, Experiment, SHARDS, Size, Source, TOKEN_BYTES, far_apart, over, throughout,
};
use crate::measures::Measure::*;
use crate::musts::Must;

const PULLERS: u32 = 8;
const SERVERS: u32 = 12;
/// The percentage of one core that the throttled host has. The first release fails a third to a half of all calls with it, and TCP none.
const QUOTA_PERCENT: f64 = 12.0;

const SHARING: Experiment = Experiment {
    about: "eight processes behind one port of 1 MB with no priorities pull 48 shards, and one of them runs steps",
    flags: &["--no-priorities", "--warm"],
    columns: &[Failed, Dropped, FloodP50, FloodP99, Gbps, LongMax, Steal],
    ratios: &[over(FloodP99, DSCP), over(Gbps, DSCP)],
    musts: &[
        Must::at_most(Dropped, 0.5),
        Must::at_most(FloodP99, 1.0 / 3.0).of_tcps(),
        Must::at_least(Gbps, 0.9).of_tcps(),
    ],
    ..SHARDS
};
const KNOWN: Experiment = Experiment { about: "the same, and the hosts know their link's rate", ..SHARING };
const APART: Experiment = Experiment {
    about: "the same with no known rate, and each process has a /dev/shm of its own",
    musts: &[Must::at_most(Dropped, 1.0).of_tcps(), Must::at_most(FloodP99, 1.0).of_tcps()],
    ..SHARING
};

/// A load that may or may not fit the machine, which TCP's run tells.
const FITTING: Experiment = Experiment {
    columns: &[Failed, Dropped, FloodP99, Gbps, LongP50, LongMax, Steal],
    ratios: &[over(FloodP99, DSCP), over(LongMax, DSCP)],
    musts: &[Must::at_most(Failed, 1.0).of_tcps()],
    ..SHARDS
};
const STARVE: Experiment = Experiment {
    name: "starve-plain",
    about: "messages of 128 KB offer 93% of the link, and one of 64 MB has to pass them",
    source: Source::Scenario("starve"),
    alter: |_, _| {},
    ..FITTING
};

pub(crate) const CONTROL: &[Experiment] = &[
    Experiment { name: "pullers-2", alter: pullers::<2>, ..SHARING },
    Experiment { name: "pullers-2-known", alter: pullers_that_know::<2>, ..KNOWN },
    Experiment { name: "pullers-2-apart", alter: pullers_apart::<2>, ..APART },
    Experiment { name: "pullers-10", alter: pullers::<10>, ..SHARING },
    Experiment { name: "pullers-10-known", alter: pullers_that_know::<10>, ..KNOWN },
    Experiment { name: "pullers-10-apart", alter: pullers_apart::<10>, ..APART },
    Experiment { name: "pullers-25", alter: pullers::<25>, ..SHARING },
    Experiment { name: "pullers-25-known", alter: pullers_that_know::<25>, ..KNOWN },
    Experiment { name: "pullers-25-apart", alter: pullers_apart::<25>, ..APART },
    STARVE,
    Experiment {
        name: "starve-tuned",
        about: "the same on tuned hosts",
        flags: &["--hosts", "tuned"],
        ..STARVE
    },
    Experiment {
        name: "pages-3",
        about: "pages of 20 KB fill 80% of 3 Gbit/s, beside steps and two messages of 48 MB",
        alter: |workload, size| pages(workload, size.seed, 3.0),
        ..FITTING
    },
    Experiment {
        name: "pages-10",
        about: "the same at 10 Gbit/s",
        alter: |workload, size| pages(workload, size.seed, 10.0),
        ..FITTING
    },
    Experiment {
        name: "pages-mesh",
        about: "48 hosts pull and push 30 Gbit/s in batches of pages of 16 KB to 1 MB, beside steps and a message of 64 MB",
        flags: &["--warm"],
        alter: mesh_of_pages,
        ..FITTING
    },
    Experiment {
        name: "quota",
        about: "four hosts make 24,000 calls a second and pull shards of 1 MB, and one has a CPU quota",
        flags: &["--warm"],
        alter: throttled_mesh,
        ..FITTING
    },
    Experiment {
        name: "thrice",
        about: "for 5 s, steps offer one port three times what it carries",
        rack: "process",
        flags: &["--warm"],
        columns: &[Failed, BackIn, WholeSteps, PacketsACall, LateP99, Steal],
        ratios: &[],
        musts: &[Must::at_most(BackIn, 1.0), Must::at_least(WholeSteps, 80.0)],
        source: Source::Case("overload-port-250"),
        alter: |_, _| {},
        ..SHARDS
    },
];

/// Adds a step of calls of 100 B to 2 KB each way, to any of `servers` but the caller.
fn step(
    trace: &mut Vec<Row>,
    rng: &mut Rng,
    (start_ns, src): (u64, Host),
    width: usize,
    servers: Range<u32>,
) {
    let (step, first) = (Some(trace.len() as i64), trace.len());
    while trace.len() < first + width {
        let (dst, [request, response]) =
            (Host(rng.u32(servers.clone())), [(); 2].map(|()| rng.u32(100..=Row::SHORT_BYTES)));
        trace.extend((dst != src).then_some(Row { step, ..Row::new(start_ns, src, dst, request, response) }));
    }
}

/// The link is not scaled to the machine. A flood is the least time that a wave can take: 0.77 s, or 0.49 s at 25 Gbit/s.
fn pullers<const GBPS: u32>(workload: &mut Workload, size: Size) {
    let (link_gbps, shard_bytes) = (f64::from(GBPS), (2_000_000 * GBPS).min(32_000_000));
    let topology = Topology::new(1, PULLERS + SERVERS, link_gbps, link_gbps);
    *workload = Workload::new(Topology { endpoints_per_machine: vec![PULLERS, 1], ..topology });
    let (Workload { trace, phases, .. }, rng) = (workload, &mut Rng::with_seed(size.seed));
    let shards = 4 * SERVERS;
    for start_ns in far_apart(size) {
        let pull =
            |nth| Row::new(start_ns, Host(nth % PULLERS), Host(PULLERS + nth / 4), TOKEN_BYTES, shard_bytes);
        trace.extend((0..shards).map(pull));
        let end_ns = start_ns + 8 * u64::from(shards * shard_bytes) / u64::from(GBPS);
        phases.push(Phase { start_ns: start_ns - 400 * MS, end_ns: start_ns, load: Load::Quiet });
        phases.push(Phase { start_ns, end_ns, load: Load::Flood });
        for at_ns in (start_ns - 400 * MS..end_ns - 4 * MS).step_by(4 * MS as usize) {
            let at_ns = at_ns + rng.u64(..4_000) * US;
            step(trace, rng, (at_ns, CALLER), 12, PULLERS..PULLERS + SERVERS);
        }
    }
    trace.sort_by_key(|row| row.start_ns);
}

fn pullers_that_know<const GBPS: u32>(workload: &mut Workload, size: Size) {
    pullers::<GBPS>(workload, size);
    workload.topology.link_rate_known = true;
}

fn pullers_apart<const GBPS: u32>(workload: &mut Workload, size: Size) {
    pullers::<GBPS>(workload, size);
    workload.topology.private_memory = true;
}

/// For 3 s the caller pulls shards of 800 pages from five stores, each shard within 20 ms.
fn pages(workload: &mut Workload, seed: u64, link_gbps: f64) {
    const PAGE_BYTES: u32 = 20_000;
    const SHARD_PAGES: u32 = 800;
    let topology = Topology { port_buffer_bytes: 500_000, ..Topology::new(1, SERVERS, link_gbps, link_gbps) };
    *workload = Workload::new(topology);
    let (trace, rng) = (&mut workload.trace, &mut Rng::with_seed(seed));
    let period_us = (8e-3 * f64::from(SHARD_PAGES * PAGE_BYTES) / (0.8 * link_gbps)) as u64;
    for start_us in (200_000..3_000_000).step_by(period_us as usize) {
        let start_us = start_us + rng.u64(..period_us / 4);
        let at_ns = |nth| (start_us + u64::from(nth * 20_000 / SHARD_PAGES)) * US;
        trace.extend(
            (0..SHARD_PAGES)
                .map(|nth| Row::new(at_ns(nth), CALLER, Host(1 + nth % 5), TOKEN_BYTES, PAGE_BYTES)),
        );
    }
    trace
        .extend([400, 2_100].map(|ms| Row::new(ms * MS, CALLER, Host(SERVERS - 1), TOKEN_BYTES, 48_000_000)));
    (0..3 * SECOND)
        .step_by(8 * MS as usize)
        .for_each(|at_ns| step(trace, rng, (at_ns, CALLER), 30, 1..SERVERS));
    trace.sort_by_key(|row| row.start_ns);
}

/// For 3 s, each host makes 100 steps a second, and ten times a second moves 8 MB to or from one other, in pages of one size.
fn mesh_of_pages(workload: &mut Workload, size: Size) {
    const HOSTS: u32 = 48;
    *workload = Workload::new(Topology::new(1, HOSTS, 10.0, 10.0));
    let (trace, rng) = (&mut workload.trace, &mut Rng::with_seed(size.seed));
    for host in 0..HOSTS {
        for _ in 0..300 {
            let at_ns = rng.u64(..3_000_000) * US;
            step(trace, rng, (at_ns, Host(host)), 12, 0..HOSTS);
        }
        for _ in 0..30 {
            let (at_ns, peer) = (rng.u64(..3_000_000) * US, Host((host + rng.u32(1..HOSTS)) % HOSTS));
            let page_bytes = (16_000.0 * 2_f64.powf(6.0 * rng.f64())) as u32;
            let (request, response) =
                if rng.bool() { (TOKEN_BYTES, page_bytes) } else { (page_bytes, TOKEN_BYTES) };
            trace.extend(
                (0..8_000_000 / page_bytes).map(|_| Row::new(at_ns, Host(host), peer, request, response)),
            );
        }
    }
    trace.push(Row::new(SECOND, CALLER, Host(1), TOKEN_BYTES, 64_000_000));
    trace.sort_by_key(|row| row.start_ns);
}

/// Each host makes 500 steps of 12 calls a second, after a ramp of 1 s, and pulls two shards four times a second.
fn throttled_mesh(workload: &mut Workload, size: Size) {
    const HOSTS: u32 = 4;
    *workload = Workload::new(Topology::new(1, HOSTS, 10.0, 10.0));
    let (trace, rng) = (&mut workload.trace, &mut Rng::with_seed(size.seed));
    let span_us = if size.quick { 4_000_000 } else { 7_000_000 };
    for host in 0..HOSTS {
        for _ in 0..span_us / 2_000 {
            let at_ns = rng.u64(..span_us) * US;
            if rng.u64(..SECOND) <= at_ns {
                step(trace, rng, (at_ns, Host(host)), 12, 0..HOSTS);
            }
        }
        for at_ns in (SECOND..span_us * US).step_by(250 * MS as usize).flat_map(|at_ns| [at_ns; 2]) {
            let holder = Host((host + rng.u32(1..HOSTS)) % HOSTS);
            trace.push(Row::new(at_ns, Host(host), holder, TOKEN_BYTES, 1_000_000));
        }
    }
    trace.sort_by_key(|row| row.start_ns);
    throughout(workload, Action::Quota, Target::One(CALLER.0), QUOTA_PERCENT);
}
