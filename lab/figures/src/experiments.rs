//! The fixed set of experiments. A name, a seed and a scale always give the same workload.

use lanebreak_workload::recovery::{self, Case};
use lanebreak_workload::{
    Action, Fault, FileError, Host, Load, MS, Phase, Row, SECOND, Target, Topology, Workload,
};

use crate::control::CONTROL;
use crate::measures::Measure::{self, *};
use crate::musts::Must;

/// One figure of Lanebreak's over a figure of a rival's, or over another of its own.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Ratio {
    pub measure: Measure,
    pub rival: Option<&'static str>,
    pub base: Measure,
}

/// A workload, how to run it, and what to show of it.
#[derive(Clone, Copy, Debug)]
pub struct Experiment<'a> {
    /// Its name on the command line.
    pub name: &'a str,
    /// What it is, in a line.
    pub about: &'a str,
    /// `process` or `kernel`.
    pub rack: &'a str,
    /// The transports that Lanebreak is compared with.
    pub rivals: &'static [&'static str],
    pub(crate) flags: &'static [&'static str],
    pub(crate) columns: &'static [Measure],
    pub(crate) ratios: &'static [Ratio],
    /// What Lanebreak has to achieve in it.
    pub(crate) musts: &'static [Must],
    pub(crate) source: Source<'a>,
    /// What it does to the workload that it starts from.
    pub(crate) alter: fn(&mut Workload, Size),
}

/// The workload that an experiment starts from.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Source<'a> {
    Scenario(&'a str),
    /// One of `lanebreak recovery`'s.
    Case(&'a str),
}

/// Which of an experiment's workloads is meant.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Size {
    pub seed: u64,
    /// Shrinks the links and the load, for a small machine.
    pub scale: f64,
    /// Whether it is to be brief.
    pub quick: bool,
}

pub(crate) const DSCP: &str = "tcp-dscp";
const CAREFUL: &str = "tcp-careful";

pub(crate) const fn over(measure: Measure, rival: &'static str) -> Ratio {
    Ratio { measure, rival: Some(rival), base: measure }
}

pub(crate) const STEPS: Experiment = Experiment {
    name: "default",
    about: "steps of 36 calls to 12 servers, while the caller pulls 50 x 16 MB from them",
    rack: "kernel",
    rivals: &[DSCP, CAREFUL],
    flags: &[],
    columns: &[LoneP50, QuietP50, QuietP99, FloodP50, FloodP99, LateP99, Gbps, StepCpu, Failed, Steal],
    ratios: &[
        Ratio { base: QuietP99, ..over(FloodP99, DSCP) },
        over(FloodP99, CAREFUL),
        Ratio { measure: FloodP99, rival: None, base: QuietP99 },
        over(LoneP50, DSCP),
        over(QuietP50, DSCP),
        over(QuietP99, DSCP),
        over(StepCpu, DSCP),
        over(Gbps, DSCP),
    ],
    musts: &[],
    source: Source::Scenario("steps-few"),
    alter: |_, _| {},
};

pub(crate) const SHARDS: Experiment = Experiment {
    name: "cold",
    about: "five pulls of 50 x 16 MB from 12 servers, with no session open and no memory touched beforehand",
    rivals: &[DSCP],
    columns: &[Failed, Gbps, Dropped, LongP50, LongMax, Steal],
    ratios: &[over(Gbps, DSCP), over(LongMax, DSCP)],
    alter: only_shards,
    ..STEPS
};

pub(crate) const NEIGHBOUR: Experiment = Experiment {
    name: "neighbour",
    about: "`cold`, beside four CUBIC streams from four more hosts",
    columns: &[Failed, Gbps, NeighbourGbps, Dropped, LongMax, Steal],
    musts: &[
        Must::NO_FAILURE,
        Must::at_least(Gbps, 0.5).of_the_link(),
        Must::at_least(NeighbourGbps, 0.15).of_the_link(),
    ],
    alter: |workload, size| {
        only_shards(workload, size);
        workload.topology.hosts_per_rack += 4;
        throughout(workload, Action::Neighbour, Target::One(CALLER.0), 4.0);
    },
    ..SHARDS
};

const LONG_CALLS: Experiment = Experiment { ratios: &[over(LongP50, DSCP), over(LongMax, DSCP)], ..SHARDS };

const MAIN_JOB: &[Must] =
    &[Must::NO_FAILURE, Must::at_most(FloodP99, 0.5).of_tcps(), Must::at_least(Gbps, 0.9).of_tcps()];

/// The experiments of the documents, in the order in which they have them.
pub const EXPERIMENTS: &[Experiment] = &[
    Experiment { musts: MAIN_JOB, ..STEPS },
    Experiment {
        name: "fifo",
        about: "`default`, with no priority queues",
        musts: MAIN_JOB,
        flags: &["--no-priorities"],
        ..STEPS
    },
    Experiment {
        name: "busy",
        about: "`default`, with a busy thread on every core of every host",
        alter: |workload, _| busy(workload),
        ..STEPS
    },
    Experiment {
        name: "push",
        about: "`default`, but the caller pushes the shards, through a NIC with one queue",
        alter: |workload, _| push_shards(workload),
        ..STEPS
    },
    SHARDS,
    Experiment {
        name: "small-sockets",
        about: "`cold`, with sockets of at most 212,992 bytes",
        alter: |workload, size| {
            only_shards(workload, size);
            workload.topology.socket_buffer_bytes = 212_992;
        },
        ..SHARDS
    },
    Experiment {
        name: "busy-shards",
        about: "`cold`, with a busy thread on every core of every host",
        musts: &[Must::NO_FAILURE, Must::at_least(Gbps, 0.9).of_tcps()],
        alter: |workload, size| {
            only_shards(workload, size);
            busy(workload);
        },
        ..SHARDS
    },
    Experiment {
        name: "jitter",
        about: "five calls of 4 MB, one at a time, with 0 to 20 ms of jitter",
        rack: "process",
        alter: |workload, size| {
            long_calls(workload, 4e6, size);
            throughout(workload, Action::Jitter, Target::One(CALLER.0), 20_000.0);
        },
        ..LONG_CALLS
    },
    Experiment {
        name: "busy-call",
        about: "five calls of 64 MB, one at a time, with a busy thread on every core of both hosts",
        alter: |workload, size| {
            long_calls(workload, 64e6, size);
            busy(workload);
        },
        ..LONG_CALLS
    },
    NEIGHBOUR,
    Experiment {
        name: "neighbour-fifo",
        about: "`neighbour`, with no priority queues",
        flags: &["--no-priorities"],
        ..NEIGHBOUR
    },
    Experiment {
        name: "relapse",
        about: "70,000 calls a second among 120 hosts, and one of three switches down for 0.4 s",
        rack: "process",
        rivals: &[DSCP],
        flags: &["--warm"],
        columns: &[Failed, BackIn, PacketsACall, LateP99, Steal],
        ratios: &[over(PacketsACall, DSCP)],
        musts: &[Must::at_most(BackIn, 1.0)],
        source: Source::Scenario("relapse"),
        alter: |_, _| {},
    },
];

/// The main job at faster ports, which only a large machine fills.
const FAST_PORTS: &[Experiment] = &[
    Experiment {
        name: "fifo-25",
        about: "`fifo` at 25 Gbit/s, with the same steps, and waves as much closer",
        flags: &["--no-priorities"],
        alter: faster_ports::<25>,
        ..STEPS
    },
    Experiment {
        name: "fifo-40",
        about: "the same at 40 Gbit/s",
        flags: &["--no-priorities"],
        alter: faster_ports::<40>,
        ..STEPS
    },
];

impl<'a> Experiment<'a> {
    /// The experiment with this name. Any other name is a scenario, to be run as it is over every transport.
    pub fn named(name: &'a str) -> Self {
        let scenario = Self {
            name,
            about: "the scenario as it is",
            rack: "process",
            rivals: &["tcp", DSCP, CAREFUL, "grpc", "quic"],
            musts: &[],
            source: Source::Scenario(name),
            ..STEPS
        };
        Self::all().find(|experiment| experiment.name == name).unwrap_or(scenario)
    }

    /// The experiments that `pattern` stands for: `control` for all that have musts, `PREFIX*`, or else one name.
    pub fn matching(pattern: &'a str) -> Vec<Self> {
        let is_meant = |it: &Self| match pattern.strip_suffix('*') {
            Some(prefix) => it.name.starts_with(prefix),
            None => pattern == "control" && it.has_musts(),
        };
        let group = Vec::from_iter(Self::all().filter(is_meant));
        if group.is_empty() { vec![Self::named(pattern)] } else { group }
    }

    /// Every experiment that has a name.
    pub fn all() -> impl Iterator<Item = Self> {
        EXPERIMENTS.iter().chain(FAST_PORTS).chain(CONTROL).copied()
    }

    /// Whether it says what Lanebreak must achieve, and so is a row of the table of congestion control.
    pub fn has_musts(&self) -> bool {
        !self.musts.is_empty()
    }

    /// Its name, or the last part of that if it is a folder's.
    pub fn file_name(&self) -> &'a str {
        self.name.rsplit('/').find(|part| !part.trim_matches('.').is_empty()).unwrap_or("trace")
    }

    /// The workload, and the case of recovery that it is, if it is one.
    pub(crate) fn workload(&self, size: Size) -> Result<(Workload, Option<Case>), FileError> {
        let (mut workload, case) = match self.source {
            Source::Scenario(name) => {
                (Workload { folder: None, ..Workload::load(name, size.seed, size.scale)? }, None)
            }
            Source::Case(name) => {
                let case = recovery::build(name, size.seed, size.scale);
                (case.workload.clone(), Some(case))
            }
        };
        (self.alter)(&mut workload, size);
        if size.quick {
            workload.keep_first_round();
        }
        Ok((workload, case))
    }
}

pub(crate) const CALLER: Host = Host(0);
/// What asks for a long message, or answers it.
pub(crate) const TOKEN_BYTES: u32 = 100;

/// Five instants, or two in a quick run, so far apart that every call from one has ended by the next. The first lets faults take hold.
pub(crate) fn far_apart(size: Size) -> impl Iterator<Item = u64> {
    (0..if size.quick { 2 } else { 5 }).map(|nth| 500 * MS + nth * 2 * SECOND)
}

fn only_shards(workload: &mut Workload, size: Size) {
    let servers = (1..workload.topology.hosts()).map(Host).cycle().take(50);
    let wave = |at_ns| {
        servers.clone().map(move |dst| Row::new(at_ns, CALLER, dst, TOKEN_BYTES, (16e6 * size.scale) as u32))
    };
    (workload.trace, workload.phases) = (far_apart(size).flat_map(wave).collect(), vec![]);
}

fn long_calls(workload: &mut Workload, bytes: f64, size: Size) {
    *workload = Workload {
        trace: far_apart(size)
            .map(|at_ns| Row::new(at_ns, CALLER, Host(1), TOKEN_BYTES, (bytes * size.scale) as u32))
            .collect(),
        ..Workload::new(Topology { hosts_per_rack: 2, ..workload.topology.clone() })
    };
}

/// Shards that spread out over many hosts are no wave, so each flood is cut down to the least time that they can take.
fn push_shards(workload: &mut Workload) {
    let mut floods = Vec::<Phase>::new();
    for row in workload.trace.iter_mut().filter(|row| !row.is_short()) {
        (row.request_bytes, row.response_bytes) = (row.response_bytes, row.request_bytes);
        let on_the_wire_ns = (8.0 * f64::from(row.request_bytes) / workload.topology.link_gbps) as u64;
        match floods.last_mut().filter(|flood| flood.start_ns == row.start_ns) {
            Some(flood) => flood.end_ns += on_the_wire_ns,
            None => floods.push(Phase {
                start_ns: row.start_ns,
                end_ns: row.start_ns + on_the_wire_ns,
                load: Load::Flood,
            }),
        }
    }
    workload.phases.retain(|phase| phase.load != Load::Flood);
    workload.phases.extend(floods);
    workload.phases.sort_by_key(|phase| phase.start_ns);
}

/// The waves fill as much of a flood as they do at 10 Gbit/s. A larger scale would multiply the steps too.
fn faster_ports<const GBPS: u64>(workload: &mut Workload, _: Size) {
    let Workload { topology, trace, phases, .. } = workload;
    topology.link_gbps *= GBPS as f64 / 10.0;
    let shards = Vec::from_iter(trace.extract_if(.., |row| !row.is_short()));
    let wave = shards.iter().take_while(|row| row.start_ns == shards[0].start_ns);
    for flood in phases.iter().filter(|phase| phase.load == Load::Flood) {
        for start_ns in (flood.start_ns..flood.end_ns).step_by((9 * SECOND / GBPS) as usize) {
            trace.extend(wave.clone().map(|&row| Row { start_ns, ..row }));
        }
    }
    trace.sort_by_key(|row| row.start_ns);
}

fn busy(workload: &mut Workload) {
    throughout(workload, Action::Busy, Target::All, 100.0);
}

/// Adds a fault that outlasts every call, by so much that the lab does not wait for its end.
pub(crate) fn throughout(workload: &mut Workload, action: Action, target: Target, value: f64) {
    let duration_ns = workload.span_ns() + 60 * SECOND;
    workload.faults.insert(0, Fault { at_ns: 0, action, target, duration_ns, value });
}

#[cfg(test)]
#[path = "experiments_tests.rs"]
mod tests;
