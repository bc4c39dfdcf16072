//! The arguments of every subcommand that runs a scenario, and how each of them ends.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::{fs, io};

use anyhow::Context;
use lanebreak_runner::Hosts;
use lanebreak_workload::{FileError, History, Workload};

#[derive(Default, clap::Args)]
pub struct ScenarioArguments {
    /// A built-in scenario, such as `incast` or `steps`, or a folder with topology.json, trace.csv and faults.csv
    pub scenario: String,
    /// Where to write the results [default: a new folder under runs/]
    #[arg(long, value_name = "DIR")]
    pub out: Option<PathBuf>,
    /// Decides a built-in scenario's trace, the payloads, and which packets the faults hit
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub seed: u64,
    /// Open the sessions before time zero
    #[arg(long)]
    pub warm: bool,
    /// Have every call end at once if its peer is suspect. Real hosts do so by default, and simulated ones wait
    #[arg(long)]
    pub fail_fast: bool,
    /// Make every port one FIFO
    #[arg(long)]
    pub no_priorities: bool,
    /// How the hosts are set up
    #[arg(long, value_name = "KIND", value_enum, default_value_t)]
    pub hosts: HostsName,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum HostsName {
    /// The README's program: the defaults, called and served from Tokio
    #[default]
    Plain,
    /// What an operator with spare cores would set
    Tuned,
}

impl From<HostsName> for Hosts {
    fn from(name: HostsName) -> Self {
        match name {
            HostsName::Plain => Self::Plain,
            HostsName::Tuned => Self::Tuned,
        }
    }
}

impl ScenarioArguments {
    /// Reads the scenario. `scale` applies to a built-in one.
    pub fn load(&self, scale: f64) -> Result<Workload, FileError> {
        Workload::load(&self.scenario, self.seed, scale)
    }

    /// Makes the folder for the results.
    pub fn make_out_dir(&self) -> anyhow::Result<PathBuf> {
        let name =
            Path::new(&self.scenario).file_name().map_or("trace".into(), |name| name.to_string_lossy());
        make_out_dir(self.out.as_deref(), &name)
    }
}

/// Makes `out`, or else a new folder under `runs/` that is called after `name`.
pub fn make_out_dir(out: Option<&Path>, name: &str) -> anyhow::Result<PathBuf> {
    let Some(out) = out else {
        return new_folder(Path::new("runs"), name)
            .context("cannot make a folder under runs/; name another with --out");
    };
    fs::create_dir_all(out).map_err(|error| FileError {
        path: out.into(),
        line: None,
        problem: error.to_string(),
    })?;
    Ok(out.into())
}

/// A scenario for separate machines, all of which must be given the same.
#[derive(clap::Args)]
pub struct ScaledScenario {
    /// A built-in scenario, such as `machines-incast`, or a folder with topology.json, trace.csv and faults.csv
    scenario: String,
    /// Decides a built-in scenario's trace, and the payloads
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub seed: u64,
    /// Multiplies a built-in scenario's shards and rates of calls, to suit the links
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0, value_parser = parse_scale)]
    scale: f64,
}

impl ScaledScenario {
    pub fn load(&self) -> Result<Workload, FileError> {
        Workload::load(&self.scenario, self.seed, self.scale)
    }
}

/// Judges a run, writes its files to `dir`, and prints the summary.
pub fn conclude(dir: &Path, workload: &Workload, history: &History) -> anyhow::Result<ExitCode> {
    let report = lanebreak_workload::conclude(dir, workload, history)?;
    eprintln!("Wrote {}", dir.join("report.html").display());
    print!("{report}");
    Ok(report.exit_code().into())
}

pub fn parse_scale(text: &str) -> anyhow::Result<f64> {
    Some(text.parse()?).filter(|scale| (0.001..=60.0).contains(scale)).context("use 0.001 to 60")
}

/// Makes the first of `name-1`, `name-2` and so on that does not exist.
fn new_folder(parent: &Path, name: &str) -> io::Result<PathBuf> {
    fs::create_dir_all(parent)?;
    let mut number = 1;
    loop {
        let dir = parent.join(format!("{name}-{number}"));
        match fs::create_dir(&dir) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => number += 1,
            made => return made.map(|()| dir),
        }
    }
}
