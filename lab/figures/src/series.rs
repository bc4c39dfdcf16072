//! Runs the entrants in turn, round by round, so that a bad minute on the machine does not fall on one of them.
//!
//! A run leaves its reports and its measures in `OUT/EXPERIMENT/ENTRANT-N`. Its CSV files, tens of megabytes, are kept
//! only if it broke a promise, or ran [under](Series::under) another program.

use std::fs;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use lanebreak_workload::recovery::Case;
use lanebreak_workload::{History, Workload, check};

use crate::experiments::{Experiment, Size};
use crate::measures::{Measure, Measures};
use crate::results::Results;

const MEASURES_FILE: &str = "measures.txt";
/// What the lab gives its busiest host on ten cores, which is where the simulator's crowded cores were measured.
const SIMULATED_CORES: u64 = 3;
/// How much longer than its trace a run is expected to take, at most.
const RUN_OVERHEAD: Duration = Duration::from_secs(8);

/// A transport, in one build of the program.
#[derive(Clone, Debug)]
pub struct Entrant {
    /// What the tables call it.
    pub name: String,
    /// The `lanebreak` that runs it.
    pub program: PathBuf,
    /// Its `--transport`.
    pub transport: String,
}

/// How to run experiments.
#[derive(Clone, Debug)]
pub struct Series {
    /// The folder for everything.
    pub out: PathBuf,
    /// How many times each entrant runs.
    pub runs: u32,
    /// The seed of each entrant's first run. Each later run has the next.
    pub seed: u64,
    /// Shrinks the links and the load, for a small machine.
    pub scale: f64,
    /// Whether to run only the first round of a scenario that has several, or two waves of five.
    pub quick: bool,
    /// Whether every host is in an [ordinary pod](lanebreak_runner::pod).
    pub pod: bool,
    /// Whether the simulator stands in for the lab, with crowded cores and the same kind of port.
    pub simulated: bool,
    /// Whether to keep the runs in `out` that were asked the same.
    pub resume: bool,
    /// No run is begun that might not end by then.
    pub deadline: Option<Instant>,
    /// A program that starts each run, such as a tracer. The run's command is its arguments.
    pub under: Option<PathBuf>,
    /// More flags for `lanebreak lab`.
    pub flags: Vec<String>,
}

impl Series {
    /// Makes the runs that there is time for, and tells `progress` of each.
    pub fn run<'a>(
        &self,
        experiment: Experiment<'a>,
        entrants: &[Entrant],
        mut progress: impl FnMut(String),
    ) -> anyhow::Result<Results<'a>> {
        let folder = self.out.join(experiment.file_name());
        // TCP can cross the process rack only on TUN ports, and all get the same kind of port.
        let is_tcp = |entrant: &Entrant| entrant.transport.starts_with("tcp") || entrant.transport == "grpc";
        let mut flags = match experiment.rack {
            _ if self.simulated => vec!["--stand-ins"],
            "process" if entrants.iter().any(is_tcp) => vec!["--rack", "process", "--tun"],
            rack => vec!["--rack", rack],
        };
        flags.extend(experiment.flags.iter().copied().chain(self.flags.iter().map(String::as_str)));
        let command = if self.simulated { "sim" } else { "lab" };

        let mut runs = Vec::from_iter(entrants.iter().map(|entrant| (entrant.name.clone(), Vec::new())));
        let mut has_steps = false;
        'rounds: for (round, seed) in (1..=self.runs).zip(self.seed..) {
            let (mut workload, case) =
                experiment.workload(Size { seed, scale: self.scale, quick: self.quick })?;
            if self.pod {
                lanebreak_runner::pod::confine(&mut workload.topology, self.scale);
            }
            if self.simulated {
                let topology = &mut workload.topology;
                (topology.kernel_ports, topology.crowded_cores) = (experiment.rack == "kernel", true);
                topology.host_cores = SIMULATED_CORES;
            }
            has_steps = workload.trace.iter().any(|row| row.step.is_some());
            for (entrant, (_, runs)) in entrants.iter().zip(&mut runs) {
                let dir = folder.join(format!("{}-{round}", entrant.name));
                let run = Run {
                    workload: &workload,
                    case: case.as_ref(),
                    entrant,
                    command,
                    flags: &flags,
                    under: self.under.as_ref(),
                    seed,
                    dir,
                };
                runs.push(match self.resume.then(|| run.earlier()).flatten() {
                    Some(measures) => measures,
                    None if !self.has_time_for(&workload) => break 'rounds,
                    None => {
                        let measures = run.make()?;
                        progress(Results::one_line(&experiment, &entrant.name, round, &measures));
                        measures
                    }
                });
            }
        }
        Ok(Results { experiment, flags: flags.join(" "), quick: self.quick, has_steps, runs })
    }

    fn has_time_for(&self, workload: &Workload) -> bool {
        let trace = Duration::from_nanos(workload.trace.last().map_or(0, |row| row.start_ns));
        self.deadline.is_none_or(|deadline| Instant::now() + trace + RUN_OVERHEAD <= deadline)
    }
}

/// One run of one entrant.
struct Run<'a> {
    workload: &'a Workload,
    case: Option<&'a Case>,
    entrant: &'a Entrant,
    command: &'a str,
    flags: &'a [&'a str],
    under: Option<&'a PathBuf>,
    seed: u64,
    dir: PathBuf,
}

impl Run<'_> {
    /// The first line of the measures' file: what the run was asked.
    fn heading(&self) -> String {
        let (Workload { topology, trace, faults, .. }, mut hasher) = (self.workload, DefaultHasher::new());
        format!("{topology:?} {faults:?}").hash(&mut hasher);
        trace.iter().for_each(|row| (row.start_ns, row.src, row.dst, row.size()).hash(&mut hasher));
        format!("# workload {:016x} --seed {} {}\n", hasher.finish(), self.seed, self.flags.join(" "))
    }

    fn earlier(&self) -> Option<Measures> {
        let text = fs::read_to_string(self.dir.join(MEASURES_FILE)).ok()?;
        text.strip_prefix(&self.heading()).map(Measures::parse)
    }

    fn make(&self) -> anyhow::Result<Measures> {
        let (Entrant { program, transport, .. }, dir) = (self.entrant, &self.dir);
        let (report_file, measures_file) = (dir.join("report.json"), dir.join(MEASURES_FILE));
        let _ = [&report_file, &measures_file].map(fs::remove_file);
        self.workload.write(dir)?;

        let mut lab = Command::new(self.under.unwrap_or(program));
        lab.args(self.under.map(|_| program));
        lab.arg(self.command).arg(dir).arg("--out").arg(dir).args(self.flags);
        lab.args(["--transport", transport, "--seed", &self.seed.to_string()]).stdin(Stdio::null());
        let before = Ticks::read()?;
        let output = lab.output().with_context(|| format!("cannot run {}", lab.get_program().display()))?;
        let steal_percent = Ticks::read()?.steal_percent_since(&before);
        ensure!(report_file.exists(), "{lab:?} failed: {}", String::from_utf8_lossy(&output.stderr).trim());

        let history = History::read(dir, self.workload)?;
        let mut measures = Measures::of(self.workload, &history, &check(dir)?, steal_percent);
        if let Some([back_in_s, whole_percent]) = self.case.and_then(|case| case.overload_figures(&history)) {
            measures.set(Measure::BackIn, back_in_s);
            measures.set(Measure::WholeSteps, whole_percent);
        }
        fs::write(measures_file, format!("{}{measures}", self.heading()))?;
        if measures.get(Measure::Broken) == Some(0.0) && self.under.is_none() {
            ["trace.csv", "calls.csv", "executions.csv"]
                .iter()
                .try_for_each(|file| fs::remove_file(dir.join(file)))?;
        }
        Ok(measures)
    }
}

/// The time of all cores since boot.
struct Ticks {
    all: u64,
    /// In which a core had work, and the hypervisor ran something else.
    stolen: u64,
}

impl Ticks {
    fn read() -> anyhow::Result<Self> {
        let text = fs::read_to_string("/proc/stat")?;
        let kinds =
            Vec::from_iter(text.split_whitespace().skip(1).take(8).filter_map(|ticks| ticks.parse().ok()));
        Ok(Self { all: kinds.iter().sum(), stolen: *kinds.get(7).context("/proc/stat has no steal time")? })
    }

    fn steal_percent_since(&self, earlier: &Self) -> f64 {
        100.0 * (self.stolen - earlier.stolen) as f64 / self.all.saturating_sub(earlier.all).max(1) as f64
    }
}
